package io.cutcheck.detect.induction;

import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Reachability;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Finds by how much each event changes some sums, whatever the other processes have done.
 *
 * <p>Fix a topological order. Every cut but the empty one has a last event in it, and without that
 * event it is a cut too. The cuts whose last event is e lie between e's causal past and all events
 * before e: that is e's {@link InductionBox}. If e changes a sum by one amount throughout its box,
 * and so does every other event, then by induction the sum at any cut is its first value plus the
 * amounts of the cut's events. For a conservation law they are all 0, and the first event whose
 * amount is not is the one that breaks it.
 *
 * <p>The boxes are those of Chang and Garg's ParaMount (2015), but they are not enumerated. As in
 * incremental view maintenance, only what an event touches is looked at, so the cost is about
 * linear in the steps of the sums' step functions.
 */
public final class EventInduction {
  /** Hears of each event that changes a sum, in the order of the sweep. */
  @FunctionalInterface
  public interface Listener {
    /**
     * @param amount none if it differs between cuts or was too hard to find, which ends the work on
     *     this sum
     * @return whether to go on with this sum
     */
    boolean changed(int sum, int event, OptionalLong amount);
  }

  private final EventOrder order;
  private final Meter meter;
  private final CellGraph graph;
  private final ChangeMarks marks;
  private final InductionBox box;
  private final CaseAnalysis cases;
  private final BitSet followed = new BitSet();

  /**
   * On the whole run.
   *
   * @param ofConditions whether each sum is the indicator of a condition that is false at the empty
   *     cut, and is to be followed only until it changes
   */
  public EventInduction(
      List<Term> sums, boolean ofConditions, PlanningContext context, Meter meter) {
    this.order = context.wholeRun();
    this.meter = meter;
    this.graph = new CellGraph(sums, order.events(), context.linearizer(), meter);
    this.marks = new ChangeMarks(graph, meter);
    this.box =
        new InductionBox(graph, order, new Reachability(order, context.clusterClocks(), meter));
    this.cases = new CaseAnalysis(graph, marks, box, ofConditions, meter);
    followed.set(0, sums.size());
  }

  /** Returns the sums that were followed to the end, so that all their changes are known. */
  public BitSet sweep(Listener listener) {
    int[] changes = graph.changesInOrder(order, meter);
    for (int at = 0; at < changes.length && !followed.isEmpty(); ) {
      int event = graph.nextEvent(changes[at]);
      marks.clear();
      for (; at < changes.length && graph.nextEvent(changes[at]) == event; at++) {
        graph.advance(changes[at]);
        marks.markCell(changes[at]);
      }
      box.moveTo(event);
      cases.restart();
      IntList roots = marks.roots();
      for (int next = 0; next < roots.size(); next++) {
        follow(roots.getInt(next), event, listener);
      }
    }
    return followed;
  }

  private void follow(int root, int event, Listener listener) {
    int sum = graph.sumOf(root);
    if (followed.get(sum)) {
      OptionalLong amount = cases.changeOf(root);
      boolean unchanged = amount.isPresent() && amount.getAsLong() == 0;
      if (!unchanged && (!listener.changed(sum, event, amount) || amount.isEmpty())) {
        followed.clear(sum);
      }
    }
  }

  /** For a listener: gives up on all sums. */
  public void stop() {
    followed.clear();
  }

  /**
   * For a listener: the least cut that has the event, and perhaps another cut of its box, at which
   * it has another effect.
   */
  public List<int[]> tellingCuts() {
    Optional<int[]> other = cases.deviation();
    return other.isPresent() ? List.of(box.leastCut(), other.get()) : List.of(box.leastCut());
  }
}
