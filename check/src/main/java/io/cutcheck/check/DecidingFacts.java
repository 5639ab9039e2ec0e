package io.cutcheck.check;

import io.cutcheck.check.Reason.Place;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Json;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import io.cutcheck.verify.witness.CutEvaluator.BoundMember;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/** The states, keys and messages that decide a predicate at a cut, with their values and places. */
final class DecidingFacts {
  private static final int MOST_VALUES = 16;
  private static final int MOST_MESSAGES = 8;
  private static final int MOST_BINDINGS = 12;

  /** A process after so many events. {@code current} says that the query reads it at the cut. */
  record ProcessState(int process, int number, boolean current) {
    ProcessState previous() {
      return new ProcessState(process, Math.max(0, number - 1), false);
    }
  }

  /**
   * A value that was read in a state.
   *
   * @param name the variable's or map's name, or that of a built-in function
   * @param since the number of the event that gave it this value
   */
  record StateRead(ProcessState state, String name, String form, String value, int since) {}

  /** By process, in the order in which they were found. */
  final Map<Integer, Set<StateRead>> reads = new LinkedHashMap<>();

  /** By message, the fields that were read. */
  final Map<Integer, Set<String>> fields = new LinkedHashMap<>();

  /** The texts of the keys that were read, and of the values on which messages were joined. */
  final Set<String> keys = new LinkedHashSet<>();

  final Set<String> joinedFields = new LinkedHashSet<>();

  /** The states that names from {@code events} or {@code history} stand for. */
  final Set<ProcessState> fixedStates = new LinkedHashSet<>();

  /** The processes and messages that were found otherwise than as examples of many. */
  final Set<Integer> singledOutProcesses = new LinkedHashSet<>();

  final Set<Integer> singledOutMessages = new LinkedHashSet<>();

  /** Whether what is being added just now is only an example of many. */
  boolean sampling;

  /** Whether the predicate turns on a sum over the whole run, which points at no event. */
  boolean readsTotal;

  private final Trace trace;
  private final int[] cut;
  private final EventDescriptions descriptions;
  private final Set<Integer> current = new LinkedHashSet<>();
  private final Set<Reason.Binding> bindings = new LinkedHashSet<>();

  DecidingFacts(Trace trace, int[] cut, EventDescriptions descriptions) {
    this.trace = trace;
    this.cut = cut;
    this.descriptions = descriptions;
  }

  ProcessState current(String name) {
    int process = trace.processNamed(name);
    return new ProcessState(process, cut[process], true);
  }

  ProcessState stateOf(BoundMember name) {
    boolean atCut =
        name.domain() instanceof Domain.Processes || name.domain() instanceof Domain.ProcessPairs;
    return new ProcessState(name.member(), name.state(), atCut);
  }

  ProcessState senderOf(int message) {
    return after(trace.messages().sendEvent(message));
  }

  ProcessState receiverOf(int message) {
    return after(trace.messages().receiveEvent(message));
  }

  private ProcessState after(int event) {
    return new ProcessState(trace.events().processOf(event), trace.events().numberOf(event), false);
  }

  boolean isLost(int message) {
    return trace.messages().receiveEvent(message) == Messages.LOST;
  }

  void addBinding(BoundMember name) {
    String kind = "key";
    Optional<Place> place = Optional.empty();
    if (name.domain() instanceof Domain.MessageSet) {
      kind = "message";
      place = Optional.of(Place.of(trace, trace.messages().sendEvent(name.member())));
      fieldsOf(name.member());
    } else if (mapOf(name) != null) {
      addKey(mapOf(name).keyText(name.member()));
    } else {
      ProcessState state = stateOf(name);
      kind = state.current ? "process" : "state";
      place = Optional.of(Place.of(trace, state.process, state.number));
      readsOf(state);
      if (!state.current && !sampling) {
        fixedStates.add(state);
      }
    }
    bindings.add(new Reason.Binding(name.name(), kind, describe(name), place));
  }

  /** What the name stands for, in words. */
  String describe(BoundMember name) {
    List<String> names = trace.processNames();
    if (name.domain() instanceof Domain.MessageSet) {
      return "%s from %s to %s"
          .formatted(
              descriptions.kindOf(name.member()).map(kind -> "the " + kind).orElse("a message"),
              names.get(senderOf(name.member()).process),
              names.get(trace.messages().destination(name.member())));
    }
    MapVariable map = mapOf(name);
    if (map != null) {
      return spellKey(map, map.keyText(name.member()));
    }
    return names.get(name.member()) + (stateOf(name).current ? "" : " #" + name.state());
  }

  private MapVariable mapOf(BoundMember name) {
    return switch (name.domain()) {
      case Domain.PresentKeys it -> trace.maps().get(it.map().map());
      case Domain.AllKeys it -> trace.maps().get(it.map());
      default -> null;
    };
  }

  private static String spellKey(MapVariable map, String text) {
    return map != null && map.hasIntegerKeys() && text.matches("-?[0-9]{1,19}")
        ? text
        : Json.quote(Reason.shorten(text));
  }

  private Set<StateRead> readsOf(ProcessState state) {
    if (state.current) {
      current.add(state.process);
    }
    if (!sampling) {
      singledOutProcesses.add(state.process);
    }
    return reads.computeIfAbsent(state.process, _ -> new LinkedHashSet<>());
  }

  void addVariable(ProcessState state, String name) {
    addVariable(state, name, name, trace.variables().get(name));
  }

  void addSize(ProcessState state, String name) {
    MapVariable map = trace.maps().get(name);
    addVariable(state, name, "len(" + name + ")", map == null ? null : map.sizes());
  }

  private void addVariable(ProcessState state, String name, String form, Variable variable) {
    String value =
        variable == null
            ? "unset"
            : Reason.spell(trace, variable.valueAt(state.process, state.number), variable.type());
    int since = variable == null ? 0 : lastChange(variable, state.process, state.number);
    readsOf(state).add(new StateRead(state, name, form, value, since));
  }

  /** The number of the last event up to this state that changes the variable, or 0. */
  static int lastChange(Variable variable, int process, int state) {
    int first = variable.first(process);
    int low = first;
    for (int high = variable.first(process + 1); low < high; ) {
      int middle = (low + high) >>> 1;
      if (variable.state(middle) <= state) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == first || low == first + 1 && variable.value(first) == 0
        ? 0
        : variable.state(low - 1);
  }

  void addEntry(ProcessState state, String name, String key) {
    addKey(key);
    MapVariable map = trace.maps().get(name);
    int change =
        map == null
            ? MapVariable.ABSENT
            : map.changeIn(state.process, state.number, map.keyOfCode(trace.strings().codeOf(key)));
    String value =
        change < 0 || map.isRemoval(change)
            ? "absent"
            : Reason.spell(trace, map.value(change), map.type());
    String form = name + "[" + spellKey(map, key) + "]";
    readsOf(state).add(new StateRead(state, name, form, value, change < 0 ? 0 : map.state(change)));
  }

  void addProperty(ProcessState state, Expr.Property property) {
    String value =
        switch (property) {
          case SEQ -> Integer.toString(state.number);
          case TS -> Long.toString(trace.timestamps().floorAt(state.process, state.number));
          case LABEL ->
              Reason.spell(
                  trace, trace.labels().codeAt(state.process, state.number), ValueType.STRING);
        };
    String name = property.name().toLowerCase(Locale.ROOT);
    readsOf(state).add(new StateRead(state, name, name, value, state.number));
  }

  void addField(int message, String field) {
    fieldsOf(message).add(field);
  }

  private Set<String> fieldsOf(int message) {
    if (!sampling) {
      singledOutMessages.add(message);
    }
    return fields.computeIfAbsent(message, _ -> new LinkedHashSet<>());
  }

  void addJoinedField(String field, String value) {
    joinedFields.add(field);
    addKey(value);
  }

  /** Values that only identify something together, as a shard and a term do, are no one key. */
  boolean hasOneKey() {
    return keys.size() == 1 && joinedFields.size() <= 1;
  }

  private void addKey(String text) {
    if (!sampling) {
      keys.add(text);
    }
  }

  /** The processes whose states at the cut are read. */
  List<String> currentProcesses() {
    return current.stream().map(trace.processNames()::get).toList();
  }

  List<Reason.Binding> bindings() {
    return bindings.stream().limit(MOST_BINDINGS).toList();
  }

  List<Reason.Value> values() {
    return reads.values().stream()
        .flatMap(Set::stream)
        .map(this::value)
        .distinct()
        .limit(MOST_VALUES)
        .toList();
  }

  private Reason.Value value(StateRead read) {
    ProcessState state = read.state;
    return new Reason.Value(
        Place.of(trace, state.process, read.since),
        read.form,
        read.value,
        state.current ? OptionalInt.empty() : OptionalInt.of(state.number));
  }

  List<Reason.Message> messages() {
    return fields.keySet().stream().limit(MOST_MESSAGES).map(this::message).toList();
  }

  private Reason.Message message(int message) {
    List<String> read = new ArrayList<>();
    for (String name : fields.get(message)) {
      Field field = trace.fields().get(name);
      read.add(
          name
              + " = "
              + (field == null
                  ? "unset"
                  : Reason.spell(trace, field.valueOf(message), field.type())));
    }
    int receive = trace.messages().receiveEvent(message);
    return new Reason.Message(
        Place.of(trace, trace.messages().sendEvent(message)),
        trace.processNames().get(trace.messages().destination(message)),
        isLost(message),
        String.join(", ", read),
        isLost(message) || !trace.events().isIn(receive, cut)
            ? Optional.empty()
            : Optional.of(Place.of(trace, receive)));
  }
}
