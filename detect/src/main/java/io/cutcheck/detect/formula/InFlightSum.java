package io.cutcheck.detect.formula;

import io.cutcheck.detect.range.Range;
import io.cutcheck.query.Relation;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import java.util.BitSet;

/** The total weight of those of some messages that are in flight. No weight is 0. */
public final class InFlightSum implements Term {
  private final int[] messages;
  private final long[] weights;
  private final Range range;
  private final long lightest;

  /** Takes the arrays over. No message may occur twice. */
  public InFlightSum(int[] messages, long[] weights) {

    this.messages = messages;
    this.weights = weights;
    long least = 0;
    long greatest = 0;
    long smallest = Long.MAX_VALUE;

    for (long weight : weights) {

      smallest = Math.min(smallest, weight);
      least += Math.min(weight, 0);
      greatest += Math.max(weight, 0);
    }
    this.lightest = smallest;

    this.range = new Range(least, greatest);
  }

  public int size() {
    return messages.length;
  }

  public int message(int entry) {
    return messages[entry];
  }

  public long weight(int entry) {
    return weights[entry];
  }

  /** Adds the senders of the messages, and the receivers of those that are not lost. */
  public void addEndpoints(Trace trace, BitSet processes) {
    Messages all = trace.messages();
    Events events = trace.events();
    int lastReceiver = -1;
    // The messages of the last sender.
    int start = 0;
    int end = 0;
    for (int message : messages) {
      if (message < start || message >= end) {
        int sender = events.processOf(all.sendEvent(message));
        processes.set(sender);
        start = all.firstSent(events.first(sender));
        end = all.firstSent(events.first(sender + 1));
      }
      if (all.destination(message) != lastReceiver && all.receiveEvent(message) != Messages.LOST) {
        lastReceiver = all.destination(message);
        processes.set(lastReceiver);
      }
    }
  }

  public long lightest() {
    return lightest;
  }

  /** The messages of which the formula says that one is in flight, or null if it says otherwise. */
  public static InFlightSum someIn(Formula formula) {
    return tested(formula, Relation.AT_LEAST);
  }

  /** The messages of which the formula says that none is in flight, or null. */
  public static InFlightSum noneIn(Formula formula) {
    return tested(formula, Relation.LESS);
  }

  private static InFlightSum tested(Formula formula, Relation wanted) {
    return formula
                instanceof
                Formula.Compare(Relation relation, InFlightSum flight, Term.Constant bound)
            && relation == wanted
            && bound.value() == 1
            && flight.lightest > 0
        ? flight
        : null;
  }

  public Range range() {
    return range;
  }
}
