package io.cutcheck.verify.join;

import io.cutcheck.query.Expr;
import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.Evaluator;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.order.ChainLabels;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Shows that the rows of a bucket that one cut has all agree on a value, as a lock's holders do. In
 * order of time, neighbouring rows with one value make a <em>reign</em>. It is enough that each
 * reign's rows have all ended wherever a row of the next has begun: a reign has some row, which
 * begins before it ends, so the same then holds of all later reigns.
 */
final class Handovers {
  private static final int NO_EVENT = -1;
  private static final int FEW_ENDS = 8;

  /** It gives up after so many tests of the order for each row. */
  private static final int MOST_TESTS_PER_ROW = 8;

  private static final int STEPS_PER_ROW = 16;
  private static final int STEPS_PER_TEST = 12;

  private final BlockContext context;
  private final Run run;
  private final CandidateTable table;

  // By row: the event that a cut must have for it, the one that it must lack, and its value.
  private final int[] begins;
  private final int[] ends;
  private final long[] values;

  /** Of the reign before the present one. While they are few, each process has only its last. */
  private final IntArrayList lastEnds = new IntArrayList();

  /** A position of a chain that follows all of those, once they are many. */
  private int afterLastEnds;

  private long testsLeft;

  private Handovers(BlockContext context, CandidateTable table) {
    this.context = context;
    this.run = context.run;
    this.table = table;
    this.begins = new int[table.size()];
    this.ends = new int[begins.length];
    this.values = new long[begins.length];
    this.testsLeft = (long) MOST_TESTS_PER_ROW * begins.length;
  }

  /** False also if that can't be shown in this way. The table must be of an outermost name. */
  static boolean keepOneValue(BlockContext context, CandidateTable table, Evaluator value) {
    Name name = table.names.getFirst();
    boolean comesAndGoes =
        name instanceof Name.States states && states.isCurrent()
            || name instanceof Name.Messages messages
                && messages.stage() == Expr.MessageStage.IN_FLIGHT
                && context.fixedMessages.isEmpty();
    if (!comesAndGoes) {
      return false;
    }
    var handovers = new Handovers(context, table);
    return handovers.read(name, value) && handovers.areInOrder();
  }

  /** False if the value varies within some row. */
  private boolean read(Name name, Evaluator value) {
    boolean[] isExact = {true};
    table.forEachBatch(
        (batch, first) -> {
          value.evaluate(batch);
          isExact[0] &= value.isExact(batch.size);
          System.arraycopy(value.low, 0, values, first, batch.size);
          int[] members = batch.members(name.number());
          for (int row = 0; row < batch.size; row++) {
            if (name instanceof Name.States) {
              noteRange(
                  first + row,
                  members[row],
                  batch.from(name.number())[row],
                  batch.to(name.number())[row]);
            } else {
              begins[first + row] = run.send(members[row]);
              ends[first + row] =
                  run.receive(members[row]) == Run.LOST ? NO_EVENT : run.receive(members[row]);
            }
          }
        });
    return isExact[0];
  }

  private void noteRange(int row, int process, int from, int to) {
    begins[row] = from == 0 ? NO_EVENT : run.first(process) + from - 1;
    ends[row] = to == run.length(process) ? NO_EVENT : run.first(process) + to;
  }

  private boolean areInOrder() {
    context.charge((long) STEPS_PER_ROW * begins.length);
    int[] starts = new int[table.index.size() + 1];
    int[] rows = byBucketAndTime(starts);
    for (int bucket = 0; bucket < table.index.size(); bucket++) {
      if (!isInOrder(rows, starts[bucket], starts[bucket + 1])) {
        return false;
      }
    }
    return true;
  }

  /** Also gives each bucket's first place. */
  private int[] byBucketAndTime(int[] starts) {
    long[] times = new long[begins.length];
    Arrays.setAll(
        times,
        row ->
            begins[row] == NO_EVENT
                ? -1
                : (long) context.order.order.lastTickBefore(begins[row]) * run.events()
                    + run.rank(begins[row]));
    table.bucketOfRow.forEach(bucket -> starts[bucket]++);
    for (int bucket = 1; bucket < starts.length; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    int[] byTime = RowSort.ascending(times);
    int[] rows = new int[byTime.length];
    for (int at = rows.length - 1; at >= 0; at--) {
      rows[--starts[table.bucketOfRow.getInt(byTime[at])]] = byTime[at];
    }
    return rows;
  }

  private boolean isInOrder(int[] rows, int start, int end) {
    lastEnds.clear();
    for (int reign = start, next = start; reign < end; reign = next) {
      while (next < end && values[rows[next]] == values[rows[reign]]) {
        if (!followsLastEnds(begins[rows[next++]])) {
          return false;
        }
      }
      lastEnds.clear();
      for (int place = reign; place < next && next < end; place++) {
        if (!addEnd(ends[rows[place]])) {
          return false;
        }
      }
      afterLastEnds = 0;
      for (int at = 0; at < lastEnds.size() && hasManyEnds(); at++) {
        afterLastEnds = Math.max(afterLastEnds, chain().future().labels[lastEnds.getInt(at)]);
      }
    }
    return true;
  }

  private boolean hasManyEnds() {
    return lastEnds.size() > FEW_ENDS;
  }

  private ChainLabels chain() {
    return context.order.finestChains()[0];
  }

  /** False if the row never ends. */
  private boolean addEnd(int event) {
    if (event == NO_EVENT) {
      return false;
    }
    for (int at = 0; at < lastEnds.size() && !hasManyEnds(); at++) {
      if (run.processOf(lastEnds.getInt(at)) == run.processOf(event)) {
        lastEnds.set(at, Math.max(lastEnds.getInt(at), event));
        return true;
      }
    }
    lastEnds.add(event);
    return true;
  }

  private boolean followsLastEnds(int event) {
    if (event == NO_EVENT) {
      return lastEnds.isEmpty();
    }
    int reached = hasManyEnds() ? chain().past().labels[event] : 0;
    if (hasManyEnds() && reached >= afterLastEnds) {
      return true;
    }
    context.meter.charge(lastEnds.size());
    for (int at = 0; at < lastEnds.size(); at++) {
      int other = lastEnds.getInt(at);
      if (!(hasManyEnds() && chain().future().labels[other] <= reached) && !needs(event, other)) {
        return false;
      }
    }
    return true;
  }

  private boolean needs(int event, int other) {
    context.meter.charge(STEPS_PER_TEST);
    return --testsLeft >= 0
        && context.order.needs(
            run.processOf(event), run.number(event), run.processOf(other), run.number(other));
  }
}
