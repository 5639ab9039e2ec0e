package io.cutcheck.trace.files;

import io.cutcheck.trace.compression.Compression;

/**
 * What the name of a log's file tells.
 *
 * @param process all that comes before the ending, which may be no legal name
 * @param isColumns whether it is a column log, and not JSON Lines
 */
public record LogName(String process, boolean isColumns, Compression compression) {
  public static final String JSON = ".jsonl";
  static final String COLUMNS = ".cut";
  static final String ENDINGS = ".jsonl, .jsonl.zst, .jsonl.gz, .cut or .cut.zst";

  /** Null if the file is no log. */
  public static LogName of(String fileName) {
    Compression compression = Compression.of(fileName);
    String plain = fileName.substring(0, fileName.length() - compression.suffix.length());
    boolean isColumns = plain.endsWith(COLUMNS) && compression != Compression.GZIP;
    return isColumns || plain.endsWith(JSON)
        ? new LogName(plain.substring(0, plain.lastIndexOf('.')), isColumns, compression)
        : null;
  }

  public static boolean isLog(String fileName) {
    return of(fileName) != null;
  }

  public static boolean isColumnLog(String fileName) {
    return of(fileName) instanceof LogName name && name.isColumns;
  }

  public String file() {
    return process + (isColumns ? COLUMNS : JSON) + compression.suffix;
  }
}
