package io.cutcheck.cluster.keeper.election;

import io.cutcheck.cluster.keeper.LogContext;
import io.cutcheck.cluster.keeper.head.Arbiter;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the session of a leader that most keepers find silent, so that calls need not wait for its
 * timeout. A knock needs neither disk nor catalog, so a busy leader answers it. One that has lately
 * been slow to do so gets as long as its session does. See journal/quick-failover.md.
 */
final class SilentLeaderCheck {
  private static final Logger LOG = LoggerFactory.getLogger(SilentLeaderCheck.class);
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);
  private static final Duration AFTER_DEPOSING = Duration.ofSeconds(1);
  private static final Duration OVERDUE = Duration.ofMillis(150);

  private SilentLeaderCheck() {}

  /** For as long as this keeper follows that leader in this session. */
  static void watch(Follower follower, Arbiter.Session session, LogContext context)
      throws IOException, InterruptedException {
    Peers peers = context.peers();
    String leader = follower.leader().node();
    while (follower.awaitTrouble(OVERDUE) && !session.hasEnded()) {
      peers.find(leader).ifPresent(peers::knock);
      List<String> others =
          context.otherKeepers().stream().filter(it -> !it.equals(leader)).toList();
      // Asking has them knock too, so that all have their answers at the same time.
      long agree =
          context.ask(others, LogCall.IS_SILENT, leader).values().stream().filter(it -> it).count();
      if (peers.isSilent(leader) && 2 * (agree + 1) > others.size() + 2) {
        LOG.warn("the catalog's leader, {}, is silent, so this keeper ends its session", leader);
        session.depose(leader);
        context.clock().sleep(AFTER_DEPOSING);
      }
      context.clock().sleep(LOOK_EVERY);
    }
  }
}
