package io.cutcheck.cluster.peer;

import io.cutcheck.cluster.common.BackgroundTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.function.BooleanSupplier;

/**
 * Keeps members that can't do the work from counting as {@link Peers#coordinators}. A node asks the
 * workers before it until enough say that they can. Nobody passes itself over, so doubt only has a
 * task done twice.
 *
 * @param able whether this node is ready, and its store works
 */
public record CoordinatorWatch(Peers peers, BackgroundTasks tasks, BooleanSupplier able) {
  private static final String PATH = "/peer/can-coordinate";
  private static final Duration ASK_EVERY = Duration.ofSeconds(5);

  /** To be served whether or not the node is ready. */
  public PeerEndpoint endpoint() {
    return PeerEndpoint.get(PATH, _ -> able.getAsBoolean());
  }

  public void start() {
    tasks.repeat(
        "asking after the coordinators",
        Duration.ZERO,
        () -> {
          tasks.clock().sleep(peers.slowPace(ASK_EVERY));
          look();
        });
  }

  private void look() {
    var unable = new HashSet<String>();
    int found = 0;
    for (Member node : peers.workers()) {
      // In an outage of the whole store, each would else ask all the others.
      if (found == Peers.COORDINATORS || peers.isSelf(node.id()) || !able.getAsBoolean()) {
        break;
      }
      if (saysItCan(node)) {
        found++;
      } else {
        unable.add(node.id());
      }
    }
    peers.passOver(unable);
  }

  private boolean saysItCan(Member node) {
    try {
      return peers.get(node, PATH, Boolean.class, Peers.POLL_TIMEOUT);
    } catch (IOException silent) {
      return false;
    }
  }
}
