package io.cutcheck.trace.columns;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.compression.Compression;
import io.cutcheck.trace.files.LineBuffer;
import io.cutcheck.trace.files.LogInput;
import io.cutcheck.trace.files.LogName;
import io.cutcheck.trace.files.RunFiles;
import io.cutcheck.trace.primitives.ByteWords;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.zip.CRC32;

/**
 * Cuts column logs into blocks, and checks all that surrounds their bodies: the header, the running
 * checksum, the flags and the limits on weight. {@link ByteWords#SLACK} more bytes can be read
 * after a body.
 */
public final class BlockInput {
  public static final int INIT = 1;
  public static final int END = 2;
  public static final int OPEN = 4;

  private static final byte[] MAGIC = {(byte) 0x89, 'C', 'U', 'T', '\r', '\n', 0};
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = MAGIC.length + 2;
  private static final int FRAME_BYTES = 8;
  private static final int USUAL_WEIGHT = 8 << 20;
  private static final int LINES_OF_WEIGHT = 16;
  private static final int MOST_BUFFER_BYTES = Integer.MAX_VALUE - 2 * ByteWords.SLACK;
  private static final int CHUNK_BYTES = 1 << 17;

  final Limits limits;

  /** Is told the size of a large buffer before that is made, and may throw. */
  final LongConsumer memoryCheck;

  final LaneCursor body = new LaneCursor();

  // Of the present block.
  public int flags;
  public long eventsBefore;
  public int events;

  private final AtomicLong totalBytes;
  private final CRC32 checksum = new CRC32();
  private byte[] bytes = new byte[ByteWords.SLACK];
  private LogInput input;
  private boolean exhausted;
  private int next;
  private int filled;
  private long number;
  private long offset;
  private long nextOffset;
  private long weight;

  /** The total counts the weights of all blocks, and the bytes of all JSON, of one run. */
  public BlockInput(Limits limits, AtomicLong totalBytes, LongConsumer memoryCheck) {
    this.limits = limits;
    this.totalBytes = totalBytes;
    this.memoryCheck = memoryCheck;
  }

  public static boolean startsWithMagic(LogInput log) {
    byte[] start = new byte[MAGIC.length];
    return log.read(start, 0, start.length) == start.length && Arrays.equals(start, MAGIC);
  }

  /** Reads the header. Returns the name by which the log's user knows its file. */
  String start(RunFiles.Log log, LogInput content) {
    input = content;
    exhausted = false;
    next = 0;
    filled = 0;
    number = 0;
    flags = 0;
    nextOffset = HEADER_BYTES;
    boolean whole = has(HEADER_BYTES);
    int known = Math.min(filled, MAGIC.length);
    if (!Arrays.equals(bytes, 0, known, MAGIC, 0, known)) {
      throw BadLogException.malformed(
          "does not start as a column log does; if it is JSON Lines, its name must end in .jsonl");
    }
    if (!whole) {
      throw truncated("ends inside its header");
    }
    int version = bytes[MAGIC.length] & 0xff;
    int source = bytes[MAGIC.length + 1] & 0xff;
    if (version > VERSION) {
      throw BadLogException.malformed(
          "is a column log of version " + version + ", which only a later cutcheck can read");
    }
    if (version < VERSION || source > Compression.values().length) {
      throw BadLogException.malformed("its header is damaged");
    }
    checksum.reset();
    checksum.update(bytes, 0, HEADER_BYTES);
    next = HEADER_BYTES;
    return source == 0
        ? log.file()
        : new LogName(log.process(), false, Compression.values()[source - 1]).file();
  }

  /** Moves to the next block, just after its count of events; false at the end of the log. */
  boolean next() {
    if (!has(1)) {
      requireClosed();
      return false;
    }
    if ((flags & END) != 0) {
      throw breach("more follows it, though it ends the log");
    }
    number++;
    offset = nextOffset;
    readBody();
    try {
      readCounts();
    } catch (LaneCursor.Breach breach) {
      throw breach(breach.getMessage());
    }
    return true;
  }

  private void requireClosed() {
    if (number == 0) {
      throw truncated("has no block");
    }
    if ((flags & OPEN) != 0) {
      throw truncated(
          "its last events lie in a tape, since its writer was not closed: seal the folder before"
              + " packing it, or give the folder itself");
    }
  }

  private void readBody() {
    if (!has(FRAME_BYTES)) {
      throw truncated("ends inside block " + number);
    }
    long frame = ByteWords.word(bytes, next);
    long length = frame & 0xffffffffL;
    weight = 0;
    events = 0;
    weigh(length);
    if (!has(FRAME_BYTES + (int) length)) {
      throw truncated("ends inside block " + number);
    }
    checksum.update(bytes, next, Integer.BYTES);
    checksum.update(bytes, next + FRAME_BYTES, (int) length);
    if (checksum.getValue() != frame >>> 32) {
      throw breach("its checksum is wrong");
    }
    body.start(bytes, next + FRAME_BYTES, next + FRAME_BYTES + (int) length);
    next += FRAME_BYTES + (int) length;
    nextOffset += FRAME_BYTES + length;
  }

  private void readCounts() {
    flags = body.unsignedByte();
    LaneCursor.require(flags < (END | OPEN), "its flags are unknown, or both end and open");
    LaneCursor.require((flags & INIT) == 0 || number == 1, "only the first block can have init");
    eventsBefore = body.varint();
    long count = body.varint();
    events = count < 0 || count > 1 ? 2 : 0;
    events = weigh(count);
  }

  /** Adds an unsigned count to the block's weight, before anything of that size is made. */
  int weigh(long count) {
    long most =
        events > 1
            ? USUAL_WEIGHT
            : Math.clamp(
                (long) LINES_OF_WEIGHT * limits.lineBytes(), USUAL_WEIGHT, MOST_BUFFER_BYTES);
    if (count < 0 || count > most - weight) {
      throw BadLogException.tooLarge(place() + " is too heavy", "on a block's weight", most);
    }
    weight += count;
    LineBuffer.checkTotal(totalBytes.addAndGet(count), limits);
    return (int) count;
  }

  /** The buffer grows as bytes arrive, not by what a block claims. */
  private boolean has(int count) {
    while (filled - next < count && !exhausted) {
      if (next > 0) {
        filled -= next;
        System.arraycopy(bytes, next, bytes, 0, filled);
        next = 0;
      }
      int chunk = Math.clamp(totalBytes.get(), 1 << 12, CHUNK_BYTES);
      if (filled + ByteWords.SLACK == bytes.length || bytes.length < chunk) {
        grow(Math.max(chunk, Math.min(2L * filled, count + (long) chunk)));
      }
      int wanted =
          Math.min(Math.max(count - filled, chunk), bytes.length - ByteWords.SLACK - filled);
      int read = input.read(bytes, filled, wanted);
      filled += read;
      exhausted = read < wanted;
    }
    return filled - next >= count;
  }

  private void grow(long size) {
    if (size > USUAL_WEIGHT) {
      memoryCheck.accept(size);
    }
    bytes =
        Arrays.copyOf(
            bytes, (int) Math.min(size, MOST_BUFFER_BYTES + FRAME_BYTES) + ByteWords.SLACK);
  }

  BadLogException sequenceGap(long trulyBefore) {
    String message = "%s says that %s events come before it, but %s do";
    return new BadLogException(
        Problem.Code.SEQUENCE_GAP,
        message.formatted(place(), Long.toUnsignedString(eventsBefore), trulyBefore));
  }

  BadLogException breach(String why) {
    return BadLogException.malformed(place() + ": " + why);
  }

  private String place() {
    return "block " + number + " at byte " + offset;
  }

  private static BadLogException truncated(String message) {
    return new BadLogException(Problem.Code.TRUNCATED, message);
  }
}
