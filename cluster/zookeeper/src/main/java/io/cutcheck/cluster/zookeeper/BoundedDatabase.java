package io.cutcheck.cluster.zookeeper;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.locks.Lock;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * ZooKeeper's database, with a limit on the bytes of the transactions that it keeps for followers
 * that lag. ZooKeeper only counts them. A follower that is further behind gets a snapshot.
 */
class BoundedDatabase extends ZKDatabase {
  static final long MAX_LOG_BYTES = Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 32);

  /** Besides its path and data: its name, its versions, and its places in two hash tables. */
  private static final long ZNODE_BYTES = 400;

  private final Queue<Integer> sizes = new ArrayDeque<>();
  private long bytes;

  BoundedDatabase(FileTxnSnapLog log) {
    super(log);
  }

  /** About how much of the heap the znodes take. */
  long heapBytes() {
    return getDataTree().cachedApproximateDataSize() + ZNODE_BYTES * getNodeCount();
  }

  /** The data of these znodes and all their descendants. A name of {@code *} stands for any. */
  long dataBytesUnder(String pattern) {
    return dataBytes("", List.of(pattern.substring(1).split("/")));
  }

  private long dataBytes(String path, List<String> further) {
    DataNode znode = getDataTree().getNode(path);
    if (znode == null) {
      return 0;
    }
    List<String> rest = further.stream().skip(1).toList();
    if (!further.isEmpty() && !"*".equals(further.getFirst())) {
      return dataBytes(path + "/" + further.getFirst(), rest);
    }
    List<String> children;
    long sum;
    synchronized (znode) {
      children = List.copyOf(znode.getChildren());
      sum = further.isEmpty() && znode.getData() != null ? znode.getData().length : 0;
    }
    for (String child : children) {
      sum += dataBytes(path + "/" + child, rest);
    }
    return sum;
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
