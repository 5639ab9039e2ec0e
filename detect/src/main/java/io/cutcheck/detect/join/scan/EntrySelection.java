package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.interval.KeyHistory;
import io.cutcheck.detect.join.interval.OperatorNodes;
import io.cutcheck.detect.join.interval.ScalarNode;
import io.cutcheck.trace.MapVariable;
import java.util.BitSet;
import java.util.List;

/**
 * A map entry that a match must have, with the changes of the map that could be that entry. The
 * conditions that read nothing else, such as {@code p.txn[k] == "aborted"}, are tested once for
 * each change, so that a join never visits the others.
 */
final class EntrySelection {
  private final Scalar.OfEntry entry;
  private final BitSet slots = new BitSet();
  private final boolean valueMatters;
  private final int[] processesWithKey;

  EntrySelection(Scalar.OfEntry entry, List<Scalar> conditions, StepAccount steps) {
    this.entry = entry;
    List<Scalar> own = conditions.stream().filter(this::readsOnlyEntry).toList();
    this.valueMatters =
        conditions.stream()
            .filter(condition -> !own.contains(condition))
            .flatMap(Scalars::parts)
            .anyMatch(
                part ->
                    part instanceof Scalar.OfEntry read
                        && read.isSameEntry(entry)
                        && !read.presence());
    ScalarNode value = ScalarNode.fixed(0, 0);
    ScalarNode test = compile(Scalars.and(own), value);
    MapVariable map = entry.map();
    this.processesWithKey = new int[map.keyCount()];
    for (int slot = 0; slot < map.changeCount(); slot++) {
      int change = map.changeAt(slot);
      value.set(map.value(change));
      test.evaluate();
      slots.set(slot, !map.isRemoval(change) && test.isTrue());
      steps.charge(2L + own.size());
    }
  }

  /** How many processes ever have the key. It is counted when first asked for. */
  int processesWith(int key) {
    MapVariable map = entry.map();
    int end = map.firstOfKey(key + 1);
    if (processesWithKey[key] == 0) {
      for (int slot = map.firstOfKey(key); slot < end; processesWithKey[key]++) {
        slot =
            KeyHistory.firstSlotFrom(
                map, slot + 1, end, map.first(map.process(map.changeAt(slot)) + 1), slot + 1);
      }
    }
    return processesWithKey[key];
  }

  Scalar.OfEntry entry() {
    return entry;
  }

  /** The first selected slot of the map's index by key, from this one on, or else the end. */
  int next(int fromSlot, int endSlot) {
    int slot = fromSlot;
    while (slot < endSlot && !slots.get(slot)) {
      slot++;
    }
    return slot;
  }

  /** The end of the stretch of selected slots that no other condition can tell from this one. */
  int endOfStretch(int slot, int endSlot) {
    int end = slot + 1;
    while (!valueMatters && end < endSlot && slots.get(end)) {
      end++;
    }
    return end;
  }

  /** Such a condition is true of every selected change. */
  boolean readsOnlyEntry(Scalar condition) {
    return switch (condition) {
      case Scalar.Literal _ -> true;
      case Scalar.OfEntry other -> other.isSameEntry(entry);
      case Scalar.Apply apply -> apply.operands().stream().allMatch(this::readsOnlyEntry);
      default -> false;
    };
  }

  private static ScalarNode compile(Scalar scalar, ScalarNode value) {
    return switch (scalar) {
      case Scalar.Literal(long constant) -> ScalarNode.fixed(constant, constant);
      case Scalar.Apply apply ->
          OperatorNodes.of(
              apply.operator(), apply.operands().stream().map(it -> compile(it, value)).toList());
      case Scalar.OfEntry read when read.presence() -> ScalarNode.fixed(1, 1);
      default -> value;
    };
  }
}
