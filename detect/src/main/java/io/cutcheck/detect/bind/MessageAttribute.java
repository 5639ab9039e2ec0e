package io.cutcheck.detect.bind;

import io.cutcheck.query.Expr;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Something that a query can read of a message: a field, or else a part of its envelope. */
record MessageAttribute(String field, Expr.Envelope part) {
  /** The values for these messages, which ascend. A sender or receiver is given as its index. */
  long[] valuesOf(Trace trace, int[] messages) {
    Field column = field == null ? null : trace.fields().get(field);
    if (column == null || messages.length < column.size() / 32) {
      return oneByOne(trace, messages);
    }
    return messages.length == trace.messages().count()
        ? spread(column, messages.length)
        : merged(column, messages);
  }

  private long[] oneByOne(Trace trace, int[] messages) {
    long[] values = new long[messages.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = valueOf(trace, messages[i]);
    }
    return values;
  }

  private static long[] spread(Field column, int messageCount) {
    long[] values = new long[messageCount];
    for (int entry = 0; entry < column.size(); entry++) {
      values[column.message(entry)] = column.value(entry);
    }
    return values;
  }

  private static long[] merged(Field column, int[] messages) {
    long[] values = new long[messages.length];
    for (int i = 0, entry = 0; i < messages.length && entry < column.size(); ) {
      int carrier = column.message(entry);
      int message = messages[i];
      values[i] = carrier == message ? column.value(entry) : 0;
      i += message <= carrier ? 1 : 0;
      entry += carrier <= message ? 1 : 0;
    }
    return values;
  }

  /** Those of the messages that have this value. */
  int[] select(Trace trace, int[] messages, long value) {
    Field column = field == null ? null : trace.fields().get(field);
    if (part == Expr.Envelope.SRC && value >= 0) {
      return Arrays.copyOfRange(
          messages,
          firstFrom((int) value, trace, messages),
          firstFrom((int) value + 1, trace, messages));
    }
    if (column == null) {
      return selectOneByOne(trace, messages, value);
    }
    if (messages.length == trace.messages().count() && value != 0) {
      return carriers(column, value);
    }
    long[] values = valuesOf(trace, messages);
    IntArrayList selected = new IntArrayList();
    for (int i = 0; i < messages.length; i++) {
      if (values[i] == value) {
        selected.add(messages[i]);
      }
    }
    return selected.toIntArray();
  }

  /** Messages are numbered sender by sender. */
  private static int firstFrom(int sender, Trace trace, int[] messages) {
    int place =
        Arrays.binarySearch(messages, trace.messages().firstSent(trace.events().first(sender)));
    return place >= 0 ? place : -place - 1;
  }

  private int[] selectOneByOne(Trace trace, int[] messages, long value) {
    IntArrayList selected = new IntArrayList();
    for (int message : messages) {
      if (valueOf(trace, message) == value) {
        selected.add(message);
      }
    }
    return selected.toIntArray();
  }

  private static int[] carriers(Field column, long value) {
    IntArrayList selected = new IntArrayList();
    for (int entry = 0; entry < column.size(); entry++) {
      if (column.value(entry) == value) {
        selected.add(column.message(entry));
      }
    }
    return selected.toIntArray();
  }

  long valueOf(Trace trace, int message) {
    if (field != null) {
      Field column = trace.fields().get(field);
      return column == null ? 0 : column.valueOf(message);
    }
    return switch (part) {
      case SRC -> trace.events().processOf(trace.messages().sendEvent(message));
      case DST -> trace.messages().destination(message);
      case LOST -> trace.messages().receiveEvent(message) == Messages.LOST ? 1 : 0;
      case DELIVERIES -> trace.messages().deliveries(message);
    };
  }

  boolean namesProcess() {
    return part == Expr.Envelope.SRC || part == Expr.Envelope.DST;
  }
}
