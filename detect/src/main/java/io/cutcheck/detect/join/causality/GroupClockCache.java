package io.cutcheck.detect.join.causality;

import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps the clocks of groups for all questions about one order, since a suite asks much about the
 * same shards. It saves time, and changes no result and no count of steps. Safe to share.
 */
public final class GroupClockCache {
  /** Eight bytes each. One question's groups never take more than this. */
  static final long MOST_ENTRIES = 16L << 20;

  private final EventOrder order;
  private final Map<List<Integer>, GroupClocks> kept = new ConcurrentHashMap<>();
  private final AtomicLong entries = new AtomicLong();

  public GroupClockCache(EventOrder order) {
    this.order = order;
  }

  EventOrder order() {
    return order;
  }

  GroupClocks of(int[] members, Meter meter) {
    List<Integer> key = Arrays.stream(members).boxed().toList();
    GroupClocks clocks = kept.get(key);
    if (clocks == null) {
      long size = GroupClocks.sizeOf(order.events(), members);
      if (entries.addAndGet(size) > MOST_ENTRIES) {
        kept.clear();
        entries.set(size);
      }
      clocks = new GroupClocks(order, members, meter);
      kept.put(key, clocks);
    }
    return clocks;
  }
}
