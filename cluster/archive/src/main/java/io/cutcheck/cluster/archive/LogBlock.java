package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.common.Sha256;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * One step of the catalog's history. Its encoding ends with the SHA-256 of all before, which is
 * both its checksum and the hash that its successor names.
 *
 * <p>A block also names the two newest snapshots. So ZooKeeper chooses those too, and whoever has
 * the head knows all that the archive must hold: the older snapshot, and everything since.
 */
public final class LogBlock {
  /** With this much, a block still fits in a znode. */
  public static final int MOST_PAYLOAD_BYTES = 768 << 10;

  static final int MOST_BYTES = MOST_PAYLOAD_BYTES + (64 << 10);

  private static final int MAGIC = 0x43434201;
  private static final long LEAST_BYTES_BETWEEN_SNAPSHOTS = 4 << 20;

  /** Bounds the gets that a replay from a bucket takes. */
  private static final long MOST_BLOCKS_BETWEEN_SNAPSHOTS = 100_000;

  private final BlockId id;
  private final BlockId previous;
  private final boolean first;
  private final int level;
  private final BlockHome home;
  private final List<Snapshot> snapshots;
  private final long bytesSinceSnapshot;
  private final int payloadAt;
  private final byte[] encoded;

  private LogBlock(byte[] encoded) throws IOException {
    var in = new DataInputStream(new ByteArrayInputStream(encoded));
    if (in.readInt() != MAGIC) {
      throw new DamagedData("a block has a layout that this version does not know");
    }
    previous = BlockId.read(in);
    first = in.readBoolean();
    level = in.readInt();
    home = BlockHome.read(in);
    var named = new ArrayList<Snapshot>();
    for (int left = in.readUnsignedByte(); left > 0; left--) {
      named.add(Snapshot.read(in));
    }
    snapshots = List.copyOf(named);
    bytesSinceSnapshot = in.readLong();
    payloadAt = encoded.length - in.available();
    String hash =
        HexFormat.of().formatHex(encoded, encoded.length - BlockId.HASH_BYTES, encoded.length);
    id = new BlockId(previous.cluster(), previous.position() + 1, hash);
    this.encoded = encoded;
  }

  /** The caller must leave the array unchanged. */
  public static LogBlock decode(byte[] encoded) throws DamagedData {
    int body = encoded.length - BlockId.HASH_BYTES;
    MessageDigest digest = Sha256.newDigest();
    digest.update(encoded, 0, Math.max(0, body));
    if (body < 0
        || !Arrays.equals(digest.digest(), Arrays.copyOfRange(encoded, body, encoded.length))) {
      throw new DamagedData("a block of " + encoded.length + " bytes fails its checksum");
    }
    try {
      return new LogBlock(encoded);
    } catch (IOException | IllegalArgumentException e) {
      throw new DamagedData("a block can't be read: " + e.getMessage());
    }
  }

  static Optional<LogBlock> ifSound(byte[] encoded) {
    try {
      return Optional.of(decode(encoded));
    } catch (DamagedData e) {
      return Optional.empty();
    }
  }

  /** The block that follows the origin or a snapshot. */
  static LogBlock first(
      BlockId after, Optional<Snapshot> base, BlockHome home, int level, byte[] payload) {
    if (base.isPresent() && !base.get().at().equals(after)) {
      throw new IllegalArgumentException(base.get() + " is not at " + after);
    }
    return encode(after, true, level, home, base.stream().toList(), 0, payload);
  }

  /** The successor. It names the stored snapshot if that is {@linkplain #lacks new}. */
  LogBlock next(Optional<Snapshot> stored, BlockHome nextHome, int nextLevel, byte[] payload) {
    if (stored.filter(this::lacks).isEmpty()) {
      return encode(
          id, false, nextLevel, nextHome, snapshots, bytesSinceSnapshot + encoded.length, payload);
    }
    List<Snapshot> named =
        snapshots.isEmpty() ? List.of(stored.get()) : List.of(stored.get(), snapshots.getFirst());
    return encode(id, false, nextLevel, nextHome, named, 0, payload);
  }

  /** Whether the snapshot is later than any that this block names, and not later than the block. */
  boolean lacks(Snapshot snapshot) {
    long position = snapshot.at().position();
    return snapshot.at().cluster() == id.cluster()
        && position > snapshotPosition()
        && position <= position();
  }

  private static LogBlock encode(
      BlockId previous,
      boolean first,
      int level,
      BlockHome home,
      List<Snapshot> snapshots,
      long bytesSinceSnapshot,
      byte[] payload) {
    if (payload.length > MOST_PAYLOAD_BYTES) {
      throw new IllegalArgumentException("a block can't hold " + payload.length + " bytes");
    }
    var bytes = new ByteArrayOutputStream(payload.length + 512);
    try (var out = new DataOutputStream(bytes)) {
      out.writeInt(MAGIC);
      previous.write(out);
      out.writeBoolean(first);
      out.writeInt(level);
      BlockHome.write(home, out);
      out.writeByte(snapshots.size());
      for (Snapshot snapshot : snapshots) {
        snapshot.write(out);
      }
      out.writeLong(bytesSinceSnapshot);
      out.write(payload);
      out.write(Sha256.newDigest().digest(bytes.toByteArray()));
      return new LogBlock(bytes.toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public BlockId id() {
    return id;
  }

  public long position() {
    return id.position();
  }

  public BlockId previous() {
    return previous;
  }

  /** Whether a founding or a rebuild made it, so that its home need have no earlier block. */
  public boolean isFirst() {
    return first;
  }

  /** The format of the payload. */
  public int level() {
    return level;
  }

  public BlockHome home() {
    return home;
  }

  /** Up to two, the newer first. With none, the history starts from empty rows. */
  public List<Snapshot> snapshots() {
    return snapshots;
  }

  /** The archive must have every block after this one. */
  public BlockId base() {
    return snapshots.isEmpty() ? BlockId.origin(id.cluster()) : snapshots.getLast().at();
  }

  /** Whether the log has outgrown the newest snapshot. */
  public boolean wantsSnapshot() {
    long last = snapshots.isEmpty() ? 0 : snapshots.getFirst().file().bytes();
    return bytesSinceSnapshot > Math.max(LEAST_BYTES_BETWEEN_SNAPSHOTS, last)
        || position() - snapshotPosition() > MOST_BLOCKS_BETWEEN_SNAPSHOTS;
  }

  private long snapshotPosition() {
    return snapshots.isEmpty() ? 0 : snapshots.getFirst().at().position();
  }

  public byte[] payload() {
    return Arrays.copyOfRange(encoded, payloadAt, encoded.length - BlockId.HASH_BYTES);
  }

  /** The block's own array, which the caller must leave unchanged. */
  public byte[] encoded() {
    return encoded;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LogBlock block && id.equals(block.id);
  }

  @Override
  public int hashCode() {
    return id.hashCode();
  }

  @Override
  public String toString() {
    return id.toString();
  }
}
