package io.cutcheck.verify.solved;

import io.cutcheck.maxsat.Inference;
import io.cutcheck.maxsat.Instance;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Checks a solver's proof of an upper bound, one inference at a time.
 *
 * <p>Invariant: in each solution, with the new variables as they are defined, the objective is at
 * most the bound, less the weight of each false member, less for each core and each k from 2 on its
 * weight not yet spent on k, if k of its members are false.
 */
final class BoundReplay implements Consumer<Inference> {
  private record CountedCore(FalseCount count, long weight, Map<Integer, Long> spent) {}

  /** Literal k - 1 of {@code atLeast} is true if k of some literals are false. */
  private record FalseCount(int size, FalseCount left, FalseCount right, IntArrayList atLeast) {
    static FalseCount of(int[] literals) {
      int half = literals.length / 2;
      return literals.length == 1
          ? new FalseCount(1, null, null, IntArrayList.of(literals[0] ^ 1))
          : new FalseCount(
              literals.length,
              of(Arrays.copyOf(literals, half)),
              of(Arrays.copyOfRange(literals, half, literals.length)),
              new IntArrayList());
    }
  }

  private final UnitPropagation facts;
  private final Map<Integer, Long> members = new HashMap<>();
  private final List<CountedCore> cores = new ArrayList<>();
  private long bound;

  BoundReplay(Instance instance, Meter meter) {
    facts = new UnitPropagation(instance, meter);
    Instance.Weighted objective = instance.objective();
    for (int at = 0; at < objective.literals().length; at++) {
      members.put(objective.literals()[at], objective.weights()[at]);
      bound = Math.addExact(bound, objective.weights()[at]);
    }
  }

  /** Whether the inferences so far show that no solution weighs so much. */
  boolean excludes(long weight) {
    return facts.isContradictory() || bound < weight;
  }

  @Override
  public void accept(Inference inference) {
    if (facts.isContradictory()) {
      return;
    }
    switch (inference) {
      case Inference.Lemma(int[] clause) -> refute(negated(clause));
      case Inference.Core(int[] core, long weight) -> {
        take(core, weight);
        refute(core);
        bound = Math.subtractExact(bound, weight);
        cores.add(new CountedCore(FalseCount.of(core), weight, new HashMap<>()));
      }
      case Inference.Clique(int[] clique, long weight) -> merge(clique, weight);
      case Inference.Relaxation(int number, int missing, long weight) -> {
        CountedCore core = cores.get(number);
        require(weight > 0 && missing >= 2 && missing <= core.count.size);
        require(core.spent.merge(missing, weight, Math::addExact) <= core.weight);
        members.merge(atLeast(core.count, missing) ^ 1, weight, Math::addExact);
      }
    }
  }

  private void refute(int[] together) {
    require(facts.refutes(together));
    facts.addClause(negated(together));
  }

  private void take(int[] literals, long weight) {
    require(weight > 0 && literals.length > 0);
    for (int literal : literals) {
      require(members.merge(literal, -weight, Long::sum) >= 0);
    }
  }

  private void merge(int[] clique, long weight) {
    take(clique, weight);
    boolean[][] excludes = new boolean[clique.length][];
    for (int one = 0; one < clique.length; one++) {
      excludes[one] = facts.excludedBy(clique[one], clique);
      for (int other = 0; other < one; other++) {
        require(excludes[one][other] || excludes[other][one]);
      }
    }
    bound = Math.subtractExact(bound, Math.multiplyExact(weight, clique.length - 1));
    int some = facts.newLiteral();
    int[] clause = Arrays.copyOf(clique, clique.length + 1);
    clause[clique.length] = some ^ 1;
    facts.addClause(clause);
    members.put(some, weight);
  }

  private int atLeast(FalseCount count, int wanted) {
    while (count.atLeast.size() < wanted) {
      int output = facts.newLiteral();
      count.atLeast.add(output);
      int total = count.atLeast.size();
      for (int left = Math.max(0, total - count.right.size);
          left <= Math.min(total, count.left.size);
          left++) {
        IntArrayList clause = IntArrayList.of(output);
        if (left > 0) {
          clause.add(atLeast(count.left, left) ^ 1);
        }
        if (left < total) {
          clause.add(atLeast(count.right, total - left) ^ 1);
        }
        facts.addClause(clause.toIntArray());
      }
    }
    return count.atLeast.getInt(wanted - 1);
  }

  private static int[] negated(int[] literals) {
    return Arrays.stream(literals).map(it -> it ^ 1).toArray();
  }

  /** A slip of the solver says nothing about the claim. */
  private static void require(boolean isSo) {
    if (!isSo) {
      throw new CheckerLimitReached("a step of the solver's proof does not follow");
    }
  }
}
