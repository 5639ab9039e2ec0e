package io.cutcheck.verify.solved;

import io.cutcheck.maxsat.Instance;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;

/**
 * Writes each literal of a sum as an "or" of simpler ones, and counts the first of them that is
 * true in its place. The sum keeps its value at every cut, and has far more members that exclude
 * each other.
 */
final class FirstCases {
  private static final int FEW_CONJUNCTS = 3;
  private static final int FEW_COMBINATIONS = 16;
  private static final int MOST_MEMBERS = 16384;
  private static final int SPARE_PART = 8;

  private record Member(int literal, long weight, int rank) {}

  private final Gates gates;
  private final Predicate<IntList> clash;

  private FirstCases(Gates gates, Predicate<IntList> clash) {
    this.gates = gates;
    this.clash = clash;
  }

  /**
   * A sum that must nearly all be true to reach the level is refuted sooner as it is.
   *
   * @param clash is true only of literals that are never all true
   * @param rank orders the cases by their newest inputs, if there is an "or", so that cliques lie
   *     together
   */
  static WeightedLiterals of(
      WeightedLiterals sum,
      long level,
      Gates gates,
      Predicate<IntList> clash,
      IntUnaryOperator rank) {
    Instance.Weighted members = sum.literals();
    long spare = Math.subtractExact(members.total(), Math.subtractExact(level, sum.constant()));
    if (spare < members.total() / SPARE_PART) {
      return sum;
    }
    var splitter = new FirstCases(gates, clash);
    List<Member> all = new ArrayList<>();
    int room = MOST_MEMBERS - members.literals().length;
    for (int at = 0; at < members.literals().length && room >= 0; at++) {
      IntList cases = splitter.disjuncts(members.literals()[at]);
      room -= cases.size() - 1;
      int noEarlier = Gates.TRUE;
      boolean areApart = !splitter.hasOr(members.literals()[at]);
      for (int next = 0; next < cases.size(); next++) {
        noEarlier =
            next == 0 || areApart ? noEarlier : gates.and(noEarlier, cases.getInt(next - 1) ^ 1);
        int one = cases.getInt(next);
        int place = rank.applyAsInt(splitter.newestInput(areApart ? members.literals()[at] : one));
        all.add(new Member(gates.and(noEarlier, one), members.weights()[at], place));
      }
    }
    var result = new WeightedLiterals();
    result.add(Gates.TRUE, sum.constant());
    if (Arrays.stream(members.literals()).anyMatch(splitter::hasOr)) {
      all.sort(Comparator.comparingInt(Member::rank));
    }
    all.forEach(it -> result.add(it.literal, it.weight));
    return room >= 0 ? result : sum;
  }

  private IntList flattened(int literal) {
    return Objects.requireNonNullElse(gates.conjunctsOf(literal), IntList.of(literal));
  }

  private int newestInput(int literal) {
    IntList inputs = gates.conjunctsOf(literal & ~1);
    inputs = inputs == null ? gates.chainOf(literal | 1) : inputs;
    return inputs == null ? literal : newestInput(inputs.getInt(inputs.size() - 1));
  }

  /** Without one, the cases are stretches of chains, of which no two are true at once. */
  private boolean hasOr(int literal) {
    IntList conjuncts = gates.conjunctsOf(literal);
    return gates.conjunctsOf(literal ^ 1) != null
        || conjuncts != null && conjuncts.intStream().anyMatch(this::hasOr);
  }

  private IntList disjuncts(int literal) {
    IntList conjuncts = gates.conjunctsOf(literal);
    IntList chain = gates.chainOf(literal | 1);
    IntList negated = gates.conjunctsOf(literal ^ 1);
    IntList found = new IntArrayList(2);
    if (chain != null) {
      // The odd literal of a parity says that the count is even.
      for (int count = 1 - literal % 2; count <= chain.size(); count += 2) {
        int last = count == 0 ? Gates.TRUE : chain.getInt(count - 1);
        found.add(gates.and(last, count == chain.size() ? Gates.TRUE : chain.getInt(count) ^ 1));
      }
    } else if (negated != null) {
      negated.forEach((int it) -> found.addAll(disjuncts(it ^ 1)));
    } else if (conjuncts != null && conjuncts.size() <= FEW_CONJUNCTS) {
      combine(conjuncts, new int[conjuncts.size()], 0, FEW_COMBINATIONS, found);
    } else {
      found.add(literal);
    }
    gates.reserve(found.size());
    return found;
  }

  /** Adds the conjunctions for all choices of a disjunct of each further conjunct. */
  private void combine(IntList conjuncts, int[] chosen, int at, int most, IntList found) {
    if (at == chosen.length) {
      IntList all = new IntArrayList();
      for (int literal : chosen) {
        all.addAll(flattened(literal));
      }
      if (all.size() > FEW_COMBINATIONS || !clash.test(all)) {
        found.add(gates.and(chosen));
      }
      return;
    }
    IntList options = disjuncts(conjuncts.getInt(at));
    options = options.size() > most ? IntList.of(conjuncts.getInt(at)) : options;
    for (int option = 0; option < options.size(); option++) {
      chosen[at] = options.getInt(option);
      combine(conjuncts, chosen, at + 1, most / Math.max(1, options.size()), found);
    }
  }
}
