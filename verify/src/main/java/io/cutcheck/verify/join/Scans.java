package io.cutcheck.verify.join;

import io.cutcheck.query.Expr;
import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.column.StepTable;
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
    var buffer = new RowBuffer(context, name.number(), name instanceof Name.States, next);
    return buffer.filledBy(
        _ -> {
          switch (name) {
            case Name.States it -> {
              for (int process : it.processes()) {
                buffer.add(
                    0, process, firstState(context, it, process), lastState(context, process));
              }
            }
            case Name.Messages it ->
                addMessages(context.run, it, context.run.messages(), null, buffer);
            case Name.Keys it -> {
              for (int key = 0; it.map() != null && key < it.map().keyCount(); key++) {
                buffer.add(0, key);
              }
            }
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
    var buffer = new RowBuffer(context, name.number(), false, next);
    return buffer.filledBy(
        _ -> {
          for (IntArrayList group : context.columns.messagesBy(field.name(), context.meter)) {
            if (test.applyAsLong(field.applyAsLong(group.getInt(0))) != 0) {
              addMessages(context.run, name, group.size(), group.elements(), buffer);
            }
          }
        });
  }

  /** The first so many of the list; or without one, of the run. */
  private static void addMessages(
      Run run, Name.Messages name, int count, int[] listed, RowBuffer buffer) {
    boolean mayBeLost = name.stage() != Expr.MessageStage.RECEIVED;
    for (int index = 0; index < count; index++) {
      int message = listed == null ? index : listed[index];
      if (mayBeLost || run.receive(message) != Run.LOST) {
        buffer.add(0, message);
      }
    }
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
