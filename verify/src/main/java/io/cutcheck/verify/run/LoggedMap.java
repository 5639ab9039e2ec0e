package io.cutcheck.verify.run;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.trace.ValueType;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** The changes to one map, worked out from the patches in the logs, which come in process order. */
final class LoggedMap implements MapChanges {
  private final String name;
  private final ValueCodes codes;
  private final Long2IntOpenHashMap byCode = new Long2IntOpenHashMap();
  private final Long2IntOpenHashMap byInteger = new Long2IntOpenHashMap();
  private final LongArrayList keyCodes = new LongArrayList();
  private final LongArrayList keyIntegers = new LongArrayList();
  private final IntArrayList first = new IntArrayList();
  private final IntArrayList states = new IntArrayList();
  private final IntArrayList keys = new IntArrayList();
  private final LongArrayList values = new LongArrayList();
  private final BitSet removals = new BitSet();
  private final Map<Integer, ParsedLog.Column> sizes = new HashMap<>();

  /** The entries of the process whose log is being read. */
  private Int2LongLinkedOpenHashMap entries;

  private boolean seenAsObject;

  LoggedMap(String name, ValueCodes codes) {
    this.name = name;
    this.codes = codes;
    byCode.defaultReturnValue(NO_KEY);
    byInteger.defaultReturnValue(NO_KEY);
  }

  /** Applies an object as in RFC 7386, or empties the map for a null. */
  void patch(JsonNode patch, int process, int state, String file) throws BadLogs {
    while (first.size() <= process) {
      first.add(states.size());
      entries = new Int2LongLinkedOpenHashMap();
    }
    int sizeBefore = entries.size();
    seenAsObject |= patch.isObject();
    while (patch.isNull() && !entries.isEmpty()) {
      change(state, entries.firstIntKey(), 0, true);
    }
    for (Map.Entry<String, JsonNode> entry : patch.properties()) {
      if (entry.getValue().isNull()) {
        int key = keyOfCode(codes.code(entry.getKey()));
        if (entries.containsKey(key)) {
          change(state, key, 0, true);
        }
      } else {
        long value = codes.of(name, entry.getValue(), codes.mapTypes, file);
        int key = addKey(entry.getKey());
        if (!entries.containsKey(key) || entries.get(key) != value) {
          change(state, key, value, false);
        }
      }
    }
    if (entries.size() != sizeBefore) {
      sizes.computeIfAbsent(process, _ -> new ParsedLog.Column()).add(state, entries.size());
    }
  }

  /** False if the logs only ever set this name to null, which does not make it a map. */
  boolean isSeenAsObject() {
    return seenAsObject;
  }

  private void change(int state, int key, long value, boolean removal) {
    states.add(state);
    keys.add(key);
    values.add(value);
    removals.set(states.size() - 1, removal);
    if (removal) {
      entries.remove(key);
    } else {
      entries.put(key, value);
    }
  }

  private int addKey(String text) {
    long code = codes.code(text);
    if (byCode.putIfAbsent(code, keyCodes.size()) == NO_KEY) {
      boolean integer = isPlainInteger(text);
      if (integer) {
        byInteger.put(Long.parseLong(text), keyCodes.size());
      }
      keyIntegers.add(integer ? Long.parseLong(text) : 0);
      keyCodes.add(code);
    }
    return byCode.get(code);
  }

  private static boolean isPlainInteger(String text) {
    try {
      return text.matches("-?[0-9]{1,19}") && Long.toString(Long.parseLong(text)).equals(text);
    } catch (NumberFormatException _) {
      return false;
    }
  }

  @Override
  public ValueType type() {
    return codes.mapTypes.get(name);
  }

  @Override
  public boolean hasIntegerKeys() {
    return byInteger.size() == keyCodes.size();
  }

  @Override
  public int keyCount() {
    return keyCodes.size();
  }

  @Override
  public long keyCode(int key) {
    return keyCodes.getLong(key);
  }

  @Override
  public long keyInteger(int key) {
    return keyIntegers.getLong(key);
  }

  @Override
  public int keyOfCode(long code) {
    return byCode.get(code);
  }

  @Override
  public int keyOfInteger(long integer) {
    return byInteger.get(integer);
  }

  @Override
  public int first(int process) {
    return process < first.size() ? first.getInt(process) : states.size();
  }

  @Override
  public int state(int change) {
    return states.getInt(change);
  }

  @Override
  public int key(int change) {
    return keys.getInt(change);
  }

  @Override
  public long value(int change) {
    return values.getLong(change);
  }

  @Override
  public boolean isRemoval(int change) {
    return removals.get(change);
  }

  @Override
  public Run.Assignments sizes(int process) {
    return sizes.getOrDefault(process, new ParsedLog.Column());
  }
}
