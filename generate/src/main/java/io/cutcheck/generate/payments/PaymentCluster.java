package io.cutcheck.generate.payments;

import io.cutcheck.generate.Claim;
import io.cutcheck.generate.Shape;
import io.cutcheck.generate.log.Logs;
import java.util.List;
import java.util.SplittableRandom;

/** Simulates one run of the payment cluster. */
public final class PaymentCluster {
  private static final int CREDIT_LIMIT = 10_000;
  private static final int FLOOD_CREDITS_AN_EVENT = 100;
  private static final double VIOLATION = .4;
  private static final int EVENTS_A_NODE_BETWEEN_BARRIERS = 800;
  private static final int MOST_BARRIERS = 40;
  private static final List<Load.Storm> STORMS =
      List.of(
          new Load.Storm(true, 0),
          new Load.Storm(true, Load.STALLED),
          new Load.Storm(false, Load.BACKED_UP));

  private final SplittableRandom random;
  private final Layout layout;
  private final Accounts accounts;
  private final Load load;
  private final Lease lease;
  private final Commits commits;
  private final Barriers barriers;
  private final Traffic traffic;

  /** Writes exactly so many events, and returns the suite with its truth. */
  public static List<Claim> simulate(Logs logs, Shape shape, int events, SplittableRandom random) {
    int limit =
        shape == Shape.FLOOD
            ? Math.clamp((long) FLOOD_CREDITS_AN_EVENT * events, CREDIT_LIMIT, 1 << 29)
            : CREDIT_LIMIT;
    return new PaymentCluster(logs, new Layout(logs.processes(), limit), shape, random)
        .play(shape, events);
  }

  private PaymentCluster(Logs logs, Layout layout, Shape shape, SplittableRandom random) {
    this.random = random;
    this.layout = layout;
    accounts = new Accounts(logs, layout);
    load = new Load(logs, layout);
    lease = new Lease(logs, layout);
    commits = new Commits(logs, layout);
    barriers = new Barriers(logs, layout, accounts, load);
    traffic = new Traffic(logs, layout, shape, accounts, load, lease, random.split());
    for (int node = 0; node < layout.nodes(); node++) {
      logs.init(node, initialState(node));
    }
  }

  private String initialState(int node) {
    boolean leads = node == Layout.LEADER;
    return "\"role\":\""
        + (layout.isReplica(node) ? "replica" : "client")
        + "\",\"zone\":\""
        + Layout.zoneName(layout.zoneOf(node))
        + "\",\"balance\":"
        + Accounts.START_BALANCE
        + ",\"holds_lease\":"
        + leads
        + ",\"term\":"
        + (leads ? 1 : 0)
        + ",\"committed\":0,\"paused\":false,\"busy\":false,\"queue\":0";
  }

  private List<Claim> play(Shape shape, int events) {
    traffic.open(events > 1 && shape != Shape.SILENT);
    Plot plot = new Plot(traffic, events);
    if (shape == Shape.PAYMENTS || shape == Shape.LOPSIDED) {
      planLease(plot);
      planLastBatch(plot);
      planSurge(plot);
      planBarriers(plot, events);
      planStorm(plot);
      planRounds(plot);
    }
    plot.play();
    return new PaymentSuite(layout)
        .leases(lease)
        .money(accounts)
        .load(load.storm())
        .commits(commits)
        .barriers(barriers)
        .claims();
  }

  private void planLease(Plot plot) {
    boolean violated = random.nextDouble() < VIOLATION;
    plot.add(
        random.nextDouble(),
        Lease.SCENE_EVENTS,
        () -> {
          traffic.drain();
          if (violated) {
            lease.expire(random.nextBoolean());
          } else {
            lease.expireAndRelay(random.nextInt(layout.nodes()));
          }
        });
  }

  private void planSurge(Plot plot) {
    int overspend = random.nextDouble() < VIOLATION ? 2 : 1;
    plot.add(
        random.nextDouble(),
        accounts.surgeEvents(),
        () -> {
          traffic.drain();
          accounts.surge(overspend, random);
        });
  }

  private void planLastBatch(Plot plot) {
    Commits.Ending ending =
        random.nextDouble() < VIOLATION
            ? Commits.Ending.LOST_EARLY
            : random.nextInt(3) == 0 ? Commits.Ending.KEPT : Commits.Ending.LOST_LATE;
    plot.add(random.nextDouble(.8, 1), commits.lastRoundEvents(), () -> commits.lastRound(ending));
  }

  /** The batches before the last: two to four in one round, the others one a round. */
  private void planRounds(Plot plot) {
    int batches = random.nextInt(2, 5);
    for (int left = Commits.LAST_BATCH - 1; left > 0; left -= batches, batches = 1) {
      int size = batches;
      plot.add(random.nextDouble(.8), commits.roundEvents(size), () -> commits.round(size));
    }
  }

  private void planBarriers(Plot plot, int events) {
    int count =
        Math.min(MOST_BARRIERS, 1 + events / (EVENTS_A_NODE_BETWEEN_BARRIERS * layout.nodes()));
    for (int barrier = 0; barrier < count; barrier++) {
      boolean quiet = random.nextInt(4 * count) == 0;
      boolean idle = random.nextInt(2 * count) == 0;
      plot.add(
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

  private void planStorm(Plot plot) {
    if (random.nextInt(4) == 0) {
      Load.Storm storm = STORMS.get(random.nextInt(STORMS.size()));
      plot.add(random.nextDouble(), load.stormEvents(), () -> load.blow(storm));
    }
  }
}
