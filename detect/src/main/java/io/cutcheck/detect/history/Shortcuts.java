package io.cutcheck.detect.history;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.function.IntPredicate;

/**
 * Looks ahead from a prefix, for the moves that can't lead to an order or that another move can
 * stand for.
 */
final class Shortcuts {
  private static final int NONE = -1;

  private final KeyHistory history;
  private final Machine machine;
  private final OrderPrefix prefix;
  private final IntPredicate isOptional;

  /** By state, the least {@code from} of an operation without an answer that leads to it. */
  private final Long2IntOpenHashMap spareFrom = new Long2IntOpenHashMap();

  private final IntArrayList needy = new IntArrayList();

  /** The work since it was last reset. */
  long steps;

  Shortcuts(KeyHistory history, Machine machine, OrderPrefix prefix, IntPredicate isOptional) {
    this.history = history;
    this.machine = machine;
    this.prefix = prefix;
    this.isOptional = isOptional;
    spareFrom.defaultReturnValue(Integer.MAX_VALUE);
    for (int operation = history.answered(); operation < history.rows().length; operation++) {
      if (!machine.onlyLooks(operation)) {
        long state = machine.certainlyAfter(operation);
        spareFrom.put(state, Math.min(spareFrom.get(state), history.from()[operation]));
      }
    }
  }

  /**
   * An open operation that must find this state, which the key is not in, though too few are left
   * that could lead to it in time; or -1. Each that changes it needs one of its own.
   */
  int starved(long state) {
    needy.clear();
    for (int open = prefix.firstOpen(); open != NONE; open = prefix.openAfter(open), steps++) {
      if (machine.needs(open) == state && !isOptional.test(open)) {
        needy.add(open);
      }
    }
    if (needy.isEmpty()) {
      return NONE;
    }
    needy.unstableSort(null);
    int spare = spareFrom.get(state);
    int supplier = prefix.firstLacking();
    int supplied = 0;
    int used = 0;
    for (int at = 0; at < needy.size() && needy.getInt(at) < spare; at++) {
      int operation = needy.getInt(at);
      used += machine.onlyLooks(operation) ? 0 : 1;
      for (; supplied < Math.max(1, used); supplier = prefix.lackingAfter(supplier), steps++) {
        if (supplier == NONE || history.from()[supplier] > operation) {
          return operation;
        }
        supplied +=
            machine.certainlyAfter(supplier) == state && !machine.onlyLooks(supplier) ? 1 : 0;
      }
    }
    return NONE;
  }

  /**
   * Whether an open operation does the same as this one, and is answered sooner. In one schedule
   * the two could change places.
   */
  boolean hasEarlierTwin(int operation) {
    for (int open = prefix.firstOpen(); open != NONE; open = prefix.openAfter(open), steps++) {
      if (open < operation
          && machine.areAlike(open, operation)
          && (!isOptional.test(open) || isOptional.test(operation))) {
        return true;
      }
    }
    return false;
  }
}
