package io.cutcheck.generate.payments;

import io.cutcheck.generate.log.LogWriter;
import io.cutcheck.generate.log.SentMessage;
import io.cutcheck.generate.log.SentMessage.Kind;
import java.util.ArrayList;
import java.util.List;

/**
 * Rounds in which the leader has the replicas commit batches. A round starts only once the last is
 * acknowledged, so replicas differ, and commits queue up, by at most one round's batches. Nothing
 * orders the replicas within a round, so they can differ by exactly that.
 */
final class CommitRounds {
  static final int LAST_BATCH = 7;

  /** What becomes of the last batch. In timestamp order, all replicas have it at once each time. */
  enum Ending {
    KEPT,
    /** The near miss: a replica loses it in a crash, after hearing that all have it. */
    LOST_LATE,
    /** The violation: a replica loses it in a crash, which might have come before the others. */
    LOST_EARLY
  }

  private final LogWriter logs;
  private final int replicas;
  private int committed;
  private int widestLag;
  private int deepestBacklog;
  private boolean lastBatchForced;

  CommitRounds(LogWriter logs, ClusterLayout layout) {
    this.logs = logs;
    this.replicas = layout.replicas();
  }

  int roundEvents(int batches) {
    return batches * (replicas + 1) + 1;
  }

  /** A scenario: so many batches, without waiting in between. */
  void round(int batches) {
    for (int batch = 1; batch < batches; batch++) {
      commit(committed + batch, false);
    }
    List<SentMessage> acknowledgements = commit(committed + batches, true);
    logs.begin(ClusterLayout.LEADER).receive(acknowledgements).end();
    committed += batches;
    note(batches, batches);
  }

  int lastRoundEvents() {
    return roundEvents(1) + 1;
  }

  /** The scenario that ends the commits. It skips whatever batches a short run had no room for. */
  void lastRound(Ending ending) {
    int victim = replicas - 1;
    List<SentMessage> acknowledgements = commit(LAST_BATCH, ending != Ending.LOST_EARLY);
    switch (ending) {
      case KEPT -> logs.begin(ClusterLayout.LEADER).receive(acknowledgements).end();
      case LOST_LATE -> {
        SentMessage news =
            logs.begin(ClusterLayout.LEADER).receive(acknowledgements).send(victim, Kind.SYNC);
        logs.end();
        crash(logs.begin(news));
      }
      case LOST_EARLY -> crash(logs.begin(victim));
    }
    lastBatchForced = ending != Ending.LOST_EARLY;
    note(LAST_BATCH - committed, 1);
  }

  int widestLag() {
    return widestLag;
  }

  int deepestBacklog() {
    return deepestBacklog;
  }

  /** Whether every schedule has a moment at which all replicas have the last batch. */
  boolean lastBatchForced() {
    return lastBatchForced;
  }

  private List<SentMessage> commit(int batch, boolean acknowledge) {
    List<SentMessage> orders = new ArrayList<>();
    logs.begin(ClusterLayout.LEADER);
    for (int replica = 0; replica < replicas; replica++) {
      orders.add(logs.send(replica, Kind.COMMIT, batch));
    }
    logs.end();
    List<SentMessage> acknowledgements = new ArrayList<>();
    for (SentMessage order : orders) {
      logs.begin(order).set("committed", batch);
      if (acknowledge) {
        acknowledgements.add(logs.send(ClusterLayout.LEADER, Kind.SYNC));
      }
      logs.end();
    }
    return acknowledgements;
  }

  private void crash(LogWriter event) {
    event.label("crashed before its disk had the batch").set("committed", committed).end();
  }

  private void note(int lag, int backlog) {
    widestLag = Math.max(widestLag, lag);
    deepestBacklog = Math.max(deepestBacklog, backlog);
  }
}
