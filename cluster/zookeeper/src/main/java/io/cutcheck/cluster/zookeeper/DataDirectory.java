package io.cutcheck.cluster.zookeeper;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static org.apache.zookeeper.server.util.ZxidUtils.getEpochFromZxid;
import static org.apache.zookeeper.server.util.ZxidUtils.makeZxid;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.IOUtils;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.quorum.QuorumPeer;

/**
 * A server's folder, after it has been read in full and found undamaged. It is a state that the
 * server really was in once. It may still be an old one, which only the other servers can tell.
 */
final class DataDirectory implements AutoCloseable {
  private static final int SNAPSHOTS_KEPT = 3;

  private final Path folder;
  private final CheckedTxnLog log;
  private final Database database;
  private final AtomicReference<Exception> failure = new AtomicReference<>();
  private volatile EpochFile epochs;
  private volatile RestartMarker marker;
  private volatile boolean current;
  private volatile boolean foreign;

  private DataDirectory(Path folder) throws IOException {
    this.folder = folder;
    log = new CheckedTxnLog(folder, this::fail, this::renewMarker);
    database = new Database();
  }

  /**
   * Reads the folder, or makes a blank one.
   *
   * @throws DamagedDisk if what it holds is wrong. Any other failure says nothing about that.
   */
  static DataDirectory open(Path folder, Ensemble founders) throws IOException {
    try {
      return read(folder, founders);
    } catch (DamagedDisk suspicion) {
      // ZooKeeper takes a snapshot that it can't read for a bad one, and a folder that it can't
      // list for an empty one. So the verdict must come again while everything can be read.
      readEveryByte(folder);
      try {
        return read(folder, founders);
      } catch (DamagedDisk damage) {
        readEveryByte(folder);
        throw damage;
      }
    }
  }

  private static DataDirectory read(Path folder, Ensemble founders) throws IOException {
    DataDirectory disk = new DataDirectory(Files.createDirectories(folder));
    try {
      disk.load(founders);
      return disk;
    } catch (IOException | RuntimeException e) {
      disk.close();
      String message = folder + ": " + e;
      throw isFromTheSystem(e) ? new IOException(message, e) : new DamagedDisk(message, e);
    }
  }

  /** A failed read is a plain IOException, like a failed checksum, but a native method threw it. */
  private static boolean isFromTheSystem(Exception e) {
    StackTraceElement[] trace = e.getStackTrace();
    return e instanceof FileSystemException && !(e instanceof NoSuchFileException)
        || e instanceof IOException && trace.length > 0 && trace[0].isNativeMethod();
  }

  private static void readEveryByte(Path folder) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path parent : List.of(folder, folder.resolve("version-2"))) {
      try (Stream<Path> listing = Files.list(parent)) {
        listing.filter(file -> !Files.isDirectory(file)).forEach(files::add);
      }
    }
    for (Path file : files) {
      try (InputStream in = Files.newInputStream(file)) {
        IOUtils.consume(in);
      }
    }
  }

  /** Makes way for a blank folder, and keeps the last damaged one to be looked into. */
  static void setAsideDamaged(Path folder) throws IOException {
    FileUtils.deleteQuietly(folder.resolveSibling(folder.getFileName() + ".damaged").toFile());
    setAside(folder, "damaged");
  }

  /** Makes way for a blank folder, and returns where this one is kept. */
  static Path setAside(Path folder, String why) throws IOException {
    String name = folder.getFileName() + "." + why;
    Path aside = folder.resolveSibling(name);
    for (int n = 2; Files.exists(aside, NOFOLLOW_LINKS); n++) {
      aside = folder.resolveSibling(name + "-" + n);
    }
    Files.move(folder, aside);
    EpochFile.sync(folder.toAbsolutePath().getParent());
    return aside;
  }

  private void load(Ensemble founders) throws IOException {
    long zxid = database.loadDataBase();
    EpochFile read =
        zxid == 0 && Files.notExists(epochFile())
            ? EpochFile.blank(founders)
            : EpochFile.read(epochFile());
    if (zxid < read.epochZxid()) {
      throw new IOException("the log ends at 0x%x, before its epoch began".formatted(zxid));
    }
    if (getEpochFromZxid(zxid) > read.currentEpoch()) {
      // It died while catching up, but after it had all that this epoch began with.
      read = read.inEpoch(getEpochFromZxid(zxid), zxid);
    }
    boolean alone = founders.hasOneServer() && read.proposed().hasOneServer();
    if (alone || read.proposed().version() == 0) {
      Ensemble here = new Ensemble(read.proposed().version(), founders.servers());
      read = read.among(here, here); // Nobody else depends on the addresses, so they may change.
    }
    epochs = read;
  }

  /** Makes durable what was read, and writes what ZooKeeper reads. A failure here is no damage. */
  void prepare(RecoveryCheck check) throws IOException {
    log.syncEverything();
    Ensemble ensemble = check.ensemble();
    updateEpochs(
        old ->
            old.accepting(check.acceptedEpoch()).among(ensemble, ensemble.orNewer(old.proposed())));
    Path files = log.getSnapDir().toPath();
    Files.writeString(files.resolve(QuorumPeer.CURRENT_EPOCH_FILENAME), "" + epochs.currentEpoch());
    Files.writeString(
        files.resolve(QuorumPeer.ACCEPTED_EPOCH_FILENAME), "" + epochs.acceptedEpoch());
  }

  synchronized void updateEpochs(UnaryOperator<EpochFile> change) throws IOException {
    EpochFile changed = change.apply(epochs);
    try {
      changed.write(epochFile());
      epochs = changed;
      renewMarker();
    } catch (IOException e) {
      fail(e);
      throw e;
    }
  }

  /** This disk's restart marker, which from now on follows it. */
  RestartMarker marker(ServerAddress self) {
    if (marker == null) {
      marker =
          new RestartMarker(
              self, folder, () -> status(ServerStatus.Phase.WAITING), InstantSource.system());
    }
    return marker;
  }

  private void renewMarker() throws IOException {
    if (marker != null) {
      marker.renew();
    }
  }

  ServerStatus status(ServerStatus.Phase phase) {
    EpochFile now = epochs;
    long position = Math.max(makeZxid(now.currentEpoch(), 0), log.syncedZxid());
    return new ServerStatus(
        phase,
        position,
        now.acceptedEpoch(),
        now.committed(),
        now.proposed(),
        database.getNodeCount(),
        database.history(now.currentEpoch()),
        current);
  }

  /** Stops the server, whose folder is then set aside. */
  private void disown(IOException reason) {
    foreign = true;
    fail(reason);
  }

  /** From now on the disk is known to hold all that the server has acknowledged. */
  void setCurrent() {
    current = true;
  }

  boolean isCurrent() {
    return current;
  }

  /**
   * Whether the disk lacks the mark of its epoch's leader, and so perhaps the ends of sessions that
   * come before it. Leaders of earlier versions leave none, so on a disk that has no mark at all
   * any write of the epoch will do.
   */
  boolean lastLeaderLeftNoMark() {
    DataNode marks = database.getNode(ServerHistory.PATH);
    long last = marks == null ? log.syncedZxid() : marks.stat.getMzxid();
    return getEpochFromZxid(last) < epochs.currentEpoch();
  }

  /** Whether a leader's history has turned out to lack writes that this disk can't take back. */
  boolean isForeign() {
    return foreign;
  }

  void purge() throws IOException {
    PurgeTxnLog.purge(folder.toFile(), folder.toFile(), SNAPSHOTS_KEPT);
  }

  /** From now on memory and disk may differ, so this object is of no more use. */
  void fail(Exception cause) {
    failure.compareAndSet(null, cause);
  }

  Optional<Exception> failure() {
    return Optional.ofNullable(failure.get());
  }

  EpochFile epochs() {
    return epochs;
  }

  CheckedTxnLog log() {
    return log;
  }

  BoundedDatabase database() {
    return database;
  }

  private Path epochFile() {
    return folder.resolve("seal");
  }

  @Override
  public void close() throws IOException {
    try (var _ = marker) {
      log.close();
    }
  }

  private final class Database extends BoundedDatabase {
    private final Object replacingTree = new Object();
    private ServerHistory history = new ServerHistory(List.of(), 0);
    private byte[] decoded;

    Database() {
      super(log);
      // A follower catches up from memory or a snapshot, never from logs that may have rotted.
      setSnapshotSizeFactor(-1);
    }

    /** As the tree has it, or had it before it began to be replaced. */
    ServerHistory history(long epoch) {
      synchronized (replacingTree) {
        if (isInitialized()) {
          long reach = Math.max(makeZxid(epoch, 0), getDataTreeLastProcessedZxid());
          DataNode node = getNode(ServerHistory.PATH); // Only now, or a mark could fall in between.
          byte[] data = node == null ? null : node.getData();
          boolean same = Arrays.equals(data, decoded);
          history = new ServerHistory(same ? history.marks() : ServerHistory.decode(data), reach);
          decoded = data;
        }
        return history;
      }
    }

    @Override
    public void clear() {
      synchronized (replacingTree) {
        super.clear();
      }
    }

    @Override
    public long loadDataBase() throws IOException {
      return isInitialized() ? getDataTreeLastProcessedZxid() : super.loadDataBase();
    }

    @Override
    public boolean truncateLog(long zxid) throws IOException {
      File newest = log.findMostRecentSnapshot();
      requireBefore(zxid, newest == null ? 0 : Util.getZxidFromName(newest.getName(), "snapshot"));
      updateEpochs(old -> old.inEpoch(old.currentEpoch(), Math.min(old.epochZxid(), zxid)));
      boolean truncated = super.truncateLog(zxid);
      log.syncEverything();
      // A snapshot also has some of the writes that were made while it was taken.
      DataTree.ZxidDigest end = getDataTree().getDigestFromLoadedSnapshot();
      requireBefore(zxid, end == null ? 0 : end.getZxid());
      return truncated;
    }

    /** ZooKeeper truncates only logs, and would keep what a snapshot has of the writes in them. */
    private void requireBefore(long zxid, long snapshot) throws IOException {
      if (snapshot > zxid) {
        IOException e =
            new IOException(
                "a snapshot is at 0x%x, but the leader's history left it at 0x%x"
                    .formatted(snapshot, zxid));
        disown(e);
        throw e;
      }
    }
  }
}
