package io.cutcheck.detect.join.column;

import io.cutcheck.detect.order.ClusterClocks;
import io.cutcheck.detect.order.Recomputable;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * What all joins on one run share, under any skew, made when first needed. It is charged to no
 * question, so no verdict depends on which came first. Safe to share between threads.
 */
public final class RunIndexes {
  /** Longer columns would take too much memory for the little that sharing them saves. */
  private static final int MOST_SHARED_STEPS = 1 << 14;

  /** Of all variables together. */
  final long assignments;

  private final Trace trace;
  private final int[] origins;
  private final Map<MapVariable, Recomputable<EntryIndex>> entries = new ConcurrentHashMap<>();
  private final Map<List<MapVariable>, int[]> keyNumbers = new ConcurrentHashMap<>();
  private final Map<Field, Recomputable<Optional<BitmapIndex>>> fields = new ConcurrentHashMap<>();
  private final Map<Variable, Recomputable<StepColumn>> columns = new ConcurrentHashMap<>();
  private volatile Boolean timestampsNeverFall;
  private final Recomputable<ClusterClocks> clusters;
  private final Recomputable<ReceiptSenders> senders;
  private final Recomputable<Optional<BitmapIndex>> labels;

  public RunIndexes(Trace trace) {
    this.trace = trace;
    this.clusters = new Recomputable<>(() -> new ClusterClocks(trace));
    this.senders = new Recomputable<>(() -> new ReceiptSenders(trace));
    this.labels = new Recomputable<>(() -> BitmapIndex.of(trace.labels(), trace.events().count()));
    this.origins = new int[trace.processNames().size() + 1];
    Arrays.setAll(origins, process -> trace.events().first(process) + process);
    this.assignments =
        trace.variables().values().stream().mapToLong(it -> it.first(origins.length - 1)).sum();
  }

  Trace trace() {
    return trace;
  }

  /** The position of each process's state 0, and then the number of positions. Only read it. */
  public int[] origins() {
    return origins;
  }

  public ClusterClocks clusters() {
    return clusters.get();
  }

  public ReceiptSenders senders() {
    return senders.get();
  }

  public EntryIndex entriesOf(MapVariable map) {
    return entries
        .computeIfAbsent(map, _ -> new Recomputable<>(() -> new EntryIndex(map, origins)))
        .get();
  }

  public Optional<BitmapIndex> indexOf(Field field) {
    return fields
        .computeIfAbsent(
            field, _ -> new Recomputable<>(() -> BitmapIndex.of(field, trace.messages().count())))
        .get();
  }

  StepColumn columnOf(Variable variable) {
    return variable.first(origins.length - 1) > MOST_SHARED_STEPS
        ? StepColumn.of(variable, origins)
        : columns
            .computeIfAbsent(
                variable, _ -> new Recomputable<>(() -> StepColumn.of(variable, origins)))
            .get();
  }

  Optional<BitmapIndex> labels() {
    return labels.get();
  }

  /** For each key of one map, its number in another, which may be negative. Only read it. */
  public int[] keyNumbers(MapVariable from, MapVariable to) {
    return keyNumbers.computeIfAbsent(List.of(from, to), _ -> translate(from, to));
  }

  private static int[] translate(MapVariable from, MapVariable to) {
    int[] numbers = new int[from.keyCount()];
    for (int key = 0; key < numbers.length; key++) {
      numbers[key] = from == to ? key : to.keyOfCode(from.keyCode(key));
    }
    return numbers;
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
