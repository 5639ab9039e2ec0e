package io.cutcheck.maxsat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Core-guided maximisation (OLL; Morgado, Dodaro and Marques-Silva 2014): each set of members that
 * can't all be true lowers the bound, and becomes a count of its own. Heavy members come first. The
 * result depends only on the arguments.
 */
public final class Maximiser {
  /** The bound where there is no solution. */
  public static final long INFEASIBLE = Long.MIN_VALUE;

  private static final long STEPS_FOR_SHRINKING = 200_000;
  private static final long FIRST_TURN = 200_000;
  private static final long STEPS_PER_IDLE_ROUND = 200_000;
  private static final long MOST_IDLE_ROUNDS = 100;
  private static final int FEW_WEIGHTS = 4;

  /** Members that weigh no more on average are as good as a count. */
  private static final int LIGHT = 4;

  private static final int CONFLICTS_FOR_SHRINKING = 30;

  /**
   * How far it got.
   *
   * @param bound no solution weighs more
   * @param best the true variables of the best solution found, if that weighs what was wanted
   */
  public record Result(long bound, Optional<BitSet> best) {}

  private record Core(int number, Totalizer count, int[] members, long weight) {}

  private record Output(Core core, int missing) {}

  private final Instance.Weighted objective;
  private final Consumer<Inference> proof;
  private final long lastStep;
  private final Propagator state;
  private final Cdcl solver;
  private final MemberWeights members = new MemberWeights();
  private final Map<Integer, Output> outputs = new HashMap<>();
  private final List<Core> unrelaxed = new ArrayList<>();
  private int cores;
  private long bound;
  private long wanted;
  private long stratum;

  /** The solver no longer looks at solutions that weigh this, or less. */
  private long excused = INFEASIBLE;

  private BitSet best;

  private Maximiser(Instance instance, long steps, Consumer<Inference> proof, LongConsumer work) {
    this.proof = proof;
    objective = instance.objective();
    state = new Propagator(instance);
    solver = new Cdcl(state, proof, work);
    lastStep = state.steps + Math.min(steps, Long.MAX_VALUE / 2);
    for (int at = 0; at < objective.literals().length; at++) {
      members.add(objective.literals()[at], objective.weights()[at]);
    }
  }

  /**
   * Works until the bound is below {@code wanted} or is reached, or for about so many steps. A step
   * takes some tens of nanoseconds.
   *
   * @param exclusions may be changed
   * @param work is told of the steps as they are taken, and may stop the work by throwing
   */
  public static Result solve(
      Instance instance,
      Exclusions exclusions,
      long wanted,
      long steps,
      Consumer<Inference> proof,
      LongConsumer work) {
    long[] weights = instance.objective().weights();
    long bound = instance.objective().total();
    List<Inference> first = new ArrayList<>();
    for (int place = 0; place < exclusions.excluded().length; place++) {
      if (ExclusionGraph.has(exclusions.impossible(), place)) {
        first.add(new Inference.Impossible(place));
      }
      bound -= weights[place];
    }
    var graph = new ExclusionGraph(exclusions, weights);
    var cover = CliqueCover.of(graph, wanted - bound);
    long idleMoves =
        graph.places.length * Math.min(MOST_IDLE_ROUNDS, 1 + steps / STEPS_PER_IDLE_ROUND);
    cover.tighten(wanted - bound, idleMoves, steps / 2);
    bound += cover.bound();
    first.addAll(cover.cliques());
    work.accept(cover.steps());
    first.forEach(proof);
    if (bound < wanted) {
      return new Result(bound, Optional.empty());
    }
    var maximiser = new Maximiser(instance, steps - cover.steps(), proof, work);
    maximiser.bound = bound;
    maximiser.wanted = wanted;
    first.forEach(maximiser::adopt);
    var heavy = new HeavySet(graph, cover::priceOf);
    heavy.improve(cover.bound(), idleMoves, steps / 8);
    work.accept(heavy.steps());
    maximiser.tryToMeet(heavy.places());
    maximiser.run(
        instance.objective().total() / LIGHT > weights.length
            && new LongOpenHashSet(weights).size() > FEW_WEIGHTS);
    maximiser.solver.report();
    return new Result(
        Math.max(maximiser.excused, maximiser.state.isRefuted ? INFEASIBLE : maximiser.bound),
        Optional.ofNullable(maximiser.best));
  }

  private void adopt(Inference inference) {
    if (inference instanceof Inference.Impossible(int place)) {
      members.take(objective.literals()[place], objective.weights()[place]);
      state.addClause(objective.literals()[place] ^ 1);
    } else if (inference instanceof Inference.Clique(int[] places, long weight)) {
      int some = state.newLiteral();
      int[] clause = new int[places.length + 1];
      for (int at = 0; at < places.length; at++) {
        clause[at] = objective.literals()[places[at]];
        members.take(clause[at], weight);
      }
      clause[places.length] = some ^ 1;
      state.addClause(clause);
      members.add(some, weight);
    }
  }

  /** Looks for a solution with as many of these members as propagation allows, and then others. */
  private void tryToMeet(int[] places) {
    int[] all = objective.literals();
    IntArrayList met = new IntArrayList();
    state.backtrack(0);
    if (state.isRefuted || !state.propagate()) {
      state.isRefuted = true;
      return;
    }
    for (int at = 0; at < places.length + all.length && state.steps <= lastStep; at++) {
      int literal = all[at < places.length ? places[at] : at - places.length];
      if (state.valueOf(literal) == 0) {
        state.decide(literal);
        if (state.propagate()) {
          met.add(literal);
        } else {
          state.backtrack(met.size());
        }
      }
    }
    state.backtrack(0);
    if (solver.solve(met.toIntArray(), CONFLICTS_FOR_SHRINKING, lastStep)
        == Cdcl.Answer.SATISFIED) {
      keepSolution();
    }
  }

  /** With many weights the cores get ever lighter, so a plain search takes turns with them. */
  private void run(boolean isUneven) {
    stratum = Long.highestOneBit(Arrays.stream(objective.weights()).max().orElse(1));
    for (long turn = FIRST_TURN; isUneven && isOpen() && state.steps <= lastStep; turn *= 2) {
      descend(Math.min(lastStep, state.steps + turn));
      climb(Math.min(lastStep, state.steps + turn / 2));
    }
    descend(lastStep);
  }

  private boolean isOpen() {
    return bound >= wanted && stratum > 0 && !state.isRefuted;
  }

  /** Demands a better solution each time, as one linear constraint. */
  private void climb(long until) {
    while (isOpen() && state.steps <= until) {
      if (excused < wanted - 1) {
        excused = wanted - 1;
        proof.accept(new Inference.Demand(wanted));
        state.backtrack(0);
        state.addRow(new Instance.AtLeast(objective, wanted));
      }
      if (solver.solve(new int[0], Long.MAX_VALUE, until) == Cdcl.Answer.SATISFIED) {
        keepSolution();
      }
    }
  }

  private void descend(long until) {
    while (isOpen() && state.steps <= until) {
      state.steps += members.size() / 4;
      switch (solver.solve(members.weighingAtLeast(stratum), Long.MAX_VALUE, until)) {
        case UNKNOWN -> {}
        case REFUTED -> take(shrunk(solver.core()));
        case SATISFIED -> {
          keepSolution();
          tryToMeet(
              IntStream.range(0, objective.literals().length)
                  .filter(at -> state.valueOf(objective.literals()[at]) > 0)
                  .toArray());
          stratum = unrelaxed.isEmpty() ? stratum / 2 : stratum;
          relax();
        }
      }
    }
  }

  /** Disjoint cores are found first, and only then counted. */
  private void take(int[] core) {
    if (core.length > 0) {
      long weight = members.takeLeast(core);
      bound -= weight;
      proof.accept(new Inference.Core(core.clone(), weight));
      unrelaxed.add(new Core(cores++, new Totalizer(state, core, 0, core.length), core, weight));
    }
  }

  private void keepSolution() {
    long reached = 0;
    for (int at = 0; at < objective.literals().length; at++) {
      reached += state.valueOf(objective.literals()[at]) > 0 ? objective.weights()[at] : 0;
    }
    if (reached >= wanted) {
      wanted = reached + 1;
      best = new BitSet();
      for (int variable = 0; variable < state.variables(); variable++) {
        best.set(variable, state.valueOf(2 * variable) > 0);
      }
    }
  }

  private void relax() {
    state.backtrack(0);
    for (Core core : unrelaxed) {
      state.addClause(Arrays.stream(core.members).map(it -> it ^ 1).toArray());
      for (int member : core.members) {
        if (outputs.get(member) instanceof Output(Core earlier, int missing)) {
          allow(earlier, missing + 1, core.weight);
        }
      }
      allow(core, 2, core.weight);
    }
    unrelaxed.clear();
  }

  private void allow(Core core, int missing, long weight) {
    if (missing <= core.count.size()) {
      proof.accept(new Inference.Relaxation(core.number, missing, weight));
      int fewer = core.count.missing(missing) ^ 1;
      outputs.put(fewer, new Output(core, missing));
      members.add(fewer, weight);
    }
  }

  /** Drops the members that a short search shows not to be needed. */
  private int[] shrunk(int[] given) {
    int[] core = given;
    IntSet needed = new IntOpenHashSet();
    for (long end = state.steps + STEPS_FOR_SHRINKING; core.length > 2 && state.steps < end; ) {
      int dropped =
          Arrays.stream(core).filter(it -> !needed.contains(it)).reduce(-1, (_, it) -> it);
      if (dropped < 0) {
        break;
      }
      int[] rest = Arrays.stream(core).filter(it -> it != dropped).toArray();
      state.steps += core.length / 2;
      if (solver.solve(rest, CONFLICTS_FOR_SHRINKING, lastStep) == Cdcl.Answer.REFUTED) {
        core = solver.core();
      } else {
        needed.add(dropped);
      }
    }
    return core;
  }
}
