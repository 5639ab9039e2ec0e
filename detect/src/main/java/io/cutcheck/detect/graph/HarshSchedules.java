package io.cutcheck.detect.graph;

import io.cutcheck.detect.history.Operations;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.Tabular.RowKind;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The schedules in which keys are likeliest to fail. Each puts all else off until an answer needs
 * it. The first has the answers in the run's own order. The next let those of the operations that
 * change something overtake more and more of the others, which shows stale reads; and the rest let
 * any do so, by a fixed seed.
 */
record HarshSchedules(OperationTable table, EventOrder order) {
  static final int COUNT = 9;

  private static final int LEADS = 4;

  /** One of the {@link #COUNT}, as all the events in order. */
  int[] get(int number, BitSet keys) {
    Operations rows = table.rows;
    int[] ranks = order.ranks();
    IntArrayList answers = new IntArrayList();
    IntArrayList times = new IntArrayList();
    int lead = number == 0 ? 0 : 2 << 2 * ((number - 1) % LEADS);
    for (int key = keys.nextSetBit(0); key >= 0; key = keys.nextSetBit(key + 1)) {
      int[] answered = IntStream.of(table.rowsOf(key)).filter(rows::isAnswered).toArray();
      int[] sorted = KeyedMarks.mapped(answered, row -> ranks[rows.answer(row)]);
      IntArrays.radixSort(sorted, answered);
      for (int at = 0; at < answered.length; at++) {
        RowKind kind = rows.kind(answered[at]);
        boolean hurries =
            number > LEADS
                ? HashCommon.murmurHash3(at * COUNT + number) < 0
                : kind != RowKind.READ && kind != RowKind.DIFFERS;
        answers.add(rows.answer(answered[at]));
        times.add(hurries && lead > 0 ? sorted[Math.max(0, at - lead)] - 1 : sorted[at]);
      }
    }
    int[] wanted = answers.toIntArray();
    IntArrays.radixSort(times.toIntArray(), wanted);
    return startingWith(wanted);
  }

  /** The schedule that has each of these events as soon as it can, in turn. */
  int[] startingWith(int[] wanted) {
    Edges needs = order.needs();
    IntArrayList schedule = new IntArrayList(order.openCount());
    boolean[] isDone = new boolean[order.openCount()];
    IntArrayList waiting = new IntArrayList();
    for (int at = 0; at < wanted.length + order.openCount(); at++) {
      waiting.push(at < wanted.length ? wanted[at] : order.eventAt(at - wanted.length));
      while (!waiting.isEmpty()) {
        // The complement of an event stands below all that it needs.
        int event = waiting.popInt();
        if (event < 0) {
          isDone[~event] = true;
          schedule.add(~event);
        } else if (!isDone[event]) {
          waiting.push(~event);
          for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
            waiting.push(needs.target(edge));
          }
          if (order.events().numberOf(event) > 1) {
            waiting.push(event - 1);
          }
        }
      }
    }
    return schedule.toIntArray();
  }
}
