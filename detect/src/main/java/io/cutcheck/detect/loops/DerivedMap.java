package io.cutcheck.detect.loops;

import io.cutcheck.query.DerivedVariable;
import io.cutcheck.query.Expr;
import io.cutcheck.query.UnsetType;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.AddedColumn;
import io.cutcheck.trace.Strings;
import io.cutcheck.trace.ValueType;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/** A map while it is derived: its entries before the present event, and that event's changes. */
final class DerivedMap implements Deriver.Rule, MapView {
  private static final int STEPS_PER_CHANGE = 16;

  private final AddedColumn column;
  private final UnsetType type;
  private final Strings strings;
  private final Meter meter;
  private Long2LongLinkedOpenHashMap before;

  /** Null unless some rule reads this map of e itself. */
  private Long2LongLinkedOpenHashMap now;

  private final LongArrayList removed = new LongArrayList();

  /** The present event's puts, with one value for each key. */
  private final Long2LongLinkedOpenHashMap puts = new Long2LongLinkedOpenHashMap();

  private BooleanSupplier listRemoved = () -> false;
  private BooleanSupplier listPuts = () -> false;
  private int process;
  private int state;

  DerivedMap(AddedColumn column, UnsetType type, Strings strings, Meter meter) {
    this.column = column;
    this.type = type;
    this.strings = strings;
    this.meter = meter;
  }

  @Override
  public void compile(DerivedVariable variable, ValueCompiler compiler, Slot event) {
    for (Expr rule : variable.rules()) {
      var generator = (Expr.Aggregate) rule;
      var loops = new NestedLoops(compiler, generator.clauses(), event);
      List<Expr> row = generator.body().children();
      LongSupplier key =
          type.key() == ValueType.STRING
              ? compiler.asText(row.getFirst(), loops.scope())
              : compiler.compile(row.getFirst(), loops.scope());
      if (row.size() == 1) {
        listRemoved =
            loops.around(
                () -> {
                  LoopFolds.requireRoom(removed.size());
                  removed.add(key.getAsLong());
                  return false;
                },
                row);
      } else {
        LongSupplier value = compiler.compile(row.getLast(), loops.scope());
        listPuts = loops.around(() -> offer(key.getAsLong(), value.getAsLong()), row);
      }
    }
  }

  private boolean offer(long key, long value) {
    if (!puts.containsKey(key) || isGreater(value, puts.get(key))) {
      LoopFolds.requireRoom(puts.size());
      puts.put(key, value);
    }
    return false;
  }

  /** The order of UTF-8 is that of code points. */
  private boolean isGreater(long one, long other) {
    return type.value() != ValueType.STRING
        ? one > other
        : Arrays.compare(
                strings.get(one).codePoints().toArray(), strings.get(other).codePoints().toArray())
            > 0;
  }

  @Override
  public void start(int newProcess) {
    process = newProcess;
    before = new Long2LongLinkedOpenHashMap();
    now = now == null ? null : new Long2LongLinkedOpenHashMap();
  }

  @Override
  public void step(int sameProcess, int newState) {
    state = newState;
    listRemoved.getAsBoolean();
    listPuts.getAsBoolean();
    if (now != null) {
      applyTo(now, false);
    }
  }

  @Override
  public void settle() {
    if (!removed.isEmpty() || !puts.isEmpty()) {
      meter.charge((long) STEPS_PER_CHANGE * (removed.size() + puts.size()));
      applyTo(before, true);
      LoopFolds.requireRoom(column.size());
      removed.clear();
      while (!puts.isEmpty()) {
        puts.removeFirstLong();
      }
    }
  }

  private void applyTo(Long2LongLinkedOpenHashMap entries, boolean records) {
    for (int at = 0; at < removed.size(); at++) {
      long key = removed.getLong(at);
      int size = entries.size();
      if (!puts.containsKey(key)) {
        entries.remove(key);
      }
      if (records && entries.size() < size) {
        column.remove(process, state, key);
      }
    }
    for (int left = puts.size(); left > 0; left--) {
      long key = puts.firstLongKey();
      long value = puts.getAndMoveToLast(key);
      int size = entries.size();
      if ((entries.put(key, value) != value || entries.size() > size) && records) {
        column.put(process, state, key, value);
      }
    }
  }

  private Supplier<Long2LongLinkedOpenHashMap> entriesOf(Expr.StateRef of) {
    if (of instanceof Expr.StateRef.Previous) {
      return () -> before;
    }
    now = new Long2LongLinkedOpenHashMap();
    return () -> now;
  }

  @Override
  public LongSupplier entry(
      Expr.StateRef of, LongSupplier at, LongSupplier key, boolean isText, boolean presence) {
    Supplier<Long2LongLinkedOpenHashMap> entries = entriesOf(of);
    LongUnaryOperator lookUp =
        presence
            ? it -> ValueCompiler.flag(entries.get().containsKey(it))
            : it -> entries.get().get(it);
    if (isText == (type.key() == ValueType.STRING)) {
      return () -> lookUp.applyAsLong(key.getAsLong());
    }
    return isText
        ? () -> strings.integer(key.getAsLong()).stream().map(lookUp).sum()
        : () -> lookUp.applyAsLong(strings.codeOf(Long.toString(key.getAsLong())));
  }

  @Override
  public LongUnaryOperator size(Expr.StateRef of) {
    Supplier<Long2LongLinkedOpenHashMap> entries = entriesOf(of);
    return _ -> entries.get().size();
  }

  @Override
  public Keys keys(Expr.StateRef of) {
    Supplier<Long2LongLinkedOpenHashMap> entries = entriesOf(of);
    return (_, test) -> {
      for (LongIterator keys = entries.get().keySet().iterator(); keys.hasNext(); ) {
        if (test.test(keys.nextLong())) {
          return true;
        }
      }
      return false;
    };
  }
}
