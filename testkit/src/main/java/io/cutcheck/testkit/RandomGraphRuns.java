package io.cutcheck.testkit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Small runs with edges that come and go, and a store that may have several servers, answer from
 * the past, or never answer.
 */
public final class RandomGraphRuns {
  private final RandomChoices random;
  private final List<String> names;
  private final List<String> nodes;
  private final List<String> keys;
  private final double stray;
  private final double stale;
  private final double busy;
  private final double dense;
  private final Map<String, List<Integer>> values = new HashMap<>();
  private final List<Message> pending = new ArrayList<>();
  private int ids;

  private record Message(
      int id,
      String from,
      String to,
      String kind,
      int op,
      String key,
      int value,
      int old,
      String u,
      String v) {
    String json() {
      return "{'id':'m%d','to':'%s','data':{'kind':'%s','op':%d,'key':'%s','value':%d,'text':'%s','old':%d,'u':'%s','v':'%s'}}"
          .formatted(id, to, kind, op, key, value, value == 0 ? "" : "v" + value, old, u, v);
    }
  }

  private RandomGraphRuns(long seed, int mostProcesses) {
    random = new RandomChoices(seed * 7919 + 13);
    names = IntStream.range(0, random.between(2, mostProcesses)).mapToObj(it -> "n" + it).toList();
    nodes =
        List.of("a", "b", "c", "d", "e", "f")
            .subList(0, random.between(3, mostProcesses > 4 ? 6 : 4));
    keys = random.chance(.6) ? List.of("x") : List.of("x", "y");
    stray = random.from(List.of(0., .6, 1.));
    stale = random.from(List.of(0., 0., .5, .9));
    busy = random.from(List.of(.5, .9));
    dense = random.from(List.of(.2, .4, .7));
  }

  /** Small enough for brute force. */
  public static RandomRun small(long seed) {
    return of(seed, 4, 14);
  }

  public static RandomRun of(long seed, int mostProcesses, int mostEvents) {
    return new RandomRun(
        "RandomGraphRuns.of(%d, %d, %d)".formatted(seed, mostProcesses, mostEvents),
        new RandomGraphRuns(seed, mostProcesses).logs(mostEvents));
  }

  private Map<String, String> logs(int mostEvents) {
    Map<String, String> logs = new TreeMap<>();
    names.forEach(
        name ->
            logs.put(
                name + ".jsonl",
                name.equals("n0")
                    ? "{'init':{'up':true,'x':0,'waits':{'a':'b'},'holds':{'c':'a'},'next':{'1':2}}}\n"
                    : "{'init':{'up':true,'x':0,'waits':{},'holds':{},'next':{}}}\n"));
    for (int step = 0, steps = random.between(mostEvents / 2, mostEvents); step < steps; step++) {
      String name =
          !pending.isEmpty() && random.chance(.8) ? random.from(pending).to : random.from(names);
      logs.merge(name + ".jsonl", event(name, step), String::concat);
    }
    logs.replaceAll((_, log) -> log.replace('\'', '"'));
    return logs;
  }

  private String event(String name, int step) {
    List<Message> arrived =
        pending.stream().filter(it -> it.to.equals(name) && random.chance(.9)).toList();
    List<Message> sent =
        new ArrayList<>(
            arrived.stream()
                .filter(it -> List.of("put", "cas", "get").contains(it.kind))
                .map(this::answer)
                .toList());
    if (step == 0 || random.chance(busy)) {
      sent.add(request(name));
    }
    if (random.chance(.15)) {
      sent.add(
          new Message(
              ++ids,
              name,
              random.from(names),
              "edge",
              0,
              "",
              0,
              0,
              random.from(nodes),
              random.from(nodes)));
    }
    pending.removeAll(arrived);
    sent.stream().filter(_ -> random.chance(.93)).forEach(pending::add);
    return "{'recv':%s,'send':%s,'set':{%s}%s}\n"
        .formatted(
            arrived.stream().map(it -> "'m" + it.id + "'").toList(),
            sent.stream().map(Message::json).toList(),
            String.join(",", changes()),
            step == 0 || random.chance(.9) ? ",'ts':" + (step + names.indexOf(name) % 2) : "");
  }

  private List<Integer> valuesOf(String key) {
    return values.computeIfAbsent(key, _ -> new ArrayList<>(List.of(0)));
  }

  private int recent(String key, int count) {
    return valuesOf(key).get(Math.max(0, valuesOf(key).size() - random.between(1, count)));
  }

  private Message request(String name) {
    String kind = random.of("put", "put", "cas", "get", "get");
    String key = random.from(keys);
    int op = ++ids;
    // Now and then a swap expects what a later one will store.
    int old =
        !kind.equals("cas") ? 0 : random.chance(.1) ? op + random.between(-3, 3) : recent(key, 2);
    return new Message(
        op,
        name,
        random.chance(stray) ? random.from(names) : "n0",
        kind,
        op,
        key,
        kind.equals("get") ? 0 : op,
        old,
        "",
        "");
  }

  private Message answer(Message request) {
    int seen =
        !random.chance(stale)
            ? recent(request.key, 1)
            : random.chance(.1) ? request.old : recent(request.key, 3);
    if (request.kind.equals("put") || request.kind.equals("cas") && seen == request.old) {
      seen = request.value;
      valuesOf(request.key).add(seen);
    }
    return new Message(
        ++ids, request.to, request.from, "ok", request.op, request.key, seen, 0, "", "");
  }

  private List<String> changes() {
    List<String> changes = new ArrayList<>();
    if (random.chance(.3)) {
      changes.add("'up':" + random.chance(.7));
    }
    if (random.chance(.3)) {
      changes.add("'x':" + random.between(0, 3));
    }
    if (random.chance(.3)) {
      changes.add(
          "'next':{'%d':%s}"
              .formatted(random.between(0, 3), random.of("0", "1", "2", "3", "null")));
    }
    for (String map : List.of("waits", "holds")) {
      int tail = random.between(0, nodes.size() - 1);
      String head =
          nodes.get(
              (tail + random.between(random.chance(.05) ? 0 : 1, nodes.size() - 1)) % nodes.size());
      if (random.chance(.3)) {
        changes.add("'" + map + "':null");
      } else if (random.chance(dense)) {
        changes.add("'%s':{'%s':'%s'}".formatted(map, nodes.get(tail), head));
      }
    }
    return changes;
  }
}
