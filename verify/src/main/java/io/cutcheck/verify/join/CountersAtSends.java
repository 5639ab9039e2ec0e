package io.cutcheck.verify.join;

import io.cutcheck.verify.column.StepTable;
import io.cutcheck.verify.formula.Block;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Axis;
import io.cutcheck.verify.formula.JoinFormula.Operation;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.formula.StatePath;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Adds conjuncts that a block implies. If a process is a message's sender, it has sent the message
 * by now. So an upper bound on one of its variables that never fall held at the send as well.
 */
final class CountersAtSends {
  private CountersAtSends() {}

  /** The block is an outermost one, and the cut has its messages. */
  static Block in(Block block) {
    List<JoinFormula> implied = new ArrayList<>();
    for (JoinFormula conjunct : block.conjuncts()) {
      if (conjunct instanceof Operation(Operator operator, List<JoinFormula> sides)
          && (operator == Operator.LESS || operator == Operator.AT_MOST)
          && sides.getFirst() instanceof Read counter
          && !sides.getLast().readsCut()) {
        for (Name name : block.names()) {
          var send = new StatePath(name, StatePath.Source.SENDER, 0);
          if (name instanceof Name.Messages
              && sides.getLast().names().equals(Set.of(name))
              && block.conjuncts().stream().anyMatch(it -> links(it, send, counter.state()))
              && neverFalls(counter)) {
            implied.add(
                JoinFormula.of(
                    operator, new Read(send, counter.table(), counter.key()), sides.getLast()));
          }
        }
      }
    }
    return implied.isEmpty() ? block : block.and(new Block(List.of(), implied));
  }

  private static boolean links(JoinFormula conjunct, StatePath one, StatePath other) {
    return conjunct.equals(JoinFormula.compare(Operator.EQUAL, Axis.PROCESS, one, other))
        || conjunct.equals(JoinFormula.compare(Operator.EQUAL, Axis.PROCESS, other, one));
  }

  /** It must be a variable of a state at the cut. */
  private static boolean neverFalls(Read read) {
    StepTable table = read.table();
    return table.isVariable()
        && read.state().name() instanceof Name.States name
        && name.isCurrent()
        && read.state().equals(StatePath.of(name))
        && IntStream.of(name.processes())
            .noneMatch(it -> table.falls(table.firstStep[it], table.firstStep[it + 1] - 1));
  }
}
