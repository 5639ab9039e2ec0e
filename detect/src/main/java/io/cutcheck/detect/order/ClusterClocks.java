package io.cutcheck.detect.order;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The {@link GroupClocks} of each of a run's {@link ProcessClusters}, made when first needed and
 * kept for all questions. They are not charged to any, so no verdict depends on which came first.
 * Safe to share between threads.
 */
public final class ClusterClocks {
  private static final int NONE = -1;
  private static final int NARROW = 8;
  private static final int FREE_ENTRIES = 1 << 16;

  private final Trace trace;
  private final List<int[]> clusters;
  private final int[] clusterOf;
  private final int[] positions;
  private final ClusterClocks narrow;
  private long wideEntries;
  private final AtomicReferenceArray<GroupClocks> clocks;

  /** They hold for any order that has the run's messages, and so under any skew. */
  public ClusterClocks(Trace trace) {
    this.trace = trace;
    this.clusters = new ArrayList<>();
    this.clusterOf = new int[trace.processNames().size() + 1]; // the last is for a skew's ticks
    this.positions = new int[clusterOf.length];
    Arrays.fill(clusterOf, NONE);
    long entries = 0;
    for (int[] members :
        ProcessClusters.of(trace).stream()
            .sorted(Comparator.comparingInt(it -> it.length))
            .toList()) {
      entries += GroupClocks.sizeOf(trace.events(), members);
      if (entries <= EngineLimits.clusterClockEntries(trace.events().count())) {
        for (int position = 0; position < members.length; position++) {
          clusterOf[members[position]] = clusters.size();
          positions[members[position]] = position;
        }
        clusters.add(members);
        wideEntries += members.length > NARROW ? GroupClocks.sizeOf(trace.events(), members) : 0;
      }
    }
    this.clocks = new AtomicReferenceArray<>(clusters.size());
    this.narrow = new ClusterClocks(this);
  }

  private ClusterClocks(ClusterClocks all) {
    this.trace = all.trace;
    this.clusters = all.clusters;
    this.positions = all.positions;
    this.clocks = all.clocks;
    this.clusterOf = new int[positions.length];
    Arrays.setAll(
        clusterOf, process -> all.isInNarrowCluster(process) ? all.clusterOf[process] : NONE);
    this.narrow = this;
  }

  private boolean isInNarrowCluster(int process) {
    return clusterOf[process] != NONE && clusters.get(clusterOf[process]).length <= NARROW;
  }

  /**
   * Wide clusters have dear clocks, and are mostly stars, whose direct messages say as much. So a
   * question does without them until it has lost about as many steps to a weak order as they would
   * take.
   */
  public ClusterClocks worth(long lostSteps) {
    return lostSteps + FREE_ENTRIES >= wideEntries ? this : narrow;
  }

  /** The clocks of the process's cluster, or null if it is in none. */
  public GroupClocks clocksOf(int process) {
    int cluster = clusterOf[process];
    if (cluster == NONE) {
      return null;
    }
    if (clocks.get(cluster) == null) {
      clocks.compareAndSet(cluster, null, new GroupClocks(trace, clusters.get(cluster)));
    }
    return clocks.get(cluster);
  }

  /** The clocks of any few processes, which ascend. Those of a cluster are made only once. */
  public GroupClocks clocksOf(int[] members) {
    int cluster = clusterOf[members[0]];
    return cluster != NONE && Arrays.equals(members, clusters.get(cluster))
        ? clocksOf(members[0])
        : new GroupClocks(trace, members);
  }

  /** The process's place in its cluster. */
  public int positionOf(int process) {
    return positions[process];
  }

  /** No cut has the process in this state or a later one, and the other below the result. */
  public int leastBeside(int process, int state, int other) {
    return areClustered(process, other)
        ? clocksOf(process).least(positions[process], state, positions[other])
        : process == other ? state : 0;
  }

  /** No cut has the process in this state or an earlier one, and the other above the result. */
  public int greatestBeside(int process, int state, int other) {
    return areClustered(process, other)
        ? clocksOf(process).greatest(positions[process], state, positions[other])
        : process == other ? state : Integer.MAX_VALUE;
  }

  public boolean areClustered(int process, int other) {
    return clusterOf[process] != NONE && clusterOf[process] == clusterOf[other];
  }

  /** The clusters that have clocks. Only read them. */
  public List<int[]> clusters() {
    return clusters;
  }
}
