package io.cutcheck.detect.loops;

import io.cutcheck.query.Expr;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.MapVariable;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/** A map that the run has. */
record LoggedMap(MapVariable map, Meter meter) implements MapView {
  @Override
  public LongSupplier entry(
      Expr.StateRef of, LongSupplier state, LongSupplier key, boolean isText, boolean presence) {
    return () -> {
      long at = state.getAsLong();
      int number = isText ? map.keyOfCode(key.getAsLong()) : map.keyOfInteger(key.getAsLong());
      int change = map.changeIn(Slot.process(at), Slot.number(at), number);
      return change < 0 || map.isRemoval(change) ? 0 : presence ? 1 : map.value(change);
    };
  }

  @Override
  public LongUnaryOperator size(Expr.StateRef of) {
    return new VariableCursor(map.sizes());
  }

  long memberOf(int key) {
    return map.hasIntegerKeys() ? map.keyInteger(key) : map.keyCode(key);
  }

  int keyOf(long member) {
    return map.hasIntegerKeys() ? map.keyOfInteger(member) : map.keyOfCode(member);
  }

  @Override
  public Keys keys(Expr.StateRef of) {
    return new Replay();
  }

  /** Goes on from the last state that it was asked about, if it can. */
  private final class Replay implements Keys {
    private IntSet present = new IntLinkedOpenHashSet();
    private long reached = Long.MAX_VALUE;
    private int next;

    @Override
    public boolean anyMatch(long state, LongPredicate test) {
      int process = Slot.process(state);
      if (state < reached || process != Slot.process(reached)) {
        present = new IntLinkedOpenHashSet();
        next = map.first(process);
      }
      reached = state;
      int from = next;
      for (; next < map.first(process + 1) && map.state(next) <= Slot.number(state); next++) {
        if (map.isRemoval(next)) {
          present.remove(map.key(next));
        } else {
          present.add(map.key(next));
        }
      }
      meter.charge(4L * (next - from));
      for (IntIterator keys = present.iterator(); keys.hasNext(); ) {
        if (test.test(memberOf(keys.nextInt()))) {
          return true;
        }
      }
      return false;
    }
  }
}
