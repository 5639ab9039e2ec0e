package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.DurableFiles;
import io.cutcheck.cluster.common.MachineMemory;
import io.cutcheck.cluster.common.Sha256;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the newest {@link LogPosition} of this node, and syncs it every 5 s if it has changed. The
 * first of a cluster is synced at once: without it, this node's archive passes for a restored copy.
 *
 * <p>A second copy in the {@link MachineMemory} lets the node know better than its folder, if that
 * is put back to an earlier state without a reboot.
 */
public final class LogPositionFile {
  private static final Logger LOG = LoggerFactory.getLogger(LogPositionFile.class);
  private static final Duration SYNC_EVERY = Duration.ofSeconds(5);
  private static final int FIELD_BYTES = 3 * Long.BYTES;

  private static final String MEMORY_PREFIX = "cutcheck-heard-";
  private static final Duration KEPT_IN_MEMORY = Duration.ofDays(7);

  private final Path file;
  private final AtomicReference<LogPosition> newest;
  private final Semaphore ofNewCluster = new Semaphore(0);
  private LogPosition synced;

  private LogPositionFile(Path file, LogPosition found) {
    this.file = file;
    this.newest = new AtomicReference<>(found);
    this.synced = found;
  }

  /** A damaged file counts as none, like that of a node with a new disk. */
  public static LogPositionFile open(Path file, BackgroundTasks tasks) throws IOException {
    var positions = new LogPositionFile(file, Files.exists(file) ? read(file) : null);
    positions.recall();
    tasks.repeat(
        "syncing the newest position",
        Duration.ZERO,
        () -> {
          tasks.clock().await(SYNC_EVERY, positions.ofNewCluster::tryAcquire);
          positions.sync();
        });
    return positions;
  }

  public Optional<LogPosition> newest() {
    return Optional.ofNullable(newest.get());
  }

  /**
   * Does no I/O. Call it only once a leader has accepted {@link #newest}, or the evidence of a
   * history that went back is overwritten.
   */
  public void hear(LogPosition heard) {
    LogPosition before =
        newest.getAndUpdate(
            known ->
                known != null
                        && known.cluster() == heard.cluster()
                        && known.position() >= heard.position()
                    ? known
                    : heard);
    if (before == null || before.cluster() != heard.cluster()) {
      ofNewCluster.release();
    }
  }

  private void sync() throws IOException {
    LogPosition now = newest.get();
    if (now != null && !now.equals(synced)) {
      var bytes = ByteBuffer.allocate(FIELD_BYTES + Integer.BYTES);
      bytes.putLong(now.cluster()).putLong(now.position()).putLong(now.open());
      bytes.putInt(checksum(bytes.array()));
      DurableFiles.createFolder(file.toAbsolutePath().getParent());
      Path written = file.resolveSibling(file.getFileName() + ".new");
      DurableFiles.publish(Files.write(written, bytes.array()), file);
      synced = now;
      memorize(bytes.array());
    }
  }

  /** Empty for a simulated disk. */
  private Optional<Path> inMemory() {
    String folder =
        Sha256.of(file.toAbsolutePath().toString().getBytes(StandardCharsets.UTF_8)).hash();
    return Optional.of(MachineMemory.folder().resolve(MEMORY_PREFIX + folder))
        .filter(
            copy -> copy.getFileSystem().equals(file.getFileSystem()) && MachineMemory.exists());
  }

  private void memorize(byte[] bytes) throws IOException {
    if (inMemory().orElse(null) instanceof Path copy && Files.isWritable(copy.getParent())) {
      Path draft = Files.createTempFile(copy.getParent(), MEMORY_PREFIX, null);
      try {
        Files.move(Files.write(draft, bytes), copy, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(draft);
      }
    }
  }

  /** Only for the folder's own cluster, since emptying a folder is the way to begin afresh. */
  private void recall() {
    try {
      if (inMemory().orElse(null) instanceof Path copy) {
        if (synced != null
            && MachineMemory.isOurs(copy)
            && read(copy) instanceof LogPosition later
            && later.cluster() == synced.cluster()) {
          hear(later);
        }
        MachineMemory.removeBefore(MEMORY_PREFIX, Clock.SYSTEM.now().minus(KEPT_IN_MEMORY));
      }
    } catch (IOException e) {
      LOG.debug("this machine's memory has no position", e);
    }
  }

  private static LogPosition read(Path file) throws IOException {
    if (Files.size(file) == FIELD_BYTES + Integer.BYTES) {
      var bytes = ByteBuffer.wrap(Files.readAllBytes(file));
      if (bytes.getInt(FIELD_BYTES) == checksum(bytes.array())) {
        return new LogPosition(bytes.getLong(), bytes.getLong(), bytes.getLong());
      }
    }
    LOG.warn("{} is damaged, and will be written anew", file);
    return null;
  }

  private static int checksum(byte[] bytes) {
    var crc = new CRC32C();
    crc.update(bytes, 0, FIELD_BYTES);
    return (int) crc.getValue();
  }
}
