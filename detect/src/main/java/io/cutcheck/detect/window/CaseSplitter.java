package io.cutcheck.detect.window;

import static io.cutcheck.detect.window.Circuit.TRUE;

import io.cutcheck.maxsat.Instance;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Replaces each member of an objective by its cases: "this is the first of its alternatives that is
 * true". A member that is true several times in a window excludes hardly any other, but each of
 * those times excludes all that are over before it begins. So cliques of cases bound far better.
 */
record CaseSplitter(Circuit circuit, EventLiterals events) {
  private static final int FEW_FACTORS = 3;
  private static final int FEW_PRODUCTS = 16;
  private static final int MOST_CASES = 16384;

  /** If all but this share of the weight is wanted, a few cores are cheaper than the cases. */
  private static final int SPARE_SHARE = 8;

  /**
   * Those of one process mostly exclude each other, which the solver sees sooner if they are
   * adjacent. An "or" would keep them apart.
   */
  private record Case(int literal, long weight, int process) {}

  /** The sum has the same value at every cut. It stays as it is if it would get too long. */
  LiteralSum split(LiteralSum sum, long level) {
    Instance.Weighted members = sum.positive();
    if (Math.subtractExact(level, sum.least()) > members.total() - members.total() / SPARE_SHARE) {
      return sum;
    }
    IntList[] alternatives = new IntList[members.literals().length];
    for (int at = 0, count = alternatives.length; at < alternatives.length; at++) {
      alternatives[at] = alternativesOf(members.literals()[at]);
      count += alternatives[at].size() - 1;
      if (count > MOST_CASES) {
        return sum;
      }
    }
    List<Case> cases = new ArrayList<>();
    for (int at = 0; at < alternatives.length; at++) {
      int noneYet = TRUE;
      boolean overlap = canOverlap(members.literals()[at]);
      for (int next = 0; next < alternatives[at].size(); next++) {
        if (next > 0 && overlap) {
          noneYet = circuit.and(noneYet, alternatives[at].getInt(next - 1) ^ 1);
        }
        int alternative = alternatives[at].getInt(next);
        int process = homeOf(overlap ? alternative : members.literals()[at]);
        cases.add(new Case(circuit.and(noneYet, alternative), members.weights()[at], process));
      }
    }
    if (Arrays.stream(members.literals()).anyMatch(this::canOverlap)) {
      cases.sort(Comparator.comparingInt(Case::process));
    }
    var split = new LiteralSum();
    split.add(TRUE, sum.least());
    cases.forEach(it -> split.add(it.literal, it.weight));
    return split;
  }

  /** The process of its newest input, which fewest others share. */
  private int homeOf(int literal) {
    return switch (circuit.gateOf(literal)) {
      case Circuit.Toggle(IntList chain) -> homeOf(chain.getInt(0));
      case Circuit.And(IntList inputs) -> homeOf(inputs.getInt(inputs.size() - 1));
      case null, default -> events.processOf(literal);
    };
  }

  /** Whether two of its alternatives may be true at once. */
  private boolean canOverlap(int literal) {
    return circuit.gateOf(literal) instanceof Circuit.And(IntList inputs)
        && ((literal & 1) == 1 || inputs.intStream().anyMatch(this::canOverlap));
  }

  private IntList conjunctsOf(int literal) {
    return (literal & 1) == 0 && circuit.gateOf(literal) instanceof Circuit.And(IntList inputs)
        ? inputs
        : IntList.of(literal);
  }

  /** False if their bounds on one process leave it no state. */
  private boolean canMeet(int[] factors) {
    IntList all = new IntArrayList();
    for (int factor : factors) {
      all.addAll(conjunctsOf(factor));
    }
    for (int one = 0; one < all.size() && all.size() <= FEW_PRODUCTS; one++) {
      for (int other = 0; other < all.size(); other++) {
        if (events.contradict(all.getInt(one), all.getInt(other))) {
          return false;
        }
      }
    }
    return true;
  }

  /** Their disjunction is the literal. */
  private IntList alternativesOf(int literal) {
    IntList found = new IntArrayList(2);
    boolean isNegated = (literal & 1) == 1;
    switch (circuit.gateOf(literal)) {
      case Circuit.Toggle(IntList chain) -> {
        for (int done = isNegated ? 0 : 1; done <= chain.size(); done += 2) {
          found.add(
              circuit.and(
                  done == 0 ? TRUE : chain.getInt(done - 1),
                  done == chain.size() ? TRUE : chain.getInt(done) ^ 1));
        }
      }
      case Circuit.And(IntList inputs) when isNegated ->
          inputs.forEach((int it) -> found.addAll(alternativesOf(it ^ 1)));
      case Circuit.And(IntList inputs) when inputs.size() <= FEW_FACTORS ->
          found.addAll(productsOf(inputs));
      case null, default -> found.add(literal);
    }
    circuit.grow(found.size());
    return found;
  }

  private IntList productsOf(IntList factors) {
    IntList[] each = new IntList[factors.size()];
    int count = 1;
    for (int at = 0; at < each.length; at++) {
      each[at] = alternativesOf(factors.getInt(at));
      if (count * each[at].size() > FEW_PRODUCTS) {
        each[at] = IntList.of(factors.getInt(at));
      }
      count *= each[at].size();
    }
    IntList products = new IntArrayList(count);
    for (int choice = 0; choice < count; choice++) {
      int[] chosen = new int[each.length];
      for (int at = 0, rest = choice; at < each.length; rest /= each[at++].size()) {
        chosen[at] = each[at].getInt(rest % each[at].size());
      }
      if (canMeet(chosen)) {
        products.add(circuit.and(chosen));
      }
    }
    return products;
  }
}
