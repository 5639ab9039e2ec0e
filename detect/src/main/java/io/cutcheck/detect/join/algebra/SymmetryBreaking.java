package io.cutcheck.detect.join.algebra;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Halves a join that two of its names enter alike. If exchanging them leaves the conditions as they
 * are, every match has a mirror image at the same cut, so only one of the two need be looked for.
 */
public final class SymmetryBreaking {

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
        && Shapes.of(all, name -> name)
            .equals(Shapes.of(all, name -> name == one ? other : name == other ? one : name));
  }
}
