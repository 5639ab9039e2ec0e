package io.cutcheck.verify.solved;

import static java.lang.Math.multiplyExact;
import static java.lang.Math.subtractExact;

import io.cutcheck.maxsat.Instance.Weighted;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Binary;
import io.cutcheck.verify.term.GroundTerm.Choice;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Extreme;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Sum;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.Operation.Basic;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Encodes the terms of one window. At each of its cuts, with the events' literals as the cut has
 * them, the gates force each literal to say what its name does.
 */
final class TermEncoding {
  private static final int FEW_TOTALS = 8;
  private static final int FEW_PIECE_VALUES = 24;
  private static final int FEW_LEVELS = 200;

  private final Gates gates;
  private final WindowEvents events;
  private final Map<GroundTerm, Map<Long, Integer>> levels = new IdentityHashMap<>();
  private final Map<GroundTerm, Optional<long[]>> knownValues = new IdentityHashMap<>();

  TermEncoding(Gates gates, WindowEvents events) {
    this.gates = gates;
    this.events = events;
  }

  int atLeast(GroundTerm term, long level) {
    if (term.min() >= level || term.max() < level) {
      return term.min() >= level ? Gates.TRUE : Gates.FALSE;
    }
    if (term instanceof Local it && it.pieces() == 2) {
      return reached(it, it.last()) ^ (it.values()[it.last()] >= level ? 0 : 1);
    }
    Map<Long, Integer> known = levels.computeIfAbsent(term, _ -> HashMap.newHashMap(1));
    if (!known.containsKey(level)) {
      gates.reserve(1);
      known.put(level, encode(term, level));
    }
    return known.get(level);
  }

  private int encode(GroundTerm term, long level) {
    return switch (term) {
      case Local it -> ofLocal(it, level);
      case Threshold it -> atLeast(it.term(), it.bound()) ^ (it.reached() ? 0 : 1);
      case Extreme it -> {
        int[] each = new int[it.operands().size()];
        for (int at = 0; at < each.length; at++) {
          each[at] = atLeast(it.operands().get(at), level);
        }
        yield it.greatest() ? gates.or(each) : gates.and(each);
      }
      case Choice it -> {
        int condition = atLeast(it.condition(), 1);
        yield gates.or(
            gates.and(condition, atLeast(it.then(), level)),
            gates.and(condition ^ 1, atLeast(it.otherwise(), level)));
      }
      case Binary it when it.operation() == Basic.DIVIDE ->
          atLeast(it.left(), multiplyExact(level, it.right().min()));
      case Binary it when it.operation() == Basic.AT_LEAST -> isNoLess(it.left(), it.right());
      case Sum it when it.parts().size() == 1 ->
          partAtLeast(it.parts().getFirst(), subtractExact(level, it.constant()));
      case Sum it
          when it.parts().size() == 2
              && it.operands().stream().allMatch(part -> valuesOf(part).isPresent()) ->
          pairAtLeast(
              it.parts().getFirst(), it.parts().getLast(), subtractExact(level, it.constant()));
      case Sum _, Binary _, Traffic _, Constant _ -> {
        var sum = new WeightedLiterals();
        add(term, 1, Gates.TRUE, sum);
        yield gates.atLeast(sum, level);
      }
    };
  }

  private int ofLocal(Local local, long level) {
    gates.reserve(local.pieces() / 8);
    IntList crossings = new IntArrayList();
    boolean isAbove = false;
    for (int piece = local.first(); piece <= local.last(); piece++) {
      if (local.values()[piece] >= level != isAbove) {
        isAbove = !isAbove;
        crossings.add(reached(local, piece));
      }
    }
    return crossings.getInt(0) == Gates.TRUE
        ? gates.parity(crossings.subList(1, crossings.size())) ^ 1
        : gates.parity(crossings);
  }

  private int reached(Local local, int piece) {
    return piece == local.first()
        ? Gates.TRUE
        : events.reached(local.process(), local.states()[piece]);
  }

  private int partAtLeast(Part part, long level) {
    return part.factor() > 0
        ? atLeast(part.term(), Math.ceilDivExact(level, part.factor()))
        : atLeast(part.term(), Math.incrementExact(Math.floorDivExact(level, part.factor()))) ^ 1;
  }

  /** For each value of one part: that part is greater, or the other makes up for it. */
  private int pairAtLeast(Part one, Part other, long level) {
    long[] values = valuesOf(one.term()).orElseThrow();
    if (values.length > valuesOf(other.term()).orElseThrow().length) {
      return pairAtLeast(other, one, level);
    }
    return gates.and(
        Arrays.stream(values)
            .map(it -> multiplyExact(it, one.factor()))
            .mapToInt(
                it ->
                    gates.or(
                        partAtLeast(one, Math.incrementExact(it)),
                        partAtLeast(other, subtractExact(level, it))))
            .toArray());
  }

  private int isNoLess(GroundTerm one, GroundTerm other) {
    var difference = new WeightedLiterals();
    add(one, 1, Gates.TRUE, difference);
    add(other, -1, Gates.TRUE, difference);
    return gates.atLeast(difference, 0);
  }

  /** Ascending, and among them all that the term has, unless they are too many to list. */
  private Optional<long[]> valuesOf(GroundTerm term) {
    if (!knownValues.containsKey(term)) {
      knownValues.put(term, listed(term));
      gates.reserve(knownValues.get(term).map(it -> it.length).orElse(1));
    }
    return knownValues.get(term);
  }

  private Optional<long[]> listed(GroundTerm term) {
    long spread = subtractExact(term.max(), term.min());
    if (spread > 1 && term instanceof Local it) {
      return Optional.of(ascending(Arrays.stream(it.values(), it.first(), it.last() + 1)));
    } else if (spread > 1 && (term instanceof Extreme || term instanceof Choice)) {
      List<GroundTerm> options =
          term instanceof Choice it ? List.of(it.then(), it.otherwise()) : term.operands();
      if (options.stream().allMatch(it -> valuesOf(it).isPresent())) {
        LongStream all =
            options.stream().flatMapToLong(it -> Arrays.stream(valuesOf(it).orElseThrow()));
        return Optional.of(ascending(all.filter(it -> it >= term.min() && it <= term.max())));
      }
      return Optional.empty();
    }
    return spread > FEW_TOTALS ? Optional.empty() : Optional.of(range(term));
  }

  private static long[] ascending(LongStream values) {
    return values.sorted().distinct().toArray();
  }

  private long[] range(GroundTerm term) {
    gates.reserve(subtractExact(term.max(), term.min()));
    return LongStream.rangeClosed(term.min(), term.max()).toArray();
  }

  /** Adds the term times the factor to the sum, where the guard is true. */
  void add(GroundTerm term, long factor, int guard, WeightedLiterals sum) {
    gates.reserve(1);
    if (term.isBoolean()
        && !(term instanceof Traffic || term instanceof Sum || term instanceof Binary)) {
      sum.add(gates.and(guard, atLeast(term, 1)), factor);
      return;
    }
    switch (term) {
      case Sum it -> {
        sum.add(guard, multiplyExact(factor, it.constant()));
        it.parts()
            .forEach(part -> add(part.term(), multiplyExact(factor, part.factor()), guard, sum));
      }
      case Traffic it -> {
        for (int at = 0; at < it.messages().length; at++) {
          sum.add(
              gates.and(guard, events.inFlight(it.messages()[at])),
              multiplyExact(factor, it.weights()[at]));
        }
      }
      case Binary it when it.operation() == Basic.MULTIPLY ->
          addProduct(it.left(), it.right(), factor, guard, sum);
      case Binary it when it.operation() == Basic.REMAINDER -> {
        long divisor = it.right().min();
        long least = Math.floorDiv(it.left().min(), divisor);
        var quotient =
            new Binary(
                Basic.DIVIDE,
                it.left(),
                it.right(),
                least,
                Math.floorDiv(it.left().max(), divisor));
        add(it.left(), factor, guard, sum);
        add(quotient, multiplyExact(factor, -divisor), guard, sum);
      }
      case Binary it when it.operation() != Basic.DIVIDE && it.operation() != Basic.AT_LEAST ->
          throw new IllegalStateException("no term is built with " + it.operation());
      case Local it when valuesOf(it).orElseThrow().length > FEW_PIECE_VALUES -> {
        for (int piece = it.first(); piece <= it.last(); piece++) {
          long change =
              subtractExact(it.values()[piece], piece == it.first() ? 0 : it.values()[piece - 1]);
          sum.add(gates.and(guard, reached(it, piece)), multiplyExact(factor, change));
        }
      }
      case Choice it when valuesOf(it).isEmpty() -> {
        add(it.then(), factor, gates.and(guard, atLeast(it.condition(), 1)), sum);
        add(it.otherwise(), factor, gates.and(guard, atLeast(it.condition(), 1) ^ 1), sum);
      }
      case Extreme it when valuesOf(it).isEmpty() && it.max() - it.min() > FEW_LEVELS ->
          addWinner(it, factor, guard, sum);
      default -> {
        long[] values = valuesOf(term).orElseGet(() -> range(term));
        for (int at = 0; at < values.length; at++) {
          long rise = subtractExact(values[at], at == 0 ? 0 : values[at - 1]);
          sum.add(
              at == 0 ? guard : gates.and(guard, atLeast(term, values[at])),
              multiplyExact(factor, rise));
        }
      }
    }
  }

  private void addProduct(
      GroundTerm one, GroundTerm other, long factor, int guard, WeightedLiterals sum) {
    boolean isNarrower = one.max() - one.min() <= other.max() - other.min();
    var narrow = new WeightedLiterals();
    add(isNarrower ? one : other, factor, guard, narrow);
    GroundTerm wide = isNarrower ? other : one;
    add(wide, narrow.constant(), Gates.TRUE, sum);
    Weighted parts = narrow.literals();
    for (int at = 0; at < parts.literals().length; at++) {
      add(wide, parts.weights()[at], parts.literals()[at], sum);
    }
  }

  /** Adds the first operand that no later one beats. */
  private void addWinner(Extreme extreme, long factor, int guard, WeightedLiterals sum) {
    List<GroundTerm> operands = extreme.operands();
    int noneYet = guard;
    for (int at = 0; at < operands.size(); at++) {
      GroundTerm operand = operands.get(at);
      int isUnbeaten =
          gates.and(
              operands.subList(at + 1, operands.size()).stream()
                  .mapToInt(
                      it -> extreme.greatest() ? isNoLess(operand, it) : isNoLess(it, operand))
                  .toArray());
      add(operand, factor, gates.and(noneYet, isUnbeaten), sum);
      noneYet = gates.and(noneYet, isUnbeaten ^ 1);
    }
  }
}
