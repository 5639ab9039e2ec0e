package io.cutcheck.importer;

/**
 * How large one input may be. Bytes alone are no limit on memory, since two bytes make an empty
 * span, which takes hundreds once it is decoded.
 *
 * @param bytes after decompression
 * @param fields at any depth. In JSON, two tokens count as one
 */
record OtlpLimits(int bytes, long fields) {
  static final OtlpLimits FILE = new OtlpLimits(1 << 30, 1 << 30);

  /** The Collector's usual batch, of 8,192 spans, may have 60 attributes on each. */
  static final OtlpLimits REQUEST = new OtlpLimits(64 << 20, 2_000_000);

  ImportException tooManyFields(String source) {
    return new ImportException(source + ": over " + fields + " fields; export smaller batches");
  }
}
