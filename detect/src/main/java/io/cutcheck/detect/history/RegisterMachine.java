package io.cutcheck.detect.history;

import io.cutcheck.query.Tabular.RowKind;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/** A register. Each value that some operation looks for is a state, and all others are one more. */
final class RegisterMachine implements Machine {
  private static final int OTHER = 0;
  private static final int ANY = -1;

  private final Operations all;
  private final int sample;
  private final Long2IntOpenHashMap states;
  private final LongArrayList values = LongArrayList.of(0);

  // By operation. One that must not find a state has the complement of the next.
  private final int[] finds;
  private final int[] stores;
  private final boolean[] ensures;

  RegisterMachine(Operations all, int[] operations) {
    this.all = all;
    this.states = new Long2IntOpenHashMap(Math.min(operations.length, 1024));
    this.sample = operations[0];
    this.finds = new int[operations.length];
    this.stores = new int[operations.length];
    this.ensures = new boolean[operations.length];
    // In a loop of their own, the misses of the cache overlap.
    long[] firsts = new long[operations.length];
    long[] lasts = new long[operations.length];
    RowKind[] kinds = new RowKind[operations.length];
    for (int at = 0; at < operations.length; at++) {
      firsts[at] = all.argument(operations[at], 0);
    }
    for (int at = 0; at < operations.length; at++) {
      kinds[at] = all.kind(operations[at]);
    }
    stateOf(0);
    for (int at = 0; at < operations.length; at++) {
      RowKind kind = kinds[at];
      int state = kind == RowKind.WRITE ? ANY : stateOf(firsts[at]);
      finds[at] = kind == RowKind.DIFFERS ? ~(state + 1) : state;
      lasts[at] = kind == RowKind.SWAP ? all.argument(operations[at], 1) : firsts[at];
      ensures[at] = kind == RowKind.SWAP && all.shape(operations[at]).ensures();
      if (ensures[at]) {
        stateOf(lasts[at]);
      }
    }
    for (int at = 0; at < operations.length; at++) {
      stores[at] =
          kinds[at] == RowKind.WRITE || kinds[at] == RowKind.SWAP ? states.get(lasts[at]) : ANY;
    }
  }

  private int stateOf(long value) {
    int state = states.get(value);
    if (state == OTHER) {
      state = values.size();
      states.put(value, state);
      values.add(value);
    }
    return state;
  }

  @Override
  public long start() {
    return states.get(0L);
  }

  @Override
  public long after(long state, int operation) {
    int wanted = finds[operation];
    boolean fits =
        wanted >= 0
            ? state == wanted || state == stores[operation] && ensures[operation]
            : state != ~wanted - 1;
    return !fits ? REFUSED : stores[operation] == ANY ? state : stores[operation];
  }

  @Override
  public boolean onlyLooks(int operation) {
    return stores[operation] == ANY || stores[operation] == finds[operation];
  }

  @Override
  public boolean overwrites(int operation) {
    return finds[operation] == ANY;
  }

  @Override
  public long certainlyAfter(int operation) {
    return stores[operation] != ANY ? stores[operation] : Math.max(REFUSED, finds[operation]);
  }

  @Override
  public long needs(int operation) {
    return ensures[operation] ? REFUSED : Math.max(REFUSED, finds[operation]);
  }

  @Override
  public boolean areAlike(int one, int other) {
    return finds[one] == finds[other]
        && stores[one] == stores[other]
        && ensures[one] == ensures[other];
  }

  @Override
  public Object effectOf(int operation) {
    return List.of(finds[operation], stores[operation], ensures[operation]);
  }

  @Override
  public boolean isFinite() {
    return true;
  }

  @Override
  public String describe(long state) {
    return state == OTHER
        ? "a value that nothing finds"
        : all.spell(values.getLong((int) state), sample, 0);
  }
}
