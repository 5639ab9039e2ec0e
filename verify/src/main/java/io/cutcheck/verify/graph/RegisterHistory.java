package io.cutcheck.verify.graph;

import io.cutcheck.query.Tabular;
import io.cutcheck.query.proof.WriteId;
import io.cutcheck.verify.history.Invocation;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * The writes, swaps and reads of the registers whose values are unique. There, an answered write
 * takes effect in time exactly if a read with its call and answer can find its value. Values are
 * numbered across all keys. An <em>operation</em> is a read's number, or the complement of the
 * value that a write or swap stores.
 */
final class RegisterHistory {
  static final int NONE = Integer.MIN_VALUE;

  /** By key, its zero. */
  final IntArrayList zeros = new IntArrayList();

  // By value: its key, the call that stores it, and the value that this must find.
  final IntArrayList keys = new IntArrayList();
  final IntArrayList storedAt = new IntArrayList();
  final IntArrayList replaced = new IntArrayList();

  // By read.
  final IntArrayList found = new IntArrayList();
  final IntArrayList calledAt = new IntArrayList();
  final IntArrayList answeredAt = new IntArrayList();

  private final Invocations source;
  private final Run run;
  private final LongArrayList contents = new LongArrayList();

  /** Any other key is left without operations. */
  RegisterHistory(Invocations source, Run run) {
    this.source = source;
    this.run = run;
    for (int key = 0; key < source.byKey.size(); key++) {
      List<Invocation> operations = source.uniqueKeys.get(key) ? source.byKey.get(key) : List.of();
      Long2IntOpenHashMap values = new Long2IntOpenHashMap(operations.size() / 2);
      zeros.add(valueOf(key, 0, values));
      for (Invocation operation : operations) {
        if (operation.kind() != Tabular.RowKind.DIFFERS) {
          add(operation, values);
        }
      }
    }
  }

  private void add(Invocation operation, Long2IntOpenHashMap values) {
    int value = valueOf(operation.key(), operation.value(), values);
    if (operation.stores()) {
      storedAt.set(value, operation.call());
    }
    if (operation.kind() == Tabular.RowKind.SWAP) {
      replaced.set(value, valueOf(operation.key(), operation.arguments()[0], values));
    }
    if (operation.isAnswered()) {
      found.add(value);
      calledAt.add(operation.call());
      answeredAt.add(operation.answer());
    }
  }

  private int valueOf(int key, long content, Long2IntOpenHashMap values) {
    int value = values.getOrDefault(content, keys.size());
    if (value == keys.size()) {
      values.put(content, value);
      keys.add(key);
      contents.add(content);
      storedAt.add(NONE);
      replaced.add(NONE);
    }
    return value;
  }

  int valueOf(int operation) {
    return operation < 0 ? ~operation : found.getInt(operation);
  }

  int keyOfOperation(int operation) {
    return keys.getInt(valueOf(operation));
  }

  int callOf(int operation) {
    return operation < 0 ? storedAt.getInt(~operation) : calledAt.getInt(operation);
  }

  /** Gives each value the name that a proof has for it. */
  IntToLongFunction writeIds() {
    long[] ofKey =
        IntStream.range(0, zeros.size())
            .mapToLong(key -> WriteId.ofKey(source.nameOf(key)))
            .toArray();
    boolean areText = source.holdsText();
    return value ->
        WriteId.of(
            ofKey[keys.getInt(value)],
            areText ? run.text(contents.getLong(value)) : Long.toString(contents.getLong(value)));
  }
}
