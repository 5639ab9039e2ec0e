package io.cutcheck.trace.files;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Optional;

/**
 * What a tape says, in either of its versions.
 *
 * @param base the number of the log's bytes that its blocks follow
 */
record TapeContent(long base, byte[] blocks) {
  static final int FRAME_BYTES = 8;

  /** No writer of either version has made a larger one. */
  static final int MOST_BYTES = 1 << 24;

  /** 89 43 54 50 0D 0A 00, and the version. */
  private static final long MAGIC = 0x02000a0d50544389L;

  private static final long MAGIC_OF_4_0 = 0x01000a0d50544389L;
  private static final int HEADER_BYTES = 16;
  private static final int HEADER_BYTES_OF_4_0 = 24;
  private static final int TAIL_BITS_OF_4_0 = 24;
  private static final int PREFIX_BYTES = 5;
  private static final byte TAKEN = (byte) 0xFF;

  /** Without the bytes with which it was taken. */
  static int lengthOf(byte[] tape) {
    int length = tape.length;
    while (length > 0 && tape[length - 1] == TAKEN) {
      length--;
    }
    return length;
  }

  /** Empty if the tape is damaged. */
  static Optional<TapeContent> of(byte[] tape) {
    if (tape.length < HEADER_BYTES || tape.length > MOST_BYTES) {
      return Optional.empty();
    }
    ByteBuffer bytes = ByteBuffer.wrap(tape).order(ByteOrder.LITTLE_ENDIAN);
    long magic = bytes.getLong();
    long word = bytes.getLong();
    if (magic == MAGIC_OF_4_0) {
      int end = HEADER_BYTES_OF_4_0 + (int) (word & (1 << TAIL_BITS_OF_4_0) - 1);
      return end > tape.length
          ? Optional.empty()
          : Optional.of(
              new TapeContent(
                  word >>> TAIL_BITS_OF_4_0, Arrays.copyOfRange(tape, HEADER_BYTES_OF_4_0, end)));
    }
    return magic == MAGIC && word >= 0
        ? blocksIn(bytes.limit(lengthOf(tape))).map(blocks -> new TapeContent(word, blocks))
        : Optional.empty();
  }

  private static Optional<byte[]> blocksIn(ByteBuffer records) {
    var blocks = new ByteArrayOutputStream();
    int at = HEADER_BYTES;
    while (records.limit() - at >= PREFIX_BYTES + Integer.BYTES && records.get(at) != TAKEN) {
      int block = at + PREFIX_BYTES;
      int body = records.getInt(block);
      if (records.get(at) != '[' || records.getInt(at + 1) != ~body || body < 0) {
        return Optional.empty();
      }
      if (body >= records.limit() - block - FRAME_BYTES) {
        break; // Its call never returned.
      }
      at = block + FRAME_BYTES + body + 1;
      if (records.get(at - 1) != ']') {
        return Optional.empty();
      }
      blocks.write(records.array(), block, FRAME_BYTES + body);
    }
    return Optional.of(blocks.toByteArray());
  }
}
