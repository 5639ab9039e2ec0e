package io.cutcheck.verify.term;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.Windows;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;

/**
 * Bounds on terms in a list of windows. A piece of a local, or a message in flight, is possible in
 * one stretch of windows. So each adds only the changes of its bound from one window to the next,
 * and a sum costs its pieces plus the windows, not their product.
 */
public final class WindowBounds extends RangeBounds {
  private final Run run;
  private final Windows windows;

  // A sliding maximum: the pieces that may yet be the best, and the window in which each is gone.
  private long[] best = new long[16];
  private int[] gone = new int[16];

  public WindowBounds(Run run, Windows windows, Meter meter) {
    super(windows.size(), meter);
    this.run = run;
    this.windows = windows;
  }

  /** Whether bounds show the condition to be false in every window. */
  public static boolean refute(GroundTerm condition, Windows windows, Run run, Meter meter) {
    return new WindowBounds(run, windows, meter).possible(condition, windows.occupied()).isEmpty();
  }

  /** The totals fit 64 bits, as the bounds of their sum do, so any wrapping cancels. */
  @Override
  protected long[] boundOfLinear(List<Part> parts, boolean above) {
    long[] changes = new long[size + 1];
    for (Part part : parts) {
      boolean greatest = above == part.factor() > 0;
      if (part.term() instanceof Local local) {
        add(local, part.factor(), greatest ? 0 : -1, changes);
      } else {
        add((Traffic) part.term(), part.factor(), greatest, changes);
      }
    }
    for (int window = 1; window < size; window++) {
      changes[window] += changes[window - 1];
    }
    return changes;
  }

  /** Complementing the values, with a {@code flip} of -1, reverses their order. */
  private void add(Local local, long factor, long flip, long[] changes) {
    meter.charge(3L * local.pieces());
    long[] best = this.best = LongArrays.grow(this.best, local.pieces(), 0);
    int[] gone = this.gone = IntArrays.grow(this.gone, local.pieces(), 0);
    int head = 0;
    int tail = 0;
    long current = 0;
    for (int piece = local.first(), comes = 0; ; piece++) {
      while (tail - head > 1 && gone[head] <= comes) {
        long next = best[head + 1] ^ flip;
        changes[gone[head++]] += factor * (next - current);
        current = next;
      }
      if (comes == size) {
        return;
      }
      long value = local.values()[piece];
      while (tail > head && (best[tail - 1] <= (value ^ flip) || gone[tail - 1] <= comes)) {
        tail--;
      }
      if (tail == head) {
        changes[comes] += factor * (value - current);
        current = value;
      }
      best[tail] = value ^ flip;
      gone[tail++] = windows.mustReach(local.process(), local.end(piece));
      comes = windows.mayReach(local.process(), local.end(piece));
    }
  }

  /** A message may be in flight in one stretch of windows, and surely is in a shorter one. */
  private void add(Traffic traffic, long factor, boolean greatest, long[] changes) {
    meter.charge(6L * traffic.messages().length);
    for (int i = 0; i < traffic.messages().length; i++) {
      int message = traffic.messages()[i];
      long weight = traffic.weights()[i];
      boolean mayBe = weight > 0 == greatest;
      int from = firstWindow(run.send(message), mayBe);
      int to = run.receive(message) == Run.LOST ? size : firstWindow(run.receive(message), !mayBe);
      if (from < to) {
        changes[from] += factor * weight;
        changes[to] -= factor * weight;
      }
    }
  }

  private int firstWindow(int event, boolean may) {
    int process = run.processOf(event);
    int state = event - run.first(process) + 1;
    return may ? windows.mayReach(process, state) : windows.mustReach(process, state);
  }
}
