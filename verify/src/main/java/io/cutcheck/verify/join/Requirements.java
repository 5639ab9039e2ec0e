package io.cutcheck.verify.join;

import io.cutcheck.query.Lists;
import io.cutcheck.verify.batch.CutTimes;
import io.cutcheck.verify.batch.Evaluator;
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
import io.cutcheck.verify.formula.JoinFormula.Reached;
import io.cutcheck.verify.formula.JoinFormula.Time;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.formula.StatePath;
import io.cutcheck.verify.order.Precedence;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Finds the {@link Requirement}s that follow from the conjuncts of one step of a nest. */
final class Requirements {
  /** Those without aggregates. The first suits best as the order of the rows. */
  final List<Requirement> cheap = new ArrayList<>();

  final List<Requirement> dear = new ArrayList<>();

  private final LoopNest nest;
  private final List<Name> names;
  private final Ahead ahead;

  /** The next step's names, its conjuncts, and bounds on a formula of those names for each row. */
  record Ahead(List<Name> names, List<Conjunct> tests, Function<JoinFormula, Evaluator> bounds) {
    static final Ahead NONE = new Ahead(List.of(), List.of(), null);
  }

  Requirements(LoopNest nest, TableSpec spec, Ahead ahead) {
    this.nest = nest;
    this.ahead = ahead;
    this.names = spec.access().names();
    List<JoinFormula> tests = Lists.map(spec.onZones(), Conjunct::formula);
    tests.forEach(this::addComparison);
    ahead.tests.forEach(it -> addComparison(it.formula()));
    boolean leaves = Lists.any(tests, it -> it.negated() instanceof Reached);
    // Along one process, numbers say more than a chain does.
    boolean isAlongProcess =
        Lists.any(spec.keys(), it -> it instanceof Position key && key.axis() == Axis.PROCESS)
            && Lists.any(tests, Requirements::comparesStateNumbers);
    for (JoinFormula test : isAlongProcess ? List.<JoinFormula>of() : tests.reversed()) {
      addPresence(test, leaves);
    }
    spec.withAggregates().forEach(it -> addNearestMember(it, spec.access()));
  }

  private static boolean comparesStateNumbers(JoinFormula test) {
    return test instanceof Operation it
        && it.operator() != Operator.NOT_EQUAL
        && Lists.all(it.operands(), side -> side instanceof Position at && at.axis() == Axis.STATE);
  }

  private void addComparison(JoinFormula test) {
    Precedence order = nest.context.events;
    if (test instanceof Before(StatePath earlier, StatePath later)) {
      chainsOf(order)
          .forEach(
              it -> add(new Time(earlier, order, it), new Time(later, order, it), true, cheap));
    } else if (test.negated() instanceof Before(StatePath earlier, StatePath later)) {
      chainsOf(order)
          .forEach(
              it -> add(new Time(later, order, it), new Time(earlier, order, it), false, cheap));
    } else if (test instanceof Operation(Operator operator, List<JoinFormula> sides)) {
      if (operator == Operator.EQUAL) {
        add(sides.getLast(), sides.getFirst(), false, cheap);
      }
      if (operator == Operator.EQUAL || isInequality(test)) {
        add(sides.getFirst(), sides.getLast(), operator == Operator.LESS, cheap);
      }
      if (operator == Operator.OR) {
        Lists.filter(sides, Requirements::isInequality).forEach(it -> addAlternative(it, sides));
      }
    }
  }

  /** Where another of the alternatives is true, one side is taken to be as far out as can be. */
  private void addAlternative(JoinFormula inequality, List<JoinFormula> alternatives) {
    JoinFormula other =
        JoinFormula.junction(Operator.OR, Lists.filter(alternatives, it -> !it.equals(inequality)));
    JoinFormula small = inequality.operands().getFirst();
    JoinFormula large = inequality.operands().getLast();
    if (isOfCase(other) == isOfCase(small)) {
      small = JoinFormula.of(Operator.CHOICE, other, new Constant(Long.MIN_VALUE), small);
    } else {
      large = JoinFormula.of(Operator.CHOICE, other, new Constant(Long.MAX_VALUE), large);
    }
    add(small, large, false, cheap);
  }

  static boolean isInequality(JoinFormula test) {
    return test instanceof Operation it
        && (it.operator() == Operator.LESS || it.operator() == Operator.AT_MOST);
  }

  private static IntStream chainsOf(Precedence order) {
    return IntStream.range(0, order.chainCount())
        .filter(it -> List.of(order.finestChains()).contains(order.chains()[it]));
  }

  /** A cut can have a state only below its ceiling, and lack one only above its floor. */
  private void addPresence(JoinFormula test, boolean comesFirst) {
    boolean lacks = test.negated() instanceof Reached;
    if ((lacks ? test.negated() : test) instanceof Reached(StatePath state)
        && names.contains(state.name())
        && nest.context.box.width() > 0) {
      Precedence order = nest.context.order;
      for (int chain : chainsOf(order).toArray()) {
        cheap.add(
            comesFirst ? 0 : cheap.size(),
            new Requirement(
                nest.compiler.compile(new Time(state, order, chain)),
                new CutTimes(nest.context, order.chains()[chain]),
                lacks,
                true));
      }
    }
  }

  /**
   * If no member has a value below x, then x is at most their least value, or there are none. The
   * same goes for above.
   */
  private void addNearestMember(JoinFormula test, Access access) {
    if (!(test.negated() instanceof Aggregate(Fold fold, Block members, _)) || fold != Fold.ANY) {
      return;
    }
    List<JoinFormula> late = Lists.filter(members.conjuncts(), it -> !isOfCase(it));
    if (!access.proves() || late.size() != 1 || !isInequality(late.getFirst())) {
      return;
    }
    List<JoinFormula> sides = late.getFirst().operands();
    boolean areBelow = isOfCase(sides.getFirst());
    JoinFormula member = areBelow ? sides.getFirst() : sides.getLast();
    JoinFormula outer = areBelow ? sides.getLast() : sides.getFirst();
    if (isOfCase(member) && Collections.disjoint(outer.names(), members.names())) {
      var others = new Block(members.names(), Lists.filter(members.conjuncts(), this::isOfCase));
      JoinFormula nearest =
          JoinFormula.of(
              Operator.CHOICE,
              JoinFormula.any(others),
              new Aggregate(areBelow ? Fold.MIN : Fold.MAX, others, member),
              new Constant(areBelow ? Long.MAX_VALUE : Long.MIN_VALUE));
      JoinFormula own = access.inTable().apply(outer);
      add(areBelow ? own : nearest, areBelow ? nearest : own, false, dear);
    }
  }

  private boolean isOfCase(JoinFormula formula) {
    return Collections.disjoint(formula.names(), Lists.concat(names, ahead.names));
  }

  private boolean isOfRow(JoinFormula formula) {
    return !isOfCase(formula)
        && !formula.readsCut()
        && (names.containsAll(formula.names()) || ahead.names.containsAll(formula.names()));
  }

  /** Adds nothing unless the terms of the two sides can be parted. */
  private void add(JoinFormula small, JoinFormula large, boolean isStrict, List<Requirement> to) {
    JoinFormula ofRow = large;
    JoinFormula ofCase = small;
    boolean isAbove = !(isOfRow(small) && isOfCase(large));
    if (!isAbove) {
      ofRow = small;
      ofCase = large;
    } else if (!isOfRow(large) || !isOfCase(small)) {
      JoinFormula gap = JoinFormula.of(Operator.SUBTRACT, large, small);
      ofRow = withOnly(gap, true);
      ofCase = JoinFormula.of(Operator.SUBTRACT, Constant.FALSE, withOnly(gap, false));
    }
    if (isOfRow(ofRow) && isOfCase(ofCase)) {
      Evaluator offers =
          names.containsAll(ofRow.names())
              ? nest.compiler.compile(ofRow)
              : ahead.bounds.apply(ofRow);
      to.add(new Requirement(offers, nest.compiler.compile(ofCase), isAbove, isStrict));
    }
  }

  /** The sum with only its terms that read the table, or else only the others. */
  private JoinFormula withOnly(JoinFormula sum, boolean ofTable) {
    if (!isOfCase(sum)
        && sum instanceof Operation(Operator operator, List<JoinFormula> terms)
        && (operator == Operator.ADD || operator == Operator.SUBTRACT)) {
      return new Operation(operator, Lists.map(terms, it -> withOnly(it, ofTable)));
    }
    return isOfCase(sum) == ofTable ? Constant.FALSE : sum;
  }
}
