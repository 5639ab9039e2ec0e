package io.cutcheck.cluster.store.repair;

import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.StoreView;
import io.cutcheck.cluster.store.cleanup.Remover;
import io.cutcheck.cluster.store.replication.HoldDispatcher;
import io.cutcheck.cluster.store.replication.HoldRequest;
import io.cutcheck.cluster.store.replication.RepairQueue;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's copy of a file whose row names other nodes, until they all confirm theirs, on
 * two machines and in two zones. They may have lost it, or this may be the disk of one of them
 * under a new name. Meanwhile the copy is offered to repair.
 */
public record SpareCopies(HoldDispatcher holders, RepairQueue repairs)
    implements Remover.SecondLook {
  private static final Logger LOG = LoggerFactory.getLogger(SpareCopies.class);

  @Override
  public boolean isSpare(FileRow row) throws IOException, InterruptedException {
    FileName file = FileName.parse(row.name());
    if (!holders.disk().hasAnyCopy(file) || isConfirmed(row)) {
      return true;
    }
    holders.serve(HoldRequest.look(row)); // That takes it back, if it was set aside.
    repairs.missing(file);
    return false;
  }

  /** Whether every replica reads its copy through now. None does so unless all seem to have one. */
  boolean isConfirmed(FileRow row) throws IOException, InterruptedException {
    List<Member> replicas = holders.peers().live(row.replicas());
    return replicas.size() == row.replicas().size()
        && lieApart(replicas)
        && allHave(replicas, HoldRequest.look(row))
        && allHave(replicas, HoldRequest.of(List.of(row), 0, List.of(), HoldRequest.Mode.REPAIR));
  }

  private boolean lieApart(List<Member> replicas) throws IOException {
    StoreView view = holders.views().recent(null);
    return view.terms().mostCopies() <= 1 || view.layout().isSpannedBy(replicas);
  }

  private boolean allHave(List<Member> replicas, HoldRequest request) throws InterruptedException {
    Peers peers = holders.peers();
    for (Member replica : replicas) {
      if (!peers.isSelf(replica.id()) && !peers.trusts(replica.id()) || !has(replica, request)) {
        return false;
      }
    }
    return true;
  }

  private boolean has(Member replica, HoldRequest request) throws InterruptedException {
    try {
      HoldRequest.Held held = holders.ask(replica, request);
      ProtocolLog.receiveConfirmation(held.messageId());
      return held.copy() == HoldRequest.Copy.HERE;
    } catch (IOException e) {
      LOG.debug("{} does not confirm {}", replica.id(), request.file(), e);
      return false;
    }
  }
}
