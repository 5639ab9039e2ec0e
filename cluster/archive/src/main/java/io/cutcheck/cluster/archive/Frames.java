package io.cutcheck.cluster.archive;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Objects;
import java.util.zip.CRC32C;

/**
 * A stream of unknown length, cut into frames: a length, a CRC-32C that also covers the frame's
 * offset, and the bytes. An empty frame ends it. Closing either stream does nothing.
 */
final class Frames {
  private static final int HEADER_BYTES = 8;
  private static final int MOST_BYTES = 64 << 10;

  private Frames() {}

  private static int checksum(long offset, byte[] bytes, int length) {
    var crc = new CRC32C();
    crc.update(ByteBuffer.allocate(Long.BYTES).putLong(offset).array());
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }

  /** Gives the digest all that it writes. */
  static final class Output extends OutputStream {
    private final OutputStream out;
    private final MessageDigest digest;
    private final byte[] frame = new byte[MOST_BYTES];
    private int length;
    private long offset;

    Output(OutputStream out, MessageDigest digest) {
      this.out = out;
      this.digest = digest;
    }

    @Override
    public void write(int value) throws IOException {
      if (length == MOST_BYTES) {
        endFrame();
      }
      frame[length++] = (byte) value;
    }

    @Override
    public void write(byte[] bytes, int from, int count) throws IOException {
      Objects.checkFromIndexSize(from, count, bytes.length);
      for (int done = 0; done < count; ) {
        if (length == MOST_BYTES) {
          endFrame();
        }
        int part = Math.min(count - done, MOST_BYTES - length);
        System.arraycopy(bytes, from + done, frame, length, part);
        length += part;
        done += part;
      }
    }

    /** Returns how many bytes were written in all. */
    long finish() throws IOException {
      if (length > 0) {
        endFrame();
      }
      endFrame();
      return offset;
    }

    private void endFrame() throws IOException {
      var header = ByteBuffer.allocate(HEADER_BYTES);
      header.putInt(length).putInt(checksum(offset, frame, length));
      out.write(header.array());
      out.write(frame, 0, length);
      digest.update(header.array());
      digest.update(frame, 0, length);
      offset += HEADER_BYTES + length;
      length = 0;
    }
  }

  /** Gives the digest all that it reads, and reads nothing past the empty frame. */
  static final class Input extends InputStream {
    private final InputStream in;
    private final MessageDigest digest;
    private final byte[] frame = new byte[MOST_BYTES];
    private int length;
    private int next;
    private long offset;
    private boolean ended;

    Input(InputStream in, MessageDigest digest) {
      this.in = in;
      this.digest = digest;
    }

    @Override
    public int read() throws IOException {
      return hasMore() ? frame[next++] & 0xff : -1;
    }

    @Override
    public int read(byte[] bytes, int from, int count) throws IOException {
      Objects.checkFromIndexSize(from, count, bytes.length);
      if (count == 0 || !hasMore()) {
        return count == 0 ? 0 : -1;
      }
      int part = Math.min(count, length - next);
      System.arraycopy(frame, next, bytes, from, part);
      next += part;
      return part;
    }

    /** Skips the rest, and returns how many bytes were read in all. */
    long finish() throws IOException {
      while (hasMore()) {
        next = length;
      }
      return offset;
    }

    private boolean hasMore() throws IOException {
      if (next == length && !ended) {
        var header = ByteBuffer.wrap(in.readNBytes(HEADER_BYTES));
        int size = header.limit() < HEADER_BYTES ? -1 : header.getInt();
        if (size < 0
            || size > MOST_BYTES
            || in.readNBytes(frame, 0, size) < size
            || header.getInt() != checksum(offset, frame, size)) {
          throw new DamagedData("the snapshot is damaged or cut short after byte " + offset);
        }
        digest.update(header.array());
        digest.update(frame, 0, size);
        offset += HEADER_BYTES + size;
        length = size;
        next = 0;
        ended = size == 0;
      }
      return !ended;
    }
  }
}
