package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.MemoryLimit;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** The names that the enclosing aggregates bind, and which of them an expression reads. */
final class BindingScope {
  /** A name, and the state, message or key that it stands for just now. */
  static final class Slot {
    final String name;
    final Domain domain;

    /** Unless it {@link #isReadWhole}, messages that agree on these are alike to the query. */
    final Set<MessageAttribute> attributesRead = new LinkedHashSet<>();

    /** For a key: the maps that are read at it, each with the key's numbers there. */
    final Map<EntryFinder, int[]> mapsRead = new LinkedHashMap<>();

    private boolean readWhole;
    private int value;
    private BoundState state;
    private int nextChange;
    private long bindings;

    private int reads;

    private Slot(String name, Domain domain) {
      this.name = name;
      this.domain = domain;
    }

    /** Lets the name stand for a message or a key. */
    void bind(int member) {
      value = member;
      bindings++;
    }

    /** Lets the name stand for a state. The number tells it from the domain's other members. */
    void bind(BoundState member, int number) {
      bind(number);
      state = member;
      nextChange = readWhole ? member.number() + 1 : Integer.MAX_VALUE;
    }

    /** Notes that something which was read through this name may differ from that state on. */
    void changesAt(int number) {
      nextChange = Math.min(nextChange, number);
    }

    /** All that was bound since {@link #bind} would be the same for each state before this one. */
    int nextChange() {
      return nextChange;
    }

    BoundState state() {

      return state;
    }

    boolean isReadWhole() {
      return readWhole;
    }

    boolean isCurrentState() {
      return domain instanceof Domain.Processes;
    }

    /** Whether it may stand for too many members to remember a result for each. */
    private boolean hasManyMembers() {
      return !isCurrentState()
          && !(domain instanceof Domain.MessageSet set
              && set.stage() == Expr.MessageStage.IN_FLIGHT);
    }

    int value() {

      return value;
    }
  }

  /** Remembers a result until its name is bound again. */
  private static final class LatestResult<T> implements Supplier<T> {
    private final Slot key;
    private final Supplier<T> plain;
    private long binding = -1;
    private T result;

    LatestResult(Slot key, Supplier<T> plain) {
      this.key = key;
      this.plain = plain;
    }

    @Override
    public T get() {

      if (binding != key.bindings) {
        result = plain.get();
        binding = key.bindings;
      }
      return result;
    }
  }

  private static final int WORDS_PER_RESULT = 4;

  private final List<Slot> slots = new ArrayList<>();
  private final MemoryLimit memory;

  BindingScope(MemoryLimit memory) {
    this.memory = memory;
  }

  /** For what reads no name: works it out once. */
  static <T> Supplier<T> remembered(Supplier<T> plain) {
    return new LatestResult<>(new Slot("", null), plain);
  }

  /** Puts the domain's one name in scope. */
  Slot enter(Domain domain) {
    slots.add(new Slot(domain.names().getFirst(), domain));
    return slots.getLast();
  }

  void leave() {
    slots.removeLast();
  }

  boolean isEmpty() {
    return slots.isEmpty();
  }

  Slot find(String name) {
    return slots.reversed().stream().filter(s -> s.name.equals(name)).findFirst().orElseThrow();
  }

  /** The caller adds what it reads to the slot's attributes, or says when it changes. */
  Slot read(String name) {
    Slot slot = find(name);
    slot.reads++;
    return slot;
  }

  /** For a read that may tell any two members apart. */
  Slot readWhole(String name) {
    Slot slot = read(name);
    slot.readWhole = true;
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
    if (read.isEmpty()) {
      return remembered(plain);
    }
    Slot key = read.getFirst();
    boolean many = key.hasManyMembers();
    if (many && key == slots.getLast()) {
      return plain;
    }
    // The outermost name never comes back to a member that it has left.
    if (many || key == slots.getFirst()) {
      return new LatestResult<>(key, plain);
    }
    Int2ObjectMap<T> results = new Int2ObjectOpenHashMap<>(1);
    return () -> {
      T result = results.get(key.value());
      if (result == null) {
        result = plain.get();
        memory.keep(WORDS_PER_RESULT);
        results.put(key.value, result);
      }
      return result;
    };
  }
}
