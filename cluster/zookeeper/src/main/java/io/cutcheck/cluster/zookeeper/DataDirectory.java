package io.cutcheck.cluster.zookeeper;

import static org.apache.zookeeper.server.util.ZxidUtils.getEpochFromZxid;
import static org.apache.zookeeper.server.util.ZxidUtils.makeZxid;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.apache.commons.io.FileUtils;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.quorum.QuorumPeer;

/**
 * A server's folder, after it has been read in full and found undamaged. It is a state that the
 * server really was in once. It may still be an old one, which only the other servers can tell.
 */
final class DataDirectory implements AutoCloseable {
  private static final int SNAPSHOTS_KEPT = 3;

  private final Path folder;
  private final CheckedTxnLog log;
  private final ZKDatabase database;
  private final AtomicReference<Exception> failure = new AtomicReference<>();
  private volatile EpochFile epochs;
  private volatile RestartMarker marker;

  private DataDirectory(Path folder) throws IOException {
    this.folder = folder;
    log = new CheckedTxnLog(folder, this::fail, this::renewMarker);
    database = new Database();
  }

  /**
   * Reads the folder, or makes a blank one.
   *
   * @throws IOException if anything in it is damaged
   */
  static DataDirectory open(Path folder, Ensemble founders) throws IOException {
    DataDirectory disk = new DataDirectory(Files.createDirectories(folder));
    try {
      disk.load(founders);
      return disk;
    } catch (IOException | RuntimeException e) {
      disk.close();
      throw new IOException(folder + ": " + e, e);
    }
  }

  /** Makes way for a blank folder, and keeps the last damaged one to be looked into. */
  static void setAside(Path folder) throws IOException {
    Path aside = folder.resolveSibling(folder.getFileName() + ".damaged");
    FileUtils.deleteQuietly(aside.toFile());
    Files.move(folder, aside);
  }

  private void load(Ensemble founders) throws IOException {
    long zxid = database.loadDataBase();
    EpochFile read =
        zxid == 0 && !Files.exists(epochFile())
            ? EpochFile.blank(founders)
            : EpochFile.read(epochFile());
    if (zxid < read.epochZxid()) {
      throw new IOException("the log ends at 0x%x, before its epoch began".formatted(zxid));
    }
    if (getEpochFromZxid(zxid) > read.currentEpoch()) {
      // It died while catching up, but after it had all that this epoch began with.
      read = read.inEpoch(getEpochFromZxid(zxid), zxid);
    }
    boolean alone = founders.servers().size() == 1 && read.proposed().servers().size() == 1;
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
        database.getNodeCount());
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

  ZKDatabase database() {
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

  private final class Database extends ZKDatabase {
    Database() {
      super(log);
      // A follower catches up from memory or a snapshot, never from logs that may have rotted.
      setSnapshotSizeFactor(-1);
    }

    @Override
    public long loadDataBase() throws IOException {
      return isInitialized() ? getDataTreeLastProcessedZxid() : super.loadDataBase();
    }

    @Override
    public boolean truncateLog(long zxid) throws IOException {
      updateEpochs(old -> old.inEpoch(old.currentEpoch(), Math.min(old.epochZxid(), zxid)));
      boolean truncated = super.truncateLog(zxid);
      log.syncEverything();
      return truncated;
    }
  }
}
