package io.cutcheck.verify.formula;

import io.cutcheck.verify.formula.JoinFormula.Operator;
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
}
