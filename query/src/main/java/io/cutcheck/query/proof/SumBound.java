package io.cutcheck.query.proof;

import io.cutcheck.query.JsonForm.Inline;
import io.cutcheck.query.JsonForm.Tuple;
import java.util.List;

/**
 * The claim that a weighted mix of linear sums is at most {@code most} at every cut of a case, with
 * its evidence. Each sum is taken as its weight, as defined by {@link SumId}.
 *
 * <p>The <em>tick</em> of a cut is how many events of the chain it has. At a tick that is in no
 * window, the claim must hold even if each process takes its heaviest possible state. In a window
 * it must hold after that window's flow has been moved.
 *
 * @param chain events, each of which needs the one before; may be empty, which leaves only tick 0
 * @param windows in ascending order of ticks, and disjoint
 */
public record SumBound(List<Multiple> mix, long most, int[] chain, List<Window> windows) {
  /** The sum with this {@link SumId}, times a factor. */
  @Tuple
  public record Multiple(long sum, long factor) {}

  /** The flow for the cuts from one tick to another, both included. */
  public record Window(int firstTick, int lastTick, @Inline Flow flow) {}
}
