package io.cutcheck.detect.limits;

/** A limit on memory has been reached. The message says what there was too much of. */
public final class TooManyRows extends RuntimeException {
  public TooManyRows(String what) {
    super(what, null, false, false);
  }
}
