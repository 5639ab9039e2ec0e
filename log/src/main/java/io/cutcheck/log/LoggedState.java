package io.cutcheck.log;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** A process's variables as its log has them, and the changes that are not written yet. */
final class LoggedState {
  private static final class Variable {
    final String name;

    /** Just one of these two is null. */
    Object scalar;

    Map<String, Object> entries;

    /** The value or the patch that is to be written, if any. */
    Object change;

    Map<String, Object> patch;

    Variable(String name) {
      this.name = name;
    }
  }

  private final Map<String, Variable> variables = new HashMap<>();
  private final List<Variable> changed = new ArrayList<>();

  void set(String name, Object value) {
    if (LogValues.isMap(value)) {
      Map<?, ?> entries = (Map<?, ?>) value;
      for (String key : List.copyOf(map(name).entries.keySet())) {
        if (!entries.containsKey(key)) {
          put(name, key, null);
        }
      }
      entries.forEach((key, entry) -> put(name, (String) key, entry));
      return;
    }
    Variable variable = variables.computeIfAbsent(name, Variable::new);
    Object old = variable.scalar;
    if (variable.entries != null || old != null && old.getClass() != value.getClass()) {
      throw typeConflict(name, value);
    }
    if (!value.equals(old)) {
      variable.scalar = value;
      change(variable, value);
    }
  }

  void add(String name, long amount) {
    Variable variable = variables.get(name);
    Object old = variable == null ? (Object) 0L : variable.scalar;
    if (!(old instanceof Long)) {
      throw typeConflict(name, amount);
    }
    set(name, Math.addExact((Long) old, amount));
  }

  /** A null value removes the key. */
  void put(String name, String key, Object value) {
    Variable map = map(name);
    Object old = value == null ? map.entries.remove(key) : map.entries.put(key, value);
    if (!Objects.equals(value, old)) {
      patchOf(map).put(key, value);
    }
  }

  void reset(Map<String, Object> initial, Set<String> kept) {
    Map<String, Object> values = new LinkedHashMap<>();
    variables.forEach((name, variable) -> values.put(name, zeroLike(variable.scalar)));
    values.putAll(initial);
    values.keySet().removeAll(kept);
    values.forEach(this::set);
  }

  /** Applies the {@code init} or {@code set} of a line that is in the log already. */
  void replay(Map<?, ?> written) {
    written.forEach(
        (variable, value) -> {
          if (value instanceof Map) {
            map((String) variable);
            ((Map<?, ?>) value)
                .forEach((key, entry) -> put((String) variable, (String) key, entry));
          } else {
            set((String) variable, value);
          }
        });
    takeChanges();
  }

  /** Returns what has changed since the last call: each name, and then its value or patch. */
  Object[] takeChanges() {
    Object[] taken = new Object[2 * changed.size()];
    for (int i = 0; i < changed.size(); i++) {
      Variable variable = changed.get(i);
      taken[2 * i] = variable.name;
      taken[2 * i + 1] = variable.change;
      variable.change = null;
      variable.patch = null;
    }
    changed.clear();
    return taken;
  }

  private void change(Variable variable, Object change) {
    if (variable.change == null) {
      changed.add(variable);
    }
    variable.change = change;
  }

  private Map<String, Object> patchOf(Variable map) {
    if (map.patch == null) {
      map.patch = new LinkedHashMap<>(2);
      change(map, map.patch);
    }
    return map.patch;
  }

  /** A new map is written even if it is empty, since that is what makes the name a map. */
  private Variable map(String name) {
    Variable variable = variables.computeIfAbsent(name, Variable::new);
    if (variable.scalar != null) {
      throw typeConflict(name, "a map");
    }
    if (variable.entries == null) {
      variable.entries = new HashMap<>();
      patchOf(variable);
    }
    return variable;
  }

  private static Object zeroLike(Object scalar) {
    if (scalar == null) {
      return Map.of();
    }
    if (scalar instanceof Long) {
      return 0L;
    }
    return scalar instanceof Boolean ? (Object) false : "";
  }

  private static IllegalArgumentException typeConflict(String variable, Object value) {
    return new IllegalArgumentException(variable + " had another type, so it can't be " + value);
  }
}
