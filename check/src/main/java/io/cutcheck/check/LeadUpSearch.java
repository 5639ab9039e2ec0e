package io.cutcheck.check;

import io.cutcheck.check.DecidingFacts.StateRead;
import io.cutcheck.query.Lists;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the events that lie on the way to a failure, each kind by a rule of its own. */
record LeadUpSearch(Trace trace, DecidingFacts facts) {
  private static final int LONGEST_STRETCH = 12;
  private static final int MOST_KEY_CHANGES = 64;
  private static final int MOST_STEPS_BACK = 3;
  private static final int MOST_TRIGGERED = 4;

  /**
   * Two processes' values of a variable went different ways.
   *
   * @param shared the last value that both had
   * @param events on each process that has changed it since, the event that did
   */
  record Parting(String variable, String shared, List<Integer> events) {}

  /** Of the first two values that decide by being different, and were once the same. */
  Optional<Parting> parting() {
    return facts.disagreements.stream()
        .filter(pair -> pair.getFirst().history().process() != pair.getLast().history().process())
        .flatMap(pair -> parting(pair).stream())
        .findFirst();
  }

  /** Steps back through both histories by turns, until one has a value that the other has had. */
  private Optional<Parting> parting(List<StateRead> pair) {
    List<Map<String, Integer>> leftBy = List.of(new HashMap<>(), new HashMap<>());
    int[] states = pair.stream().mapToInt(read -> read.state().number()).toArray();
    int[] leaving = new int[2];
    for (int side = 0; states[0] >= 0 || states[1] >= 0; side = 1 - side) {
      if (states[side] >= 0) {
        ValueHistory history = pair.get(side).history();
        String value = history.valueAt(states[side]);
        leftBy.get(side).putIfAbsent(value, leaving[side]);
        if (leftBy.get(1 - side).containsKey(value)) {
          SortedSet<Integer> events = new TreeSet<>();
          IntStream.of(0, 1)
              .forEach(
                  it -> add(pair.get(it).state().process(), leftBy.get(it).get(value), events));
          return Optional.of(new Parting(history.form(), value, List.copyOf(events)));
        }
        leaving[side] = history.since(states[side]);
        states[side] = leaving[side] - 1;
      }
    }
    return Optional.empty();
  }

  /** Where a value is read in two states of a process: the events that change it in between. */
  SortedSet<Integer> changesBetweenReads() {
    SortedSet<Integer> found = new TreeSet<>();
    List<StateRead> reads = facts.variableReads().toList();
    Map<List<Object>, Integer> earliest = new HashMap<>();
    reads.forEach(read -> earliest.merge(subjectOf(read), read.state().number(), Math::min));
    for (StateRead read : reads) {
      ValueHistory history = read.history();
      history
          .changesBetween(earliest.get(subjectOf(read)), read.state().number())
          .limit(LONGEST_STRETCH)
          .forEach(since -> add(history.process(), since, found));
    }
    return found;
  }

  private static List<Object> subjectOf(StateRead read) {
    return List.of(read.history().process(), read.history().form());
  }

  /** What a process does on its own between two of its deciding events that are close: a crash. */
  SortedSet<Integer> interruptions() {
    SortedSet<Integer> found = new TreeSet<>();
    int previous = -1;
    for (int event : facts.events()) {
      if (previous >= trace.events().first(trace.events().processOf(event))
          && event - previous < LONGEST_STRETCH) {
        IntStream.range(previous + 1, event).filter(this::isSolitary).forEach(found::add);
      }
      previous = event;
    }
    return found;
  }

  /** The variables to which it gives another value, and the maps that it writes. */
  Set<String> namesChangedBy(int event) {
    int process = trace.events().processOf(event);
    int number = trace.events().numberOf(event);
    Set<String> names = new HashSet<>();
    trace.variables().values().stream()
        .filter(it -> it.valueAt(process, number) != it.valueAt(process, number - 1))
        .forEach(it -> names.add(it.name()));
    trace.maps().values().stream()
        .filter(map -> writes(map, process, number))
        .forEach(map -> names.add(map.name()));
    return names;
  }

  /** A process's changes of a map are in the order of its states. */
  private static boolean writes(MapVariable map, int process, int state) {
    int low = map.first(process);
    int high = map.first(process + 1);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (map.state(middle) < state) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < map.first(process + 1) && map.state(low) == state;
  }

  /** Whether it has a label, and neither sends nor receives. */
  boolean isSolitary(int event) {
    Messages messages = trace.messages();
    return trace.labels().codeOf(event) != 0
        && messages.firstSent(event) == messages.firstSent(event + 1)
        && sendsReceivedBy(event).isEmpty()
        && messages.redeliveredBy(event).length == 0;
  }

  /**
   * Where one key decides, the steps of that transaction: the events that record something under
   * the key and tell others of it. A process that has the deciding maps but does not decide, as
   * another shard does, has merely used the same number.
   */
  SortedSet<Integer> stepsOfKey() {
    SortedSet<Integer> found = new TreeSet<>();
    List<MapVariable> maps =
        facts
            .reads()
            .flatMap(it -> Stream.ofNullable(trace.maps().get(it.history().name())))
            .distinct()
            .toList();
    // Values that only identify something together, as a shard and a term do, are no one key.
    if (facts.keys.size() == 1 && facts.joinedFields.size() <= 1) {
      String key = facts.keys.iterator().next();
      trace.maps().values().forEach(map -> addChanges(map, key, found));
      found.removeIf(event -> isBystander(trace.events().processOf(event), maps));
      Optional<KeyField> field = keyField(maps);
      found.removeIf(event -> field.isEmpty() || !field.get().isSentBy(event, key));
    }
    return found;
  }

  private boolean isBystander(int process, List<MapVariable> maps) {
    return !facts.decides(process) && Lists.any(maps, map -> map.isNamedBy(process));
  }

  /** The field on which messages are joined, or else the one that carries a deciding map's keys. */
  private Optional<KeyField> keyField(List<MapVariable> maps) {
    return Stream.concat(
            facts.joinedFields.stream()
                .filter(trace.fields()::containsKey)
                .map(name -> new KeyField(trace, trace.fields().get(name))),
            maps.stream().flatMap(map -> KeyField.of(trace, map).stream()))
        .findFirst();
  }

  /** Those of the whole run at this key, unless they are very many. */
  private void addChanges(MapVariable map, String text, SortedSet<Integer> found) {
    int key = map.keyOfCode(trace.strings().codeOf(text));
    if (key != MapVariable.ABSENT
        && map.firstOfKey(key + 1) - map.firstOfKey(key) <= MOST_KEY_CHANGES) {
      for (int slot = map.firstOfKey(key); slot < map.firstOfKey(key + 1); slot++) {
        add(map.process(map.changeAt(slot)), map.state(map.changeAt(slot)), found);
      }
    }
  }

  /**
   * Where a third process has led two to their deciding values, as a voter does two leaders: its
   * events from the one message to the other.
   */
  SortedSet<Integer> commonSources() {
    Events events = trace.events();
    Map<Integer, TreeMap<Integer, Integer>> sendsBySource = new HashMap<>();
    for (int event : facts.events()) {
      int process = events.processOf(event);
      for (int send : feeding(event)) {
        sendsBySource
            .computeIfAbsent(events.processOf(send), _ -> new TreeMap<>())
            .put(send, process);
      }
    }
    sendsBySource.keySet().removeIf(facts::decides);
    SortedSet<Integer> found = new TreeSet<>();
    for (TreeMap<Integer, Integer> sends : sendsBySource.values()) {
      sends.forEach(
          (send, fed) -> {
            Map.Entry<Integer, Integer> next = sends.higherEntry(send);
            if (next != null
                && !next.getValue().equals(fed)
                && next.getKey() - send < LONGEST_STRETCH
                && trace.labels().codeOf(send) == trace.labels().codeOf(next.getKey())) {
              for (int event = send; event <= next.getKey(); event++) {
                found.add(event);
              }
            }
          });
    }
    return found;
  }

  /**
   * The sends that the culprit receives and, if the deciding events are few, that they do. Of what
   * it receives again, also the first delivery.
   */
  List<Integer> triggers(int culprit) {
    List<Integer> found = new ArrayList<>(sendsReceivedBy(culprit));
    for (int message : trace.messages().redeliveredBy(culprit)) {
      found.add(trace.messages().sendEvent(message));
      found.add(trace.messages().receiveEvent(message));
    }
    if (facts.events().size() <= MOST_TRIGGERED) {
      facts.events().forEach(event -> found.addAll(sendsReceivedBy(event)));
    }
    return found;
  }

  private List<Integer> sendsReceivedBy(int event) {
    Messages messages = trace.messages();
    return messages.receivedBy(event).mapToObj(messages::sendEvent).toList();
  }

  /** The sends that the event receives, and those of the like events just before it. */
  private List<Integer> feeding(int event) {
    List<Integer> sends = new ArrayList<>();
    int first =
        Math.max(event - LONGEST_STRETCH, trace.events().first(trace.events().processOf(event)));
    for (int earlier = event, steps = 0; earlier >= first && steps <= MOST_STEPS_BACK; earlier--) {
      if (trace.labels().codeOf(earlier) == trace.labels().codeOf(event)) {
        steps++;
        sends.addAll(sendsReceivedBy(earlier));
      }
    }
    return sends;
  }

  private void add(int process, int number, SortedSet<Integer> found) {
    if (number > 0) {
      found.add(trace.events().event(process, number));
    }
  }
}
