package io.cutcheck.cli;

import static io.cutcheck.cli.Simulation.fields;

import io.cutcheck.cli.Simulation.Step;
import io.cutcheck.query.Lists;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The cluster of the cookbook's first group. Its replicas meet at a barrier, and then it does a few
 * of its chores at once. Amounts lie on both sides of the recipes' thresholds, and on them.
 */
final class PaymentClusterSimulator {
  private enum ClusterChore {
    HAND_OVER,
    PAY,
    COMMIT,
    RESTART,
    WORK,
    GOSSIP
  }

  enum ClusterBug {
    NONE,
    RELEASES_LEASE_LATE(ClusterChore.HAND_OVER),
    KEEPS_LEASE_AND_TERM(ClusterChore.HAND_OVER),
    GRANTS_TWICE(ClusterChore.HAND_OVER),
    GRANTS_TO_CLIENT(ClusterChore.HAND_OVER),
    LOSES_GRANT(ClusterChore.HAND_OVER),
    RAISES_TERM_ALONE(ClusterChore.RESTART),
    DEBITS_LATE(ClusterChore.PAY),
    CREDITS_TWICE(ClusterChore.PAY),
    LOSES_PAYMENT(ClusterChore.PAY),
    IGNORES_LIMIT(ClusterChore.PAY),
    FORGETS_BALANCE(ClusterChore.PAY, ClusterChore.RESTART),
    PAYS_BEFORE_BARRIER,
    LEAVES_BARRIER_EARLY,
    COMMITS_AHEAD(ClusterChore.COMMIT),
    SKIPS_A_REPLICA(ClusterChore.COMMIT),
    FORGETS_COMMITS(ClusterChore.COMMIT, ClusterChore.RESTART),
    RESTARTS_TOGETHER(ClusterChore.RESTART),
    KEEPS_LEASE_WHILE_DOWN(ClusterChore.RESTART),
    WORKS_OUT_OF_TURN(ClusterChore.WORK),
    WAITS_FOR_THE_NEXT(ClusterChore.WORK),
    OVERFILLS_QUEUE(ClusterChore.WORK),
    FLOODS(ClusterChore.GOSSIP);

    private final List<ClusterChore> needs;

    ClusterBug(ClusterChore... needs) {
      this.needs = List.of(needs);
    }
  }

  private static final String FIRST = "n0";

  private final Simulation simulation;
  private final ClusterBug bug;
  private final AllCuts run;
  private final List<String> nodes;
  private final List<String> replicas;
  private final Set<ClusterChore> chores = EnumSet.noneOf(ClusterChore.class);
  private int arrived;

  PaymentClusterSimulator(Simulation simulation, ClusterBug bug) {
    this.simulation = simulation;
    this.bug = bug;
    run = new AllCuts(simulation);
    chores.addAll(bug.needs);
    while (chores.size() < 2 && simulation.chance(chores.isEmpty() ? 80 : 40)) {
      chores.add(simulation.oneOf(List.of(ClusterChore.values())));
    }
    // Work involves every node, and eight busy ones have too many cuts.
    int zones = chores.contains(ClusterChore.WORK) ? 1 : 1 + simulation.below(2);
    nodes = IntStream.range(0, 4 * zones).mapToObj(at -> "n" + at).toList();
    boolean pair = !chores.contains(ClusterChore.RESTART) && simulation.chance(40);
    replicas = nodes.subList(0, pair ? 2 : 3 + simulation.below(zones));
  }

  List<Truth> play() {
    boolean quiet = chores.isEmpty() && simulation.chance(50);
    int committed = chores.contains(ClusterChore.COMMIT) ? 3 + simulation.below(3) : 7;
    int term = chores.contains(ClusterChore.HAND_OVER) ? 1 : 2;
    for (String node : nodes) {
      String role = replicas.contains(node) ? "replica" : "client";
      String zone = nodes.size() > 4 && nodes.indexOf(node) % 2 == 1 ? "b" : "a";
      run.init(
          node,
          "role",
          role,
          "zone",
          zone,
          "holds_lease",
          node.equals(FIRST),
          "term",
          term,
          "balance",
          100_000,
          "committed",
          committed,
          "paused",
          quiet,
          "busy",
          false,
          "queue",
          1);
    }
    // A recipe refuses a run in which no message has its fields, so even a quiet one has one.
    Step start = simulation.step(FIRST);
    send(start, "n3", "heartbeat", simulation.chance(70), _ -> {});
    if (!quiet) {
      if (bug == ClusterBug.PAYS_BEFORE_BARRIER) {
        pay(start, 0);
      }
      replicas.forEach(replica -> simulation.later(() -> pause(replica)));
    }
    run.finish();
    return new PaymentClusterTruths(run).all();
  }

  private void pause(String replica) {
    Step step = run.set(simulation.step(replica), "paused", true);
    if (replica.equals(FIRST)) {
      arrive(step);
    } else {
      send(step, FIRST, "arrived", false, this::arrive);
    }
    if (strikes(ClusterBug.LEAVES_BARRIER_EARLY)) {
      soon(replica, next -> run.set(next, "paused", false));
    }
  }

  private void arrive(Step last) {
    if (++arrived < replicas.size()) {
      return;
    }
    Step step = run.set(simulation.step(last.process), "paused", false);
    for (String replica : others(replicas, step)) {
      send(step, replica, "resume", false, got -> run.set(got, "paused", false));
    }
    for (ClusterChore chore : chores) {
      switch (chore) {
        case HAND_OVER -> handOver(step, simulation.below(2));
        case PAY -> pay(step, simulation.below(3));
        case COMMIT -> commit(step);
        case RESTART -> restart(step, simulation.someOf(nodes.subList(0, 4)));
        case WORK -> work(step);
        case GOSSIP -> gossip(step);
      }
    }
  }

  private void handOver(Step step, int more) {
    boolean keeps = strikes(ClusterBug.KEEPS_LEASE_AND_TERM);
    int term = run.now(step.process).number("term") + (keeps ? 0 : 1);
    if (strikes(ClusterBug.RELEASES_LEASE_LATE)) {
      soon(step.process, next -> run.set(next, "holds_lease", false));
    } else {
      run.set(step, "holds_lease", keeps);
    }
    for (int left = strikes(ClusterBug.GRANTS_TWICE) ? 2 : 1; left > 0; left--) {
      send(
          step,
          simulation.oneOf(others(bug == ClusterBug.GRANTS_TO_CLIENT ? nodes : replicas, step)),
          "lease",
          strikes(ClusterBug.LOSES_GRANT),
          got -> {
            run.set(got, "holds_lease", true, "term", term);
            if (more > 0) {
              soon(got.process, next -> handOver(next, more - 1));
            }
          });
    }
  }

  private void pay(Step step, int more) {
    int credits =
        simulation.oneOf(
            bug == ClusterBug.IGNORES_LIMIT
                ? List.of(5_000, 5_001, 7_777, 10_000, 10_001, 100_000, 100_001)
                : List.of(1, 777, 1_000));
    if (strikes(ClusterBug.DEBITS_LATE)) {
      soon(step.process, next -> run.add(next, "balance", -credits));
    } else {
      run.add(step, "balance", -credits);
    }
    run.send(
        step,
        simulation.oneOf(others(nodes, step)),
        fields("kind", "pay", "credits", credits),
        strikes(ClusterBug.LOSES_PAYMENT),
        got -> {
          run.add(got, "balance", strikes(ClusterBug.CREDITS_TWICE) ? 2 * credits : credits);
          if (more > 0) {
            pay(got, more - 1);
          }
        });
  }

  /** The first replica commits a few batches, and no more until they have gone round. */
  private void commit(Step step) {
    if (run.now(FIRST).number("committed") < 7) {
      run.add(step, "committed", strikes(ClusterBug.COMMITS_AHEAD) ? 4 : 2 + simulation.below(2));
      replicate(step, 1, run.now(FIRST).number("committed"));
    }
  }

  private void replicate(Step step, int next, int batch) {
    if (next == replicas.size()) {
      send(step, FIRST, "ack", false, this::commit);
    } else if (strikes(ClusterBug.SKIPS_A_REPLICA)) {
      replicate(step, next + 1, batch);
    } else {
      send(
          step,
          replicas.get(next),
          "batch",
          false,
          got -> replicate(run.set(got, "committed", batch), next + 1, batch));
    }
  }

  /** Each tells the next when it is up again. */
  private void restart(Step step, List<String> left) {
    if (!left.isEmpty()) {
      List<String> rest = left.subList(1, left.size());
      send(step, left.getFirst(), "restart", false, got -> crash(got, rest));
    }
  }

  private void crash(Step step, List<String> left) {
    boolean held = run.now(step.process).is("holds_lease");
    boolean keeps = held && bug == ClusterBug.KEEPS_LEASE_WHILE_DOWN;
    boolean early = strikes(ClusterBug.RESTARTS_TOGETHER);
    run.set(step.label("crash"), "down", true, "holds_lease", keeps);
    restart(step, early ? left : List.of());
    Step up = simulation.step(step.process).label("restart");
    run.set(up, "down", false, "holds_lease", held);
    if (bug == ClusterBug.FORGETS_BALANCE) {
      run.set(up, "balance", 100_000);
    } else if (strikes(ClusterBug.FORGETS_COMMITS)) {
      run.set(up, "committed", 3);
    } else if (strikes(ClusterBug.RAISES_TERM_ALONE)) {
      run.add(up, "term", 1);
    }
    restart(up, early ? List.of() : left);
  }

  /** The nodes take turns to be busy. */
  private void work(Step step) {
    int queue = simulation.oneOf(List.of(2, 30, 30, 57, 57, 58));
    run.set(step, "busy", true, "queue", strikes(ClusterBug.OVERFILLS_QUEUE) ? 97 : queue);
    boolean waits = bug == ClusterBug.WAITS_FOR_THE_NEXT && simulation.chance(90);
    boolean early = waits || bug == ClusterBug.WORKS_OUT_OF_TURN && simulation.chance(80);
    if (early) {
      passTurn(step);
    }
    if (!waits) {
      Step done = run.set(simulation.step(step.process), "busy", false, "queue", 1);
      if (!early) {
        passTurn(done);
      }
    }
  }

  private void passTurn(Step step) {
    if (!step.process.equals(nodes.getLast())) {
      send(step, nodes.get(nodes.indexOf(step.process) + 1), "turn", false, this::work);
    }
  }

  private void gossip(Step step) {
    String to = simulation.oneOf(List.of("n1", "n1", "n1", "n2"));
    int count =
        simulation.oneOf(bug == ClusterBug.FLOODS ? List.of(2, 3, 31, 32, 33) : List.of(0, 1));
    for (int at = count + simulation.below(5); at > 0; at--) {
      send(step, to, "gossip", at > count, _ -> {});
    }
    if (step.process.equals(FIRST) && count < 4 && simulation.chance(40)) {
      send(step, "n3", "ask", false, this::gossip);
    }
  }

  private void send(Step step, String to, String kind, boolean lost, Consumer<Step> handler) {
    run.send(step, to, fields("kind", kind, "credits", 0), lost, handler);
  }

  private void soon(String node, Consumer<Step> action) {
    simulation.later(() -> action.accept(simulation.step(node)));
  }

  private static List<String> others(List<String> group, Step self) {
    return Lists.filter(group, it -> !it.equals(self.process));
  }

  private boolean strikes(ClusterBug which) {
    return bug == which && simulation.chance(60);
  }
}
