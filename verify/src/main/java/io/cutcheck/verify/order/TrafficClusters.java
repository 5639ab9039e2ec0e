package io.cutcheck.verify.order;

import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Groups the processes that talk much with each other, such as the replicas of a shard, so that
 * they can have vector clocks. It takes the channels, busiest first, and merges the groups at their
 * two ends if a good part of either's messages pass between them. Any grouping is sound.
 */
final class TrafficClusters {
  private static final int LARGEST_GROUP = 16;

  /** Two groups are merged if one in so many of either's messages pass between them. */
  private static final int MERGED_SHARE = 6;

  /** A channel is ignored unless it has one in so many of its sender's messages. */
  private static final int IGNORED_SHARE = 64;

  private record BusyChannel(int from, int to, int messages) {}

  private final int[][] groupOf;
  private final long[] messagesOf;
  private final Int2IntOpenHashMap[] sentTo;
  private final List<BusyChannel> channels = new ArrayList<>();

  private TrafficClusters(int processes) {
    groupOf = new int[processes][];
    messagesOf = new long[processes];
    sentTo = new Int2IntOpenHashMap[processes];
    Arrays.setAll(groupOf, process -> new int[] {process});
  }

  /** By process, the ascending members of its group. Members share one array. */
  static int[][] of(Run run) {
    var clusters = new TrafficClusters(run.processes());
    if (run.processes() <= LARGEST_GROUP) {
      Arrays.fill(clusters.groupOf, IntStream.range(0, run.processes()).toArray());
      return clusters.groupOf;
    }
    for (int process = 0; process < run.processes(); process++) {
      clusters.countSends(run, process);
    }
    clusters.channels.sort(Comparator.comparingInt(channel -> -channel.messages));
    clusters.channels.forEach(
        it -> clusters.merge(clusters.groupOf[it.from], clusters.groupOf[it.to]));
    return clusters.groupOf;
  }

  private void countSends(Run run, int process) {
    int[] counts = new int[groupOf.length];
    int first = run.firstSent(run.first(process));
    int end = run.firstSent(run.first(process + 1));
    for (int message = first; message < end; message++) {
      counts[run.destination(message)]++;
    }
    sentTo[process] = new Int2IntOpenHashMap();
    messagesOf[process] += end - first;
    for (int to = 0; to < counts.length; to++) {
      messagesOf[to] += counts[to];
      if ((long) counts[to] * IGNORED_SHARE > end - first) {
        sentTo[process].put(to, counts[to]);
        channels.add(new BusyChannel(process, to, counts[to]));
      }
    }
  }

  private void merge(int[] one, int[] other) {
    if (one == other || one.length + other.length > LARGEST_GROUP) {
      return;
    }
    long between = 0;
    for (int a : one) {
      for (int b : other) {
        between += sentTo[a].get(b) + sentTo[b].get(a);
      }
    }
    if (between * MERGED_SHARE >= Math.min(messagesOf(one), messagesOf(other))) {
      int[] merged = IntStream.concat(IntStream.of(one), IntStream.of(other)).sorted().toArray();
      for (int process : merged) {
        groupOf[process] = merged;
      }
    }
  }

  private long messagesOf(int[] group) {
    long total = 0;
    for (int process : group) {
      total += messagesOf[process];
    }
    return total;
  }
}
