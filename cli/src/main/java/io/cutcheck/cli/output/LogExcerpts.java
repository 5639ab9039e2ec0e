package io.cutcheck.cli.output;

import io.cutcheck.query.Surrogates;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.LogLine;
import io.cutcheck.trace.LogLines;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** The beginnings of a run's log lines, to show beside their file and line. */
record LogExcerpts(Optional<RunSource> logs) {
  static final LogExcerpts NONE = new LogExcerpts(Optional.empty());

  private static final int LONGEST = 100;

  /** The event's line, or nothing if the logs are not at hand or can no longer be read. */
  String of(int process, int event) {
    if (logs.isEmpty()) {
      return "";
    }
    try {
      List<LogLine> lines = LogLines.read(logs.get(), Limits.DEFAULT, process, event, event);
      String text = lines.isEmpty() ? "" : lines.getFirst().text().strip();
      return Surrogates.shorten(text, LONGEST);
    } catch (RejectedRun | IOException _) {
      return "";
    }
  }
}
