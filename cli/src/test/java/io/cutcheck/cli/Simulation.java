package io.cutcheck.cli;

import static java.util.stream.Collectors.joining;

import io.cutcheck.query.Json;
import io.cutcheck.testkit.RandomRun;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A seeded scheduler and network for a simulated system, which writes that system's logs. */
final class Simulation {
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
      line.putAll(fields("ts", time, "set", changes, "send", sends));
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
