package io.cutcheck.detect.order;

import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Finds the small groups of processes that mostly talk among themselves, such as the replicas of a
 * shard, or a leader and its workers. Within them lie the orders that one chain through the whole
 * run sees worst. It is agglomerative clustering: the busiest channels are taken first, and two
 * clusters merge if what passes between them is a good part of all the traffic of either.
 */
final class ProcessClusters {
  private static final int LARGEST = 16;

  /** Two clusters merge if at least one in so many messages of either passes between them. */
  private static final int SHARE = 6;

  private static final int MOST_SAMPLES = 1 << 16;

  /** For each process, by other process: the messages between them in the sample. */
  private final Int2IntOpenHashMap[] channels;

  private final long[] traffic;
  private final IntArrayList[] clusterOf;

  private ProcessClusters(Trace trace) {
    int processes = trace.processNames().size();
    channels = new Int2IntOpenHashMap[processes];
    clusterOf = new IntArrayList[processes];
    traffic = new long[processes];
    Arrays.setAll(channels, _ -> new Int2IntOpenHashMap());
    Arrays.setAll(clusterOf, IntArrayList::of);
    Messages messages = trace.messages();
    int stride = messages.count() / MOST_SAMPLES + 1;
    SplittableRandom offsets = new SplittableRandom(0);
    for (int start = 0; start + stride <= messages.count(); start += stride) {
      int message = start + offsets.nextInt(stride);
      count(trace.events().processOf(messages.sendEvent(message)), messages.destination(message));
    }
  }

  /** Disjoint groups of two or more, each ascending. A run of few processes is one group. */
  static List<int[]> of(Trace trace) {
    int processes = trace.processNames().size();
    if (processes <= LARGEST / 2) {
      return List.of(IntStream.range(0, processes).toArray());
    }
    ProcessClusters clusters = new ProcessClusters(trace);
    clusters
        .busiestChannelsFirst()
        .forEach(channel -> clusters.mergeIfClose(channel[0], channel[1]));
    return IntStream.range(0, processes)
        .filter(
            process ->
                clusters.clusterOf[process].size() > 1
                    && clusters.clusterOf[process].getInt(0) == process)
        .mapToObj(process -> clusters.clusterOf[process].intStream().sorted().toArray())
        .toList();
  }

  private void count(int sender, int receiver) {
    if (sender != receiver) {
      channels[sender].addTo(receiver, 1);
      channels[receiver].addTo(sender, 1);
      traffic[sender]++;
      traffic[receiver]++;
    }
  }

  /** Each is two processes and their messages. Channels too thin for any merger are left out. */
  private List<int[]> busiestChannelsFirst() {
    List<int[]> found = new ArrayList<>();
    for (int process = 0; process < channels.length; process++) {
      for (Int2IntMap.Entry channel : channels[process].int2IntEntrySet()) {
        int other = channel.getIntKey();
        if (process < other
            && (long) channel.getIntValue() * SHARE * LARGEST
                >= Math.min(traffic[process], traffic[other])) {
          found.add(new int[] {process, other, channel.getIntValue()});
        }
      }
    }
    found.sort(Comparator.<int[]>comparingInt(it -> -it[2]).thenComparing(Arrays::compare));
    return found;
  }

  private void mergeIfClose(int process, int other) {
    IntArrayList one = clusterOf[process];
    IntArrayList another = clusterOf[other];
    if (one == another || one.size() + another.size() > LARGEST) {
      return;
    }
    long between = 0;
    for (int i = 0; i < one.size(); i++) {
      for (int j = 0; j < another.size(); j++) {
        between += channels[one.getInt(i)].get(another.getInt(j));
      }
    }
    if (between * SHARE >= Math.min(trafficOf(one), trafficOf(another))) {
      one.addAll(another);
      another.forEach(member -> clusterOf[member] = one);
    }
  }

  private long trafficOf(IntArrayList cluster) {
    long total = 0;
    for (int i = 0; i < cluster.size(); i++) {
      total += traffic[cluster.getInt(i)];
    }
    return total;
  }
}
