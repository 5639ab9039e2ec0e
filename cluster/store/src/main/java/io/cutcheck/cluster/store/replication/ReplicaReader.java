package io.cutcheck.cluster.store.replication;

import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.cluster.store.SliceReader;
import io.cutcheck.cluster.store.StoreViewReader;
import io.cutcheck.cluster.store.disk.LocalReplicas;
import io.cutcheck.cluster.store.scratch.HashedFile;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Reads slices from this node's disk, or else from a replica. What it misses goes to repair. */
public record ReplicaReader(
    String node,
    LocalReplicas disk,
    ScratchFolder scratch,
    ReplicaFetcher fetcher,
    StoreViewReader views,
    RepairQueue repairs) {
  private static final Duration LONGEST_ARRIVAL = Duration.ofSeconds(3);

  /**
   * A copy that turns bad during the reading is caught by a second check, by the first one's CRCs.
   */
  public <T> T read(FileSlice slice, RunStore.CopyReader<T> reader) throws IOException {
    FileName file = awaited(slice);
    if (SliceReader.isWhole(slice) && disk.toRead(file).orElse(null) instanceof HashedFile local) {
      try {
        T result = reader.read(local.unchecked());
        if (isUnchanged(file, local)) {
          return result;
        }
      } catch (IOException e) {
        if (isUnchanged(file, local)) {
          throw e;
        }
      }
    }
    try (HashedFile copy = fetch(slice, SliceReader.toScratch(slice, scratch))) {
      return copy.read(reader::read);
    }
  }

  public <T> T readOnce(FileSlice slice, RunStore.CopyReader<T> reader) throws IOException {
    FileName file = FileName.parse(slice.file());
    Optional<Path> local = SliceReader.isWhole(slice) ? disk.sound(file) : Optional.empty();
    if (local.isPresent()) {
      return reader.read(local.get());
    }
    try (HashedFile copy = fetch(slice, SliceReader.toScratch(slice, scratch))) {
      copy.requireSound();
      return reader.read(copy.unchecked());
    }
  }

  public byte[] bytes(FileSlice slice) throws IOException {
    return fetch(slice, SliceReader.toMemory(slice));
  }

  private <T> T fetch(FileSlice slice, SliceReader.Sink<T> sink) throws IOException {
    FileName file = awaited(slice);
    if (fromDisk(file, slice, sink) instanceof T result) {
      return result;
    }
    FileRow row = views.recent(slice.file()).file();
    if (row == null) {
      throw new Unavailable("a file of " + file.run() + " has just been replaced or deleted");
    }
    // Repair reads a pack to salvage it, and must not hasten its own next attempt by that.
    BiConsumer<FileName, Duration> repair =
        file.run().startsWith(StoredFile.PACK) ? repairs::missing : repairs::lacking;
    if (row.replicas().contains(node)) {
      repair.accept(file, RepairQueue.SOON);
    }
    // The first replica comes last. It had the run's first check, so when another node needs the
    // file the reason is often that it is busy, or has just died and is not known to have.
    var sources = new ArrayList<>(row.replicas());
    Collections.rotate(sources, -1);
    try {
      return fetcher.fromPeers(slice, sources, false, sink);
    } catch (Unavailable e) {
      repair.accept(file, Duration.ZERO);
      throw e;
    }
  }

  /** Null if there is no sound copy here. */
  private <T> T fromDisk(FileName file, FileSlice slice, SliceReader.Sink<T> sink) {
    Optional<Path> copy =
        SliceReader.isWhole(slice) ? disk.unchecked(file) : disk.uncheckedPart(file);
    if (!(copy.orElse(null) instanceof Path path)) {
      return null;
    }
    T result;
    try (InputStream in = SliceReader.open(path, slice.offset())) {
      result = sink.take(in);
    } catch (IOException e) {
      result = null;
    }
    if (result == null) {
      disk.sound(file);
    }
    return result;
  }

  private boolean isUnchanged(FileName file, HashedFile copy) {
    if (LocalReplicas.isUnchanged(copy)) {
      return true;
    }
    disk.sound(file);
    return false;
  }

  /** A job may begin once two replicas have its run. The third must not fetch it twice. */
  private FileName awaited(FileSlice slice) throws InterruptedIOException {
    FileName file = FileName.parse(slice.file());
    try {
      if (disk.uncheckedPart(file).isEmpty()) {
        fetcher.awaitArrival(file, LONGEST_ARRIVAL);
      }
      return file;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while " + file + " was on its way");
    }
  }
}
