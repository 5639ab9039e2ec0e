package io.cutcheck.trace;

/** How a log is compressed. A converted log's header has the ordinal of its source's, plus one. */
enum Compression {
  NONE(""),
  ZSTD(".zst"),
  GZIP(".gz");

  final String suffix;

  Compression(String suffix) {
    this.suffix = suffix;
  }

  static Compression of(String fileName) {
    return fileName.endsWith(ZSTD.suffix) ? ZSTD : fileName.endsWith(GZIP.suffix) ? GZIP : NONE;
  }
}
