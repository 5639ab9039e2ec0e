package io.cutcheck.verify.ground;

import io.cutcheck.query.Lists;
import io.cutcheck.verify.formula.Block;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Fold;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.Operation.Basic;
import io.cutcheck.verify.term.TermBuilder;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Writes out one aggregate: nested loops, one for each name, with each conjunct tested as early as
 * it can be. The tuples that can match at some cut are folded into a term.
 */
final class AggregateExpansion {
  private final Grounding grounding;
  private final TermBuilder terms;
  private final Fold fold;

  /** The conjuncts that use none of the aggregate's names. */
  private final Template[] first;

  private final List<Loop> loops = new ArrayList<>();
  private final Template value;

  private interface TupleSink {
    /**
     * @param count how often the tuple is in the domains at the cut
     * @param selected whether it meets the conjuncts
     * @return whether to go on
     */
    boolean accept(GroundTerm count, GroundTerm selected);
  }

  static Template of(Grounding grounding, Aggregate aggregate, Set<Name> scope) {
    grounding.names.enter(aggregate);
    List<JoinFormula> halves = byHolder(aggregate);
    if (!halves.isEmpty()) {
      return grounding.compile(JoinFormula.junction(Operator.OR, halves), scope);
    }
    var expansion = new AggregateExpansion(grounding, aggregate, scope);
    return switch (aggregate.fold()) {
      case SUM -> grounding.sum(expansion::addTo);
      case ANY -> expansion::any;
      case MIN, MAX -> expansion::extreme;
    };
  }

  /**
   * If two entries differ, one of their processes has held the key. So an {@code any} that needs no
   * key is one in which the first has, or one in which only the second has. None for other
   * aggregates.
   */
  private static List<JoinFormula> byHolder(Aggregate any) {
    Block members = any.members();
    if (any.fold() != Fold.ANY
        || Lists.any(
            members.conjuncts(),
            it -> it.hasAggregate() || it instanceof Read read && read.isEntry())) {
      return List.of();
    }
    for (JoinFormula conjunct : members.conjuncts()) {
      if (conjunct instanceof JoinFormula.Operation(Operator operator, List<JoinFormula> sides)
          && (operator == Operator.NOT_EQUAL || operator == Operator.LESS)
          && members.names().containsAll(conjunct.names())
          && conjunct.names().size() > 2
          && Lists.all(sides, it -> it instanceof Read read && read.isEntry())) {
        List<JoinFormula> held =
            sides.stream()
                .map(Read.class::cast)
                .<JoinFormula>map(it -> new Read(it.state(), it.table().everHeld(), it.key()))
                .toList();
        return List.of(
            JoinFormula.any(members.and(Block.of(held.getFirst()))),
            JoinFormula.any(
                members.and(Block.of(held.getLast())).and(Block.of(held.getFirst().negated()))));
      }
    }
    return List.of();
  }

  private AggregateExpansion(Grounding grounding, Aggregate aggregate, Set<Name> outer) {
    this.grounding = grounding;
    this.terms = grounding.terms;
    this.fold = aggregate.fold();
    List<Name> unbound = new ArrayList<>(aggregate.members().names());
    List<JoinFormula> untested = new ArrayList<>(aggregate.members().neededConjuncts());
    if (fold == Fold.SUM
        && aggregate.value() instanceof Read added
        && added.names().containsAll(unbound)) {
      // An absent entry adds nothing anyway.
      untested.removeIf(it -> it instanceof Read has && Block.implies(added, has));
    }
    Set<Name> scope = new HashSet<>(outer);
    first = grounding.compileAll(takeReady(untested, unbound), outer);
    while (!unbound.isEmpty()) {
      Name name = next(unbound, untested);
      unbound.remove(name);
      scope.add(name);
      List<JoinFormula> ready = takeReady(untested, unbound);
      loops.add(new Loop(grounding, aggregate, name, ready, Set.copyOf(scope), unbound.isEmpty()));
    }
    boolean isWeighed =
        Lists.any(aggregate.members().names(), it -> MemberGroups.weighs(aggregate, it));
    value = isWeighed ? () -> Constant.ONE : grounding.compile(aggregate.value(), scope);
  }

  private static List<JoinFormula> takeReady(List<JoinFormula> untested, List<Name> unbound) {
    List<JoinFormula> ready =
        Lists.filter(untested, it -> Collections.disjoint(it.names(), unbound));
    untested.removeAll(ready);
    return ready;
  }

  /**
   * Any order is right. A name that can be looked up comes first, and then keys, since the
   * processes that have a key can be looked up.
   */
  private static Name next(List<Name> unbound, List<JoinFormula> untested) {
    return untested.stream()
        .filter(it -> it instanceof Read read && read.isEntry())
        .map(it -> it.names().stream().filter(unbound::contains).toList())
        .filter(missing -> missing.size() == 1)
        .map(List::getFirst)
        .findFirst()
        .or(() -> unbound.stream().filter(Name.Keys.class::isInstance).findFirst())
        .orElse(unbound.getFirst());
  }

  private void forEachTuple(TupleSink sink) {
    GroundTerm selected = grounding.all(Constant.ONE, first);
    if (selected.max() != 0) {
      expand(0, Constant.ONE, selected, sink);
    }
  }

  private boolean expand(int depth, GroundTerm count, GroundTerm selected, TupleSink sink) {
    if (depth == loops.size()) {
      return sink.accept(count, selected);
    }
    Loop loop = loops.get(depth);
    IntList candidates = loop.candidates();
    for (int i = 0; i < candidates.size(); i++) {
      int place = candidates.getInt(i);
      GroundTerm own = loop.bind(place);
      GroundTerm all = own.max() == 0 ? own : terms.and(selected, own);
      GroundTerm often = all.max() == 0 ? all : times(count, loop.count(place));
      if (!isZero(often) && !expand(depth + 1, often, all, sink)) {
        return false;
      }
    }
    return true;
  }

  /** Except in a sum, it only matters whether a count is positive. */
  private GroundTerm times(GroundTerm a, GroundTerm b) {
    if (a == Constant.ONE || b == Constant.ONE) {
      return a == Constant.ONE ? b : a;
    }
    return fold != Fold.SUM || a.isBoolean() && b.isBoolean()
        ? terms.and(terms.atLeast(a, 1), terms.atLeast(b, 1))
        : terms.binary(Basic.MULTIPLY, a, b);
  }

  private GroundTerm isPresent(GroundTerm count, GroundTerm selected) {
    return terms.and(terms.atLeast(count, 1), selected);
  }

  private void addTo(long factor, Consumer<Part> addends) {
    forEachTuple(
        (count, selected) -> {
          GroundTerm each = value.term();
          if (!isZero(each)) {
            terms.made(0);
            addends.accept(
                each instanceof Constant it
                    ? new Part(
                        Math.multiplyExact(factor, it.value()),
                        product(count, selected, Constant.ONE))
                    : new Part(factor, product(count, selected, each)));
          }
          return true;
        });
  }

  private GroundTerm product(GroundTerm count, GroundTerm selected, GroundTerm each) {
    GroundTerm condition = count.isBoolean() ? terms.and(count, selected) : selected;
    GroundTerm once =
        each == Constant.ONE ? condition : terms.choice(condition, each, Constant.ZERO);
    return count.isBoolean() ? once : terms.binary(Basic.MULTIPLY, count, once);
  }

  /** The messages in flight that match whatever the cut share one count. */
  private GroundTerm any() {
    List<Part> certain = new ArrayList<>(0);
    List<GroundTerm> cases = new ArrayList<>(2);
    forEachTuple(
        (count, selected) -> {
          if (selected.min() == 1 && count instanceof Traffic) {
            return certain.add(new Part(1, count));
          }
          terms.made(0);
          cases.add(isPresent(count, selected));
          return cases.getLast().min() == 0;
        });
    if (!certain.isEmpty()) {
      cases.add(terms.atLeast(terms.sum(0, certain), 1));
    }
    return cases.isEmpty() ? Constant.ZERO : terms.extreme(true, cases);
  }

  /** An absent member takes a value that no present one could lose to. */
  private GroundTerm extreme() {
    List<GroundTerm> present = new ArrayList<>();
    List<GroundTerm> values = new ArrayList<>();
    forEachTuple(
        (count, selected) -> {
          terms.made(2);
          return present.add(isPresent(count, selected)) && values.add(value.term());
        });
    if (values.isEmpty()) {
      return Constant.ZERO;
    }
    boolean greatest = fold == Fold.MAX;
    long absent = greatest ? Long.MAX_VALUE : Long.MIN_VALUE;
    for (GroundTerm each : values) {
      absent = greatest ? Math.min(absent, each.min()) : Math.max(absent, each.max());
    }
    for (int i = 0; i < values.size(); i++) {
      values.set(i, terms.choice(present.get(i), values.get(i), new Constant(absent)));
    }
    GroundTerm best = terms.extreme(greatest, values);
    // Over no members it is 0, which absent members give anyway if that is their value.
    return absent == 0 ? best : terms.choice(terms.extreme(true, present), best, Constant.ZERO);
  }

  private static boolean isZero(GroundTerm term) {
    return term instanceof Constant it && it.value() == 0;
  }
}
