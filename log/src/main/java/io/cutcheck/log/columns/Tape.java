package io.cutcheck.log.columns;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes the file beside a column log that holds its latest events. It is only appended to. */
final class Tape implements Closeable {
  /** The bytes 89 43 54 50 0D 0A 00 02. */
  static final long MAGIC = 0x02000A0D50544389L;

  static final int HEADER = 16;

  /** The bytes of a record before its block. */
  static final int PREFIX = 5;

  private static final int SIZE = 256 << 10;

  private final AppendedFile file;
  private final ByteSink waiting = new ByteSink();
  private long size;

  static Path beside(Path log) {
    return log.resolveSibling(log.getFileName() + ".tape");
  }

  /** One for a log of that size. Its header comes with the first write. */
  Tape(Path log, long base) throws IOException {
    file = new AppendedFile(Files.createFile(beside(log)));
    ByteSink.WORDS.set(waiting.bytes, 0, MAGIC);
    ByteSink.WORDS.set(waiting.bytes, Long.BYTES, base);
    waiting.length = HEADER;
  }

  boolean hasRoomFor(ByteSink block) {
    return size + PREFIX + block.length < SIZE;
  }

  void add(ByteSink block) {
    waiting.reserve(PREFIX);
    waiting.varint('[');
    BlockChain.U32.set(waiting.bytes, waiting.length, ~(block.length - BlockChain.FRAME));
    waiting.length += Integer.BYTES;
    waiting.add(block.bytes, 0, block.length);
    waiting.varint(']');
  }

  /** Writes what was added, with one system call. */
  void write() throws IOException {
    file.append(waiting.bytes, waiting.length);
    size += waiting.length;
    waiting.length = 0;
  }

  /** Whether nobody has taken it. Whoever seals the log will then see all that was written. */
  boolean isOwn() throws IOException {
    return file.size() == size;
  }

  /** By how many bytes it is longer than this writer has made it. */
  long growth() throws IOException {
    return file.size() - size;
  }

  /** Writes what is no record. */
  void spoil() throws IOException {
    file.append(new byte[HEADER], HEADER);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
