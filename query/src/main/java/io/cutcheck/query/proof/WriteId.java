package io.cutcheck.query.proof;

import io.cutcheck.query.GraphNode;

/**
 * Names a register's value in a proof: the FNV-1a hash of its key and its text. It is only a hint.
 */
public final class WriteId {
  private static final long BASIS = 0xcbf29ce484222325L;
  private static final long PRIME = 0x100000001b3L;

  private WriteId() {}

  /** What all the ids of one key start from. */
  public static long ofKey(GraphNode key) {
    long hash = key.isTuple() ? ~BASIS : BASIS;
    for (String text : key.texts()) {
      hash = of(hash, text);
    }
    return hash;
  }

  public static long of(long key, String value) {
    long hash = key;
    for (int at = 0; at < value.length(); at++) {
      hash = (hash ^ value.charAt(at)) * PRIME;
    }
    return ~hash * PRIME;
  }
}
