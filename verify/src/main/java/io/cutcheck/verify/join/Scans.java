package io.cutcheck.verify.join;

import io.cutcheck.query.Expr;
import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.RowBatch;
import io.cutcheck.verify.column.StepTable;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.run.Run;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The operators that bind a name, in a batch of one row, to all that it can stand for. */
final class Scans {
  private Scans() {}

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
            case Name.Messages it -> addMessages(context.run, it.stage(), buffer);
            case Name.Keys it -> addAll(it.map() == null ? 0 : it.map().keyCount(), buffer);
          }
        });
  }

  private static void addMessages(Run run, Expr.MessageStage stage, RowBuffer buffer) {
    for (int message = 0, count = run.messages(); message < count; message++) {
      if (stage != Expr.MessageStage.RECEIVED || run.receive(message) != Run.LOST) {
        buffer.add(0, message);
      }
    }
  }

  private static void addAll(int count, RowBuffer buffer) {
    for (int member = 0; member < count; member++) {
      buffer.add(0, member);
    }
  }

  /**
   * Binds a state and a key to each series of a table.
   *
   * @param trimmed whether to leave out the states before and after all in which it is not 0
   */
  static Sink holders(
      BlockContext context,
      StepTable table,
      Name.States state,
      Name key,
      boolean trimmed,
      Sink next) {
    boolean[] isAllowed = new boolean[context.run.processes()];
    IntStream.of(state.processes()).forEach(process -> isAllowed[process] = true);
    // Until the buffer has passed a row on, the place of its process has its series.
    var buffer =
        new RowBuffer(context, state.number(), true, Sink.of(keyFinder(table, state, key), next));
    return buffer.filledBy(
        _ -> {
          for (int series = 0; series < table.processes.length; series++) {
            int process = table.processes[series];
            int from = firstState(context, state, process);
            int to = lastState(context, process);
            if (trimmed) {
              int last = table.firstStep[series + 1] - 1;
              from = Math.max(from, table.states[table.firstStep[series]]);
              to = table.values[last] == 0 ? Math.min(to, table.states[last] - 1) : to;
            }
            buffer.add(0, series, from, isAllowed[process] ? to : -1);
          }
        });
  }

  /** Turns ascending series into their processes and keys. */
  private static Consumer<RowBatch> keyFinder(StepTable table, Name state, Name key) {
    return batch -> {
      int[] processes = batch.members(state.number());
      int[] keys = batch.members(key.number());
      int found = Arrays.binarySearch(table.firstSeries, processes[0]);
      for (int row = 0, at = found >= 0 ? found : -found - 2; row < batch.size; row++) {
        while (table.firstSeries[at + 1] <= processes[row]) {
          at++;
        }
        keys[row] = at;
        processes[row] = table.processes[processes[row]];
      }
    };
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
