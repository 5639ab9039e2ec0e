package io.cutcheck.verify.graph;

import io.cutcheck.query.Tabular;
import io.cutcheck.verify.history.Invocation;
import io.cutcheck.verify.history.Semantics;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/**
 * Lets the operations take effect in a proof's order, key by key, and gives them levels. Neighbours
 * that leave the state as it is share one, since they could come in any order.
 */
final class OrderReplay {
  private static final int STEPS_PER_OPERATION = 10;

  /** The keys whose order has each answered operation, and works. */
  final BitSet explained = new BitSet();

  private final Invocations history;
  private final CheckScope scope;
  private final LevelList calls = new LevelList();
  private final LevelList answers = new LevelList();
  private int level;

  private static final class LevelList {
    final IntArrayList events = new IntArrayList();
    final IntArrayList keys = new IntArrayList();
    final IntArrayList levels = new IntArrayList();

    void add(int event, int key, int level) {
      if (event >= 0) {
        events.add(event);
        keys.add(key);
        levels.add(level);
      }
    }

    Inversions.Levelled of(BitSet counted) {
      LevelList kept = new LevelList();
      for (int at = 0; at < events.size(); at++) {
        if (counted.get(keys.getInt(at))) {
          kept.add(events.getInt(at), keys.getInt(at), levels.getInt(at));
        }
      }
      return new Inversions.Levelled(
          kept.events.toIntArray(), kept.keys.toIntArray(), kept.levels.toIntArray());
    }
  }

  /** The order may be nonsense. */
  OrderReplay(Tabular.NotLinearizable form, Invocations history, int[] order, CheckScope scope) {
    this.history = history;
    this.scope = scope;
    scope.meter().charge((long) STEPS_PER_OPERATION * (order.length + history.all.size()));
    BitSet seen = new BitSet();
    Chains ofKey = new Chains(history.byKey.size(), order.length);
    for (int at = order.length - 1; at >= 0; at--) {
      if (order[at] >= 0 && order[at] < history.all.size() && !seen.get(order[at])) {
        seen.set(order[at]);
        ofKey.add(history.all.get(order[at]).key(), at);
      }
    }
    history.otherKeys.stream()
        .forEach(
            key ->
                explained.set(
                    key,
                    works(
                        key,
                        Semantics.of(form, history.byKey.get(key), scope.run(), scope.meter()),
                        order,
                        ofKey)));
  }

  private boolean works(int key, Semantics semantics, int[] order, Chains ofKey) {
    long lacking = history.byKey.get(key).stream().filter(Invocation::isAnswered).count();
    Object state = semantics.initial();
    level++;
    for (int at = ofKey.first(key); at != Chains.END; at = ofKey.after(at)) {
      Invocation operation = history.all.get(order[at]);
      Object next = semantics.apply(operation, state);
      if (next == null) {
        return false;
      }
      int change = next.equals(state) ? 0 : 1;
      calls.add(operation.call(), key, level + change);
      answers.add(operation.answer(), key, level + change);
      level += 2 * change;
      lacking -= operation.isAnswered() ? 1 : 0;
      state = next;
    }
    return lacking == 0;
  }

  /** Those of the keys that are {@link #explained}. */
  Inversions inversions() {
    return new Inversions(calls.of(explained), answers.of(explained), history.byKey.size(), scope);
  }
}
