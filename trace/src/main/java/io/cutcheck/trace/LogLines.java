package io.cutcheck.trace;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Reads again what a {@link Trace} does not keep: text, labels, timestamps and message ids. It is
 * for runs that are known to be valid. A window costs the decompression of its log up to there. Not
 * for use by several threads at once.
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
    var window = new ArrayList<LogLine>();
    var buffer = new LineBuffer(limits, new AtomicLong());
    long line = 1;
    int number = 0;
    input.start(logs.get(process));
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
              window.add(parse(bytes, at, end, number, line));
            }
          }
          at = end + 1;
        }
      }
      return window;
    } catch (BadLogException fault) {
      throw new RejectedRun(List.of(fault.at(logs.get(process).file(), line)));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private String firstKey() {
    return json.openObject("the line") ? json.key().toString() : "";
  }

  private LogLine parse(byte[] bytes, int from, int end, int number, long line) {
    String label = null;
    String ts = null;
    var sent = new ArrayList<String>();
    var received = new ArrayList<String>();
    var receivedAgain = new ArrayList<String>();
    json.start(bytes, from);
    for (boolean more = json.openObject("the line"); more; more = json.more('}')) {
      switch (json.key().toString()) {
        case "label" -> {
          JsonString text = json.string("\"label\"");
          label = shortened(text.bytes, text.from, text.length);
        }
        case "ts" -> {
          json.peek();
          int start = json.position();
          json.skipNumber("\"ts\"");
          ts = shortened(bytes, start, json.position() - start);
        }
        case "send" -> sentIds(sent);
        case "recv" -> ids(received);
        case "recv_again" -> ids(receivedAgain);
        default -> json.skipValue();
      }
    }
    String text = shortened(bytes, from, end - from - (bytes[end - 1] == '\r' ? 1 : 0));
    return new LogLine(number, line, text, label, ts, sent, received, receivedAgain);
  }

  private void ids(List<String> ids) {
    for (boolean more = json.openArray("ids"); more; more = json.more(']')) {
      ids.add(json.string("an id").toString());
    }
  }

  private void sentIds(List<String> ids) {
    for (boolean more = json.openArray("\"send\""); more; more = json.more(']')) {
      for (boolean member = json.openObject("a message"); member; member = json.more('}')) {
        if (json.key().toString().equals("id")) {
          ids.add(json.string("an id").toString());
        } else {
          json.skipValue();
        }
      }
    }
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
