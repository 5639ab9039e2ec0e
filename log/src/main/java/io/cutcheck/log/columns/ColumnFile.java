package io.cutcheck.log.columns;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Walks the blocks of a column log whose writer has ended or died, and seals it. */
public final class ColumnFile {
  private final Path path;
  private final Consumer<ColumnReplay> eachBlock;
  private BlockChain chain = new BlockChain(BlockChain.header(0));

  /** As it was before an empty block with the end. */
  private BlockChain beforeEnd;

  private int flags;

  private ColumnFile(Path path, Consumer<ColumnReplay> eachBlock) {
    this.path = path;
    this.eachBlock = eachBlock;
  }

  /** Its number of events, if it has its end. Changes nothing, since its writer may be alive. */
  public static OptionalLong endOf(Path log) throws IOException {
    ColumnFile file = new ColumnFile(log, block -> {});
    boolean ended = file.walkFile(Files.size(log)) && (file.flags & BlockChain.END) != 0;
    return ended ? OptionalLong.of(file.chain.events) : OptionalLong.empty();
  }

  /**
   * Moves the events of its tape, if it has one, into the file. Returns the number of events.
   *
   * @throws IllegalStateException if the log or its tape is damaged
   */
  public static long seal(Path log) throws IOException {
    ColumnFile file = new ColumnFile(log, block -> {});
    if (Tape.beside(log).toFile().length() > 0) {
      file.takeTape();
    } else {
      file.requireWhole(file.walkFile(Files.size(log)));
    }
    if (Files.size(log) == 0) {
      ByteSink whole = new ByteSink();
      whole.add(BlockChain.header(0), 0, BlockChain.HEADER);
      ByteSink block = new BlockEncoder().encode(BlockPart.NONE, 0, file.chain);
      whole.add(block.bytes, 0, block.length);
      file.replaceFrom(0, Arrays.copyOf(whole.bytes, whole.length));
    }
    Files.deleteIfExists(Tape.beside(log));
    return file.chain.events;
  }

  /** For a sealed log. Returns where its next block goes. */
  static BlockChain reopen(Path log, ColumnReplay.Listener listener) throws IOException {
    ColumnFile file = new ColumnFile(log, block -> block.showTo(listener));
    file.requireWhole(file.walkFile(Files.size(log)));
    if ((file.flags & BlockChain.END) == 0) {
      return file.chain;
    }
    if (file.beforeEnd == null) {
      throw new IllegalStateException(log + " was not written by one of these libraries");
    }
    file.replaceFrom(file.beforeEnd.bytes, new byte[0]);
    return file.beforeEnd;
  }

  private void takeTape() throws IOException {
    ByteBuffer tape;
    try (RandomAccessFile file = new RandomAccessFile(Tape.beside(path).toFile(), "rw")) {
      tape = ByteBuffer.allocate(Math.toIntExact(file.length())).order(ByteOrder.LITTLE_ENDIAN);
      require(tape.capacity() >= Tape.BLOCKS && Long.reverseBytes(file.readLong()) == Tape.MAGIC);
      file.seek(Tape.TAKEN);
      file.write(1);
      file.seek(0);
      file.readFully(tape.array());
    }
    long ofFile = tape.getLong(Tape.COMMIT) >>> Tape.BITS_OF_TAPE;
    int ofTape = tape.getInt(Tape.COMMIT) & (1 << Tape.BITS_OF_TAPE) - 1;
    require(ofTape <= tape.capacity() - Tape.BLOCKS && (ofFile > 0 || ofTape == 0));
    byte[] blocks = Arrays.copyOfRange(tape.array(), Tape.BLOCKS, Tape.BLOCKS + ofTape);
    requireWhole(walkFile(ofFile) && walk(new ByteArrayInputStream(blocks), ofTape));
    require(mayCutAt(Math.max(ofFile, BlockChain.HEADER), blocks));
    replaceFrom(ofFile, blocks);
  }

  /** A killed writer leaves at most one block there, and a killed sealer some of the tape. */
  private boolean mayCutAt(long place, byte[] blocks) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      long excess = file.length() - place;
      if (excess <= BlockChain.FRAME) {
        return true;
      }
      byte[] start = new byte[(int) Math.min(excess, Math.max(blocks.length, BlockChain.FRAME))];
      file.seek(place);
      file.readFully(start);
      return excess - BlockChain.FRAME <= (int) BlockChain.U32.get(start, 0)
          || excess <= blocks.length && Arrays.equals(start, Arrays.copyOf(blocks, start.length));
    }
  }

  private void replaceFrom(long place, byte[] bytes) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(place);
      file.seek(place);
      file.write(bytes);
    }
  }

  /** Whether so many of its first bytes are none, or a header and sound blocks. */
  private boolean walkFile(long length) throws IOException {
    if (length == 0) {
      return true;
    }
    try (InputStream in = new BufferedInputStream(new FileInputStream(path.toFile()))) {
      chain = new BlockChain(in.readNBytes(BlockChain.HEADER));
      return length > BlockChain.HEADER && walk(in, length - BlockChain.HEADER);
    }
  }

  private boolean walk(InputStream in, long length) throws IOException {
    long end = chain.bytes + length;
    byte[] block = new byte[BlockChain.FRAME];
    while (chain.bytes < end) {
      int body = in.readNBytes(block, 0, BlockChain.FRAME) == BlockChain.FRAME ? u32(block, 0) : 0;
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
      if (u32(block, Integer.BYTES) != chain.add(block, size, 0)) {
        return false;
      }
      ColumnReplay content = new ColumnReplay(ByteBuffer.wrap(block, BlockChain.FRAME, body));
      chain.events += content.events;
      beforeEnd = content.events == 0 ? before : null;
      eachBlock.accept(content);
    }
    return true;
  }

  private static int u32(byte[] bytes, int at) {
    return (int) BlockChain.U32.get(bytes, at);
  }

  private void requireWhole(boolean isSound) {
    require(isSound && (flags & BlockChain.OPEN) == 0);
  }

  private void require(boolean isSound) {
    if (!isSound) {
      throw new IllegalStateException(
          path + " is damaged or cut short, or its tape is damaged or missing");
    }
  }
}
