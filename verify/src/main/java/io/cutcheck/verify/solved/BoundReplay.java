package io.cutcheck.verify.solved;

import io.cutcheck.maxsat.Exclusions;
import io.cutcheck.maxsat.Inference;
import io.cutcheck.maxsat.Instance;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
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
 * <p>Invariant: in each solution that weighs what has been demanded, with the new variables as they
 * are defined, the objective is at most the bound, less the weight of each false member, less for
 * each core and each k from 2 on its weight not yet spent on k, if k of its members are false.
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

  private final Instance instance;
  private final Exclusions exclusions;
  private final Meter meter;
  private final Int2LongOpenHashMap members;

  /** What is to be added to the facts. Most proofs end before any are needed. */
  private final List<int[]> deferred = new ArrayList<>();

  private UnitPropagation facts;
  private int variables;
  private final List<CountedCore> cores = new ArrayList<>();
  private long bound;
  private long demanded = Long.MIN_VALUE;

  BoundReplay(Instance instance, Meter meter) {
    this(instance, PairProbes.of(instance, meter), meter);
  }

  /** Only the solutions that keep to these exclusions count. */
  BoundReplay(Instance instance, Exclusions exclusions, Meter meter) {
    this.instance = instance;
    this.meter = meter;
    this.exclusions = exclusions;
    variables = instance.variables();
    Instance.Weighted objective = instance.objective();
    members = new Int2LongOpenHashMap(2 * objective.literals().length);
    for (int at = 0; at < objective.literals().length; at++) {
      members.put(objective.literals()[at], objective.weights()[at]);
      bound = Math.addExact(bound, objective.weights()[at]);
    }
  }

  /** For another proof, from the start. */
  BoundReplay afresh() {
    return new BoundReplay(instance, exclusions, meter);
  }

  /** A copy, for the solver. */
  Exclusions exclusions() {
    long[][] excluded = new long[exclusions.excluded().length][];
    Arrays.setAll(excluded, at -> exclusions.excluded()[at].clone());
    return new Exclusions(excluded, exclusions.impossible().clone());
  }

  private UnitPropagation facts() {
    if (facts == null) {
      facts = new UnitPropagation(instance, meter);
    }
    facts.growTo(variables);
    deferred.forEach(facts::addClause);
    deferred.clear();
    return facts;
  }

  /** Whether the inferences so far show that no solution weighs so much. */
  boolean excludes(long weight) {
    return weight >= demanded && (bound < weight || facts().isContradictory());
  }

  @Override
  public void accept(Inference inference) {
    if (facts != null && facts.isContradictory()) {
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
      case Inference.Clique(int[] places, long weight) -> merge(places, weight);
      case Inference.Demand(long weight) -> {
        demanded = Math.max(demanded, weight);
        facts().addRow(new Instance.AtLeast(instance.objective(), weight));
      }
      case Inference.Impossible(int place) -> {
        require(has(exclusions.impossible(), place));
        int member = instance.objective().literals()[place];
        long weight = instance.objective().weights()[place];
        take(new int[] {member}, weight);
        bound = Math.subtractExact(bound, weight);
        deferred.add(new int[] {member ^ 1});
      }
      case Inference.Relaxation(int number, int missing, long weight) -> {
        CountedCore core = cores.get(number);
        require(weight > 0 && missing >= 2 && missing <= core.count.size);
        require(core.spent.merge(missing, weight, Math::addExact) <= core.weight);
        members.mergeLong(atLeast(core.count, missing) ^ 1, weight, Math::addExact);
      }
    }
  }

  private void refute(int[] together) {
    require(facts().refutes(together));
    deferred.add(negated(together));
  }

  private void take(int[] literals, long weight) {
    require(weight > 0 && literals.length > 0);
    for (int literal : literals) {
      require(members.addTo(literal, -weight) >= weight);
    }
  }

  private void merge(int[] places, long weight) {
    meter.charge((long) places.length * places.length / 2);
    int[] clique = new int[places.length];
    for (int one = 0; one < places.length; one++) {
      require(places[one] >= 0 && places[one] < exclusions.excluded().length);
      clique[one] = instance.objective().literals()[places[one]];
      for (int other = 0; other < one; other++) {
        require(
            has(exclusions.excluded()[places[one]], places[other])
                || has(exclusions.excluded()[places[other]], places[one]));
      }
    }
    take(clique, weight);
    bound = Math.subtractExact(bound, Math.multiplyExact(weight, clique.length - 1));
    int some = 2 * variables++;
    int[] clause = Arrays.copyOf(clique, clique.length + 1);
    clause[clique.length] = some ^ 1;
    deferred.add(clause);
    members.put(some, weight);
  }

  private boolean has(long[] places, int place) {
    return place >= 0
        && place < exclusions.excluded().length
        && (places[place / Long.SIZE] >>> place & 1) != 0;
  }

  private int atLeast(FalseCount count, int wanted) {
    while (count.atLeast.size() < wanted) {
      int output = 2 * variables++;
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
        deferred.add(clause.toIntArray());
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
