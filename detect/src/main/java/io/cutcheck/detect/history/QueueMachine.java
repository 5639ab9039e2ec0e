package io.cutcheck.detect.history;

import io.cutcheck.query.Tabular.RowKind;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A queue. In a state, each value that no dequeue names is written as 0, which no item is. */
final class QueueMachine implements Machine {
  private static final int SHOWN = 6;

  private final Operations all;
  private final int[] operations;
  private final LongSet sought = new LongOpenHashSet();
  private final StateTable states = new StateTable();

  QueueMachine(Operations all, int[] operations) {
    this.all = all;
    this.operations = operations;
    IntStream.of(operations)
        .filter(it -> all.kind(it) == RowKind.DEQUEUE && hasValue(it))
        .forEach(it -> sought.add(all.value(it)));
  }

  private boolean hasValue(int row) {
    return !all.shape(row).values().isEmpty();
  }

  private long itemOf(int row) {
    return hasValue(row) && sought.contains(all.value(row)) ? all.value(row) : 0;
  }

  @Override
  public long start() {
    return states.numberOf(new long[0]);
  }

  @Override
  public long after(long state, int operation) {
    int row = operations[operation];
    long[] items = states.get(state);
    if (all.kind(row) == RowKind.ENQUEUE) {
      long[] longer = Arrays.copyOf(items, items.length + 1);
      longer[items.length] = itemOf(row);
      return states.numberOf(longer);
    } else if (items.length == 0) {
      return itemOf(row) == 0 ? state : REFUSED;
    }
    return !hasValue(row) || items[0] != 0 && items[0] == all.value(row)
        ? states.numberOf(Arrays.copyOfRange(items, 1, items.length))
        : REFUSED;
  }

  @Override
  public boolean onlyLooks(int operation) {
    int row = operations[operation];
    return hasValue(row) && all.value(row) == 0;
  }

  @Override
  public long certainlyAfter(int operation) {
    return onlyLooks(operation) ? start() : REFUSED;
  }

  @Override
  public Object effectOf(int operation) {
    int row = operations[operation];
    return List.of(all.kind(row), hasValue(row), itemOf(row));
  }

  @Override
  public boolean isFinite() {
    return false;
  }

  @Override
  public int cost(long state) {
    return 8 + states.get(state).length / 2;
  }

  @Override
  public String describe(long state) {
    long[] items = states.get(state);
    int sample = IntStream.of(operations).filter(this::hasValue).findFirst().orElse(0);
    return LongStream.of(items)
        .limit(SHOWN)
        .mapToObj(it -> it == 0 ? "an item that nothing takes" : all.spell(it, sample, 0))
        .collect(Collectors.joining(", ", "[", items.length > SHOWN ? ", ...]" : "]"));
  }
}
