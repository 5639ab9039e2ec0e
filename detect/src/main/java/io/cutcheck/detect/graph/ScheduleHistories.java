package io.cutcheck.detect.graph;

import io.cutcheck.detect.history.KeyHistory;
import io.cutcheck.detect.history.Operations;
import java.util.Arrays;

/** Says, for each operation, which answers of its key come before its call in one schedule. */
final class ScheduleHistories {
  static final int STEPS_PER_EVENT = 8;

  private final Operations rows;
  private final int[] starts;

  /** Key by key: the answered operations as they are answered, and then the others. */
  private final int[] ordered;

  private final int[] answered;

  /** By row. */
  private final int[] earlierAnswers;

  /**
   * @param schedule all events, and perhaps a skew's ticks
   */
  ScheduleHistories(OperationTable table, int[] schedule) {
    this.rows = table.rows;
    this.starts = table.keyStarts;
    this.ordered = new int[table.sorted.length];
    this.answered = new int[table.keys()];
    this.earlierAnswers = new int[rows.size()];
    // Each event has a list of marks, answers first. A row's are 2 * row + 2 and the next number.
    int[] firstMark = new int[schedule.length];
    int[] nextMark = new int[2 * rows.size() + 2];
    int[] free = Arrays.copyOfRange(starts, 1, starts.length);
    for (int place = table.sorted.length - 1; place >= 0; place--) {
      int row = table.sorted[place];
      int call = rows.call(row);
      if (call >= 0) {
        nextMark[2 * row + 2] = firstMark[call];
        firstMark[call] = 2 * row + 2;
      }
      if (rows.isAnswered(row)) {
        nextMark[2 * row + 3] = firstMark[rows.answer(row)];
        firstMark[rows.answer(row)] = 2 * row + 3;
      } else {
        ordered[--free[rows.key(row)]] = row;
      }
    }
    for (int event : schedule) {
      visit(firstMark[event], nextMark, 1);
      visit(firstMark[event], nextMark, 0);
    }
  }

  private void visit(int first, int[] nextMark, int kind) {
    for (int mark = first; mark != 0; mark = nextMark[mark]) {
      int row = mark / 2 - 1;
      if ((mark & 1) != kind) {
        continue;
      }
      int key = rows.key(row);
      if (kind == 1) {
        ordered[starts[key] + answered[key]++] = row;
      } else {
        earlierAnswers[row] = answered[key];
      }
    }
  }

  KeyHistory of(int key) {
    int[] operations = Arrays.copyOfRange(ordered, starts[key], starts[key + 1]);
    int[] from = new int[operations.length];
    for (int at = 0; at < from.length; at++) {
      from[at] = earlierAnswers[operations[at]];
    }
    return new KeyHistory(rows, operations, answered[key], from, from, (_, _) -> false, false);
  }
}
