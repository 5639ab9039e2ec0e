package io.cutcheck.testkit;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Seeded runs of many shapes, each of which fits every query of {@link RandomQueries}.
 *
 * <p>Processes are {@code n0}, {@code n1}, and so on. Variables: booleans {@code a} and {@code b};
 * {@code lease}, a token that is passed on and now and then forged; integers {@code x} (any),
 * {@code up} (never falls, steps of 1), {@code term} (the lease's) and {@code balance} (less the
 * credits sent, plus those received); strings {@code role} (constant) and {@code mode}. Fields:
 * {@code credits}, {@code kind} and {@code urgent}.
 */
public final class RandomRuns {
  private record Message(String id, int to, int credits, int leaseTerm) {}

  private static final class Process {
    final StringBuilder log = new StringBuilder();
    int events;
    int up;
    int balance = 10;
    int term;
    boolean lease;
  }

  private final RandomChoices random;
  private final List<Process> processes = new ArrayList<>();
  private final List<Message> wire = new ArrayList<>();
  private final double chatter;
  private final double eagerness;
  private final double loss;
  private final double churn;
  private final double forgery;
  private final int leastCredits;
  private final int active;
  private final Optional<RandomHistory> history;
  private int sent;

  /** Two to five processes and up to 18 events: at most about two thousand cuts. */
  public static RandomRun tiny(long seed) {
    RandomChoices size = new RandomChoices(~seed);
    return of(seed, size.between(2, 5), size.between(1, 18));
  }

  /** Three or four processes and 25 to 50 events: some thousands of cuts, 34,000 at most. */
  public static RandomRun small(long seed) {
    RandomChoices size = new RandomChoices(~seed);
    return of(seed, size.between(3, 4), size.between(25, 50));
  }

  /** Up to 12 processes and 2,000 events: too large for brute force. */
  public static RandomRun medium(long seed) {
    RandomChoices size = new RandomChoices(~seed);
    return of(seed, size.between(4, 12), size.between(200, 2_000));
  }

  /** Exactly so many processes (at least two) and events (at least one). */
  public static RandomRun of(long seed, int processes, int events) {
    String recipe = "RandomRuns.of(%dL, %d, %d)".formatted(seed, processes, events);
    return new RandomRun(recipe, new RandomRuns(seed, processes, Optional.empty()).play(events));
  }

  /**
   * Two to four processes and up to 14 events, which also fit {@link RandomHistoryQueries}: with
   * labels, timestamps, duplicate deliveries, the maps {@code txn} and {@code log}, the string
   * {@code current} and the field {@code txn}.
   */
  public static RandomRun withHistory(long seed) {
    RandomChoices size = new RandomChoices(~seed);
    return withHistory(seed, size.between(2, 4), size.between(1, 14));
  }

  /** As {@link #withHistory(long)}, of any size. Longer runs have more keys. */
  public static RandomRun withHistory(long seed, int processes, int events) {
    String recipe = "RandomRuns.withHistory(%dL, %d, %d)".formatted(seed, processes, events);
    var history = Optional.of(new RandomHistory(seed, 3 + events / 20));
    return new RandomRun(recipe, new RandomRuns(seed, processes, history).play(events));
  }

  private RandomRuns(long seed, int size, Optional<RandomHistory> history) {
    this.history = history;
    random = new RandomChoices(seed);
    chatter = random.from(List.of(0.0, .15, .4, .4, .8, 1.0));
    eagerness = random.from(List.of(.2, .6, .6, .95));
    loss = random.from(List.of(0.0, 0.0, .1, .4));
    churn = random.from(List.of(.2, .5, .5, .9));
    forgery = random.from(List.of(0.0, 0.0, .15));
    leastCredits = random.from(List.of(-2, 0, 1));
    active = size > 2 && random.chance(.15) ? size - 1 : size;
    for (int index = 0; index < size; index++) {
      processes.add(start(index));
    }
  }

  private Process start(int index) {
    Process process = new Process();
    process.lease = index == 0;
    process.term = index == 0 ? 1 : 0;
    if (index >= 2 && random.chance(.15)) {
      process.balance = 0;
      return process;
    }
    Map<String, Object> init = new LinkedHashMap<>();
    init.put("a", random.chance(.2));
    init.put("b", random.chance(.1));
    init.put("x", random.between(0, 2));
    init.put("up", 0);
    init.put("lease", process.lease);
    init.put("term", process.term);
    init.put("balance", process.balance);
    init.put("role", quoted(index < 2 || random.chance(.5) ? "replica" : "client"));
    init.put("mode", quoted(random.of("idle", "idle", "")));
    history.ifPresent(it -> it.addToInit(index, init));
    process.log.append(object(Map.of("init", object(init)))).append('\n');
    return process;
  }

  private Map<String, String> play(int events) {
    for (int event = 0; event < events; event++) {
      act(!wire.isEmpty() && random.chance(eagerness) ? random.from(wire).to() : anyActive());
    }
    boolean sealed = random.chance(.8);
    Map<String, String> logs = new TreeMap<>();
    for (int index = 0; index < processes.size(); index++) {
      Process process = processes.get(index);
      String end = sealed ? "{\"end\":" + process.events + "}\n" : "";
      logs.put("n" + index + ".jsonl", process.log + end);
    }
    return logs;
  }

  private void act(int index) {
    Process process = processes.get(index);
    Map<String, Object> set = new LinkedHashMap<>();
    List<String> receipts = receive(index, set);
    List<String> sends = new ArrayList<>();
    if (sent == 0 || random.chance(chatter)) {
      for (int left = random.from(List.of(1, 1, 1, 2, 3)); left > 0; left--) {
        sends.add(sendPayment(process, set));
      }
    }
    if (process.lease && !set.containsKey("lease") && random.chance(.5)) {
      sends.add(send(0, process.term + 1, Map.of("kind", quoted("lease"))));
      set.put("lease", process.lease = false);
    } else if (random.chance(forgery)) {
      set.put("lease", process.lease = true);
    }
    change(process, set);
    history.ifPresent(it -> it.addToSet(set));
    Map<String, Object> event = new LinkedHashMap<>();
    event.put("seq", ++process.events);
    event.put("recv", receipts);
    event.put("send", sends);
    event.put("set", object(set));
    history.ifPresent(it -> it.addToEvent(index, receipts, event));
    event.values().removeIf(value -> value.equals(List.of()) || value.equals("{}"));
    process.log.append(object(event)).append('\n');
  }

  private List<String> receive(int index, Map<String, Object> set) {
    Process process = processes.get(index);
    List<String> ids = new ArrayList<>();
    for (Message message : List.copyOf(wire)) {
      if (message.to() == index && random.chance(.7)) {
        wire.remove(message);
        ids.add(quoted(message.id()));
        set.put("balance", process.balance += message.credits());
        if (message.leaseTerm() > 0) {
          set.put("lease", process.lease = true);
          set.put("term", process.term = message.leaseTerm());
        }
      }
    }
    return ids;
  }

  private void change(Process process, Map<String, Object> set) {
    if (random.chance(churn)) {
      set.put("a", random.chance(.5));
    }
    if (random.chance(churn)) {
      set.put("b", random.chance(.75));
    }
    if (random.chance(churn)) {
      set.put("x", random.between(-3, 5));
    }
    if (random.chance(.4)) {
      set.put("up", ++process.up);
    }
    if (random.chance(churn / 2)) {
      set.put("mode", quoted(random.of("idle", "busy", "down", "")));
    }
  }

  /** The run's first message has every field, so that every query fits. */
  private String sendPayment(Process process, Map<String, Object> set) {
    Map<String, Object> data = new LinkedHashMap<>();
    boolean pays = sent == 0 || random.chance(.7);
    int credits = pays ? random.between(leastCredits, 6) : 0;
    data.put("kind", quoted(pays ? "pay" : "ping"));
    if (pays) {
      data.put("credits", credits);
      set.put("balance", process.balance -= credits);
    }
    if (sent == 0 || random.chance(.5)) {
      data.put("urgent", random.chance(.6));
    }
    history.ifPresent(it -> it.addToData(data));
    return send(credits, 0, data);
  }

  private String send(int credits, int leaseTerm, Map<String, Object> data) {
    Message message = new Message("m" + sent++, anyActive(), credits, leaseTerm);
    if (!random.chance(loss)) {
      wire.add(message);
    }
    return "{\"id\":\"%s\",\"to\":\"n%d\",\"data\":%s}"
        .formatted(message.id(), message.to(), object(data));
  }

  private int anyActive() {
    return random.between(0, active - 1);
  }

  static String quoted(String text) {
    return '"' + text + '"';
  }

  static String object(Map<String, Object> entries) {
    Stream<String> members =
        entries.entrySet().stream().map(e -> quoted(e.getKey()) + ":" + e.getValue());
    return members.collect(joining(",", "{", "}"));
  }
}
