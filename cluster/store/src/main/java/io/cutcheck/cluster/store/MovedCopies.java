package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's copy of a file that has moved on, until a majority of its replicas say that
 * they have it. They may have lost it since the move, and repair then takes it from here.
 */
record MovedCopies(Holders holders, RepairQueue repairs) implements Collector.SecondLook {
  private static final Logger LOG = LoggerFactory.getLogger(MovedCopies.class);

  @Override
  public boolean isSpare(FileRow row) throws InterruptedException {
    FileName file = FileName.parse(row.name());
    if (!holders.disk().seemsSound(file, row.blob())) {
      return true;
    }
    Peers peers = holders.peers();
    int wanted = row.replicas().size() / 2 + 1;
    for (Member replica : peers.live(row.replicas())) {
      if (peers.trusts(replica.id()) && has(replica, row) && --wanted == 0) {
        return true;
      }
    }
    repairs.missing(file);
    return false;
  }

  private boolean has(Member replica, FileRow row) throws InterruptedException {
    try {
      Hold.Held held = holders.ask(replica, Hold.look(row));
      ProtocolLog.receiveConfirmation(held.messageId());
      return held.copy() == Hold.Copy.HERE;
    } catch (IOException e) {
      LOG.debug("{} does not say whether it has {}", replica.id(), row.name(), e);
      return false;
    }
  }
}
