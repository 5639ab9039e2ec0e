package io.cutcheck.query.fit;

import io.cutcheck.trace.Field;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The ranges of a run's variables and fields, each found on first use. What is absent is 0. */
final class Ranges {
  private record Column(Range overall, Range[] byProcess) {}

  private final Trace trace;
  private final Map<Variable, Column> variables = new ConcurrentHashMap<>();
  private final Map<Field, Range> fields = new ConcurrentHashMap<>();

  Ranges(Trace trace) {
    this.trace = trace;
  }

  /** The variable's range in one process, or in all if that is {@link Binding#OPEN}. */
  Range ofVariable(String name, int process) {
    Variable variable = trace.variables().get(name);
    if (variable == null) {
      return Range.of(0);
    }
    Column column = variables.computeIfAbsent(variable, this::scan);
    return process == Binding.OPEN ? column.overall() : column.byProcess()[process];
  }

  /** The field's value in one message, or its range in all if that is {@link Binding#OPEN}. */
  Range ofField(String name, int message) {
    Field field = trace.fields().get(name);
    if (field == null) {
      return Range.of(0);
    }
    return message == Binding.OPEN
        ? fields.computeIfAbsent(field, this::scan)
        : Range.of(field.valueOf(message));
  }

  private Column scan(Variable variable) {
    Range[] byProcess = new Range[trace.processNames().size()];
    Range overall = Range.of(variable.valueAt(0, 0));
    for (int process = 0; process < byProcess.length; process++) {
      byProcess[process] = scan(variable, process);
      overall = overall.union(byProcess[process]);
    }
    return new Column(overall, byProcess);
  }

  private static Range scan(Variable variable, int process) {
    long low = variable.valueAt(process, 0);
    long high = low;
    for (int at = variable.first(process), end = variable.first(process + 1); at < end; at++) {
      low = Math.min(low, variable.value(at));
      high = Math.max(high, variable.value(at));
    }
    return new Range(low, high);
  }

  private Range scan(Field field) {
    long low = field.valueOf(0);
    long high = low;
    for (int entry = 0; entry < field.size(); entry++) {
      low = Math.min(low, field.value(entry));
      high = Math.max(high, field.value(entry));
    }
    Range set = new Range(low, high);
    return field.size() < trace.messages().count() ? set.union(Range.of(0)) : set;
  }
}
