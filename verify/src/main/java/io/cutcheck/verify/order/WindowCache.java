package io.cutcheck.verify.order;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.limits.MeteredCache;
import java.util.Arrays;
import java.util.Optional;

/** The windows of chains through a whole run. Questions about one run often share a chain. */
public final class WindowCache {

  private final CutInterval whole;

  private final MeteredCache<ChainKey, Optional<ChainWindows>> byChain = new MeteredCache<>(3);
  private final MeteredCache<Integer, ChainWindows> ofLongest = new MeteredCache<>(2);

  private record ChainKey(int[] events) {
    @Override
    public boolean equals(Object other) {
      return other instanceof ChainKey it && Arrays.equals(events, it.events);
    }

    @Override
    public int hashCode() {
      return events.length;
    }
  }

  public WindowCache(HappenedBefore order) {

    this.whole = CutInterval.whole(order);
  }

  public CutInterval whole() {
    return whole;
  }

  /** Nothing, if the events are no chain. Only the windows of the whole run are kept. */
  public Optional<ChainWindows> of(CutInterval cuts, int[] chain, Meter meter) {
    return cuts.isWhole()
        ? byChain.get(new ChainKey(chain), meter, own -> ChainWindows.of(whole, chain, own))
        : ChainWindows.of(cuts, chain, meter);
  }

  /**
   * The windows of a longest chain through the run: all of them, or only a few thousand. They suit
   * no question in particular, but often settle it.
   */
  public ChainWindows ofLongestChain(boolean thinned, Meter meter) {
    meter.charge(9L * whole.run().events());
    int most = thinned ? CheckerLimits.MOST_THINNED_WINDOWS : Integer.MAX_VALUE;
    return ofLongest.get(most, meter, own -> ChainWindows.ofLongestChain(whole, most, own));
  }
}
