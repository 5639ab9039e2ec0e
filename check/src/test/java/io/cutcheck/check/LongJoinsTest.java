package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.Finding;
import io.cutcheck.verify.Verifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/**
 * Shortcuts of the join that only runs too long for brute force reach. Each run is made with a
 * known greatest value, which both opinions must find, and must not find one more.
 */
class LongJoinsTest {
  private static final int RUNS = Integer.getInteger("runs", 6);
  private static final int SCHEDULERS = 10;
  private static final int ROUNDS = 120;
  private static final int HOLDS_A_ROUND = 40;
  private static final int ANSWERS = 1_500;

  /** The engine's pieces: thousands of holds meet each of a few long ranges. */
  @Test
  void findsTheLatestThatAHoldIsPastItsDeadline() {
    for (int seed = 0; seed < RUNS; seed++) {
      Random random = new Random(seed);
      Map<String, String> logs = new HashMap<>();
      // With one worker, the query would name it, and need no pairs.
      add(logs, "w-idle", "{}");
      int[] times = new int[SCHEDULERS];
      int latest = Integer.MIN_VALUE;
      for (int round = 0; round < ROUNDS; round++) {
        int now = 0;
        List<String> releases = new ArrayList<>();
        for (int scheduler = 0; scheduler < SCHEDULERS; scheduler++) {
          for (int tick = 0; tick < 3; tick++) {
            times[scheduler] = 100 * round + 30 * tick + random.nextInt(30);
            add(logs, "s" + scheduler, "{'set':{'t':%d}}", times[scheduler]);
          }
          now = Math.max(now, times[scheduler]);
          add(logs, "s" + scheduler, "{'recv':['m%d-%d']}", round, scheduler);
          releases.add("{'id':'m%d-%d','to':'s%d'}".formatted(round, scheduler, scheduler));
        }
        for (int hold = 0; hold < HOLDS_A_ROUND; hold++) {
          int until =
              now + (round == ROUNDS - 1 - seed % 20 && hold == 0 ? 0 : 1 + random.nextInt(50));
          latest = Math.max(latest, now - until);
          add(logs, "w", "{'set':{'busy':true,'until':%d}}", until);
          add(logs, "w", "{'set':{'busy':false}}");
        }
        add(logs, "w", "{'send':[%s]}", String.join(",", releases));
      }
      assertGreatest(
          latest,
          "possibly any(w.busy and s.t >= w.until + # for w in procs(\"w*\") for s in"
              + " procs(\"s*\"))",
          logs);
    }
  }

  /** The nearest member, in both opinions: only the next answer can end a gap. */
  @Test
  void findsTheLongestGapBetweenAnswers() {
    for (int seed = 0; seed < RUNS; seed++) {
      Random random = new Random(seed);
      Map<String, String> logs = new HashMap<>();
      TreeSet<Integer> times = new TreeSet<>();
      for (int answer = 0; answer < ANSWERS; answer++) {
        int time = 1 + random.nextInt(20 * ANSWERS);
        times.add(time);
        add(logs, "n" + answer % 3, "{'set':{'t':%d}}", time);
      }
      int longest =
          times.headSet(times.last()).stream()
              .mapToInt(it -> times.higher(it) - it)
              .max()
              .orElseThrow();
      String gap =
          seed % 2 == 0
              ? "f.t >= e.t + # and not any(g.t > e.t and g.t < f.t for g in events)"
              : "f.t + # <= e.t and not any(g.t < e.t and g.t > f.t for g in events)";
      assertGreatest(
          longest, "possibly ended and any(" + gap + " for e in events for f in events)", logs);
    }
  }

  private static void add(Map<String, String> logs, String process, String line, Object... values) {
    logs.merge(
        process + ".jsonl", line.formatted(values).replace('\'', '"') + "\n", String::concat);
  }

  private static void assertGreatest(int greatest, String template, Map<String, String> logs) {
    Trace trace = new RandomRun("made", logs).trace();
    for (int bound = greatest; bound <= greatest + 1; bound++) {
      Question question = Question.adHoc(template.replace("#", "(" + bound + ")"));
      boolean held = bound == greatest;
      Verdict verdict = new Checker(trace).check(question, CheckOptions.DEFAULT.withCertify(false));
      assertThat(verdict.status())
          .as(question.query().text())
          .isEqualTo(held ? Status.HELD : Status.NEVER_HELD);
      assertThat(verdict.outcome().method()).isEqualTo("join");
      Proof proof = Proof.of(Derivation.JOIN_AS_WRITTEN);
      assertThat(
              new Verifier(trace)
                  .certify(question, new Outcome.NeverHeld("claimed", ""), proof, Meter.unlimited())
                  .finding()
                  .level())
          .as(question.query().text())
          .isEqualTo(held ? Finding.Level.REFUSED : Finding.Level.IN_FULL);
    }
  }
}
