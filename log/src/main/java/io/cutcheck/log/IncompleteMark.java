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

  static void leave(Path log) throws IOException {
    try {
      Files.write(markOf(log), new byte[0]);
    } catch (IOException perhapsFull) {
      // On a full disk a rename may still work.
      Files.move(log, markOf(log));
    }
  }

  /** Leaves or removes a mark for an event that may yet come. */
  static void set(Path log, boolean marked) throws IOException {
    if (marked) {
      Files.write(markOf(log), new byte[0]);
    } else {
      Files.deleteIfExists(markOf(log));
    }
  }

  static void requireNone(Path log) {
    if (Files.exists(markOf(log))) {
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
