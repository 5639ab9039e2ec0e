package io.cutcheck.log;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** A process's variables as its log has them, and the changes that are not written yet. */
final class LoggedState {
  private final Map<String, Object> scalars = new HashMap<>();
  private final Map<String, Map<String, Object>> maps = new HashMap<>();
  private Map<String, Object> changes = new LinkedHashMap<>();
  private final Map<String, Map<String, Object>> patches = new LinkedHashMap<>();

  void set(String variable, Object value) {
    if (value instanceof Map) {
      Map<?, ?> entries = (Map<?, ?>) value;
      for (String key : List.copyOf(map(variable).keySet())) {
        if (!entries.containsKey(key)) {
          put(variable, key, null);
        }
      }
      entries.forEach((key, entry) -> put(variable, (String) key, entry));
      return;
    }
    Object old = scalars.put(variable, value);
    if (maps.containsKey(variable) || old != null && old.getClass() != value.getClass()) {
      throw typeConflict(variable, value);
    }
    if (!value.equals(old)) {
      changes.put(variable, value);
    }
  }

  void add(String variable, long amount) {
    Object old = scalars.getOrDefault(variable, 0L);
    if (!(old instanceof Long)) {
      throw typeConflict(variable, amount);
    }
    set(variable, Math.addExact((Long) old, amount));
  }

  /** A null value removes the key. */
  void put(String variable, String key, Object value) {
    Map<String, Object> map = map(variable);
    if (!Objects.equals(value, value == null ? map.remove(key) : map.put(key, value))) {
      patches.computeIfAbsent(variable, unused -> new LinkedHashMap<>()).put(key, value);
    }
  }

  void reset(Map<String, Object> initial, Set<String> kept) {
    Map<String, Object> values = new LinkedHashMap<>();
    scalars.forEach((variable, value) -> values.put(variable, zeroLike(value)));
    maps.keySet().forEach(variable -> values.put(variable, Map.of()));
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

  /** Returns what has changed since the last call, in the form of a line's {@code set}. */
  Map<String, Object> takeChanges() {
    Map<String, Object> taken = changes;
    taken.putAll(patches);
    changes = new LinkedHashMap<>();
    patches.clear();
    return taken;
  }

  /** A new map is written even if it is empty, since that is what makes the name a map. */
  private Map<String, Object> map(String variable) {
    if (!maps.containsKey(variable)) {
      if (scalars.containsKey(variable)) {
        throw typeConflict(variable, "a map");
      }
      maps.put(variable, new HashMap<>());
      patches.put(variable, new LinkedHashMap<>());
    }
    return maps.get(variable);
  }

  private static Object zeroLike(Object value) {
    if (value instanceof Long) {
      return 0L;
    }
    return value instanceof Boolean ? (Object) false : "";
  }

  private static IllegalArgumentException typeConflict(String variable, Object value) {
    return new IllegalArgumentException(variable + " had another type, so it can't be " + value);
  }
}
