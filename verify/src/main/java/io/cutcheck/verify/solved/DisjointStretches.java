package io.cutcheck.verify.solved;

import io.cutcheck.query.meter.Meter;
import java.util.ArrayList;
import java.util.List;

/** Finds the cases whose ranges of one process overlap, while their stretches do not. */
final class DisjointStretches {
  private record Entry(int place, StateRanges range, Entry next) {}

  private DisjointStretches() {}

  static void exclude(StateRanges[] cases, int processes, long[][] excluded, Meter meter) {
    Entry[] byProcess = new Entry[processes];
    List<Entry> withGaps = new ArrayList<>();
    for (int place = 0; place < cases.length; place++) {
      for (StateRanges it = cases[place]; !it.isAny(); it = it.rest()) {
        byProcess[it.process()] = new Entry(place, it, byProcess[it.process()]);
        if (it.stretches() != null) {
          withGaps.add(byProcess[it.process()]);
        }
      }
    }
    for (Entry one : withGaps) {
      long pairs = 0;
      for (Entry other = byProcess[one.range.process()]; other != null; other = other.next) {
        pairs++;
        if (!one.range.sharesAStateWith(other.range)) {
          Bits.put(excluded[one.place], other.place, true);
        }
      }
      meter.charge(pairs * one.range.stretches().length);
    }
  }
}
