package io.cutcheck.query;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** What a suite expects of a question's verdicts. */
public enum Expectation {
  HELD,
  NEVER_HELD,
  AVOIDABLE,
  MEASURED,
  /** Held in some run of many. No single run fails by it. */
  SOMETIMES;

  /** Those that suit a query, with the default first. */
  static List<Expectation> suiting(Query query) {
    return switch (query.modality()) {
      case POSSIBLY -> List.of(NEVER_HELD, HELD, SOMETIMES);
      case DEFINITELY ->
          query.predicate() instanceof Tabular.NotLinearizable
              ? List.of(AVOIDABLE, HELD, SOMETIMES)
              : List.of(HELD, AVOIDABLE, SOMETIMES);
      case HIGHEST, LOWEST, FINALLY -> List.of(MEASURED);
    };
  }

  static Optional<Expectation> of(String word) {
    return Arrays.stream(values()).filter(it -> it.word().equals(word)).findFirst();
  }

  /** The spelling in suites and reports. */
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Whether a run with this status is decided, and does not fail. */
  public boolean isMetBy(Status status) {
    return this == SOMETIMES ? status.isDecided() : status.name().equals(name());
  }

  /** Whether many runs fail together, given how many of them are decided and how many held. */
  public boolean isMissedOver(int runs, int decided, int held) {
    return this == SOMETIMES && runs > 0 && decided == runs && held == 0;
  }
}
