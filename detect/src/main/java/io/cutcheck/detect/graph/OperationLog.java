package io.cutcheck.detect.graph;

import io.cutcheck.detect.history.Operations;
import io.cutcheck.query.GraphNode;
import io.cutcheck.query.Tabular.RowKind;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;

/**
 * The writes, swaps and reads of the registers whose values are unique. There, an answered write is
 * one without an answer and a read of its value. Values are numbered across all keys, and each has
 * at most one write or swap. A <em>time</em> is an event, or for a state 0 the complement of its
 * process.
 */
final class OperationLog {
  static final int NONE = -1;

  /** The time of the write of a value that has none. */
  static final int UNWRITTEN = Integer.MIN_VALUE;

  /** By key, the value that it starts with. */
  final IntArrayList zeros = new IntArrayList();

  // By value: its key, the call that stores it, and what that must find if it is a swap.
  final IntArrayList keyOfValue = new IntArrayList();
  final IntArrayList writeCalls = new IntArrayList();
  final IntArrayList parents = new IntArrayList();

  // By read.
  final IntArrayList readValues = new IntArrayList();
  final IntArrayList readCalls = new IntArrayList();
  final IntArrayList answers = new IntArrayList();

  private final OperationTable table;
  private final Operations rows;
  private final Long2IntOpenHashMap[] valuesOfKey;
  private final LongArrayList contents = new LongArrayList();

  /** Any other key is left without operations. */
  OperationLog(OperationTable table, BitSet uniqueKeys) {
    this.table = table;
    this.rows = table.rows;
    this.valuesOfKey = new Long2IntOpenHashMap[table.keys()];
    for (int row = 0; row < rows.size(); row++) {
      int key = rows.key(row);
      if (key == zeros.size()) {
        valuesOfKey[key] = new Long2IntOpenHashMap(2);
        zeros.add(valueOf(key, 0));
      }
      if (uniqueKeys.get(key) && rows.kind(row) != RowKind.DIFFERS) {
        add(key, row);
      }
    }
  }

  private void add(int key, int row) {
    int value = valueOf(key, rows.value(row));
    if (rows.kind(row) != RowKind.READ) {
      writeCalls.set(value, rows.call(row));
      parents.set(
          value, rows.kind(row) == RowKind.SWAP ? valueOf(key, rows.argument(row, 0)) : NONE);
    }
    if (rows.isAnswered(row)) {
      readValues.add(value);
      readCalls.add(rows.call(row));
      answers.add(rows.answer(row));
    }
  }

  private int valueOf(int key, long content) {
    int value = valuesOfKey[key].getOrDefault(content, NONE);
    if (value == NONE) {
      value = contents.size();
      valuesOfKey[key].put(content, value);
      contents.add(content);
      keyOfValue.add(key);
      writeCalls.add(UNWRITTEN);
      parents.add(NONE);
    }
    return value;
  }

  int values() {
    return contents.size();
  }

  GraphNode keyName(int key) {
    return table.keyName(key);
  }

  String text(int value) {
    return rows.isText(0, 0)
        ? table.textOf(contents.getLong(value))
        : Long.toString(contents.getLong(value));
  }

  private String spell(int value) {
    return rows.spell(contents.getLong(value), 0, 0);
  }

  /** An operation is a read's number, or the complement of the value that it stores. */
  Anomaly.Access describe(int operation) {
    if (operation >= 0) {
      return new Anomaly.Access(
          spell(readValues.getInt(operation)),
          "",
          Math.max(NONE, readCalls.getInt(operation)),
          answers.getInt(operation));
    }
    int parent = parents.getInt(~operation);
    return new Anomaly.Access(
        parent == NONE ? "" : spell(parent),
        spell(~operation),
        Math.max(NONE, writeCalls.getInt(~operation)),
        NONE);
  }
}
