package io.cutcheck.query.fit;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The strings that a variable, a field or a process's name ever has, in one query's scopes. */
final class StringValues {
  private static final int EARLY_MESSAGES = 4096;

  private final Names names;
  private final Trace trace;

  /** A query may compare one column with many literals; it is scanned once. */
  private final Map<List<Object>, BitSet> scanned = new HashMap<>();

  private final BitSet destinations = new BitSet();
  private int messagesSeen;

  StringValues(Names names) {
    this.names = names;
    this.trace = names.trace();
  }

  /** Whether it ever has the value. What the run lacks, as its suite allows, could have any. */
  boolean mayBe(Expr expr, String value, Binding scope) {
    return switch (expr) {
      case Expr.Conditional choice ->
          mayBe(choice.then(), value, scope) || mayBe(choice.otherwise(), value, scope);
      case Expr.StringLiteral literal -> literal.value().equals(value);
      case Expr.NameOf name ->
          Arrays.binarySearch(processes(name.state(), scope), trace.processNamed(value)) >= 0;
      case Expr.EnvelopeOf read -> isEndOfAMessage(read.part(), trace.processNamed(value));
      default -> {
        int code = trace.strings().codeOf(value);
        yield names.readsAbsent(expr)
            || (code >= 0 && (isEarly(expr, code) || codes(expr, scope).get(code)));
      }
    };
  }

  /** Some of the values that it does have, to suggest one. */
  List<String> sample(Expr expr, Binding scope) {
    return expr instanceof Expr.VariableOf || expr instanceof Expr.FieldOf
        ? codes(expr, scope).stream().limit(1000).mapToObj(trace.strings()::get).toList()
        : List.of();
  }

  /** A common value of a field shows long before all messages have been scanned. */
  private boolean isEarly(Expr expr, int code) {
    if (expr instanceof Expr.FieldOf read) {
      Field field = trace.fields().get(read.field());
      for (int entry = 0; entry < Math.min(field.size(), EARLY_MESSAGES); entry++) {
        if (field.value(entry) == code) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isEndOfAMessage(Expr.Envelope end, int process) {
    if (process < 0) {
      return false;
    }
    Messages messages = trace.messages();
    if (end == Expr.Envelope.SRC) {
      return messages.firstSent(trace.events().first(process))
          < messages.firstSent(trace.events().first(process + 1));
    }
    while (!destinations.get(process) && messagesSeen < messages.count()) {
      destinations.set(messages.destination(messagesSeen++));
    }
    return destinations.get(process);
  }

  private BitSet codes(Expr expr, Binding scope) {
    if (expr instanceof Expr.VariableOf read) {
      Variable variable = trace.variables().get(read.variable());
      int[] processes = processes(read.state(), scope);
      Object group = processes.length == 1 ? processes[0] : processes;
      return scanned.computeIfAbsent(List.of(variable, group), _ -> scan(variable, processes));
    }
    Field field = trace.fields().get(((Expr.FieldOf) expr).field());
    return scanned.computeIfAbsent(List.of(field), _ -> scan(field));
  }

  private static BitSet scan(Variable variable, int[] processes) {
    BitSet codes = new BitSet();
    for (int process : processes) {
      codes.set((int) variable.valueAt(process, 0));
      for (int at = variable.first(process); at < variable.first(process + 1); at++) {
        codes.set((int) variable.value(at));
      }
    }
    return codes;
  }

  private BitSet scan(Field field) {
    BitSet codes = new BitSet();
    codes.set(0, field.size() < trace.messages().count());
    for (int entry = 0; entry < field.size(); entry++) {
      codes.set((int) field.value(entry));
    }
    return codes;
  }

  private int[] processes(StateRef reference, Binding scope) {
    return reference instanceof StateRef.Bound(String name)
        ? names.processes(scope.find(name).domain)
        : new int[] {Binding.process(reference, scope, trace)};
  }
}
