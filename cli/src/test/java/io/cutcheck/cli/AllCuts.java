package io.cutcheck.cli;

import static io.cutcheck.cli.Simulation.fields;

import io.cutcheck.cli.Simulation.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Remembers a small simulation's states and messages, and judges a condition by trying each cut.
 */
final class AllCuts {
  /** A process's variables, or a message's fields with "src", "dst" and "lost". */
  record Noted(Map<String, Object> values) {
    int number(String name) {
      return (Integer) values.get(name);
    }

    boolean has(String name, Object value) {
      return value.equals(values.get(name));
    }

    boolean is(String name) {
      return has(name, true);
    }

    private Noted with(Object... namesAndValues) {
      Map<String, Object> next = new HashMap<>(values);
      next.putAll(fields(namesAndValues));
      return new Noted(next);
    }
  }

  /** The processes are in the order of their names. */
  record GlobalState(List<Noted> processes, List<Noted> inFlight) {}

  private record Journey(Noted message, Step sent, List<Step> receipts) {}

  private final Simulation simulation;
  private final Map<String, NavigableMap<Integer, Noted>> histories = new TreeMap<>();
  private final List<Journey> journeys = new ArrayList<>();

  /** By the time of each process's last step, or 0. */
  private final Map<List<Integer>, GlobalState> cuts = new HashMap<>();

  AllCuts(Simulation simulation) {
    this.simulation = simulation;
  }

  void init(String process, Object... namesAndValues) {
    simulation.init(process, namesAndValues);
    histories.put(process, new TreeMap<>(Map.of(0, new Noted(fields(namesAndValues)))));
  }

  Noted now(String process) {
    return histories.get(process).lastEntry().getValue();
  }

  Step set(Step step, Object... namesAndValues) {
    histories.get(step.process).put(step.time, now(step.process).with(namesAndValues));
    return step.set(namesAndValues);
  }

  Step add(Step step, String name, int amount) {
    return set(step, name, now(step.process).number(name) + amount);
  }

  void send(Step step, String to, Map<String, Object> data, boolean lost, Consumer<Step> handler) {
    List<Step> receipts = new ArrayList<>();
    Noted message = new Noted(data).with("src", step.process, "dst", to, "lost", lost);
    journeys.add(new Journey(message, step, receipts));
    step.send(to, data, lost, handler.andThen(receipts::add));
  }

  /** Lets the simulation settle, and lists its cuts. */
  void finish() {
    simulation.settle();
    simulation.atSomeCut(
        cut -> {
          note(cut);
          return false;
        });
  }

  private void note(List<Step> cut) {
    List<Integer> times = new ArrayList<>();
    List<Noted> states = new ArrayList<>();
    histories.forEach(
        (process, history) -> {
          int time =
              cut.stream().filter(it -> it.process.equals(process)).mapToInt(it -> it.time).sum();
          // A step that sets nothing is a step of a schedule all the same.
          history.putIfAbsent(time, history.floorEntry(time).getValue());
          times.add(time);
          states.add(history.get(time));
        });
    List<Noted> inFlight =
        journeys.stream()
            .filter(it -> it.sent.isIn(cut) && it.receipts.stream().noneMatch(got -> got.isIn(cut)))
            .map(Journey::message)
            .toList();
    cuts.put(times, new GlobalState(states, inFlight));
  }

  boolean possibly(Predicate<GlobalState> condition) {
    return cuts.values().stream().anyMatch(condition);
  }

  /** Whether some schedule gets from the empty cut to the full one without meeting it. */
  boolean avoidable(Predicate<GlobalState> condition) {
    List<List<Integer>> ascending = new ArrayList<>(cuts.keySet());
    ascending.sort(Comparator.comparingInt(cut -> cut.stream().mapToInt(time -> time).sum()));
    Set<List<Integer>> reached = new HashSet<>();
    for (List<Integer> cut : ascending) {
      if ((cut.equals(ascending.getFirst()) || followsOneOf(reached, cut))
          && !condition.test(cuts.get(cut))) {
        reached.add(cut);
      }
    }
    return reached.contains(ascending.getLast());
  }

  private boolean followsOneOf(Set<List<Integer>> others, List<Integer> cut) {
    int at = 0;
    for (NavigableMap<Integer, Noted> history : histories.values()) {
      List<Integer> before = new ArrayList<>(cut);
      before.set(at, history.lowerKey(cut.get(at)));
      if (others.contains(before)) {
        return true;
      }
      at++;
    }
    return false;
  }
}
