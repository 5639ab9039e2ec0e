package io.cutcheck.generate.payments;

import io.cutcheck.generate.Shape;
import io.cutcheck.generate.log.LogWriter;
import io.cutcheck.generate.log.SentMessage;
import io.cutcheck.generate.log.SentMessage.Kind;
import io.cutcheck.generate.simulation.BackgroundWorkload;
import io.cutcheck.generate.simulation.WeightedNodePicker;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The background between scenarios: random work and faults that break no invariant. */
final class BackgroundTraffic implements BackgroundWorkload {
  /** At most so many pings that will arrive are ever on their way to node 1. */
  static final int INBOX_PINGS = 64;

  private static final int WATCHED = 1;
  private static final int LARGEST_PAYMENT = 100;
  private static final double PING_LOSS = .01;
  private static final double DUPLICATION = .002;

  private final LogWriter logs;
  private final ClusterLayout layout;
  private final Shape shape;
  private final Accounts accounts;
  private final NodeLoad load;
  private final LeaseHandover lease;
  private final SplittableRandom random;
  private final TokenBudget inbox;
  private final BackgroundNetwork network;
  private final WeightedNodePicker picker;
  private SentMessage lastDelivered;

  BackgroundTraffic(
      LogWriter logs,
      ClusterLayout layout,
      Shape shape,
      Accounts accounts,
      NodeLoad load,
      LeaseHandover lease,
      SplittableRandom random) {
    this.logs = logs;
    this.layout = layout;
    this.shape = shape;
    this.accounts = accounts;
    this.load = load;
    this.lease = lease;
    this.random = random;
    int nodes = layout.nodes();
    inbox = new TokenBudget(nodes, _ -> 0, _ -> INBOX_PINGS);
    List<TokenBudget> carried = new ArrayList<>();
    // Nothing arrives during a flood, so tokens that rode off would leave every node without.
    if (shape != Shape.FLOOD) {
      carried.addAll(accounts.budgets());
      carried.addAll(load.budgets());
      carried.add(inbox);
    }
    network =
        new BackgroundNetwork(
            carried, shape == Shape.FLOOD ? Integer.MAX_VALUE : 2.0 * nodes, random);
    picker =
        new WeightedNodePicker(
            nodes,
            rank ->
                switch (shape) {
                  case LOPSIDED -> rank == 0 ? 99.0 * nodes : 1;
                  case FLOOD -> 1;
                  default -> 1.0 / (rank + 1);
                },
            random);
  }

  @Override
  public int committedEvents() {
    return logs.events() + network.size();
  }

  /** The first event is a payment, so that every run has the fields that the suite asks about. */
  void open(boolean arrives) {
    logs.begin(ClusterLayout.LEADER);
    SentMessage payment = accounts.pay(WATCHED, 1);
    if (arrives) {
      post(payment);
    }
    logs.end();
  }

  @Override
  public void runUntil(int events) {
    for (int room; (room = events - committedEvents()) > 0; ) {
      if (shape == Shape.CHAIN) {
        relay();
      } else if (shape != Shape.FLOOD && network.hasDue(logs.events())) {
        deliver();
        logs.end();
      } else {
        act(room > 1 && shape != Shape.SILENT);
        logs.end();
      }
    }
  }

  @Override
  public void drain() {
    while (network.size() > 0) {
      deliver();
      logs.end();
    }
  }

  private void relay() {
    SentMessage received = deliver();
    work();
    // An event sets the balance once, so one that is paid does not pay.
    send(picker.draw(), received.kind() != Kind.PAY, false);
    logs.end();
  }

  private void act(boolean maySend) {
    double roll = random.nextDouble();
    double rare = 1.0 / (100 * layout.nodes());
    if (shape == Shape.FLOOD && maySend) {
      logs.begin(picker.draw());
      work();
      send(picker.draw(), roll < .6, false);
    } else if (roll < rare) {
      crash();
    } else if (roll < rare + DUPLICATION && lastDelivered != null) {
      logs.begin(lastDelivered.to()).receiveAgain(lastDelivered);
    } else if (!maySend || roll > .7) {
      logs.begin(picker.draw());
      work();
    } else if (roll < DUPLICATION + 30 * rare && !lease.isTravelling()) {
      post(lease.grant(random.nextInt(layout.replicas())));
    } else {
      logs.begin(picker.draw());
      send(picker.draw(), roll < .46, true);
    }
  }

  /** A node loses its queue and is cut off for a while; now and then its whole zone is. */
  private void crash() {
    int victim = random.nextInt(layout.nodes());
    boolean wholeZone = random.nextInt(4) == 0;
    logs.begin(victim).label(wholeZone ? "crashed; zone cut off" : "crashed");
    load.set(false, 0);
    network.partition(
        node -> wholeZone ? layout.zoneOf(node) == layout.zoneOf(victim) : node == victim,
        logs.events() + 4L * layout.nodes());
  }

  private void work() {
    load.set(random.nextInt(5) < 3, random.nextInt(NodeLoad.LONGEST_QUEUE + 1));
  }

  private void send(int to, boolean wantsToPay, boolean mayBeLost) {
    int from = logs.process();
    int most = Math.min(LARGEST_PAYMENT, accounts.affordable(from));
    if (wantsToPay && most > 0) {
      post(accounts.pay(to, random.nextInt(1, most + 1)));
    } else if (mayBeLost
        && (network.separates(from, to, logs.events()) || random.nextDouble() < PING_LOSS)) {
      logs.send(to, Kind.PING);
    } else if (to != WATCHED) {
      post(logs.send(to, Kind.PING));
    } else if (inbox.available(from) > 0) {
      inbox.spend(from, 1);
      post(logs.send(to, Kind.PING));
    } else {
      post(logs.send(to, Kind.SYNC));
    }
  }

  private void post(SentMessage message) {
    network.post(message, logs.events());
  }

  /** Begins the event that receives the next message. */
  private SentMessage deliver() {
    SentMessage message = network.take();
    logs.begin(message);
    switch (message.kind()) {
      case PAY -> accounts.book(message);
      case LEASE -> lease.acquire(message.value());
      case PING -> inbox.earn(WATCHED, message.to() == WATCHED ? 1 : 0);
      default -> {}
    }
    lastDelivered = message;
    return message;
  }
}
