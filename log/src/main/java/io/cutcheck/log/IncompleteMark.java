package io.cutcheck.log;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;

/**
 * A file beside a log that lacks an event. It stops any program from sealing the run, and cutcheck
 * rejects the run. The other libraries have the same. Its name is the same in both encodings.
 */
final class IncompleteMark {
  private static final String SUFFIX = ".jsonl.lacks-an-event";

  private IncompleteMark() {}

  /** For an event that is lost. Nobody removes it. */
  static void leave(Path log) throws IOException {
    try {
      Marks.make(markOf(log), log);
    } catch (IOException perhapsFull) {
      if (!Marks.exists(markOf(log))) {
        Files.move(log, markOf(log)); // That needs no room at all.
      }
    }
  }

  /** For an event that may yet come. Only the caller knows its name, and may remove it. */
  static Path leaveForNow(Path log) throws IOException {
    Path mark =
        log.resolveSibling(
            LogEncoding.processOf(log) + " (unended " + Marks.token() + ")" + SUFFIX);
    Marks.make(mark, log);
    return mark;
  }

  static void requireNone(Path log) {
    if (Marks.exists(markOf(log))) {
      throw refusal(markOf(log));
    }
  }

  static void requireNoneIn(Path folder) throws IOException {
    try (DirectoryStream<Path> marks = Files.newDirectoryStream(folder, "*" + SUFFIX)) {
      Iterator<Path> found = marks.iterator();
      if (found.hasNext()) {
        throw refusal(found.next());
      }
    }
  }

  private static Path markOf(Path log) {
    return log.resolveSibling(LogEncoding.processOf(log) + SUFFIX);
  }

  private static IllegalStateException refusal(Path mark) {
    return new IllegalStateException(
        mark + ": this log lacks an event, since a call to log one has failed or was never ended");
  }
}
