package io.cutcheck.cluster.zookeeper;

import static org.apache.zookeeper.server.util.ZxidUtils.getCounterFromZxid;
import static org.apache.zookeeper.server.util.ZxidUtils.getEpochFromZxid;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.apache.jute.Record;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.txn.TxnHeader;

/**
 * ZooKeeper's snapshots and transaction logs, with a check for gaps. ZooKeeper checks each record,
 * but silently skips a log that ends early or is missing, and then has the right last zxid and a
 * hole before it. This class also tracks the last synced zxid, and reports every failure of the
 * disk.
 */
final class CheckedTxnLog extends FileTxnSnapLog {
  /** Before an election each server reads its newest log from the start, so logs are kept short. */
  private static final int TRANSACTIONS_A_LOG = 5_000;

  private final Consumer<Exception> onFailure;
  private final Listener onCommit;
  private volatile long synced;
  private long appended;
  private boolean startsFile = true;
  private int inFile;
  private volatile long holeBefore;

  CheckedTxnLog(Path folder, Consumer<Exception> onFailure, Listener onCommit) throws IOException {
    super(folder.toFile(), folder.toFile());
    this.onFailure = onFailure;
    this.onCommit = onCommit;
  }

  long syncedZxid() {
    return synced;
  }

  @Override
  public long restore(DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener)
      throws IOException {
    // Across epochs zxids can't show a hole, but the digest in the first transaction does. A
    // snapshot that the leader sent while it worked also differs, but only for a while.
    TreeSet<Long> mismatches = new TreeSet<>();
    AtomicBoolean restoring = new AtomicBoolean(true);
    tree.addDigestWatcher(
        zxid -> {
          if (restoring.get()) {
            mismatches.add(zxid);
          }
        });
    return replay(
        () -> {
          long reached = super.restore(tree, sessions, listener);
          restoring.set(false);
          if (mismatches.contains(reached)) {
            mismatches.stream()
                .filter(zxid -> getCounterFromZxid(zxid) == 1)
                .findFirst()
                .ifPresent(zxid -> holeBefore = zxid);
          }
          return reached;
        });
  }

  @Override
  public long fastForwardFromEdits(
      DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener) throws IOException {
    return replay(() -> super.fastForwardFromEdits(tree, sessions, listener));
  }

  @Override
  public void processTransaction(
      TxnHeader header, DataTree tree, Map<Long, Integer> sessions, Record transaction)
      throws KeeperException.NoNodeException {
    long zxid = header.getZxid();
    boolean sameEpoch = getEpochFromZxid(zxid) == getEpochFromZxid(tree.lastProcessedZxid);
    if (zxid > tree.lastProcessedZxid + 1 && (sameEpoch || getCounterFromZxid(zxid) > 1)) {
      holeBefore = zxid;
    }
    super.processTransaction(header, tree, sessions, transaction);
  }

  private long replay(Io<Long> replay) throws IOException {
    return reporting(
        () -> {
          long expected = synced;
          long reached = replay.run();
          if (holeBefore != 0) {
            throw new IOException("transactions are missing before 0x%x".formatted(holeBefore));
          }
          if (reached < expected) {
            throw new IOException("the log ends at 0x%x, not 0x%x".formatted(reached, expected));
          }
          if (expected == 0) {
            synced = reached;
          }
          return reached;
        });
  }

  @Override
  public synchronized boolean append(Request request) throws IOException {
    boolean logged = reporting(() -> super.append(request));
    if (logged) {
      appended = request.getHdr().getZxid();
      inFile++;
    }
    return logged;
  }

  @Override
  public synchronized void rollLog() throws IOException {
    startsFile = true;
    inFile = 0;
    reporting(
        () -> {
          super.rollLog();
          return null;
        });
  }

  @Override
  public synchronized void commit() throws IOException {
    reporting(
        () -> {
          super.commit();
          if (startsFile && appended > synced) {
            EpochFile.sync(getDataLogDir().toPath()); // ZooKeeper syncs only the file.
            startsFile = false;
          }
          synced = Math.max(synced, appended);
          onCommit.run();
          return null;
        });
    if (inFile >= TRANSACTIONS_A_LOG) {
      rollLog();
    }
  }

  /**
   * ZooKeeper syncs a snapshot only when it came from the leader, and so replaces everything. We
   * sync each, since logs are of no use without the snapshot before them.
   */
  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean fromLeader)
      throws IOException {
    long zxid = tree.lastProcessedZxid;
    return reporting(
        () -> {
          File file = super.save(tree, sessions, fromLeader);
          EpochFile.sync(file.toPath());
          EpochFile.sync(getSnapDir().toPath());
          if (fromLeader) {
            rewind(zxid);
            onCommit.run();
          }
          return file;
        });
  }

  @Override
  public boolean truncateLog(long zxid) {
    rewind(Math.min(synced, zxid));
    return super.truncateLog(zxid);
  }

  /**
   * What a killed process wrote, or a truncation removed, may so far be only in the page cache. And
   * after a failed sync the kernel shows pages that it will never write, so the newest logs are
   * written over with their own bytes.
   */
  void syncEverything() throws IOException {
    Path files = getSnapDir().toPath().toAbsolutePath();
    List<File> logs =
        Util.sortDataDir(
            FileTxnLog.getLogFiles(files.toFile().listFiles(), 0),
            FileTxnLog.LOG_FILE_PREFIX,
            false);
    for (File log : logs.subList(0, Math.min(2, logs.size()))) {
      try (InputStream in = Files.newInputStream(log.toPath());
          OutputStream out = Files.newOutputStream(log.toPath(), StandardOpenOption.WRITE)) {
        // Not transferTo, which leaves it to the kernel what copying a file onto itself means.
        IOUtils.copyLarge(in, out);
      }
    }
    try (Stream<Path> listing = Files.list(files)) {
      for (Path file : listing.toList()) {
        EpochFile.sync(file);
      }
    }
    EpochFile.sync(files);
    EpochFile.sync(files.getParent());
    EpochFile.sync(files.getParent().getParent());
  }

  private synchronized void rewind(long zxid) {
    synced = zxid;
    appended = zxid;
    startsFile = true;
  }

  private <T> T reporting(Io<T> io) throws IOException {
    try {
      return io.run();
    } catch (IOException | RuntimeException e) {
      onFailure.accept(e);
      throw e;
    }
  }

  /** Hears that more is synced, before ZooKeeper acknowledges it. */
  interface Listener {
    void run() throws IOException;
  }

  private interface Io<T> {
    T run() throws IOException;
  }
}
