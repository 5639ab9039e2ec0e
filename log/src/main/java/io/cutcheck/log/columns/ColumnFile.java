package io.cutcheck.log.columns;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Walks the blocks of a column log whose writer has ended or died, and seals it. */
public final class ColumnFile {
  private static final byte[] EMPTY_LOG = emptyLog();

  private final Path path;
  private final RandomAccessFile file;
  private final Consumer<ColumnReplay> eachBlock;
  private BlockChain chain = new BlockChain(BlockChain.header(0));

  /** As it was before an empty block with the end. */
  private BlockChain beforeEnd;

  private int flags;

  private ColumnFile(Path path, RandomAccessFile file, Consumer<ColumnReplay> eachBlock) {
    this.path = path;
    this.file = file;
    this.eachBlock = eachBlock;
  }

  /** Its number of events, if it has its end. Changes nothing, since its writer may be alive. */
  public static OptionalLong endOf(Path log) throws IOException {
    return LogLock.reading(
        log,
        file -> {
          ColumnFile read = new ColumnFile(log, file, block -> {});
          boolean ended = read.walkFile(file.length()) && (read.flags & BlockChain.END) != 0;
          return ended ? OptionalLong.of(read.chain.events) : OptionalLong.empty();
        });
  }

  /**
   * Moves the events of its tape, if it has one, into the file. Returns the number of events.
   *
   * @throws IllegalStateException if the log or its tape is damaged
   */
  public static long seal(Path log) throws IOException {
    return LogLock.changing(log, file -> new ColumnFile(log, file, block -> {}).seal());
  }

  /**
   * Seals a locked log and takes away its end. Returns where its next block goes. One whose writer
   * was killed before its initial state was whole is left empty, to start anew.
   */
  static BlockChain reopen(Path log, RandomAccessFile file, ColumnReplay.Listener listener)
      throws IOException {
    ColumnFile read = new ColumnFile(log, file, block -> block.showTo(listener));
    if (read.seal() == 0 && read.flags == 0 && file.length() == EMPTY_LOG.length) {
      file.setLength(0);
      return new BlockChain(BlockChain.header(0));
    }
    if ((read.flags & BlockChain.END) == 0) {
      return read.chain;
    }
    if (read.beforeEnd == null) {
      throw new IllegalStateException(log + " was not written by one of these libraries");
    }
    file.setLength(read.beforeEnd.bytes);
    return read.beforeEnd;
  }

  private long seal() throws IOException {
    TakenTape tape = new TakenTape(path, file);
    require(
        path, walkFile(tape.ofFile) && walk(new ByteArrayInputStream(tape.tail), tape.tail.length));
    require(path, (flags & BlockChain.OPEN) == 0 && chain.events >= tape.events);
    byte[] tail = tape.ofFile == 0 ? EMPTY_LOG : tape.tail;
    if (tape.ofFile < file.length()) {
      file.setLength(tape.ofFile);
    }
    if (tail.length > 0) {
      file.seek(tape.ofFile);
      file.write(tail);
    }
    Files.deleteIfExists(Tape.beside(path));
    return chain.events;
  }

  private static byte[] emptyLog() {
    ByteSink whole = new ByteSink();
    whole.add(BlockChain.header(0), 0, BlockChain.HEADER);
    ByteSink block =
        new BlockEncoder().encode(BlockPart.NONE, 0, new BlockChain(BlockChain.header(0)));
    whole.add(block.bytes, 0, block.length);
    return Arrays.copyOf(whole.bytes, whole.length);
  }

  /** Whether so many of its first bytes are none, or a header and sound blocks. */
  private boolean walkFile(long length) throws IOException {
    if (length == 0) {
      return true;
    }
    try (InputStream in = LogLock.bytesOf(file, 0)) {
      chain = new BlockChain(in.readNBytes(BlockChain.HEADER));
      return length > BlockChain.HEADER && walk(in, length - BlockChain.HEADER);
    }
  }

  private boolean walk(InputStream in, long length) throws IOException {
    long end = chain.bytes + length;
    byte[] block = new byte[BlockChain.FRAME];
    while (chain.bytes < end) {
      int body =
          in.readNBytes(block, 0, BlockChain.FRAME) == BlockChain.FRAME
              ? BlockChain.lengthAt(block, 0)
              : 0;
      if (body < ColumnReplay.SHORTEST_BODY || body > end - chain.bytes - BlockChain.FRAME) {
        return false;
      }
      int size = BlockChain.FRAME + body;
      block = size > block.length ? Arrays.copyOf(block, size) : block;
      if (in.readNBytes(block, BlockChain.FRAME, body) < body) {
        return false;
      }
      flags = block[BlockChain.FRAME];
      BlockChain before = flags == BlockChain.END ? new BlockChain(chain) : null;
      if ((int) BlockChain.U32.get(block, Integer.BYTES) != chain.add(block, size, 0)) {
        return false;
      }
      ColumnReplay content = new ColumnReplay(ByteBuffer.wrap(block, BlockChain.FRAME, body));
      chain.events += content.events;
      beforeEnd = content.events == 0 ? before : null;
      eachBlock.accept(content);
    }
    return true;
  }

  static void require(Path path, boolean isSound) {
    if (!isSound) {
      throw new IllegalStateException(
          path
              + " is damaged or cut short, or its tape is damaged or missing"
              + ", or is left over from an earlier copy and must be removed");
    }
  }
}
