package io.cutcheck.cluster.services;

import io.cutcheck.cluster.common.Clock;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node does when it is told to stop, so that nobody waits for it afterwards. It begins no
 * more uploads, copies or jobs, and gives its waiting jobs back. The uploads and first checks that
 * it has begun it finishes, since that is quicker than beginning them again. Other jobs publish the
 * verdicts that they have, and go back then.
 */
public record Handover(NodeServices node, Clock clock) {
  private static final Logger LOG = LoggerFactory.getLogger(Handover.class);

  /** Both together are within the 30 s that service managers commonly allow. */
  private static final Duration TO_FINISH = Duration.ofSeconds(22);

  private static final Duration TO_PUBLISH = Duration.ofSeconds(3);

  /** A peer needs about half of it for a full-size run, unless that has to wait there. */
  private static final Duration FOR_PEERS = Duration.ofSeconds(10);

  private static final Duration TO_BE_HEARD = Duration.ofSeconds(1);
  private static final Duration POLL = Duration.ofMillis(100);

  public void run() throws InterruptedException {
    long start = clock.nanoTime();
    node.jobs().dispatcher().stop();
    node.uploads().stop();
    while (hasWorkToFinish(start) && !clock.hasElapsed(TO_FINISH, start)) {
      clock.sleep(POLL);
    }
    node.uploads().leave();
    node.jobs().executor().stopAll();
    for (long stoppedAt = clock.nanoTime();
        (node.jobs().dispatcher().hasAnyUnderWay() || node.uploads().hasOpenUploads())
            && !clock.hasElapsed(TO_PUBLISH, stoppedAt); ) {
      clock.sleep(POLL);
    }
    node.jobs().leases().awaitHeard(TO_BE_HEARD);
    LOG.info("handed over in {} ms", clock.since(start).toMillis());
  }

  /** Nothing could be finished while the catalog is out of reach. */
  private boolean hasWorkToFinish(long start) {
    if (node.jobs().leases().hasLostTouch()) {
      return false;
    }
    return node.jobs().dispatcher().isAtFirstCheck()
        || node.uploads().hasOpenUploads() && !clock.hasElapsed(FOR_PEERS, start);
  }
}
