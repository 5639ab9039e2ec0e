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

  /** An aggregate over the past of one process, as in "never after a crash until the restart". */
  public String overOnePast() {
    String[] outer =
        random
            .of(
                "sender(m);for m in sent",
                "receiver(m);for m in received",
                "sender(m);for m in inflight",
                "p;for p in procs",
                "prev(p);for p in procs",
                "e;for e in events")
            .split(";");
    String last = outer[0];
    String inner = earlierStates("r", last, random.of(last, "c"));
    String compared =
        random.of(
            "%s %s %s".formatted(value("r"), relation(), value("c")),
            "%s %s %s".formatted(value("c"), relation(), value("r")),
            random.of("before(c, r)", "not before(r, c)", "true", "r.x == c.x"));
    String aggregate =
        random.chance(.6)
            ? "%s any(%s %s)".formatted(random.of("not", "not", "c.a or"), compared, inner)
            : "%s %s %s"
                .formatted(
                    random.of(
                        "count(true %s)".formatted(inner),
                        "sum(r.x %s)".formatted(inner),
                        "max(%s %s)".formatted(value("r"), inner),
                        "min((%s %s), default=0)".formatted(value("r"), inner)),
                    random.of("==", "!=", relation()),
                    value("c"));
    // Few tuples are left, so that a slip at any one of them shows.
    return "any((%s) and seq(%s) == %d and seq(c) == %d %s %s)"
        .formatted(
            aggregate,
            last,
            Math.max(0, random.between(-2, 4)),
            Math.max(0, random.between(-1, 2)),
            outer[1],
            random.chance(.8) ? earlierStates("c", last, last) : "for c in events");
  }

  /**
   * Two pairs, each tied by an equality, of which the first members and the second are compared.
   */
  public String twoPairs() {
    String key = random.of("seq(#)", "seq(#) // 2", "ts(#)", "#.x");
    String compared =
        random.of(
            "before(y, prev(x))",
            "not before(x, y)",
            "%s %s %s".formatted(value("y"), relation(), value("x")),
            "seq(y) - seq(b) > seq(x) + 1");
    return someOrCounted(
        ("%s and %s for a in events if %s for x in events if x == a and seq(x) %% 5 == %d"
                + " for b in events if %s for y in events if %s == %s + %d and %s")
            .formatted(
                random.of("before(a, prev(b))", "seq(a) < seq(b)", "ts(a) <= ts(b)"),
                compared,
                test("a"),
                random.between(0, 4),
                random.of("true", "seq(b) % 2 == 0"),
                key.replace("#", "y"),
                key.replace("#", "b"),
                random.between(-2, 2),
                test("y")));
  }

  private String earlierStates(String name, String last, String host) {
    String bound =
        random.of(
            "seq(#) <= seq(@)", "seq(#) < seq(@)", "before(#, @)", "not before(@, #)", "true");
    String domain =
        random.chance(.3)
            ? "history(@) if true"
            : "%s if name(#) == name(%s) and %s"
                .formatted(random.of("events", "events(\"n0\")", "history(@)"), host, bound);
    return "for # in %s and %s".formatted(domain, test(name)).replace("#", name).replace("@", last);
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
