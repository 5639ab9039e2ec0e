package io.cutcheck.check;

import io.cutcheck.check.Reason.Place;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.witness.CutEvaluator.BoundMember;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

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

  /** A value that was read in a state. */
  record StateRead(ProcessState state, ValueHistory history) {
    /** The number of the event that gave it this value. */
    int since() {
      return history.since(state.number);
    }
  }

  /** By message, the fields that were read. */
  final Map<Integer, Set<String>> fields = new LinkedHashMap<>();

  /** The texts of the keys that were read, and of the values on which messages were joined. */
  final Set<String> keys = new LinkedHashSet<>();

  final Set<String> joinedFields = new LinkedHashSet<>();

  /** Pairs of reads of one variable on two processes, which decide by being different. */
  final List<List<StateRead>> disagreements = new ArrayList<>();

  private final Trace trace;
  private final int[] cut;
  private final EventDescriptions descriptions;
  private final Map<ProcessState, Map<String, StateRead>> reads = new LinkedHashMap<>();
  private final Set<Reason.Binding> bindings = new LinkedHashSet<>();

  /** The states that names from {@code events} or {@code history} stand for. */
  private final Set<ProcessState> fixedStates = new LinkedHashSet<>();

  DecidingFacts(Trace trace, int[] cut) {
    this.trace = trace;
    this.cut = cut;
    this.descriptions = new EventDescriptions(trace);
  }

  /** For the same cut. */
  DecidingFacts emptyCopy() {
    return new DecidingFacts(trace, cut);
  }

  ProcessState current(int process) {
    return new ProcessState(process, cut[process], true);
  }

  ProcessState stateOf(BoundMember name) {
    boolean atCut =
        name.domain() instanceof Domain.Processes || name.domain() instanceof Domain.ProcessPairs;
    return new ProcessState(name.member(), name.state(), atCut);
  }

  ProcessState after(int event) {
    return new ProcessState(trace.events().processOf(event), trace.events().numberOf(event), false);
  }

  boolean isLost(int message) {
    return trace.messages().receiveEvent(message) == Messages.LOST;
  }

  boolean isReceived(int message) {
    return !isLost(message) && trace.events().isIn(trace.messages().receiveEvent(message), cut);
  }

  void addBinding(BoundMember name) {
    String kind = "key";
    Optional<Place> place = Optional.empty();
    if (name.domain() instanceof Domain.MessageSet) {
      kind = "message";
      place = Optional.of(Place.of(trace, trace.messages().sendEvent(name.member())));
      fieldsOf(name.member());
    } else if (mapOf(name) != null) {
      keys.add(keyText(name));
    } else {
      ProcessState state = stateOf(name);
      kind = state.current ? "process" : "state";
      place = Optional.of(Place.of(trace, state.process, state.number));
      readsOf(state);
      if (!state.current) {
        fixedStates.add(state);
      }
    }
    bindings.add(new Reason.Binding(name.name(), kind, describe(name), place));
  }

  /** What the name stands for, in words. */
  String describe(BoundMember name) {
    if (name.domain() instanceof Domain.MessageSet) {
      return descriptions.ofMessage(name.member());
    }
    return mapOf(name) != null
        ? ValueHistory.spellKey(mapOf(name), keyText(name))
        : trace.processNames().get(name.member())
            + (stateOf(name).current ? "" : " #" + name.state());
  }

  String keyText(BoundMember key) {
    return mapOf(key).keyText(key.member());
  }

  private MapVariable mapOf(BoundMember name) {
    return switch (name.domain()) {
      case Domain.PresentKeys it -> trace.maps().get(it.map().map());
      case Domain.AllKeys it -> trace.maps().get(it.map());
      default -> null;
    };
  }

  private Map<String, StateRead> readsOf(ProcessState state) {
    return reads.computeIfAbsent(state, _ -> new LinkedHashMap<>());
  }

  StateRead add(ProcessState state, ValueHistory history) {
    return readsOf(state).computeIfAbsent(history.form(), _ -> new StateRead(state, history));
  }

  /**
   * Whether a message decides, or a value that some event has set and that has none of these names.
   */
  boolean hasChangesBesides(List<String> names) {
    return !fields.isEmpty()
        || variableReads().anyMatch(it -> it.since() > 0 && !names.contains(it.history.name()));
  }

  /** Drops the reads of these variables. */
  void forget(List<String> names) {
    reads.values().forEach(ofState -> names.forEach(ofState::remove));
  }

  Set<String> fieldsOf(int message) {
    return fields.computeIfAbsent(message, _ -> new LinkedHashSet<>());
  }

  Stream<StateRead> reads() {
    return reads.values().stream().flatMap(ofState -> ofState.values().stream());
  }

  /** Of variables and maps, and not of such as {@code ts}, which every event changes. */
  Stream<StateRead> variableReads() {
    return reads()
        .filter(
            read ->
                trace.variables().containsKey(read.history.name())
                    || trace.maps().containsKey(read.history.name()));
  }

  boolean decides(int process) {
    return reads.keySet().stream().anyMatch(state -> state.process == process);
  }

  /** The events that give the deciding values, send the deciding messages, or are named. */
  SortedSet<Integer> events() {
    SortedSet<Integer> found = new TreeSet<>();
    Stream.concat(
            variableReads().map(read -> new ProcessState(read.state.process, read.since(), false)),
            fixedStates.stream())
        .filter(state -> state.number > 0)
        .forEach(state -> found.add(trace.events().event(state.process, state.number)));
    fields.keySet().forEach(message -> found.add(trace.messages().sendEvent(message)));
    return found;
  }

  /** Those that are about one key or message, and so say more than a process's role or total. */
  Stream<Integer> keyedEvents() {
    Stream<Integer> entries =
        variableReads()
            .filter(read -> read.history.form().endsWith("]") && read.since() > 0)
            .map(read -> trace.events().event(read.state.process, read.since()));
    return Stream.concat(entries, fields.keySet().stream().map(trace.messages()::sendEvent));
  }

  /** The processes whose states at the cut are read. */
  List<String> currentProcesses() {
    return reads.keySet().stream()
        .filter(ProcessState::current)
        .map(state -> trace.processNames().get(state.process))
        .toList();
  }

  List<Reason.Binding> bindings() {
    return bindings.stream().limit(MOST_BINDINGS).toList();
  }

  List<Reason.Value> values() {
    return reads().map(this::value).distinct().limit(MOST_VALUES).toList();
  }

  private Reason.Value value(StateRead read) {
    ProcessState state = read.state;
    return new Reason.Value(
        Place.of(trace, state.process, read.since()),
        read.history.form(),
        read.history.valueAt(state.number),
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
    return new Reason.Message(
        Place.of(trace, trace.messages().sendEvent(message)),
        trace.processNames().get(trace.messages().destination(message)),
        isLost(message),
        String.join(", ", read),
        Optional.of(message)
            .filter(this::isReceived)
            .map(_ -> Place.of(trace, trace.messages().receiveEvent(message))));
  }
}
