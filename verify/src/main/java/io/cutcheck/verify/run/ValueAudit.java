package io.cutcheck.verify.run;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * The part of a {@link LogAudit} that is about variables, maps and fields. Each value in the logs
 * must be the trace's. For the converse, a cursor passes the trace's changes only in the states in
 * which the log has one, and must get to their end.
 */
final class ValueAudit {
  private final Trace trace;
  private final Run run;

  /** By variable or map, how many of the present process's changes have been passed. */
  private final Map<Object, Integer> passed = new IdentityHashMap<>();

  /** By map, the present process's entries as its log has them. */
  private final Map<String, Map<String, JsonNode>> entries = new HashMap<>();

  private final Map<String, Set<String>> keysSeen = new HashMap<>();
  private long fieldValues;
  private int process;

  ValueAudit(Trace trace, Run run) {
    this.trace = trace;
    this.run = run;
  }

  void startLog(int newProcess) {
    process = newProcess;
    passed.clear();
    entries.clear();
  }

  /** Of an {@code init} or a {@code set}. */
  boolean agreeOnState(JsonNode values, int state) {
    boolean agree = true;
    for (Map.Entry<String, JsonNode> entry : values.properties()) {
      JsonNode value = entry.getValue();
      agree &=
          value.isObject() || value.isNull()
              ? agreeOnPatch(entry.getKey(), value, state)
              : run.variable(entry.getKey()).filter(it -> agreeOn(it, value, state)).isPresent();
    }
    return agree;
  }

  boolean agreeOnFields(JsonNode data, int message) {
    fieldValues += data.size();
    boolean agree = true;
    for (Map.Entry<String, JsonNode> entry : data.properties()) {
      agree &=
          run.field(entry.getKey()) instanceof FieldValues field
              && field.isOn(message)
              && is(
                  entry.getValue(),
                  run.fieldType(entry.getKey()).orElseThrow(),
                  field.applyAsLong(message));
    }
    return agree;
  }

  private boolean agreeOn(Variable variable, JsonNode value, int state) {
    int next = variable.first(process) + passed.getOrDefault(variable, 0);
    if (next < variable.first(process + 1) && variable.state(next) == state) {
      passed.merge(variable, 1, Integer::sum);
    }
    return is(value, variable.type(), Run.valueAt(variable, process, state));
  }

  /** An object is applied as in RFC 7386, and a null empties the map. */
  private boolean agreeOnPatch(String name, JsonNode patch, int state) {
    Map<String, JsonNode> logged = entries.computeIfAbsent(name, _ -> new HashMap<>());
    List<String> touched = new ArrayList<>(patch.isNull() ? logged.keySet() : List.of());
    touched.forEach(logged::remove);
    for (Map.Entry<String, JsonNode> entry : patch.properties()) {
      touched.add(entry.getKey());
      logged.compute(entry.getKey(), (_, _) -> entry.getValue().isNull() ? null : entry.getValue());
    }
    MapChanges map = run.map(name).orElse(null);
    if (map == null) {
      return logged.isEmpty();
    }
    boolean agree = true;
    int change = map.first(process) + passed.getOrDefault(map, 0);
    for (; change < map.first(process + 1) && map.state(change) == state; change++) {
      passed.merge(map, 1, Integer::sum);
      agree &= map.lastChange(process, state, map.key(change)) == change;
      agree &= !map.isRemoval(change) || map.value(change) == 0;
      touched.add(map.keyText(map.key(change)));
    }
    agree &= logged.size() == (change == map.first(process) ? 0 : map.sizeAfter(change - 1));

    for (String text : touched) {
      int last = map.lastChange(process, state, map.keyOfCode(run.code(text)));
      JsonNode value = logged.get(text);
      agree &= (last != MapChanges.ABSENT && !map.isRemoval(last)) == (value != null);
      if (value != null) {
        agree = agree && is(value, map.type(), map.value(last));
        keysSeen.computeIfAbsent(name, _ -> new HashSet<>()).add(text);
      }
    }
    return agree;
  }

  private boolean is(JsonNode logged, ValueType type, long value) {
    return switch (type) {
      case STRING -> logged.isTextual() && run.code(logged.textValue()) == value;
      case BOOLEAN -> logged.isBoolean() && logged.asLong() == value;
      case INTEGER ->
          logged.isIntegralNumber() && logged.canConvertToLong() && logged.asLong() == value;
    };
  }

  /** Whether the trace has no change on the present process that its log lacks. */
  boolean isLogUsedUp() {
    return trace.variables().values().stream()
            .allMatch(it -> it.first(process) + passed.getOrDefault(it, 0) == it.first(process + 1))
        && trace.maps().keySet().stream()
            .map(name -> run.map(name).orElseThrow())
            .allMatch(
                it -> it.first(process) + passed.getOrDefault(it, 0) == it.first(process + 1));
  }

  /** Whether the trace has no field's value and no key that the logs lack. */
  boolean hasNothingMore() {
    return trace.fields().values().stream().mapToLong(Field::size).sum() == fieldValues
        && trace.maps().keySet().stream()
            .allMatch(
                name ->
                    hasJust(keysSeen.getOrDefault(name, Set.of()), run.map(name).orElseThrow()));
  }

  private boolean hasJust(Set<String> keys, MapChanges map) {
    boolean agree = keys.size() == map.keyCount();
    boolean allIntegers = true;
    for (String text : keys) {
      int key = map.keyOfCode(run.code(text));
      OptionalLong integer = TextTypes.integerOf(text);
      allIntegers &= integer.isPresent();
      agree &=
          map.keyCode(key) == run.code(text)
              && integer.stream()
                  .allMatch(it -> map.keyInteger(key) == it && map.keyOfInteger(it) == key);
    }
    return agree && map.hasIntegerKeys() == allIntegers;
  }
}
