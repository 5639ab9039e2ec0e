package io.cutcheck.trace.files;

import static io.cutcheck.trace.files.TapeContent.FRAME_BYTES;

import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.files.Archive.Entry;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.apache.commons.io.input.BoundedInputStream;

/**
 * A writer keeps a column log's last events in a tape beside it, which stays if the writer is
 * killed. In a folder the two are read as one file, so that it need not be sealed first.
 */
public final class Tapes {
  private static final String SUFFIX = ".tape";

  private static final int LOG_HEADER_BYTES = 9;

  /** A block's flags and its two counts of events take no more. */
  private static final int COUNTS_BYTES = 21;

  private Tapes() {}

  public static boolean isTape(String path) {
    return path.endsWith(LogName.COLUMNS + SUFFIX);
  }

  static String logOf(String tape) {
    return tape.substring(0, tape.length() - SUFFIX.length());
  }

  /** The files of a folder, with each tape at its top joined to its log. */
  static List<Entry> joined(List<Entry> files) throws IOException, RejectedRun {
    if (files.stream().noneMatch(file -> isTape(file.path()))) {
      return files;
    }
    var byPath = new TreeMap<String, Entry>();
    files.forEach(file -> byPath.put(file.path(), file));
    for (Entry tape : List.copyOf(byPath.values())) {
      if (isTape(tape.path()) && tape.folder().isEmpty() && !AppleDouble.is(tape)) {
        var absent = new Entry(logOf(tape.path()), 0, InputStream::nullInputStream);
        byPath.put(absent.path(), join(byPath.getOrDefault(absent.path(), absent), tape));
        byPath.remove(tape.path());
      }
    }
    return List.copyOf(byPath.values());
  }

  /** In a tar a log is read without its tape, so that must add nothing to it. */
  static void requireSpent(Entry tape, List<Entry> files) throws IOException, RejectedRun {
    var absent = new Entry(logOf(tape.path()), 0, InputStream::nullInputStream);
    Entry log =
        files.stream().filter(it -> it.path().equals(absent.path())).findAny().orElse(absent);
    if (join(log, tape).size() > log.size() || log.size() == 0) {
      throw new RejectedRun(
          Problem.Code.TRUNCATED,
          "its last events lie in a tape, since its writer was not closed: seal the folder before"
              + " packing it, or give the folder itself",
          log.name());
    }
  }

  private static Entry join(Entry log, Entry tape) throws IOException, RejectedRun {
    byte[] bytes = {0};
    if (tape.content() != null) {
      try (InputStream in = tape.content().open()) {
        bytes = in.readNBytes(TapeContent.MOST_BYTES + 1);
      }
    }
    if (TapeContent.lengthOf(bytes) == 0) {
      return log;
    }
    TapeContent content = TapeContent.of(bytes).orElse(null);
    if (content == null) {
      throw truncated(tape, "is damaged, and may have held its log's last events");
    }
    if (log.content() == null || log.size() < content.base()) {
      throw truncated(log, "is shorter than " + tape.name() + " says");
    }
    byte[] blocks = content.blocks();
    long start = Math.max(content.base(), LOG_HEADER_BYTES);
    long excess = Math.max(0, log.size() - start);
    long beyond = endOfFirstOtherBlock(log, start, excess, blocks);
    if (beyond < 0) {
      return new Entry(
          log.path(),
          content.base() + blocks.length,
          () ->
              new SequenceInputStream(
                  range(log, 0, content.base()), new ByteArrayInputStream(blocks)));
    }
    if (beyond < excess) {
      throw truncated(
          tape,
          "is older than its log, as when a folder is copied twice to one place: remove it, and"
              + " copy with --delete");
    }
    try (InputStream in = range(log, start, excess)) {
      if (eventsIn(in, excess) < eventsIn(new ByteArrayInputStream(blocks), blocks.length)) {
        throw truncated(log, "is not continued by " + tape.name() + "; copy both again, in full");
      }
    }
    return log;
  }

  /** Counted from the start, for a whole block of the file that is not the tape's. Or else -1. */
  private static long endOfFirstOtherBlock(Entry log, long start, long excess, byte[] blocks)
      throws IOException {
    if (excess == 0) {
      return -1;
    }
    byte[] found;
    try (InputStream in = range(log, start, excess)) {
      found = in.readNBytes(blocks.length + FRAME_BYTES);
    }
    int at = 0;
    while (at + FRAME_BYTES <= found.length) {
      long end = at + FRAME_BYTES + lengthAt(found, at);
      if (end > excess) {
        break;
      }
      if (end > Math.min(blocks.length, found.length)
          || !Arrays.equals(found, at, (int) end, blocks, at, (int) end)) {
        return end;
      }
      at = (int) end;
    }
    return -1;
  }

  /** The log's events up to the last whole one of these blocks. */
  private static long eventsIn(InputStream blocks, long length) throws IOException {
    long events = 0;
    long left = length;
    while (left >= FRAME_BYTES) {
      byte[] frame = blocks.readNBytes(FRAME_BYTES);
      long body = frame.length < FRAME_BYTES ? left : lengthAt(frame, 0);
      left -= FRAME_BYTES + body;
      if (left >= 0) {
        byte[] counts = blocks.readNBytes((int) Math.min(body, COUNTS_BYTES));
        blocks.skipNBytes(body - counts.length);
        events = sumOfCounts(counts);
      }
    }
    return events;
  }

  /** The two varints after a block's flags are the events before it and in it. */
  private static long sumOfCounts(byte[] body) {
    long sum = 0;
    int shift = 0;
    int ended = 0;
    for (int at = 1; at < body.length && ended < 2; at++) {
      sum += (body[at] & 0x7FL) << shift;
      shift = body[at] < 0 ? shift + 7 : 0;
      ended += body[at] < 0 ? 0 : 1;
    }
    return sum;
  }

  private static long lengthAt(byte[] bytes, int at) {
    return Integer.toUnsignedLong(ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(at));
  }

  private static RejectedRun truncated(Entry file, String why) {
    return new RejectedRun(Problem.Code.TRUNCATED, why, file.name());
  }

  private static InputStream range(Entry file, long from, long length) throws IOException {
    InputStream in = file.content().open();
    in.skipNBytes(from);
    return BoundedInputStream.builder().setInputStream(in).setMaxCount(length).get();
  }
}
