package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.common.Sha256;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.MessageDigest;
import java.util.Arrays;

/**
 * The container of a snapshot or a backup, written and read as a stream. It is a series of {@link
 * Frames}: the block and the format level, then the content, then an empty frame. The SHA-256 of
 * all that follows. So a reader is never given a damaged byte, and a short file never seems whole.
 */
public final class SnapshotFile {
  private static final int MAGIC = 0x43435301;

  /** Writes the rows. It need not close the stream. */
  public interface ContentWriter {
    void write(OutputStream out) throws IOException, InterruptedException;
  }

  /** Reads the rows, which have this format level. */
  public interface ContentReader {
    void read(int level, InputStream in) throws IOException, InterruptedException;
  }

  private SnapshotFile() {}

  /** Leaves the stream open. */
  public static Snapshot write(OutputStream file, BlockId at, int level, ContentWriter rows)
      throws IOException, InterruptedException {
    MessageDigest digest = Sha256.newDigest();
    var frames = new Frames.Output(file, digest);
    var header = new DataOutputStream(frames);
    header.writeInt(MAGIC);
    at.write(header);
    header.writeInt(level);
    rows.write(frames);
    long bytes = frames.finish();
    byte[] sum = sumSoFar(digest);
    file.write(sum);
    digest.update(sum);
    return new Snapshot(at, Sha256.finish(digest, bytes + sum.length));
  }

  /**
   * Reads to the end, even if the reader does not.
   *
   * @throws DamagedData perhaps after the reader has been given a sound part of the rows
   */
  public static Snapshot read(InputStream file, ContentReader rows)
      throws IOException, InterruptedException {
    MessageDigest digest = Sha256.newDigest();
    var frames = new Frames.Input(file, digest);
    var header = new DataInputStream(frames);
    if (header.readInt() != MAGIC) {
      throw new DamagedData("the snapshot has a layout that this version does not know");
    }
    BlockId at = BlockId.read(header);
    rows.read(header.readInt(), frames);
    long bytes = frames.finish();
    byte[] sum = sumSoFar(digest);
    if (!Arrays.equals(sum, file.readNBytes(sum.length + 1))) {
      throw new DamagedData("the snapshot at " + at + " fails its SHA-256");
    }
    digest.update(sum);
    return new Snapshot(at, Sha256.finish(digest, bytes + sum.length));
  }

  private static byte[] sumSoFar(MessageDigest digest) {
    try {
      return ((MessageDigest) digest.clone()).digest();
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException(e);
    }
  }
}
