package io.cutcheck.detect.induction;

import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Reachability;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/**
 * Follows one addend through the events that touch it, by rank, and adds each event's change to a
 * {@link Polynomial}. At such an event each other process lies between the event's causal past and
 * the events of lower rank: that is its <em>box</em>. Mostly the bounds over the box give the
 * change at once. If not, the past is looked up for a cell that varies, or else the box is halved
 * at one of its steps. Nobody asks whether a half has a consistent cut: if not, its terms cancel
 * later.
 */
final class AddendSweep {
  private static final int NO_LIMIT = Integer.MAX_VALUE;

  /** The receipts of so many events, up to the present one, are known without asking. */
  private static final int RECENT_EVENTS = 2;

  /** Halving at so few steps of a single other process is cheaper than asking about them. */
  private static final int FEW_STEPS = 2;

  /** An addend with more events than this is busy, and so is a cell with more steps. */
  private static final int BUSY = 16;

  private static final int WORK_PER_NODE = 12;

  // An addend may bound so many nodes, and so many more for each of its events.
  private static final int FREE_NODES = 200_000;
  private static final int NODES_PER_EVENT = 400;

  private final Events events;
  private final Edges needs;
  private final int[] ranks;
  private final Reachability reachability;
  private final Polynomial total;
  private final Meter meter;
  private final List<ChangeNode> cells;
  private final List<ChangeNode> operators;

  // The box, by process: a state that precedes the event, and the bounds that halving assumes.
  private final int[] past;
  private final int[] low;
  private final int[] high;

  /** By process: the least state that is known not to precede the event. */
  private final int[] unseen;

  private final IntArrayList halved = new IntArrayList();
  private final IntArrayList product = new IntArrayList();

  /** Events of this rank or more are left out. */
  private int horizon;

  private boolean mayStopEarly;
  private ChangeNode root;
  private long factor;
  private long nodesLeft;
  private int process;
  private int event;

  AddendSweep(
      EventOrder order,
      AddendCompiler addend,
      Reachability reachability,
      Polynomial total,
      Meter meter) {
    this.events = order.events();
    this.needs = order.needs();
    this.ranks = order.ranks();
    this.cells = addend.cells;
    this.operators = addend.operators;
    this.reachability = reachability;
    this.total = total;
    this.meter = meter;
    past = new int[events.processCount()];
    low = new int[past.length];
    high = new int[past.length];
    unseen = new int[past.length];
  }

  /**
   * Starts a sum. A busy addend seldom leaves a product in a law, and following many to their end
   * is dear. So if one does and it may stop early, later events are left out from then on.
   */
  void start(boolean early) {
    mayStopEarly = early;
    horizon = NO_LIMIT;
  }

  /** The terms of events below this rank are complete. */
  int horizon() {
    return horizon;
  }

  /** Adds a multiple of the addend that was compiled last, less its value at the empty cut. */
  void add(ChangeNode itsRoot, long itsFactor) {
    root = itsRoot;
    factor = itsFactor;
    nodesLeft = FREE_NODES;
    halved.clear();
    for (ChangeNode node : cells) {
      node.nextRank = nextRank(node);
    }
    for (int passed = 0; advance(); passed++) {
      nodesLeft += NODES_PER_EVENT;
      int products = total.productCount();
      addChange();
      if (mayStopEarly && passed > BUSY && total.productCount() > products) {
        horizon = ranks[event] + 1;
      }
    }
  }

  private void spend(int nodes) {
    meter.charge((long) WORK_PER_NODE * nodes);
    nodesLeft -= nodes;
    if (nodesLeft < 0 || !total.makeRoom(0)) {
      throw new AddendCompiler.TooHard();
    }
  }

  private int nextRank(ChangeNode node) {
    StepFunction cell = node.cell;
    return node.step + 1 == cell.size()
        ? NO_LIMIT
        : ranks[events.event(cell.process(), cell.start(node.step + 1))];
  }

  /** Moves on to the next event that touches the addend, if there is one, and to its box. */
  private boolean advance() {
    int rank = NO_LIMIT;
    for (int at = 0; at < cells.size(); at++) {
      rank = Math.min(rank, cells.get(at).nextRank);
    }
    if (rank >= horizon) {
      return false;
    }
    for (int at = 0; at < cells.size(); at++) {
      ChangeNode node = cells.get(at);
      int owner = node.cell.process();
      past[owner] = 0;
      low[owner] = 0;
      high[owner] = NO_LIMIT;
      unseen[owner] = NO_LIMIT;
      node.moved = node.nextRank == rank;
      if (node.moved) {
        process = owner;
        event = events.event(owner, node.cell.start(++node.step));
        node.nextRank = nextRank(node);
      }
    }
    past[process] = NO_LIMIT;
    boolean othersBegun = false;
    for (int at = 0; at < cells.size(); at++) {
      othersBegun |= cells.get(at).step > 0 && cells.get(at).cell.process() != process;
    }
    if (othersBegun) {
      learnFromReceipts();
    }
    return true;
  }

  private void learnFromReceipts() {

    int edge = needs.first(Math.max(events.first(process), event + 1 - RECENT_EVENTS));
    for (int end = needs.first(event + 1); edge < end; edge++) {
      int sender = events.processOf(needs.target(edge));
      past[sender] = Math.max(past[sender], needs.target(edge) - events.first(sender) + 1);
    }
  }

  private void addChange() {
    spend(cells.size() + operators.size());
    for (int at = 0; at < cells.size(); at++) {
      ChangeNode node = cells.get(at);
      int owner = node.cell.process();
      node.boundCell(
          Math.max(past[owner], low[owner]), Math.min(high[owner], node.cell.start(node.step)));
    }
    for (int at = 0; at < operators.size(); at++) {
      operators.get(at).boundOperator();
    }
    if (!root.change.isSingle()) {
      narrow(root.blurringCell(true));
    } else if (!root.change.isZero()) {
      product.clear();
      product.add(event);
      addProducts(0, factor * root.change.least());
    }
  }

  private void narrow(ChangeNode node) {
    if (node == null) {
      throw new AddendCompiler.TooHard(); // the change does not fit 64 bits
    }
    StepFunction cell = node.cell;
    int other = cell.process();
    int first = cell.stepAt(Math.max(past[other], low[other]));
    int last = Math.min(node.step, cell.stepAt(high[other]));
    boolean worthAsking = cells.size() > 2 || cell.size() > BUSY || last - first > FEW_STEPS;
    if (worthAsking && learnPast(cell, first, last)) {
      addChange();
      return;
    }
    int middle = cell.start((first + last + 1) >>> 1);
    int wasLow = low[other];
    int wasHigh = high[other];
    int depth = halved.size();
    if (!halved.contains(other)) {
      halved.add(other);
    }
    high[other] = middle - 1;
    addChange();
    high[other] = wasHigh;
    low[other] = middle;
    addChange();
    low[other] = wasLow;
    halved.size(depth);
  }

  /** Finds out which of these steps precede the event, and says whether that is news. */
  private boolean learnPast(StepFunction cell, int known, int latest) {
    int other = cell.process();
    int first = known;
    // Most steps are long past, so this gallops back from the latest.
    for (int last = latest, stride = 1; first < last; ) {
      int probe = Math.max(first + 1, last + 1 - stride);
      int state = cell.start(probe);
      if (state < unseen[other]
          && reachability.isBefore(other, state, process, events.numberOf(event))) {
        past[other] = state;
        first = probe;
        stride = 1;
      } else {
        unseen[other] = Math.min(unseen[other], state);
        last = probe - 1;
        stride *= 2;
      }
    }
    return first > known;
  }

  /** "From one state up to another" is the first's event, less the one that follows the second. */
  private void addProducts(int next, long amount) {
    if (next == halved.size()) {
      spend(next);
      total.add(product, amount);
      return;
    }
    int other = halved.getInt(next);
    int size = product.size();
    if (low[other] > 0) {
      product.add(events.event(other, low[other]));
    }
    addProducts(next + 1, amount);
    product.size(size);
    if (high[other] < NO_LIMIT) {
      product.add(events.event(other, high[other] + 1));
      addProducts(next + 1, -amount);
      product.size(size);
    }
  }
}
