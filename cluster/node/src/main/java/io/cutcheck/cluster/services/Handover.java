package io.cutcheck.cluster.services;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node does when it is told to stop, so that nobody waits for it afterwards. It takes no
 * more uploads, and gives its waiting jobs to others. The uploads and first checks that it has
 * begun it finishes, since that is quicker than beginning them again. Other jobs publish the
 * verdicts that they have, and move when the node leaves.
 */
public record Handover(NodeServices node, Clock clock) {
  private static final Logger LOG = LoggerFactory.getLogger(Handover.class);

  /** Both together are within the 30 s that service managers commonly allow. */
  private static final Duration TO_FINISH = Duration.ofSeconds(22);

  private static final Duration TO_PUBLISH = Duration.ofSeconds(3);
  private static final Duration POLL = Duration.ofMillis(100);

  private interface Condition {
    boolean holds() throws InterruptedException;
  }

  public void run() throws InterruptedException {
    long start = clock.nanoTime();
    node.uploads().admission().stop();
    await(TO_FINISH, () -> node.uploads().isIdle() || !giveAwayWaitingJobs());
    node.dispatcher().stop();
    await(TO_PUBLISH, node.executor()::stopAll);
    LOG.info("handed over in {} ms", clock.since(start).toMillis());
  }

  /** False if the catalog is out of reach. Then nothing could be finished either. */
  private boolean giveAwayWaitingJobs() throws InterruptedException {
    try {
      if (node.dispatcher().jobs() > node.scheduler().cores()) {
        node.takeover().giveAwayWaitingJobs();
        node.dispatcher().review();
      }
      return true;
    } catch (Unavailable e) {
      LOG.warn("can't hand over: {}", e.getMessage());
      return false;
    }
  }

  private void await(Duration limit, Condition done) throws InterruptedException {
    long start = clock.nanoTime();
    while (!done.holds() && !clock.hasElapsed(limit, start)) {
      clock.sleep(POLL);
    }
  }
}
