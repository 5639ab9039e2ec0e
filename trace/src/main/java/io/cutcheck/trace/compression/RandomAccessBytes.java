package io.cutcheck.trace.compression;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.apache.commons.compress.utils.BoundedArchiveInputStream;

/** Bytes that can be read from any position: a file, or what it decompresses to. */
public interface RandomAccessBytes {
  /** A channel copies through a native buffer of the size of each read, and keeps it. */
  int MOST_AT_ONCE = 1 << 18;

  /** Reads at least one byte, or returns -1 at the end. */
  int read(ByteBuffer into, long position) throws IOException;

  static RandomAccessBytes of(FileChannel channel) {
    return channel::read;
  }

  static RandomAccessBytes of(byte[] bytes) {
    return (into, position) -> {
      if (position >= bytes.length) {
        return -1;
      }
      int count = Math.min(into.remaining(), bytes.length - (int) position);
      into.put(bytes, (int) position, count);
      return count;
    };
  }

  /** The same, for a reader that would mistake a failure of the disk for damage to the data. */
  default RandomAccessBytes unchecked() {
    return (into, position) -> {
      try {
        return read(into, position);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    };
  }

  /** A range that is known to exist. Closing it closes nothing else. */
  default InputStream slice(long start, long size) {
    return new BoundedArchiveInputStream(start, size) {
      @Override
      protected int read(long position, ByteBuffer into) throws IOException {
        into.limit(into.position() + Math.min(into.remaining(), MOST_AT_ONCE));
        int count = RandomAccessBytes.this.read(into, position);
        if (count < 0) {
          throw new EOFException("the file became shorter while it was read");
        }
        into.flip();
        return count;
      }
    };
  }
}
