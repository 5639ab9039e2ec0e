package io.cutcheck.cluster.keeper.leader;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.keeper.NotServing;
import io.cutcheck.cluster.keeper.RebuildResult;
import io.cutcheck.cluster.keeper.head.HeadValue;
import io.cutcheck.cluster.keeper.head.HistoryRollback;
import io.cutcheck.cluster.keeper.rebuild.Rebuild;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import io.cutcheck.cluster.keeper.rpc.RequestQueue;

/** What other threads have for the one that leads. */
public final class LeaderInbox {
  private final RequestQueue<LogCall.Proposal, LogCall.Result> commands;
  private final RequestQueue<LogCall.Repair, LogCall.Repaired> rebuilds;
  private final RequestQueue<LogCall.Init, Boolean> inits;
  private volatile HistoryRollback evidence;
  private LogCall.Repair lastRepair;
  private RebuildResult lastRebuild;

  LeaderInbox(Clock clock) {
    commands = new RequestQueue<>(clock);
    rebuilds = new RequestQueue<>(clock);
    inits = new RequestQueue<>(clock);
  }

  public RequestQueue<LogCall.Proposal, LogCall.Result> commands() {
    return commands;
  }

  public RequestQueue<LogCall.Repair, LogCall.Repaired> rebuilds() {
    return rebuilds;
  }

  RequestQueue<LogCall.Init, Boolean> inits() {
    return inits;
  }

  void remember(LogCall.Repair repair, RebuildResult result) {
    lastRepair = repair;
    lastRebuild = result;
  }

  /** For a leader that serves. A repeated request must still hear what it has done. */
  void declineRebuilds(HeadValue head) {
    for (RequestQueue.Pending<LogCall.Repair, LogCall.Repaired> asked;
        (asked = rebuilds.poll()) != null; ) {
      RebuildResult result =
          asked.request().equals(lastRepair) ? lastRebuild : Rebuild.needless(head);
      asked.answer().complete(new LogCall.Repaired(result, null));
    }
  }

  /** From now on the leader answers nothing, and its thread soon stops the cluster. */
  public void report(HistoryRollback found) {
    evidence = found;
  }

  /** Null if there is none. */
  HistoryRollback evidence() {
    return evidence;
  }

  void requireNoEvidence() throws HistoryRollback {
    if (evidence instanceof HistoryRollback found) {
      throw found;
    }
  }

  void forgetEvidence() {
    evidence = null;
  }

  void close(NotServing why) {
    commands.close(why);
    rebuilds.close(why);
    inits.close(why);
  }
}
