package io.cutcheck.view.diagram;

import io.cutcheck.check.Reason;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Query;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import java.util.ArrayList;
import java.util.Comparator;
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
  private final Set<String> variables = new LinkedHashSet<>();
  private final Set<Integer> named = new LinkedHashSet<>();
  private final Set<Integer> deciding = new LinkedHashSet<>();
  private final Set<Integer> events = new LinkedHashSet<>();
  private final Map<Integer, String> messages = new LinkedHashMap<>();

  DiagramFocus(Trace trace, Query query, Optional<Reason> reason) {
    this.trace = trace;
    reason.ifPresent(
        found -> {
          found.values().forEach(value -> add(value.since()));
          found.values().forEach(value -> variables.add(value.variable()));
          found.messages().forEach(this::add);
        });
    visit(query.predicate());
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
    int process = trace.processNamed(place.process());
    deciding.add(process);
    if (place.event() > 0) {
      events.add(trace.events().event(process, place.event()));
    }
  }

  private void add(Reason.Message message) {
    add(message.sent());
    int to = trace.processNamed(message.to());
    deciding.add(to);
    int sender = trace.processNamed(message.sent().process());
    int send = trace.events().event(sender, message.sent().event());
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
    int processes = trace.events().processCount();
    return variables.stream()
        .map(trace.variables()::get)
        .filter(Objects::nonNull)
        .filter(one -> IntStream.range(0, one.first(processes)).anyMatch(at -> one.state(at) > 0))
        .limit(MOST_VARIABLES)
        .toList();
  }

  boolean decides(int process) {
    return deciding.contains(process);
  }

  /** The events that the reason names. */
  Set<Integer> events() {
    return events;
  }

  /** The messages that the reason names, each with the fields that the query reads. */
  Map<Integer, String> messages() {
    return messages;
  }

  /** The deciding processes, then those that they heard from, then the query's busiest. */
  List<Integer> lanes() {
    Set<Integer> lanes = new LinkedHashSet<>(deciding);
    lanes.addAll(named);
    Messages all = trace.messages();
    for (int event : events) {
      if (all.firstReceipt(event) < all.firstReceipt(event + 1)) {
        lanes.add(trace.events().processOf(all.sendEvent(all.received(all.firstReceipt(event)))));
      }
    }
    int processes = trace.events().processCount();
    int wanted = processes <= FEW_LANES ? processes : lanes.size() > 1 ? 0 : FEW_LANES;
    List<Variable> shown = variables();
    List<Integer> others = new ArrayList<>(IntStream.range(0, processes).boxed().toList());
    others.sort(Comparator.comparingInt(process -> -assignments(shown, process)));
    for (int at = 0; lanes.size() < wanted; at++) {
      lanes.add(others.get(at));
    }
    return lanes.stream().limit(MOST_LANES).toList();
  }

  private static int assignments(List<Variable> variables, int process) {
    return variables.stream().mapToInt(one -> one.first(process + 1) - one.first(process)).sum();
  }
}
