package io.cutcheck.verify.sums;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.ChainWindows;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.WindowCache;
import io.cutcheck.verify.order.Windows;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.WindowBounds;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Bounds one sum of locals after another from above, in each of some windows. A sum's bound is that
 * of its parts, and the cases of a proof differ in few parts. So it keeps the last sum, and only
 * puts in and takes out what differs. For one question.
 */
final class RunningCeilings {
  private final Run run;
  private final Meter meter;

  // Of the last sum. The windows are null while the others may not agree with each other.
  private Windows windows;
  private Set<Part> parts;
  private long[] changes;

  private ChainWindows ofLongest;
  private int[] chain;
  private Optional<ChainWindows> ofChain;

  RunningCeilings(Run run, Meter meter) {
    this.run = run;
    this.meter = meter;
  }

  /**
   * The windows of a chain, if it is one. Cases in a row that name one chain are charged for it
   * once.
   */
  Optional<ChainWindows> windowsOf(CutInterval cuts, int[] events, WindowCache cache) {
    if (!cuts.isWhole()) {
      return cache.of(cuts, events, meter);
    }
    if (!Arrays.equals(events, chain)) {
      ofChain = cache.of(cuts, events, meter);
      chain = events;
    }
    return ofChain;
  }

  /** The same for the run's longest chain. */
  ChainWindows ofLongestChain(WindowCache cache) {
    if (ofLongest == null) {
      ofLongest = cache.ofLongestChain(false, meter);
    }
    return ofLongest;
  }

  /** A new array, by window. */
  long[] of(GroundTerm sum, Windows wanted) {
    Set<Part> next = new LinkedHashSet<>(Inequality.partsOf(sum));
    meter.charge(wanted.size() + 10L * next.size());
    if (wanted != windows || 2 * next.stream().filter(parts::contains).count() <= parts.size()) {
      parts = Set.of();
      changes = new long[wanted.size() + 1];
    }
    windows = null;
    var bounds = new WindowBounds(run, wanted, meter);
    parts.stream()
        .filter(it -> !next.contains(it))
        .forEach(it -> bounds.addChanges(it, true, -1, changes));
    next.stream()
        .filter(it -> !parts.contains(it))
        .forEach(it -> bounds.addChanges(it, true, 1, changes));
    parts = next;
    windows = wanted;

    // The totals fit 64 bits, as the sum's own bounds do, so any wrapping on the way cancels.
    long[] ceilings = new long[wanted.size()];
    long total = Inequality.constantOf(sum);
    for (int window = 0; window < ceilings.length; window++) {
      ceilings[window] = total += changes[window];
    }
    return ceilings;
  }
}
