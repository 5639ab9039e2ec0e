package io.cutcheck.log.columns;

import java.io.ByteArrayOutputStream;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;

/** What a log's tape adds to its file, by the rules of docs/column-logs.md. */
final class TakenTape {
  private static final long OLDER_MAGIC = 0x01000A0D50544389L;
  private static final byte TAKEN = (byte) 0xFF;

  /** How many of the file's bytes count. */
  long ofFile;

  /** The blocks that follow those. */
  byte[] tail = new byte[0];

  /** The log must have at least so many. */
  long events;

  /** Returns a tape's bytes, if there is one, after telling its writer that it is too late. */
  static byte[] take(Path log) throws IOException {
    if (!Tape.beside(log).toFile().exists()) {
      return new byte[0];
    }
    try (OutputStream out = new FileOutputStream(Tape.beside(log).toFile(), true);
        InputStream in = new FileInputStream(Tape.beside(log).toFile())) {
      out.write(TAKEN);
      byte[] bytes = in.readAllBytes();
      int length = bytes.length;
      while (length > 0 && bytes[length - 1] == TAKEN) {
        length--;
      }
      return Arrays.copyOf(bytes, length);
    }
  }

  /** The file must be locked. */
  TakenTape(Path log, RandomAccessFile file) throws IOException {
    byte[] tape = take(log);
    ofFile = file.length();
    if (tape.length == 0) {
      return;
    }
    long magic = tape.length < Tape.HEADER ? 0 : (long) ByteSink.WORDS.get(tape, 0);
    if (magic == OLDER_MAGIC) {
      throw new IllegalStateException(
          Tape.beside(log)
              + " is from cutcheck 4.0: seal its folder with that library, or copy it with"
              + " `cutcheck convert --to columns`");
    }
    ColumnFile.require(log, magic == Tape.MAGIC);
    long base = (long) ByteSink.WORDS.get(tape, Long.BYTES);
    ColumnFile.require(log, base >= 0 && base <= ofFile);
    join(log, file, base, blocksOf(log, tape));
  }

  private byte[] blocksOf(Path log, byte[] tape) {
    var blocks = new ByteArrayOutputStream();
    int at = Tape.HEADER;
    while (tape.length - at >= Tape.PREFIX + Integer.BYTES && tape[at] != TAKEN) {
      int block = at + Tape.PREFIX;
      int body = BlockChain.lengthAt(tape, block);
      ColumnFile.require(log, tape[at] == '[' && BlockChain.lengthAt(tape, at + 1) == ~body);
      ColumnFile.require(log, body >= ColumnReplay.SHORTEST_BODY);
      if (body >= tape.length - block - BlockChain.FRAME) {
        break; // Its call never returned.
      }
      at = block + BlockChain.FRAME + body + 1;
      ColumnFile.require(log, tape[at - 1] == ']');
      blocks.write(tape, block, BlockChain.FRAME + body);
      var content = new ColumnReplay(ByteBuffer.wrap(tape, block + BlockChain.FRAME, body));
      events = content.eventsBefore + content.events;
    }
    return blocks.toByteArray();
  }

  /** The tape is spent if the file ends with one whole block that is not the tape's. */
  private void join(Path log, RandomAccessFile file, long base, byte[] blocks) throws IOException {
    long start = Math.max(base, BlockChain.HEADER);
    long excess = Math.max(0, ofFile - start);
    byte[] found = new byte[(int) Math.min(excess, blocks.length + BlockChain.FRAME)];
    file.seek(start);
    file.readFully(found);
    int at = 0;
    while (at + BlockChain.FRAME <= found.length) {
      long end = at + BlockChain.FRAME + Integer.toUnsignedLong(BlockChain.lengthAt(found, at));
      if (end > excess) {
        break;
      }
      if (end > blocks.length || !Arrays.equals(found, at, (int) end, blocks, at, (int) end)) {
        ColumnFile.require(log, end == excess);
        return;
      }
      at = (int) end;
    }
    ofFile = base + at;
    tail = Arrays.copyOfRange(blocks, at, blocks.length);
  }
}
