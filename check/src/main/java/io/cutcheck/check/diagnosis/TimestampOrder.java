package io.cutcheck.check.diagnosis;

import io.cutcheck.query.Schedule;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Timestamps;
import io.cutcheck.trace.Trace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * A schedule that the clocks allow: always the event with the least {@code ts} next, among those
 * whose messages have been sent. Ties go by the processes' names, and an event without a {@code ts}
 * goes as soon as it can. Those choices are arbitrary, so only some of its cuts say what happened.
 *
 * @param certain the sizes of its cuts that every such schedule has
 */
record TimestampOrder(Schedule schedule, BitSet certain) {
  /** Whether the clocks allow no other schedule. */
  boolean isTheOnlyOne() {
    return certain.cardinality() == certain.length();
  }

  static TimestampOrder of(Trace trace, Meter meter) {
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
    IntArrayList taken = new IntArrayList();
    while (!ready.isEmpty()) {
      int event = ready.remove();
      int process = events.processOf(event);
      if (events.isIn(event, done)) {
        continue; // two of its messages came from one event, and each offered it
      }
      done[process]++;
      schedule.run(process, 1);
      taken.add(event);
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
    return new TimestampOrder(schedule.build(), certainSizes(trace, taken));
  }

  /** The cuts between two times, and those within a time at which only one process acts. */
  private static BitSet certainSizes(Trace trace, IntArrayList order) {
    Timestamps times = trace.timestamps();
    BitSet certain = new BitSet();
    certain.set(0);
    certain.set(order.size());
    if (order.intStream().allMatch(times::has)) {
      for (int start = 0, end; start < order.size(); start = end) {
        int first = order.getInt(start);
        boolean alone = true;
        for (end = start;
            end < order.size() && times.compare(order.getInt(end), first) <= 0;
            end++) {
          alone &= trace.events().processOf(order.getInt(end)) == trace.events().processOf(first);
        }
        certain.set(alone ? start : end, end + 1);
      }
    }
    return certain;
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
