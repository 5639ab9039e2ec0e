package io.cutcheck.verify.join;

import io.cutcheck.query.Expr;
import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.column.StepTable;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.MessageField;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.formula.StatePath;
import io.cutcheck.verify.run.MapChanges;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/** The operators that bind a name, in a batch of one row, to all that it can stand for. */
final class Scans {
  private Scans() {}

  /** The states that a scan gives of each series. */
  enum Extent {
    /** One row with all. */
    WHOLE,
    /** One row, from the first state in which it is not 0 to the last. */
    HULL,
    /** A row for each stretch in which it is not 0. */
    STRETCHES
  }

  static Sink members(BlockContext context, Name name, Sink next) {
    var buffer =
        new RowBuffer(
            context, name.number(), name instanceof Name.States, inDomain(context, name, next));
    return buffer.filledBy(
        _ -> {
          switch (name) {
            case Name.States it -> {
              for (int process : it.processes()) {
                buffer.add(
                    0, process, firstState(context, it, process), lastState(context, process));
              }
            }
            case Name.Messages it -> buffer.addAll(0, null, 0, context.run.messages());
            case Name.Keys it ->
                buffer.addAll(
                    0,
                    null,
                    0,
                    it.map() != null
                        ? it.map().keyCount()
                        : context.domainSizes.getOrDefault(it, 0));
          }
        });
  }

  /** Leaves out the messages whose field fails the test. */
  static Sink messages(
      BlockContext context,
      Name.Messages name,
      MessageField field,
      LongUnaryOperator test,
      Sink next) {
    var buffer = new RowBuffer(context, name.number(), false, inDomain(context, name, next));
    return buffer.filledBy(
        _ -> {
          for (IntArrayList group : context.columns.messagesBy(field.name(), context.meter)) {
            if (test.applyAsLong(field.applyAsLong(group.getInt(0))) != 0) {
              buffer.addAll(0, group.elements(), 0, group.size());
            }
          }
        });
  }

  /**
   * Only the messages that are sent, or received, where a variable is 0; or else where it is not.
   */
  static Sink messagesAt(BlockContext context, JoinFormula.Read read, boolean isZero, Sink next) {
    Name name = read.state().name();
    var buffer = new RowBuffer(context, name.number(), false, inDomain(context, name, next));
    StepTable table = read.table();
    return buffer.filledBy(
        _ -> {
          context.charge(table.steps());
          for (int process = 0; process < table.processes.length; process++) {
            int before = context.first[process] - 1;
            for (int step = table.firstStep[process], end = table.firstStep[process + 1];
                step < end;
                step++) {
              if (table.values[step] == 0 == isZero) {
                addEnds(
                    context.run,
                    read.state().source(),
                    before + Math.max(1, table.states[step]),
                    step + 1 < end ? before + table.states[step + 1] : context.first[process + 1],
                    buffer);
              }
            }
          }
        });
  }

  private static void addEnds(
      Run run, StatePath.Source end, int firstEvent, int endEvent, RowBuffer buffer) {
    if (end == StatePath.Source.SENDER) {
      buffer.addAll(0, null, run.firstSent(firstEvent), run.firstSent(endEvent));
      return;
    }
    for (int slot = run.firstReceipts()[firstEvent]; slot < run.firstReceipts()[endEvent]; slot++) {
      buffer.add(0, run.received(slot));
    }
  }

  /** Drops the lost messages, if the name is for received ones. */
  private static Sink inDomain(BlockContext context, Name name, Sink next) {
    if (!(name instanceof Name.Messages it && it.stage() == Expr.MessageStage.RECEIVED)) {
      return next;
    }
    int[] kept = new int[context.sizes.batch()];
    return Sink.of(
        batch -> {
          int[] messages = batch.members(name.number());
          int count = 0;
          for (int row = 0, size = batch.size; row < size; row++) {
            kept[count] = row;
            count += context.run.receive(messages[row]) == Run.LOST ? 0 : 1;
          }
          batch.keep(kept, count);
        },
        next);
  }

  /**
   * Binds a state and a key to each series of a table.
   *
   * @param keyOf gives the name's number for a key of the table, or none
   */
  static Sink holders(
      BlockContext context,
      StepTable table,
      StatePath path,
      Name key,
      IntToLongFunction keyOf,
      Extent extent,
      Sink next) {
    var state = (Name.States) path.name();
    boolean[] isAllowed = new boolean[context.run.processes()];
    IntStream.of(state.processes()).forEach(process -> isAllowed[process] = true);
    var series = new RowBuffer(context, state.number(), true, next);
    Sink toSeries =
        series.filledBy(
            batch -> {
              int[] keys = batch.members(key.number());
              for (int row = 0; row < batch.size; row++) {
                int own = keys[row];
                keys[row] = (int) keyOf.applyAsLong(own);
                for (int at = table.firstSeries[own];
                    at < table.firstSeries[own + 1] && keys[row] != MapChanges.ABSENT;
                    at++) {
                  if (isAllowed[table.processes[at]]) {
                    addSeries(context, table, path, at, extent, row, series);
                  }
                }
              }
            });
    var keys = new RowBuffer(context, key.number(), false, toSeries);
    return keys.filledBy(
        _ -> {
          for (int own = 0; own < table.keys(); own++) {
            if (table.firstSeries[own] < table.firstSeries[own + 1]) {
              keys.add(0, own);
            }
          }
        });
  }

  private static void addSeries(
      BlockContext context,
      StepTable table,
      StatePath path,
      int series,
      Extent extent,
      int row,
      RowBuffer buffer) {
    int process = table.processes[series];
    int from = firstState(context, (Name.States) path.name(), process);
    int to = lastState(context, process);
    if (extent == Extent.WHOLE) {
      buffer.add(row, process, from, to);
      return;
    }
    int origin = table.origins[process];
    for (int step = table.firstStep[series], end = table.firstStep[series + 1];
        step < end;
        step++) {
      if (table.values[step] != 0) {
        int start = table.states[step] == origin ? 0 : table.states[step] - origin + path.back();
        step = extent == Extent.HULL ? end - (table.values[end - 1] == 0 ? 2 : 1) : step;
        int last = step + 1 == end ? to : table.states[step + 1] - origin + path.back() - 1;
        buffer.add(row, process, Math.max(from, start), Math.min(to, last));
      }
    }
  }

  private static int firstState(BlockContext context, Name.States name, int process) {
    return switch (name.tense()) {
      case CURRENT -> context.box.lower()[process];
      case EVENT -> 1;
      case HISTORY -> 0;
    };
  }

  private static int lastState(BlockContext context, int process) {
    return context.box.upper()[process];
  }
}
