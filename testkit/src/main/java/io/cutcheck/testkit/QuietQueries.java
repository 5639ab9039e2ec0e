package io.cutcheck.testkit;

import java.util.List;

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

  private QuietQueries() {}

  public static List<String> all() {
    return QUIET.stream()
        .flatMap(quiet -> ODD.stream().map(odd -> "possibly " + quiet + " and " + odd))
        .toList();
  }
}
