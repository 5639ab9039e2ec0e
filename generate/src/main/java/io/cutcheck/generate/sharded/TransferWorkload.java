package io.cutcheck.generate.sharded;

import io.cutcheck.generate.log.LogWriter;
import io.cutcheck.generate.log.SentMessage;
import io.cutcheck.generate.sharded.TwoPhaseCommit.Transaction;
import io.cutcheck.generate.simulation.BackgroundWorkload;
import io.cutcheck.generate.simulation.WeightedNodePicker;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/**
 * The background of the sharded store: overlapping transfers between shards of Zipf-distributed
 * load, safe handovers of leases, and duplicates that are ignored.
 */
final class TransferWorkload implements BackgroundWorkload {
  private static final int LARGEST_AMOUNT = 100;
  private static final double REFUSAL = .1;
  private static final double DUPLICATION = .05;

  /** A message's delay is at most so many events for each node; so is the gap between handovers. */
  private static final int LONGEST_DELAY = 8;

  private record Packet(long due, SentMessage message, Transaction txn)
      implements Comparable<Packet> {
    @Override
    public int compareTo(Packet other) {
      return Long.compare(due, other.due);
    }
  }

  private final LogWriter logs;
  private final ShardLayout layout;
  private final TwoPhaseCommit protocol;
  private final TimedLeases leases;
  private final SplittableRandom random;
  private final WeightedNodePicker shards;
  private final PriorityQueue<Packet> inFlight = new PriorityQueue<>();
  private int owedEvents;
  private int transactions;
  private int lastHandover;
  private SentMessage lastDelivered;

  TransferWorkload(
      LogWriter logs,
      ShardLayout layout,
      TwoPhaseCommit protocol,
      TimedLeases leases,
      SplittableRandom random) {
    this.logs = logs;
    this.layout = layout;
    this.protocol = protocol;
    this.leases = leases;
    this.random = random;
    shards = new WeightedNodePicker(layout.shards(), rank -> 1.0 / (rank + 1), random);
  }

  /** A transaction between two shards, which has not begun. */
  Transaction newTransaction(boolean refused) {
    int from = shards.draw();
    int to = (from + random.nextInt(1, layout.shards())) % layout.shards();
    return new Transaction(
        ++transactions,
        random.nextInt(layout.replicas(), layout.nodes()),
        leases.holder(from),
        leases.holder(to),
        random.nextInt(1, LARGEST_AMOUNT + 1),
        refused);
  }

  @Override
  public int committedEvents() {
    return logs.events() + owedEvents;
  }

  @Override
  public void runUntil(int events) {
    for (int room; (room = events - committedEvents()) > 0; ) {
      if (!inFlight.isEmpty() && inFlight.peek().due <= logs.events()) {
        deliver();
      } else if (room >= TimedLeases.HANDOVER_EVENTS
          && logs.events() - lastHandover > LONGEST_DELAY * layout.nodes()) {
        lastHandover = logs.events();
        leases.handOver(random.nextInt(layout.shards()), TimedLeases.SAFE_WAIT + random.nextInt(5));
      } else if (lastDelivered != null && random.nextDouble() < DUPLICATION) {
        logs.begin(lastDelivered.to()).receiveAgain(lastDelivered).label("duplicate").end();
      } else if (room >= protocol.events()) {
        Transaction txn = newTransaction(random.nextDouble() < REFUSAL);
        owedEvents += protocol.events() - 1;
        post(txn, protocol.begin(txn));
      } else {
        logs.begin(random.nextInt(layout.nodes())).label("tick").end();
      }
    }
  }

  @Override
  public void drain() {
    while (!inFlight.isEmpty()) {
      deliver();
    }
  }

  private void deliver() {
    Packet packet = inFlight.remove();
    owedEvents--;
    lastDelivered = packet.message;
    post(packet.txn, protocol.deliver(packet.txn, packet.message));
  }

  private void post(Transaction txn, List<SentMessage> messages) {
    for (SentMessage message : messages) {
      double delay = Math.min(2 * random.nextExponential(), LONGEST_DELAY) * layout.nodes();
      inFlight.add(new Packet(logs.events() + (long) delay, message, txn));
    }
  }
}
