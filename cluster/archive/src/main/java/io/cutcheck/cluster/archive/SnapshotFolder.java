package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.DurableFiles;
import io.cutcheck.cluster.common.Sha256;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The snapshots on one node's disk. A file gets its name once it has been synced and read back. */
record SnapshotFolder(Path folder) {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotFolder.class);
  private static final String UNFINISHED = ".part";
  private static final String DAMAGED = "damaged";
  private static final Pattern NAME =
      Pattern.compile(
          "([0-9a-f]{16})-([0-9]{18})-([0-9a-f]{64})-([0-9a-f]{64})-([0-9]{1,18})\\.snapshot");

  /** Fills a new file, and says what it should now hold. */
  interface Filler {
    Snapshot fill(Path file) throws IOException, InterruptedException;
  }

  static SnapshotFolder open(Path folder) throws IOException {
    for (Path file : DurableFiles.list(folder)) {
      if (file.toString().endsWith(UNFINISHED)) {
        Files.delete(file);
      }
    }
    return new SnapshotFolder(folder);
  }

  Path fileOf(Snapshot snapshot) {
    BlockId at = snapshot.at();
    return folder.resolve(
        String.format(
            Locale.ROOT,
            "%016x-%018d-%s-%s-%d.snapshot",
            at.cluster(),
            at.position(),
            at.hash(),
            snapshot.file().hash(),
            snapshot.file().bytes()));
  }

  boolean has(Snapshot snapshot) {
    return Files.exists(fileOf(snapshot));
  }

  /** Within a cluster, the oldest first. */
  List<Snapshot> list() throws IOException {
    var found = new ArrayList<Snapshot>();
    for (Path file : DurableFiles.list(folder)) {
      Matcher name = NAME.matcher(file.getFileName().toString());
      if (name.matches()) {
        long cluster = Long.parseUnsignedLong(name.group(1), 16);
        found.add(
            new Snapshot(
                new BlockId(cluster, Long.parseLong(name.group(2)), name.group(3)),
                new Blob(name.group(4), Long.parseLong(name.group(5)))));
      }
    }
    return found;
  }

  Snapshot write(BlockId at, int level, SnapshotFile.ContentWriter rows)
      throws IOException, InterruptedException {
    return add(
        file -> {
          try (OutputStream out = Files.newOutputStream(file)) {
            return SnapshotFile.write(out, at, level, rows);
          }
        });
  }

  Snapshot add(Filler filler) throws IOException, InterruptedException {
    DurableFiles.createFolder(folder);
    Path file = Files.createTempFile(folder, "snapshot", UNFINISHED);
    try {
      Snapshot snapshot = filler.fill(file);
      if (!Sha256.of(file).equals(snapshot.file())) {
        throw new DamagedData("a copy of " + snapshot + " does not read back as it should");
      }
      DurableFiles.publish(file, fileOf(snapshot));
      return snapshot;
    } finally {
      Files.deleteIfExists(file);
    }
  }

  /** Reads it through. A damaged file is renamed, so that a sound one is fetched. */
  boolean verify(Snapshot snapshot) throws IOException {
    Path file = fileOf(snapshot);
    if (!has(snapshot)) {
      return false;
    }
    try {
      if (Sha256.of(file).equals(snapshot.file())) {
        return true;
      }
    } catch (IOException e) {
      if (Thread.currentThread().isInterrupted() || !has(snapshot)) {
        throw e;
      }
    }
    LOG.warn("{} is damaged, and is fetched again", file);
    Files.move(file, folder.resolve(DAMAGED), StandardCopyOption.REPLACE_EXISTING);
    return false;
  }

  /** The last damaged file is kept until newer snapshots have made it worthless. */
  void forgetDamaged() throws IOException {
    Files.deleteIfExists(folder.resolve(DAMAGED));
  }

  void removeIf(Predicate<Snapshot> obsolete) throws IOException {
    for (Snapshot snapshot : list()) {
      if (obsolete.test(snapshot)) {
        Files.deleteIfExists(fileOf(snapshot));
      }
    }
  }
}
