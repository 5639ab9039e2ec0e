package io.cutcheck.detect.graph;

import io.cutcheck.detect.join.algebra.StringCodes;
import io.cutcheck.detect.join.scan.RowCursor;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.Reachability;
import io.cutcheck.query.Expr;
import io.cutcheck.query.GraphNode;
import io.cutcheck.query.Json;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Span;
import io.cutcheck.query.Surrogates;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Trace;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The operations of a {@code not linearizable}, as the join lists them at the full cut. Values are
 * numbered across all keys, and each has at most one write or swap. A <em>time</em> is an event, or
 * for a state 0 the complement of its process.
 */
final class OperationLog {
  static final int NONE = -1;

  /** The time of the write of a value that has none. */
  static final int UNWRITTEN = Integer.MIN_VALUE;

  private static final int STEPS_PER_ROW = 30;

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

  private final Trace trace;
  private final Reachability order;
  private final Meter meter;
  private final NodeTable nodes;
  private final LongBinaryOperator states;
  private final Int2IntOpenHashMap keyOfNode = new Int2IntOpenHashMap();
  private final IntArrayList nodeOfKey = new IntArrayList();
  private final List<Long2IntOpenHashMap> valuesOfKey = new ArrayList<>();
  private final LongArrayList contents = new LongArrayList();
  private final boolean hasSkew;
  private boolean areText;

  /**
   * @throws QueryError if the operations break a rule of the form
   */
  OperationLog(Tabular.NotLinearizable form, GraphContext context) {
    this.trace = context.trace();
    this.meter = context.meter();
    this.order = context.reachability(meter);
    this.nodes = new NodeTable(new StringCodes(trace));
    this.states = context.times(nodes.codes());
    int[] end = context.order().greatest();
    this.hasSkew = end.length > trace.processNames().size();
    for (Expr.Aggregate generator : form.generators()) {
      Tabular.Row shape = (Tabular.Row) generator.body();
      if (!context
          .joins()
          .list(
              generator.clauses(),
              shape.columns(),
              end,
              end,
              nodes.codes(),
              meter,
              row -> add(shape, row))) {
        interpret(generator, shape, context);
      }
    }
  }

  /** For a generator that is too much for a join. Rows that have come already count once. */
  private void interpret(Expr.Aggregate generator, Tabular.Row shape, GraphContext context) {
    int[] end = context.order().greatest();
    CutInterpreter interpreter = new CutInterpreter(context, Map.of(), meter);
    int firstValue = shape.nodes().getFirst().values().size();
    interpreter.anyBindingAt(
        end,
        generator.clauses(),
        scope -> {
          List<Object> row =
              shape.columns().stream().map(it -> interpreter.valueAt(end, it, scope)).toList();
          areText = row.get(firstValue) instanceof String;
          add(
              shape,
              nodes.of(shape.nodes().getFirst(), it -> interpreter.valueAt(end, it, scope)),
              column ->
                  row.get(firstValue + column) instanceof String text
                      ? nodes.codes().codeOf(text)
                      : (Long) row.get(firstValue + column));
          return false;
        });
  }

  private void add(Tabular.Row shape, RowCursor row) {
    int firstValue = shape.nodes().getFirst().values().size();
    areText = row.isText(firstValue);
    add(
        shape,
        nodes.of(shape.nodes().getFirst(), row, 0),
        column -> row.value(firstValue + column));
  }

  /**
   * @param columns those after the key's
   */
  private void add(Tabular.Row shape, int node, IntToLongFunction columns) {
    meter.charge(STEPS_PER_ROW);
    if (contents.size() + answers.size() > EngineLimits.GENERATED_ROWS) {
      throw new TooManyRows("it has too many operations");
    }
    int key = keyOf(node);
    int times = shape.values().size();
    int value = valueOf(key, columns.applyAsLong(times - 1));
    int call = timeOf(columns.applyAsLong(times), columns.applyAsLong(times + 1));
    if (shape.kind() == Tabular.RowKind.READ) {
      addRead(
          value,
          call,
          timeOf(columns.applyAsLong(times + 2), columns.applyAsLong(times + 3)),
          shape.span());
    } else {
      addWrite(
          value,
          shape.kind() == Tabular.RowKind.SWAP ? valueOf(key, columns.applyAsLong(0)) : NONE,
          call,
          shape.span());
    }
  }

  private void addRead(int value, int call, int answer, Span span) {
    Events events = trace.events();
    if (answer < 0
        || call >= 0
            && !order.isBefore(
                events.processOf(call),
                events.numberOf(call),
                events.processOf(answer),
                events.numberOf(answer))) {
      throw new QueryError(
          "a read of %s has its call (%s) not before its answer (%s); join each answer to its own call, by an id that no other operation has"
              .formatted(
                  keyName(keyOfValue.getInt(value)).inWords(), placeOf(call), placeOf(answer)),
          span);
    }
    readValues.add(value);
    readCalls.add(call);
    answers.add(answer);
  }

  private void addWrite(int value, int parent, int call, Span span) {
    int key = keyOfValue.getInt(value);
    if (value == zeros.getInt(key)) {
      throw new QueryError(
          "the operation called at %s stores %s under %s, which is what each key starts as; store another value, such as a request id"
              .formatted(placeOf(call), spell(value), keyName(key).inWords()),
          span);
    }
    int other = writeCalls.set(value, call);
    if (parents.set(value, parent) != parent && other != UNWRITTEN
        || other != call && other != UNWRITTEN) {
      throw new QueryError(
          "two operations, called at %s and %s, both store %s under %s; values must be unique for a key, so store a request id, and leave out retries"
              .formatted(placeOf(other), placeOf(call), spell(value), keyName(key).inWords()),
          span);
    }
  }

  private int keyOf(int node) {
    int key = keyOfNode.getOrDefault(node, NONE);
    if (key == NONE) {
      key = zeros.size();
      keyOfNode.put(node, key);
      nodeOfKey.add(node);
      valuesOfKey.add(new Long2IntOpenHashMap(2));
      zeros.add(valueOf(key, 0));
    }
    return key;
  }

  private int valueOf(int key, long content) {
    int value = valuesOfKey.get(key).getOrDefault(content, NONE);
    if (value == NONE) {
      value = contents.size();
      valuesOfKey.get(key).put(content, value);
      contents.add(content);
      keyOfValue.add(key);
      writeCalls.add(UNWRITTEN);
      parents.add(NONE);
    }
    return value;
  }

  private int timeOf(long name, long number) {
    return (int) states.applyAsLong(name, number);
  }

  private String placeOf(int time) {
    return time < 0
        ? "the start of " + trace.processNames().get(~time)
        : trace.fileOf(trace.events().processOf(time)) + ":" + trace.lineOf(time);
  }

  int values() {
    return contents.size();
  }

  GraphNode keyName(int key) {
    return nodes.describe(nodeOfKey.getInt(key));
  }

  String text(int value) {
    return areText
        ? nodes.codes().textOf(contents.getLong(value))
        : Long.toString(contents.getLong(value));
  }

  private String spell(int value) {
    return areText ? Json.quote(Surrogates.shorten(text(value), 80)) : text(value);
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

  /** The signs that the generators do not list what was meant. */
  List<String> warnings() {
    if (answers.isEmpty()) {
      return List.of("no generator yields a read in this run, so any history is linearizable");
    }
    return Stream.concat(unacknowledged().stream(), unserved().stream()).toList();
  }

  private Optional<String> unacknowledged() {
    boolean hasWrite = writeCalls.intStream().anyMatch(call -> call != UNWRITTEN);
    boolean isAcknowledged =
        IntStream.range(0, answers.size())
            .anyMatch(read -> readCalls.getInt(read) == writeCalls.getInt(readValues.getInt(read)));
    return !hasWrite || isAcknowledged
        ? Optional.empty()
        : Optional.of(
            "no write or swap shares its key, value and call with a read, so any of them may never"
                + " have taken effect; list each acknowledged one also as a read of its own value");
  }

  /** Without a skew, only a logged process that serves the operations orders two clients. */
  private Optional<String> unserved() {
    IntStream calls =
        IntStream.concat(
            readCalls.intStream(), writeCalls.intStream().filter(call -> call != UNWRITTEN));
    if (hasSkew || calls.map(this::processOf).distinct().limit(2).count() < 2) {
      return Optional.empty();
    }
    return IntStream.range(0, answers.size())
        .filter(read -> !isServed(readCalls.getInt(read), answers.getInt(read)))
        .mapToObj(
            read ->
                "no other process has an event between the call at %s and its answer, so nothing orders that operation with those of other processes; log the servers too, or give a skew"
                    .formatted(placeOf(readCalls.getInt(read))))
        .findFirst();
  }

  /**
   * Whether the caller, up to its answer, gets a message that another process sent after the call.
   */
  private boolean isServed(int call, int answer) {
    Events events = trace.events();
    int caller = processOf(call);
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
                          || order.isBefore(
                              caller, called, events.processOf(send), events.numberOf(send))))) {
        return true;
      }
    }
    return false;
  }

  private int processOf(int time) {
    return time < 0 ? ~time : trace.events().processOf(time);
  }
}
