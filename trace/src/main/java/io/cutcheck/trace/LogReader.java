package io.cutcheck.trace;

import java.io.IOException;

/** Reads logs into a draft, one after another, and keeps the rules about the order of lines. */
final class LogReader {
  /**
   * @param problem the log's first problem, or null; the rest means nothing if there is one
   */
  record Result(Problem problem, int events, boolean hasEnd) {}

  private final Draft draft;
  private final LineBuffer buffer;
  private final LineParser parser;
  private String file;
  private long line;
  private boolean started;
  private long endLine;

  LogReader(Draft draft, Limits limits) {
    this.draft = draft;
    this.buffer = new LineBuffer(limits);
    this.parser = new LineParser(draft);
  }

  Result read(RunFiles.Log log) throws IOException {
    draft.startProcess();
    file = log.file();
    line = 1;
    started = false;
    endLine = 0;
    try (var input = new LogInput(log)) {
      buffer.start(input);
      readChunks();
    } catch (Fault fault) {
      return new Result(fault.at(file, line), 0, false);
    }
    int events = draft.number() - 1;
    if (endLine > 0 && parser.declaredEvents() != events) {
      String message =
          "\"end\" says " + parser.declaredEvents() + " events, but the log has " + events;
      return new Result(new Problem(Problem.Code.TRUNCATED, message, file, endLine), 0, false);
    }
    return new Result(null, events, endLine > 0);
  }

  private void readChunks() {
    while (buffer.next()) {
      try {
        readLines(buffer.bytes(), buffer.end());
      } catch (Fault fault) {
        // Damaged compression yields nonsense before its checksum fails: blame the damage, if any.
        if (!fault.isTooLarge()) {
          buffer.drain();
        }
        throw fault;
      }
    }
  }

  private void readLines(byte[] bytes, int end) {
    for (int at = 0; at < end; line++) {
      at = readLine(bytes, at);
    }
  }

  private int readLine(byte[] bytes, int at) {
    LineParser.Kind kind = parser.parse(bytes, at, file, line);
    if (kind != LineParser.Kind.BLANK) {
      if (endLine > 0) {
        throw Fault.malformed("\"end\" must be the last line, but is on line " + endLine);
      }
      if (kind == LineParser.Kind.EVENT) {
        draft.endEvent(line);
      } else if (kind == LineParser.Kind.END) {
        endLine = line;
      } else if (started) {
        throw Fault.malformed("\"init\" must be the first line");
      }
      started = true;
    }
    return parser.next();
  }
}
