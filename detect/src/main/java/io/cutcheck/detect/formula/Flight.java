package io.cutcheck.detect.formula;

/** The total weight of those of some messages that are in flight. No weight is 0. */
public final class Flight implements Term {
  private final int[] messages;
  private final long[] weights;
  private final Range range;

  /** Takes the arrays over. No message may occur twice. */
  public Flight(int[] messages, long[] weights) {
    this.messages = messages;
    this.weights = weights;
    long least = 0;
    long greatest = 0;
    for (long weight : weights) {
      least += Math.min(weight, 0);
      greatest += Math.max(weight, 0);
    }
    this.range = new Range(least, greatest);
  }

  public int size() {
    return messages.length;
  }

  public int message(int entry) {
    return messages[entry];
  }

  public long weight(int entry) {
    return weights[entry];
  }

  public Range range() {
    return range;
  }
}
