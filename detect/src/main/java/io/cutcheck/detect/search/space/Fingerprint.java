package io.cutcheck.detect.search.space;

import it.unimi.dsi.fastutil.HashCommon;

/** A running hash of numbers. It guards against mistakes, not against malice. */
public final class Fingerprint {
  private long hash;

  public Fingerprint add(long value) {
    hash = HashCommon.murmurHash3(hash + value) + 1;
    return this;
  }

  public long value() {
    return hash;
  }
}
