package io.cutcheck.cli;

import static java.util.stream.Collectors.joining;

import io.cutcheck.query.Json;
import io.cutcheck.query.Lists;
import io.cutcheck.testkit.RandomRun;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A seeded scheduler and network for a simulated system, which writes that system's logs. */
final class Simulation {
  /**
   * From one event's {@code ts} to the next: over twice the recipes' skew, so clocks order them.
   */
  static final int TICK = 25;

  private final SplittableRandom random;
  private final Map<String, List<Step>> steps = new TreeMap<>();
  private final Map<String, Map<String, Object>> inits = new HashMap<>();
  private final List<Runnable> pending = new ArrayList<>();
  private int messages;
  private int now;

  /** One logged event, with its vector clock and its real time. */
  final class Step {
    final String process;
    final int time;
    private final Map<String, Integer> clock = new HashMap<>();
    private final Map<String, Object> line = new LinkedHashMap<>();
    private final Map<String, Object> changes = new LinkedHashMap<>();
    private final List<Object> sends = new ArrayList<>();

    private Step(String process) {
      this.process = process;
      this.time = ++now;
      List<Step> log = steps.computeIfAbsent(process, _ -> new ArrayList<>());
      if (!log.isEmpty()) {
        clock.putAll(log.getLast().clock);
      }
      log.add(this);
      clock.put(process, time);
      line.putAll(fields("ts", TICK * time, "set", changes, "send", sends));
    }

    Step label(String label) {
      line.put("label", label);
      return this;
    }

    Step set(Object... namesAndValues) {
      changes.putAll(fields(namesAndValues));
      return this;
    }

    /** The message arrives at some later time, unless it is lost. */
    void send(String to, Map<String, Object> data, boolean lost, Consumer<Step> onArrival) {
      String id = "m" + ++messages;
      sends.add(fields("id", id, "to", to, "data", data));
      steps.computeIfAbsent(to, _ -> new ArrayList<>());
      if (!lost) {
        later(
            () -> {
              Step receipt = new Step(to);
              receipt.line.put("recv", List.of(id));
              clock.forEach((name, seen) -> receipt.clock.merge(name, seen, Math::max));
              onArrival.accept(receipt);
            });
      }
    }

    Step withClockAhead(int offset) {
      line.put("ts", TICK * time + offset);
      return this;
    }

    boolean isIn(List<Step> cut) {
      return cut.stream().anyMatch(last -> last.process.equals(process) && last.time >= time);
    }

    boolean happenedBefore(Step other) {
      return time != other.time && other.clock.getOrDefault(process, 0) >= time;
    }
  }

  Simulation(long seed) {
    random = new SplittableRandom(seed);
  }

  void init(String process, Object... namesAndValues) {
    steps.computeIfAbsent(process, _ -> new ArrayList<>());
    inits.put(process, fields(namesAndValues));
  }

  Step step(String process) {
    return new Step(process);
  }

  Step last(String process) {
    return steps.get(process).getLast();
  }

  void later(Runnable action) {
    pending.add(action);
  }

  /** After about so many messages in a row would have arrived. */
  void after(int hops, Runnable action) {
    later(hops == 0 ? action : () -> after(hops - 1, action));
  }

  /** Runs what is pending in a random order, until nothing is. */
  void settle() {
    while (!pending.isEmpty()) {
      pending.remove(below(pending.size())).run();
    }
  }

  /** Tries each consistent cut, which it gives as each process's last step, if it has one. */
  boolean atSomeCut(Predicate<List<Step>> condition) {
    return atSomeCut(List.copyOf(steps.keySet()), 0, List.of(), condition);
  }

  private boolean atSomeCut(
      List<String> processes, int done, List<Step> cut, Predicate<List<Step>> condition) {
    for (String process : processes.subList(0, done)) {
      int reached =
          cut.stream().filter(it -> it.process.equals(process)).mapToInt(it -> it.time).sum();
      if (cut.stream().anyMatch(it -> it.clock.getOrDefault(process, 0) > reached)) {
        return false;
      }
    }
    if (done == processes.size()) {
      return condition.test(cut);
    }
    return atSomeCut(processes, done + 1, cut, condition)
        || steps.get(processes.get(done)).stream()
            .anyMatch(
                last ->
                    atSomeCut(processes, done + 1, Lists.concat(cut, List.of(last)), condition));
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  boolean chance(int percent) {
    return below(100) < percent;
  }

  <T> T oneOf(List<T> choices) {
    return choices.get(below(choices.size()));
  }

  /** At least one of them. */
  <T> List<T> someOf(List<T> choices) {
    T sure = oneOf(choices);
    return choices.stream().filter(it -> it.equals(sure) || chance(60)).toList();
  }

  RandomRun run(String recipe) {
    Map<String, String> logs = new TreeMap<>();
    steps.forEach(
        (process, log) ->
            logs.put(
                process + ".jsonl",
                json(fields("init", inits.getOrDefault(process, Map.of())))
                    + log.stream().map(step -> "\n" + json(step.line)).collect(joining())
                    + "\n"
                    + json(fields("end", log.size()))
                    + "\n"));
    return new RandomRun(recipe, logs);
  }

  /** A JSON object, whose values may be null. */
  static Map<String, Object> fields(Object... namesAndValues) {
    Map<String, Object> object = new LinkedHashMap<>();
    for (int at = 0; at < namesAndValues.length; at += 2) {
      object.put(namesAndValues[at].toString(), namesAndValues[at + 1]);
    }
    return object;
  }

  private static String json(Object value) {
    return switch (value) {
      case String text -> Json.quote(text);
      case List<?> list -> list.stream().map(Simulation::json).collect(joining(",", "[", "]"));
      case Map<?, ?> map ->
          map.entrySet().stream()
              .map(it -> Json.quote(it.getKey().toString()) + ":" + json(it.getValue()))
              .collect(joining(",", "{", "}"));
      case null, default -> String.valueOf(value);
    };
  }
}
