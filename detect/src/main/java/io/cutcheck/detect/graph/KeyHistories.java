package io.cutcheck.detect.graph;

import io.cutcheck.detect.history.KeyHistory;
import io.cutcheck.detect.history.Operations;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Says, for the operations of some keys, which answers each call comes after. */
final class KeyHistories {
  private static final int STEPS_PER_MARK = 20;

  private final OperationTable table;
  private final Operations rows;
  private final EventOrder order;
  private final Meter meter;
  private final int[] chosen;

  /** By row, the mark of its call; or -1 for one at the start. */
  private final int[] callMarks;

  private KeyedMarks calls;
  private KeyedMarks answers;
  private MarksInPast past;
  private boolean forAllSchedules;

  /** One of the methods that name an order must be called next. */
  KeyHistories(OperationTable table, BitSet keys, EventOrder order, Meter meter) {
    this.table = table;
    this.rows = table.rows;
    this.order = order;
    this.meter = meter;
    this.chosen = IntStream.of(table.sorted).filter(row -> keys.get(rows.key(row))).toArray();
    this.callMarks = new int[rows.size()];
    meter.charge((long) STEPS_PER_MARK * chosen.length + 4L * order.events().count());
  }

  /** Those of one schedule, in which the answers come as late as they can. */
  KeyHistories inALenientSchedule() {
    markCalls(order.ranks());
    markAnswers(calls.latestTimes(order, true));
    past = new MarksInPast(answers, calls, true, order);
    return this;
  }

  /** Those that come first in every schedule. */
  KeyHistories inEverySchedule() {
    inALenientSchedule().past.findMissing(meter);
    return this;
  }

  /** Those that come first in any schedule. */
  KeyHistories inAnySchedule() {
    markAnswers(order.ranks());
    markCalls(answers.latestTimes(order, false));
    past = new MarksInPast(calls, answers, false, order);
    past.findMissing(meter);
    forAllSchedules = true;
    return this;
  }

  private void markCalls(int[] times) {
    calls = new KeyedMarks(chosen, rows::call, rows::key, table.keys(), times);
    Arrays.fill(callMarks, -1);
    for (int mark = 0; mark < calls.size(); mark++) {
      callMarks[calls.operations[mark]] = mark;
    }
  }

  private void markAnswers(int[] times) {
    answers = new KeyedMarks(chosen, rows::answer, rows::key, table.keys(), times);
  }

  KeyHistory of(int key) {
    int first = answers.first(key);
    int answered = answers.first(key + 1) - first;
    int[] operations = Arrays.copyOfRange(answers.operations, first, first + answered);
    operations = Arrays.copyOf(operations, table.countOf(key));
    int next = answered;
    for (int row : table.rowsOf(key)) {
      if (!rows.isAnswered(row)) {
        operations[next++] = row;
      }
    }
    int[] marks = KeyedMarks.mapped(operations, row -> callMarks[row]);
    int[] from = new int[operations.length];
    int[] to = new int[operations.length];
    if (forAllSchedules) {
      boundByAnswers(key, marks, from, to);
    } else {
      boundByCalls(first, marks, from, to);
    }
    return new KeyHistory(
        rows,
        operations,
        answered,
        from,
        to,
        forAllSchedules
            ? (operation, other) -> !past.has(first + other, marks[operation])
            : (operation, other) -> past.has(marks[operation], first + other),
        forAllSchedules);
  }

  private void boundByCalls(int firstAnswer, int[] marks, int[] from, int[] to) {
    for (int at = 0; at < marks.length; at++) {
      int call = marks[at];
      if (call >= 0) {
        int word = past.from[call];
        to[at] = past.end(call) - firstAnswer;
        from[at] =
            word == past.to[call]
                ? to[at]
                : past.markIn(word, past.words.getLong(word)) - firstAnswer;
      }
    }
  }

  private void boundByAnswers(int key, int[] marks, int[] from, int[] to) {
    int firstCall = calls.first(key);
    int firstAnswer = answers.first(key);
    // By call, the first answer that has it, and one more than the last that lacks it.
    int[] firstWith = new int[calls.first(key + 1) - firstCall];
    int[] afterLacking = new int[firstWith.length];
    Arrays.fill(firstWith, answers.first(key + 1) - firstAnswer);
    for (int answer = firstAnswer, call = firstCall; answer < answers.first(key + 1); answer++) {
      for (; call < past.end(answer); call++) {
        firstWith[call - firstCall] = answer - firstAnswer;
      }
      for (int word = past.from[answer]; word < past.to[answer]; word++) {
        meter.charge(Long.bitCount(past.words.getLong(word)));
        for (long rest = past.words.getLong(word); rest != 0; rest &= rest - 1) {
          afterLacking[past.markIn(word, rest) - firstCall] = answer + 1 - firstAnswer;
        }
      }
    }
    for (int at = 0; at < marks.length; at++) {
      if (marks[at] >= 0) {
        from[at] = firstWith[marks[at] - firstCall];
        to[at] = Math.max(from[at], afterLacking[marks[at] - firstCall]);
      }
    }
  }
}
