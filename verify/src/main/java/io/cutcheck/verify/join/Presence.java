package io.cutcheck.verify.join;

import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.RangeSlot;
import io.cutcheck.verify.formula.Block;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Axis;
import io.cutcheck.verify.formula.JoinFormula.Operation;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.JoinFormula.Position;
import io.cutcheck.verify.formula.JoinFormula.Reached;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.formula.StatePath;
import io.cutcheck.verify.run.Run;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** When a cut has what a name is bound to. */
final class Presence {
  private Presence() {}

  /**
   * The conditions for that. A range of states is there from its first until the one after its
   * last.
   */
  static List<JoinFormula> of(Name name) {
    return switch (name) {
      case Name.Keys _ -> List.of();
      case Name.States it ->
          switch (it.tense()) {
            case HISTORY -> List.of();
            case EVENT -> List.of(new Reached(StatePath.of(it)));
            case CURRENT ->
                List.of(
                    new Reached(new StatePath(it, StatePath.Source.RANGE_START, 0)),
                    new Reached(new StatePath(it, StatePath.Source.RANGE_END, 0)).negated());
          };
      case Name.Messages it -> {
        JoinFormula sent = new Reached(new StatePath(it, StatePath.Source.SENDER, 0));
        JoinFormula received = new Reached(new StatePath(it, StatePath.Source.RECEIVER, 0));
        yield switch (it.stage()) {
          case SENT -> List.of(sent);
          case RECEIVED -> List.of(received);
          case IN_FLIGHT -> List.of(sent, received.negated());
        };
      }
    };
  }

  /**
   * The same members, with each state in the history of one of the block's own processes asked for
   * as one that the cut has reached. A process that nothing else reads is then left out.
   */
  static Block ofHistories(Block block, JoinFormula value) {
    List<Name> names = new ArrayList<>(block.names());
    List<JoinFormula> conjuncts = new ArrayList<>(block.conjuncts());
    for (JoinFormula conjunct : block.conjuncts()) {
      if (conjunct instanceof Operation(Operator operator, List<JoinFormula> sides)
          && operator == Operator.EQUAL
          && sides.getFirst() instanceof Position(StatePath(Name.States past, _, _), _)
          && past.tense() == Name.Tense.HISTORY
          && sides.getLast() instanceof Position(StatePath(Name.States now, _, _), _)
          && now.isCurrent()
          && names.containsAll(List.of(past, now))
          && Arrays.equals(past.processes(), now.processes())
          && conjunct.equals(
              JoinFormula.compare(operator, Axis.PROCESS, StatePath.of(past), StatePath.of(now)))
          && conjuncts.remove(
              JoinFormula.compare(
                  Operator.AT_MOST, Axis.STATE, StatePath.of(past), StatePath.of(now)))) {
        conjuncts.add(new Reached(StatePath.of(past)));
        if (!value.names().contains(now)
            && conjuncts.stream().filter(it -> it.names().contains(now)).count() == 1) {
          conjuncts.remove(conjunct);
          names.remove(now);
        }
      }
    }
    return new Block(names, conjuncts);
  }

  /** The operator that keeps each case to those cuts, by giving it ranges. */
  static Sink assume(BlockContext context, Name name, Sink next) {
    return switch (name) {
      case Name.Keys _ -> next;
      case Name.Messages it when context.fixedMessages.contains(it) -> next;
      case Name.States it when it.tense() == Name.Tense.HISTORY -> next;
      case Name.States it -> {
        var range =
            new RangeSlot(it.number(), it.isCurrent() ? RangeSlot.Kind.NAME : RangeSlot.Kind.PAST);
        yield Sink.of(batch -> batch.addRange(range), next);
      }
      case Name.Messages it ->
          switch (it.stage()) {
            case SENT -> limit(context, it, true, true, next);
            case RECEIVED -> limit(context, it, false, true, next);
            case IN_FLIGHT ->
                limit(context, it, true, true, limit(context, it, false, false, next));
          };
    };
  }

  /** Keeps the cuts that have, or lack, the message's send or its receive. */
  private static Sink limit(
      BlockContext context, Name message, boolean isSend, boolean inside, Sink next) {
    Run run = context.run;
    var range = new RangeSlot(context.newSlot(), RangeSlot.Kind.LIMIT);
    int[] kept = new int[context.sizes.batch()];
    return Sink.of(
        batch -> {
          int[] messages = batch.members(message.number());
          int[] processes = batch.members(range.slot());
          int[] from = batch.from(range.slot());
          int[] to = batch.to(range.slot());
          int[] lower = context.box.lower();
          int[] upper = context.box.upper();
          int count = 0;
          for (int row = 0; row < batch.size; row++) {
            int event = isSend ? run.send(messages[row]) : run.receive(messages[row]);
            int process = isSend ? run.processOf(event) : run.destination(messages[row]);
            int state = event == Run.LOST ? Integer.MAX_VALUE : event - context.first[process] + 1;
            processes[row] = process;
            from[row] = inside ? Math.max(lower[process], state) : lower[process];
            to[row] = inside ? upper[process] : Math.min(upper[process], state - 1);
            kept[count] = row;
            count += from[row] <= to[row] ? 1 : 0;
          }
          context.charge(2L * batch.size);
          batch.keep(kept, count);
          batch.addRange(range);
        },
        next);
  }
}
