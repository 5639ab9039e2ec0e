package io.cutcheck.generate.payments;

import io.cutcheck.generate.GeneratedQuery;
import java.util.ArrayList;
import java.util.List;

/**
 * The payment cluster's 32 queries. Each one's expected verdict comes from the part of the
 * simulation that maintains its invariant. The texts are the same for any seed and any size from
 * four nodes up. Where a {@code definitely} is said to be avoidable and its part gives no other
 * reason, the timestamp order avoids it.
 */
final class PaymentSuite {
  private static final String REPLICAS = "for p in procs if p.role == \"replica\"";
  private static final String CREDITS = "sum(m.credits for m in inflight)";
  private static final String GAIN = "p.balance - " + Accounts.START_BALANCE;

  private final List<GeneratedQuery> queries = new ArrayList<>();
  private final ClusterLayout layout;

  PaymentSuite(ClusterLayout layout) {
    this.layout = layout;
  }

  PaymentSuite leases(LeaseHandover lease) {
    String two = "count(p.holds_lease for p in procs) >= 2";
    possibly("two_leases", two, lease.sharedInOneTerm() || lease.sharedAcrossTerms());
    possibly(
        "two_leases_one_term",
        "any(p.holds_lease and q.holds_lease and p.term == q.term for p, q in pairs(procs))",
        lease.sharedInOneTerm());
    possibly(
        "stale_holder",
        "any(p.holds_lease and q.term > p.term for p, q in pairs(procs))",
        lease.sharedAcrossTerms());
    possibly(
        "held_and_granted",
        "any(p.holds_lease for p in procs) and any(m.kind == \"lease\" for m in inflight)",
        false);
    queries.add(
        GeneratedQuery.possibly(
                "nobody_holds", "not any(p.holds_lease for p in procs)", lease.everReleased())
            .usually(true));
    possibly("client_holds", "any(p.holds_lease and p.role == \"client\" for p in procs)", false);
    definitely("term_100", "any(p.term >= 100 for p in procs)", lease.term() >= 100);
    avoidable("forced_two_leases", two);
    return this;
  }

  PaymentSuite money(Accounts accounts) {
    int limit = layout.creditLimit();
    possibly("credits_over_limit", CREDITS + " > " + limit, accounts.passedLimit());
    queries.add(
        GeneratedQuery.possibly(
                "credits_at_limit", CREDITS + " >= " + limit, accounts.reachedLimit())
            .usually(true));
    possibly("money_conserved", "sum(" + GAIN + " for p in procs) + " + CREDITS + " != 0", false);
    possibly("overdraft", "any(p.balance < 0 for p in procs)", accounts.overdrawn());
    possibly(
        "zone_a_drained",
        "sum(" + GAIN + " for p in procs if p.zone == \"a\") < " + -2 * limit,
        false);
    possibly(
        "inbox_flood",
        "count(dst(m) == \"n1\" and m.kind == \"ping\" and not lost(m) for m in inflight) > "
            + BackgroundTraffic.INBOX_PINGS,
        false);
    return this;
  }

  PaymentSuite load(NodeLoad.Storm storm) {
    possibly(
        "mostly_busy",
        "4 * count(p.busy for p in procs) > 3 * count(true for p in procs)",
        storm.busy());
    possibly("replicas_all_busy", "all(p.busy " + REPLICAS + ")", storm.busy());
    possibly(
        "everyone_backed_up",
        "all(p.queue >= " + NodeLoad.BACKED_UP + " for p in procs)",
        storm.queue() >= NodeLoad.BACKED_UP);
    for (int zone = 0; zone < layout.zones(); zone++) {
      char name = ClusterLayout.zoneName(zone);
      possibly(
          "zone_" + name + "_stalled",
          "all(p.busy and p.queue >= "
              + NodeLoad.STALLED
              + " for p in procs if p.zone == \""
              + name
              + "\")",
          storm.busy() && storm.queue() >= NodeLoad.STALLED);
    }
    avoidable("all_busy_at_once", "all(p.busy for p in procs)");
    avoidable("pair_busy", "proc(\"n0\").busy and proc(\"n1\").busy");
    return this;
  }

  PaymentSuite commits(CommitRounds commits) {
    possibly(
        "channel_backlog",
        "count(src(m) == \"n0\" and dst(m) == \"n1\" and m.kind == \"commit\" for m in inflight) >="
            + " 4",
        commits.deepestBacklog() >= 4);
    possibly(
        "replica_lag",
        "any(p.role == \"replica\" and q.committed > p.committed + 2 for p, q in pairs(procs))",
        commits.widestLag() > 2);
    possibly(
        "lag_spelled_out",
        "max(p.committed " + REPLICAS + ") - min(p.committed " + REPLICAS + ") > 3",
        commits.widestLag() > 3);
    definitely(
        "batch_7",
        "all(p.committed >= " + CommitRounds.LAST_BATCH + " " + REPLICAS + ")",
        commits.lastBatchForced());
    avoidable("batch_million", "all(p.committed >= 1000000 " + REPLICAS + ")");
    return this;
  }

  PaymentSuite barriers(PauseBarriers barriers) {
    String paused = "all(p.paused " + REPLICAS + ")";
    possibly(
        "paused_and_quiet",
        paused + " and not any(m.kind == \"pay\" for m in inflight)",
        barriers.metQuiet());
    // 23 is a prime, and no queue is that long.
    possibly(
        "paused_product", paused + " and proc(\"n0\").queue * proc(\"n1\").queue == 23", false);
    definitely("barrier", paused, barriers.met());
    definitely(
        "barrier_while_idle", "all(p.paused and not p.busy " + REPLICAS + ")", barriers.metIdle());
    return this;
  }

  List<GeneratedQuery> queries() {
    return List.copyOf(queries);
  }

  private void possibly(String name, String predicate, boolean held) {
    queries.add(GeneratedQuery.possibly(name, predicate, held));
  }

  private void definitely(String name, String predicate, boolean held) {
    queries.add(GeneratedQuery.definitely(name, predicate, held));
  }

  private void avoidable(String name, String predicate) {
    queries.add(GeneratedQuery.definitely(name, predicate, false).usually(false));
  }
}
