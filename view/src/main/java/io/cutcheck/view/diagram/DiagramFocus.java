package io.cutcheck.view.diagram;

import io.cutcheck.check.Reason;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Query;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** The processes, variables, events and messages that a diagram shows by default. */
final class DiagramFocus {
  /** A run with no more processes than this folds none. */
  private static final int FEW_LANES = 6;

  private static final int MOST_LANES = 10;
  private static final int MOST_VARIABLES = 3;

  private final Trace trace;
  private final int[] cut;
  private final Set<String> variables = new LinkedHashSet<>();
  private final Set<Integer> named = new LinkedHashSet<>();
  private final Set<Integer> deciding = new LinkedHashSet<>();
  private final Set<Integer> events = new LinkedHashSet<>();
  private final Map<Integer, String> messages = new LinkedHashMap<>();

  private final Set<Integer> leadUp = new LinkedHashSet<>();
  private final Set<Read> reads = new HashSet<>();
  private final List<VariableTrack> tracks;
  private final Map<Integer, Map<String, VariableTrack>> decidingTracks = new HashMap<>();
  private int culprit = -1;

  /** A value that the query read in one state of a process. */
  private record Read(int process, String variable, int state) {}

  DiagramFocus(Trace trace, int[] cut, Query query, Optional<Reason> reason) {
    this.trace = trace;
    this.cut = cut;
    reason.ifPresent(this::add);
    visit(query.predicate());
    tracks =
        variables.stream()
            .filter(
                name -> !(trace.variables().get(name) instanceof Variable one) || isAssigned(one))
            .flatMap(name -> VariableTrack.named(trace, name).stream())
            .limit(MOST_VARIABLES)
            .toList();
  }

  private void add(Reason reason) {
    reason.values().forEach(this::add);
    for (Reason.Binding binding : reason.bindings()) {
      if (binding.kind().equals("state")) {
        add(binding.place().orElseThrow());
      } else if (binding.kind().equals("process")) {
        deciding.add(trace.processNamed(binding.place().orElseThrow().process()));
      }
    }
    reason.leadUp().forEach(event -> leadUp.add(eventAt(event.place())));
    reason.messages().forEach(this::add);
    reason
        .culprit()
        .map(Reason.DescribedEvent::place)
        .ifPresent(
            place -> {
              add(place);
              culprit = eventAt(place);
            });
  }

  private int eventAt(Reason.Place place) {
    return trace.events().event(trace.processNamed(place.process()), place.event());
  }

  private void add(Reason.Value value) {
    add(value.since());
    variables.add(value.variable());
    int process = trace.processNamed(value.since().process());
    Optional<VariableTrack> track = VariableTrack.named(trace, value.variable());
    String name = track.map(VariableTrack::name).orElse("");
    track
        .filter(_ -> !(trace.variables().get(name) instanceof Variable one) || isAssigned(one))
        .ifPresent(
            it ->
                decidingTracks.computeIfAbsent(process, _ -> new LinkedHashMap<>()).put(name, it));
    reads.add(new Read(process, name, value.state().orElse(cut[process])));
    reads.add(new Read(process, name, value.since().event()));
  }

  private void visit(Expr expr) {
    if (expr instanceof Expr.VariableOf read) {
      variables.add(read.variable());
      if (read.state() instanceof Expr.StateRef.Named name
          && trace.processNamed(name.process()) >= 0) {
        named.add(trace.processNamed(name.process()));
      }
    }
    expr.children().forEach(this::visit);
  }

  private void add(Reason.Place place) {
    deciding.add(trace.processNamed(place.process()));
    if (place.event() > 0) {
      events.add(eventAt(place));
    }
  }

  private void add(Reason.Message message) {
    add(message.sent());
    message.received().ifPresent(this::add);
    int to = trace.processNamed(message.to());
    deciding.add(to);
    int send = eventAt(message.sent());
    IntStream.range(trace.messages().firstSent(send), trace.messages().firstSent(send + 1))
        .filter(sent -> trace.messages().destination(sent) == to)
        .filter(sent -> !messages.containsKey(sent) && hasFields(sent, message.fields()))
        .findFirst()
        .ifPresent(sent -> messages.put(sent, message.fields()));
  }

  /** Tells apart the messages that one event sends to one process. */
  private boolean hasFields(int message, String spelled) {
    String listed = ", " + spelled + ", ";
    for (Field field : trace.fields().values()) {
      String name = ", " + field.name() + " = ";
      if (listed.contains(name)
          && !listed.contains(
              name + Reason.spell(trace, field.valueOf(message), field.type()) + ", ")) {
        return false;
      }
    }
    return true;
  }

  /** The query's variables, the deciding ones first, without those that no event assigns. */
  List<Variable> variables() {
    return variables.stream()
        .map(trace.variables()::get)
        .filter(Objects::nonNull)
        .filter(this::isAssigned)
        .limit(MOST_VARIABLES)
        .toList();
  }

  private boolean isAssigned(Variable variable) {
    return IntStream.range(0, variable.first(trace.events().processCount()))
        .anyMatch(at -> variable.state(at) > 0);
  }

  /** The query's variables and map entries, the deciding ones first. */
  List<VariableTrack> tracks() {
    return tracks;
  }

  /** Those of which the reason has a value on this process. */
  Collection<VariableTrack> decidingTracks(int process) {
    return decidingTracks.getOrDefault(process, Map.of()).values();
  }

  /** The event that the reason leads with, or -1. */
  int culprit() {
    return culprit;
  }

  /** Whether the reason has the value that this variable has in this state. */
  boolean reads(int process, String variable, int state) {
    return reads.contains(new Read(process, variable, state));
  }

  /** On each deciding process, the first event after the cut that changes a deciding value. */
  IntStream endings() {
    return deciding.stream()
        .flatMapToInt(
            process -> {
              List<VariableTrack> read =
                  decidingTracks(process).stream()
                      .filter(track -> reads(process, track.name(), cut[process]))
                      .toList();
              return IntStream.rangeClosed(cut[process] + 1, trace.events().countOf(process))
                  .filter(
                      state ->
                          read.stream()
                              .anyMatch(
                                  track ->
                                      !track
                                          .valueAt(process, state)
                                          .equals(track.valueAt(process, cut[process]))))
                  .limit(1)
                  .map(state -> trace.events().event(process, state));
            });
  }

  /** The events that the reason names as being on the way. */
  Set<Integer> leadUp() {
    return leadUp;
  }

  /** The processes that the reason binds, reads, or has a message of. */
  Set<Integer> deciding() {
    return deciding;
  }

  /** The events that the reason names. */
  Set<Integer> events() {
    return events;
  }

  /** The messages that the reason names, each with the fields that the query reads. */
  Map<Integer, String> messages() {
    return messages;
  }

  /** The processes with selected events, the deciding ones first. */
  List<Integer> lanes(EventSelection selection) {
    if (selection.isAll()) {
      return lanesOfQuery();
    }
    Set<Integer> involved = new LinkedHashSet<>();
    selection.chosen().stream().forEach(event -> involved.add(trace.events().processOf(event)));
    Set<Integer> lanes = new LinkedHashSet<>(deciding);
    leadUp.forEach(event -> lanes.add(trace.events().processOf(event)));
    if (selection.scope().equals("transaction")) {
      lanes.retainAll(involved);
    }
    lanes.addAll(involved);
    return firstOf(lanes);
  }

  /** The deciding processes, those that the query names, and those that set its variables most. */
  private List<Integer> lanesOfQuery() {
    Set<Integer> lanes = new LinkedHashSet<>(deciding);
    lanes.addAll(named);
    int processes = trace.events().processCount();
    int wanted = processes <= FEW_LANES ? processes : lanes.size() > 1 ? 0 : FEW_LANES;
    List<Variable> shown = variables();
    List<Integer> others = new ArrayList<>(IntStream.range(0, processes).boxed().toList());
    others.sort(Comparator.comparingInt(process -> -assignments(shown, process)));
    for (int at = 0; lanes.size() < wanted; at++) {
      lanes.add(others.get(at));
    }
    return firstOf(lanes);
  }

  /** No deciding process is left out for want of room. */
  private List<Integer> firstOf(Set<Integer> lanes) {
    return lanes.stream()
        .limit(Math.clamp(deciding.size(), MOST_LANES, DiagramWindow.MOST_LANES))
        .toList();
  }

  private static int assignments(List<Variable> variables, int process) {
    return variables.stream().mapToInt(one -> one.first(process + 1) - one.first(process)).sum();
  }
}
