package io.cutcheck.log;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;

/** How a log is written. Both kinds mean the same to cutcheck, and a run may have both. */
public enum LogEncoding {
  /** {@code NAME.cut}, which is smaller, and quicker to write and to check. */
  COLUMNS(".cut"),

  /** {@code NAME.jsonl}, for other programs to read, or where files can't be locked. */
  JSON_LINES(".jsonl");

  /** Windows can't delete a file that is open, as a column log's tape may be. */
  static final LogEncoding USUAL = File.separatorChar == '/' ? COLUMNS : JSON_LINES;

  final String suffix;

  LogEncoding(String suffix) {
    this.suffix = suffix;
  }

  /** That of the process's log if it has one, and else this. */
  LogEncoding orThatOf(Path folder, String process) {
    for (LogEncoding encoding : values()) {
      if (Files.exists(folder.resolve(process + encoding.suffix))) {
        return encoding;
      }
    }
    return this;
  }

  static LogEncoding of(Path log) {
    return log.toString().endsWith(COLUMNS.suffix) ? COLUMNS : JSON_LINES;
  }

  static String processOf(Path log) {
    String name = log.getFileName().toString();
    return name.substring(0, name.length() - of(log).suffix.length());
  }
}
