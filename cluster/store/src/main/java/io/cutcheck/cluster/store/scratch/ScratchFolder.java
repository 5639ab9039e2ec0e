package io.cutcheck.cluster.store.scratch;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.DurableFiles;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The folder through which every byte enters this node. What a node left there is removed at start.
 * It stops taking bytes while there is still room, so that the ZooKeeper server's log on the same
 * disk never runs out.
 */
public final class ScratchFolder {
  private static final long CHECK_ROOM_EVERY_BYTES = 1 << 20;

  /** The names of {@link #newPath}, of a search's spill, and of a link's draft. */
  private static final Pattern OWN_NAME =
      Pattern.compile(
          "spool-[0-9]+|cutcheck-[0-9]+\\.spill|\\.[0-9a-f]{8}(-[0-9a-f]{4}){4}[0-9a-f]{8}");

  /** Writes a file's content. */
  public interface Writer<E extends Exception> {
    void write(OutputStream out) throws IOException, E;
  }

  private final Path folder;
  private final FileStore volume;
  private final long reserveBytes;
  private final DiskActivity activity;

  private final AtomicLong names = new AtomicLong();
  private volatile long owedBytes;

  /** A negative reserve means a tenth of the disk, and at most 1 GiB. */
  public ScratchFolder(Path folder, long reserveBytes, Clock clock) throws IOException {
    this.activity = new DiskActivity(clock);
    this.folder = Files.createDirectories(folder);
    this.volume = Files.getFileStore(folder);
    this.reserveBytes =
        reserveBytes >= 0 ? reserveBytes : Math.min(1 << 30, volume.getTotalSpace() / 10);
    for (Path leftover : leftoversIn(folder)) {
      List<Path> files;
      try (Stream<Path> all = Files.walk(leftover)) {
        files = all.toList();
      }
      for (Path file : files.reversed()) {
        Files.delete(file);
      }
    }
  }

  /** The same, in real time. */
  public ScratchFolder(Path folder, long reserveBytes) throws IOException {
    this(folder, reserveBytes, Clock.SYSTEM);
  }

  /** What a node that starts would remove. Anything else in the folder is somebody else's. */
  public static List<Path> leftoversIn(Path folder) throws IOException {
    return DurableFiles.list(folder).stream()
        .filter(entry -> OWN_NAME.matcher(entry.getFileName().toString()).matches())
        .toList();
  }

  /**
   * Makes the folder again, for this user alone, if a cleaner of temporary files has removed it.
   */
  public void restore() throws IOException {
    if (Files.notExists(folder)) {
      Files.createDirectories(
          folder,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }
  }

  public DiskActivity activity() {
    return activity;
  }

  public Path folder() {
    return folder;
  }

  public long reserveBytes() {
    return reserveBytes;
  }

  /** Keeps so much from new runs, beside the reserve, for the reports of those that are queued. */
  public void setOwedBytes(long bytes) {
    owedBytes = bytes;
  }

  /** Room for new runs. */
  public long freeBytes() {
    return Math.max(0, bytesAboveReserve() - owedBytes);
  }

  /** Room for the copies and checkpoints of runs that are acknowledged already. */
  public long bytesAboveReserve() {
    try {
      return Math.max(0, volume.getUsableSpace() - reserveBytes);
    } catch (IOException e) {
      return 0;
    }
  }

  /** Takes in a new run. It may use a quarter of the reserve, but then only on its way to peers. */
  public ReceivedUpload upload(InputStream in, long maxBytes) throws IOException {
    return upload(out -> Sha256.copyUnhashed(in, out, maxBytes));
  }

  /** The same, for a run that is packed here, or cut out of a larger upload. */
  public <E extends Exception> ReceivedUpload upload(Writer<E> writer) throws IOException, E {
    return new ReceivedUpload(write(writer, reserveBytes - reserveBytes / 4));
  }

  /** Takes in a file that work already acknowledged needs. It may use half of the reserve. */
  public HashedFile spool(InputStream in, long maxBytes) throws IOException {
    return write(out -> Sha256.copyUnhashed(in, out, maxBytes));
  }

  /** Takes in another form of a new run. */
  public HashedFile write(Writer<IOException> writer) throws IOException {
    return write(writer, reserveBytes / 2);
  }

  /** The same file under a second name, so that each can be closed by itself. */
  public HashedFile duplicate(HashedFile original) throws IOException {
    return original.linkAs(newPath());
  }

  /** A name in this folder that nothing has yet. */
  private Path newPath() {
    return folder.resolve("spool-" + names.incrementAndGet());
  }

  private <E extends Exception> HashedFile write(Writer<E> writer, long keepFree)
      throws IOException, E {
    Path file = newPath();
    boolean filled = false;
    try {
      MessageDigest digest = Sha256.newDigest();
      HashedFile result;
      try (GuardedOutput out =
          new GuardedOutput(activity.during(0, () -> Files.newOutputStream(file)), keepFree)) {
        var checked = new ChecksumOutputStream(new DigestOutputStream(out, digest));
        writer.write(checked);
        result = new HashedFile(file, Sha256.finish(digest, out.written), checked.checksum());
      }
      filled = true;
      return result;
    } finally {
      if (!filled) {
        Files.deleteIfExists(file);
      }
    }
  }

  /** Counts its bytes, and stops while the disk still has room. */
  private final class GuardedOutput extends OutputStream {
    private final OutputStream file;
    private final long keepFree;
    private long written;
    private long nextCheck;

    GuardedOutput(OutputStream file, long keepFree) {
      this.file = file;
      this.keepFree = keepFree;
    }

    @Override
    public void write(int b) throws IOException {
      write(new byte[] {(byte) b}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int from, int count) throws IOException {
      if (written >= nextCheck) {
        nextCheck = written + CHECK_ROOM_EVERY_BYTES;
        if (volume.getUsableSpace() < keepFree + count) {
          throw new Unavailable("this node's disk is full");
        }
      }
      written += count;
      activity.during(
          count,
          () -> {
            file.write(bytes, from, count);
            return null;
          });
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
