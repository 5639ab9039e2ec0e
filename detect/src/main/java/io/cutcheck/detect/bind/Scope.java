package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.MemoryLimit;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** The names that the enclosing aggregates bind, and which of them an expression reads. */
final class Scope {
  /** A name, and the process or message that it stands for just now. */
  static final class Slot {
    final String name;
    final Set<Attribute> attributesRead = new LinkedHashSet<>();
    private int value;
    private boolean consulted;
    private int reads;

    private Slot(String name) {
      this.name = name;
    }

    void bind(int member) {
      value = member;
      consulted = false;
    }

    int value() {
      consulted = true;
      return value;
    }

    /** If not, all that was bound since {@link #bind} would be the same for any other member. */
    boolean wasConsulted() {
      return consulted;
    }
  }

  private static final int WORDS_PER_RESULT = 4;

  private final List<Slot> slots = new ArrayList<>();
  private final MemoryLimit memory;

  Scope(MemoryLimit memory) {
    this.memory = memory;
  }

  Slot enter(String name) {
    slots.add(new Slot(name));
    return slots.getLast();
  }

  void leave() {
    slots.removeLast();
  }

  Slot read(String name) {
    Slot slot =
        slots.reversed().stream().filter(s -> s.name.equals(name)).findFirst().orElseThrow();
    slot.reads++;
    return slot;
  }

  /**
   * Translates an expression. If it reads fewer names than are bound, and at most one, its results
   * are remembered: in an aggregate over pairs, what is about {@code p} alone is done once for it.
   */
  <T> Supplier<T> hoisted(Supplier<Supplier<T>> translation) {
    int[] before = slots.stream().mapToInt(slot -> slot.reads).toArray();
    Supplier<T> plain = translation.get();
    List<Slot> read = new ArrayList<>();
    for (int i = 0; i < before.length; i++) {
      if (slots.get(i).reads != before[i]) {
        read.add(slots.get(i));
      }
    }
    if (read.size() > 1 || read.size() == slots.size()) {
      return plain;
    }
    Slot key = read.isEmpty() ? new Slot("") : read.getFirst();
    boolean outermost = key == slots.getFirst(); // never comes back to a member that it has left
    Int2ObjectMap<T> results = new Int2ObjectOpenHashMap<>(1);
    return () -> {
      T result = results.get(key.value());
      if (result == null) {
        result = plain.get();
        if (outermost) {
          results.clear();
        } else {
          memory.keep(WORDS_PER_RESULT);
        }
        results.put(key.value, result);
      }
      return result;
    };
  }
}
