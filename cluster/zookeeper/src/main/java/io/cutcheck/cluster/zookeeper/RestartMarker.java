package io.cutcheck.cluster.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.cutcheck.cluster.common.MachineMemory;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file in the machine's memory that records how far the server's disk has come. It outlives the
 * process but is on no disk, so it can show that the disk was not rolled back, and a restarted
 * server may then vote at once. Without one, as after a reboot, a {@link RecoveryCheck} decides.
 *
 * <p>Invariant: while a marker exists, the server has acknowledged and promised nothing beyond it.
 * So it is renewed before each acknowledgement, and revoked before the server starts on a disk that
 * does not match it.
 */
final class RestartMarker implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RestartMarker.class);

  private static final String PREFIX = "cutcheck-keeper-";

  /** An older one may have come back with a snapshot of the whole machine, memory and all. */
  static final Duration VALIDITY = Duration.ofMinutes(10);

  private final Path file;
  private final Path diskIdFile;
  private final Supplier<ServerStatus> disk;
  private final InstantSource clock;
  private RandomAccessFile issued;
  private long diskId;

  RestartMarker(ServerAddress self, Path folder, Supplier<ServerStatus> disk, InstantSource clock) {
    this.file = fileOf(self);
    this.diskIdFile = folder.resolve("id");
    this.disk = disk;
    this.clock = clock;
  }

  /** Named after the server and not its disk, so that a life on another disk can revoke it. */
  static Path fileOf(ServerAddress server) {
    return MachineMemory.folder().resolve(PREFIX + URLEncoder.encode(server.toString(), UTF_8));
  }

  /** Whether the disk is known to hold all that the server has ever acknowledged. */
  boolean holds() {
    try {
      long[] marks = marks();
      if (!MachineMemory.isOurs(file) || Files.size(file) != bytesFor(marks)) {
        return false;
      }
      LongBuffer note = ByteBuffer.wrap(Files.readAllBytes(file)).asLongBuffer();
      long age = clock.millis() - note.get();
      return age >= 0
          && age < VALIDITY.toMillis()
          && note.get() == Long.parseLong(Files.readString(diskIdFile))
          && IntStream.range(0, marks.length).allMatch(i -> marks[i] >= note.get(2 + i));
    } catch (IOException | NumberFormatException none) {
      return false;
    }
  }

  /** For a disk that is known to be current. If none can be made, there is none. */
  synchronized void issue() throws IOException {
    try {
      if (issued == null && MachineMemory.exists()) {
        write();
        MachineMemory.removeBefore(PREFIX, clock.instant().minus(VALIDITY));
      }
    } catch (IOException e) {
      LOG.warn(
          "if this ZooKeeper server restarts it will need word from the others: {}", e.toString());
      close();
      issued = null;
      revoke();
    }
  }

  private void write() throws IOException {
    try {
      diskId = Long.parseLong(Files.readString(diskIdFile));
    } catch (IOException | NumberFormatException none) {
      diskId = new SecureRandom().nextLong();
      Files.writeString(diskIdFile, Long.toString(diskId));
    }
    Path draft = Files.createTempFile(MachineMemory.folder(), PREFIX, null);
    try {
      issued = new RandomAccessFile(draft.toFile(), "rw");
      renew();
      Files.move(draft, file, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /** Follows the disk. Nothing that the disk has gained may be acknowledged if this fails. */
  synchronized void renew() throws IOException {
    if (issued != null) {
      long[] marks = marks();
      ByteBuffer note = ByteBuffer.allocate(bytesFor(marks));
      note.asLongBuffer().put(clock.millis()).put(diskId).put(marks);
      issued.seek(0);
      issued.write(note.array());
    }
  }

  void revoke() throws IOException {
    if (MachineMemory.isOurs(file)) {
      Files.deleteIfExists(file);
    }
  }

  /**
   * For a disk that may be an old copy. It gets a new id, or the next marker would also vouch for
   * the disk that it was copied from, which may be further along a history that was given up.
   */
  void revokeWithId() throws IOException {
    revoke();
    Files.deleteIfExists(diskIdFile);
  }

  private long[] marks() {
    ServerStatus now = disk.get();
    return new long[] {
      now.position(), now.acceptedEpoch(), now.committed().version(), now.proposed().version()
    };
  }

  private static int bytesFor(long[] marks) {
    return Long.BYTES * (2 + marks.length);
  }

  /** The restart marker stays, and can no longer be renewed. */
  @Override
  public synchronized void close() throws IOException {
    if (issued != null) {
      issued.close();
    }
  }
}
