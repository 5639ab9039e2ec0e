package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.CutBounds;
import io.cutcheck.query.Lists;
import io.cutcheck.query.proof.Binding;
import io.cutcheck.query.proof.JoinPlan;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Takes the cases in which all conditions are true throughout, tests them on the real order, and
 * keeps the earliest that passes. A case is as late as the highest rank of an event that it needs.
 */
final class Matches {
  private static final int STEPS_PER_PAIR = 4;

  private final Scope scope;
  private final List<BoundName> names;
  private final JoinContext context;
  private final CutBounds bounds;
  private final long stepsForEarlier;
  private final int[] kept = new int[Batch.CAPACITY];
  private int earliestRank = Integer.MAX_VALUE;

  /** Its cut is only worked out at the end, as that takes a pass over the run. */
  private Supplier<JoinResult> earliest;

  /** The most that an earlier case may need of each process; null until it is asked for. */
  private int[] earlierStates;

  Matches(Scope scope, List<BoundName> names, long stepsForEarlier) {
    this.stepsForEarlier = stepsForEarlier;
    this.scope = scope;
    this.names = names;
    this.context = scope.context;
    this.bounds = context.bounds;
  }

  Optional<JoinResult> earliest() {
    return Optional.ofNullable(earliest).map(Supplier::get);
  }

  void offer(Batch batch, int row) {
    int rank = rankOf(batch, row);
    if (rank < earliestRank && hasConsistentCut(batch, row)) {
      earliest = matchOf(batch, row);
      earliestRank = rank;
      earlierStates = null;
      if (rank < 0) {
        throw new JoinAbandoned();
      }
      context.meter.allowOnly(stepsForEarlier);
    }
  }

  void dropLaterCases(Batch batch) {
    if (earliest == null) {
      return;
    }
    if (earlierStates == null) {
      earlierStates = context.order.cutAt(earliestRank);
      Arrays.setAll(earlierStates, it -> Math.max(earlierStates[it], bounds.least(it)));
      context.meter.charge(earlierStates.length);
    }
    for (int window : batch.windows()) {
      int[] process = batch.column(window);
      int[] from = batch.column(window + 1);
      int count = 0;
      for (int row = 0; row < batch.size(); row++) {
        kept[count] = row;
        count += from[row] - earlierStates[process[row]] - 1 >>> 31;
      }
      context.meter.charge(batch.size());
      batch.keep(kept, count);
    }
  }

  /** Keeps the cases that every schedule passes: each needed event precedes each excluded one. */
  void dropAvoidableCases(Batch batch) {
    int count = 0;
    for (int row = 0; row < batch.size(); row++) {
      kept[count] = row;
      count += allPairs(batch, row, this::isNeededFirst) ? 1 : 0;
    }
    context.meter.charge((long) batch.size() * batch.windows().length);
    batch.keep(kept, count);
  }

  /** A quick part of that, which keeps the cases that the order's own schedule passes. */
  void dropCasesOffSchedule(Batch batch) {
    int count = 0;
    for (int row = 0; row < batch.size(); row++) {
      kept[count] = row;
      count += rankOf(batch, row) < firstExcludedRank(batch, row) ? 1 : 0;
    }
    context.meter.charge(2L * batch.size() * batch.windows().length);
    batch.keep(kept, count);
  }

  private int firstExcludedRank(Batch batch, int row) {
    int rank = Integer.MAX_VALUE;
    for (int window : batch.windows()) {
      int process = batch.column(window)[row];
      int to = batch.column(window + 2)[row];
      if (to < bounds.greatest(process)) {
        rank = Math.min(rank, context.ranks[context.order.events().event(process, to + 1)]);
      }
    }
    return rank;
  }

  /** A test of a state that a case needs against one that it excludes. */
  private interface PairTest {
    boolean test(int process, int needed, int otherProcess, int excluded);
  }

  private boolean hasConsistentCut(Batch batch, int row) {
    boolean has = allPairs(batch, row, this::canLack);
    if (!has) {
      bounds.countMiss();
    }
    return has;
  }

  private boolean canLack(int process, int needed, int otherProcess, int excluded) {
    return process == otherProcess
        ? needed < excluded
        : !context.reachability.isBefore(otherProcess, excluded, process, needed);
  }

  private boolean isNeededFirst(int process, int needed, int otherProcess, int excluded) {
    return context.reachability.isBefore(process, needed, otherProcess, excluded);
  }

  private boolean allPairs(Batch batch, int row, PairTest pair) {
    for (int needs : batch.windows()) {
      int process = batch.column(needs)[row];
      int from = batch.column(needs + 1)[row];
      for (int excludes : batch.windows()) {
        int other = batch.column(excludes)[row];
        int to = batch.column(excludes + 2)[row];
        if (from > bounds.least(process) && to < bounds.greatest(other)) {
          context.meter.charge(STEPS_PER_PAIR);
          if (!pair.test(process, from, other, to + 1)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  private int rankOf(Batch batch, int row) {
    int rank = -1;
    for (int window : batch.windows()) {
      int process = batch.column(window)[row];
      int from = batch.column(window + 1)[row];
      if (from > bounds.least(process)) {
        rank = Math.max(rank, context.ranks[context.order.events().event(process, from)]);
      }
    }
    return rank;
  }

  private Supplier<JoinResult> matchOf(Batch batch, int row) {
    int processes = context.order.events().processCount();
    int[] least = IntStream.range(0, processes).map(bounds::least).toArray();
    int[] greatest = IntStream.range(0, processes).map(bounds::greatest).toArray();
    for (int window : batch.windows()) {
      int process = batch.column(window)[row];
      least[process] = Math.max(least[process], batch.column(window + 1)[row]);
      greatest[process] = Math.min(greatest[process], batch.column(window + 2)[row]);
    }
    context.meter.poll(processes);
    List<Binding> tuple = Lists.map(names, name -> bindingOf(name, batch, row));
    return () ->
        new JoinResult.Match(context.order.nearestCut(true, least), least, greatest, tuple);
  }

  private Binding bindingOf(BoundName name, Batch batch, int row) {
    JoinPlan.Name written = name.asWritten().orElseThrow();
    int slot = scope.slotOf(name);
    int state = name.sort() == BoundName.Sort.PAST_STATE ? batch.column(slot + 1)[row] : 0;
    return new Binding(written.domain(), written.text(), batch.column(slot)[row], state);
  }
}
