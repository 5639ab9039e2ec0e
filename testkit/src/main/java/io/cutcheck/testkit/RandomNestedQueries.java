package io.cutcheck.testkit;

import java.util.ArrayList;
import java.util.List;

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

  /** Two members, perhaps with a key in common, that two or three comparisons tie together. */
  public String band() {
    String[] one = member("a");
    String[] other = member("b");
    List<String> tests = new ArrayList<>();
    for (int left = random.between(1, 3); left > 0; left--) {
      tests.add(comparison(one[0], other[0]));
    }
    tests.add(
        random
            .of("true", "true", "name(#) == name(@)", "#.a == @.a")
            .replace("#", one[0])
            .replace("@", other[0]));
    String all = String.join(" and ", tests);
    String pairs = "%s %s %s".formatted(all, one[1], other[1]);
    return random.of(
        "ended and count(%s) %% 2 == 0".formatted(pairs),
        "ended and count(any(%s %s) %s) %% 2 == 0".formatted(all, other[1], one[1]),
        "any(%s and %s)".formatted(rare(one[0], other[0]), pairs),
        "any(%s and %s)".formatted(rare(one[0], other[0]), pairs),
        "any(%s and count(%s %s) == %d %s)"
            .formatted(rare(one[0], one[0]), all, other[1], random.between(0, 3), one[1]));
  }

  /** A message against the present state of one of its ends, whose values may or may not fall. */
  public String messageAndItsEnd() {
    return "any(name(p) == %s(m) and p.%s %s %s + %d and seq(p) %% 3 == %d for m in %s for p in procs)"
        .formatted(
            random.of("src", "src", "dst"),
            random.of("up", "up", "x", "term"),
            relation(),
            random.of("m.credits", "sender(m).up", "sender(m).x", "sender(m).term"),
            random.between(-2, 2),
            random.between(0, 2),
            random.of("sent", "inflight", "received"));
  }

  /** Two past states that a value links, and a third that only inequalities tie to them. */
  public String threePasts() {
    return "any(%s == %s and %s and any(%s %s %s and seq(c) >= seq(b) for c in history(q)) for a in events for q in procs for b in history(q))"
        .formatted(value("a"), value("b"), rare("a", "b"), value("c"), relation(), value("a"));
  }

  /** Many cases beside a few long ranges, of which only short stretches can match. */
  public String deadline() {
    String[] first =
        random
            .of(
                "sender(a);for a in inflight for b in sent",
                "a;for a in procs for b in events",
                "a;for a in procs for k in a.log for b in sent")
            .split(";");
    String value = random.of("ts(#)", "#.up", "#.x + #.up");
    return "any(%s %s %s + %d and (7 * seq(%s) + seq(p)) %% 5 == %d %s for p in procs)"
        .formatted(
            value.replace("#", "p"),
            relation(),
            value.replace("#", first[0]),
            random.between(-25, 25),
            first[0],
            random.between(0, 4),
            first[1]);
  }

  /**
   * Two that have the same at one cut, though they differ in something, as two holders of a lock.
   */
  public String exclusion() {
    String rarely = "seq(#) %% %d == %d".formatted(random.between(2, 5), random.between(0, 1));
    String holds =
        random.of(rarely, "#.a and #.b", "label(#) == 'tick'", "#.x == 1").replace('\'', '"');
    String both = holds.replace("#", "p") + " and " + holds.replace("#", "q");
    String differs = random.of("p != q", "p != q", "p.up != q.up", "p.up // 4 != q.up // 4");
    return random.of(
        "any(%s and %s and %s for p in procs for q in procs)"
            .formatted(
                both, differs, random.of("p.a == q.a", "p.role == q.role", "p.x // 9 == q.x // 9")),
        "any(p.log[j] == q.log[k] and %s and %s for p in procs for j in p.log for q in procs for k in q.log)"
            .formatted(both, random.of("j != k", "j // 2 != k // 2", differs)),
        "any(k in q.txn and %s and %s for p in procs for k in p.txn for q in procs)"
            .formatted(both, differs),
        "any(m.kind == n.kind and %s and %s for m in inflight for n in inflight)"
            .formatted(
                random.of("m != n", "src(m) != src(n)", "m.txn != n.txn"),
                "not lost(m) and not lost(n) and "
                    + holds.replace("#", "sender(m)")
                    + " and "
                    + holds.replace("#", "sender(n)")));
  }

  /** A pair with nothing between its two, or beyond one of them. */
  public String nothingBetween() {
    String value = random.of("ts(#)", "seq(#)", "#.x + seq(#)");
    boolean rises = random.chance(.5);
    String conditions =
        "%s %s %s and not any(%s and %s %s %s and %s %s %s for g in events)"
            .formatted(
                value.replace("#", "f"),
                rises ? ">" : "<=",
                value.replace("#", "e"),
                test("g"),
                value.replace("#", "g"),
                rises ? random.of(">", ">=") : random.of("<", "<="),
                value.replace("#", "e"),
                value.replace("#", "g"),
                rises ? random.of("<", "<=") : random.of(">", ">="),
                value.replace("#", "f"));
    String loops =
        "for e in events if seq(e) %% 20 == %d for f in events if seq(f) %% 2 == 0"
            .formatted(random.between(0, 19));
    return random.chance(.8)
        ? "ended and count(true %s and %s) %% 2 == 0".formatted(loops, conditions)
        : "any(%s and %s %s)".formatted(rare("e", "f"), conditions, loops);
  }

  /** An aggregate over pairs that is compared with an outer value, as in a percentile. */
  public String rankAmongPairs() {
    String tied =
        random.of(
            "for y in events if %s for z in events if z.x == y.x".formatted(test("y")),
            "for m in sent for y in events if name(y) == dst(m) for z in procs if z.a == y.a",
            "for z in procs for y in history(z) if %s".formatted(test("y")),
            "for z in procs for k in z.log for y in events if y.x == z.log[k]");
    String sides =
        random
            .of("# %s @", "@ %s #")
            .formatted(relation())
            .replace("#", value("y") + random.of("", " - z.x"))
            .replace("@", value("c"));
    String members = tied + " and " + sides;
    String total =
        random
            .of(
                "count(true %s)",
                "count(true %s)",
                "sum(z.x %s)",
                "max(y.x %s)",
                "min((y.x %s), default=0)",
                "(1 if any(true %s) else 0)")
            .formatted(members);
    return random.chance(.5)
        ? "ended and sum(%s for c in events) %% 3 == 0".formatted(total)
        : "ended and any(%s == %d for c in events)".formatted(total, random.between(-2, 9));
  }

  /** An extreme over earlier states, some of which an outer value rules out. */
  public String extremeOfHistories() {
    String counts = "%s %s %s".formatted(value("r"), relation(), value("c"));
    String members =
        random
            .of(
                "# if @ else 0 for q in procs for r in history(q)",
                "# for r in events if @",
                "# for r in history(c) if @")
            .replace("#", value("r"))
            .replace("@", counts);
    return "%s any(%s %% 4 == %d and seq(c) %% 5 == %d for c in %s)"
        .formatted(
            random.of("ended and", ""),
            random.of("max(%s)", "min((%s), default=0)").formatted(members),
            random.between(0, 3),
            random.between(0, 4),
            random.of("procs", "events"));
  }

  /** A state, and the clause that binds its name. */
  private String[] member(String name) {
    return random
        .of(
            "#;for # in events",
            "#;for # in events",
            "sender(#);for # in sent",
            "receiver(#);for # in received",
            "sender(#);for # in inflight",
            "#;for # in procs if #.a",
            "#;for # in procs for k# in #.log",
            "prev(#);for # in procs for k# in #.txn")
        .replace("#", name)
        .split(";");
  }

  private String comparison(String one, String other) {
    String value = random.of("seq(#)", "ts(#)", "#.x");
    String mine = value.replace("#", one);
    String theirs = value.replace("#", other);
    int gap = random.between(-4, 4);
    return random.of(
        "%s %s %s".formatted(mine, relation(), theirs),
        "%s %s %s + %d".formatted(theirs, relation(), mine, gap),
        "%s - %s %s %d".formatted(mine, theirs, relation(), gap),
        "%s - %s == %d".formatted(theirs, mine, gap),
        "%s + %s %s %s".formatted(value(one), value(other), relation(), value(one)),
        "%s before(%s, %s)".formatted(random.of("", "not"), one, other),
        "%s before(%s, %s)".formatted(random.of("", "not"), other, one));
  }

  /**
   * Few pairs pass it, and no summary can tell which, so the loss of one shows in an {@code any}.
   */
  private String rare(String one, String other) {
    return "(7 * seq(%s) + 3 * seq(%s)) %% 23 == %d".formatted(one, other, random.between(0, 22));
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
