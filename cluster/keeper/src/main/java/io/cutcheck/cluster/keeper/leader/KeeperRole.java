package io.cutcheck.cluster.keeper.leader;

import io.cutcheck.cluster.keeper.NotServing;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import io.cutcheck.cluster.keeper.rpc.Upstream;

/** What a keeper is just now, as those who call it see it. */
public interface KeeperRole {
  /** Null if it serves: its rows are of the present history, and it knows a leader that serves. */
  NotServing obstacle();

  /** Null if it knows none. */
  Upstream leader();

  /** Only while it serves. */
  LogCall.Leadership leadership();

  /** Neither follower nor leader. */
  record Idle(NotServing obstacle) implements KeeperRole {
    public Idle(String why) {
      this(NotServing.forNow(why));
    }

    @Override
    public Upstream leader() {
      return null;
    }

    @Override
    public LogCall.Leadership leadership() {
      return null;
    }
  }
}
