package io.cutcheck.testkit;

import java.util.List;
import java.util.stream.Stream;

/** Questions about the quiet moments of {@link RandomRuns}. */
public final class QuietQueries {
  private static final List<String> QUIET =
      List.of(
          "not any(true for m in inflight)",
          "not any(m.kind == \"pay\" and not lost(m) for m in inflight)",
          "all(not p.a for p in procs)",
          "all(p.b for p in procs) and not any(m.urgent for m in inflight)");

  private static final List<String> ODD =
      List.of(
          "any(m.credits > 2 for m in inflight)",
          "any(m.kind == \"lease\" for m in inflight)",
          "any(p.x > q.x + 4 for p, q in pairs(procs))",
          "any(p.balance + q.balance < 17 for p, q in pairs(procs))",
          "any(p.term > 1 and not q.lease and p.up > q.up for p, q in pairs(procs))",
          "any(p.balance < 10 and q.balance <= 10 for p, q in pairs(procs))",
          "any(p.mode == \"busy\" and q.mode == \"down\" for p, q in pairs(procs))");

  private static final String BETWEEN =
      "not any(src(m) == name(p) and dst(m) == name(q) for m in inflight)";

  private static final List<String> OF_PAIRS =
      List.of(
          "p.balance < 10 and q.balance == 10",
          "p.a and not q.b and p.up > q.up + 1",
          "p.lease and q.lease",
          "p.balance + q.balance != 20",
          "p.balance + q.balance + sum(m.credits for m in inflight) > 20",
          "p.term > 0 and not p.lease and q.term < p.term",
          "p.up > 1 and q.up == 0");

  private static final List<String> LEVEL =
      List.of(
          "p.up == q.up and p.up // 2 != q.up // 2",
          "2 * p.up == q.up and p.up > 0 and q.up < 3 and q.a",
          "p.up + 1 == 2 * q.up and p.up % 3 > q.up % 2",
          "seq(p) == seq(q) and p.x > q.x + 3");

  private QuietQueries() {}

  public static List<String> all() {
    return Stream.concat(
            QUIET.stream().flatMap(quiet -> ODD.stream().map(odd -> quiet + " and " + odd)),
            Stream.concat(LEVEL.stream(), OF_PAIRS.stream().map(it -> it + " and " + BETWEEN))
                .map("any(%s for p, q in pairs(procs))"::formatted))
        .map(it -> "possibly " + it)
        .toList();
  }
}
