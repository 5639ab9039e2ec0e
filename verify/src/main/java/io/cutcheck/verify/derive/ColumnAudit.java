package io.cutcheck.verify.derive;

import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import io.cutcheck.verify.run.MapChanges;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Holds a run with added columns against the checker's own values for them. Whoever made that run
 * is not trusted: it must be the logged one, with just those columns and just those changes.
 */
record ColumnAudit(Run logged, Run extended) {
  private static final int NONE = -1;

  /** What is otherwise than in the logged run and these columns, if anything. */
  Optional<String> difference(List<ComputedColumn> columns) {
    Map<String, Object> variables = new HashMap<>(extended.trace().variables());
    Map<String, Object> maps = new HashMap<>(extended.trace().maps());
    for (ComputedColumn column : columns) {
      if (!(column.type.hasKeys() ? agreesOnMap(column) : agreesOnVariable(column))) {
        return Optional.of(column.name);
      }
      (column.type.hasKeys() ? maps : variables).remove(column.name);
    }
    Trace before = logged.trace();
    return variables.equals(before.variables()) && maps.equals(before.maps()) && keepsTheRest()
        ? Optional.empty()
        : Optional.of("what was logged");
  }

  private boolean keepsTheRest() {
    return sharedParts(logged.trace()).equals(sharedParts(extended.trace()))
        && IntStream.range(0, logged.trace().strings().size())
            .allMatch(code -> logged.text(code).equals(extended.text(code)));
  }

  private static List<Object> sharedParts(Trace trace) {
    return List.of(
        trace.processNames(),
        trace.events(),
        trace.messages(),
        trace.fields(),
        trace.labels(),
        trace.timestamps());
  }

  private boolean agreesOnVariable(ComputedColumn column) {
    return extended.variable(column.name).orElse(null) instanceof Variable variable
        && variable.type() == column.type.value()
        && agreesOnStates(column, variable::first, variable::state)
        && IntStream.range(0, column.size())
            .allMatch(
                change ->
                    inOwnCodes(variable.value(change), variable.type())
                        == column.values.getLong(change));
  }

  /** A map that never has a key is left out. */
  private boolean agreesOnMap(ComputedColumn column) {
    if (!(extended.map(column.name).orElse(null) instanceof MapChanges map)) {
      return column.size() == 0;
    }
    return column.size() > 0
        && map.type() == column.type.value()
        && map.hasIntegerKeys() == (column.type.key() == ValueType.INTEGER)
        && agreesOnStates(column, map::first, map::state)
        && agreesOnEntries(column, map);
  }

  private boolean agreesOnStates(
      ComputedColumn column, IntUnaryOperator first, IntUnaryOperator state) {
    int change = 0;
    for (int process = 0; process <= logged.processes(); process++) {
      if (first.applyAsInt(process) != change) {
        return false;
      }
      for (; change < column.size() && column.processes.getInt(change) == process; change++) {
        if (state.applyAsInt(change) != column.states.getInt(change)) {
          return false;
        }
      }
    }
    return true;
  }

  /** The changes of one event may stand in any order. Each of the map's keys must have some. */
  private boolean agreesOnEntries(ComputedColumn column, MapChanges map) {
    Long2IntMap waiting = new Long2IntOpenHashMap();
    waiting.defaultReturnValue(NONE);
    var changedKeys = new BitSet();
    for (int change = 0, listed = 0; change < column.size(); change++) {
      for (; listed < column.size() && isOfOneEvent(column, change, listed); listed++) {
        waiting.put(column.keys.getLong(listed), listed);
      }
      int key = map.key(change);
      int own =
          waiting.remove(
              map.hasIntegerKeys()
                  ? map.keyInteger(key)
                  : inOwnCodes(map.keyCode(key), ValueType.STRING));
      if (own == NONE
          || map.isRemoval(change) != column.removals.get(own)
          || inOwnCodes(map.value(change), map.type()) != column.values.getLong(own)
          || map.keyOfCode(map.keyCode(key)) != key) {
        return false;
      }
      changedKeys.set(key);
    }
    return changedKeys.cardinality() == map.keyCount();
  }

  private static boolean isOfOneEvent(ComputedColumn column, int one, int other) {
    return column.states.getInt(one) == column.states.getInt(other)
        && column.processes.getInt(one) == column.processes.getInt(other);
  }

  private long inOwnCodes(long value, ValueType type) {
    boolean isLogged = value >= 0 && value < logged.trace().strings().size();
    return type != ValueType.STRING || isLogged ? value : logged.code(extended.text(value));
  }
}
