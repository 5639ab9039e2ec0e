package io.cutcheck.trace;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Reads a range of a file that is known to exist. Leaves the channel open. */
final class FileSlice extends InputStream {
  /** The channel copies through a native buffer of the size of each read, and keeps it. */
  private static final int MOST_AT_ONCE = 1 << 18;

  private final FileChannel channel;
  private final long end;
  private long position;

  FileSlice(FileChannel channel, long position, long size) {
    this.channel = channel;
    this.position = position;
    this.end = position + size;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int from, int length) throws IOException {
    if (position == end) {
      return length == 0 ? 0 : -1;
    }
    int wanted = (int) Math.min(Math.min(length, MOST_AT_ONCE), end - position);
    int count = channel.read(ByteBuffer.wrap(into, from, wanted), position);
    if (count < 0) {
      throw new EOFException("the file became shorter while it was read");
    }
    position += count;
    return count;
  }
}
