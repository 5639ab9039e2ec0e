package io.cutcheck.cluster.common;

import java.io.IOException;

/** A stream was longer than allowed. */
public final class TooLarge extends IOException {
  public TooLarge(long limit) {
    super("more than " + limit + " bytes");
  }
}
