package io.cutcheck.trace.files;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.github.luben.zstd.ZstdCompressCtx;
import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.compression.Compression;
import io.cutcheck.trace.compression.SeekableZstd;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Compresses a whole tar of plain logs, in a form that a {@link RunSource} reads directly. The
 * result is a legal {@code .tar.zst}, in the {@link SeekableZstd seekable format}, with each log in
 * frames of its own. The tar comes back byte for byte, and its report is the same, file names
 * included.
 */
public final class TarCompression {
  /** Below this, there is too little to gain. */
  private static final long LEAST_PLAIN_BYTES = 4 << 20;

  private static final int LEVEL = 1;

  /** Takes a decompressed tar. */
  public interface TarReader {
    void read(long size, InputStream tar) throws IOException;
  }

  private TarCompression() {}

  /** Whether it is a sound tar, not compressed yet, of which much is plain logs. */
  public static boolean isWorthwhile(Path tar) throws IOException {
    if (Files.size(tar) < LEAST_PLAIN_BYTES) {
      return false;
    }
    try (var channel = FileChannel.open(tar)) {
      var archive = new TarArchive(channel, Limits.DEFAULT);
      long plain =
          archive.entries().stream()
              .filter(
                  entry ->
                      LogName.of(entry.name()) instanceof LogName log
                          && log.compression() == Compression.NONE)
              .mapToLong(Archive.Entry::size)
              .sum();
      long frames =
          archive.boundaries().size() + 1 + Files.size(tar) / SeekableZstd.MOST_FRAME_BYTES;
      return !archive.isSeekableZstd()
          && plain >= Math.max(LEAST_PLAIN_BYTES, Files.size(tar) / 4)
          && frames <= SeekableZstd.MOST_FRAMES;
    } catch (RejectedRun e) {
      return false;
    }
  }

  /**
   * Compresses a tar for which that {@link #isWorthwhile}. The same tar always gives the same
   * bytes.
   *
   * @param hook is called before each frame, and may block, or throw to stop the work
   */
  public static void compress(Path tar, OutputStream out, Runnable hook) throws IOException {
    var ends = new TreeSet<Long>();
    try (var channel = FileChannel.open(tar)) {
      ends.addAll(new TarArchive(channel, Limits.DEFAULT).boundaries());
    } catch (RejectedRun e) {
      throw new IOException(tar + " is no longer a sound tar", e);
    }
    ends.add(Files.size(tar));
    var table =
        ByteBuffer.allocate(SeekableZstd.ENTRY_BYTES * SeekableZstd.MOST_FRAMES)
            .order(LITTLE_ENDIAN);
    byte[] plain = new byte[SeekableZstd.MOST_FRAME_BYTES];
    byte[] frame = new byte[2 * plain.length];
    try (InputStream in = Files.newInputStream(tar);
        var zstd = new ZstdCompressCtx()) {
      zstd.setLevel(LEVEL).setChecksum(true);
      for (long position = 0; position < ends.last(); ) {
        hook.run();
        int size = (int) Math.min(plain.length, ends.higher(position) - position);
        if (in.readNBytes(plain, 0, size) != size) {
          throw new EOFException(tar + " became shorter while it was read");
        }
        int stored = zstd.compressByteArray(frame, 0, frame.length, plain, 0, size);
        out.write(frame, 0, stored);
        table.putInt(stored).putInt(size);
        position += size;
      }
    }
    writeSeekTable(table.flip(), out);
  }

  private static void writeSeekTable(ByteBuffer entries, OutputStream out) throws IOException {
    int frames = entries.remaining() / SeekableZstd.ENTRY_BYTES;
    int size = entries.remaining() + SeekableZstd.FOOTER_BYTES;
    var table = ByteBuffer.allocate(2 * Integer.BYTES + size).order(LITTLE_ENDIAN);
    table.putInt(SeekableZstd.SKIPPABLE_MAGIC).putInt(size).put(entries);
    out.write(table.putInt(frames).put((byte) 0).putInt(SeekableZstd.SEEKABLE_MAGIC).array());
  }

  /**
   * Gives the reader the original tar, and returns true, if the file was made by {@link #compress}.
   */
  public static boolean decompress(Path file, TarReader reader) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      Optional<SeekableZstd> frames = SeekableZstd.of(channel);
      if (frames.isPresent()) {
        reader.read(frames.get().size(), frames.get().newReader().slice(0, frames.get().size()));
      }
      return frames.isPresent();
    } catch (BadLogException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }
}
