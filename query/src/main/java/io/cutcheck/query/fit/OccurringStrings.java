package io.cutcheck.query.fit;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Envelope;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * The strings that a variable, map, field, label or name ever has in one run. A column is scanned
 * only until the wanted string shows, and the next question goes on from there.
 */
final class OccurringStrings {
  private static final int MOST_SCANS = 256;
  private static final int MOST_SAMPLES = 1000;

  /** The codes seen so far in the first {@code done} parts of a column. */
  private static final class Scan {
    final BitSet codes = new BitSet();
    int done;

    void add(int from, int to, IntToLongFunction values) {
      for (int at = from; at < to; at++) {
        codes.set((int) values.applyAsLong(at));
      }
    }
  }

  /** Adds the codes of one part of a column: a process, or a stripe of the messages. */
  private interface Parts {
    void scan(int part, Scan into);
  }

  private static final int STRIPES = 1021;

  private final Trace trace;
  private final Map<List<Object>, Scan> scans = new HashMap<>();

  OccurringStrings(Trace trace) {
    this.trace = trace;
  }

  /** Whether it ever has the value. What the run lacks, as its suite allows, could have any. */
  boolean mayBe(Expr expr, String value, RunSchema schema, ScopedName scope) {
    return switch (expr) {
      case Expr.Conditional choice ->
          mayBe(choice.then(), value, schema, scope)
              || mayBe(choice.otherwise(), value, schema, scope);
      case Expr.StringLiteral literal -> literal.value().equals(value);
      case Expr.NameOf name ->
          Arrays.binarySearch(schema.processes(name.state(), scope), trace.processNamed(value))
              >= 0;
      case Expr.EnvelopeOf read -> isEndOfAMessage(read.part(), trace.processNamed(value));
      case Expr.KeyName key -> hasKey(trace.maps().get(scope.find(key.name()).map()), value);
      default -> {
        int code = trace.strings().codeOf(value);
        yield schema.isAbsent(expr) || (code >= 0 && codes(expr, code, schema, scope).get(code));
      }
    };
  }

  /** Whether the map ever has the key. One that the run lacks could have any. */
  boolean hasKey(MapVariable map, String key) {
    int code = trace.strings().codeOf(key);
    return map == null || (code >= 0 && map.keyOfCode(code) != MapVariable.ABSENT);
  }

  /** Some of the values that it does have, to suggest one. */
  List<String> sample(Expr expr, RunSchema schema, ScopedName scope) {
    IntStream codes =
        switch (expr) {
          case Expr.VariableOf _, Expr.FieldOf _, Expr.MapEntry _, Expr.StateProperty _ ->
              codes(expr, Integer.MAX_VALUE, schema, scope).stream();
          default -> IntStream.empty();
        };
    return codes.limit(MOST_SAMPLES).mapToObj(trace.strings()::get).toList();
  }

  private boolean isEndOfAMessage(Envelope end, int process) {
    if (process < 0) {
      return false;
    }
    Messages messages = trace.messages();
    if (end == Envelope.SRC) {
      return messages.firstSent(trace.events().first(process))
          < messages.firstSent(trace.events().first(process + 1));
    }
    return scanUntil(
            process, List.of(end), STRIPES, striped(messages.count(), messages::destination))
        .get(process);
  }

  /** The column's codes: all of them, or enough to include the wanted one. */
  private BitSet codes(Expr expr, int wanted, RunSchema schema, ScopedName scope) {
    if (expr instanceof Expr.FieldOf read) {
      Field field = trace.fields().get(read.field());
      return wanted == 0 && field.size() < trace.messages().count()
          ? BitSet.valueOf(new long[] {1})
          : scanUntil(wanted, List.of(field), STRIPES, striped(field.size(), field::value));
    }
    int[] processes = schema.processes(expr.states().getFirst(), scope);
    Object column =
        switch (expr) {
          case Expr.VariableOf read -> trace.variables().get(read.variable());
          case Expr.MapEntry read -> trace.maps().get(read.map().map());
          default -> trace.labels();
        };
    return scanUntil(
        wanted,
        List.of(column, Arrays.stream(processes).boxed().toList()),
        processes.length,
        (part, into) -> scanProcess(column, processes[part], into));
  }

  private void scanProcess(Object column, int process, Scan into) {
    if (column instanceof Variable variable) {
      into.codes.set((int) variable.valueAt(process, 0));
      into.add(variable.first(process), variable.first(process + 1), variable::value);
      return;
    }
    into.codes.set(0); // of an absent key, or of state 0
    if (column instanceof MapVariable map) {
      into.add(map.first(process), map.first(process + 1), map::value);
    } else {
      Events events = trace.events();
      into.add(events.first(process), events.first(process + 1), trace.labels()::codeOf);
    }
  }

  /** Messages are numbered by sender, so the stripes are taken in an order that jumps about. */
  private static Parts striped(int size, IntToLongFunction values) {
    return (part, into) -> {
      long stripe = part * 631L % STRIPES;
      into.add((int) (size * stripe / STRIPES), (int) (size * (stripe + 1) / STRIPES), values);
    };
  }

  private synchronized BitSet scanUntil(int wanted, List<Object> key, int count, Parts parts) {
    if (scans.size() == MOST_SCANS) {
      scans.clear();
    }
    Scan scan = scans.computeIfAbsent(key, _ -> new Scan());
    while (!scan.codes.get(wanted) && scan.done < count) {
      parts.scan(scan.done++, scan);
    }
    return (BitSet) scan.codes.clone();
  }
}
