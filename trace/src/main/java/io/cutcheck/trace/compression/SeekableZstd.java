package io.cutcheck.trace.compression;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.cutcheck.trace.BadLogException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.Optional;

/**
 * Reads any range of a file in Zstandard's seekable format: independent frames, followed by a table
 * of their sizes, which other decompressors skip. Safe for many threads. Damage is a {@link
 * BadLogException}.
 */
public final class SeekableZstd {
  public static final int SKIPPABLE_MAGIC = 0x184D2A5E;
  public static final int SEEKABLE_MAGIC = 0x8F92EAB1;
  public static final int FOOTER_BYTES = 9;
  public static final int ENTRY_BYTES = 8;

  /** These two bound the work that a hostile file can cause. */
  public static final int MOST_FRAME_BYTES = 256 << 10;

  public static final int MOST_FRAMES = 1 << 16;

  private static final int FRAME_MAGIC = 0xFD2FB528;
  private static final int TABLE_HEADER_BYTES = 8;

  private record Frame(int number, byte[] bytes) {}

  private final RandomAccessBytes file;

  /** Where each frame starts in the file and in its content, and where the last one ends. */
  private final long[] stored;

  private final long[] content;

  /** Spares a scan of small pieces from decompressing their frame for each. */
  private volatile Frame last = new Frame(-1, null);

  private SeekableZstd(RandomAccessBytes file, long[] stored, long[] content) {
    this.file = file;
    this.stored = stored;
    this.content = content;
  }

  /** Empty unless the file has this format, within the limits above. Leaves the channel open. */
  public static Optional<SeekableZstd> of(FileChannel channel) throws IOException {
    return of(RandomAccessBytes.of(channel), channel.size());
  }

  public static Optional<SeekableZstd> of(RandomAccessBytes file, long size) throws IOException {
    if (size < TABLE_HEADER_BYTES + FOOTER_BYTES
        || read(file, 0, Integer.BYTES).getInt() != FRAME_MAGIC) {
      return Optional.empty();
    }
    ByteBuffer footer = read(file, size - FOOTER_BYTES, FOOTER_BYTES);
    int frames = footer.getInt();
    long tableStart = size - FOOTER_BYTES - (long) ENTRY_BYTES * frames;
    if (footer.get() != 0
        || footer.getInt() != SEEKABLE_MAGIC
        || frames < 1
        || frames > MOST_FRAMES
        || tableStart < 0) {
      return Optional.empty();
    }
    ByteBuffer table = read(file, tableStart, ENTRY_BYTES * frames);
    long[] stored = new long[frames + 1];
    long[] content = new long[frames + 1];
    for (int frame = 0; frame < frames; frame++) {
      int storedBytes = table.getInt();
      int contentBytes = table.getInt();
      if (storedBytes < 1
          || storedBytes > 2 * MOST_FRAME_BYTES
          || contentBytes < 1
          || contentBytes > MOST_FRAME_BYTES) {
        return Optional.empty();
      }
      stored[frame + 1] = stored[frame] + storedBytes;
      content[frame + 1] = content[frame] + contentBytes;
    }
    return stored[frames] + TABLE_HEADER_BYTES == tableStart
        ? Optional.of(new SeekableZstd(file, stored, content))
        : Optional.empty();
  }

  /** The length of the decompressed content. */
  public long size() {
    return content[content.length - 1];
  }

  /** The content, for one thread. It keeps the frame that it is in. */
  public RandomAccessBytes newReader() {
    Frame[] current = {last};
    return (into, position) -> {
      Frame frame = current[0] = frameAt(position, current[0]);
      int offset = (int) (position - content[frame.number()]);
      int count = Math.min(into.remaining(), frame.bytes().length - offset);
      into.put(frame.bytes(), offset, count);
      return count;
    };
  }

  private Frame frameAt(long position, Frame known) throws IOException {
    int found = Arrays.binarySearch(content, position);
    int number = found >= 0 ? found : -found - 2;
    Frame frame = known;
    if (frame.number() != number) {
      frame = new Frame(number, decompress(number));
      last = frame;
    }
    return frame;
  }

  private byte[] decompress(int number) throws IOException {
    byte[] compressed =
        read(file, stored[number], (int) (stored[number + 1] - stored[number])).array();
    byte[] bytes = new byte[(int) (content[number + 1] - content[number])];
    try {
      if (Zstd.decompress(bytes, compressed) != bytes.length) {
        throw BadLogException.malformed("a compressed frame is shorter than its table says");
      }
      return bytes;
    } catch (ZstdException e) {
      throw BadLogException.malformed("the compressed data is damaged: " + e.getMessage());
    }
  }

  private static ByteBuffer read(RandomAccessBytes file, long position, int size)
      throws IOException {
    byte[] bytes = new byte[size];
    file.slice(position, size).readNBytes(bytes, 0, size);
    return ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
  }
}
