package io.cutcheck.detect.history;

import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;

/**
 * Takes a model through every start of a linearization, to see whether a value leaves 64 bits in
 * any. The search for an order would stop at the first that works. Cost: exponential in the
 * concurrent operations, and in those without an answer.
 */
public final class OverflowSearch {
  private static final int STEPS_PER_TRY = 30;

  /** A prefix of this length, with the operations that may still be tried after it. */
  private record Visit(int length, long state, long spentHash, PrimitiveIterator.OfInt untried) {}

  private final KeyHistory history;
  private final Machine machine;
  private final OrderPrefix prefix;
  private final Meter meter;

  private OverflowSearch(KeyHistory history, Meter meter) {
    this.history = history;
    this.machine = history.all().machine(history.rows());
    this.prefix = new OrderPrefix(history, machine, null);
    this.meter = meter;
  }

  /** Whether bounds leave that open, for keys with at most so many operations. */
  public static boolean isNeeded(Operations all, int longest, Meter meter) {
    return all.model()
        .filter(
            it ->
                it.hasArithmetic()
                    && ModelBounds.mayOverflow(it, longest, all.largestArgument(), meter))
        .isPresent();
  }

  /**
   * @throws ValueOverflow if it finds one
   */
  public static void run(KeyHistory history, Meter meter) {
    new OverflowSearch(history, meter).run();
  }

  private void run() {
    LongOpenHashSet seen = new LongOpenHashSet();
    Deque<Visit> path = new ArrayDeque<>();
    path.push(new Visit(0, machine.start(), 0, ready()));
    while (!path.isEmpty()) {
      Visit visit = path.peek();
      prefix.shortenTo(visit.length);
      if (!visit.untried.hasNext()) {
        path.pop();
        continue;
      }
      int operation = visit.untried.nextInt();
      meter.charge(STEPS_PER_TRY + machine.cost(visit.state));
      long next = machine.after(visit.state, operation);
      long spent =
          visit.spentHash
              ^ (operation < history.answered() ? 0 : HashCommon.murmurHash3(operation + 1L));
      prefix.take(operation);
      if (next != Machine.REFUSED
          && seen.add((prefix.hash() ^ spent) + HashCommon.murmurHash3(~next))) {
        path.push(new Visit(visit.length + 1, next, spent, ready()));
      }
    }
  }

  private PrimitiveIterator.OfInt ready() {
    BitSet spent = new BitSet();
    if (history.answered() < history.rows().length) {
      meter.charge(history.rows().length);
      prefix.taken.forEach((int it) -> spent.set(it));
    }
    IntStream open = IntStream.iterate(prefix.firstOpen(), it -> it >= 0, prefix::openAfter);
    IntStream unanswered =
        IntStream.range(history.answered(), history.rows().length).filter(it -> !spent.get(it));
    return IntStream.of(IntStream.concat(open, unanswered).filter(this::lacksNothing).toArray())
        .iterator();
  }

  private boolean lacksNothing(int operation) {
    meter.charge(4L + Math.max(0, history.to()[operation] - prefix.due()));
    return IntStream.range(prefix.due(), history.to()[operation])
        .noneMatch(it -> !prefix.has(it) && history.requires(operation, it));
  }
}
