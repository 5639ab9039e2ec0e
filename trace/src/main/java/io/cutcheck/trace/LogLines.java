package io.cutcheck.trace;

import io.cutcheck.trace.columns.BlockInput;
import io.cutcheck.trace.columns.BlockJson;
import io.cutcheck.trace.files.LineBuffer;
import io.cutcheck.trace.files.LogInput;
import io.cutcheck.trace.files.RunFiles;
import io.cutcheck.trace.primitives.ByteWords;
import io.cutcheck.trace.text.JsonCursor;
import io.cutcheck.trace.text.JsonOutput;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Reads again the text of lines, which a {@link Trace} does not keep. It is for runs that are known
 * to be valid. A window costs the decompression of its log up to there. Not for use by several
 * threads at once.
 */
public final class LogLines implements Closeable {
  private final RunFiles files;
  private final List<RunFiles.Log> logs;
  private final LogInput input;
  private final Limits limits;
  private final JsonCursor json = new JsonCursor();

  private LogLines(RunFiles files, Limits limits) {
    this.files = files;
    this.logs = files.logs();
    this.input = files.newInput();
    this.limits = limits;
  }

  public static LogLines open(RunSource source, Limits limits) throws RejectedRun, IOException {
    return new LogLines(RunFiles.open(source, limits), limits);
  }

  /** One window. For several, {@link #open} the run once. */
  public static List<LogLine> read(
      RunSource source, Limits limits, int process, int first, int last)
      throws RejectedRun, IOException {
    try (var lines = open(source, limits)) {
      return lines.read(process, first, last);
    }
  }

  /** Those of the process's events {@code first} to {@code last} that exist; 0 is {@code init}. */
  public List<LogLine> read(int process, int first, int last) throws RejectedRun, IOException {
    input.start(logs.get(process));
    try {
      return logs.get(process).isColumns()
          ? spell(logs.get(process), first, last)
          : copy(process, first, last);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private List<LogLine> spell(RunFiles.Log log, int first, int last) throws RejectedRun {
    var window = new ArrayList<LogLine>();
    var blocks = new BlockJson(limits, new AtomicLong());
    var text = new JsonOutput();
    try {
      blocks.start(log, input);
      while (blocks.nextBlock() && blocks.block.eventsBefore <= last) {
        int before = (int) blocks.block.eventsBefore;
        int from = Math.max(first - before, 1 - (blocks.block.flags & BlockInput.INIT));
        for (int event = from; event <= Math.min(last - before, blocks.block.events); event++) {
          text.length = 0;
          blocks.write(event, text);
          long line = blocks.lines.lineOf(event);
          window.add(new LogLine(before + event, line, shortened(text.bytes, 0, text.length)));
        }
      }
      return window;
    } catch (BadLogException fault) {
      throw new RejectedRun(List.of(fault.at(log.file(), 0)));
    }
  }

  private List<LogLine> copy(int process, int first, int last) throws RejectedRun {
    var window = new ArrayList<LogLine>();
    var buffer = new LineBuffer(limits, new AtomicLong());
    long line = 1;
    int number = 0;
    buffer.start(input);
    try {
      while (buffer.next()) {
        byte[] bytes = buffer.bytes();
        for (int at = 0; at < buffer.end(); line++) {
          int end = ByteWords.lineEnd(bytes, at);
          json.start(bytes, at);
          if (json.peek() != '\n') {
            // Only the first line can be "init", and "end" matters only inside the window.
            String key = number == 0 || number + 1 >= first ? firstKey() : "";
            number += key.equals("init") ? 0 : 1;
            if (number > last || key.equals("end")) {
              return window;
            }
            if (number >= first) {
              int length = end - at - (bytes[end - 1] == '\r' ? 1 : 0);
              window.add(new LogLine(number, line, shortened(bytes, at, length)));
            }
          }
          at = end + 1;
        }
      }
      return window;
    } catch (BadLogException fault) {
      throw new RejectedRun(List.of(fault.at(logs.get(process).file(), line)));
    }
  }

  private String firstKey() {
    return json.openObject("the line") ? json.key().toString() : "";
  }

  private static String shortened(byte[] bytes, int from, int length) {
    int kept = Math.min(length, LogLine.MOST_TEXT_BYTES);
    while (kept < length && (bytes[from + kept] & 0xc0) == 0x80) {
      kept--;
    }
    return ByteWords.decode(bytes, from, kept) + (kept < length ? "..." : "");
  }

  @Override
  public void close() throws IOException {
    try (files) {
      input.close();
    }
  }
}
