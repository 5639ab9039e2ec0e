package io.cutcheck.testkit;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Seeded runs of a small system with conservation laws. A {@code source} makes amounts and keeps
 * each in its outbox until the {@code broker} has it. The broker's log goes down a chain of two
 * {@code sink}s, and is trimmed once the last has applied it. Beside that, the sinks move units of
 * two accounts to each other. A faulty run now and then books a wrong amount, or forgets too early.
 */
public final class RandomPipelines {
  /** Two expressions that are equal at every cut of a sound run; for each {@code k}, if keyed. */
  public record Law(String left, String right, boolean keyed) {}

  private static final String WAITING =
      """
      sum(proc("source").outbox[i] for i in proc("source").outbox if i > proc("broker").seen)\
       + sum(b.record[r] for b in procs("broker") for r in b.record\
       if r > max(s.applied[r // 1000] for s in procs))\
      """;

  private static final String UNITS = "sum(p.units[k] for p in procs)";

  public static final List<Law> LAWS =
      List.of(
          new Law(WAITING + " + max(s.settled for s in procs)", "proc(\"source\").made", false),
          new Law(
              """
              sum((p.outbox[i] if i - proc("broker").seen > 0 else 0) for p in procs for i in p.outbox)\
               + sum(proc("broker").record[r] for r in keys("record")\
               if all(s.applied[0] < r for s in procs("sink*")))\
              """,
              "proc(\"source\").made - max(proc(\"sink0\").settled, proc(\"sink1\").settled)",
              false),
          new Law(
              "sum(p.units[k] for p in procs for k in p.units) + sum(m.units for m in inflight)",
              "20",
              false),
          new Law(UNITS + " + sum(m.units for m in inflight if m.account == k)", "10", true),
          new Law(
              UNITS + " + sum(m.units if m.account == k else 0 for m in sent)",
              "10 + sum(m.units for m in received if k == m.account)",
              true));

  private record Message(String id, String to, Runnable effect) {}

  private final RandomChoices random;
  private final double faults;
  private final Map<String, StringBuilder> logs = new TreeMap<>();
  private final List<Message> wire = new ArrayList<>();
  private final List<Integer> amounts = new ArrayList<>(List.of(0));
  private final int[][] units = {{5, 5}, {5, 5}};
  private final int[] applied = new int[2];
  private final Map<String, Object> set = new LinkedHashMap<>();
  private final List<String> sends = new ArrayList<>();
  private int seen;
  private int messages;
  private int now;

  private RandomPipelines(long seed, boolean faulty) {
    random = new RandomChoices(seed);
    faults = faulty ? .1 : 0;
    init("source", "\"made\":0,\"outbox\":{\"0\":0}");
    init("broker", "\"seen\":0,\"record\":{\"0\":0}");
    for (String sink : List.of("sink0", "sink1")) {
      init(sink, "\"settled\":0,\"applied\":{\"0\":0},\"units\":{\"a\":5,\"b\":5}");
    }
  }

  public static RandomRun of(long seed, int events, boolean faulty) {
    RandomPipelines system = new RandomPipelines(seed, faulty);
    system.moveUnits();
    for (int event = 1; event < events; event++) {
      system.step();
    }
    Map<String, String> files = new TreeMap<>();
    system.logs.forEach((name, log) -> files.put(name + ".jsonl", log.toString()));
    return new RandomRun("RandomPipelines.of(%d, %d, %b)".formatted(seed, events, faulty), files);
  }

  private void init(String process, String values) {
    logs.put(process, new StringBuilder("{\"init\":{" + values + "}}\n"));
  }

  private void step() {
    if (!wire.isEmpty() && random.chance(.7)) {
      Message message = wire.remove(random.between(0, Math.min(wire.size(), 4) - 1));
      message.effect.run();
      log(message.to, "\"recv\":[\"" + message.id + "\"],");
    } else if (random.chance(.75)) {
      make();
    } else {
      moveUnits();
    }
  }

  private void make() {
    int index = amounts.size();
    amounts.add(random.between(1, 4));
    set.put("made", total(index));
    set.put("outbox", entries(index - 1, index, true));
    send("broker", "", () -> publish(index));
    log("source", "");
  }

  /** Each message stands for all entries up to its own, so the order of delivery is free. */
  private void publish(int upTo) {
    int from = seen;
    if (upTo > from) {
      seen = upTo;
      set.put("seen", upTo);
      set.put("record", entries(from, upTo, true));
      int forgotten = random.chance(faults) ? upTo + 1 : upTo;
      send("source", "", () -> set.put("outbox", entries(from, forgotten, false)));
      send("sink0", "", () -> apply(0, upTo));
    }
  }

  private void apply(int sink, int upTo) {
    int from = applied[sink];
    if (upTo > from) {
      applied[sink] = upTo;
      set.put("applied", "{\"0\":" + upTo + "}");
      set.put("settled", booked(total(upTo)));
      if (sink == 0) {
        send("sink1", "", () -> apply(1, upTo));
      } else {
        send("broker", "", () -> set.put("record", entries(from, upTo, false)));
      }
    }
  }

  private void moveUnits() {
    int from = random.between(0, 1);
    int account = random.between(0, 1);
    int amount = random.between(1, 3);
    String data = "\"account\":\"%c\",\"units\":%d".formatted('a' + account, amount);
    addUnits(from, account, -amount);
    send("sink" + (1 - from), data, () -> addUnits(1 - from, account, booked(amount)));
    log("sink" + from, "");
  }

  private void addUnits(int sink, int account, int amount) {
    units[sink][account] += amount;
    set.put("units", "{\"%c\":%d}".formatted('a' + account, units[sink][account]));
  }

  private int booked(int amount) {
    return random.chance(faults) ? amount + random.from(List.of(-3, -1, 1, 3)) : amount;
  }

  private int total(int upTo) {
    return amounts.subList(0, upTo + 1).stream().mapToInt(Integer::intValue).sum();
  }

  /** A patch that adds or removes the entries after one index and up to another. */
  private String entries(int after, int upTo, boolean adds) {
    List<String> patch = new ArrayList<>();
    for (int index = after + 1; index <= upTo; index++) {
      patch.add("\"" + index + "\":" + (adds ? amounts.get(index) : "null"));
    }
    return "{" + String.join(",", patch) + "}";
  }

  private void send(String to, String data, Runnable effect) {
    String id = "m" + messages++;
    wire.add(new Message(id, to, effect));
    sends.add("{\"id\":\"%s\",\"to\":\"%s\",\"data\":{%s}}".formatted(id, to, data));
  }

  private void log(String process, String receipt) {
    String changes =
        set.entrySet().stream()
            .map(entry -> "\"" + entry.getKey() + "\":" + entry.getValue())
            .collect(Collectors.joining(","));
    logs.get(process)
        .append(
            "{%s\"ts\":%d,\"set\":{%s},\"send\":[%s]}\n"
                .formatted(receipt, now++, changes, String.join(",", sends)));
    set.clear();
    sends.clear();
  }
}
