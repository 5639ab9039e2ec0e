package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.common.Bucket;
import io.cutcheck.cluster.common.DurableFiles;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.TooLarge;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Moves snapshots to and from a bucket, through files in a scratch folder. */
record BucketSnapshots(Bucket bucket, Path scratch) {
  /** Opened anew for each attempt of a get. */
  interface Sink {
    OutputStream open() throws IOException;
  }

  Snapshot store(BlockId at, int level, SnapshotFile.ContentWriter rows)
      throws IOException, InterruptedException {
    Path file = newFile();
    try {
      Snapshot snapshot;
      try (OutputStream out = Files.newOutputStream(file)) {
        snapshot = SnapshotFile.write(out, at, level, rows);
      }
      bucket.put(BucketKeys.rows(snapshot), file, snapshot.file());
      requireCopy(snapshot, OutputStream::nullOutputStream);
      return snapshot;
    } finally {
      Files.deleteIfExists(file);
    }
  }

  void read(Snapshot snapshot, SnapshotFile.ContentReader rows)
      throws IOException, InterruptedException {
    Path file = newFile();
    try {
      requireCopy(snapshot, () -> Files.newOutputStream(file));
      try (InputStream in = Files.newInputStream(file)) {
        SnapshotFile.read(in, rows);
      }
    } finally {
      Files.deleteIfExists(file);
    }
  }

  /** False if it is missing or damaged. */
  boolean copyIfSound(Snapshot snapshot, Sink sink) throws IOException {
    return bucket
        .get(
            BucketKeys.rows(snapshot),
            in -> {
              try (OutputStream out = sink.open()) {
                return Sha256.copy(in, out, snapshot.file().bytes()).equals(snapshot.file());
              } catch (TooLarge e) {
                return false;
              }
            })
        .orElse(false);
  }

  private void requireCopy(Snapshot snapshot, Sink sink) throws IOException {
    if (!copyIfSound(snapshot, sink)) {
      throw new Unavailable(
          bucket.location() + "/" + BucketKeys.rows(snapshot) + " is missing or damaged");
    }
  }

  private Path newFile() throws IOException {
    return Files.createTempFile(Files.createDirectories(scratch), "snapshot", ".part");
  }

  /** Removes what an earlier process left. */
  void clearScratch() throws IOException {
    for (Path file : DurableFiles.list(scratch)) {
      if (file.getFileName().toString().matches("snapshot[0-9]+\\.part")) {
        Files.delete(file);
      }
    }
  }
}
