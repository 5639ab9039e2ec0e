package io.cutcheck.verify.run;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;

/** Joins a column log and its tape, by docs/column-logs.md and with none of the engine's code. */
final class TapedBytes {
  private TapedBytes() {}

  static byte[] of(byte[] log, byte[] tape) throws IOException {
    int length = tape.length;
    while (length > 0 && tape[length - 1] == -1) {
      length--;
    }
    if (length == 0) {
      return log;
    }
    String magic = length < 16 ? "" : HexFormat.of().formatHex(tape, 0, 8);
    require(magic.matches("894354500d0a000[12]"), "its tape has a wrong header");
    long word = ByteBuffer.wrap(tape).order(LITTLE_ENDIAN).getLong(8);
    boolean isOlder = magic.endsWith("1");
    long base = isOlder ? word >>> 24 : word;
    int olderEnd = isOlder ? 24 + ((int) word & 0xFFFFFF) : 0;
    require(base >= 0 && base <= log.length && olderEnd <= tape.length, "it or its tape is short");
    byte[] blocks = isOlder ? Arrays.copyOfRange(tape, 24, olderEnd) : blocksOf(tape, length);
    byte[] joined = Arrays.copyOf(log, (int) base + blocks.length);
    System.arraycopy(blocks, 0, joined, (int) base, blocks.length);
    int whole = endOfWholeBlocks(log);
    if (whole <= joined.length && Arrays.equals(log, 0, whole, joined, 0, whole)) {
      return joined;
    }
    int last = 9;
    while (last + 8 + u32(log, last) < whole) {
      last += 8 + (int) u32(log, last);
    }
    boolean addsOneBlock =
        last == 9 || last <= joined.length && Arrays.equals(log, 0, last, joined, 0, last);
    require(
        whole == log.length && addsOneBlock && eventsIn(log) >= eventsIn(joined),
        "its tape does not continue it");
    return log;
  }

  private static byte[] blocksOf(byte[] tape, int length) throws IOException {
    var blocks = new ByteArrayOutputStream();
    int at = 16;
    while (at + 9 <= length && tape[at] != -1) {
      long body = u32(tape, at + 5);
      require(tape[at] == '[' && u32(tape, at + 1) + body == 0xFFFFFFFFL, "its tape is damaged");
      if (at + 14 + body > length) {
        break;
      }
      blocks.write(tape, at + 5, 8 + (int) body);
      at += 14 + (int) body;
      require(tape[at - 1] == ']', "its tape is damaged");
    }
    return blocks.toByteArray();
  }

  /** 0 if it has none. */
  private static int endOfWholeBlocks(byte[] log) {
    int end = 0;
    for (int at = 9; at + 8 <= log.length && at + 8 + u32(log, at) <= log.length; at = end) {
      end = at + 8 + (int) u32(log, at);
    }
    return end;
  }

  private static long eventsIn(byte[] log) {
    long events = 0;
    int end = endOfWholeBlocks(log);
    for (int block = 9; block < end; block += 8 + (int) u32(log, block)) {
      int at = block + 9;
      while (at < end && log[at] < 0) {
        at++;
      }
      boolean goesOn = true;
      for (int shift = 0; goesOn && ++at < end; shift += 7) {
        events += (log[at] & 127L) << shift;
        goesOn = log[at] < 0;
      }
    }
    return events;
  }

  private static long u32(byte[] bytes, int at) {
    return Integer.toUnsignedLong(ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN).getInt(at));
  }

  private static void require(boolean holds, String otherwise) throws IOException {
    if (!holds) {
      throw new IOException(otherwise);
    }
  }
}
