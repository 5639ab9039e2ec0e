package io.cutcheck.verify.history;

import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/** The operations of a key that have been called and not answered, by their numbers. */
final class OpenOperations {
  /** Those that will be. */
  final IntList awaited = new IntArrayList();

  /** Of the others, one for each kind, and how many there are of it. */
  final Int2IntMap spare = new Int2IntLinkedOpenHashMap();

  /** For some of both, the awaited ones whose answers are before their calls. */
  final Int2ObjectMap<IntList> earlier = new Int2ObjectOpenHashMap<>();

  /** It may have nothing in {@link #earlier}. */
  OpenOperations copy() {
    OpenOperations copy = new OpenOperations();
    copy.awaited.addAll(awaited);
    copy.spare.putAll(spare);
    return copy;
  }

  void answer(int operation) {
    awaited.rem(operation);
    earlier.remove(operation);
    earlier.values().forEach(it -> it.rem(operation));
    earlier.values().removeIf(IntList::isEmpty);
  }
}
