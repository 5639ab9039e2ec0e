package io.cutcheck.cluster.zookeeper;

import io.cutcheck.cluster.zookeeper.ServerHistory.Mark;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.jute.Record;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException.NoNodeException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.proto.CreateRequest;
import org.apache.zookeeper.proto.SetDataRequest;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.RequestRecord;
import org.apache.zookeeper.server.ZooKeeperServer;

/**
 * Adds a new leader's mark to the {@link ServerHistory}, in two writes: the mark, and once that is
 * committed, its zxid. They are made from inside the server, so that no client need be waited for.
 */
final class HistoryWriter {
  /** A disk that has missed more elections than this is taken for one of another history. */
  private static final int MARKS_KEPT = 500;

  private static final Duration POLL = Duration.ofMillis(2);

  private final ZooKeeperServer leader;
  private final long session;
  private final long id = new SecureRandom().nextLong();
  private int requests;

  private HistoryWriter(ZooKeeperServer leader) {
    this.leader = leader;
    // Only the leader knows of this session, and lets it expire.
    session = leader.getSessionTracker().createSession(leader.getMaxSessionTimeout());
  }

  /**
   * For a leader that has just got its quorum, and so has committed all that it holds. It waits a
   * little for the commit, since a leader that is stopped before then costs all their sessions.
   */
  static void mark(ZooKeeperServer leader, Duration longestWait) {
    HistoryWriter writer = new HistoryWriter(leader);
    List<Mark> marks = writer.committed(new Stat());
    marks.add(new Mark(writer.id, 0, System.currentTimeMillis()));
    writer.write(marks.subList(Math.max(0, marks.size() - MARKS_KEPT), marks.size()));
    try {
      Thread.ofPlatform()
          .name("zookeeper-history")
          .daemon()
          .start(writer::confirm)
          .join(longestWait);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Only its own mark. One that an earlier leader left without a zxid may have been committed only
   * now, when a sound disk that lacks it had already entered an epoch in between.
   */
  private void confirm() {
    try {
      while (leader.isRunning()) {
        Stat stat = new Stat();
        List<Mark> marks = committed(stat);
        if (!marks.isEmpty() && marks.getLast().id() == id) {
          marks.set(marks.size() - 1, new Mark(id, stat.getMzxid(), marks.getLast().millis()));
          write(marks);
          return;
        }
        Thread.sleep(POLL);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private List<Mark> committed(Stat stat) {
    try {
      byte[] data = leader.getZKDatabase().getData(ServerHistory.PATH, stat, null);
      return new ArrayList<>(ServerHistory.decode(data));
    } catch (NoNodeException e) {
      return new ArrayList<>();
    }
  }

  private void write(List<Mark> marks) {
    byte[] data = ServerHistory.encode(marks);
    if (leader.getZKDatabase().getNode(ServerHistory.PATH) == null) {
      int flags = CreateMode.PERSISTENT.toFlag();
      submit(
          OpCode.create,
          new CreateRequest(ServerHistory.PATH, data, ZooDefs.Ids.OPEN_ACL_UNSAFE, flags));
    } else {
      submit(OpCode.setData, new SetDataRequest(ServerHistory.PATH, data, -1));
    }
  }

  private void submit(int type, Record body) {
    leader.submitRequest(
        new Request(null, session, ++requests, type, RequestRecord.fromRecord(body), List.of()));
  }
}
