package io.cutcheck.detect.join.column;

import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Trace;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * What all joins on one run share, made when first needed. It is charged to no question, so no
 * verdict depends on which came first. Safe to share between threads.
 */
public final class RunIndexes {
  private final Trace trace;
  private final int[] origins;
  private final Map<MapVariable, EntryIndex> entries = new ConcurrentHashMap<>();
  private final Map<List<MapVariable>, int[]> keyNumbers = new ConcurrentHashMap<>();
  private volatile Boolean timestampsNeverFall;

  public RunIndexes(Trace trace) {
    this.trace = trace;
    this.origins = new int[trace.processNames().size() + 1];
    Arrays.setAll(origins, process -> trace.events().first(process) + process);
  }

  Trace trace() {
    return trace;
  }

  /** The position of each process's state 0, and then the number of positions. Only read it. */
  public int[] origins() {
    return origins;
  }

  public EntryIndex entriesOf(MapVariable map) {
    return entries.computeIfAbsent(map, _ -> new EntryIndex(map, origins));
  }

  /** Takes the number of a key of one map to its number in another, which may be negative. */
  public IntUnaryOperator keyNumbers(MapVariable from, MapVariable to) {
    if (from == to) {
      return key -> key;
    }
    int[] numbers =
        keyNumbers.computeIfAbsent(
            List.of(from, to),
            _ ->
                IntStream.range(0, from.keyCount())
                    .map(it -> to.keyOfCode(from.keyCode(it)))
                    .toArray());
    return key -> numbers[key];
  }

  /** Whether no process's {@code ts} is ever less than in its state before. */
  public boolean timestampsNeverFall() {
    if (timestampsNeverFall == null) {
      timestampsNeverFall = IntStream.range(0, origins.length - 1).allMatch(this::neverFall);
    }
    return timestampsNeverFall;
  }

  private boolean neverFall(int process) {
    long previous = 0;
    for (int state = 1; state <= trace.events().countOf(process); state++) {
      long timestamp = trace.timestamps().floorAt(process, state);
      if (timestamp < previous) {
        return false;
      }
      previous = timestamp;
    }
    return true;
  }
}
