package io.cutcheck.trace;

import io.cutcheck.trace.primitives.ArrayHasher;
import io.cutcheck.trace.primitives.PackedLongs;
import java.math.BigDecimal;
import java.util.BitSet;

/**
 * The SHA-256 of all that a question can see of a run. It is taken of the trace, so it depends on
 * no encoding, spelling or packing, and a sender can't state it. Message ids, {@code meta}, lines
 * and seals are left out.
 *
 * <p>Catalogs hold these digests of runs that are gone. It hashes most columns as they lie, so a
 * change to their layout needs a new {@link #PREFIX}.
 */
public final class EventDigest {
  /** A {@link Traces#digest}, which the catalogs of 3.1 hold, has none. */
  private static final String PREFIX = "e1-";

  private final ArrayHasher hash = new ArrayHasher();
  private final ArrayHasher newStrings = new ArrayHasher();

  private final Strings strings;

  /**
   * By a string's code, its number in the order in which the digest meets them, or 0 before that.
   * The codes themselves depend on the order of the keys in a patch.
   */
  private final int[] numbers;

  private int stringsMet;

  private EventDigest(Strings strings) {
    this.strings = strings;
    numbers = new int[strings.size()];
  }

  /** For a trace as it was read. */
  public static String of(Trace trace) {
    var digest = new EventDigest(trace.strings());
    digest.addOrder(trace);
    digest.addValues(trace);
    digest.hash.add(digest.newStrings.hex());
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
      addValues(variable.type(), variable.values, variable.size());
    }
    hash.add(trace.fields().size());
    for (Field field : trace.fields().values()) {
      hash.add(field.name() + field.type());
      hash.add(field.carriers());
      addValues(field.type(), field.values(), field.size());
    }
    hash.add(trace.maps().size());
    for (MapVariable map : trace.maps().values()) {
      addMap(map, trace.processNames().size());
    }
    addValues(ValueType.STRING, trace.labels().codes(), trace.events().count());
    trace.mapNames().stream().sorted().forEach(hash::add);
  }

  private void addValues(ValueType type, PackedLongs values, int count) {
    if (type != ValueType.STRING) {
      values.addTo(hash);
      return;
    }
    int[] met = new int[count];
    for (int at = 0; at < count; at++) {
      met[at] = numberOf((int) values.get(at));
    }
    if (stringsMet > Character.MAX_VALUE) {
      hash.add(met);
    } else {
      char[] narrow = new char[count];
      for (int at = 0; at < count; at++) {
        narrow[at] = (char) met[at];
      }
      hash.add(narrow);
    }
  }

  private int numberOf(int code) {
    if (numbers[code] == 0) {
      numbers[code] = ++stringsMet;
      newStrings.add(strings.get(code));
    }
    return numbers[code];
  }

  private void addMap(MapVariable map, int processes) {
    hash.add(map.name() + map.type());
    map.addOwnersAndStatesTo(hash);
    int[] order = PatchOrder.of(map, processes);
    int[] keys = new int[order.length];
    int[] keyNumbers = new int[map.keyCount()];
    long[] contents = new long[map.keyCount()];
    var texts = new BitSet();
    var values = new PackedLongs(order.length, map.least(), map.greatest());
    int keysMet = 0;
    for (int at = 0; at < order.length; at++) {
      int key = map.key(order[at]);
      if (keyNumbers[key] == 0) {
        boolean isText = map.keys().notIntegers().get(key);
        if (isText) {
          texts.set(keysMet);
        }
        contents[keysMet] = isText ? numberOf((int) map.keyCode(key)) : map.keyInteger(key);
        keyNumbers[key] = ++keysMet;
      }
      keys[at] = map.isRemoval(order[at]) ? -keyNumbers[key] : keyNumbers[key];
      values.set(at, map.value(order[at]));
    }
    hash.add(keys);
    hash.add(contents);
    hash.add(texts.toLongArray());
    addValues(map.type(), values, order.length);
  }

  static String textOf(BigDecimal number) {
    return number.stripTrailingZeros().toString();
  }
}
