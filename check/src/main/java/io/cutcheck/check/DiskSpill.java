package io.cutcheck.check;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.cutcheck.detect.search.Spill;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32C;

/**
 * Keeps a search's first blocks in memory, and the rest in a file that vanishes with the search or
 * the process. A full disk or a changed byte fails the search: a lost cut could be a wrong verdict.
 *
 * @param reserveBytes what must stay free on the folder's disk
 */
public record DiskSpill(Path folder, long memoryBytes, long reserveBytes) implements Spill {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int OVERHEAD_OF_A_BLOCK_BYTES = 32;
  private static final long CHECK_ROOM_EVERY_BYTES = 1 << 23;

  public static DiskSpill in(Path folder) {
    return new DiskSpill(folder, 1 << 24, 1 << 28);
  }

  public DiskSpill leaving(long freeBytes) {
    return new DiskSpill(folder, memoryBytes, freeBytes);
  }

  @Override
  public Shelf open() {
    return new FileShelf();
  }

  /** A handle is a block's place in the file, or the complement of its index in memory. */
  private final class FileShelf implements Shelf {
    private final List<byte[]> inMemory = new ArrayList<>();
    private final long salt = ThreadLocalRandom.current().nextLong();
    private long room = memoryBytes;
    private FileChannel file;
    private long size;
    private long checkedUpTo;

    @Override
    public long put(byte[] block) {
      room -= block.length + OVERHEAD_OF_A_BLOCK_BYTES;
      if (room >= 0) {
        inMemory.add(block);
        return ~(inMemory.size() - 1);
      }
      try {
        return append(block);
      } catch (IOException e) {
        throw new UncheckedIOException("a search can't spill to " + folder + ": " + e, e);
      }
    }

    @Override
    public byte[] get(long handle) {
      if (handle < 0) {
        return inMemory.get((int) ~handle);
      }
      try {
        ByteBuffer header = read(handle, HEADER_BYTES);
        byte[] block = read(handle + HEADER_BYTES, header.getInt(0)).array();
        if (checksum(handle, block) != header.getInt(Integer.BYTES)) {
          throw new IOException("a block has changed on disk");
        }
        return block;
      } catch (IOException e) {
        throw new UncheckedIOException("a search can't read what it spilled: " + e, e);
      }
    }

    @Override
    public void close() {
      try {
        if (file != null) {
          file.close();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private long append(byte[] block) throws IOException {
      if (size >= checkedUpTo) {
        checkedUpTo = size + CHECK_ROOM_EVERY_BYTES;
        if (Files.getFileStore(folder).getUsableSpace() < reserveBytes) {
          throw new IOException("the disk is nearly full");
        }
      }
      if (file == null) {
        Path path = Files.createTempFile(folder, "cutcheck-", ".spill");
        file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
      }
      long handle = size;
      ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + block.length);
      bytes.putInt(block.length).putInt(checksum(handle, block)).put(block).flip();
      while (bytes.hasRemaining()) {
        size += file.write(bytes, size);
      }
      return handle;
    }

    private ByteBuffer read(long position, int length) throws IOException {
      if (length < 0 || position + length > size) {
        throw new IOException("a block's length has changed on disk");
      }
      ByteBuffer bytes = ByteBuffer.allocate(length);
      while (bytes.hasRemaining()) {
        if (file.read(bytes, position + bytes.position()) < 0) {
          throw new EOFException("the file is cut off");
        }
      }
      return bytes;
    }

    /**
     * Also of the file, the place and the length, so that neither zeros nor a sound block from
     * elsewhere pass. It is never 0.
     */
    private int checksum(long handle, byte[] block) {
      CRC32C checksum = new CRC32C();
      ByteBuffer where = ByteBuffer.allocate(3 * Long.BYTES);
      checksum.update(where.putLong(salt).putLong(handle).putLong(block.length).flip());
      checksum.update(block);
      return checksum.getValue() == 0 ? 1 : (int) checksum.getValue();
    }
  }
}
