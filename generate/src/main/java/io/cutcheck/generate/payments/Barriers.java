package io.cutcheck.generate.payments;

import io.cutcheck.generate.log.Logs;
import io.cutcheck.generate.log.Message;
import io.cutcheck.generate.log.Message.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Scenes in which the leader pauses all replicas, so that every schedule has them all paused at
 * once. Unless the barrier is a quiet one, a payment is in flight whenever the leader is paused.
 */
final class Barriers {
  private final Logs logs;
  private final Accounts accounts;
  private final Load load;
  private final int replicas;
  private boolean met;
  private boolean metIdle;
  private boolean metQuiet;

  Barriers(Logs logs, Layout layout, Accounts accounts, Load load) {
    this.logs = logs;
    this.accounts = accounts;
    this.load = load;
    this.replicas = layout.replicas();
  }

  int events() {
    return 2 * replicas;
  }

  /** A quiet barrier needs a silent network. At an idle one, replicas put down their work. */
  void meet(boolean quiet, boolean idle) {
    logs.begin(Layout.LEADER).label("barrier");
    pause(idle);
    List<Message> orders = toFollowers(Kind.PAUSE);
    List<Message> escrow =
        quiet
            ? List.of()
            : List.of(accounts.pay(Layout.LEADER, accounts.affordable(Layout.LEADER) / 2));
    logs.end();
    List<Message> acknowledgements = new ArrayList<>();
    for (Message order : orders) {
      logs.begin(order);
      pause(idle);
      acknowledgements.add(logs.send(Layout.LEADER, Kind.SYNC));
      logs.end();
    }
    met = true;
    metQuiet |= quiet;
    metIdle |= IntStream.range(0, replicas).noneMatch(load::isBusy);
    logs.begin(Layout.LEADER).receive(acknowledgements).receive(escrow).set("paused", false);
    escrow.forEach(accounts::book);
    List<Message> releases = toFollowers(Kind.RESUME);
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

  private List<Message> toFollowers(Kind kind) {
    return IntStream.range(1, replicas).mapToObj(replica -> logs.send(replica, kind)).toList();
  }
}
