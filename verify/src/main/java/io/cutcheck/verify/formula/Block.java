package io.cutcheck.verify.formula;

import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.JoinFormula.Read;
import java.util.List;
import java.util.stream.Stream;

/** The bindings of some names that meet some conjuncts. */
public record Block(List<Name> names, List<JoinFormula> conjuncts) {
  public static Block of(JoinFormula condition) {
    return new Block(List.of(), condition.parts(Operator.AND));
  }

  public Block and(Block other) {
    return new Block(
        Stream.concat(names.stream(), other.names.stream()).toList(),
        Stream.concat(conjuncts.stream(), other.conjuncts.stream()).toList());
  }

  /** Its conjuncts, without each "the map has the key" that a test of that entry implies. */
  public List<JoinFormula> neededConjuncts() {
    List<Read> reads =
        conjuncts.stream().filter(Read.class::isInstance).map(Read.class::cast).toList();
    return conjuncts.stream()
        .filter(
            it -> !(it instanceof Read has && reads.stream().anyMatch(test -> implies(test, has))))
        .toList();
  }

  private static boolean implies(Read test, Read has) {
    return test.table().impliesPresence(has.table())
        && test.state().equals(has.state())
        && test.key().equals(has.key());
  }
}
