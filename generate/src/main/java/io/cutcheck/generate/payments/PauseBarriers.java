package io.cutcheck.generate.payments;

import io.cutcheck.generate.log.LogWriter;
import io.cutcheck.generate.log.SentMessage;
import io.cutcheck.generate.log.SentMessage.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Scenarios in which the leader pauses all replicas, so that every schedule has them all paused at
 * once. Unless the barrier is a quiet one, a payment is in flight whenever the leader is paused.
 */
final class PauseBarriers {
  private final LogWriter logs;
  private final Accounts accounts;
  private final NodeLoad load;
  private final int replicas;
  private boolean met;
  private boolean metIdle;
  private boolean metQuiet;

  PauseBarriers(LogWriter logs, ClusterLayout layout, Accounts accounts, NodeLoad load) {
    this.logs = logs;
    this.accounts = accounts;
    this.load = load;
    this.replicas = layout.replicas();
  }

  int events() {
    return 2 * replicas;
  }

  /**
   * A quiet barrier needs a network with nothing in flight. At an idle one, replicas put down their
   * work.
   */
  void meet(boolean quiet, boolean idle) {
    logs.begin(ClusterLayout.LEADER).label("barrier");
    pause(idle);
    List<SentMessage> orders = toFollowers(Kind.PAUSE);
    List<SentMessage> escrow =
        quiet
            ? List.of()
            : List.of(
                accounts.pay(ClusterLayout.LEADER, accounts.affordable(ClusterLayout.LEADER) / 2));
    logs.end();
    List<SentMessage> acknowledgements = new ArrayList<>();
    for (SentMessage order : orders) {
      logs.begin(order);
      pause(idle);
      acknowledgements.add(logs.send(ClusterLayout.LEADER, Kind.SYNC));
      logs.end();
    }
    met = true;
    metQuiet |= quiet;
    metIdle |= IntStream.range(0, replicas).noneMatch(load::isBusy);
    logs.begin(ClusterLayout.LEADER).receive(acknowledgements).receive(escrow).set("paused", false);
    escrow.forEach(accounts::book);
    List<SentMessage> releases = toFollowers(Kind.RESUME);
    logs.end();
    releases.forEach(release -> logs.begin(release).set("paused", false).end());
  }

  boolean met() {
    return met;
  }

  boolean metIdle() {
    return metIdle;
  }

  boolean metQuiet() {
    return metQuiet;
  }

  private void pause(boolean idle) {
    logs.set("paused", true);
    if (idle) {
      load.set(false, 0);
    }
  }

  private List<SentMessage> toFollowers(Kind kind) {
    return IntStream.range(1, replicas).mapToObj(replica -> logs.send(replica, kind)).toList();
  }
}
