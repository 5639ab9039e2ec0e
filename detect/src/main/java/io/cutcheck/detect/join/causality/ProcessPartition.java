package io.cutcheck.detect.join.causality;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import java.util.Arrays;
import java.util.List;

/** Disjoint groups of processes, each with its {@link GroupClocks} if they are small enough. */
public final class ProcessPartition {
  public static final int LARGEST_GROUP = 16;

  private final GroupClockCache cache;
  private final Meter meter;
  private final int[][] groupOf;
  private final int[] positions;
  private final GroupClocks[] clocks;

  public ProcessPartition(GroupClockCache cache, List<int[]> groups, Meter meter) {
    Events events = cache.order().events();
    this.cache = cache;
    this.meter = meter;
    this.groupOf = new int[events.processCount()][];
    this.positions = new int[events.processCount()];
    this.clocks = new GroupClocks[events.processCount()];
    long entries = 0;
    for (int[] group : groups) {
      long size = GroupClocks.sizeOf(events, group);
      if (group.length > 1
          && group.length <= LARGEST_GROUP
          && entries + size <= GroupClockCache.MOST_ENTRIES) {
        entries += size;
        for (int position = 0; position < group.length; position++) {
          groupOf[group[position]] = group;
          positions[group[position]] = position;
        }
      }
    }
  }

  /** The clocks of the process's group, or null if it has none. */
  GroupClocks clocksOf(int process) {
    if (clocks[process] == null && groupOf[process] != null) {
      GroupClocks made = cache.of(groupOf[process], meter);
      Arrays.stream(groupOf[process]).forEach(member -> clocks[member] = made);
    }
    return clocks[process];
  }

  int positionOf(int process) {
    return positions[process];
  }

  /** Whether the clocks of a group show that the later state has seen the earlier. */
  boolean shows(int process, int state, int laterProcess, int laterState) {
    return groupOf[process] != null
        && groupOf[process] == groupOf[laterProcess]
        && clocksOf(process).least(positions[laterProcess], laterState, positions[process])
            >= state;
  }
}
