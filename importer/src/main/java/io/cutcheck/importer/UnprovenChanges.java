package io.cutcheck.importer;

import io.cutcheck.importer.SpanPoint.PointKind;
import io.cutcheck.trace.UnprovenOrder;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Collects a run's {@link UnprovenOrder}. */
final class UnprovenChanges {
  private final Set<SpanPoint> senders = new HashSet<>();
  private final Set<String> changed = new HashSet<>();
  private final Set<String> values = new HashSet<>();
  private final Set<String> moments = new HashSet<>();
  private final Set<String> neighbours = new HashSet<>();
  private boolean any;

  /** A receipt that is put before a send orders the events of other processes too. */
  private boolean joinsCalls;

  UnprovenChanges(List<ProcessTimeline> timelines) {
    timelines.forEach(
        timeline -> timeline.points().forEach(point -> senders.addAll(point.remoteCauses())));
  }

  /**
   * @param firstUnproven for each point, the first that it is not proven to follow, or itself
   * @param variables for each point, those that it may change
   */
  void add(List<SpanPoint> points, int[] firstUnproven, List<List<String>> variables) {
    BitSet unproven = new BitSet();
    BitSet besideACall = new BitSet();
    Map<String, Integer> lastChange = new HashMap<>();
    Map<String, Integer> lastEnd = new HashMap<>();
    int lastReceipt = -1;
    for (int at = 0; at < points.size(); at++) {
      SpanPoint point = points.get(at);
      int from = firstUnproven[at];
      if (from < at) {
        unproven.set(from, at + 1);
      }
      if (lastReceipt >= from) {
        besideACall.set(at);
      }
      if (senders.contains(point)) {
        besideACall.set(from, at);
        joinsCalls |= lastReceipt >= from;
      }
      for (String name : variables.get(at)) {
        if (lastChange.getOrDefault(name, -1) >= from) {
          moments.add(name);
        }
        lastChange.put(name, at);
        if (point.kind == PointKind.END) {
          lastEnd.put(name, at);
        } else if (lastEnd.getOrDefault(name, -1) >= from) {
          values.add(name);
        }
      }
      changed.addAll(variables.get(at));
      lastReceipt = point.remoteCauses().isEmpty() ? lastReceipt : at;
    }
    any |= !unproven.isEmpty();
    unproven.stream().forEach(at -> neighbours.addAll(variables.get(at)));
    besideACall.stream().forEach(at -> moments.addAll(variables.get(at)));
  }

  void storeIn(RunBuilder.ImportedEvent init) {
    if (any) {
      init.set(UnprovenOrder.VALUES.variable(), UnprovenOrder.listOf(values))
          .set(
              UnprovenOrder.MOMENTS.variable(),
              UnprovenOrder.listOf(joinsCalls ? changed : moments))
          .set(UnprovenOrder.NEIGHBOURS.variable(), UnprovenOrder.listOf(neighbours));
    }
  }
}
