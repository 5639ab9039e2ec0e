package io.cutcheck.query.proof;

/**
 * A linear upper bound on a part of a sum, such as a maximum over some processes. The part is taken
 * with its factor and sign in an inequality of the form "at least".
 *
 * <p>{@code levels} ascend, and there is one more of them than of {@code events}. The part never
 * exceeds the last level, and it exceeds {@code levels[i]} only at cuts that have {@code events[i]}
 * or, unless {@code rising}, only at cuts that lack it. So it is at most the first level plus
 * {@code levels[i + 1] - levels[i]} for each such event.
 *
 * @param processes those that the part depends on, ascending
 */
public record Staircase(int[] processes, boolean rising, long[] levels, int[] events) {
  public Staircase {
    if (levels.length != events.length + 1) {
      throw new IllegalArgumentException("a staircase has one more level than it has events");
    }
  }
}
