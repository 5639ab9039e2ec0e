package io.cutcheck.verify.join;

import io.cutcheck.verify.interval.CaseContext;
import io.cutcheck.verify.interval.IntervalNode;
import io.cutcheck.verify.interval.MapIndex;
import io.cutcheck.verify.interval.MapRead;
import io.cutcheck.verify.interval.QuantifiedName;
import io.cutcheck.verify.interval.SplitHint;
import io.cutcheck.verify.run.MapChanges;
import io.cutcheck.verify.term.CheckerLimitReached;

/**
 * The nested loops of a {@link BindingPlan}. They cover every binding of the names exactly once,
 * but leave a case as soon as a conjunct is surely false in it. A conjunct is <em>open</em> while
 * it is neither surely true nor surely false. Subclasses say what to do with the cases that remain.
 */
abstract class BindingLoop {
  /** In place of the open conjuncts, when one is surely false or the case has no cut. */
  static final long CLOSED = -1;

  private static final int MOST_DEPTH = 1_000;
  private static final int LARGEST_UNSLICED = 16;
  private static final int STEPS_PER_CASE = 6;

  final CaseContext context;
  final BindingPlan plan;

  /** Ends all the loops. */
  boolean done;

  /** The best hint of the open conjuncts, as last checked. */
  long hint;

  private int depth;
  private long closer;

  BindingLoop(CaseContext context, BindingPlan plan) {
    this.context = context;
    this.plan = plan;
  }

  /** Handles a case in which all names are bound. Returns where to bisect it, or none. */
  abstract long finish(long open);

  /**
   * Is told that the next name's candidates vary within the case. Returns where to bisect it, or
   * none if the case has been accounted for.
   */
  abstract long candidatesVary(long split);

  /** May handle all the rows that the last name stands for, and then returns true. */
  abstract boolean finishSlice(long open, SlicedBucket slice);

  /** Whether this loop may bisect the hint's dimension. */
  abstract boolean canSplit(long split);

  /** Whether to take the upper half of a slice of the last name first. */
  boolean prefersUpperHalf(SlicedBucket bucket, int slice) {
    return false;
  }

  long mark() {
    return context.mark();
  }

  void undo(long mark) {
    context.undo((int) mark);
  }

  /** Evaluates the open conjuncts, and returns those that still are. */
  long check(long open, boolean narrowing) {
    long still = open;
    long best = SplitHint.NONE;
    int steps = STEPS_PER_CASE;
    for (long rest = open; rest != 0 && still != CLOSED; ) {
      // Once the case has been narrowed, the conjunct that closed the last one is the best bet.
      long bit =
          Long.lowestOneBit((rest & plan.leading) == 0 && (rest & closer) != 0 ? closer : rest);
      rest ^= bit;
      IntervalNode conjunct = plan.conjuncts[Long.numberOfTrailingZeros(bit)];
      if (narrowing) {
        conjunct.assume();
      } else {
        conjunct.evaluate();
      }
      steps += conjunct.cost();
      if (conjunct.max == 0 || narrowing && context.box.isEmpty()) {
        still = CLOSED;
        closer = conjunct.readsCut() || (bit & plan.narrowing) != 0 ? closer : bit;
      } else if (conjunct.min != 0) {
        still ^= bit;
      } else {
        best = Math.max(best, conjunct.hint);
      }
    }
    hint = best;
    context.charge(steps);
    return still;
  }

  /** Covers the case, in which the names before this level are bound. The caller undoes it. */
  final void visit(int level, long conjuncts) {
    for (long open = check(conjuncts, plan.outermost); open != CLOSED; ) {
      long split = level == plan.steps.length ? finish(open) : bindNext(level, open);
      if (split == SplitHint.NONE) {
        return;
      }
      long mark = mark();
      if (takeHalf(split, false)) {
        descend();
        visit(level, open);
        depth--;
      }
      undo(mark);
      open = !done && takeHalf(split, true) ? check(open, plan.outermost) : CLOSED;
    }
  }

  private boolean takeHalf(long split, boolean upper) {
    int state = SplitHint.state(split);
    return context.narrow(
        SplitHint.dimension(split), upper ? state : 0, upper ? Integer.MAX_VALUE : state - 1);
  }

  private void descend() {
    if (++depth > MOST_DEPTH) {
      throw new CheckerLimitReached(
          "the checker's cases would nest more than " + MOST_DEPTH + " deep");
    }
  }

  private long bindNext(int level, long open) {
    BindingStep step = plan.steps[level];
    if (step.byValue != null) {
      IntervalNode value = step.byValue.probe();
      value.evaluate();
      if (value.hint != SplitHint.NONE && canSplit(value.hint)) {
        return value.hint;
      }
      // An absent key reads as 0 too, so that value says nothing about the key.
      if (value.min == value.max && value.min != 0) {
        MapRead entry = step.byValue.entry();
        entry.state.locate();
        step.keysByValue.forEachKey(
            entry.state.process,
            value.min,
            key -> bindKey(level, open | step.placed, entry.map, key));
        return SplitHint.NONE;
      }
    }
    if (!step.probe()) {
      return candidatesVary(step.hint);
    }
    CandidateTable table = step.table;
    if (table == null) {
      bindThroughMap(level, open | step.placed);
      return SplitHint.NONE;
    }
    done |= table.isEmpty();
    int bucket = table.findBucket();
    if (bucket >= 0) {
      int from = table.firstRow(bucket);
      int to = table.firstRow(bucket + 1);
      if (step.prefersMap(to - from)) {
        bindThroughMap(level, open | step.placed);
      } else {
        SlicedBucket slices = to - from > LARGEST_UNSLICED ? step.slices(bucket) : null;
        if (slices == null) {
          bindRows(level, open | step.openInTable, from, to);
        } else {
          bindSlice(level, open | step.openInTable, slices, SlicedBucket.WHOLE, 0, slices.size);
        }
      }
    }
    return SplitHint.NONE;
  }

  private void bindThroughMap(int level, long open) {
    BindingStep step = plan.steps[level];
    QuantifiedName name = step.name;
    MapRead read = step.byKey != null ? step.byKey : step.optionalKey;
    MapIndex index = read.index();
    if (!name.isState()) {
      read.state.locate();
      index.forEachKey(
          read.state.process,
          read.state.from,
          read.state.to,
          key -> bindKey(level, open, read.map, key));
      return;
    }
    int key = read.keyNumber();
    int end = key == MapChanges.NO_KEY ? 0 : index.firstSlot(key + 1);
    for (int slot = end - read.changesOfKey();
        slot < end && !done;
        slot = index.nextProcess(slot, key)) {
      int process = index.process(slot);
      name.bind(
          process, TableFiller.firstState(context, name, process), context.box.startUpper(process));
      context.charge(1);
      if (step.allows(process) && name.from <= name.to) {
        visitBound(level, open);
      }
    }
  }

  /** Returns whether to go on. */
  private boolean bindKey(int level, long open, MapChanges source, int key) {
    QuantifiedName name = plan.steps[level].name;
    name.member =
        name.map == source
            ? key
            : name.map == null ? MapChanges.NO_KEY : name.map.keyOfCode(source.keyCode(key));
    if (name.member != MapChanges.NO_KEY) {
      visitBound(level, open);
    }
    return !done;
  }

  private void bindRows(int level, long open, int from, int to) {
    CandidateTable table = plan.steps[level].table;
    for (int row = from; row < to && !done; row++) {
      table.bind(row);
      visitBound(level, open);
    }
  }

  private void visitBound(int level, long open) {
    long mark = mark();
    visit(level + 1, open);
    undo(mark);
  }

  private void bindSlice(
      int level, long conjuncts, SlicedBucket bucket, int slice, int from, int to) {
    BindingStep step = plan.steps[level];
    if (to - from < SlicedBucket.SMALLEST) {
      bindRows(level, conjuncts, bucket.firstRow + from, bucket.firstRow + to);
      return;
    }
    boolean last = level + 1 == plan.steps.length;
    bucket.select(slice, from, to);
    long open = checkSlice(conjuncts, step.inCut);
    long split = hint;
    boolean settled = open == CLOSED || last && finishSlice(open, bucket);
    step.name.slice = null;
    if (settled) {
      return;
    }
    descend();
    // Of the slice and the ranges bound before it, the one with more to tell apart is halved.
    boolean halveRange = last && SplitHint.outweighs(split, to - from) && canSplit(split);
    bucket.sort();
    int middle = (from + to) >>> 1;
    boolean upperFirst = last && !halveRange && prefersUpperHalf(bucket, slice);
    for (int turn = 0; turn < 2 && !done; turn++) {
      boolean upper = upperFirst == (turn == 0);
      long mark = mark();
      if (!halveRange) {
        bindSlice(
            level,
            open,
            bucket,
            2 * slice + (upper ? 1 : 0),
            upper ? middle : from,
            upper ? to : middle);
      } else if (takeHalf(split, upper)) {
        bindSlice(level, open, bucket, slice, from, to);
      }
      undo(mark);
    }
    depth--;
  }

  /** Asks last whether the rows are in the cut, since that needs the run's clocks. */
  private long checkSlice(long conjuncts, long inCut) {
    long open = check(conjuncts & ~inCut, false);
    if (open == CLOSED || (conjuncts & inCut) == 0) {
      return open;
    }
    long split = hint;
    long stillInCut = check(inCut, false);
    hint = split;
    return open | stillInCut;
  }
}
