package io.cutcheck.check;

import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.testkit.Seeds;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LookupsByValueTest {
  private static final int RUNS = Integer.getInteger("runs", 12);

  private static final List<String> OF_ENTRIES =
      List.of(
          "any(count(p.current == k for p in procs) > N for k in keys(\"txn\"))",
          "any(count(q.x == p.x and q.b for q in procs) >= N for p in procs if p.a)",
          "any(count(prev(q).x == p.up and q != p and q.current in p.txn for q in procs) > N for p"
              + " in procs)",
          "any(count(q.x == m.credits and before(sender(m), q) for q in procs) > N for m in"
              + " inflight)",
          "sum(count(p.x == i for p in procs) for i in keys(\"log\")) > N",
          "sum(count(p.log[j] == i - 1 for p in procs for j in p.log) for i in keys(\"log\")) > N",
          "sum(count(p.log[j] == i - 1 for p in procs for j in keys(\"log\")) for i in"
              + " keys(\"log\")) > 4 * N",
          "sum(max(j for p in procs for j in p.log if p.log[j] == m.credits) for m in inflight) >"
              + " N",
          "count(src(m) == name(proc(\"n0\")) and dst(m) == name(proc(\"n1\")) for m in inflight) >"
              + " N",
          "count(a.urgent and (a.kind != b.kind or a.credits < b.credits) for a in sent for b in"
              + " received) > 3 * N",
          "sum(1 if a.txn != b.txn or a == b else 0 for a in sent for b in inflight) > 3 * N");

  @Test
  void membersFoundByTheirValuesAreAllThatCount() {
    Seeds.inParallel(
        LongStream.range(0, RUNS),
        seed ->
            NormalFormsTest.compare(RandomRuns.withHistory(seed, 4, 13), atEachBound(OF_ENTRIES)));
  }

  @Test
  void aLongHistoryIsTestedForManyValues() {
    String score =
        "sum(i * count(p.x == i - 12 for p in procs) for i in keys(\"slots\")) == 21 + N";
    String slots =
        IntStream.range(0, 18).mapToObj("\"%d\":1"::formatted).collect(Collectors.joining(","));
    Random random = new Random(1);
    Map<String, String> logs = new TreeMap<>();
    for (String name : List.of("a.jsonl", "b.jsonl")) {
      logs.put(
          name,
          random
              .ints(80, -3, 6)
              .mapToObj("{\"set\":{\"x\":%d}}\n"::formatted)
              .collect(
                  Collectors.joining("", "{\"init\":{\"x\":2,\"slots\":{" + slots + "}}}\n", "")));
    }
    NormalFormsTest.compare(
        new RandomRun("two long histories", logs),
        atEachBound(
            List.of(
                score,
                "sum(p.x for p in procs if seq(p) > 9 and seq(p) < 14) == 5 + N",
                "sum(min(p.x + 3, 4 if seq(p) > 75 else 0) for p in procs) == 1 + N")));
  }

  @Test
  void theAgeOfAKeyIsComparedWithoutAStepForEachTick() {
    StringBuilder log = new StringBuilder();
    for (int event = 1; event <= 120; event++) {
      String since =
          event % 20 == 0 ? "\"k%d\":%s".formatted(event % 3, event == 80 ? "null" : event) : "";
      log.append("{\"set\":{\"now\":%d,\"since\":{%s}}}\n".formatted(event, since));
    }
    List<String> ages =
        Stream.of("<", "<=", ">", ">=", "==")
            .map("count(p.now - p.since[k] %s 3N for p in procs for k in p.since) == 1"::formatted)
            .toList();
    NormalFormsTest.compare(
        new RandomRun("a clock", Map.of("a.jsonl", log.toString())), atEachBound(ages));
  }

  @Test
  void manyProcessesAreGroupedByTheirChangingValues() {
    List<String> crowds =
        List.of(
            "any(count(q.x == p.x for q in procs) > 3 + N for p in procs if p.x != 0)",
            "not any(sum(q.up + 1 for q in procs if q.mode == p.mode) < 2 + N for p in procs if"
                + " p.b)",
            "any(count(q.x == p.up for q in procs) == N and p.a for p in procs)");
    Seeds.inParallel(
        LongStream.range(0, RUNS),
        seed -> NormalFormsTest.compare(RandomRuns.of(seed, 9, 8), atEachBound(crowds)));
  }

  private static List<String> atEachBound(List<String> predicates) {
    return predicates.stream()
        .flatMap(it -> Stream.of("0", "1", "2").map(bound -> "possibly " + it.replace("N", bound)))
        .toList();
  }
}
