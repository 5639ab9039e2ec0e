package io.cutcheck.trace;

import static io.cutcheck.trace.IdPartitions.WIDTH;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Matches receipts with sends by id: a hash join, one cache-sized partition at a time. */
final class MessageLinker {
  private final PartialTrace partial;
  private final Events events;
  private final LineNumbers lineNumbers;
  private final int[] sendEvents;
  private final int[] receiveEvents;
  private final char[] destinations;
  private final int[] receipts;

  /** Messages with the events that receive them again. */
  private final LongBlockList redeliveries = new LongBlockList();

  // The earliest problems of each kind, by payload, so that the partitions' order does not show.
  private final TreeMap<Long, Problem> badSends = new TreeMap<>();
  private final TreeMap<Long, Problem> badReceipts = new TreeMap<>();
  private final TreeMap<Long, Problem> badRepeats = new TreeMap<>();

  /** The current partition's sends, and an open-addressing table of their places plus one. */
  private long[] sends = {};

  private int[] slots = {};

  MessageLinker(PartialTrace partial, Events events, LineNumbers lineNumbers) {
    this.partial = partial;
    this.events = events;
    this.lineNumbers = lineNumbers;
    int count = partial.routes.size();
    sendEvents = new int[count];
    receiveEvents = new int[count];
    destinations = new char[count];
    receipts = new int[partial.receiptCount()];
    long[] wide = new long[count];
    partial.routes.drainPairs(sendEvents, wide);
    narrow(wide, destinations);
  }

  Messages link() throws RejectedRun {
    Arrays.fill(receiveEvents, Messages.LOST);
    long[] mentions = {};
    for (int partition = 0; partition < IdPartitions.PARTITIONS; partition++) {
      index(partial.sends.partition(partition));
      LongBlockList firstReceipts = partial.receipts.partition(partition);
      mentions = firstReceipts.drainInto(mentions);
      receive(mentions, firstReceipts.size());
      repeat(partial.repeats.partition(partition).drain());
    }
    // With an id sent twice, or a receipt refused, the later checks could blame the innocent.
    RejectedRun.throwIfAny(new ArrayList<>(badSends.values()));
    RejectedRun.throwIfAny(new ArrayList<>(badReceipts.values()));
    RejectedRun.throwIfAny(new ArrayList<>(badRepeats.values()));
    return new Messages(
        events.count(), sendEvents, receiveEvents, destinations, receipts, redeliveries.drain());
  }

  private static void narrow(long[] wide, char[] narrow) {
    for (int i = 0; i < wide.length; i++) {
      narrow[i] = (char) wide[i];
    }
  }

  private void index(LongBlockList partition) {
    int end = partition.size();
    sends = partition.drainInto(sends);
    if (slots.length <= end) {
      slots = new int[Integer.highestOneBit(end + 1) * 2];
    } else {
      Arrays.fill(slots, 0);
    }
    for (int at = 0; at < end; at += WIDTH) {
      int slot = slotOf(sends[at], sends[at + 1]);
      if (slots[slot] == 0) {
        slots[slot] = at + 1;
      } else {
        sentTwice(at, (int) sends[slots[slot] + 1]);
      }
    }
  }

  /** The slot that holds the id, or the empty one where it belongs. */
  private int slotOf(long head, long tail) {
    int mask = slots.length - 1;
    for (int slot = (int) (MessageIds.hash(head, tail) >>> 28) & mask; ; slot = slot + 1 & mask) {
      int at = slots[slot] - 1;
      if (at < 0 || sends[at] == head && partial.ids.same(sends[at + 1], tail)) {
        return slot;
      }
    }
  }

  /** The message with the mention's id, or -1. */
  private int messageOf(long[] mentions, int at) {
    int found = slots[slotOf(mentions[at], mentions[at + 1])];
    return found == 0 ? -1 : (int) sends[found + 1];
  }

  private void receive(long[] mentions, int end) {
    for (int at = 0; at < end; at += WIDTH) {
      int message = messageOf(mentions, at);
      int event = eventOf(mentions, at);
      if (message >= 0
          && isDestination(message, event)
          && receiveEvents[message] == Messages.LOST) {
        receiveEvents[message] = event;
        receipts[(int) mentions[at + 2]] = message;
      } else {
        refuse(mentions, at, message);
      }
    }
  }

  private void repeat(long[] mentions) {
    for (int at = 0; at < mentions.length; at += WIDTH) {
      int message = messageOf(mentions, at);
      int event = eventOf(mentions, at);
      if (message < 0
          || !isDestination(message, event)
          || receiveEvents[message] == Messages.LOST
          || receiveEvents[message] >= event) {
        report(
            badRepeats,
            mentions,
            at,
            Problem.Code.UNMATCHED_RECEIVE,
            "receives ",
            () -> " again, which no earlier event of this process received");
      } else {
        redeliveries.add(message, event);
      }
    }
  }

  private boolean isDestination(int message, int event) {
    return event >= events.first(destinations[message])
        && event < events.first(destinations[message] + 1);
  }

  private void sentTwice(int at, int first) {
    report(
        badSends,
        sends,
        at,
        Problem.Code.DUPLICATE_SEND,
        "sends ",
        () -> ", which is also sent at " + placeOf(sendEvents[first]));
  }

  private void refuse(long[] mentions, int at, int message) {
    if (message < 0) {
      report(
          badReceipts,
          mentions,
          at,
          Problem.Code.UNMATCHED_RECEIVE,
          "receives ",
          () -> ", which no process sends");
    } else if (!isDestination(message, eventOf(mentions, at))) {
      report(
          badReceipts,
          mentions,
          at,
          Problem.Code.WRONG_RECEIVER,
          "receives ",
          () ->
              ", which "
                  + placeOf(sendEvents[message])
                  + " sends to "
                  + partial.processes.get(destinations[message]));
    } else {
      report(
          badReceipts,
          mentions,
          at,
          Problem.Code.DUPLICATE_RECEIVE,
          "receives ",
          () ->
              ", as "
                  + placeOf(receiveEvents[message])
                  + " already does; log a duplicate delivery as \"recv_again\"");
    }
  }

  private void report(
      TreeMap<Long, Problem> earliest,
      long[] mentions,
      int at,
      Problem.Code code,
      String verb,
      Supplier<String> why) {
    if (earliest.size() == Problem.MOST) {
      if (mentions[at + 2] > earliest.lastKey()) {
        return;
      }
      earliest.pollLastEntry();
    }
    int event = eventOf(mentions, at);
    String message = verb + partial.ids.quoted(mentions[at], mentions[at + 1]) + why.get();
    earliest.put(
        mentions[at + 2],
        new Problem(
            code, message, lineNumbers.fileOf(events.processOf(event)), lineNumbers.lineOf(event)));
  }

  private static int eventOf(long[] mentions, int at) {
    return (int) (mentions[at + 2] >>> 32);
  }

  private String placeOf(int event) {
    return lineNumbers.fileOf(events.processOf(event)) + ":" + lineNumbers.lineOf(event);
  }
}
