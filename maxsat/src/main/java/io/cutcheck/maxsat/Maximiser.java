package io.cutcheck.maxsat;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Core-guided maximisation (OLL; Morgado, Dodaro and Marques-Silva 2014): each set of members that
 * can't all be true lowers the bound, and becomes a count of its own. Heavy members come first. The
 * result depends only on the arguments.
 */
public final class Maximiser {
  /** The bound where there is no solution. */
  public static final long INFEASIBLE = Long.MIN_VALUE;

  private static final long STEPS_FOR_SHRINKING = 200_000;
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
  private BitSet best;

  private Maximiser(Instance instance, long steps, Consumer<Inference> proof, LongConsumer work) {
    this.proof = proof;
    objective = instance.objective();
    state = new Propagator(instance);
    solver = new Cdcl(state, proof, work);
    lastStep = state.steps + Math.min(steps, Long.MAX_VALUE / 2);
    bound = objective.total();
    for (int at = 0; at < objective.literals().length; at++) {
      members.add(objective.literals()[at], objective.weights()[at]);
    }
  }

  /**
   * Works until the bound is below {@code wanted} or is reached, or for about so many steps. A step
   * takes some tens of nanoseconds.
   *
   * @param work is told of the steps as they are taken, and may stop the work by throwing
   */
  public static Result solve(
      Instance instance, long wanted, long steps, Consumer<Inference> proof, LongConsumer work) {
    var maximiser = new Maximiser(instance, steps, proof, work);
    maximiser.wanted = wanted;
    maximiser.mergeCliques();
    maximiser.descend();
    maximiser.solver.report();
    return new Result(
        maximiser.state.isRefuted ? INFEASIBLE : maximiser.bound,
        Optional.ofNullable(maximiser.best));
  }

  private void mergeCliques() {
    var cliques = new CliqueCover(state, members, proof);
    cliques.probe(state.steps + (lastStep - state.steps) / 2, solver::report);
    if (state.isRefuted) {
      return;
    }
    for (int literal : objective.literals()) {
      if (state.valueOf(literal) < 0) {
        take(new int[] {literal});
      }
    }
    bound -= cliques.cover(bound - Math.max(0, wanted) + 1);
  }

  private void descend() {
    long stratum = Long.highestOneBit(Arrays.stream(objective.weights()).max().orElse(1));
    while (bound >= wanted && stratum > 0 && !state.isRefuted) {
      state.steps += members.size() / 4;
      switch (solver.solve(members.weighingAtLeast(stratum), Long.MAX_VALUE, lastStep)) {
        case UNKNOWN -> stratum = 0;
        case REFUTED -> take(shrunk(solver.core()));
        case SATISFIED -> {
          keepSolution();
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
