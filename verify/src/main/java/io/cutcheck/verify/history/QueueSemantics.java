package io.cutcheck.verify.history;

import io.cutcheck.query.Tabular.RowKind;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Optional;

/** A queue. Its state is its items from the front, with 0 for each that no dequeue names. */
final class QueueSemantics implements Semantics {
  private final LongSet sought = new LongOpenHashSet();
  private final Meter meter;

  QueueSemantics(List<Invocation> operations, Meter meter) {
    this.meter = meter;
    operations.stream()
        .filter(it -> it.kind() == RowKind.DEQUEUE)
        .forEach(it -> sought.addAll(LongList.of(it.arguments())));
  }

  @Override
  public Object initial() {
    return LongList.of();
  }

  @Override
  public Object apply(Invocation operation, Object state) {
    LongList items = (LongList) state;
    if (isReadOnly(operation)) {
      return items.isEmpty() ? state : null;
    } else if (operation.kind() == RowKind.DEQUEUE
        && operation.arguments().length > 0
        && (items.isEmpty() || items.getLong(0) != operation.value())) {
      return null;
    }
    meter.charge(items.size() / 2);
    LongList changed = new LongArrayList(items);
    if (operation.kind() == RowKind.ENQUEUE) {
      changed.add(sought.contains(operation.value()) ? operation.value() : 0);
    } else if (!changed.isEmpty()) {
      changed.removeLong(0);
    }
    return changed;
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
  public boolean isBounded() {
    return false;
  }
}
