package io.cutcheck.generate.sharded;

import io.cutcheck.generate.GeneratedQuery;
import io.cutcheck.generate.log.LogWriter;
import io.cutcheck.generate.sharded.TwoPhaseCommit.Transaction;
import io.cutcheck.generate.simulation.ScenarioSchedule;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;

/** Simulates one run of the sharded store. */
public final class ShardedCluster {
  private static final double VIOLATION = .3;

  private final LogWriter logs;
  private final SplittableRandom random;
  private final ShardLayout layout;
  private final TimedLeases leases;
  private final TwoPhaseCommit protocol;
  private final TransactionFaults faults;
  private final TransferWorkload workload;

  /** Writes exactly so many events, and returns the suite with its truth. */
  public static List<GeneratedQuery> simulate(LogWriter logs, int events, SplittableRandom random) {
    return new ShardedCluster(logs, random).play(events);
  }

  private ShardedCluster(LogWriter logs, SplittableRandom random) {
    this.logs = logs;
    this.random = random;
    layout = new ShardLayout(logs.processes());
    var clocks = new SkewedClocks(logs, random);
    logs.useClock(clocks::read);
    leases = new TimedLeases(logs, layout, clocks);
    protocol = new TwoPhaseCommit(logs, layout, clocks);
    faults = new TransactionFaults(logs, protocol, clocks);
    workload = new TransferWorkload(logs, layout, protocol, leases, random.split());
  }

  private List<GeneratedQuery> play(int events) {
    for (int node = 0; node < layout.nodes(); node++) {
      logs.init(node, initialState(node));
    }
    // Every run starts with a transfer, so that it has the maps and fields that the suite reads.
    Transaction first = workload.newTransaction(false);
    protocol.finish(first, protocol.begin(first));

    var schedule = new ScenarioSchedule(workload, events);
    int shard = random.nextInt(layout.shards());
    int wait = TimedLeases.SAFE_WAIT - (random.nextDouble() < VIOLATION ? 1 : 0);
    schedule.add(
        random.nextDouble(), TimedLeases.HANDOVER_EVENTS, () -> leases.handOver(shard, wait));
    int replica = random.nextInt(layout.replicas());
    boolean stale = random.nextDouble() < VIOLATION;
    schedule.add(random.nextDouble(), 1, () -> leases.restart(replica, stale));
    plan(schedule, faults::timeOut);
    plan(schedule, faults::duplicateCommit);
    plan(schedule, faults::loseVote);
    plan(schedule, faults::abortEarly);
    plan(
        schedule,
        (txn, violated) -> {
          workload.drain(); // or every open transaction would be late too
          faults.delayVote(txn, violated);
        });
    schedule.play();
    return ShardedSuite.of(leases, faults, protocol);
  }

  private void plan(ScenarioSchedule schedule, BiConsumer<Transaction, Boolean> scenario) {
    boolean violated = random.nextDouble() < VIOLATION;
    schedule.add(
        random.nextDouble(),
        protocol.events() + TransactionFaults.EXTRA_EVENTS,
        () -> scenario.accept(workload.newTransaction(false), violated));
  }

  private String initialState(int node) {
    boolean isReplica = node < layout.replicas();
    return "\"role\":\"%s\",\"shard\":%s,\"has_lease\":%s,\"term\":%s,\"balance\":%s,\"last_txn\":0"
        .formatted(
            isReplica ? "replica" : "coordinator",
            isReplica ? layout.shardOf(node) : -1,
            isReplica && leases.holder(layout.shardOf(node)) == node,
            isReplica ? 1 : 0,
            isReplica ? TwoPhaseCommit.OPENING_BALANCE : 0);
  }
}
