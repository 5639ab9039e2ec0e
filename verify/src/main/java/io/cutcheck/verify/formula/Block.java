package io.cutcheck.verify.formula;

import io.cutcheck.query.Lists;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.JoinFormula.Read;
import java.util.List;

/** The bindings of some names that meet some conjuncts. */
public record Block(List<Name> names, List<JoinFormula> conjuncts) {
  public static Block of(JoinFormula condition) {
    return new Block(List.of(), condition.parts(Operator.AND));
  }

  public Block and(Block other) {
    return new Block(Lists.concat(names, other.names), Lists.concat(conjuncts, other.conjuncts));
  }

  /** Its conjuncts, without each "the map has the key" that a test of that entry implies. */
  public List<JoinFormula> neededConjuncts() {
    List<Read> reads = Lists.map(Lists.filter(conjuncts, Read.class::isInstance), Read.class::cast);
    return Lists.filter(
        conjuncts, it -> !(it instanceof Read has && Lists.any(reads, test -> implies(test, has))));
  }

  /** Whether the first is 0 wherever the second, a key's presence, is. */
  public static boolean implies(Read test, Read has) {
    return test.table().impliesPresence(has.table())
        && test.state().equals(has.state())
        && test.key().equals(has.key());
  }
}
