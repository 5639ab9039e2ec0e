package io.cutcheck.verify.derive;

import io.cutcheck.query.UnsetType;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import io.cutcheck.verify.run.MapChanges;
import io.cutcheck.verify.run.Run;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Goes through one log after another, and keeps the values that have been asked for. */
final class LogReplay {
  final Run run;
  int process;
  int state;
  private final Map<String, UnsetType> unset;
  private final Map<String, ReplayedValue> byName = new HashMap<>();
  private final List<ReplayedValue> all = new ArrayList<>();

  /** Each applies what one logged variable does in the present state. */
  private final List<Runnable> logged = new ArrayList<>();

  LogReplay(Run run, Map<String, UnsetType> unset) {
    this.run = run;
    this.unset = unset;
  }

  ReplayedValue declare(String name, UnsetType type) {
    var value = new ReplayedValue(type.value() == ValueType.STRING, type.key() == ValueType.STRING);
    byName.put(name, value);
    all.add(value);
    return value;
  }

  boolean isAbsentText(String name) {
    return unset.containsKey(name) && unset.get(name).value() == ValueType.STRING;
  }

  ReplayedValue named(String name) {
    if (byName.containsKey(name)) {
      return byName.get(name);
    }
    int[] next = {0};
    if (run.variable(name).orElse(null) instanceof Variable variable) {
      ReplayedValue value = declare(name, UnsetType.plain(variable.type()));
      logged.add(
          () -> {
            while (next[0] < variable.first(process + 1) && variable.state(next[0]) == state) {
              value.after = variable.value(next[0]++);
            }
          });
    } else if (run.map(name).orElse(null) instanceof MapChanges map) {
      ReplayedValue value =
          declare(
              name,
              new UnsetType(
                  map.type(), map.hasIntegerKeys() ? ValueType.INTEGER : ValueType.STRING));
      logged.add(
          () -> {
            for (; next[0] < map.first(process + 1) && map.state(next[0]) == state; next[0]++) {
              int key = map.key(next[0]);
              value.change(
                  value.hasTextKeys ? map.keyCode(key) : map.keyInteger(key),
                  map.value(next[0]),
                  map.isRemoval(next[0]));
            }
          });
    } else {
      declare(name, unset.getOrDefault(name, UnsetType.plain(ValueType.INTEGER)));
    }
    return byName.get(name);
  }

  /** Calls one action in each state 0, and the other after each event. */
  void run(Runnable atStart, Runnable atEvent) {
    for (process = 0; process < run.processes(); process++) {
      all.forEach(value -> value.reset(0));
      for (state = 0; state <= run.length(process); state++) {
        for (int at = 0; at < logged.size(); at++) {
          logged.get(at).run();
        }
        (state == 0 ? atStart : atEvent).run();
        for (int at = 0; at < all.size(); at++) {
          all.get(at).moveOn();
        }
      }
    }
  }

  int event() {
    return run.first(process) + state - 1;
  }
}
