package io.cutcheck.check.diagnosis;

import io.cutcheck.query.Schedule;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Timestamps;
import io.cutcheck.trace.Trace;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * The schedule that the clocks tell of: always the event with the least {@code ts} next, among
 * those whose messages have been sent. An event without a {@code ts} goes as soon as it can.
 */
final class TimestampOrder {
  private TimestampOrder() {}

  static Schedule of(Trace trace, Meter meter) {
    Events events = trace.events();
    Messages messages = trace.messages();
    int[] done = new int[events.processCount()];
    PriorityQueue<Integer> ready = new PriorityQueue<>(byTimestamp(trace.timestamps()));
    IntConsumer offerNext =
        process -> {
          int event = events.first(process) + done[process];
          if (done[process] < events.countOf(process) && hasItsMessages(trace, event, done)) {
            ready.add(event);
          }
        };
    IntStream.range(0, done.length).forEach(offerNext);
    Schedule.Builder schedule = new Schedule.Builder();
    while (!ready.isEmpty()) {
      int event = ready.remove();
      int process = events.processOf(event);
      if (events.isIn(event, done)) {
        continue; // two of its messages came from one event, and each offered it
      }
      done[process]++;
      schedule.run(process, 1);
      offerNext.accept(process);
      for (int message = messages.firstSent(event);
          message < messages.firstSent(event + 1);
          message++) {
        int receiver = messages.destination(message);
        if (messages.receiveEvent(message) == events.first(receiver) + done[receiver]) {
          offerNext.accept(receiver);
        }
      }
      meter.poll(30);
    }
    return schedule.build();
  }

  private static boolean hasItsMessages(Trace trace, int event, int[] done) {
    Messages messages = trace.messages();
    for (int slot = messages.firstReceipt(event); slot < messages.firstReceipt(event + 1); slot++) {
      if (!trace.events().isIn(messages.sendsReceived()[slot], done)) {
        return false;
      }
    }
    return true;
  }

  private static Comparator<Integer> byTimestamp(Timestamps times) {
    return (one, other) -> {
      int order =
          times.has(one) && times.has(other)
              ? times.compare(one, other)
              : Boolean.compare(times.has(one), times.has(other));
      return order != 0 ? order : Integer.compare(one, other);
    };
  }
}
