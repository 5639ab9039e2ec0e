package io.cutcheck.trace;

/** How a log is stored, as its file name tells. */
enum Compression {
  NONE(".jsonl"),
  ZSTD(".jsonl.zst"),
  GZIP(".jsonl.gz");

  private final String ending;

  Compression(String ending) {
    this.ending = ending;
  }

  /** Null if the file is no log. */
  static Compression of(String fileName) {
    for (Compression compression : values()) {
      if (fileName.endsWith(compression.ending)) {
        return compression;
      }
    }
    return null;
  }

  String processOf(String fileName) {
    return fileName.substring(0, fileName.length() - ending.length());
  }
}
