package io.cutcheck.check;

import java.util.List;

/**
 * Queries whose threshold can be moved until only one tuple or cut is left that meets it. Most were
 * added for a bug that random queries did not catch in the checker.
 */
final class EdgeQueries {
  static final List<String> ALL =
      """
      possibly any(p.role == q.role and p.up + q.up - p.x >= 5 and p.x != q.x for p, q in pairs(procs))
      possibly any(p.log[k] != q.log[k] and seq(p) - seq(q) >= 3 for p, q in pairs(procs) for k in p.log if k in q.log)
      possibly any(j != k and p.log[j] == q.log[k] and seq(p) - seq(q) >= 2 for p, q in pairs(procs) for j in p.log for k in keys("log"))
      possibly any(ts(p) - max(ts(q) for q in procs if q.txn[m.txn] == "open") >= 3 for m in inflight for p in procs)
      possibly any(ts(sender(m)) - ts(sender(n)) >= 3 and m != n for m in inflight if not lost(m) for n in inflight if not lost(n))
      possibly any(m.txn == n.txn and ts(sender(n)) - ts(sender(m)) >= 2 for m in inflight for n in received)
      possibly any(p.x + sum(m.credits for m in inflight if dst(m) == name(p)) >= 6 for p in procs)
      possibly any(ts(sender(m)) >= 3 and not any(n.txn == m.txn and n.credits > m.credits for n in received) for m in inflight)
      possibly any(ts(sender(m)) - ts(sender(n)) >= 2 and not before(sender(n), sender(m)) for m in sent for n in sent)
      possibly any(ts(b) - ts(a) <= 2 and before(a, b) and name(a) != name(b) for a in events for b in events)
      possibly any(seq(p) - count(e.x > p.x for e in events) >= 2 for p in procs)
      possibly any(p.x - max(s.x for s in history(prev(p))) + q.x >= 4 for p, q in pairs(procs))
      possibly any(sum(q.log[k] + 2 * prev(q).log[k] for q in procs) - p.up >= 3 for p in procs for k in p.log)
      possibly any(min(q.log[k] - 1 for q in procs if q.a) + max(q.log[k] for q in procs) >= 2 for k in keys("log"))
      possibly any(count(q.txn[m.txn] == "done" for q in procs) * 3 + m.credits >= 7 for m in inflight)
      possibly any(2 * count(q.up >= p.up for q in procs if q.role == p.role) - p.up <= 0 for p in procs)
      possibly any(p.up - q.up >= 3 for p, q in pairs(procs))
      possibly any(p.a and q.b and ts(p) - ts(q) >= 5 for p, q in pairs(procs))
      possibly max(p.up for p in procs) - min(p.up for p in procs if p.role == "replica") >= 4
      possibly sum(p.up for p in procs("n1*")) - sum(p.up for p in procs("n0")) >= 3
      possibly sum(p.balance for p in procs) + sum(m.credits for m in inflight if not lost(m)) <= 10
      possibly proc("n0").b and not any(m.urgent for m in inflight) and sum(p.x for p in procs) >= 4
      possibly proc("n0").up <= proc("n1").up and sum(-p.balance for p in procs) >= 0
      possibly sum(max(q.up for q in procs if q.role == p.role) for p in procs("n1")) - sum(p.up for p in procs) // 2 >= 1
      possibly count(p.b and any(dst(m) == name(p) for m in inflight) for p in procs) + proc("n1").x >= 4
      possibly count(p.lease for p in procs) >= 2
      possibly count(true for m in sent) - count(true for m in received if m.credits % 2 == 0) + sum(s.x for s in events) >= 5
      possibly ended and count(not any(n.txn == m.txn and n.credits > m.credits for n in sent) for m in received) >= 2
      possibly any(ts(p) - ts(s) >= 4 and s.txn[k] == p.txn[k] for p in procs for k in p.txn for s in history(p))
      possibly any((p.x if q.a else -p.up) * abs(q.x) - q.up % 3 + min(p.x, q.x) // 2 >= 9 for p, q in pairs(procs))
      possibly count(e.txn[e.current] != "undone" for e in events) - 2 * count(e.log[e.x] == 1 for e in events) >= 3
      possibly count(p.a and q.a for p, q in pairs(procs)) - sum(p.up for p in procs) >= 2
      possibly count(p.b and q.b for p, q in pairs(procs)) - count(p.a and q.up > 0 for p, q in pairs(procs)) >= 2
      possibly sum(2 if p.a and q.b else 0 for p, q in pairs(procs)) + sum(p.x for p in procs) >= 6
      possibly count(any(dst(m) == name(p) and m.credits > p.x for m in inflight) for p in procs) - proc("n0").up >= 1
      possibly any(count(dst(m) == name(p) for m in inflight) - p.up >= 1 for p in procs)
      possibly count(true for m in inflight) - count(true for m in received) >= 2
      possibly sum(p.x if p.a and q.b else 0 for p, q in pairs(procs)) - sum(0 if p.b else p.up for p in procs) >= 5
      possibly count(any(q.log[k] > p.x for q in procs) for p in procs for k in p.log) - count(all(p.up >= q.log[p.x] for q in procs) for p in procs) >= 1
      possibly max(proc("n0").x, proc("n1").x) + min(proc("n0").x, proc("n1").x) + proc("n0").x * proc("n1").up % 2 >= 7
      possibly max(proc("n0").up, proc("n1").up) * 2 + min(proc("n0").up, proc("n1").term) + max(proc("n1").up, proc("n0").x) + min(proc("n1").up, proc("n0").up) - 3 * sum(p.up for p in procs) >= 2
      possibly sum(max(p.up, q.up) for p, q in pairs(procs("n?"))) - 3 * sum(p.up for p in procs) >= 2
      possibly sum(p.up for p in procs) * 2 - sum(max(p.up, q.up) for p, q in pairs(procs("n?"))) >= 1
      possibly any(p.a and abs(p.x - q.x) - abs(q.up - p.x) >= 2 for p, q in pairs(procs))
      possibly sum(m.credits for m in inflight if dst(m) == "n0") - proc("n0").up + proc("n1").up >= 4
      possibly ended and count(before(a, b) for a in events("n0") for b in events("n1")) >= 3
      possibly ended and count(not before(sender(m), e) for m in sent for e in events("n1")) >= 3
      possibly any(p.a and q.a and p.x == q.x and p.up != q.up and p.up + q.up >= 3 for p, q in pairs(procs))
      possibly any(m.txn == n.txn and m.credits != n.credits and m.credits >= 4 for m in sent for n in sent)
      possibly any(sum(q.up for q in procs if q.b == p.b) >= 4 for p in procs)
      possibly any(not sender(m).b and ts(sender(m)) >= 3 for m in sent)
      possibly any(receiver(m).a and ts(receiver(m)) - ts(sender(m)) >= 3 for m in received)
      possibly any(count(q.x == p.x for q in procs) >= 2 for p in procs if p.x != 0)
      possibly sum(count(p.log[j] == i - 1 for p in procs for j in p.log) for i in keys("log")) >= 2
      definitely count(p.b for p in procs) >= 2
      definitely sum(m.credits for m in inflight) >= 5
      definitely any(p.b and q.b and p.up + q.up >= 3 for p, q in pairs(procs))
      definitely any(m.txn == n.txn and m != n and ts(sender(m)) >= 3 for m in inflight for n in inflight)
      definitely any(k in q.log and seq(p) - seq(q) >= 1 for p, q in pairs(procs) for k in p.log)
      definitely sum(p.up for p in procs) >= 3 and sum(p.x for p in procs) >= 2 and proc("n0").b
      definitely proc("n0").up >= 1 and proc("n1").up <= 1 and not any(m.urgent for m in inflight)
      """
          .lines()
          .toList();

  private EdgeQueries() {}
}
