package io.cutcheck.testkit;

/**
 * Predicates of the shapes for which a join has a shortcut, and near misses of those, which other
 * random queries seldom have. They fit {@link RandomRuns#withHistory}.
 */
public final class RandomNestedQueries {
  private final RandomChoices random;

  public RandomNestedQueries(long seed) {
    this.random = new RandomChoices(seed);
  }

  /** An aggregate about one name, beside an inequality with another. */
  public String aggregateBesidePair() {
    String pair =
        "%s any(%s and t.x == s.x + %d for t in events) and %s %s %s + %d for s in events if seq(s) %% 2 == 0 for r in events if seq(r) %% 2 == 1"
            .formatted(
                random.of("not", ""),
                test("t"),
                random.between(-3, 3),
                value("r"),
                relation(),
                value("s"),
                random.between(0, 3));
    return someOrCounted(pair);
  }

  /** That one tuple of many is lost shows only in their count. */
  private String someOrCounted(String tuples) {
    return random.chance(.7)
        ? "ended and count(%s) %% 2 == 0".formatted(tuples)
        : "ended and any(%s)".formatted(tuples);
  }

  private String relation() {
    return random.of("<", "<=", ">", ">=");
  }

  private String value(String state) {
    return random.of("seq(#)", "seq(#)", "#.x", "ts(#)", "prev(#).x", "#.up").replace("#", state);
  }

  private String test(String state) {
    return random
        .of("label(#) == 'crash'", "label(#) == 'tick'", "#.a", "(not #.b or #.x > 1)", "true")
        .replace("#", state)
        .replace('\'', '"');
  }
}
