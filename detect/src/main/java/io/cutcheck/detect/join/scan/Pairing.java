package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.CutBounds;
import io.cutcheck.detect.join.interval.WithinRowNode;
import java.util.List;

/**
 * Collects pairs of a case and a table's row, and pushes them on as new cases, in which the table's
 * names are bound. A state of the join itself also narrows the cuts to those that have it.
 */
final class Pairing {
  private static final int STEPS_PER_PAIR = 3;

  private final Scope scope;
  private final CutBounds bounds;
  private final Table table;
  private final List<BoundName> binds;
  private final Stage next;

  private final Batch pairs = new Batch();
  private final int[] cases = new int[Batch.CAPACITY];
  private final int[] rows = new int[Batch.CAPACITY];
  private int size;
  private long made;

  Pairing(Scope scope, AccessPath path, Stage next) {
    this.scope = scope;
    this.bounds = scope.context.bounds;
    this.table = path.table();
    this.binds = path.binds();
    this.next = next;
  }

  /** Whether that filled the batch, so that the later stages have run. */
  boolean add(Batch batch, int caseRow, int tableRow) {
    cases[size] = caseRow;
    rows[size++] = tableRow;
    if (size < Batch.CAPACITY) {
      return false;
    }
    flush(batch);
    return true;
  }

  /** Pairs the batch's only case with each of the table's rows. */
  void addAll(Batch batch) {
    for (int start = 0; start < table.size(); start += Batch.CAPACITY) {
      size = Math.min(Batch.CAPACITY, table.size() - start);
      for (int row = 0; row < Batch.CAPACITY; row++) {
        rows[row] = start + row;
      }
      flush(batch);
    }
  }

  /** How many pairs it has pushed on. */
  long made() {
    return made;
  }

  void flush(Batch batch) {
    if (size > 0) {
      made += size;
      pairs.copy(batch, cases, size);
      binds.forEach(this::bind);
      scope.context.meter.charge(Filter.STEPS_PER_BATCH + (long) STEPS_PER_PAIR * size);
      size = 0;
      next.push(pairs);
    }
  }

  private void bind(BoundName name) {
    int slot = scope.slotOf(name);
    int[] member = copyColumn(name, 0, 0);
    boolean narrows = scope.isOutermost() && !bounds.isSingleCut();
    if (name.sort() == BoundName.Sort.CURRENT_STATE && !scope.isOutermost()) {
      bounds.statesAtCut(pairs, member, pairs.column(slot + 1), pairs.column(slot + 2));
      copyColumn(name, 1, WithinRowNode.ROW_OFFSET);
      copyColumn(name, 2, WithinRowNode.ROW_OFFSET + 1);
    } else if (name.isState()) {
      copyColumn(name, 1, 1);
      copyColumn(name, 2, 2);
      if (narrows && name.sort() == BoundName.Sort.CURRENT_STATE) {
        pairs.addWindow(slot);
      } else if (narrows) {
        System.arraycopy(member, 0, pairs.column(slot + 3), 0, size);
        bounds.openWindow(pairs, slot + 3);
      }
    }
  }

  private int[] copyColumn(BoundName name, int offset, int ownOffset) {
    int[] column = pairs.column(scope.slotOf(name) + ownOffset);
    Batch.gather(table.column(table.scope.slotOf(name) + offset), rows, size, column);
    return column;
  }
}
