package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.interval.KeyHistory;
import io.cutcheck.detect.join.interval.NameCursor;
import io.cutcheck.detect.join.interval.ScalarNode;
import io.cutcheck.detect.join.interval.StateRange;
import io.cutcheck.trace.MapVariable;
import java.util.Arrays;
import java.util.BitSet;

/** The stages that bind a name to keys of a map. */
final class KeyScans {
  private static final int KEY_COST = 4;

  private KeyScans() {}

  static Stage everyKey(ScalarCompiler scope, BoundName name, Stage next) {
    NameCursor cursor = scope.cursorOf(name);
    return () -> {
      for (int key = 0; key < name.map().keyCount(); key++) {
        scope.context().steps().charge(KEY_COST);
        cursor.moveTo(key);
        if (next.run()) {
          return true;
        }
      }
      return false;
    };
  }

  /** An earlier stage evaluates the value. */
  static Stage equalKey(
      ScalarCompiler scope, AccessPath.EqualKey path, ScalarNode value, Stage next) {
    NameCursor cursor = scope.cursorOf(path.name());
    KeyHistory lookup = new KeyHistory(path.name().map(), path.isText());
    return () -> {
      cursor.moveTo(lookup.keyOf(value.min()));
      return cursor.member() >= 0 && next.run();
    };
  }

  /** Each key that the process has set by the last state of its range, once. */
  static Stage keysOfState(ScalarCompiler scope, AccessPath.KeysOfState path, Stage next) {
    NameCursor cursor = scope.cursorOf(path.name());
    MapVariable map = path.name().map();
    StateRange state = scope.range(path.state());
    BitSet firstChanges = firstChanges(map, scope.context());
    return () -> {
      state.load();
      int end = map.first(state.process() + 1);
      int last = state.to();
      for (int change = firstChanges.nextSetBit(map.first(state.process()));
          change >= 0 && change < end && map.state(change) <= last;
          change = firstChanges.nextSetBit(change + 1)) {
        scope.context().steps().charge(KEY_COST);
        cursor.moveTo(map.key(change));
        if (next.run()) {
          return true;
        }
      }
      return false;
    };
  }

  /** The changes by which a process first sets a key. */
  private static BitSet firstChanges(MapVariable map, JoinContext context) {
    BitSet first = new BitSet(map.changeCount());
    int[] lastSetter = new int[map.keyCount()];
    Arrays.fill(lastSetter, -1);
    for (int process = 0; process < context.trace().processNames().size(); process++) {
      for (int change = map.first(process); change < map.first(process + 1); change++) {
        first.set(change, lastSetter[map.key(change)] != process);
        lastSetter[map.key(change)] = process;
      }
    }
    context.steps().charge(map.changeCount());
    return first;
  }
}
