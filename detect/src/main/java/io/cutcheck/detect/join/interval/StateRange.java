package io.cutcheck.detect.join.interval;

import io.cutcheck.detect.join.algebra.StateTerm;
import io.cutcheck.detect.join.column.Steps;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;

/** The process and the range of states that a {@link StateTerm} stands for in each row. */
public final class StateRange {
  private final NameSlot name;
  private final StateTerm.Anchor anchor;
  private final int stepsBack;
  private final Events events;
  private final Messages messages;

  /** Valid after {@link #load}. Where they can, they are the batch's own columns. */
  int[] process;

  int[] from;
  int[] to;

  public StateRange(StateTerm term, NameSlot name, Trace trace) {
    this.name = name;
    this.anchor = term.anchor();
    this.stepsBack = term.stepsBack();
    this.events = trace.events();
    this.messages = trace.messages();
    if (anchor != StateTerm.Anchor.ITSELF || stepsBack > 0) {
      process = new int[Batch.CAPACITY];
      from = new int[Batch.CAPACITY];
      to = isSingle() ? from : new int[Batch.CAPACITY];
    }
  }

  public boolean isSingle() {
    return anchor != StateTerm.Anchor.ITSELF || name.single();
  }

  void load(Batch batch) {
    int[] member = batch.column(name.slot());
    if (anchor == StateTerm.Anchor.SENDER) {
      loadSenders(member, batch.size());
    } else if (anchor == StateTerm.Anchor.RECEIVER) {
      loadReceivers(member, batch.size());
    } else if (stepsBack == 0) {
      process = member;
      from = batch.column(name.slot() + 1);
      to = batch.column(name.slot() + 2);
    } else {
      process = member;
      stepBack(batch.column(name.slot() + 1), from, batch.size());
      stepBack(batch.column(name.slot() + 2), to, batch.size());
    }
  }

  private void loadSenders(int[] message, int size) {
    for (int row = 0; row < size; row++) {
      int event = messages.sendEvent(message[row]);
      process[row] = events.processOf(event);
      from[row] = Math.max(0, event - events.first(process[row]) + 1 - stepsBack);
    }
  }

  /** A lost message counts as received in state 0; no query can see that. */
  private void loadReceivers(int[] message, int size) {
    for (int row = 0; row < size; row++) {
      int event = messages.receiveEvent(message[row]);
      process[row] = messages.destination(message[row]);
      from[row] = Math.max(0, event - events.first(process[row]) + 1 - stepsBack);
    }
  }

  private void stepBack(int[] states, int[] earlier, int size) {
    for (int row = 0; row < size; row++) {
      earlier[row] = Math.max(0, states[row] - stepsBack);
    }
  }

  /** Proposes to split a row at the steps after the first, up to the last. */
  void proposeSteps(int row, Steps steps, int first, int last, int origin, Splits splits) {
    if (splits.level() == name.level()) {
      int slot = name.followsCut() ? Split.OF_CUT : name.slot();
      int count = last - first;
      splits.propose(
          row, new Split(slot, process[row], steps, first + 1, count, stepsBack - origin, count));
    } else if (splits.level() > name.level() && !name.followsCut()) {
      splits.noteOuterChanges(row, last - first);
    }
  }

  void proposeEveryState(int[] rows, int count, Splits splits) {
    for (int i = 0; i < count; i++) {
      proposeSteps(rows[i], null, from[rows[i]], to[rows[i]], 0, splits);
    }
  }
}
