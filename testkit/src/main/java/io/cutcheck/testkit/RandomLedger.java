package io.cutcheck.testkit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Runs that conserve money in three ways, and the laws that say so. A few tokens wander among the
 * processes and each event passes one on, so even many processes have few cuts. A process acts only
 * on what has reached it by messages, unless it is hasty: then it sometimes acts on what has merely
 * happened, which keeps the laws in the order of the timestamps but not at every cut.
 */
public final class RandomLedger {
  private static final String IN_LOG =
      "sum(b.record[r] for b in procs for r in b.record if r >= max(l.applied[0] for l in procs))";
  private static final String IN_OUTBOXES =
      "sum(a.outbox[i] for a in procs for i in a.outbox if i > proc(\"n0\").seen[name(a)])";
  private static final String PIPELINE =
      "sum(a.captured for a in procs) - %s - %s - max(l.settled for l in procs)"
          .formatted(IN_OUTBOXES, IN_LOG);
  private static final String TRANSFERS =
      "sum(p.balance for p in procs) - sum(p.amount[k] for p in procs for k in p.done"
          + " if not any(q != p and k in q.done for q in procs))";

  /** Each says that a law is broken. */
  public static final List<String> BREACHES =
      List.of(
          PIPELINE + " != 0",
          "abs("
              + PIPELINE.replace(
                  "r >= max(l.applied[0] for l in procs)", "all(l.applied[0] <= r for l in procs)")
              + ") > 0",
          TRANSFERS + " != 0",
          "(" + TRANSFERS + ") // 3 != 0 or " + TRANSFERS + " < 0",
          "any(sum(p.share[k] for p in procs) + sum(m.rights for m in inflight if m.account == k)"
              + " != 100 for k in keys(\"share\"))",
          "sum(p.share[k] for p in procs for k in p.share) + sum(m.rights for m in inflight) !="
              + " 300",
          "sum(p.share[0] for p in procs) + sum(m.rights for m in inflight for p in procs if"
              + " m.account == 0 and name(p) == dst(m) and seq(p) < seq(p) + p.captured % 2 + 1) !="
              + " 100",
          "any(l.applied[0] > 0 and l.applied[0] > proc(\"n0\").logged for l in procs)",
          "any(p.amount[k] < 0 and not any(q.amount[k] > 0 for q in procs) for p in procs for k in"
              + " p.done)");

  /** Something that a process did at one of its events, with a number that goes with it. */
  private record Fact(int process, int event, int value) {}

  private record Token(int to, int[] clock, int account, int rights, String id) {}

  private final Random random;
  private final double haste;
  private final int[][] clocks;
  private final StringBuilder[] logs;
  private final Map<String, Integer> totals = new HashMap<>();
  private final Map<Integer, List<Fact>> outboxes = new HashMap<>();
  private final List<Fact> records = new ArrayList<>();
  private final List<Fact> applications = new ArrayList<>();
  private final Map<Integer, Fact> openTransfers = new TreeMap<>();

  /** What the present event sets. */
  private final Map<String, Object> set = new TreeMap<>();

  private int process;

  /**
   * @param processes at least three: a broker, two replicas of its log, and any others
   * @param haste how often a process acts on what it can't know; with 0, every law is kept. Below
   *     1, it also books an amount twice now and then
   */
  public static RandomRun of(long seed, int processes, int events, int tokens, double haste) {
    var ledger = new RandomLedger(seed, processes, haste);
    ledger.simulate(events, tokens);
    Map<String, String> logs = new TreeMap<>();
    IntStream.range(0, processes)
        .forEach(p -> logs.put("n" + p + ".jsonl", ledger.logs[p].toString()));
    return new RandomRun(
        "RandomLedger.of(%dL, %d, %d, %d, %s)".formatted(seed, processes, events, tokens, haste),
        logs);
  }

  private RandomLedger(long seed, int processes, double haste) {
    this.random = new Random(seed);
    this.haste = haste;
    clocks = new int[processes][processes];
    logs =
        IntStream.range(0, processes)
            .mapToObj(_ -> new StringBuilder())
            .toArray(StringBuilder[]::new);
    logs[0].append(
        """
        {"init":{"share":{"0":100,"1":100,"2":100},"record":{"-1":0},"outbox":{"0":0},"seen":{"n0":0},\
        "applied":{"0":0},"amount":{"-1":0},"done":{"-1":true},\
        "captured":0,"settled":0,"logged":0,"balance":0}}
        """);
    IntStream.range(0, 3).forEach(account -> totals.put("0 share " + account, 100));
  }

  private void simulate(int events, int tokenCount) {
    Token[] tokens = new Token[tokenCount];
    for (int now = 0; now < events; now++) {
      int which = random.nextInt(tokenCount);
      Token token = tokens[which];
      process = token == null ? anyProcess() : token.to;
      set.clear();
      int[] clock = clocks[process];
      if (token != null) {
        IntStream.range(0, clock.length)
            .forEach(p -> clock[p] = Math.max(clock[p], token.clock[p]));
        add("share", token.account, perhapsTwice(token.rights));
      }
      clock[process]++;
      act(now);
      Token next =
          new Token(anyProcess(), clock.clone(), random.nextInt(3), random.nextInt(4), "m" + now);
      add("share", next.account, -next.rights);
      logs[process].append(
          """
          {"ts":%d,"recv":[%s],"set":%s,"send":[{"id":"%s","to":"n%d","data":{"account":%d,"rights":%d}}]}
          """
              .formatted(
                  now,
                  token == null ? "" : '"' + token.id + '"',
                  json(set),
                  next.id,
                  next.to,
                  next.account,
                  next.rights));
      tokens[which] = next;
    }
  }

  /** The broker and its replicas get half of the visits. */
  private int anyProcess() {
    return random.nextInt(random.nextBoolean() ? 3 : clocks.length);
  }

  private void act(int now) {
    if (process == 0) {
      broker();
    } else if (process < 3) {
      replica();
    }
    if (process > 0 && random.nextBoolean()) {
      List<Fact> outbox = outboxes.computeIfAbsent(process, _ -> new ArrayList<>());
      outbox.add(fact(random.nextInt(1, 9)));
      put("outbox", outbox.size(), outbox.getLast().value);
      add("captured", null, outbox.getLast().value);
    }
    for (int id : List.copyOf(openTransfers.keySet())) {
      Fact firstHalf = openTransfers.get(id);
      if (firstHalf.process != process && knows(firstHalf) && random.nextInt(3) == 0) {
        book(id, -perhapsTwice(openTransfers.remove(id).value));
      }
    }
    if (random.nextInt(3) == 0) {
      openTransfers.put(now, fact(random.nextInt(1, 9)));
      book(now, openTransfers.get(now).value);
    }
  }

  private void book(int transfer, int amount) {
    put("done", transfer, true);
    put("amount", transfer, amount);
    add("balance", null, amount);
  }

  /** Moves entries from the outboxes to its log, and drops the records that have been applied. */
  private void broker() {
    outboxes.forEach(
        (producer, outbox) -> {
          int seen = totals.getOrDefault("0 seen n" + producer, 0);
          for (; seen < outbox.size() && knows(outbox.get(seen)); seen++) {
            put("record", records.size(), outbox.get(seen).value);
            records.add(fact(outbox.get(seen).value));
            add("seen", "n" + producer, 1);
            add("logged", null, 1);
          }
        });
    int applied = applications.stream().filter(this::knows).mapToInt(Fact::value).max().orElse(0);
    IntStream.range(0, applied).forEach(offset -> put("record", offset, null));
  }

  private void replica() {
    int applied = totals.getOrDefault(process + " applied 0", 0);
    for (; applied < records.size() && knows(records.get(applied)); applied++) {
      add("applied", 0, 1);
      add("settled", null, records.get(applied).value);
    }
    applications.add(fact(applied));
  }

  private int perhapsTwice(int amount) {
    return haste < 1 && random.nextDouble() < haste / 10 ? 2 * amount : amount;
  }

  private Fact fact(int value) {
    return new Fact(process, clocks[process][process], value);
  }

  private boolean knows(Fact fact) {
    return clocks[process][fact.process] >= fact.event || random.nextDouble() < haste;
  }

  /** Adds to a variable, or with a key to a map's entry. */
  private void add(String name, Object key, int amount) {
    int total = totals.merge(process + " " + name + " " + key, amount, Integer::sum);
    if (key == null) {
      set.put(name, total);
    } else {
      put(name, key, total);
    }
  }

  @SuppressWarnings("unchecked")
  private void put(String map, Object key, Object value) {
    ((Map<String, Object>) set.computeIfAbsent(map, _ -> new TreeMap<>()))
        .put(key.toString(), value);
  }

  private static String json(Object value) {
    if (!(value instanceof Map<?, ?> map)) {
      return String.valueOf(value);
    }
    var object = new StringJoiner(",", "{", "}");
    map.forEach((key, entry) -> object.add("\"" + key + "\":" + json(entry)));
    return object.toString();
  }
}
