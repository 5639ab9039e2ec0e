package io.cutcheck.view.diagram;

import io.cutcheck.check.ValueHistory;
import io.cutcheck.query.Json;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A value that can be drawn along a lane: a variable, one key of a map, or a map's length.
 *
 * @param isOn whether a process ever has it
 */
record VariableTrack(String name, IntPredicate isOn, IntFunction<ValueHistory> histories) {
  /** The track for {@code term}, {@code txn[17]} or {@code len(txn)}, if the run has that. */
  static Optional<VariableTrack> named(Trace trace, String name) {
    if (trace.variables().get(name) instanceof Variable variable) {
      return Optional.of(of(trace, name, variable));
    }
    if (name.startsWith("len(") && name.endsWith(")")) {
      return Optional.ofNullable(trace.maps().get(name.substring(4, name.length() - 1)))
          .map(
              map ->
                  new VariableTrack(
                      name,
                      isOn(map.sizes()),
                      process -> ValueHistory.ofSize(trace, process, map.name())));
    }
    int bracket = name.indexOf('[');
    if (bracket > 0
        && name.endsWith("]")
        && trace.maps().get(name.substring(0, bracket)) instanceof MapVariable map) {
      String text = unquoted(name.substring(bracket + 1, name.length() - 1));
      int key = map.keyOfCode(trace.strings().codeOf(text));
      return key == MapVariable.ABSENT ? Optional.empty() : Optional.of(ofKey(trace, map, key));
    }
    return Optional.empty();
  }

  static VariableTrack of(Trace trace, String name, Variable variable) {
    return new VariableTrack(
        name, isOn(variable), process -> ValueHistory.ofVariable(trace, process, name));
  }

  private static IntPredicate isOn(Variable variable) {
    return process -> variable.first(process) < variable.first(process + 1);
  }

  static VariableTrack ofKey(Trace trace, MapVariable map, int key) {
    String text = map.hasIntegerKeys() ? map.keyText(key) : Json.quote(map.keyText(key));
    return new VariableTrack(
        map.name() + "[" + text + "]",
        process ->
            IntStream.range(map.firstOfKey(key), map.firstOfKey(key + 1))
                .anyMatch(slot -> map.process(map.changeAt(slot)) == process),
        process -> ValueHistory.ofEntry(trace, process, map.name(), map.keyText(key)));
  }

  static String unquoted(String text) {
    return text.strip().replaceFirst("^([\"'])(.*)\\1$", "$2");
  }

  String valueAt(int process, int state) {
    return histories.apply(process).valueAt(state);
  }
}
