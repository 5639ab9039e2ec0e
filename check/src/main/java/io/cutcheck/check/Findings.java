package io.cutcheck.check;

import io.cutcheck.check.Reason.Place;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** The processes and messages that decide a predicate at a cut, with their values and places. */
final class Findings {
  private static final int MOST_VALUES = 16;
  private static final int MOST_MESSAGES = 8;
  private static final int MOST_IN_KEY = 4;

  private final Trace trace;
  private final int[] cut;
  private final Map<Integer, Set<String>> variables = new LinkedHashMap<>();
  private final Map<Integer, Set<String>> fields = new LinkedHashMap<>();
  private boolean crowd;

  Findings(Trace trace, int[] cut) {
    this.trace = trace;
    this.cut = cut;
  }

  void addProcess(int process) {
    variables.putIfAbsent(process, new LinkedHashSet<>());
  }

  void addVariable(int process, String variable) {
    addProcess(process);
    variables.get(process).add(variable);
  }

  void addMessage(int message) {
    fields.putIfAbsent(message, new LinkedHashSet<>());
  }

  void addField(int message, String field) {
    addMessage(message);
    fields.get(message).add(field);
  }

  /** Notes that some of what was found is only a sample of many. */
  void addCrowd() {
    crowd = true;
  }

  List<String> processes() {
    return variables.keySet().stream().map(trace.processNames()::get).toList();
  }

  /** What was read, and from whom unless that is many: "holds_lease on n3, n7". */
  String key() {
    List<String> parts = new ArrayList<>();
    if (!variables.isEmpty()) {
      boolean many = crowd || variables.size() > MOST_IN_KEY;
      String who = many ? "many processes" : String.join(", ", new TreeSet<>(processes()));
      parts.add(namesIn(variables, " on ") + who);
    }
    if (!fields.isEmpty()) {
      parts.add(namesIn(fields, " of ") + "messages in flight");
    }
    return parts.isEmpty() ? "no process or message in particular" : String.join("; ", parts);
  }

  private static String namesIn(Map<Integer, Set<String>> reads, String preposition) {
    SortedSet<String> names = new TreeSet<>();
    reads.values().forEach(names::addAll);
    List<String> first = names.stream().limit(MOST_IN_KEY).toList();
    return names.isEmpty() ? "" : String.join(", ", first) + preposition;
  }

  List<Reason.Value> values() {
    return variables.entrySet().stream()
        .flatMap(read -> read.getValue().stream().map(name -> value(read.getKey(), name)))
        .limit(MOST_VALUES)
        .toList();
  }

  private Reason.Value value(int process, String name) {
    Variable variable = trace.variables().get(name);
    if (variable == null) {
      return new Reason.Value(place(process, 0), name, "unset");
    }
    long value = variable.valueAt(process, cut[process]);
    int since = 0;
    long previous = 0;
    for (int at = variable.first(process), end = variable.first(process + 1);
        at < end && variable.state(at) <= cut[process];
        at++) {
      since = variable.value(at) == previous ? since : variable.state(at);
      previous = variable.value(at);
    }
    return new Reason.Value(
        place(process, since), name, Reason.spell(trace, value, variable.type()));
  }

  List<Reason.Message> messages() {
    return fields.keySet().stream().limit(MOST_MESSAGES).map(this::message).toList();
  }

  private Reason.Message message(int message) {
    Messages messages = trace.messages();
    int send = messages.sendEvent(message);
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
        place(trace.events().processOf(send), trace.events().numberOf(send)),
        trace.processNames().get(messages.destination(message)),
        messages.receiveEvent(message) == Messages.LOST,
        String.join(", ", read));
  }

  private Place place(int process, int number) {
    long line = number == 0 ? 0 : trace.lineOf(trace.events().event(process, number));
    return new Place(trace.processNames().get(process), number, trace.fileOf(process), line);
  }
}
