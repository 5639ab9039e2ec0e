package io.cutcheck.trace.json;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.files.LineBuffer;
import io.cutcheck.trace.files.LogInput;
import io.cutcheck.trace.files.LogOutcome;
import io.cutcheck.trace.files.RunFiles;
import io.cutcheck.trace.partial.LineSink;
import io.cutcheck.trace.partial.PartialTrace;
import io.cutcheck.trace.text.JsonCursor;

/** Reads JSON logs into a sink, one after another, and keeps the rules about the order of lines. */
public final class LogReader {
  /** The first so many lines that the fast parser can't read are all shown to the learner. */
  private static final int LINES_ALWAYS_LEARNT = 8192;

  /** After those only one in so many is, since in some logs no shape of line ever repeats. */
  private static final int LEARNING_INTERVAL = 64;

  private final PartialTrace partial;
  private final LineSink sink;
  private final LineBuffer buffer;
  private final ShapeLearner shapes = new ShapeLearner();
  private final FastLineParser fast;
  private final LineParser parser;
  private long slowLines;
  private boolean hasInit;
  private long endLine;

  public LogReader(PartialTrace partial, LineSink sink, LineBuffer buffer) {
    this.sink = sink;
    this.partial = partial;
    this.buffer = buffer;
    this.fast = new FastLineParser(partial, sink, shapes);
    this.parser = new LineParser(partial, sink, shapes);
  }

  public LogOutcome read(RunFiles.Log log, LogInput input) {
    partial.startProcess(log.file());
    sink.startLog(log);
    hasInit = false;
    endLine = 0;
    buffer.start(input);
    try {
      while (buffer.next()) {
        readChunk(buffer.bytes(), buffer.end());
      }
      partial.endProcess();
    } catch (BadLogException fault) {
      return new LogOutcome(log.file(), fault.at(log.file(), partial.line().line()), 0, false);
    }
    int events = partial.number() - 1;
    if (endLine > 0 && parser.declaredEvents() != events) {
      String message =
          "\"end\" says " + parser.declaredEvents() + " events, but the log has " + events;
      return new LogOutcome(
          log.file(), new Problem(Problem.Code.TRUNCATED, message, log.file(), endLine), 0, false);
    }
    sink.endLog(endLine > 0);
    return new LogOutcome(log.file(), null, events, endLine > 0);
  }

  private void readChunk(byte[] bytes, int end) {
    try {
      for (int at = 0; at < end; ) {
        at = endLine > 0 ? at : fast.readLines(bytes, at, end);
        if (at < end) {
          at = parseLine(bytes, at, fast.valuesDone());
        }
      }
    } catch (BadLogException fault) {
      // Damaged compression yields nonsense before its checksum fails: blame the damage, if any.
      if (!fault.isTooLarge()) {
        buffer.drain();
      }
      throw fault;
    }
  }

  private int parseLine(byte[] bytes, int at, int valuesDone) {
    int next = skipBlankLines(bytes, at);
    if (next > at) {
      return next;
    }
    if (endLine > 0) {
      throw BadLogException.malformed("\"end\" must be the last line, but is on line " + endLine);
    }
    if (slowLines++ < LINES_ALWAYS_LEARNT || slowLines % LEARNING_INTERVAL == 0) {
      shapes.startLine(bytes, at);
    } else {
      shapes.stop();
    }
    LineParser.Kind kind = parser.parse(bytes, at, valuesDone, !hasInit && partial.number() == 1);

    hasInit |= kind == LineParser.Kind.INIT;
    endLine = kind == LineParser.Kind.END ? partial.line().line() : endLine;
    switch (kind) {
      case EVENT -> sink.endEvent();
      case INIT -> sink.endInit();
      default -> partial.skipLines(1);
    }
    return parser.next();
  }

  /** Skips many at once, so that gigabytes of line breaks reach the size limit in seconds. */
  private int skipBlankLines(byte[] bytes, int from) {
    int next = from;
    int lines = 0;
    for (int at = from; at < buffer.end(); at++) {
      if (bytes[at] == '\n') {
        next = at + 1;
        lines++;
      } else if (!JsonCursor.isSpace(bytes[at])) {
        break;
      }
    }
    if (lines > 0) {
      sink.blankLines(lines);
    }
    return next;
  }
}
