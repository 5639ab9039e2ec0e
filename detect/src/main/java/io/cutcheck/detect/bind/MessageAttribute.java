package io.cutcheck.detect.bind;

import io.cutcheck.query.Expr;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * Something that a query can read of a message.
 *
 * @param values by message; a sender or receiver is given as its index
 */
record MessageAttribute(IntToLongFunction values, boolean namesProcess) {
  /** Tells any two messages apart. */
  static final MessageAttribute IDENTITY = new MessageAttribute(message -> message, false);

  static MessageAttribute of(Field field) {
    return new MessageAttribute(field == null ? _ -> 0 : field::valueOf, false);
  }

  static MessageAttribute of(Expr.Envelope part, Trace trace) {
    Messages all = trace.messages();
    Events events = trace.events();
    return switch (part) {
      case SRC -> new MessageAttribute(it -> events.processOf(all.sendEvent(it)), true);
      case DST -> new MessageAttribute(all::destination, true);
      case LOST -> new MessageAttribute(it -> all.receiveEvent(it) == Messages.LOST ? 1 : 0, false);
      case DELIVERIES -> new MessageAttribute(all::deliveries, false);
    };
  }

  long of(int message) {
    return values.applyAsLong(message);
  }

  /** Those of the messages that have this value. The array is used up. */
  int[] select(int[] messages, long value) {
    int count = 0;
    for (int message : messages) {
      long difference = of(message) ^ value;
      messages[count] = message;
      count += (int) (~(difference | -difference) >>> 63); // no branch to mispredict
    }
    return Arrays.copyOf(messages, count);
  }
}
