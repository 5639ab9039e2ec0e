package io.cutcheck.detect.join.algebra;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Halves a join that two of its names enter alike. If exchanging them leaves the conditions as they
 * are, every match has a mirror image at the same cut, so only one of the two need be looked for.
 */
public final class SymmetryBreaking {
  private static final Set<ScalarOperator> COMMUTATIVE =
      Set.of(
          ScalarOperator.AND,
          ScalarOperator.OR,
          ScalarOperator.EQUAL,
          ScalarOperator.ADD,
          ScalarOperator.MULTIPLY,
          ScalarOperator.MIN,
          ScalarOperator.MAX);

  private SymmetryBreaking() {}

  /** A query that is true at the same cuts, with the first such pair of processes put in order. */
  public static ConjunctiveQuery of(ConjunctiveQuery query) {
    List<BoundName> states = query.names().stream().filter(BoundName::isState).toList();
    for (int i = 0; i < states.size(); i++) {
      for (BoundName other : states.subList(i + 1, states.size())) {
        if (isSymmetric(query, states.get(i), other)) {
          Scalar inOrder =
              Scalars.not(
                  Scalars.apply(
                      ScalarOperator.LESS,
                      Scalars.nameOf(StateTerm.of(other)),
                      Scalars.nameOf(StateTerm.of(states.get(i)))));
          return new ConjunctiveQuery(
              query.names(),
              Stream.concat(Stream.of(inOrder), query.conditions().stream()).toList());
        }
      }
    }
    return query;
  }

  private static boolean isSymmetric(ConjunctiveQuery query, BoundName one, BoundName other) {
    Scalar all = Scalars.and(query.conditions());
    return one.sort() == other.sort()
        && one.firstState() == other.firstState()
        && Arrays.equals(one.processes(), other.processes())
        && !Scalars.hasAggregate(all)
        && shapeOf(all, name -> name)
            .equals(shapeOf(all, name -> name == one ? other : name == other ? one : name));
  }

  /** An object that is equal for scalars that differ only in the order of commuting operands. */
  private static Object shapeOf(Scalar scalar, UnaryOperator<BoundName> rename) {
    List<Object> operands = scalar.operands().stream().map(it -> shapeOf(it, rename)).toList();
    List<StateTerm> states =
        scalar.states().stream()
            .map(it -> new StateTerm(rename.apply(it.name()), it.anchor(), it.stepsBack()))
            .toList();
    return switch (scalar) {
      case Scalar.Apply it when COMMUTATIVE.contains(it.operator()) ->
          List.of(
              it.operator(),
              operands.stream()
                  .collect(Collectors.groupingBy(Function.identity(), Collectors.counting())));
      case Scalar.Apply it -> List.of(it.operator(), operands);
      case Scalar.OfState it ->
          new Scalar.OfState(states.getFirst(), it.attribute(), it.variable());
      case Scalar.OfEntry it -> List.of(it.map(), it.presence(), it.keyIsText(), states, operands);
      case Scalar.HappensBefore _ -> new Scalar.HappensBefore(states.getFirst(), states.getLast());
      case Scalar.OfPosition it -> new Scalar.OfPosition(states.getFirst(), it.position());
      case Scalar.Literal _, Scalar.OfMessage _, Scalar.OfKey _, Scalar.AtFullCut _ -> scalar;
      case Scalar.Reduce _ -> throw new IllegalArgumentException("an aggregate has no shape");
    };
  }
}
