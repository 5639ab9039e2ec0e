package io.cutcheck.cluster.queue;

import io.cutcheck.cluster.peer.LeaderRoute;
import java.util.Optional;

/** Among the nodes n0, n1 and so on, the first few are keepers, and the first leads. */
record FixedRoute(int node) implements LeaderRoute {
  static final int KEEPERS = 5;

  @Override
  public Optional<Object> term() {
    return Optional.<Object>of(this).filter(_ -> node == 0);
  }

  @Override
  public Optional<String> next() {
    return Optional.of("n" + (isKeeper() ? 0 : node % KEEPERS)).filter(_ -> node > 0);
  }

  @Override
  public boolean isKeeper() {
    return node < KEEPERS;
  }
}
