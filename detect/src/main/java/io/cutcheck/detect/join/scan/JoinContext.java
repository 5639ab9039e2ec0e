package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.StringCodes;
import io.cutcheck.detect.join.column.ColumnStore;
import io.cutcheck.detect.join.column.RunIndexes;
import io.cutcheck.detect.join.interval.CutBounds;
import io.cutcheck.detect.order.ClusterClocks;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Reachability;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.JoinPlan;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What all the stages and nodes of one join share. */
public final class JoinContext {
  /** What a window of a batch stands for. */
  enum Window {
    /** The state of a process that a name is bound to. */
    CURRENT_STATE,

    /** That the cut has a past state, whose own range is in the three slots before. */
    PAST_STATE,

    /** That the cut has a send or a receive, or lacks it. No expression reads such a window. */
    MESSAGE,

    /** A split by the state of any process. */
    SPLIT
  }

  final Trace trace;
  final EventOrder order;
  final int[] ranks;
  final ClusterClocks clusters;
  final RunIndexes indexes;
  final StringCodes codes;
  final ColumnStore columns;
  final CutBounds bounds;
  final Reachability reachability;
  final Meter meter;

  /** False at a single cut, and where any members are in some cut together. */
  boolean timeMatters;

  /** The names that stand for their messages whether or not the cut has these. */
  List<BoundName> fixedMessages = List.of();

  /** The steps that are left for testing cases that have been split by many processes. */
  private long stepsOnWideCases = Long.MAX_VALUE;

  /** The names of each nest of loops, for the plan. */
  final List<List<JoinPlan.Name>> loops = new ArrayList<>();

  /** The aggregates that have turned out to be the same at all cuts. */
  final Map<Scalar, Long> constants = new HashMap<>();

  /** The tables so far, by all that went into them. The two names of a pair often have the same. */
  final Map<Object, Table> tables = new HashMap<>();

  /** By slot; null where no window starts. */
  private final List<Window> windows = new ArrayList<>();

  public JoinContext(
      EventOrder order, RunIndexes indexes, ColumnStore columns, CutBounds bounds, Meter meter) {
    this.order = order;
    this.ranks = order.ranks();
    this.trace = order.trace();
    this.clusters = indexes.clusters();
    this.indexes = indexes;
    this.codes = columns.codes();
    this.columns = columns;
    this.bounds = bounds;
    this.timeMatters = !bounds.isSingleCut();
    this.reachability = new Reachability(order, clusters, meter);
    this.meter = meter;
  }

  /**
   * For the names of a {@code for}, which are bound once and for all. Only the cases that every
   * schedule passes then matter.
   */
  public JoinContext fixingMessages(List<BoundName> names) {
    fixedMessages = names;
    return this;
  }

  public JoinContext allowingWideCases(long steps) {
    stepsOnWideCases = steps;
    return this;
  }

  void spendOnWideCases(long steps) {
    stepsOnWideCases -= steps;
    if (stepsOnWideCases < 0) {
      throw new JoinAbandoned();
    }
  }

  /** The first of so many slots that nothing else in this join uses. */
  int newSlots(int count) {
    windows.addAll(Collections.nCopies(count, null));
    return windows.size() - count;
  }

  int newWindow(Window kind) {
    int slot = newSlots(3);
    windows.set(slot, kind);
    return slot;
  }

  Window windowAt(int slot) {
    return windows.get(slot);
  }
}
