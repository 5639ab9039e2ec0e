package io.cutcheck.detect.join.algebra;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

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
          return inOrder(query, states.get(i), other);
        }
      }
    }
    return query;
  }

  private static ConjunctiveQuery inOrder(ConjunctiveQuery query, BoundName one, BoundName other) {
    Scalar first = Scalars.nameOf(StateTerm.of(one));
    Scalar second = Scalars.nameOf(StateTerm.of(other));
    List<Scalar> conditions = new ArrayList<>(query.conditions());
    conditions.addFirst(
        conditions.remove(Scalars.not(Scalars.apply(ScalarOperator.EQUAL, first, second)))
            ? Scalars.apply(ScalarOperator.LESS, first, second)
            : Scalars.not(Scalars.apply(ScalarOperator.LESS, second, first)));
    return new ConjunctiveQuery(query.names(), conditions);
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
