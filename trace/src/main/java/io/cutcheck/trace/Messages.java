package io.cutcheck.trace;

import io.cutcheck.trace.primitives.ArrayHasher;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The messages of a run, numbered from 0 in the order of their send events. Event {@code e} sends
 * messages {@code firstSent(e)} up to {@code firstSent(e + 1)}, and receives those in the slots
 * {@code firstReceipt(e)} up to {@code firstReceipt(e + 1)}.
 */
public final class Messages {
  /** The receive event of a message that is never received. */
  public static final int LOST = -1;

  private final int[] firstSent;
  private final int[] sendEvents;
  private final int[] receiveEvents;
  private final char[] destinations;
  private final int[] firstReceipt;
  private final int[] receipts;
  private final int[] sendsReceived;

  /** For each {@code recv_again}, its message in the high half and its event in the low; sorted. */
  private final long[] redeliveries;

  private final BitSet redelivered = new BitSet();

  public Messages(
      int[] firstSent,
      int[] sendEvents,
      int[] receiveEvents,
      char[] destinations,
      int[] firstReceipt,
      int[] receipts,
      int[] sendsReceived,
      long[] redeliveries) {
    this.firstSent = firstSent;
    this.sendEvents = sendEvents;
    this.receiveEvents = receiveEvents;
    this.destinations = destinations;
    this.firstReceipt = firstReceipt;
    this.receipts = receipts;
    this.sendsReceived = sendsReceived;
    this.redeliveries = redeliveries;
    Arrays.sort(redeliveries);
    for (long redelivery : redeliveries) {
      redelivered.set((int) (redelivery >>> 32));
    }
  }

  /** These messages in a run that has further events, which send and receive nothing. */
  Messages withEventCount(int events) {
    return new Messages(
        extended(firstSent, events + 1),
        sendEvents,
        receiveEvents,
        destinations,
        extended(firstReceipt, events + 1),
        receipts,
        sendsReceived,
        redeliveries.clone());
  }

  private static int[] extended(int[] totals, int length) {
    int[] longer = Arrays.copyOf(totals, length);
    Arrays.fill(longer, totals.length, length, totals[totals.length - 1]);
    return longer;
  }

  public int count() {
    return sendEvents.length;
  }

  public int sendEvent(int message) {
    return sendEvents[message];
  }

  /** The event that receives the message, or {@link #LOST}. */
  public int receiveEvent(int message) {
    return receiveEvents[message];
  }

  /** The process that the message is addressed to. */
  public int destination(int message) {
    return destinations[message];
  }

  public int firstSent(int event) {
    return firstSent[event];
  }

  public int firstReceipt(int event) {
    return firstReceipt[event];
  }

  /** {@link #firstReceipt} of every event, and of the one after the last. Shared: only read it. */
  public int[] firstReceipts() {
    return firstReceipt;
  }

  /** By receipt slot, the event that sent the message. Shared: only read it. */
  public int[] sendsReceived() {
    return sendsReceived;
  }

  /** The message in a receipt slot. */
  public int received(int slot) {
    return receipts[slot];
  }

  public IntStream sentBy(int event) {
    return IntStream.range(firstSent[event], firstSent[event + 1]);
  }

  public IntStream receivedBy(int event) {
    return Arrays.stream(receipts, firstReceipt[event], firstReceipt[event + 1]);
  }

  /** How often the run delivers the message, in {@code recv} and {@code recv_again}. */
  public int deliveries(int message) {
    if (redelivered.get(message)) {
      return 1 + duplicatesBefore(message + 1) - duplicatesBefore(message);
    }
    return receiveEvents[message] == LOST ? 0 : 1;
  }

  /** How many deliveries the whole run has in {@code recv_again}. */
  public int duplicateCount() {
    return redeliveries.length;
  }

  /** How many of those are of earlier messages. No event has the number that is searched for. */
  private int duplicatesBefore(int message) {
    return -Arrays.binarySearch(redeliveries, ((long) message << 32) - 1) - 1;
  }

  /** The messages in the event's {@code recv_again}, by a scan of all the run's duplicates. */
  public int[] redeliveredBy(int event) {
    return Arrays.stream(redeliveries)
        .filter(redelivery -> (int) redelivery == event)
        .mapToInt(redelivery -> (int) (redelivery >>> 32))
        .toArray();
  }

  long memoryBytes() {
    return 18L * count() + 8L * redeliveries.length;
  }

  void addTo(ArrayHasher hash) {
    hash.add(sendEvents);
    hash.add(receiveEvents);
    hash.add(destinations);
    hash.add(redeliveries);
  }
}
