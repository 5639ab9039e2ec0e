package io.cutcheck.cluster.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.nio.file.Path;
import java.util.List;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.txn.SetDataTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The transactions that a server keeps in memory for followers that lag, and those that it drops.
 */
class BoundedDatabaseTest {
  private static final Ensemble ALONE = Ensemble.foundedBy(List.of(new ServerAddress("k", 1)));

  @TempDir Path folder;

  @Test
  void largeTransactionsAreKeptByTheirBytesAndSmallOnesByTheirNumber() throws Exception {
    try (DataDirectory disk = DataDirectory.open(folder, ALONE)) {
      ZKDatabase database = disk.database();
      commit(database, 1, 100, 1 << 20);
      int kept = database.getCommittedLog().size();
      assertThat(kept).isBetween(1, 32);
      assertThat(database.getminCommittedLog()).isEqualTo(101 - kept);
      assertThat(database.getmaxCommittedLog()).isEqualTo(100);

      database.clear();
      commit(database, 101, 500, 10);
      assertThat(database.getCommittedLog()).hasSize(400);
    }
  }

  /** ZooKeeper would remove the transaction from its log, and read it back from the snapshot. */
  @Test
  void aTruncationBeforeASnapshotShowsAnotherHistory() throws Exception {
    try (DataDirectory disk = DataDirectory.open(folder, ALONE)) {
      ZKDatabase database = disk.database();
      database.setlastProcessedZxid(9);
      disk.log().save(database.getDataTree(), database.getSessionWithTimeOuts(), false);
      assertThatIOException()
          .isThrownBy(() -> database.truncateLog(8))
          .withMessageContaining("0x9");
      assertThat(disk.isForeign()).isTrue();
    }
  }

  private static void commit(ZKDatabase database, int first, int last, int bytes) {
    byte[] data = new byte[bytes];
    for (int zxid = first; zxid <= last; zxid++) {
      TxnHeader header = new TxnHeader(7, 0, zxid, 0, OpCode.setData);
      database.addCommittedProposal(
          new Request(7, 0, OpCode.setData, header, new SetDataTxn("/a", data, zxid), zxid));
    }
  }
}
