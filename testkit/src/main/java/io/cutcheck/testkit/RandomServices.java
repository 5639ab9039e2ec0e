package io.cutcheck.testkit;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Question;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Runs in which each call does something to a register, a string, a queue, a lock and a pair of
 * counters, any of which may lie; and the questions whether those are linearizable.
 */
public final class RandomServices {
  private static final String MODELS =
      """
      [params]
      nobody = ""
      [model.lock]
      init = { holder = "" }
      "acquire(who)" = { if = 'holder == nobody', set = { holder = 'who' } }
      "release(who)" = { if = 'holder == who', set = { holder = '""' } }
      "refused(who)" = { if = 'holder not in [""] and holder != who' }
      [model.pair]
      init = { count = 1, right = 0, turned = false }
      "add(n)" = { set = { count = 'max(count + n, -9)' } }
      "flip()" = { set = { count = 'right', right = 'count', turned = 'not turned' } }
      "look(n, strict)" = { if = 'count - right == n if strict or turned else abs(count - right) == abs(-n)' }
      """;

  /** For each kind of key, its operations. The first word of one is its value of a variable. */
  private static final Map<String, List<String>> OPERATIONS =
      new TreeMap<>(
          Map.of(
              "f",
                  List.of(
                      "write(@, e.value",
                      "swap(@, e.old, e.value",
                      "read(@, e.value",
                      "differs(@, e.value"),
              "text_f",
                  List.of(
                      "write(@, e.text", "append(@, e.text", "read(@, e.text", "differs(@, e.text"),
              "queue_f", List.of("enqueue(@, e.item", "dequeue(@, e.item"),
              "lock_f",
                  List.of(
                      "lock.acquire(@, name(e)",
                      "lock.release(@, name(e)",
                      "lock.refused(@, name(e)"),
              "pair_f",
                  List.of(
                      "pair.add(@, e.amount",
                      "pair.flip(@",
                      "pair.look(@, e.amount, e.value == 1")));

  private final RandomChoices random;

  /** One line of a log. One that ends a call has the moment at which that takes effect. */
  private record Line(
      String process, String label, List<String> keys, double moment, List<String> set) {}

  public RandomServices(long seed) {
    random = new RandomChoices(seed * 104_729 + 7);
  }

  /** Small enough for brute force. */
  public static RandomRun small(long seed) {
    return run(seed, 4, 12);
  }

  public static RandomRun run(long seed, int mostProcesses, int mostEvents) {
    return new RandomRun(
        "RandomServices.run(%d, %d, %d)".formatted(seed, mostProcesses, mostEvents),
        new RandomServices(seed).logs(mostProcesses, mostEvents));
  }

  private Map<String, String> logs(int mostProcesses, int mostEvents) {
    List<String> names =
        IntStream.range(0, random.between(2, mostProcesses)).mapToObj(it -> "n" + it).toList();
    Map<String, List<Integer>> times = new HashMap<>();
    Map<String, List<String>> inboxes = new HashMap<>();
    names.forEach(name -> times.put(name, new ArrayList<>(List.of(-1))));
    names.forEach(name -> inboxes.put(name, new ArrayList<>()));
    double chatter = random.from(List.of(0., .4, .9));
    double unknown = random.from(List.of(0., .15, .4));
    List<Line> lines = new ArrayList<>();
    for (int step = 0, steps = random.between(mostEvents / 2, mostEvents); step < steps; step++) {
      List<String> waiting = names.stream().filter(it -> !inboxes.get(it).isEmpty()).toList();
      String name = random.from(waiting.isEmpty() || random.chance(.3) ? names : waiting);
      List<String> keys =
          new ArrayList<>(
              List.of("'recv':" + inboxes.get(name), "'ts':" + (step + names.indexOf(name) % 2)));
      inboxes.get(name).clear();
      if (random.chance(chatter)) {
        String to = random.from(names);
        keys.add("'send':[{'id':'m%d','to':'%s'}]".formatted(step, to));
        inboxes.get(to).add("'m" + step + "'");
      }
      List<Integer> own = times.get(name);
      int began = Math.max(0, own.size() - (random.chance(.8) ? 1 : 2));
      own.add(step);
      String label = random.chance(.2) ? "idle" : random.chance(unknown) ? "info" : "ok";
      double moment =
          random.between(
              100 * own.get(began) + 1, 100 * (label.equals("ok") ? step : step + 6) - 1);
      lines.add(new Line(name, label, keys, moment, new ArrayList<>(List.of("'began':" + began))));
    }
    serve(lines);
    Map<String, String> logs = new TreeMap<>();
    String init =
        "{'init':{'began':0,'key':'x'," + new RandomService(random, 0, 2).call("n0") + "}}\n";
    names.forEach(name -> logs.put(name + ".jsonl", init));
    for (Line line : lines) {
      logs.merge(
          line.process + ".jsonl",
          "{'label':'%s',%s,'set':{%s}}\n"
              .formatted(line.label, String.join(",", line.keys), String.join(",", line.set)),
          String::concat);
    }
    logs.replaceAll((_, log) -> log.replace('\'', '"'));
    return logs;
  }

  private void serve(List<Line> lines) {
    double lies = random.from(List.of(0., 0., 3., 8.)) / Math.max(10, lines.size());
    int values = random.from(List.of(2, 2, 4, 1000));
    List<String> keys = random.chance(.75) ? List.of("x") : List.of("x", "y");
    Map<String, RandomService> services = new HashMap<>();
    for (Line line :
        lines.stream()
            .filter(it -> !it.label.equals("idle"))
            .sorted(Comparator.comparingDouble(Line::moment))
            .toList()) {
      String key = random.from(keys);
      RandomService service =
          line.label.equals("info") && random.chance(.4)
              ? new RandomService(random, 0, values)
              : services.computeIfAbsent(key, _ -> new RandomService(random, lies, values));
      line.set.add("'key':'" + key + "'," + service.call(line.process));
    }
  }

  /** It fits any of these runs, but its operations may be invalid. */
  public Question next() {
    String variable = random.chance(.3) ? "f" : random.from(List.copyOf(OPERATIONS.keySet()));
    String key = random.chance(.8) ? "e.key" : random.of("'all'", "(e.key, 7)");
    boolean isPlain = random.chance(.4);
    List<String> generators = new ArrayList<>();
    for (String operation : OPERATIONS.get(variable)) {
      String start = operation.replace("@", key) + (isPlain ? ", prev(e)" : ", c");
      String which =
          "e.%s == '%s'%s"
              .formatted(
                  variable,
                  operation.replaceAll(".*\\.(?=\\w+\\(@)|\\(@.*", ""),
                  isPlain ? "" : " for c in history(e) if seq(c) == e.began");
      if (random.chance(.2) && start.startsWith("swap")) {
        start = start.replace("swap", "ensure");
      } else if (random.chance(.2) && operation.equals("write(@, e.text")) {
        start =
            start.replace("write", random.of("swap", "ensure")).replace("e.text", "'a', e.text");
      }
      String answer = random.chance(.93) ? ", e" : random.chance(.85) ? "" : ", prev(e)";
      for (int copies = random.chance(.1) ? 2 : 1; copies > 0; copies--) {
        generators.add(
            random.between(0, generators.size()),
            "(%s%s) for e in events if label(e) == 'ok' and %s)".formatted(start, answer, which));
      }
      if (random.chance(.8)) {
        String blind =
            operation.startsWith("dequeue") && random.chance(.7)
                ? start.replace(", e.item", "")
                : start;
        generators.add(
            "(%s) for e in events if label(e) == 'info' and %s)".formatted(blind, which));
      }
    }
    String query =
        "%s not linearizable(%s)"
            .formatted(random.of("possibly", "definitely"), String.join(", ", generators));
    try {
      Question question =
          Suite.parse(MODELS + "[q]\nquery = '" + query.replace('\'', '"') + "'")
              .questions()
              .getFirst();
      return question.withSkew(ClockSkew.parse(random.of("inf", "inf", "0", "0", "1", "3")));
    } catch (SuiteError e) {
      throw new IllegalStateException(query, e);
    }
  }
}
