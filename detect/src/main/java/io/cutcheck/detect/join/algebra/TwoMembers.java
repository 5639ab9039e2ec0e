package io.cutcheck.detect.join.algebra;

import io.cutcheck.query.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * "More than one process has this value" as an {@code any} over two processes. A join finds those
 * by their values, where bounds on the count would depend on every process that ever has the value.
 */
final class TwoMembers {
  private TwoMembers() {}

  /** A condition with the same value: the given one, unless it is such a count. */
  static Scalar restated(Scalar condition) {
    boolean negated = condition instanceof Scalar.Apply it && it.operator() == ScalarOperator.NOT;
    if (!((negated ? Scalars.not(condition) : condition)
            instanceof Scalar.Apply(ScalarOperator operator, List<Scalar> sides)
        && operator == ScalarOperator.LESS
        && sides.get(negated ? 1 : 0).equals(new Scalar.Literal(negated ? 2 : 1))
        && sides.get(negated ? 0 : 1) instanceof Scalar.Reduce count
        && countsByValue(count))) {
      return condition;
    }
    BoundName one = count.names().getFirst();
    BoundName other =
        BoundName.currentState(one.processes(), one.asWritten().orElseThrow().second());
    List<Scalar> both = new ArrayList<>(count.conditions());
    count.conditions().forEach(it -> both.add(renamed(it, one, other)));
    both.add(
        Scalars.not(
            Scalars.apply(
                ScalarOperator.EQUAL,
                Scalars.nameOf(StateTerm.of(one)),
                Scalars.nameOf(StateTerm.of(other)))));
    linkedValues(count)
        .forEach(it -> both.add(Scalars.apply(ScalarOperator.EQUAL, it, renamed(it, one, other))));
    return Scalars.exists(List.of(one, other), both);
  }

  private static boolean countsByValue(Scalar.Reduce count) {
    return ScalarComparisons.isCount(count)
        && count.names().size() == 1
        && count.names().getFirst().sort() == BoundName.Sort.CURRENT_STATE
        && Lists.all(count.conditions(), Scalars::ignoresCut)
        && linkedValues(count).findAny().isPresent();
  }

  /** Its member's variables that must equal an outer value. Any two members agree on them. */
  private static Stream<Scalar> linkedValues(Scalar.Reduce count) {
    return count.conditions().stream()
        .filter(ConjunctiveQuery::isLink)
        .flatMap(link -> link.operands().stream())
        .filter(
            side ->
                side instanceof Scalar.OfState it
                    && it.attribute() == Scalar.StateAttribute.VARIABLE
                    && count.names().contains(it.state().name()));
  }

  private static Scalar renamed(Scalar scalar, BoundName from, BoundName to) {
    UnaryOperator<StateTerm> state =
        it -> it.name() == from ? new StateTerm(to, it.anchor(), it.stepsBack()) : it;
    List<Scalar> operands = Lists.map(scalar.operands(), it -> renamed(it, from, to));
    return switch (scalar) {
      case Scalar.Apply it -> new Scalar.Apply(it.operator(), operands);
      case Scalar.OfState it ->
          new Scalar.OfState(state.apply(it.state()), it.attribute(), it.variable());
      case Scalar.OfEntry it ->
          new Scalar.OfEntry(
              state.apply(it.state()),
              it.map(),
              operands.getFirst(),
              it.keyIsText(),
              it.presence());
      case Scalar.KeyNumber it ->
          new Scalar.KeyNumber(it.map(), operands.getFirst(), it.keyIsText());
      case Scalar.HappensBefore it ->
          new Scalar.HappensBefore(state.apply(it.earlier()), state.apply(it.later()));
      case Scalar.Running it -> new Scalar.Running(state.apply(it.state()), it.reduce());
      case Scalar.Literal _, Scalar.OfMessage _, Scalar.OfKey _, Scalar.AtFullCut _ -> scalar;
      case Scalar.Reduce _ ->
          throw new IllegalArgumentException("an aggregate would need new names");
    };
  }
}
