package io.cutcheck.check;

import java.util.List;

/** Queries for the rules that random ones seldom reach. Each has a threshold to vary. */
final class ThresholdQueries {
  private static final List<String> TEMPLATES =
      """
      definitely sum(p.x for p in procs) - sum(m.credits for m in inflight) > #
      definitely count(not lost(m) for m in inflight) > # and any(p.a for p in procs)
      definitely sum(p.up for p in procs) >= # and sum(p.up + p.x for p in procs) < # + 6
      definitely any(p.x > q.x + # for p, q in pairs(procs))
      possibly any(p.up * q.term == # or p.x % 3 * q.up == # + 5 for p, q in pairs(procs))
      possibly any(abs(p.x - q.up) == # for p, q in pairs(procs))
      possibly all(abs(p.x - q.x) < # for p, q in pairs(procs)) and proc("n0").up > 1
      possibly any(p.lease and q.lease and count(r.up > p.up + # for r in procs) > 1 for p, q in pairs(procs))
      possibly any(m.credits > # and any(n.credits != m.credits and n.credits > # for n in inflight) for m in inflight)
      possibly any(m.credits > # and any(n.credits >= m.credits for n in inflight) for m in inflight) or proc("n0").x == #
      possibly any(sum(q.x for q in procs if q.role == p.role) > # for p in procs)
      possibly count(p.lease for p in procs) * sum(m.credits for m in inflight) > 2 * #
      possibly count(p.lease for p in procs) * max(m.credits for m in inflight) > #
      possibly sum(p.x for p in procs) >= # and sum(m.credits for m in inflight) - sum(p.up for p in procs) >= # - 6
      possibly abs(sum(p.x for p in procs)) * (3 - count(p.a for p in procs)) + count(true for m in inflight) == 2 * #
      possibly max(proc("n0").up, proc("n1").up) + max(proc("n1").up, proc("n2").up) + max(proc("n2").up, proc("n0").term) + max(proc("n0").up, proc("n1").up) + max(proc("n1").up, proc("n2").x) - 4 * proc("n0").up > #
      possibly min(proc("n0").up, proc("n1").up) + max(proc("n1").up, proc("n2").up) + min(proc("n2").up, proc("n0").term) + max(proc("n0").up, proc("n1").x) + min(proc("n1").up, proc("n2").up) - 4 * proc("n1").up < 4 - #
      possibly count(p.a and q.a for p, q in pairs(procs)) + sum(p.up for p in procs) == 2 * #
      possibly count(p.a and q.b for p, q in pairs(procs)) - count(p.lease for p in procs) > #
      possibly any(count(dst(m) == name(p) for m in inflight) > # for p in procs)
      definitely sum(p.up for p in procs) == #
      possibly any(p.up + q.up - 2 * r.up > # + 1 and p.x != r.up for p, q in pairs(procs) for r in procs)
      possibly any(p.up + q.up - 2 * r.up > # + 1 and p.x * count(true for s in procs("n0")) != r.up for p, q in pairs(procs) for r in procs)
      possibly sum(p.balance for p in procs) + sum(m.credits for m in inflight if m.credits != #) != 10 * count(true for p in procs)
      possibly max(p.up for p in procs) + min(proc("n0").up, # + proc("n1").up) != max(p.up for p in procs if p.up != # + 2) + proc("n0").up - max(0, proc("n0").up - proc("n1").up - #)
      possibly sum(p.x if p.up > max(q.term for q in procs) + # else 0 for p in procs) + sum(p.x for p in procs if p.up - # <= max(q.term for q in procs if q.up < 4)) != sum(p.x for p in procs)
      """
          .lines()
          .toList();

  private ThresholdQueries() {}

  static List<String> at(int threshold) {
    return TEMPLATES.stream().map(it -> it.replace("#", Integer.toString(threshold))).toList();
  }
}
