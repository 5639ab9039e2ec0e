package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.store.scratch.HashedFile;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads slices, and accepts only what has the slice's hash. */
public final class SliceReader {
  private static final int BUFFER_BYTES = 64 << 10;

  /** Takes a stream that begins with the slice. Null if the bytes were not the ones asked for. */
  public interface Sink<T> {
    T take(InputStream file) throws IOException;
  }

  private SliceReader() {}

  /** Whether the slice is all of its file. */
  public static boolean isWhole(FileSlice slice) {
    return slice.blob().hash().equals(FileName.parse(slice.file()).hash());
  }

  public static Sink<byte[]> toMemory(FileSlice slice) {
    return file -> {
      byte[] bytes = file.readNBytes(Math.toIntExact(slice.blob().bytes()));
      return Sha256.of(bytes).equals(slice.blob()) && ends(file, slice) ? bytes : null;
    };
  }

  public static Sink<HashedFile> toScratch(FileSlice slice, ScratchFolder scratch) {
    return file -> {
      HashedFile copy =
          scratch.write(
              out -> {
                var buffer = new byte[(int) Math.min(BUFFER_BYTES, slice.blob().bytes())];
                long left = slice.blob().bytes();
                for (int count;
                    (count = file.readNBytes(buffer, 0, (int) Math.min(left, buffer.length))) > 0;
                    left -= count) {
                  out.write(buffer, 0, count);
                }
              });
      boolean sound = false;
      try {
        sound = copy.blob().equals(slice.blob()) && ends(file, slice);
        return sound ? copy : null;
      } finally {
        if (!sound) {
          copy.close();
        }
      }
    };
  }

  /** Reading to the end also lets a connection be used again. */
  private static boolean ends(InputStream file, FileSlice slice) throws IOException {
    return file.read() < 0 || !isWhole(slice);
  }

  /** The file from that offset on. */
  public static InputStream open(Path file, long offset) throws IOException {
    SeekableByteChannel channel = Files.newByteChannel(file);
    try {
      return Channels.newInputStream(channel.position(offset));
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }
}
