package io.cutcheck.cluster.coordination;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.zookeeper.ServerAddress;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A node takes a keeper whose name does not resolve for another machine, which may be gone for
 * good. This goes on looking, in case the name is its own.
 *
 * @param keepers those that this node could be
 */
public record UnresolvedKeepers(List<ServerAddress> keepers, InetAddress listen) {
  private static final Duration LOOK_EVERY = Duration.ofSeconds(2);

  /** Returns the one that turns out to be this node, or none once all are known to be others. */
  public Optional<ServerAddress> awaitOwn() throws InterruptedException {
    var open = new ArrayList<>(keepers);
    while (!open.isEmpty()) {
      for (ServerAddress keeper : List.copyOf(open)) {
        if (resolves(keeper)) {
          if (keeper.reaches(listen)) {
            return Optional.of(keeper);
          }
          open.remove(keeper);
        }
      }
      Clock.SYSTEM.sleep(LOOK_EVERY);
    }
    return Optional.empty();
  }

  private static boolean resolves(ServerAddress keeper) {
    try {
      return InetAddress.getAllByName(keeper.host()).length > 0;
    } catch (UnknownHostException notYet) {
      return false;
    }
  }
}
