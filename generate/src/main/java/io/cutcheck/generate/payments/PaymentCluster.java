package io.cutcheck.generate.payments;

import io.cutcheck.generate.GeneratedQuery;
import io.cutcheck.generate.Shape;
import io.cutcheck.generate.log.LogWriter;
import io.cutcheck.generate.simulation.ScenarioSchedule;
import java.util.List;
import java.util.SplittableRandom;

/** Simulates one run of the payment cluster. */
public final class PaymentCluster {
  private static final int CREDIT_LIMIT = 10_000;
  private static final int FLOOD_CREDITS_AN_EVENT = 100;
  private static final double VIOLATION = .4;
  private static final int EVENTS_A_NODE_BETWEEN_BARRIERS = 800;
  private static final int MOST_BARRIERS = 40;
  private static final List<NodeLoad.Storm> STORMS =
      List.of(
          new NodeLoad.Storm(true, 0),
          new NodeLoad.Storm(true, NodeLoad.STALLED),
          new NodeLoad.Storm(false, NodeLoad.BACKED_UP));

  private final SplittableRandom random;
  private final ClusterLayout layout;
  private final Accounts accounts;
  private final NodeLoad load;
  private final LeaseHandover lease;
  private final CommitRounds commits;
  private final PauseBarriers barriers;
  private final BackgroundTraffic traffic;

  /** Writes exactly so many events, and returns the suite with its truth. */
  public static List<GeneratedQuery> simulate(
      LogWriter logs, Shape shape, int events, SplittableRandom random) {
    int limit =
        shape == Shape.FLOOD
            ? Math.clamp((long) FLOOD_CREDITS_AN_EVENT * events, CREDIT_LIMIT, 1 << 29)
            : CREDIT_LIMIT;
    return new PaymentCluster(logs, new ClusterLayout(logs.processes(), limit), shape, random)
        .play(shape, events);
  }

  private PaymentCluster(
      LogWriter logs, ClusterLayout layout, Shape shape, SplittableRandom random) {
    this.random = random;
    this.layout = layout;
    accounts = new Accounts(logs, layout);
    load = new NodeLoad(logs, layout);
    lease = new LeaseHandover(logs, layout);
    commits = new CommitRounds(logs, layout);
    barriers = new PauseBarriers(logs, layout, accounts, load);
    traffic = new BackgroundTraffic(logs, layout, shape, accounts, load, lease, random.split());
    for (int node = 0; node < layout.nodes(); node++) {
      logs.init(node, initialState(node));
    }
  }

  private String initialState(int node) {
    boolean leads = node == ClusterLayout.LEADER;
    return "\"role\":\""
        + (layout.isReplica(node) ? "replica" : "client")
        + "\",\"zone\":\""
        + ClusterLayout.zoneName(layout.zoneOf(node))
        + "\",\"balance\":"
        + Accounts.START_BALANCE
        + ",\"holds_lease\":"
        + leads
        + ",\"term\":"
        + (leads ? 1 : 0)
        + ",\"committed\":0,\"paused\":false,\"busy\":false,\"queue\":0";
  }

  private List<GeneratedQuery> play(Shape shape, int events) {
    traffic.open(events > 1 && shape != Shape.SILENT);
    ScenarioSchedule schedule = new ScenarioSchedule(traffic, events);
    if (shape == Shape.PAYMENTS || shape == Shape.LOPSIDED) {
      planLease(schedule);
      planLastBatch(schedule);
      planSurge(schedule);
      planBarriers(schedule, events);
      planStorm(schedule);
      planRounds(schedule);
    }
    schedule.play();
    return new PaymentSuite(layout)
        .leases(lease)
        .money(accounts)
        .load(load.storm())
        .commits(commits)
        .barriers(barriers)
        .queries();
  }

  private void planLease(ScenarioSchedule schedule) {
    boolean violated = random.nextDouble() < VIOLATION;
    schedule.add(
        random.nextDouble(),
        LeaseHandover.SCENARIO_EVENTS,
        () -> {
          traffic.drain();
          if (violated) {
            lease.expire(random.nextBoolean());
          } else {
            lease.expireAndRelay(random.nextInt(layout.nodes()));
          }
        });
  }

  private void planSurge(ScenarioSchedule schedule) {
    int overspend = random.nextDouble() < VIOLATION ? 2 : 1;
    schedule.add(
        random.nextDouble(),
        accounts.surgeEvents(),
        () -> {
          traffic.drain();
          accounts.surge(overspend, random);
        });
  }

  private void planLastBatch(ScenarioSchedule schedule) {
    CommitRounds.Ending ending =
        random.nextDouble() < VIOLATION
            ? CommitRounds.Ending.LOST_EARLY
            : random.nextInt(3) == 0 ? CommitRounds.Ending.KEPT : CommitRounds.Ending.LOST_LATE;
    schedule.add(
        random.nextDouble(.8, 1), commits.lastRoundEvents(), () -> commits.lastRound(ending));
  }

  /** The batches before the last: two to four in one round, the others one a round. */
  private void planRounds(ScenarioSchedule schedule) {
    int batches = random.nextInt(2, 5);
    for (int left = CommitRounds.LAST_BATCH - 1; left > 0; left -= batches, batches = 1) {
      int size = batches;
      schedule.add(random.nextDouble(.8), commits.roundEvents(size), () -> commits.round(size));
    }
  }

  private void planBarriers(ScenarioSchedule schedule, int events) {
    int count =
        Math.min(MOST_BARRIERS, 1 + events / (EVENTS_A_NODE_BETWEEN_BARRIERS * layout.nodes()));
    for (int barrier = 0; barrier < count; barrier++) {
      boolean quiet = random.nextInt(4 * count) == 0;
      boolean idle = random.nextInt(2 * count) == 0;
      schedule.add(
          random.nextDouble(),
          barriers.events(),
          () -> {
            if (quiet) {
              traffic.drain();
            }
            barriers.meet(quiet, idle);
          });
    }
  }

  private void planStorm(ScenarioSchedule schedule) {
    if (random.nextInt(4) == 0) {
      NodeLoad.Storm storm = STORMS.get(random.nextInt(STORMS.size()));
      schedule.add(random.nextDouble(), load.stormEvents(), () -> load.playStorm(storm));
    }
  }
}
