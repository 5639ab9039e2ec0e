package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.common.Clock;

/** What other threads have for the one that leads. */
final class LeaderInbox {
  private final RequestQueue<LogCall.Proposal, LogCall.Result> commands;
  private final RequestQueue<LogCall.Repair, LogCall.Repaired> rebuilds;
  private final RequestQueue<LogCall.Caller, Boolean> inits;
  private volatile WentBack evidence;
  private LogCall.Repair lastRepair;
  private RebuildResult lastRebuild;

  LeaderInbox(Clock clock) {
    commands = new RequestQueue<>(clock);
    rebuilds = new RequestQueue<>(clock);
    inits = new RequestQueue<>(clock);
  }

  RequestQueue<LogCall.Proposal, LogCall.Result> commands() {
    return commands;
  }

  RequestQueue<LogCall.Repair, LogCall.Repaired> rebuilds() {
    return rebuilds;
  }

  RequestQueue<LogCall.Caller, Boolean> inits() {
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
  void report(WentBack found) {
    evidence = found;
  }

  /** Null if there is none. */
  WentBack evidence() {
    return evidence;
  }

  void requireNoEvidence() throws WentBack {
    if (evidence instanceof WentBack found) {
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
