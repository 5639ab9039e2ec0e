package io.cutcheck.trace;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** The files of a folder or a tar that may matter to a run, readable in any order. */
interface Archive extends Closeable {
  /** The most entries that are kept, whatever the limit on processes. */
  int MOST_ENTRIES = 1 << 17;

  interface Content {
    InputStream open() throws IOException;
  }

  /**
   * @param path from the top, with {@code /} between its parts
   * @param content null for what is no regular file, such as a link in a tar
   */
  record Entry(String path, long size, Content content) {
    String name() {
      return path.substring(path.lastIndexOf('/') + 1);
    }

    /** Empty at the top; otherwise it ends in {@code /}. */
    String folder() {
      return path.substring(0, path.lastIndexOf('/') + 1);
    }
  }

  List<Entry> entries();

  /** Whether the logs may lie one folder down. */
  boolean mayHaveTopFolder();

  static boolean matters(String path) {
    String name = path.substring(path.lastIndexOf('/') + 1);
    return name.contains(".jsonl") || name.equals(Manifest.FILE);
  }

  static RejectedRun tooManyEntries() {
    return new RejectedRun(Problem.Code.TOO_LARGE, "more than " + MOST_ENTRIES + " files", null);
  }
}
