package io.cutcheck.detect.bind;

import io.cutcheck.detect.range.Range;
import io.cutcheck.query.Expr;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import java.util.function.IntToLongFunction;

/**
 * Something that a query can read of a message.
 *
 * @param values by message; a sender or receiver is given as its index
 * @param blocks gives the same with no call for each message; null if that is seldom needed
 * @param field null unless it is a field that the run has
 */
record MessageAttribute(
    IntToLongFunction values, BlockReader blocks, Field field, Range range, boolean namesProcess) {
  interface BlockReader {
    void read(int[] messages, int count, long[] found);
  }

  /** Tells any two messages apart. */
  static final MessageAttribute IDENTITY = upTo(Integer.MAX_VALUE, message -> message, false);

  static MessageAttribute of(Field field) {
    return field == null
        ? upTo(0, _ -> 0, false)
        : new MessageAttribute(
            field::valueOf,
            field::valuesOf,
            field,
            new Range(Math.min(0, field.least()), Math.max(0, field.greatest())),
            false);
  }

  static MessageAttribute of(Expr.Envelope part, Trace trace) {
    Messages all = trace.messages();
    Events events = trace.events();
    return switch (part) {
      case SRC -> upTo(events.processCount(), it -> events.processOf(all.sendEvent(it)), true);
      case DST ->
          upTo(events.processCount(), all::destination, true)
              .with(
                  (messages, count, found) -> {
                    for (int at = 0; at < count; at++) {
                      found[at] = all.destination(messages[at]);
                    }
                  });
      case LOST ->
          upTo(1, it -> all.receiveEvent(it) == Messages.LOST ? 1 : 0, false)
              .with(
                  (messages, count, found) -> {
                    for (int at = 0; at < count; at++) {
                      found[at] = all.receiveEvent(messages[at]) == Messages.LOST ? 1 : 0;
                    }
                  });
      case DELIVERIES -> upTo(all.duplicateCount() + 1, all::deliveries, false);
    };
  }

  private static MessageAttribute upTo(int most, IntToLongFunction values, boolean namesProcess) {
    return new MessageAttribute(values, null, null, new Range(0, most), namesProcess);
  }

  private MessageAttribute with(BlockReader reader) {
    return new MessageAttribute(values, reader, field, range, namesProcess);
  }

  long of(int message) {
    return values.applyAsLong(message);
  }

  /** How many values lie in its range. */
  double width() {
    return 1.0 + range.greatest() - range.least();
  }

  /** Gives each message's key one more digit, in the base of its {@link #width}. */
  void appendTo(long[] keys, int[] messages, int count, long[] scratch) {
    if (blocks != null) {
      blocks.read(messages, count, scratch);
    }
    long base = range.greatest() - range.least() + 1;
    for (int at = 0; at < count; at++) {
      keys[at] =
          keys[at] * base + (blocks != null ? scratch[at] : of(messages[at])) - range.least();
    }
  }
}
