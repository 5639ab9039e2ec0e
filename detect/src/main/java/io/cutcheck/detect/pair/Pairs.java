package io.cutcheck.detect.pair;

import io.cutcheck.detect.formula.Flight;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.Formulas;
import io.cutcheck.detect.formula.Steps;
import io.cutcheck.detect.order.Order;
import io.cutcheck.query.Relation;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Decides a whole disjunction of two-sided cases at once, however many pairs it has. */
public final class Pairs {
  private static final long CLOCK_BYTES = 128L << 20;
  private static final long WORDS_PER_MESSAGE = 3;
  private static final long WORK_PER_MESSAGE = 4;

  public sealed interface Result {}

  public record Found(int[] cut) implements Result {}

  public enum Absent implements Result {
    BY_CHAIN,
    BY_SWEEP,
    NOT_KNOWN
  }

  /** When to turn from walks to clocks, and how much memory those may take. */
  record Limits(long walkSteps, long clockBytes) {}

  private final Order order;
  private final Formulas formulas;
  private final Limits limits;

  public Pairs(Order order, Formulas formulas) {
    this(order, formulas, new Limits(order.openCount(), CLOCK_BYTES));
  }

  Pairs(Order order, Formulas formulas, Limits limits) {
    this.order = order;
    this.formulas = formulas;
    this.limits = limits;
  }

  public Result find(List<TwoSided> cases) {
    Set<Flight> flights = flightsOf(cases);
    if (guardsExcludeEachOther(cases, flights)) {
      return Absent.BY_CHAIN;
    }
    long words = WORDS_PER_MESSAGE * sizeOf(flights);
    formulas.memory().keep(words);
    formulas.memory().release(words); // it only has to fit while the sweep lasts
    Thresholds thresholds = new Thresholds(order);
    Relations relations = new Relations(order);
    for (TwoSided twoSided : cases) {
      switch (twoSided) {
        case TwoSided.Plain(Formula first, Formula second) ->
            thresholds.link(halfOf(first, thresholds), halfOf(second, thresholds), false);
        case TwoSided.Related related -> add(related, thresholds, relations);
      }
    }
    Result result = new Sweep(thresholds).run(limits);
    if (result instanceof Found || relations.valuesNeverMatch()) {
      return result;
    }
    Result related = new Sweep(relations).run(limits);
    return related == Absent.BY_SWEEP ? result : related; // either sweep may have given up
  }

  /** If no two guards ever hold at once, it doesn't matter what else the cases ask. */
  private boolean guardsExcludeEachOther(List<TwoSided> cases, Set<Flight> flights) {
    Set<Steps> locals = new LinkedHashSet<>();
    for (TwoSided twoSided : cases) {
      if (twoSided instanceof TwoSided.Related related) {
        if (related.firstGuard() == null || related.secondGuard() == null) {
          return false;
        }
        locals.add(related.firstGuard());
        locals.add(related.secondGuard());
      } else if (twoSided instanceof TwoSided.Plain(Formula first, Formula second)) {
        if (Flight.someIn(first) instanceof Flight flight && flight == Flight.someIn(second)) {
          return false; // one message would do for both
        }
        for (Formula guard : List.of(first, second)) {
          if (guard instanceof Formula.Local(Steps holds)) {
            locals.add(holds);
          }
        }
      }
    }
    Formula any = formulas.any(locals.stream().<Formula>map(Formula.Local::new).toList());
    if (any instanceof Formula.Truth(boolean value) && value) {
      return false;
    }
    Intervals intervals = new Intervals(order); // a case never has two guards of one process
    if (!locals.isEmpty()) {
      Formulas.disjuncts(any).forEach(intervals::add);
    }
    BitSet messages = new BitSet();
    flights.forEach(flight -> messagesOf(flight).forEach(messages::set));
    messages.stream().forEach(intervals::addMessage);
    return Chain.cutInTwo(intervals).isEmpty()
        && (messages.cardinality() == sizeOf(flights)
            || cases.stream().noneMatch(this::oneMessageIsBothHalves));
  }

  private boolean oneMessageIsBothHalves(TwoSided twoSided) {
    if (twoSided instanceof TwoSided.Plain(Formula first, Formula second)
        && Flight.someIn(first) instanceof Flight one
        && Flight.someIn(second) instanceof Flight other) {
      formulas.meter().charge(WORK_PER_MESSAGE * (one.size() + other.size()));
      return messagesOf(other).anyMatch(IntOpenHashSet.toSet(messagesOf(one))::contains);
    }
    return false;
  }

  private static IntStream messagesOf(Flight flight) {
    return IntStream.range(0, flight.size()).map(flight::message);
  }

  private static long sizeOf(Set<Flight> flights) {
    return flights.stream().mapToLong(Flight::size).sum();
  }

  private static Set<Flight> flightsOf(List<TwoSided> cases) {
    Set<Flight> flights = new HashSet<>();
    for (TwoSided twoSided : cases) {
      if (twoSided instanceof TwoSided.Plain(Formula first, Formula second)) {
        flights.add(Flight.someIn(first));
        flights.add(Flight.someIn(second));
      }
    }
    flights.remove(null);
    return flights;
  }

  private static Thresholds.Half halfOf(Formula guard, Thresholds thresholds) {
    return guard instanceof Formula.Local(Steps holds)
        ? thresholds.states(holds, null, true)
        : thresholds.messages(Flight.someIn(guard));
  }

  private void add(TwoSided.Related related, Thresholds thresholds, Relations relations) {
    if (related.relations().size() == 1
        && related.relations().getFirst()
            instanceof Formula.Compare(Relation relation, Steps left, Steps right)
        && relation != Relation.EQUAL
        && relation != Relation.NOT_EQUAL) {
      boolean leftHigh = relation == Relation.GREATER || relation == Relation.AT_LEAST;
      thresholds.link(
          thresholds.states(related.firstGuard(), left, leftHigh),
          thresholds.states(related.secondGuard(), right, !leftHigh),
          relation == Relation.GREATER || relation == Relation.LESS);
    } else {
      relations.link(
          side(related, related.first(), related.firstGuard(), relations),
          side(related, related.second(), related.secondGuard(), relations),
          formulas.all(related.relations()));
    }
  }

  private static int side(TwoSided.Related related, int process, Steps guard, Relations relations) {
    List<Steps> values =
        related.values().stream().filter(value -> value.process() == process).distinct().toList();
    for (Formula part : related.relations()) {
      if (part instanceof Formula.Compare(Relation relation, Steps left, Steps right)
          && relation == Relation.EQUAL) {
        return relations.side(process, guard, values, left.process() == process ? left : right);
      }
    }
    return relations.side(process, guard, values, null);
  }
}
