package io.cutcheck.detect.graph;

/** A limit on memory has been reached. The message says what there was too much of. */
final class TooManyRows extends RuntimeException {
  TooManyRows(String what) {
    super(what, null, false, false);
  }
}
