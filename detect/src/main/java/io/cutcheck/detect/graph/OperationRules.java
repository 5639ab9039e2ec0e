package io.cutcheck.detect.graph;

import io.cutcheck.detect.history.Operations;
import io.cutcheck.detect.order.Reachability;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.Tabular.RowKind;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Trace;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Holds the operations of a {@code not linearizable} against the rules of that form. */
final class OperationRules {
  /**
   * @param unique the registers that have no append, and whose writes and swaps each store a new
   *     value
   * @param searched the other keys, and those with a {@code differs}
   */
  record KeyKinds(BitSet unique, BitSet searched) {}

  private final Tabular.NotLinearizable form;
  private final OperationTable table;
  private final Operations rows;
  private final Trace trace;
  private final Supplier<GraphContext> ticked;
  private final Meter meter;
  private Reachability order;
  private boolean mayRepeat;

  /**
   * @throws QueryError if the operations break a rule
   */
  OperationRules(
      Tabular.NotLinearizable form,
      OperationTable table,
      GraphContext context,
      Supplier<GraphContext> ticked) {
    this.form = form;
    this.table = table;
    this.rows = table.rows;
    this.trace = context.trace();
    this.meter = context.meter();
    this.ticked = ticked;
    boolean anyStores = false;
    for (int row : table.sorted) {
      requireSound(row);
      anyStores = anyStores || stores(row);
      mayRepeat = mayRepeat || stores(row) && rows.isAnswered(row);
    }
    for (int key = 0; anyStores && !mayRepeat && key < table.keys(); key++) {
      hasUniqueValues(table.rowsOf(key));
    }
  }

  KeyKinds kindsOf(BitSet keys) {
    KeyKinds kinds = new KeyKinds(new BitSet(), new BitSet());
    for (int key = keys.nextSetBit(0); key >= 0; key = keys.nextSetBit(key + 1)) {
      int[] ofKey = table.rowsOf(key);
      boolean isUnique = !mayRepeat || hasUniqueValues(ofKey);
      boolean isPlain = true;
      for (int row : ofKey) {
        if (!stores(row) && rows.kind(row) != RowKind.READ) {
          isPlain = false;
          isUnique &= rows.kind(row) == RowKind.DIFFERS;
        }
      }
      kinds.unique.set(key, isUnique);
      kinds.searched.set(key, !isUnique || !isPlain);
    }
    return kinds;
  }

  private Reachability order() {
    if (order == null) {
      order = ticked.get().reachability(meter);
    }
    return order;
  }

  private boolean isBefore(int call, int answer) {
    return table.processOf(call) == table.processOf(answer)
        ? call < answer
        : GraphContext.isNoLater(order(), trace.events(), call, answer);
  }

  private boolean stores(int row) {
    return rows.kind(row) == RowKind.WRITE || rows.kind(row) == RowKind.SWAP;
  }

  private void requireSound(int row) {
    int call = rows.call(row);
    int answer = rows.answer(row);
    if (rows.isAnswered(row) && (answer < 0 || call >= 0 && !isBefore(call, answer))) {
      throw new QueryError(
          "a %s of %s has its call (%s) not before its answer (%s); join each answer to its own call, by an id that no other operation has"
              .formatted(
                  rows.shape(row).name(), keyOf(row), table.placeOf(call), table.placeOf(answer)),
          rows.shape(row).span());
    } else if (rows.kind(row) == RowKind.ENQUEUE && rows.value(row) == 0) {
      throw new QueryError(
          "the operation called at %s enqueues %s under %s, which is what a dequeue finds in an empty queue; enqueue another value"
              .formatted(table.placeOf(call), rows.spell(0, row, 0), keyOf(row)),
          rows.shape(row).span());
    }
  }

  private boolean hasUniqueValues(int[] ofKey) {
    Long2IntOpenHashMap storers = new Long2IntOpenHashMap(Math.min(ofKey.length / 2, 1024));
    storers.defaultReturnValue(-1);
    for (int row : ofKey) {
      int other = stores(row) ? storers.put(rows.value(row), row) : -1;
      if (other >= 0 || stores(row) && rows.value(row) == 0) {
        if (mayRepeat) {
          return false;
        }
        throw repetition(other, row);
      }
    }
    return true;
  }

  private QueryError repetition(int other, int row) {
    String value = rows.spell(rows.value(row), row, 0);
    String fault =
        other < 0
            ? "the operation called at %s stores %s under %s, which is what each key starts as"
                .formatted(table.placeOf(rows.call(row)), value, keyOf(row))
            : "two operations, called at %s and %s, both store %s under %s"
                .formatted(
                    table.placeOf(rows.call(other)),
                    table.placeOf(rows.call(row)),
                    value,
                    keyOf(row));
    return new QueryError(
        fault
            + "; values must be unique for a key while no write or swap has an answer, so give each"
            + " acknowledged one its answer, as in write(key, value, call, answer)",
        rows.shape(row).span());
  }

  private String keyOf(int row) {
    return table.keyName(rows.key(row)).inWords();
  }

  /** The signs that the generators do not list what was meant. */
  List<String> warnings(boolean hasSkew) {
    if (answered().findAny().isEmpty()) {
      return List.of(
          "no generator yields a read in this run, nor any other operation with an answer, so any"
              + " history is linearizable");
    }
    return Stream.concat(unacknowledged().stream(), hasSkew ? Stream.empty() : unserved().stream())
        .toList();
  }

  private IntStream answered() {
    return IntStream.range(0, rows.size()).filter(rows::isAnswered);
  }

  /** A query that gives no write its answer can only acknowledge one by a read. */
  private Optional<String> unacknowledged() {
    if (form.operations().stream()
            .anyMatch(
                it ->
                    it.times().size() > 1
                        && it.kind() != RowKind.READ
                        && it.kind() != RowKind.DIFFERS)
        || IntStream.of(table.sorted).noneMatch(this::stores)) {
      return Optional.empty();
    }
    int[] sorted = table.sorted;
    for (int at = 0; at < sorted.length; at++) {
      int write = sorted[at];
      for (int later = at + 1;
          stores(write) && later < sorted.length && rows.call(sorted[later]) == rows.call(write);
          later++) {
        int read = sorted[later];
        meter.charge(1);
        if (rows.kind(read) == RowKind.READ
            && rows.isAnswered(read)
            && rows.key(read) == rows.key(write)
            && rows.value(read) == rows.value(write)) {
          return Optional.empty();
        }
      }
    }
    return Optional.of(
        "no write or swap shares its key, value and call with a read, so any of them may never"
            + " have taken effect; list each acknowledged one also as a read of its own value");
  }

  /** Without a skew, only a logged process that serves the operations orders two clients. */
  private Optional<String> unserved() {
    if (IntStream.of(table.sorted)
            .map(row -> table.processOf(rows.call(row)))
            .distinct()
            .limit(2)
            .count()
        < 2) {
      return Optional.empty();
    }
    return answered()
        .filter(row -> !isServed(rows.call(row), rows.answer(row)))
        .mapToObj(
            row ->
                "no other process has an event between the call at %s and its answer, so nothing orders that operation with those of other processes; log the servers too, or give a skew"
                    .formatted(table.placeOf(rows.call(row))))
        .findFirst();
  }

  /**
   * Whether the caller, up to its answer, gets a message that another process sent after the call.
   */
  private boolean isServed(int call, int answer) {
    Events events = trace.events();
    int caller = table.processOf(call);
    if (events.processOf(answer) != caller) {
      return true;
    }
    int called = call < 0 ? 0 : events.numberOf(call);
    for (int number = events.numberOf(answer); number > called; number--) {
      meter.charge(1);
      if (trace
          .messages()
          .receivedBy(events.event(caller, number))
          .map(trace.messages()::sendEvent)
          .anyMatch(
              send ->
                  events.processOf(send) != caller
                      && (call < 0
                          || order()
                              .isBefore(
                                  caller,
                                  called,
                                  events.processOf(send),
                                  events.numberOf(send))))) {
        return true;
      }
    }
    return false;
  }
}
