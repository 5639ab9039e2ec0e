package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.simulation.VersionedTree;
import java.io.IOException;
import java.io.UncheckedIOException;

/** A node that stands still just before one of its transactions, while something else happens. */
final class InterruptedNode {
  /** What happens meanwhile. If it fails, the node's work ends there, as if the node had died. */
  interface Event {
    void happen() throws IOException;
  }

  private final Catalog catalog;
  private int commitsLeft = -1;
  private Event event;

  InterruptedNode(VersionedTree tree) throws Unavailable {
    catalog = LaggingSession.open(tree, this::beforeCommit);
  }

  Catalog catalog() {
    return catalog;
  }

  void after(int commits, Event event) {
    this.commitsLeft = commits;
    this.event = event;
  }

  boolean wasInterrupted() {
    return commitsLeft < 0;
  }

  private void beforeCommit() {
    try {
      if (commitsLeft-- == 0) {
        event.happen();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
