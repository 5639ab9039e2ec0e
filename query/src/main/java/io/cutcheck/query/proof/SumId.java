package io.cutcheck.query.proof;

/**
 * Names a linear sum by what it does in the run, so that the engine and the checker can refer to
 * the same sum although each writes it differently. A wrong name can only make a proof fail.
 *
 * <p>Each event changes the sum by some amount. Those amounts, divided by their greatest common
 * divisor (the <em>unit</em>), are the events' weights, and a cut's weight is that of its events.
 * The id is a linear hash of the weights, so a negated sum has the negated id.
 */
public final class SumId {
  private SumId() {}

  /** What one event adds to the id. The total wraps around. */
  public static long ofEvent(int event, long weight) {
    long hash = (event + 1L) * 0x9E3779B97F4A7C15L;
    return weight * ((hash ^ hash >>> 32) * 0xD6E8FEB86659FD93L | 1);
  }
}
