package io.cutcheck.generate.sharded;

import static io.cutcheck.generate.GeneratedQuery.definitely;
import static io.cutcheck.generate.GeneratedQuery.possibly;

import io.cutcheck.generate.GeneratedQuery;
import java.util.List;

/**
 * The sharded store's queries, each with its truth. The texts are the same for any seed and size.
 */
final class ShardedSuite {
  private static final String TWO_HOLDERS =
      "any(p.shard == q.shard and p.has_lease and q.has_lease for p, q in pairs(procs))";

  private ShardedSuite() {}

  static List<GeneratedQuery> of(
      TimedLeases leases, TransactionFaults faults, TwoPhaseCommit protocol) {
    return List.of(
        possibly("two_lease_holders", TWO_HOLDERS, leases.overlapped()).within(SkewedClocks.SKEW),
        possibly("two_holders_without_clocks", TWO_HOLDERS, leases.handedOver()).usually(true),
        possibly(
            "term_goes_back", "any(p.term < prev(p).term for p in procs)", leases.termWentBack()),
        possibly(
            "split_outcome",
            "any(p.txn[k] == \"committed\" and q.txn[k] == \"aborted\""
                + " for p, q in pairs(procs) for k in p.txn)",
            faults.splitOutcome),
        possibly(
            "decision_changes",
            "any(prev(p).decision[k] != \"undecided\" and p.decision[k] != prev(p).decision[k]"
                + " for p in procs for k in prev(p).decision)",
            false),
        possibly(
            "applied_twice",
            "any(a.last_txn == b.last_txn and name(a) == name(b) and a != b"
                + " for a in events if label(a) == \"commit\""
                + " for b in events if label(b) == \"commit\")",
            faults.appliedTwice),
        possibly(
            "money_not_conserved",
            "ended and sum(p.balance - "
                + TwoPhaseCommit.OPENING_BALANCE
                + " for p in procs if p.role == \"replica\") != 0",
            faults.appliedTwice),
        possibly(
            "unanswered_prepare",
            "ended and any(not any(v.kind in [\"yes\", \"no\"] and v.txn == m.txn and src(v) =="
                + " dst(m) for v in received) for m in sent if m.kind == \"prepare\")",
            faults.unanswered),
        possibly(
            "abort_before_prepare",
            "any(a.txn == b.txn and dst(a) == dst(b) and before(receiver(a), receiver(b))"
                + " for a in received if a.kind == \"abort\""
                + " for b in received if b.kind == \"prepare\")",
            faults.overtaken),
        possibly(
            "late_decision",
            "any(d.txn == m.txn and ts(sender(d)) - ts(sender(m)) > "
                + TransactionFaults.DEADLINE
                + " for m in sent if m.kind == \"prepare\""
                + " for d in sent if d.kind in [\"commit\", \"abort\"])",
            protocol.slowestDecision() > TransactionFaults.DEADLINE),
        definitely(
            "all_resolved",
            "ended and all(p.txn[k] != \"prepared\" for p in procs for k in p.txn)",
            true));
  }
}
