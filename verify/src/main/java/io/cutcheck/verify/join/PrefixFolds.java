package io.cutcheck.verify.join;

import io.cutcheck.query.Lists;
import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.column.StepTable;
import io.cutcheck.verify.formula.Block;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Axis;
import io.cutcheck.verify.formula.JoinFormula.Before;
import io.cutcheck.verify.formula.JoinFormula.Constant;
import io.cutcheck.verify.formula.JoinFormula.Fold;
import io.cutcheck.verify.formula.JoinFormula.Operation;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.JoinFormula.Position;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.formula.StatePath;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Replaces an inner aggregate by a read of one of the {@link PrefixTables}, if its members are the
 * states of one process up to one that the cut has. The cut then has them all. An {@code any} may
 * also compare its member with an outer value: some member passes exactly if the most extreme does.
 */
final class PrefixFolds {
  private final BlockContext context;
  private final Map<Aggregate, StepTable> tables = new HashMap<>();

  PrefixFolds(BlockContext context) {
    this.context = context;
  }

  /** A block that is true at the same cuts. Its names must be of things that the cut has. */
  Block in(Block block) {
    return in(block, List.of());
  }

  /** Where one of the {@code given} conjuncts is false, no value in the block matters. */
  private Block in(Block block, List<JoinFormula> given) {
    List<JoinFormula> all = Lists.concat(given, block.conjuncts());
    return new Block(
        block.names(),
        Lists.flatMap(block.conjuncts(), it -> withNotInside(in(it, all)).parts(Operator.AND)));
  }

  private static JoinFormula withNotInside(JoinFormula condition) {
    return condition.negated().negated();
  }

  private JoinFormula in(JoinFormula formula, List<JoinFormula> given) {
    if (!formula.hasAggregate()) {
      return formula;
    }
    return formula.rewritten(
        part -> {
          if (!(part instanceof Aggregate(Fold fold, Block members, JoinFormula value))) {
            return part;
          }
          // Expanding a block may have copied its names, which the copy binds anew.
          List<JoinFormula> outer =
              Lists.filter(given, it -> Collections.disjoint(it.names(), members.names()));
          var inner =
              new Aggregate(
                  fold, in(members, outer), in(value, Lists.concat(outer, members.conjuncts())));
          return asRead(inner, outer).orElse(inner);
        });
  }

  private Optional<JoinFormula> asRead(Aggregate aggregate, List<JoinFormula> given) {
    Block members = aggregate.members();
    if (members.names().size() != 1
        || !(members.names().getFirst() instanceof Name.States name)
        || name.isCurrent()
        || !isOwn(aggregate.value(), name)
        || aggregate.fold() == Fold.SUM && !aggregate.value().equals(Constant.TRUE)) {
      return Optional.empty();
    }
    List<JoinFormula> rest = new ArrayList<>(members.conjuncts());
    rest.removeIf(it -> isOwn(it, name));
    StatePath host =
        rest.stream()
            .map(PrefixFolds::equated)
            .filter(pair -> pair.contains(StatePath.of(name)))
            .flatMap(List::stream)
            .filter(it -> !it.name().equals(name))
            .findFirst()
            .orElse(null);
    if (host == null) {
      return Optional.empty();
    }
    Set<StatePath> together = sameProcess(host, given);
    together.add(StatePath.of(name));
    rest.removeIf(
        it ->
            !equated(it).isEmpty()
                && it.names().contains(name)
                && together.containsAll(equated(it)));
    rest.replaceAll(it -> alongProcess(it, together));
    var own = new Block(List.of(name), Lists.filter(members.conjuncts(), it -> isOwn(it, name)));
    return prefixOf(new Aggregate(aggregate.fold(), own, aggregate.value()), rest, together);
  }

  /** The other conjuncts may say where the prefix ends. Otherwise a state at the cut ends it. */
  private Optional<JoinFormula> prefixOf(
      Aggregate own, List<JoinFormula> others, Set<StatePath> together) {
    Name name = own.members().names().getFirst();
    for (JoinFormula conjunct : others) {
      if (isInequality(conjunct)
          && conjunct.operands().getFirst().equals(new Position(StatePath.of(name), Axis.STATE))
          && conjunct.operands().getLast() instanceof Position(StatePath end, Axis axis)
          && axis == Axis.STATE
          && together.contains(base(end))) {
        List<JoinFormula> tests = Lists.filter(others, it -> !it.equals(conjunct));
        if (((Operation) conjunct).operator() == Operator.AT_MOST) {
          return readAt(end, own, tests);
        }
        JoinFormula isFirst =
            JoinFormula.of(Operator.EQUAL, new Position(end, Axis.STATE), Constant.FALSE);
        return readAt(end.previous(), own, tests)
            .map(it -> JoinFormula.of(Operator.CHOICE, isFirst, Constant.FALSE, it));
      }
    }
    return together.stream()
        .filter(it -> it.name() instanceof Name.States states && states.isCurrent())
        .findFirst()
        .flatMap(now -> readAt(now, own, others));
  }

  private Optional<JoinFormula> readAt(StatePath end, Aggregate own, List<JoinFormula> tests) {
    if (tests.isEmpty()) {
      return Optional.of(read(end, own));
    }
    if (own.fold() != Fold.ANY || tests.size() != 1 || !isInequality(tests.getFirst())) {
      return Optional.empty();
    }
    Name name = own.members().names().getFirst();
    Operator operator = ((Operation) tests.getFirst()).operator();
    JoinFormula small = tests.getFirst().operands().getFirst();
    JoinFormula large = tests.getFirst().operands().getLast();
    if (isOwn(small, name) && !large.names().contains(name)) {
      small = read(end, new Aggregate(Fold.MIN, own.members(), small));
    } else if (isOwn(large, name) && !small.names().contains(name)) {
      large = read(end, new Aggregate(Fold.MAX, own.members(), large));
    } else {
      return Optional.empty();
    }
    return Optional.of(
        JoinFormula.of(Operator.AND, read(end, own), JoinFormula.of(operator, small, large)));
  }

  private JoinFormula read(StatePath end, Aggregate own) {
    var name = (Name.States) own.members().names().getFirst();
    JoinFormula test = JoinFormula.junction(Operator.AND, own.members().conjuncts());
    StepTable table =
        tables.computeIfAbsent(
            own, _ -> new PrefixTables(context, own.fold(), name, test, own.value()).build());
    return new Read(end, table, Constant.FALSE);
  }

  /** Whether it reads nothing but the name's state, and no map. */
  private static boolean isOwn(JoinFormula formula, Name name) {
    return Set.of(name).containsAll(formula.names())
        && !formula.readsCut()
        && !formula.contains(
            it -> it instanceof Before || it instanceof Read read && read.isEntry());
  }

  private static boolean isInequality(JoinFormula formula) {
    return formula instanceof Operation(Operator operator, _)
        && (operator == Operator.LESS || operator == Operator.AT_MOST);
  }

  /** On one process, the order of states is that of their numbers. */
  private static JoinFormula alongProcess(JoinFormula conjunct, Set<StatePath> together) {
    JoinFormula order = conjunct instanceof Before ? conjunct : conjunct.negated();
    if (order instanceof Before(StatePath earlier, StatePath later)
        && together.containsAll(List.of(base(earlier), base(later)))) {
      JoinFormula less = JoinFormula.compare(Operator.LESS, Axis.STATE, earlier, later);
      return conjunct instanceof Before ? less : less.negated();
    }
    return conjunct;
  }

  private static Set<StatePath> sameProcess(StatePath state, List<JoinFormula> given) {
    Set<StatePath> together = new LinkedHashSet<>(List.of(state));
    boolean hasGrown = true;
    while (hasGrown) {
      hasGrown = false;
      for (List<StatePath> pair : Lists.map(given, PrefixFolds::equated)) {
        hasGrown |= Lists.any(pair, together::contains) && together.addAll(pair);
      }
    }
    return together;
  }

  /** The two states that the conjunct puts on one process; or none. */
  private static List<StatePath> equated(JoinFormula conjunct) {
    return conjunct instanceof Operation(_, List<JoinFormula> sides)
            && sides.getFirst() instanceof Position(StatePath one, _)
            && sides.getLast() instanceof Position(StatePath other, _)
            && conjunct.equals(JoinFormula.compare(Operator.EQUAL, Axis.PROCESS, one, other))
        ? List.of(base(one), base(other))
        : List.of();
  }

  private static StatePath base(StatePath state) {
    return new StatePath(state.name(), state.source(), 0);
  }
}
