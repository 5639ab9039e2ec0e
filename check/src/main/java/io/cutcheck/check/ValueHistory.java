package io.cutcheck.check;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Json;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * One thing that a query can read of one process, through all that process's states.
 *
 * @param name the variable's or map's name, or that of a built-in function
 * @param form as in {@code term}, {@code txn[17]}, {@code len(txn)} or {@code ts}
 * @param values spells its value in a state as a query would
 * @param changes gives the number of the last event up to a state that changes it, or 0
 */
public record ValueHistory(
    int process, String name, String form, IntFunction<String> values, IntUnaryOperator changes) {
  private static final Pattern INTEGER = Pattern.compile("-?[0-9]{1,19}");

  public static ValueHistory ofVariable(Trace trace, int process, String name) {
    return of(trace, process, name, name, trace.variables().get(name));
  }

  public static ValueHistory ofSize(Trace trace, int process, String name) {
    MapVariable map = trace.maps().get(name);
    return of(trace, process, name, "len(" + name + ")", map == null ? null : map.sizes());
  }

  private static ValueHistory of(
      Trace trace, int process, String name, String form, Variable variable) {
    return variable == null
        ? new ValueHistory(process, name, form, _ -> "unset", _ -> 0)
        : new ValueHistory(
            process,
            name,
            form,
            state -> Reason.spell(trace, variable.valueAt(process, state), variable.type()),
            state -> lastChange(variable, process, state));
  }

  private static int lastChange(Variable variable, int process, int state) {
    int last = variable.assignmentIn(process, state);
    return last < 0 || last == variable.first(process) && variable.value(last) == 0
        ? 0
        : variable.state(last);
  }

  public static ValueHistory ofEntry(Trace trace, int process, String name, String text) {
    MapVariable map = trace.maps().get(name);
    String form = name + "[" + spellKey(map, text) + "]";
    if (map == null) {
      return new ValueHistory(process, name, form, _ -> "absent", _ -> 0);
    }
    int key = map.keyOfCode(trace.strings().codeOf(text));
    return new ValueHistory(
        process,
        name,
        form,
        state ->
            map.contains(process, state, key)
                ? Reason.spell(trace, map.valueAt(process, state, key), map.type())
                : "absent",
        state -> {
          int change = map.changeIn(process, state, key);
          return change < 0 ? 0 : map.state(change);
        });
  }

  static String spellKey(MapVariable map, String text) {
    return map != null && map.hasIntegerKeys() && INTEGER.matcher(text).matches()
        ? text
        : Json.quote(Reason.shorten(text));
  }

  static ValueHistory ofProperty(Trace trace, int process, Expr.Property property) {
    IntFunction<String> values =
        state ->
            switch (property) {
              case SEQ -> Integer.toString(state);
              case TS -> Long.toString(trace.timestamps().floorAt(process, state));
              case STAMPED -> Boolean.toString(trace.timestamps().stampedAt(process, state) != 0);
              case LABEL ->
                  Reason.spell(trace, trace.labels().codeAt(process, state), ValueType.STRING);
            };
    String name = property.name().toLowerCase(Locale.ROOT);
    return new ValueHistory(process, name, name, values, state -> state);
  }

  public String valueAt(int state) {
    return values.apply(state);
  }

  public int since(int state) {
    return changes.applyAsInt(state);
  }

  /** The numbers of the events that change it between two states, the latest first. */
  public IntStream changesBetween(int earlier, int later) {
    return IntStream.iterate(since(later), number -> number > earlier, number -> since(number - 1));
  }
}
