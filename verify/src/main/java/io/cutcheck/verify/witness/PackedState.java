package io.cutcheck.verify.witness;

import io.cutcheck.verify.run.MapChanges;
import io.cutcheck.verify.run.Run;

/** A state as one {@code long}: its process, and how many events that process has done. */
final class PackedState {
  private PackedState() {}

  static long of(int process, int number) {
    return (long) process << 32 | number;
  }

  static int process(long state) {
    return (int) (state >>> 32);
  }

  static int number(long state) {
    return (int) state;
  }

  static long after(int event, Run run) {
    return of(run.processOf(event), run.number(event));
  }

  /** The event that leads to a state other than 0. */
  static int eventOf(long state, Run run) {
    return run.first(process(state)) + number(state) - 1;
  }

  /** The number after that of the map's last change that the state has seen. */
  static int endOfChanges(long state, MapChanges map) {
    int low = map.first(process(state));
    for (int high = map.first(process(state) + 1); low < high; ) {
      int middle = (low + high) >>> 1;
      if (map.state(middle) > number(state)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
