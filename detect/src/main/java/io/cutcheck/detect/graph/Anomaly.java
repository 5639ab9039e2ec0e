package io.cutcheck.detect.graph;

import java.util.List;

/** The few operations that show that a key with unique values is not linearizable. */
public record Anomaly(Kind kind, List<Access> operations) implements KeyFailure {
  public enum Kind {
    /** The only operation finds a value that nothing stores. */
    NEVER_STORED,
    /** Two swaps that both took effect find the same value. */
    LOST_UPDATE,
    /** Each swap finds what the next one stores, and the last what the first does. */
    LOOP_OF_SWAPS,
    /**
     * They come in pairs, and the first of each is answered no later than the second is called. No
     * order of values allows that.
     */
    OUT_OF_ORDER
  }

  /**
   * One operation, with its values as a query would spell them.
   *
   * @param found empty for a write
   * @param stored empty for a read
   * @param call an event, or -1 for the start
   * @param answer an event, or -1 unless it is a read
   */
  public record Access(String found, String stored, int call, int answer) {}
}
