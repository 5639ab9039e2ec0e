package io.cutcheck.query.fit;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Envelope;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * The strings that a variable, map, field, label or name ever has in one run. A column is scanned
 * only until the wanted string shows, or once in full if those scans grow long.
 */
final class OccurringStrings {
  private static final int MOST_SAMPLES = 1000;

  /** What is read, and on which processes. Labels have no name. */
  private record StringSource(Class<?> kind, Optional<String> name, IntList processes) {}

  private final RunSchema schema;
  private final Trace trace;
  private final Map<StringSource, Long> scanned = new HashMap<>();
  private final Map<StringSource, BitSet> codes = new HashMap<>();
  private BitSet destinations;

  OccurringStrings(RunSchema schema, Trace trace) {
    this.schema = schema;
    this.trace = trace;
  }

  /** Whether it ever has the value. What the run lacks, as its suite allows, could have any. */
  boolean mayBe(Expr expr, String value, ScopedName scope) {
    return switch (expr) {
      case Expr.Conditional choice ->
          mayBe(choice.then(), value, scope) || mayBe(choice.otherwise(), value, scope);
      case Expr.StringLiteral literal -> literal.value().equals(value);
      case Expr.NameOf name ->
          Arrays.binarySearch(schema.processes(name.state(), scope), trace.processNamed(value))
              >= 0;
      case Expr.EnvelopeOf read -> isEndOfAMessage(read.part(), trace.processNamed(value));
      case Expr.KeyName key -> hasKey(trace.maps().get(scope.find(key.name()).map()), value);
      default -> {
        int wanted = trace.strings().codeOf(value);
        yield schema.isAbsent(expr) || wanted >= 0 && hasCode(expr, scope, wanted);
      }
    };
  }

  /** Whether the map ever has the key. One that the run lacks could have any. */
  boolean hasKey(MapVariable map, String key) {
    int code = trace.strings().codeOf(key);
    return map == null || (code >= 0 && map.keyOfCode(code) != MapVariable.ABSENT);
  }

  /** Some of the values that it does have, to suggest one. */
  List<String> sample(Expr expr, ScopedName scope) {
    return switch (expr) {
      case Expr.VariableOf _, Expr.FieldOf _, Expr.MapEntry _, Expr.StateProperty _ ->
          codesOf(expr, scope).stream().limit(MOST_SAMPLES).mapToObj(trace.strings()::get).toList();
      default -> List.of();
    };
  }

  private boolean hasCode(Expr read, ScopedName scope, int wanted) {
    StringSource source = sourceOf(read, scope);
    if (codes.containsKey(source) || scanned.getOrDefault(source, 0L) > trace.events().count()) {
      return codesOf(read, scope).get(wanted);
    }
    long[] seen = {0};
    boolean found = anyCode(read, scope, code -> ++seen[0] > 0 && code == wanted);
    scanned.merge(source, seen[0], Long::sum);
    return found;
  }

  private BitSet codesOf(Expr read, ScopedName scope) {
    return codes.computeIfAbsent(
        sourceOf(read, scope),
        _ -> {
          var all = new BitSet();
          anyCode(
              read,
              scope,
              code -> {
                all.set((int) code);
                return false;
              });
          return all;
        });
  }

  private StringSource sourceOf(Expr read, ScopedName scope) {
    return read instanceof Expr.FieldOf it
        ? new StringSource(read.getClass(), Optional.of(it.field()), IntList.of())
        : new StringSource(
            read.getClass(),
            read.column(),
            IntList.of(schema.processes(read.states().getFirst(), scope)));
  }

  private boolean isEndOfAMessage(Envelope end, int process) {
    Messages messages = trace.messages();
    return process >= 0
        && (end == Envelope.SRC
            ? messages.firstSent(trace.events().first(process))
                < messages.firstSent(trace.events().first(process + 1))
            : destinations().get(process));
  }

  private BitSet destinations() {
    if (destinations == null) {
      destinations = new BitSet();
      for (int message = 0; message < trace.messages().count(); message++) {
        destinations.set(trace.messages().destination(message));
      }
    }
    return destinations;
  }

  private boolean anyCode(Expr read, ScopedName scope, LongPredicate test) {
    if (read instanceof Expr.FieldOf it) {
      Field field = trace.fields().get(it.field());
      return field.size() < trace.messages().count() && test.test(0)
          || any(0, field.size(), field::value, test);
    }
    return IntStream.of(schema.processes(read.states().getFirst(), scope))
        .anyMatch(process -> anyCodeOf(process, read, test));
  }

  /** An absent key, and the label of state 0, have the code 0. */
  private boolean anyCodeOf(int process, Expr read, LongPredicate test) {
    if (read instanceof Expr.VariableOf it) {
      Variable variable = trace.variables().get(it.variable());
      return test.test(variable.valueAt(process, 0))
          || any(variable.first(process), variable.first(process + 1), variable::value, test);
    } else if (read instanceof Expr.MapEntry it) {
      MapVariable map = trace.maps().get(it.map().map());
      return test.test(0) || any(map.first(process), map.first(process + 1), map::value, test);
    }
    int end = trace.events().first(process + 1);
    return test.test(0) || any(trace.events().first(process), end, trace.labels()::codeOf, test);
  }

  private static boolean any(int from, int to, IntToLongFunction codes, LongPredicate test) {
    return GuardSolver.anyScattered(to - from, at -> test.test(codes.applyAsLong(from + at)));
  }
}
