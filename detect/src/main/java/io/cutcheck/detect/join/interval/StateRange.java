package io.cutcheck.detect.join.interval;

import io.cutcheck.detect.join.algebra.StateTerm;
import io.cutcheck.detect.order.CutBounds;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;

/** The process and the range of states that a {@link StateTerm} stands for at present. */
public final class StateRange {
  private final NameCursor cursor;
  private final StateTerm.Anchor anchor;
  private final int stepsBack;
  private final CutBounds bounds;
  private final Events events;
  private final Messages messages;
  private int process;
  private int from;
  private int to;

  public StateRange(StateTerm term, NameCursor cursor, CutBounds bounds, Trace trace) {
    this.cursor = cursor;
    this.anchor = term.anchor();
    this.stepsBack = term.stepsBack();
    this.bounds = bounds;
    this.events = trace.events();
    this.messages = trace.messages();
  }

  /** Reads the cursor. A lost message counts as received in state 0; no query can see that. */
  public void load() {
    int member = cursor.member();
    if (anchor == StateTerm.Anchor.ITSELF) {
      process = member;
      from = cursor.followsCut() ? bounds.low(member) : cursor.from();
      to = cursor.followsCut() ? bounds.high(member) : cursor.to();
    } else {
      boolean sender = anchor == StateTerm.Anchor.SENDER;
      int event = sender ? messages.sendEvent(member) : messages.receiveEvent(member);
      process = sender ? events.processOf(event) : messages.destination(member);
      from = event == Messages.LOST ? 0 : event - events.first(process) + 1;
      to = from;
    }
    if (stepsBack > 0) {
      from = Math.max(0, from - stepsBack);
      to = Math.max(0, to - stepsBack);
    }
  }

  public int process() {
    return process;
  }

  public int from() {
    return from;
  }

  public int to() {
    return to;
  }

  /** The state of the name itself at which this term first reaches the given state. */
  public int nameStateAt(int state) {
    return state == 0 ? 0 : state + stepsBack;
  }

  void proposeSplit(int state, int weight, SplitCandidates candidates) {
    candidates.propose(cursor.followsCut() ? null : cursor, process, nameStateAt(state), weight);
  }

  void proposeHalving(SplitCandidates candidates) {
    if (from < to) {
      proposeSplit((from + to + 1) >>> 1, to - from, candidates);
    }
  }
}
