package io.cutcheck.trace.compression;

/** How a log is compressed. A converted log's header has the ordinal of its source's, plus one. */
public enum Compression {
  NONE(""),
  ZSTD(".zst"),
  GZIP(".gz");

  public final String suffix;

  Compression(String suffix) {
    this.suffix = suffix;
  }

  public static Compression of(String fileName) {
    return fileName.endsWith(ZSTD.suffix) ? ZSTD : fileName.endsWith(GZIP.suffix) ? GZIP : NONE;
  }
}
