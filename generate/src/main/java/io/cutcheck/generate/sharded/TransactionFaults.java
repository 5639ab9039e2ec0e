package io.cutcheck.generate.sharded;

import io.cutcheck.generate.log.LogWriter;
import io.cutcheck.generate.log.SentMessage;
import io.cutcheck.generate.log.SentMessage.Kind;
import io.cutcheck.generate.sharded.TwoPhaseCommit.Transaction;
import java.util.ArrayList;
import java.util.List;

/**
 * The scenarios in which one transaction goes wrong, or nearly does. Each runs without
 * interruption, in at most {@link #EXTRA_EVENTS} more than an ordinary transaction, and ends with
 * the shards agreed.
 */
final class TransactionFaults {
  static final int EXTRA_EVENTS = 2;
  static final int DEADLINE = 500;

  private final LogWriter logs;
  private final TwoPhaseCommit protocol;
  private final SkewedClocks clocks;

  boolean splitOutcome;
  boolean appliedTwice;
  boolean unanswered;
  boolean overtaken;

  TransactionFaults(LogWriter logs, TwoPhaseCommit protocol, SkewedClocks clocks) {
    this.logs = logs;
    this.protocol = protocol;
    this.clocks = clocks;
  }

  /**
   * The payer has voted yes, yet aborts on a timeout, and corrects that when the commit arrives.
   * The payee commits only later, but nothing makes it wait. In the near miss it does wait: its
   * commit is lost, and the payer passes it on.
   */
  void timeOut(Transaction txn, boolean violated) {
    List<SentMessage> commits = vote(txn);
    logs.begin(txn.payer).label("timed out").put("txn", txn.id, "aborted").end();
    logs.begin(commits.getFirst());
    var next = new ArrayList<>(protocol.resolve(txn, true));
    next.add(violated ? commits.getLast() : logs.send(txn.payee, Kind.FORWARD_COMMIT, txn.id));
    logs.end();
    protocol.finish(txn, next);
    splitOutcome |= violated;
  }

  /** The network delivers a commit again. The payee books it again, or else ignores it. */
  void duplicateCommit(Transaction txn, boolean violated) {
    List<SentMessage> commits = vote(txn);
    protocol.finish(txn, commits);
    logs.begin(txn.payee).receiveAgain(commits.getLast());
    if (violated) {
      protocol.apply(txn, true);
    } else {
      logs.label("duplicate");
    }
    logs.end();
    appliedTwice |= violated;
  }

  /** The payee's vote is lost. The coordinator gives up on it, or else the payee sends it again. */
  void loseVote(Transaction txn, boolean violated) {
    List<SentMessage> prepares = protocol.begin(txn);
    protocol.finish(txn, List.of(prepares.getFirst()));
    protocol.deliver(txn, prepares.getLast());
    if (violated) {
      protocol.finish(txn, protocol.giveUp(txn));
    } else {
      SentMessage again =
          logs.begin(txn.payee).label("retry").send(txn.coordinator, Kind.YES, txn.id);
      logs.end();
      protocol.finish(txn, List.of(again));
    }
    unanswered |= violated;
  }

  /**
   * The coordinator gives up early. Its abort overtakes the payee's prepare, or else just fails to.
   */
  void abortEarly(Transaction txn, boolean violated) {
    List<SentMessage> prepares = protocol.begin(txn);
    List<SentMessage> aborts = protocol.giveUp(txn);
    protocol.finish(txn, List.of(prepares.getFirst(), aborts.getFirst()));
    if (violated) {
      protocol.finish(txn, List.of(aborts.getLast()));
      logs.begin(prepares.getLast()).label("late prepare");
      SentMessage no = logs.send(txn.coordinator, Kind.NO, txn.id);
      logs.end();
      protocol.finish(txn, List.of(no));
    } else {
      protocol.finish(txn, List.of(prepares.getLast(), aborts.getLast()));
    }
    overtaken |= violated;
  }

  /** The last vote arrives a millisecond after the deadline, or else right at it. */
  void delayVote(Transaction txn, boolean violated) {
    List<SentMessage> prepares = protocol.begin(txn);
    protocol.finish(txn, List.of(prepares.getFirst()));
    List<SentMessage> vote = protocol.deliver(txn, prepares.getLast());
    clocks.skipTo(txn.coordinator, txn.beganAt + DEADLINE + (violated ? 1 : 0));
    protocol.finish(txn, vote);
  }

  /** Runs the first phase, and returns the decision's messages: the payer's, then the payee's. */
  private List<SentMessage> vote(Transaction txn) {
    List<SentMessage> decision = List.of();
    for (SentMessage prepare : protocol.begin(txn)) {
      decision = protocol.deliver(txn, protocol.deliver(txn, prepare).getFirst());
    }
    return decision;
  }
}
