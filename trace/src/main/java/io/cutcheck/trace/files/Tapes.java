package io.cutcheck.trace.files;

import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.files.Archive.Entry;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.TreeMap;
import org.apache.commons.io.input.BoundedInputStream;

/**
 * A writer keeps a column log's last events in a tape beside it, which stays if the writer is
 * killed. In a folder the two are read as one file, so that it need not be sealed first.
 */
final class Tapes {
  private static final String SUFFIX = ".tape";

  /** 89 43 54 50 0D 0A 00, and the version. */
  private static final long MAGIC = 0x01000a0d50544389L;

  private static final int HEADER_BYTES = 24;
  private static final int TAIL_BITS = 24;

  private Tapes() {}

  static boolean isTape(String path) {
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

  private static Entry join(Entry log, Entry tape) throws IOException, RejectedRun {
    var header = ByteBuffer.allocate(HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    if (tape.content() != null) {
      try (InputStream in = tape.content().open()) {
        in.readNBytes(header.array(), 0, HEADER_BYTES);
      }
    }
    long commit = header.getLong(Long.BYTES);
    long head = commit >>> TAIL_BITS;
    long tail = commit & (1 << TAIL_BITS) - 1;
    if (header.getLong(0) != MAGIC || tape.size() < HEADER_BYTES + tail) {
      throw new RejectedRun(
          Problem.Code.TRUNCATED,
          "is damaged, and may have held its log's last events",
          tape.path());
    }
    if (log.content() == null || log.size() < head) {
      throw new RejectedRun(
          Problem.Code.TRUNCATED, "is shorter than " + tape.path() + " says", log.path());
    }
    return new Entry(
        log.path(),
        head + tail,
        () -> new SequenceInputStream(range(log, 0, head), range(tape, HEADER_BYTES, tail)));
  }

  private static InputStream range(Entry file, long from, long length) throws IOException {
    InputStream in = file.content().open();
    in.skipNBytes(from);
    return BoundedInputStream.builder().setInputStream(in).setMaxCount(length).get();
  }
}
