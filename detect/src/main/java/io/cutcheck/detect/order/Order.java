package io.cutcheck.detect.order;

import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The cuts in question: those from {@link #least} to {@link #greatest} that hold, with each event,
 * all that it {@link #needs}. For a whole run the edges are its messages; a slice has more, and
 * they may form cycles. The events of a cycle are a <em>group</em>, in a cut together or not at
 * all. Both bounds are such cuts themselves, and the events between them are the <em>open</em>
 * ones.
 */
public final class Order {
  private final Trace trace;
  private final Edges needs;
  private final int[] least;
  private final int[] greatest;
  private final int[] sweep;
  private final BitSet joinsNext;
  private Edges neededBy;

  Order(Trace trace, Edges needs, int[] least, int[] greatest, int[] sweep, BitSet joinsNext) {
    this.trace = trace;
    this.needs = needs;
    this.least = least;
    this.greatest = greatest;
    this.sweep = sweep;
    this.joinsNext = joinsNext;
  }

  /** All consistent cuts of the run. */
  public static Order of(Trace trace) {
    Events events = trace.events();
    Messages messages = trace.messages();
    int[] first = new int[events.count() + 1];
    Arrays.setAll(first, messages::firstReceipt);
    int[] senders = new int[first[events.count()]];
    Arrays.setAll(senders, slot -> messages.sendEvent(messages.received(slot)));
    int[] sweep = new int[events.count()];
    Arrays.setAll(sweep, trace::eventAt);
    int[] empty = new int[events.processCount()];
    return new Order(
        trace, new Edges(first, senders), empty, events.fullCut(), sweep, new BitSet());
  }

  public Trace trace() {
    return trace;
  }

  public Events events() {
    return trace.events();
  }

  /** From each event to those it needs besides its predecessor. Either end may not be open. */
  public Edges needs() {
    return needs;
  }

  /** {@link #needs}, turned round. */
  public synchronized Edges neededBy() {
    if (neededBy == null) {
      neededBy = needs.reversed();
    }
    return neededBy;
  }

  public int[] least() {
    return least.clone();
  }

  public int[] greatest() {
    return greatest.clone();
  }

  public boolean isOpen(int event) {
    return !events().isIn(event, least) && events().isIn(event, greatest);
  }

  public int openCount() {
    return sweep.length;
  }

  /**
   * The open event at this rank of a topological order. A group's events are neighbours in it, and
   * each process's events ascend.
   */
  public int eventAt(int rank) {
    return sweep[rank];
  }

  /** Whether the least cut and the events up to this rank, itself included, make a cut. */
  public boolean endsGroup(int rank) {
    return !joinsNext.get(rank);
  }
}
