package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.interval.NameCursor;
import io.cutcheck.detect.join.interval.ScalarNode;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/** A row for each message. */
final class MessageTable extends RowTable {
  private final Events events;
  private final Messages messages;
  private final IntArrayList rows = new IntArrayList();

  MessageTable(JoinContext context, BoundName name, List<Scalar> conditions) {
    super(context, name);
    this.events = context.trace().events();
    this.messages = context.trace().messages();
    Scalar own = Scalars.and(conditions.stream().filter(this::guarantees).toList());
    ScalarCompiler compiler = ScalarCompiler.forRows(context, name);
    NameCursor cursor = compiler.cursorOf(name);
    ScalarNode filter = compiler.compile(own);
    int cost = ScalarCompiler.costOf(List.of(own));
    for (int process : name.processes()) {
      int first = events.first(process);
      int end = messages.firstSent(first + context.bounds().baseHigh(process));
      for (int message = messages.firstSent(first); message < end; message++) {
        if (canBeInDomain(message)) {
          cursor.moveTo(message);
          filter.evaluate();
          if (filter.isTrue()) {
            rows.add(message);
          }
        }
        context.steps().charge(cost);
      }
    }
  }

  private boolean canBeInDomain(int message) {
    if (name.sort() == BoundName.Sort.SENT_MESSAGE) {
      return true;
    }
    boolean inFlight = name.sort() == BoundName.Sort.IN_FLIGHT_MESSAGE;
    int receive = messages.receiveEvent(message);
    if (receive == Messages.LOST) {
      return inFlight;
    }
    int process = messages.destination(message);
    int state = receive - events.first(process) + 1;
    return inFlight
        ? state > context.bounds().baseLow(process)
        : state <= context.bounds().baseHigh(process);
  }

  @Override
  int size() {
    return rows.size();
  }

  @Override
  boolean canIndex(Scalar scalar) {
    return Scalars.readsOnly(scalar, name);
  }

  @Override
  boolean guarantees(Scalar condition) {
    return Scalars.readsOnly(condition, name);
  }

  @Override
  void moveTo(int row, NameCursor cursor) {
    cursor.moveTo(rows.getInt(row));
  }

  @Override
  boolean assume(int row) {
    int opening = openingEvent(row);
    int process = events.processOf(opening);
    if (!context.bounds().assume(process, opening - events.first(process) + 1, Integer.MAX_VALUE)) {
      return false;
    }
    int closing = closingEvent(row);
    process = messages.destination(rows.getInt(row));
    return closing < 0 || context.bounds().assume(process, 0, closing - events.first(process));
  }

  @Override
  int openingEvent(int row) {
    int message = rows.getInt(row);
    return name.sort() == BoundName.Sort.RECEIVED_MESSAGE
        ? messages.receiveEvent(message)
        : messages.sendEvent(message);
  }

  @Override
  int closingEvent(int row) {
    return name.sort() == BoundName.Sort.IN_FLIGHT_MESSAGE
        ? messages.receiveEvent(rows.getInt(row))
        : -1;
  }
}
