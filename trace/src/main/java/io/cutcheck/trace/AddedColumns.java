package io.cutcheck.trace;

import io.cutcheck.trace.primitives.PackedLongs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/**
 * Gives a run further variables and maps, as if they had been logged. The trace that results
 * depends only on their values, and not on the order in which an event's changes or new strings
 * were given. So the engine and the checker, which each compute them, number keys and strings
 * alike. For one thread.
 */
public final class AddedColumns {
  private final Trace trace;
  private final Strings strings;
  private final SortedMap<String, AddedColumn> columns = new TreeMap<>();

  public AddedColumns(Trace trace) {
    this.trace = trace;
    this.strings = trace.strings().extensible();
  }

  public Trace trace() {
    return trace;
  }

  /** The run's strings, to which others may be added. */
  public Strings strings() {
    return strings;
  }

  /**
   * @param keyType null for a plain variable
   */
  public AddedColumn add(String name, ValueType type, ValueType keyType) {
    var column = new AddedColumn(name, type, keyType, trace.processNames().size());
    if (trace.variables().containsKey(name)
        || trace.maps().containsKey(name)
        || columns.put(name, column) != null) {
      throw new IllegalArgumentException("the run has a variable " + name + " already");
    }
    return column;
  }

  private void sort() {
    int own = trace.strings().size();
    for (AddedColumn column : columns.values()) {
      boolean areTexts = column.keyType == ValueType.STRING;
      column.sort(
          (a, b) ->
              areTexts && a >= own && b >= own
                  ? strings.get(a).compareTo(strings.get(b))
                  : Long.compare(a, b));
    }
  }

  /** A map that never has a key is left out, as a logged one is. */
  public Trace build() {
    sort();
    Strings kept = trace.strings().extensible();
    int own = trace.strings().size();
    int[] newCodes = new int[strings.size() - own];
    LongUnaryOperator recode =
        code -> {
          if (code >= own && newCodes[(int) code - own] == 0) {
            newCodes[(int) code - own] = kept.add(strings.get(code));
          }
          return code < own ? code : newCodes[(int) code - own];
        };
    SortedMap<String, Variable> variables = new TreeMap<>(trace.variables());
    SortedMap<String, MapVariable> maps = new TreeMap<>(trace.maps());
    for (AddedColumn column : columns.values()) {
      if (column.keyType == null) {
        variables.put(column.name, variableOf(column, recode));
      } else if (column.size() > 0) {
        maps.put(column.name, mapOf(column, recode, kept));
      }
    }
    return new Trace(trace, variables, maps, kept);
  }

  private static Variable variableOf(AddedColumn column, LongUnaryOperator recode) {
    long[] values = column.values.toLongArray();
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int at = 0; at < values.length; at++) {
      values[at] = column.type == ValueType.STRING ? recode.applyAsLong(values[at]) : values[at];
      least = Math.min(least, values[at]);
      greatest = Math.max(greatest, values[at]);
    }
    var packed = new PackedLongs(values.length, least, greatest);
    for (int at = 0; at < values.length; at++) {
      packed.set(at, values[at]);
    }
    return new Variable(
        column.name, column.type, column.firsts(), column.states.toIntArray(), packed);
  }

  private MapVariable mapOf(AddedColumn column, LongUnaryOperator recode, Strings kept) {
    var numbers = new HybridTable();
    var keys = new LongArrayList();
    int[] changedKeys = new int[column.size()];
    for (int change = 0; change < changedKeys.length; change++) {
      int number = numbers.intern(column.keys.getLong(change), keys.size());
      if (number == keys.size()) {
        keys.add(column.keys.getLong(change));
      }
      changedKeys[change] = column.removals.get(change) ? ~number : number;
    }
    boolean areTexts = column.keyType == ValueType.STRING;
    long[] codes = new long[keys.size()];
    long[] integers = new long[codes.length];
    var notIntegers = new BitSet();
    for (int key = 0; key < codes.length; key++) {
      long given = keys.getLong(key);
      codes[key] = areTexts ? recode.applyAsLong(given) : kept.add(Long.toString(given));
      OptionalLong integer = areTexts ? kept.integer(codes[key]) : OptionalLong.of(given);
      integers[key] = integer.orElse(0);
      notIntegers.set(key, integer.isEmpty());
    }
    var owners = new BitSet();
    owners.set(0, trace.processNames().size());
    return new MapVariable(
        variableOf(column, recode),
        changedKeys,
        new MapVariable.Keys(codes, integers, notIntegers, areTexts),
        kept,
        owners);
  }
}
