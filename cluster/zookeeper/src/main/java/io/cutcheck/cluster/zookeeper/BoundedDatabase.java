package io.cutcheck.cluster.zookeeper;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.locks.Lock;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * ZooKeeper's database, with a limit on the bytes of the transactions that it keeps for followers
 * that lag. ZooKeeper only counts them. A follower that is further behind gets a snapshot.
 */
class BoundedDatabase extends ZKDatabase {
  static final long MAX_LOG_BYTES = Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 32);

  private final Queue<Integer> sizes = new ArrayDeque<>();
  private long bytes;

  BoundedDatabase(FileTxnSnapLog log) {
    super(log);
  }

  @Override
  public void addCommittedProposal(Request request) {
    // Without the client's own request, which may be large though its transaction is only an error.
    Request bare =
        new Request(
            request.sessionId,
            request.cxid,
            request.type,
            request.getHdr(),
            request.getTxn(),
            request.zxid);
    bare.setTxnDigest(request.getTxnDigest());
    int size = bare.getSerializeData().length;
    Lock lock = logLock.writeLock();
    lock.lock();
    try {
      if (!committedLog.isEmpty() && bare.zxid <= maxCommittedLog) {
        return; // It is there already.
      }
      super.addCommittedProposal(bare);
      sizes.add(size);
      bytes += size;
      while (sizes.size() > committedLog.size()) {
        bytes -= sizes.remove(); // ZooKeeper has dropped these.
      }
      while (bytes > MAX_LOG_BYTES && committedLog.size() > 1) {
        bytes -= sizes.remove();
        committedLog.remove();
        minCommittedLog = committedLog.element().getZxid();
      }
    } finally {
      lock.unlock();
    }
  }
}
