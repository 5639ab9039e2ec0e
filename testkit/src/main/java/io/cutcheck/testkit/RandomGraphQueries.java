package io.cutcheck.testkit;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Question;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Random questions with generators, which fit any of the {@link RandomGraphRuns}. */
public final class RandomGraphQueries {
  private static final List<String> GENERATORS =
      List.of(
          "(k, p.waits[k]) for p in procs for k in p.waits",
          "(k, p.holds[k]) for p in procs for k in p.holds",
          "(k, p.holds[k]) for p in procs if p.up for k in p.holds",
          "(k, p.waits[k]) for k in keys('waits') for p in procs if k in p.waits or p.x == 3",
          "(m.u, m.v) for m in inflight if m.kind == 'edge'",
          "(m.u, m.v) for m in sent if m.kind == 'edge'",
          "(m.v, m.u) for m in received if m.kind == 'edge' and receiver(m).up",
          "(k, q.holds[p.waits[k]]) for p, q in pairs(procs) for k in p.waits if p.waits[k] in"
              + " q.holds",
          "(k, e.waits[k]) for e in events('n1') for k in e.waits",
          "(k, s.holds[k]) for p in procs if not p.up for s in history(p) for k in s.holds",
          "(k, prev(p).waits[k]) for p in procs for k in prev(p).waits if k not in p.waits",
          "(k, proc('n0').waits[k]) for k in proc('n1').holds",
          "(k, p.waits[k]) for p in procs for k in p.waits if not any(dst(m) == name(p) for m in"
              + " inflight)",
          "(p.holds[k], k) for p in procs for k in p.holds if count(q.up for q in procs) < 2 or"
              + " ended",
          "(k, e.holds[k]) for e in events for k in e.holds for p in procs if before(e, p) and"
              + " name(e) != name(p) and p.x > 1",
          "(k, j) for e in events for k in e.holds for f in events if before(e, f) for j in"
              + " f.waits",
          "(j, m.u) for m in inflight for p in procs if before(prev(p), sender(m)) for j in"
              + " p.waits",
          "(k, j) for p in procs for e in events if e.up for k in p.holds for j in e.waits if"
              + " before(p, prev(e))");

  private final RandomChoices random;

  public RandomGraphQueries(long seed) {
    random = new RandomChoices(seed);
  }

  /** Of any of the forms, at times with a bound on skew. */
  public Question next() {
    return withSkew(
        random.chance(.5)
            ? mode() + graph()
            : random.chance(.5) ? forEach() : mode() + registers());
  }

  /** Of the forms that have a fast method, whatever the size of the run. */
  public Question fast() {
    return withSkew(
        random.chance(.4)
            ? mode() + registers()
            : "possibly "
                + random.of("cycle(", "reaches(%s, %s, ".formatted(node(), node()))
                + edges(12)
                + ")");
  }

  public Question peak() {
    return withSkew(
        random.of("highest ", "lowest ")
            + "count(reaches(t, %s, %s) for t in keys('waits')) + proc('n0').x"
                .formatted(node(), edges()));
  }

  private Question withSkew(String query) {
    Question question = Question.adHoc(query.replace('\'', '"'));
    return random.chance(.3)
        ? question.withSkew(ClockSkew.parse(random.of("0", "1", "2", "4")))
        : question;
  }

  private String mode() {
    return random.of("possibly ", "possibly ", "definitely ");
  }

  private String node() {
    return random.of("'a'", "'b'", "'c'");
  }

  private String edges() {
    return edges(GENERATORS.size());
  }

  private String edges(int among) {
    return IntStream.range(0, random.between(1, 3))
        .mapToObj(
            _ -> "(" + GENERATORS.get(random.between(0, random.chance(.4) ? 2 : among - 1)) + ")")
        .collect(Collectors.joining(", "));
  }

  private String condition() {
    return random.of(
        "ended",
        "not ended",
        "all(p.up for p in procs)",
        "not any(true for m in inflight)",
        "seq(proc('n0')) > 2",
        "sum(p.x for p in procs) == 3");
  }

  private String graph() {
    return switch (random.between(0, 17)) {
      case 0, 1, 2 -> "cycle(" + edges() + ")";
      case 3, 4 -> "reaches(%s, %s, %s)".formatted(node(), node(), edges());
      case 5 ->
          random.of(
              "cycle((src(m), dst(m)) for m in inflight if src(m) != dst(m))",
              "cycle(((name(p), k), (name(p), p.waits[k])) for p in procs for k in p.waits)",
              "cycle((m.op % 3, (m.op + m.value) % 4) for m in inflight if m.kind == 'put')",
              "cycle((p.x, q.x + 1) for p, q in pairs(procs) if p.up and not q.up)",
              "cycle(((seq(e) % 3,), (e.x,)) for e in events if not e.up)");
      case 6 ->
          "reaches(%s, %s, ((i, p.next[i]) for p in procs for i in p.next))"
              .formatted(random.of("1", "'1'", "0"), random.of("'3'", "0", "1", "proc('n1').x"));
      case 7 ->
          "any(%sreaches(t, t, %s) for t in keys('waits') if t != %s)"
              .formatted(random.of("", "not "), edges(), node());
      case 8 -> "%s and not reaches('c', 'b', %s)".formatted(condition(), edges());
      case 10 ->
          random.chance(.6)
              ? "%s and %s and (%s and %s or cycle(%s))"
                  .formatted(condition(), condition(), condition(), condition(), edges())
              : "(%s or %s) and (ended and %s or ended and %s)"
                  .formatted(condition(), condition(), condition(), condition());
      case 9 -> "cycle(%s) %s %s".formatted(edges(), random.of("and", "and", "or"), condition());
      case 11 ->
          "%s(cycle(((k, r.waits[k]) for k in r.waits), ((k, r.holds[k]) for k in r.holds)) for r in procs)"
              .formatted(random.of("any", "not all", "2 <= count"));
      case 12 ->
          "cycle(%s) %s cycle(%s)"
              .formatted(edges(), random.of("and", "and not", "!=", "or"), edges());
      case 13 ->
          "%s(r.up for r in procs if reaches(r.waits['a'], %s, %s))"
              .formatted(random.of("any", "not all"), node(), edges());
      case 16, 17 -> missingPath();
      case 14 ->
          "(1 if cycle(%s) else 0) + proc('n1').x > %d".formatted(edges(), random.between(0, 3));
      default ->
          "cycle((t, u) for t in keys('waits') for u in keys('holds') if t != u and reaches(t, u, %s))"
              .formatted(edges());
    };
  }

  private String missingPath() {
    return random
        .of(
            "any(not reaches(k, r.waits[k], %s) for r in procs for k in r.waits)",
            "any(r.up and not reaches(k, prev(r).holds[k], %s) for r in procs for k in r.holds if k"
                + " in prev(r).holds)",
            "any(not reaches(n.u, n.v, %s) for n in inflight if n.kind == 'edge' and not lost(n))",
            "any(not reaches(k, f.waits[k], %s) and not ended for f in events('n0') if seq(f) > 1"
                + " for k in f.waits)")
        .formatted(
            random.of(
                    "(" + GENERATORS.getFirst() + "), ",
                    "(" + GENERATORS.get(1) + "), (" + GENERATORS.get(4) + "), ")
                + edges());
  }

  private String forEach() {
    return random.of(
        "for k in keys('waits'): definitely count(k in p.waits for p in procs) "
            + random.of("== 1", ">= 2"),
        "for k in keys('holds'): definitely all(k in p.holds or p.x == 1 for p in procs('n0')) and"
            + " (proc('n1').up or k in proc('n1').waits)",
        "for k in keys('holds') if k != %s: definitely any(k in p.holds and p.up for p in procs)"
            .formatted(node()),
        "for i in keys('next') if i < 3: definitely any(p.next[i] > i or i == p.waits['a'] or i in"
            + " ['0', 2] and p.x == i for p in procs)",
        "for t in keys('waits'): definitely reaches(t, %s, %s) or t == 'a'"
            .formatted(node(), edges()),
        "for p in procs if %s: definitely len(p.waits) > 0 and any(len(p.holds) > 0 for p in procs)"
            .formatted(random.of("p.up", "seq(p) > 2")),
        "for p, q in pairs(procs) if seq(p) > 2 and seq(q) > 2: definitely seq(p) > 0 and seq(q) >"
            + " 0 and p.up and len(q.waits) > 0",
        "for m in sent if m.kind == 'put'%s: definitely any(r.op == m.op and r.kind == 'ok' for r in %s)"
            .formatted(random.of("", " and not lost(m)"), random.of("inflight", "received")),
        "for m in %s if m.op < 6: definitely any(r == m for r in inflight) and %s"
            .formatted(random.of("sent", "received", "inflight"), condition()),
        "for m in received if sender(m).up: definitely any(p == receiver(m) for p in procs) and (sender(m).x > 0 or %s)"
            .formatted(condition()),
        "for p in procs for e in history(p) if prev(e).up and not e.up: definitely seq(p) > seq(e)"
            + " and all(q.up for q in procs)",
        "for e in events('n1') for k in e.waits: definitely any(p.waits[k] == e.waits[k] and %s for p in procs)"
            .formatted(random.of("p.up", "before(e, p)", "not before(p, e)")));
  }

  private String registers() {
    String key = random.of("m.key", "m.key", "m.key", "(dst(m), m.key)");
    String only = random.of("", "", " and m.key == 'x'");
    String call = random.of("sender(m)", "sender(m)", "sender(m)", "prev(sender(m))");
    String read =
        "(read(%s, r.VALUE, %s, %s) for m in sent if m.kind in ['put', 'cas', 'get']%s for r in received if r.kind == 'ok' and r.op == m.op)"
            .formatted(key, call, random.chance(.05) ? "prev(receiver(r))" : "receiver(r)", only);
    if (random.chance(.2)) {
      return "not linearizable((write(%s, m.text, %s) for m in sent if m.kind in ['put', 'cas']%s), %s)"
          .formatted(key, call, only, read.replace("VALUE", "text"));
    }
    return "not linearizable((write(%s, m.value%s, %s) for m in sent if m.kind == 'put'%s), (swap(%1$s, m.old, m.value, %3$s) for m in sent if m.kind == 'cas'%4$s), %5$s)"
        .formatted(
            key, random.chance(.04) ? " % 3" : "", call, only, read.replace("VALUE", "value"));
  }
}
