package io.cutcheck.generate.services;

import io.cutcheck.generate.log.LogWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A simulation in microseconds, which ends when the logs have all their events. A message takes at
 * least {@link #LEAST_DELAY}, and clocks are off by at most 200 each way. So {@link #SKEW} is a
 * true bound, and orders only events that are over 100 apart.
 */
final class TimedNetwork {
  static final int SKEW = 500;
  static final int LEAST_DELAY = 100;

  /** The delay of a message that is lost. */
  static final long NEVER = -1;

  private static final int MOST_OFFSET = 200;

  final SplittableRandom random;

  private final LogWriter logs;
  private final int[] offsets;
  private final int wanted;
  private final double[] popularity;
  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::at).thenComparingLong(Timer::number));
  private long now;
  private long timersSet;
  private long messages;
  private int written;
  private Runnable late = () -> {};

  private record Timer(long at, long number, Runnable action) {}

  /** One event of a process, as it is being written. */
  final class Step {
    final int process;
    private final StringJoiner sends = new StringJoiner(",", ",\"send\":[", "]").setEmptyValue("");
    private final Map<String, Map<String, String>> entries = new TreeMap<>();
    private final StringJoiner changes = new StringJoiner(",", ",\"set\":{", "}").setEmptyValue("");
    private String label = "";

    private Step(int process) {
      this.process = process;
    }

    Step label(String text) {
      label = ",\"label\":\"" + text + '"';
      return this;
    }

    /** The value is a string, a number, or null to empty a map. */
    Step set(String variable, Object value) {
      changes.add('"' + variable + "\":" + json(value));
      return this;
    }

    /** Null removes the key. */
    Step put(String map, String key, Object value) {
      entries.computeIfAbsent(map, _ -> new TreeMap<>()).put(key, '"' + key + "\":" + json(value));
      return this;
    }

    /**
     * @param data the members of a JSON object, or nothing
     */
    void send(int to, String data, long delay, Consumer<Step> arrival) {
      String id = Long.toString(++messages, Character.MAX_RADIX);
      sends.add(
          "{\"id\":\""
              + id
              + "\",\"to\":\"n"
              + to
              + (data.isEmpty() ? "\"}" : "\",\"data\":{" + data + "}}"));
      if (delay != NEVER) {
        after(delay, () -> write(to, ",\"recv\":[\"" + id + "\"]", arrival));
      }
    }

    void send(int to, Consumer<Step> arrival) {
      send(to, "", delay(), arrival);
    }
  }

  TimedNetwork(LogWriter logs, int events, int keys, SplittableRandom random) {
    this.logs = logs;
    this.wanted = events;
    this.random = random;
    this.offsets = random.ints(logs.processes(), -MOST_OFFSET, MOST_OFFSET + 1).toArray();
    this.popularity = new double[keys];
    for (int key = 0; key < keys; key++) {
      popularity[key] = (key > 0 ? popularity[key - 1] : 0) + StrictMath.pow(key + 1, -.99);
    }
  }

  int processes() {
    return offsets.length;
  }

  int keys() {
    return popularity.length;
  }

  /** By Zipf's law. */
  int anyKey() {
    int found = Arrays.binarySearch(popularity, random.nextDouble() * popularity[keys() - 1]);
    return Math.min(keys() - 1, found < 0 ? -found - 1 : found);
  }

  /** So many different ones, or all if there are fewer. */
  List<Integer> someKeys(int count) {
    return Stream.generate(this::anyKey).distinct().limit(Math.min(count, keys())).toList();
  }

  /** One in 200 is very slow. */
  long delay() {
    return LEAST_DELAY
        + (long) (random.nextExponential() * (random.nextInt(200) == 0 ? 10_000 : 200));
  }

  long delayOrLoss() {
    return random.nextInt(200) == 0 ? NEVER : delay();
  }

  long pause() {
    return 1 + (long) (random.nextExponential() * 1_000);
  }

  void after(long delay, Runnable action) {
    timers.add(new Timer(now + delay, timersSet++, action));
  }

  /** An event that receives nothing. */
  void after(long delay, int process, Consumer<Step> body) {
    after(delay, () -> step(process, body));
  }

  /** Only a timer may call this, and at most once. */
  void step(int process, Consumer<Step> body) {
    write(process, "", body);
  }

  /**
   * Runs the action when two thirds of the events have been written, or if nothing else is left to
   * do.
   */
  void lateInTheRun(Runnable action) {
    late = action;
  }

  /** If the protocol comes to rest too soon, the first process idles. */
  void run() {
    while (written < wanted) {
      if (timers.isEmpty() || written > wanted / 3 * 2) {
        late.run();
        late = () -> {};
      }
      Timer next = timers.isEmpty() ? new Timer(now + 1, 0, () -> step(0, _ -> {})) : timers.poll();
      now = next.at;
      next.action.run();
    }
  }

  private void write(int process, String receipt, Consumer<Step> body) {
    Step step = new Step(process);
    body.accept(step);
    step.entries.forEach(
        (map, patch) ->
            step.changes.add('"' + map + "\":{" + String.join(",", patch.values()) + "}"));
    logs.verbatim(
        process,
        "{\"ts\":"
            + (now + MOST_OFFSET + offsets[process])
            + step.label
            + receipt
            + step.sends
            + step.changes
            + "}");
    written++;
  }

  private static String json(Object value) {
    return value instanceof String ? "\"" + value + '"' : String.valueOf(value);
  }
}
