package io.cutcheck.trace;

import io.cutcheck.trace.primitives.ArrayHasher;
import java.math.BigDecimal;

/**
 * The SHA-256 of all that a question can see of a run. It is taken of the trace, so it depends on
 * no encoding, spelling or packing, and a sender can't state it. Message ids, {@code meta}, lines
 * and seals are left out.
 *
 * <p>Catalogs hold these digests of runs that are gone. It hashes the columns as they lie, so a
 * change to their layout or numbering needs a new {@link #PREFIX}.
 */
public final class EventDigest {
  /** A {@link Traces#digest}, which the catalogs of 3.1 hold, has none. */
  private static final String PREFIX = "e1-";

  private final ArrayHasher hash = new ArrayHasher();

  private EventDigest() {}

  /** For a trace as it was read. */
  public static String of(Trace trace) {
    var digest = new EventDigest();
    digest.addOrder(trace);
    digest.addValues(trace);
    return PREFIX + digest.hash.hex();
  }

  private void addOrder(Trace trace) {
    hash.add(trace.statedSkew().map(EventDigest::textOf).orElse(""));
    trace.processNames().forEach(hash::add);
    hash.add("");
    hash.add(trace.events().fullCut());
    trace.messages().addTo(hash);
    trace.timestamps().addTo(hash);
  }

  private void addValues(Trace trace) {
    hash.add(trace.variables().size());
    for (Variable variable : trace.variables().values()) {
      hash.add(variable.name() + variable.type());
      hash.add(variable.first);
      hash.add(variable.states);
      variable.values.addTo(hash);
    }
    hash.add(trace.fields().size());
    trace.fields().values().forEach(field -> field.addTo(hash));
    hash.add(trace.maps().size());
    trace.maps().values().forEach(map -> map.addTo(hash));
    trace.labels().addTo(hash);
    trace.strings().table.addTo(hash);
    hash.add(trace.strings().integers);
    trace.mapNames().stream().sorted().forEach(hash::add);
  }

  static String textOf(BigDecimal number) {
    return number.stripTrailingZeros().toString();
  }
}
