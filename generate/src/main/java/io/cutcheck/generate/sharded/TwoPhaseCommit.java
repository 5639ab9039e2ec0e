package io.cutcheck.generate.sharded;

import io.cutcheck.generate.log.LogWriter;
import io.cutcheck.generate.log.SentMessage;
import io.cutcheck.generate.log.SentMessage.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The protocol by which a coordinator moves money between two shards. Each method writes one event,
 * and returns the messages that it sends. The callers decide what arrives when.
 */
final class TwoPhaseCommit {
  static final int OPENING_BALANCE = 1_000_000;

  /**
   * One transfer. Its payer and payee are the replicas that held their shards' leases at its start.
   */
  static final class Transaction {
    final int id;
    final int coordinator;
    final int payer;
    final int payee;
    final int amount;

    /** Whether the payee votes no. */
    final boolean refused;

    long beganAt;
    private int votes;
    private boolean decided;

    Transaction(int id, int coordinator, int payer, int payee, int amount, boolean refused) {
      this.id = id;
      this.coordinator = coordinator;
      this.payer = payer;
      this.payee = payee;
      this.amount = amount;
      this.refused = refused;
    }
  }

  private final LogWriter logs;
  private final ShardLayout layout;
  private final SkewedClocks clocks;
  private final long[] balances;
  private long slowestDecision;

  TwoPhaseCommit(LogWriter logs, ShardLayout layout, SkewedClocks clocks) {
    this.logs = logs;
    this.layout = layout;
    this.clocks = clocks;
    balances = new long[layout.replicas()];
    Arrays.fill(balances, OPENING_BALANCE);
  }

  /** The events of a transaction in which every message arrives once. */
  int events() {
    return 5 + 2 * layout.replicasPerShard();
  }

  /** The most milliseconds that any coordinator took to decide. */
  long slowestDecision() {
    return slowestDecision;
  }

  /** Returns the prepares: the payer's, then the payee's. */
  List<SentMessage> begin(Transaction txn) {
    txn.beganAt = clocks.read(txn.coordinator);
    logs.begin(txn.coordinator).label("begin").put("decision", txn.id, "undecided");
    return end(toBoth(txn, Kind.PREPARE));
  }

  List<SentMessage> deliver(Transaction txn, SentMessage message) {
    long now = clocks.read(message.to());
    logs.begin(message);
    return end(
        switch (message.kind()) {
          case PREPARE -> prepare(txn);
          case YES, NO ->
              ++txn.votes == 2 && !txn.decided ? decide(txn, !txn.refused, now) : List.of();
          case COMMIT_TRANSFER, FORWARD_COMMIT -> resolve(txn, true);
          case ABORT_TRANSFER -> resolve(txn, false);
          case REPLICATE_COMMIT, REPLICATE_ABORT -> {
            apply(txn, message.kind() == Kind.REPLICATE_COMMIT);
            yield List.of();
          }
          default -> throw new IllegalArgumentException("no part of this protocol: " + message);
        });
  }

  /** Delivers the messages, and all that they lead to, at once. */
  void finish(Transaction txn, List<SentMessage> messages) {
    for (SentMessage message : messages) {
      finish(txn, deliver(txn, message));
    }
  }

  /** The coordinator stops waiting for votes. Returns the aborts. */
  List<SentMessage> giveUp(Transaction txn) {
    long now = clocks.read(txn.coordinator);
    logs.begin(txn.coordinator);
    return end(decide(txn, false, now));
  }

  /** Books the transaction's outcome in the open event of a replica. */
  void apply(Transaction txn, boolean commit) {
    logs.label(commit ? "commit" : "abort").set("last_txn", txn.id);
    logs.put("txn", txn.id, commit ? "committed" : "aborted");
    if (commit) {
      int replica = logs.process();
      boolean pays = layout.shardOf(replica) == layout.shardOf(txn.payer);
      balances[replica] += pays ? -txn.amount : txn.amount;
      logs.set("balance", balances[replica]);
    }
  }

  /** In the open event of a participant: books the outcome, and sends it to the shard's others. */
  List<SentMessage> resolve(Transaction txn, boolean commit) {
    apply(txn, commit);
    var copies = new ArrayList<SentMessage>();
    for (int index = 0; index < layout.replicasPerShard(); index++) {
      int peer = layout.replica(layout.shardOf(logs.process()), index);
      if (peer != logs.process()) {
        copies.add(logs.send(peer, commit ? Kind.REPLICATE_COMMIT : Kind.REPLICATE_ABORT, txn.id));
      }
    }
    return copies;
  }

  private List<SentMessage> prepare(Transaction txn) {
    logs.label("prepare").set("last_txn", txn.id).put("txn", txn.id, "prepared");
    boolean no = txn.refused && logs.process() == txn.payee;
    return List.of(logs.send(txn.coordinator, no ? Kind.NO : Kind.YES, txn.id));
  }

  private List<SentMessage> decide(Transaction txn, boolean commit, long now) {
    txn.decided = true;
    slowestDecision = Math.max(slowestDecision, now - txn.beganAt);
    logs.label("decide").put("decision", txn.id, commit ? "committed" : "aborted");
    return toBoth(txn, commit ? Kind.COMMIT_TRANSFER : Kind.ABORT_TRANSFER);
  }

  private List<SentMessage> toBoth(Transaction txn, Kind kind) {
    return List.of(logs.send(txn.payer, kind, txn.id), logs.send(txn.payee, kind, txn.id));
  }

  private List<SentMessage> end(List<SentMessage> sent) {
    logs.end();
    return sent;
  }
}
