package io.cutcheck.verify.history;

import io.cutcheck.query.Tabular.RowKind;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A queue. Its state is its items from the front, with 0 for each that no dequeue names. */
public final class QueueSemantics implements Semantics {
  private final LongSet sought = new LongOpenHashSet();
  private final Meter meter;

  QueueSemantics(List<Invocation> operations, Meter meter) {
    this.meter = meter;
    operations.stream()
        .filter(it -> it.kind() == RowKind.DEQUEUE)
        .forEach(it -> sought.addAll(LongList.of(it.arguments())));
  }

  /**
   * The operations that some stand for: all on their values, those of them that find the queue
   * empty, and without its answer each dequeue that names no value. Taking all else out of a
   * linearization leaves one. Nothing, unless there are some and they are of a queue.
   */
  public static List<Invocation> excerpt(List<Invocation> all, List<Invocation> some) {
    if (some.isEmpty() || !some.getFirst().kind().isOfQueue()) {
      return List.of();
    }
    LongSet values = new LongOpenHashSet();
    some.forEach(it -> values.addAll(LongList.of(it.arguments())));
    Set<Invocation> named = new HashSet<>(some);
    return all.stream()
        .filter(
            it ->
                it.arguments().length == 0
                    || (it.value() == 0 ? named.contains(it) : values.contains(it.value())))
        .map(
            it ->
                it.arguments().length > 0
                    ? it
                    : new Invocation(
                        it.shape(), it.key(), it.arguments(), it.call(), Invocation.UNANSWERED))
        .toList();
  }

  @Override
  public Object initial() {
    return new QueuedValues(new LongArrayList(), 0, 0);
  }

  @Override
  public Object apply(Invocation operation, Object state) {
    QueuedValues items = (QueuedValues) state;
    boolean isEmpty = items.from == items.to;
    if (operation.kind() == RowKind.ENQUEUE) {
      return items.with(sought.contains(operation.value()) ? operation.value() : 0, meter);
    } else if (isEmpty || isReadOnly(operation)) {
      return isEmpty && (operation.arguments().length == 0 || isReadOnly(operation)) ? state : null;
    }
    return operation.arguments().length == 0
            || items.shared.getLong(items.from) == operation.value()
        ? new QueuedValues(items.shared, items.from + 1, items.to)
        : null;
  }

  /** A stretch of a list that only grows, so that one order of the operations copies nothing. */
  private record QueuedValues(LongList shared, int from, int to) {
    QueuedValues with(long item, Meter meter) {
      if (to == shared.size()) {
        shared.add(item);
      } else if (shared.getLong(to) != item) {
        meter.charge(to - from);
        return new QueuedValues(new LongArrayList(shared.subList(from, to)), 0, to - from)
            .with(item, meter);
      }
      return new QueuedValues(shared, from, to + 1);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof QueuedValues it
          && to - from == it.to - it.from
          && shared.subList(from, to).equals(it.shared.subList(it.from, it.to));
    }

    @Override
    public int hashCode() {
      return shared.subList(from, to).hashCode();
    }
  }

  @Override
  public boolean isReadOnly(Invocation operation) {
    return operation.arguments().length > 0 && operation.value() == 0;
  }

  @Override
  public Optional<Object> onlyOutcome(Invocation operation) {
    return isReadOnly(operation) ? Optional.of(initial()) : Optional.empty();
  }

  @Override
  public Object kindOf(Invocation operation) {
    return operation.kind() == RowKind.ENQUEUE && !sought.contains(operation.value())
        ? UNSOUGHT
        : Semantics.super.kindOf(operation);
  }

  @Override
  public int sizeOf(Object state) {
    return ((QueuedValues) state).to - ((QueuedValues) state).from;
  }

  @Override
  public boolean isBounded() {
    return false;
  }
}
