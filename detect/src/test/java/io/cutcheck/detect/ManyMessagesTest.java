package io.cutcheck.detect;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.search.Workers;
import io.cutcheck.query.Queries;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Runs with few events, so that brute force can follow, but with messages enough to be grouped. */
class ManyMessagesTest {
  private static final List<String> PREDICATES =
      List.of(
          "any(count(src(m) == name(p) or name(p) == dst(m) for m in inflight) == 4 * %d for p in"
              + " procs)",
          "count(m.k == 1 for m in inflight if m.v == 3 or m.k == 1 or m.v == 3) > 9 * %d",
          "sum(m.v if m.k == 2 and not dst(m) != \"n1\" else 0 for m in inflight) > 9 * %d",
          "any(p.x == 2 and all(dst(m) != name(p) or m.v > %d for m in inflight) for p in procs)",
          "proc(\"n0\").x == 1 and all(m.k != 0 and m.v != %d for m in inflight)",
          "any(p.x == 1 and any(m.v < p.x + %d for m in inflight) for p in procs)",
          "any(any(m.v == n.v + %d and m.k != n.k for n in inflight) for m in inflight)",
          "max(m.v for m in inflight if m.k == 1) > %d",
          "max(m.v - 9 for m in inflight if m.k == 2) <= %d",
          "%d < min(m.v for m in inflight if not lost(m))",
          "min(m.v - proc(\"n1\").x for m in inflight if dst(m) == \"n0\") < %d",
          "sum(m.v for m in inflight if m.k == 0) > 40 * %d",
          "any(count(m.k == p.x and dst(m) == name(p) for m in inflight) > 3 * %d for p in procs)",
          "any(any(src(m) == name(p) and m.v > p.x + %d for p in procs(\"n1\")) for m in inflight)",
          "any(min(p.x for p in procs if name(p) == dst(m)) + m.v < %d for m in inflight)",
          "count(any(dst(m) == name(p) and m.v == %d for m in inflight) for p in procs) == 2",
          "count(any(src(m) == name(p) and m.v > %d for m in inflight) for p in procs) >= 2");

  @Test
  void groupsOfEverySizeAreSharedRightlyBetweenQueries() {
    for (long seed = 0; seed < 30; seed++) {
      Random dice = new Random(seed);
      Trace trace = bursts(dice, 3, 9, 1 << dice.nextInt(2, 9));
      BruteForce truth = new BruteForce(trace);
      Detector detector = new Detector(trace);
      List<String> predicates = new ArrayList<>(PREDICATES);
      predicates.addAll(PREDICATES);
      Collections.shuffle(predicates, dice);
      for (String predicate : predicates) {
        String text =
            (dice.nextBoolean() ? "possibly " : "definitely ")
                + predicate.formatted(dice.nextInt(-3, 12));
        try {
          DetectorTest.compare(detector, truth, Queries.parse(text));
        } catch (AssertionError failure) {
          throw new AssertionError("seed " + seed + ": " + text, failure);
        }
      }
    }
  }

  @Test
  void aReceiverIsFoundWithoutTryingEveryProcess() {
    Detector detector = new Detector(bursts(new Random(1), 2000, 100, 1000));
    String text =
        "possibly any(any(dst(m) == name(p) and m.id < p.x - 3 for p in procs) for m in inflight)";
    assertThat(detector.decide(Queries.parse(text), 1, Workers.inline()))
        .isInstanceOf(Decision.NeverHeld.class);
  }

  @Test
  void aLimitOnAFieldDoesNotCostATermForEachValue() {
    Detector detector = new Detector(bursts(new Random(1), 100, 700, 1000));
    String text = "possibly max(m.id for m in inflight) > 700000";
    assertThat(detector.decide(Queries.parse(text), 1, Workers.inline()))
        .isInstanceOf(Decision.NeverHeld.class);
  }

  @Test
  void membersThatComeToTheSameMessagesShareThem() {
    Detector detector = new Detector(bursts(new Random(1), 400, 4000, 60));
    String text = "possibly any(p.x > 0 and any(m.k < p.x for m in inflight) for p in procs)";
    assertThat(detector.decide(Queries.parse(text), 1, Workers.inline()))
        .isInstanceOf(Decision.Held.class);
  }

  @Test
  void aFormulaTooLargeToCompileIsIncomplete() {
    Detector detector = new Detector(bursts(new Random(1), 100, 2000, 60));
    String text =
        "possibly sum(count(src(m) != name(p) for m in inflight) % 3 for p in procs) == 199";
    assertThat(detector.decide(Queries.parse(text), 1, Workers.inline()))
        .isInstanceOfSatisfying(
            Decision.Incomplete.class,
            it -> {
              assertThat(it.coverage()).contains("too large", "whatever the budget");
              assertThat(it.suggestedBudget()).isZero();
            });
  }

  /** Each event receives all that waits for its process, and sends a burst. */
  private static Trace bursts(Random dice, int processes, int events, int burst) {
    List<StringBuilder> logs = new ArrayList<>();
    List<List<String>> inboxes = new ArrayList<>();
    for (int process = 0; process < processes; process++) {
      logs.add(new StringBuilder("{\"init\":{\"x\":0}}\n"));
      inboxes.add(new ArrayList<>());
    }
    for (int event = 0, id = 0; event < events; event++) {
      int process = dice.nextInt(processes);
      logs.get(process).append("{\"recv\":" + inboxes.get(process));
      inboxes.get(process).clear();
      List<String> sends = new ArrayList<>();
      int least = dice.nextInt(-2, 8);
      for (int sent = 0; sent < burst; sent++, id++) {
        int to = dice.nextInt(processes);
        inboxes.get(to).add("\"" + id + "\"");
        sends.add(
            "{\"id\":\"%d\",\"to\":\"n%d\",\"data\":{\"id\":%1$d,\"k\":%d,\"v\":%d}}"
                .formatted(id, to, dice.nextInt(3), least + dice.nextInt(4)));
      }
      logs.get(process)
          .append(",\"send\":" + sends + ",\"set\":{\"x\":" + dice.nextInt(3) + "}}\n");
    }
    Map<String, String> files = new TreeMap<>();
    for (int process = 0; process < processes; process++) {
      files.put("n" + process + ".jsonl", logs.get(process).toString());
    }
    return new RandomRun("bursts", files).trace();
  }
}
