package io.cutcheck.log.columns;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** The mapped file beside a column log, which holds its latest events and says how long it is. */
final class Tape implements Closeable {
  /** The bytes 89 43 54 50 0D 0A 00 01. */
  static final long MAGIC = 0x01000A0D50544389L;

  static final int COMMIT = 8;
  static final int TAKEN = 16;
  static final int BLOCKS = 24;
  static final int BITS_OF_TAPE = 24;

  private static final int SIZE = 256 << 10;
  private static final VarHandle U64 =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Stays open, since closing a file is when a network file system sends what was stored. */
  private final RandomAccessFile file;

  private final ByteBuffer memory;

  static Path beside(Path log) {
    return log.resolveSibling(log.getFileName() + ".tape");
  }

  /** Makes a tape that commits so many bytes of the log, on an interrupted thread too. */
  static Tape create(Path log, long logBytes) throws IOException {
    boolean interrupted = false;
    try {
      while (true) {
        interrupted |= Thread.interrupted();
        try {
          return new Tape(beside(log), logBytes);
        } catch (ClosedByInterruptException e) {
          interrupted = true;
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private Tape(Path path, long logBytes) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(SIZE).order(ByteOrder.LITTLE_ENDIAN);
    content.putLong(MAGIC).putLong(logBytes << BITS_OF_TAPE);
    // The writer of a log that was deleted may still have its tape mapped.
    Files.deleteIfExists(path);
    file = new RandomAccessFile(path.toFile(), "rw");
    try {
      file.write(content.array());
      memory = file.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, SIZE);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  static boolean holds(long bytes) {
    return bytes <= SIZE - BLOCKS;
  }

  void put(int at, ByteSink block) {
    memory.position(BLOCKS + at);
    memory.put(block.bytes, 0, block.length);
  }

  void commit(long logBytes, int tapeBytes) {
    U64.setVolatile(memory, COMMIT, logBytes << BITS_OF_TAPE | tapeBytes);
  }

  /** Whether somebody has begun to seal the log. If not, they will see every earlier commit. */
  boolean isTaken() {
    return (long) U64.getVolatile(memory, TAKEN) != 0;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
