package io.cutcheck.trace.linking;

import io.cutcheck.trace.Events;
import io.cutcheck.trace.LineNumbers;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.ParallelTasks;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.partial.IdPartitions;
import io.cutcheck.trace.partial.MessageIds;
import io.cutcheck.trace.partial.PartialTrace;
import io.cutcheck.trace.partial.PartialTrace.Deliveries;
import io.cutcheck.trace.primitives.PrefixSums;
import io.cutcheck.trace.primitives.SlabAllocator.Block;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Links each receipt to its send, in three steps that each run in parallel: lays out the sends,
 * joins the ids, and checks every delivery against the message that it names.
 */
public final class MessageLinker {
  private final List<PartialTrace> parts;
  private final Events events;
  private final LinkProblems problems;

  // By part, with the total at the end.
  private final int[] firstMessage;
  private final int[] firstSlot;
  private final int[] firstRedelivery;

  private final int[] firstSent;
  private final int[] sendEvents;
  private final int[] receiveEvents;
  private final char[] destinations;
  private final int[] firstReceipt;
  private final int[] receipts;
  private final int[] sendsReceived;
  private final int[] redelivered;
  private final long[] redeliveries;

  public MessageLinker(List<PartialTrace> parts, Events events, LineNumbers lineNumbers) {
    this.parts = parts;
    this.events = events;
    firstMessage = PrefixSums.of(parts, part -> part.routes.size());
    firstSlot = PrefixSums.of(parts, part -> part.receipts.ids().size());
    firstRedelivery = PrefixSums.of(parts, part -> part.redeliveries.ids().size());
    firstSent = new int[events.count() + 1];
    sendEvents = new int[firstMessage[parts.size()]];
    receiveEvents = new int[sendEvents.length];
    destinations = new char[sendEvents.length];
    firstReceipt = new int[events.count() + 1];
    receipts = new int[firstSlot[parts.size()]];
    sendsReceived = new int[receipts.length];
    redelivered = new int[firstRedelivery[parts.size()]];
    redeliveries = new long[redelivered.length];
    problems = new LinkProblems(lineNumbers, parts.getFirst().processes);
  }

  public Messages link(ParallelTasks tasks) throws RejectedRun {
    var layingOut = new ArrayList<Runnable>();

    var checking = new ArrayList<Runnable>();
    for (int index = 0; index < parts.size(); index++) {
      int part = index;
      layingOut.add(() -> layOutSends(part));
      checking.add(() -> checkDeliveries(part));
    }
    tasks.run(layingOut);
    join(tasks);
    tasks.run(checking);
    problems.throwIfAny();
    return new Messages(
        firstSent,
        sendEvents,
        receiveEvents,
        destinations,
        firstReceipt,
        receipts,
        sendsReceived,
        redeliveries);
  }

  private void layOutSends(int part) {
    parts
        .get(part)
        .routes
        .read(
            firstMessage[part],
            firstEvent(part),
            (message, senders, to, count) -> {
              System.arraycopy(senders, 0, sendEvents, message, count);
              for (int i = 0; i < count; i++) {
                destinations[message + i] = (char) to[i];
                firstSent[senders[i] + 1]++;
              }
            });
    accumulate(firstSent, part, firstMessage[part]);
    Arrays.fill(receiveEvents, firstMessage[part], firstMessage[part + 1], Messages.LOST);
  }

  /** Turns the counts of the part's events into running totals. */
  private void accumulate(int[] counts, int part, int before) {
    int first = firstEvent(part) + 1;
    PrefixSums.accumulate(counts, first, first + parts.get(part).event(), before);
  }

  private void join(ParallelTasks tasks) {
    CounterJoin byCounter = CounterJoin.of(parts, firstMessage);
    var byPart = new ArrayList<Runnable>();
    for (int index = 0; index < parts.size(); index++) {
      int number = index;
      PartialTrace part = parts.get(index);
      byPart.add(
          () -> {
            if (byCounter == null) {
              part.ids().forEach(MessageIds::spelledOut);
            } else {
              byCounter.probe(number, part.receipts.ids(), receipts, firstSlot[number]);
              byCounter.probe(
                  number, part.redeliveries.ids(), redelivered, firstRedelivery[number]);
            }
          });
    }
    tasks.run(byPart);
    if (byCounter == null) {
      var nextPartition = new AtomicInteger();
      tasks.run(Collections.nCopies(tasks.threads(), () -> joinByHash(nextPartition)));
    }
  }

  private void joinByHash(AtomicInteger nextPartition) {
    var join = new IdHashJoin();
    for (int partition; (partition = nextPartition.getAndIncrement()) < IdPartitions.PARTITIONS; ) {
      join.clear();
      for (int part = 0; part < parts.size(); part++) {
        for (Block block : parts.get(part).sentIds.spelledOut().partition(partition)) {
          join.addSends(block, firstMessage[part]);
        }
      }
      join.index(this::sentTwice);
      for (int part = 0; part < parts.size(); part++) {
        for (Block block : parts.get(part).receipts.ids().spelledOut().partition(partition)) {
          join.probe(block, receipts, firstSlot[part]);
        }
        for (Block block : parts.get(part).redeliveries.ids().spelledOut().partition(partition)) {
          join.probe(block, redelivered, firstRedelivery[part]);
        }
      }
    }
  }

  private void sentTwice(int message, int earlier) {
    int part = 0;
    while (firstMessage[part + 1] <= message) {
      part++;
    }
    var id = new LinkProblems.Id(parts.get(part).sentIds, message - firstMessage[part]);
    problems.sentTwice(sendEvents[message], id, sendEvents[earlier]);
  }

  /**
   * Only a message's destination writes or reads its receive event, so parts can't disturb each
   * other.
   */
  private void checkDeliveries(int part) {
    Deliveries first = parts.get(part).receipts;
    first
        .events()
        .read(
            0,
            firstEvent(part),
            (number, receivers, _, count) -> {
              for (int i = 0; i < count; i++) {
                receive(receivers[i], firstSlot[part] + number + i, first, number + i);
              }
            });
    accumulate(firstReceipt, part, firstSlot[part]);
    Deliveries again = parts.get(part).redeliveries;
    again
        .events()
        .read(
            0,
            firstEvent(part),
            (number, receivers, _, count) -> {
              for (int i = 0; i < count; i++) {
                receiveAgain(receivers[i], firstRedelivery[part] + number + i, again, number + i);
              }
            });
  }

  private void receiveAgain(int event, int slot, Deliveries deliveries, int number) {
    int message = redelivered[slot];
    redeliveries[slot] = (long) message << 32 | event;
    if (!isFor(message, event)
        || receiveEvents[message] == Messages.LOST
        || receiveEvents[message] >= event) {
      problems.neverReceivedBefore(event, new LinkProblems.Id(deliveries.ids(), number));
    }
  }

  private void receive(int event, int slot, Deliveries deliveries, int number) {
    int message = receipts[slot];
    firstReceipt[event + 1]++;
    if (isFor(message, event) && receiveEvents[message] == Messages.LOST) {
      receiveEvents[message] = event;
      sendsReceived[slot] = sendEvents[message];
    } else {
      refuse(event, message, new LinkProblems.Id(deliveries.ids(), number));
    }
  }

  private void refuse(int event, int message, LinkProblems.Id id) {
    if (message == IdHashJoin.UNMATCHED) {
      problems.neverSent(event, id);
    } else if (!isFor(message, event)) {
      problems.sentElsewhere(event, id, sendEvents[message], destinations[message]);
    } else {
      problems.receivedTwice(event, id, receiveEvents[message]);
    }
  }

  private boolean isFor(int message, int event) {
    return message != IdHashJoin.UNMATCHED && destinations[message] == events.processOf(event);
  }

  private int firstEvent(int part) {
    return parts.get(part).firstEvent;
  }
}
