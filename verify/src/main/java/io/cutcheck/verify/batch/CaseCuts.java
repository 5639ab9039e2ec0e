package io.cutcheck.verify.batch;

import io.cutcheck.verify.order.ChainLabels;
import io.cutcheck.verify.order.EventLabels;
import io.cutcheck.verify.order.GroupClocks;
import io.cutcheck.verify.order.LabelIndex;
import io.cutcheck.verify.order.Precedence;
import java.util.Arrays;

/**
 * What the {@link RangeSlot}s of a batch's rows say of their cuts, by the order of events. Unless
 * the batch is {@link RowBatch#ordered}, a range only tells of its own process.
 *
 * <p>The box's ends are cuts. So a row has a cut unless the first state of one of its ranges needs
 * the state after the last of another (Garg and Waldecker 1994).
 */
public final class CaseCuts {
  private static final int STEPS_PER_RANGE = 3;

  /** By row, the last position of a chain that its ranges put in all of its cuts. */
  final int[] floors;

  /** The first position that they put in none. */
  final int[] ceilings;

  private final BlockContext context;
  private final Precedence order;
  private final int[] kept;
  private final int[] grouped;

  /** By place in {@link #kept}, whether the chains may add to what the clocks say. */
  private final boolean[] isLoose;

  private int[] lower;
  private int[] upper;
  private boolean ordered;

  // By range and row. A range that sets no upper limit has null for its ends.
  private int[][] processes;
  private int[][] from;
  private int[][] to;

  public CaseCuts(BlockContext context) {
    this.context = context;
    this.order = context.order;
    this.kept = new int[context.sizes.batch()];
    this.grouped = new int[kept.length];
    this.isLoose = new boolean[kept.length];
    this.floors = new int[kept.length];
    this.ceilings = new int[kept.length];
  }

  /** The other methods are then about this batch. */
  public void load(RowBatch batch) {
    int count = batch.ranges.length;
    lower = context.box.lower();
    upper = context.box.upper();
    ordered = batch.ordered;
    processes = new int[count][];
    from = new int[count][];
    to = new int[count][];
    for (int index = 0; index < count; index++) {
      RangeSlot range = batch.ranges[index];
      processes[index] = batch.members(range.slot());
      from[index] = batch.from(range.slot());
      to[index] = range.kind() == RangeSlot.Kind.PAST ? null : batch.to(range.slot());
    }
    context.charge((long) STEPS_PER_RANGE * count * batch.size);
  }

  private boolean raises(int range, int row) {
    return from[range][row] > lower[processes[range][row]];
  }

  private boolean caps(int range, int row) {
    return to[range] != null && to[range][row] < upper[processes[range][row]];
  }

  /** Whether the quick tests show that all of the row's cuts have got as far as the state. */
  boolean has(int row, int process, int state) {
    boolean has = state <= lower[process];
    for (int range = 0; range < from.length && !has && state <= upper[process]; range++) {
      has = raises(range, row) && needs(processes[range][row], from[range][row], process, state);
    }
    return has;
  }

  /** Whether they show that none has. */
  boolean lacks(int row, int process, int state) {
    boolean lacks = state > upper[process];
    for (int range = 0; range < from.length && !lacks && state > lower[process]; range++) {
      lacks = caps(range, row) && needs(process, state, processes[range][row], to[range][row] + 1);
    }
    return lacks;
  }

  private boolean needs(int process, int state, int other, int otherState) {
    return (ordered || process == other) && order.surelyNeeds(process, state, other, otherState);
  }

  /** Works out the {@link #floors} and {@link #ceilings} of the first so many rows. */
  void date(ChainLabels chain, int count) {
    Arrays.setAll(kept, row -> row);
    findFloors(chain.past(), count, null);
    findCeilings(chain.future(), count, null);
  }

  /** By place in {@link #kept}, and without the range that has these first states. */
  private void findFloors(EventLabels past, int count, int[] skipped) {
    Arrays.fill(floors, 0, count, 0);
    for (int range = 0; range < from.length; range++) {
      if (from[range] != skipped) {
        raiseFloors(past, count, processes[range], from[range]);
      }
    }
  }

  private void findCeilings(EventLabels future, int count, int[] skipped) {
    Arrays.fill(ceilings, 0, count, EventLabels.NEVER);
    for (int range = 0; range < from.length; range++) {
      if (from[range] != skipped && to[range] != null) {
        lowerCeilings(future, count, processes[range], to[range]);
      }
    }
  }

  private void raiseFloors(EventLabels past, int count, int[] others, int[] starts) {
    for (int i = 0; i < count; i++) {
      floors[i] = Math.max(floors[i], past.at(others[kept[i]], starts[kept[i]]));
    }
  }

  private void lowerCeilings(EventLabels future, int count, int[] others, int[] ends) {
    for (int i = 0; i < count; i++) {
      ceilings[i] = Math.min(ceilings[i], future.at(others[kept[i]], ends[kept[i]] + 1));
    }
  }

  /** False if the row has no cut. If the test is exact, true only if it has one. */
  public boolean mayHaveCut(int row, boolean exactly) {
    for (int one = 0; one < from.length; one++) {
      for (int other = 0; other < from.length && raises(one, row); other++) {
        if (other != one && caps(other, row)) {
          int process = processes[one][row];
          int capped = processes[other][row];
          if (exactly
              ? order.needs(process, from[one][row], capped, to[other][row] + 1)
              : needs(process, from[one][row], capped, to[other][row] + 1)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  /**
   * Keeps the rows that one schedule passes: that which goes by ticks, and then by rank. Where it
   * misses a case, it misses all parts of it too.
   */
  public void keepThoseOnSchedule(RowBatch batch) {
    load(batch);
    int count = 0;
    for (int row = 0; row < batch.size; row++) {
      long entered = -1;
      long left = Long.MAX_VALUE;
      for (int range = 0; range < from.length; range++) {
        int first = context.first[processes[range][row]];
        if (raises(range, row)) {
          entered = Math.max(entered, placeInSchedule(first + from[range][row] - 1));
        }
        if (caps(range, row)) {
          left = Math.min(left, placeInSchedule(first + to[range][row]));
        }
      }
      kept[count] = row;
      count += entered < left ? 1 : 0;
    }
    batch.keep(kept, count);
  }

  private long placeInSchedule(int event) {
    return (long) order.order.lastTickBefore(event) << Integer.SIZE | context.run.rank(event);
  }

  /** The states that the row's cuts have got to at least. They need not be a cut. */
  public int[] leastStates(int row) {
    int[] states = lower.clone();
    for (int range = 0; range < from.length; range++) {
      int process = processes[range][row];
      states[process] = Math.max(states[process], from[range][row]);
    }
    return states;
  }

  /**
   * Narrows a name for states at the cut to those that its row's cuts can have, and drops the rows
   * in which none is left.
   *
   * @param halved by row, one more than the process that was just halved, negated in the lower
   *     half; or 0. Only that process's new end has news, and only for the others. Null if all are
   *     0
   */
  public void narrow(RowBatch batch, int slot, int[] halved) {
    load(batch);
    int[] process = batch.members(slot);
    int[] least = batch.from(slot);
    int[] greatest = batch.to(slot);
    for (int range = 0; range < from.length; range++) {
      if (from[range] != least) {
        narrowAlongProcesses(range, batch.size, process, least, greatest);
      }
    }
    if (ordered) {
      narrowByOrder(true, batch.size, process, least, greatest, halved);
      narrowByOrder(false, batch.size, process, least, greatest, halved);
    }

    int count = 0;
    for (int row = 0; row < batch.size; row++) {
      kept[count] = row;
      count += least[row] - greatest[row] - 1 >>> 31;
    }
    batch.keep(kept, count);
  }

  private void narrowAlongProcesses(
      int range, int size, int[] process, int[] least, int[] greatest) {
    int[] others = processes[range];
    int[] starts = from[range];
    int[] ends = to[range] == null ? greatest : to[range];
    for (int row = 0; row < size; row++) {
      int isElsewhere = -(others[row] ^ process[row]) >> 31;
      least[row] = Math.max(least[row], starts[row] & ~isElsewhere);
      greatest[row] = Math.min(greatest[row], ends[row] | isElsewhere >>> 1);
    }
  }

  /**
   * Raises the least states, or else lowers the greatest. A range that becomes empty ends before it
   * starts.
   */
  private void narrowByOrder(
      boolean raises, int size, int[] process, int[] least, int[] greatest, int[] halved) {
    int count = 0;
    for (int row = 0; row < size; row++) {
      int news = halved == null ? 0 : raises ? halved[row] : -halved[row];
      kept[count] = row;
      count += news >= 0 & news != process[row] + 1 & least[row] <= greatest[row] ? 1 : 0;
    }
    Arrays.fill(isLoose, 0, count, false);
    boolean anyIsLoose = false;
    for (int range = 0; range < from.length; range++) {
      if (from[range] != least && (raises || to[range] != null)) {
        anyIsLoose |= narrowByClocks(raises, range, count, process, raises ? least : greatest);
      }
    }
    int loose = 0;
    for (int i = 0; anyIsLoose && i < count; i++) {
      int row = kept[i];
      kept[loose] = row;
      loose += isLoose[i] & least[row] <= greatest[row] ? 1 : 0;
    }
    if (loose > 0) {
      narrowByChains(raises, loose, process, least, greatest);
    }
  }

  /** Returns whether it has marked some row as loose. */
  private boolean narrowByClocks(boolean raises, int range, int count, int[] process, int[] ends) {
    GroupClocks groups = order.groups;
    boolean hasTicks = order.order.hasTicks();
    int[] others = processes[range];
    int[] states = raises ? from[range] : to[range];
    int[] ofBox = raises ? lower : upper;
    int found = 0;
    boolean anyIsLoose = false;
    for (int i = 0; i < count; i++) {
      int row = kept[i];
      if (others[row] != process[row] && states[row] != ofBox[others[row]]) {
        boolean areGrouped = groups.areGrouped(others[row], process[row]);
        grouped[found] = row;
        found += areGrouped ? 1 : 0;
        if (hasTicks || !areGrouped) {
          anyIsLoose = isLoose[i] = true;
        }
      }
    }
    if (raises) {
      groups.raise(grouped, found, others, states, process, ends);
    } else {
      groups.lower(grouped, found, others, states, process, ends);
    }
    return anyIsLoose;
  }

  private void narrowByChains(
      boolean raises, int count, int[] process, int[] least, int[] greatest) {
    for (ChainLabels chain : order.finestChains()) {
      if (raises) {
        findFloors(chain.past(), count, least);
        moveEnds(chain.future(), floors, 0, count, process, least, greatest);
      } else {
        findCeilings(chain.future(), count, least);
        moveEnds(chain.past(), ceilings, 1, count, process, least, greatest);
      }
    }
    if (raises && order.trail.paysFor(count)) {
      raiseByReceipts(count, process, least, greatest);
    }
  }

  private void raiseByReceipts(int count, int[] process, int[] least, int[] greatest) {
    for (int range = 0; range < from.length; range++) {
      for (int i = 0; i < count && from[range] != least; i++) {
        int row = kept[i];
        if (least[row] <= greatest[row]) {
          int heard =
              order.trail.heardOf(
                  processes[range][row], from[range][row], process[row], greatest[row] + 1);
          least[row] = Math.max(least[row], heard);
        }
      }
    }
  }

  /**
   * Moves the least states up to the last whose label is at most the limit; or with a {@code less}
   * of 1, the greatest down to the last whose label is below it.
   */
  private void moveEnds(
      EventLabels labels,
      int[] limits,
      int less,
      int count,
      int[] process,
      int[] least,
      int[] greatest) {
    LabelIndex index = labels.index(context.run);
    BatchSearch search = context.search;
    int[] first = context.first;
    for (int i = 0; i < count; i++) {
      search.keys[i] = limits[i] - less;
      search.high[i] = index.bucket(process[kept[i]], limits[i] - less);
    }
    for (int i = 0; i < count; i++) {
      search.low[i] = index.stateBefore(search.high[i]);
      search.high[i] = index.stateBefore(search.high[i] + 1);
    }
    for (int i = 0; i < count; i++) {
      int row = kept[i];
      int base = first[process[row]] - 1;
      int start = least[row] - less;
      int end = greatest[row] + 1 - less;
      search.low[i] = base + Math.max(start, Math.min(end, search.low[i]));
      search.high[i] = base + Math.max(start, Math.min(end, search.high[i]));
    }
    search.run(labels.labels, count);
    int[] ends = less == 0 ? least : greatest;
    for (int i = 0; i < count; i++) {
      ends[kept[i]] = search.low[i] - first[process[kept[i]]] + 1;
    }
  }
}
