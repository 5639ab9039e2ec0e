package io.cutcheck.generate;

import io.cutcheck.query.Modality;
import io.cutcheck.query.Status;
import java.util.Locale;
import java.util.OptionalInt;

/**
 * A query of a generated suite.
 *
 * @param held the truth in this run, known from how the run was built
 * @param heldWhenHealthy what the suite expects, which is the same for every seed
 * @param skew the bound on clock skew that the query is asked under
 */
public record GeneratedQuery(
    String name,
    Modality modality,
    String predicate,
    boolean held,
    boolean heldWhenHealthy,
    OptionalInt skew) {
  public static GeneratedQuery possibly(String name, String predicate, boolean held) {
    return new GeneratedQuery(name, Modality.POSSIBLY, predicate, held, false, OptionalInt.empty());
  }

  public static GeneratedQuery definitely(String name, String predicate, boolean held) {
    return new GeneratedQuery(
        name, Modality.DEFINITELY, predicate, held, true, OptionalInt.empty());
  }

  /** The same query, for which a healthy run differs from the modality's default. */
  public GeneratedQuery usually(boolean heldWhenHealthy) {
    return new GeneratedQuery(name, modality, predicate, held, heldWhenHealthy, skew);
  }

  /** The same query, with a bound on clock skew. */
  public GeneratedQuery within(int skew) {
    return new GeneratedQuery(
        name, modality, predicate, held, heldWhenHealthy, OptionalInt.of(skew));
  }

  public String query() {
    return modality.name().toLowerCase(Locale.ROOT) + " " + predicate;
  }

  public Status truth() {
    return status(held);
  }

  String toml() {
    return "[%s]\nquery = '%s'\nexpect = \"%s\"\n"
            .formatted(name, query(), word(status(heldWhenHealthy)))
        + (skew.isPresent() ? "skew = " + skew.getAsInt() + "\n" : "");
  }

  String json() {
    return "\"%s\": \"%s\"".formatted(name, word(truth()));
  }

  private Status status(boolean isHeld) {
    return isHeld
        ? Status.HELD
        : modality == Modality.POSSIBLY ? Status.NEVER_HELD : Status.AVOIDABLE;
  }

  private static String word(Status status) {
    return status.name().toLowerCase(Locale.ROOT);
  }
}
