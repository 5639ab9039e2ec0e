package io.cutcheck.detect.search.space;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.trace.Events;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * An order, or its {@link EventProjection} on some events. The events that are kept are the
 * <em>moves</em>, and the processes that have any are the <em>lanes</em>. Moves are numbered lane
 * by lane, and a cut gives each lane a <em>position</em>: the first of its moves that is not done.
 */
public final class SearchSpace {
  private final EventOrder order;
  private final int[] first;
  private final Events numbering;

  /** Both null if every event is a move. */
  private final char[] lanes;

  private final int[] events;
  private final Edges needs;
  private final Supplier<Edges> neededBy;
  private final int[] least;
  private final int[] greatest;
  private final int[] ranks;

  private SearchSpace(
      EventOrder order,
      int[] first,
      int[] events,
      Edges needs,
      Supplier<Edges> neededBy,
      int[] least,
      int[] greatest) {
    this.order = order;
    this.first = first;
    this.ranks = order.ranks();
    this.events = events;
    this.needs = needs;
    this.neededBy = neededBy;
    this.least = least;
    this.greatest = greatest;
    this.numbering = order.events();
    this.lanes = events == null ? null : new char[moves()];
    for (int lane = 0; lanes != null && lane < lanes(); lane++) {
      Arrays.fill(lanes, first[lane], first[lane + 1], (char) lane);
    }
  }

  /** The order as it is: every event is a move, with the same number. */
  public static SearchSpace of(EventOrder order) {
    Events events = order.events();
    int[] first = new int[events.processCount() + 1];
    Arrays.setAll(first, events::first);
    int[] least = order.least();
    int[] greatest = order.greatest();
    for (int process = 0; process < least.length; process++) {
      least[process] += first[process];
      greatest[process] += first[process];
    }
    return new SearchSpace(order, first, null, order.needs(), order::neededBy, least, greatest);
  }

  static SearchSpace projected(EventOrder order, int[] first, int[] events, Edges needs) {
    Edges neededBy = needs.reversed();
    int[] least = Arrays.copyOf(first, first.length - 1);
    int[] greatest = Arrays.copyOfRange(first, 1, first.length);
    return new SearchSpace(order, first, events, needs, () -> neededBy, least, greatest);
  }

  public EventOrder order() {
    return order;
  }

  public int lanes() {
    return first.length - 1;
  }

  public int moves() {
    return first[lanes()];
  }

  public int laneOf(int move) {
    return lanes == null ? numbering.processOf(move) : lanes[move];
  }

  public int eventOf(int move) {
    return events == null ? move : events[move];
  }

  public Edges needs() {
    return needs;
  }

  public Edges neededBy() {
    return neededBy.get();
  }

  public int[] least() {
    return least.clone();
  }

  public int[] greatest() {
    return greatest.clone();
  }

  public long fingerprint() {
    Fingerprint hash = new Fingerprint();
    for (int lane = 0; lane < lanes(); lane++) {
      hash.add(first[lane]).add(least[lane]).add(greatest[lane]);
    }
    for (int move = 0; move < moves(); move++) {
      hash.add(eventOf(move)).add(needs.first(move + 1));
    }
    for (int edge = 0; edge < needs.count(); edge++) {
      hash.add(needs.target(edge));
    }
    return hash.value();
  }

  /** An open move's place in a topological order. The moves of a group share theirs. */
  public int rankOf(int move) {
    return ranks[eventOf(move)];
  }

  /** The least cut of the order, as one state a process, that has the lanes at these positions. */
  public int[] cutAt(int[] positions) {
    return order.leastCutWith(
        IntStream.range(0, lanes())
            .filter(lane -> positions[lane] > least[lane])
            .map(lane -> eventOf(positions[lane] - 1))
            .toArray());
  }
}
