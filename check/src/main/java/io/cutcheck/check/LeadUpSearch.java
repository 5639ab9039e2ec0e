package io.cutcheck.check;

import io.cutcheck.check.DecidingFacts.ProcessState;
import io.cutcheck.check.DecidingFacts.StateRead;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Finds the events that lie on the way to a failure, each kind by a rule of its own. */
record LeadUpSearch(Trace trace, DecidingFacts facts) {
  private static final int LONGEST_STRETCH = 12;
  private static final int MOST_KEY_CHANGES = 64;
  private static final int MOST_STEPS_BACK = 3;

  /** The events that give the deciding values, or are themselves named. */
  SortedSet<Integer> deciding() {
    SortedSet<Integer> found = new TreeSet<>();
    for (int process : facts.singledOutProcesses) {
      facts.reads.get(process).stream()
          .filter(
              read ->
                  trace.variables().containsKey(read.name())
                      || trace.maps().containsKey(read.name()))
          .forEach(read -> add(process, read.since(), found));
    }
    facts.fixedStates.forEach(state -> add(state.process(), state.number(), found));
    facts.singledOutMessages.forEach(message -> found.add(trace.messages().sendEvent(message)));
    return found;
  }

  /** Where a variable is read in two states of a process: the events that change it in between. */
  SortedSet<Integer> changesBetweenReads() {
    SortedSet<Integer> found = new TreeSet<>();
    for (int process : facts.singledOutProcesses) {
      Set<StateRead> reads = facts.reads.get(process);
      for (StateRead read : reads) {
        Variable variable = trace.variables().get(read.name());
        ProcessState state = read.state();
        int earliest =
            reads.stream()
                .filter(it -> it.name().equals(read.name()))
                .mapToInt(it -> it.state().number())
                .min()
                .orElseThrow();
        for (int since = read.since(), steps = 0;
            variable != null && since > earliest && steps < LONGEST_STRETCH;
            since = DecidingFacts.lastChange(variable, state.process(), since - 1), steps++) {
          add(state.process(), since, found);
        }
      }
    }
    return found;
  }

  /** The events of the whole run that change any map at this key, unless that is very often. */
  SortedSet<Integer> changesToKey(String text) {
    SortedSet<Integer> found = new TreeSet<>();
    for (MapVariable map : trace.maps().values()) {
      int key = map.keyOfCode(trace.strings().codeOf(text));
      if (key != MapVariable.ABSENT
          && map.firstOfKey(key + 1) - map.firstOfKey(key) <= MOST_KEY_CHANGES) {
        for (int slot = map.firstOfKey(key); slot < map.firstOfKey(key + 1); slot++) {
          add(map.process(map.changeAt(slot)), map.state(map.changeAt(slot)), found);
        }
      }
    }
    return found;
  }

  /**
   * Where one process has led two others to their deciding values, as a voter does two leaders: its
   * events from the one message to the other.
   */
  SortedSet<Integer> commonSources() {
    Events events = trace.events();
    Map<Integer, TreeMap<Integer, Integer>> sendsBySource = new HashMap<>();
    for (int event : deciding()) {
      int process = events.processOf(event);
      for (int send : feeding(event)) {
        sendsBySource
            .computeIfAbsent(events.processOf(send), _ -> new TreeMap<>())
            .put(send, process);
      }
    }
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
   * What led directly to events: the sends that deciding events receive from another deciding
   * process, and before each given event that received nothing, one more such, as a crash is before
   * a restart.
   */
  SortedSet<Integer> precursors(Set<Integer> given) {
    Events events = trace.events();
    SortedSet<Integer> found = new TreeSet<>();
    for (int event : deciding()) {
      for (int send : sendsReceivedBy(event)) {
        if (facts.singledOutProcesses.contains(events.processOf(send))) {
          found.add(send);
        }
      }
    }
    for (int event : given) {
      if (events.numberOf(event) > 1
          && sendsReceivedBy(event).isEmpty()
          && sendsReceivedBy(event - 1).isEmpty()) {
        found.add(event - 1);
      }
    }
    return found;
  }

  private List<Integer> sendsReceivedBy(int event) {
    Messages messages = trace.messages();
    return IntStream.range(messages.firstReceipt(event), messages.firstReceipt(event + 1))
        .mapToObj(slot -> messages.sendEvent(messages.received(slot)))
        .toList();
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

  private void add(int process, int number, Set<Integer> found) {
    if (number > 0) {
      found.add(trace.events().event(process, number));
    }
  }
}
