package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Modality;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.Finding;
import io.cutcheck.verify.Verifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The peaks of the most extreme of many sums, and of a sum of extremes, against brute force. */
class PeaksOfSumsTest {
  private static final int RUNS = Integer.getInteger("runs", 12);
  private static final int PROCESSES = 4;
  private static final int SUMS = 60;
  private static final int FIRST_BALANCE = 10;

  /** Events that do nothing change no peak, but make each flow dear enough for a sweep to pay. */
  private static final int IDLE_EVENTS = 100_000;

  private static final CheckOptions UNCHECKED = CheckOptions.DEFAULT.withCertify(false);

  @Test
  void oneSweepBoundsManySums() {
    int swept = 0;
    for (int seed = 0; seed < RUNS; seed++) {
      Random random = new Random(seed);
      RandomRun run = RandomRuns.of(seed, PROCESSES, 22);
      Trace small = padded(run, 0);
      Trace trace = padded(run, IDLE_EVENTS);
      for (int sign : new int[] {1, -1}) {
        String sums = joined(SUMS, ", ", () -> sum(sign, random));
        Question question =
            Question.adHoc((sign > 0 ? "highest max(" : "lowest min(") + sums + ")");
        swept += compare(question, small, trace, run).toJson().contains("repayment") ? 1 : 0;
      }
    }
    assertThat(swept).isGreaterThan(RUNS / 2);
  }

  @Test
  void oneFlowBoundsASumOfExtremes() {
    int byOneFlow = 0;
    for (int seed = 0; seed < 4 * RUNS; seed++) {
      Random random = new Random(seed);
      RandomRun run = RandomRuns.of(seed, PROCESSES, 22);
      Trace trace = run.trace();
      for (String form : List.of("highest 3 + %s + %s", "lowest %s - 5 + %s")) {
        String text = form.formatted(joined(5, " + ", () -> extreme(random)), total(random));
        Verdict verdict = compare(Question.adHoc(text), trace, trace, run);
        byOneFlow += verdict.outcome().method().contains("staircase") ? 1 : 0;
      }
    }
    assertThat(byOneFlow).isGreaterThan(RUNS);
  }

  /** Most sums are far below their bounds, so that the checker's windows leave only a few. */
  @Test
  void theCheckerFindsTheOneSumThatPassesItsBound() {
    for (int seed = 0; seed < 2 * RUNS; seed++) {
      Random random = new Random(seed);
      RandomRun run = RandomRuns.of(seed, PROCESSES, 30);
      Trace trace = run.trace();
      BruteForce truth = new BruteForce(trace);
      int passing = random.nextInt(2 * SUMS);
      List<String> disjuncts = new ArrayList<>();
      for (int at = 0; at < 2 * SUMS; at++) {
        String sum = sum(1, random);
        long peak = truth.peak(Question.adHoc("highest " + sum).query());
        long slack = at == passing ? -1 : at % 8 == 0 ? 0 : random.nextInt(40);
        disjuncts.add("%s > %d".formatted(sum, peak + slack));
      }
      Question claim = Question.adHoc("possibly " + String.join(" or ", disjuncts));
      assertThat(levelOf(claim, Proof.of(Derivation.BOUNDS), trace))
          .as(run.recipe())
          .isEqualTo(Finding.Level.REFUSED);
    }
  }

  /** The engine must be right by itself, and no proof may make the checker confirm one less. */
  private static Verdict compare(Question question, Trace small, Trace trace, RandomRun run) {
    String what = question.query().text() + " on " + run;
    long peak = new BruteForce(small).peak(question.query());
    Checker checker = new Checker(trace);
    assertThat(checker.check(question, UNCHECKED).outcome())
        .as(what)
        .isInstanceOfSatisfying(
            Outcome.Measured.class, it -> assertThat(it.value()).as(what).isEqualTo(peak));
    Verdict verdict = checker.check(question, CheckOptions.DEFAULT.withProofs(true));
    assertThat(Certification.in(verdict)).as(what).hasValue("confirmed in full");
    long tooLow = question.query().modality() == Modality.HIGHEST ? peak - 1 : peak + 1;
    Question claim = question.withQuery(question.query().passing(tooLow));
    Proof own = (Proof) verdict.details().get(Verifier.PROOF);
    for (Proof proof :
        List.of(
            own,
            Proof.of(new Derivation.Repayment(Derivation.BOUNDS)),
            Proof.of(Derivation.BOUNDS))) {
      assertThat(levelOf(claim, proof, trace)).as(what).isEqualTo(Finding.Level.REFUSED);
    }
    return verdict;
  }

  private static Finding.Level levelOf(Question claim, Proof proof, Trace trace) {
    return new Verifier(trace)
        .certify(claim, new Outcome.NeverHeld("claimed", ""), proof, Meter.unlimited())
        .finding()
        .level();
  }

  /**
   * Money is mostly just passed on, so its total hardly rises, though bounds on each process alone
   * leave it much room. So the sums with the most room, which go first, seldom have the peak.
   */
  private static String sum(int sign, Random random) {
    return "%s + %s + (%d) * (sum(p.balance for p in procs(\"n*\")) - %d)"
        .formatted(
            factor(random) + read(random),
            factor(random) + read(random),
            sign * (1 + random.nextInt(20)),
            PROCESSES * FIRST_BALANCE);
  }

  private static String total(Random random) {
    return factor(random)
        + pick(
            random,
            "sum(p.balance for p in procs(\"n*\"))",
            "sum(p.up for p in procs(\"n*\"))",
            "sum(m.credits for m in inflight)",
            "count(not lost(m) for m in inflight)");
  }

  private static String extreme(Random random) {
    return "%s%s(%s, %s)"
        .formatted(factor(random), pick(random, "max", "min"), read(random), read(random));
  }

  private static String read(Random random) {
    return "proc(\"n%d\").%s"
        .formatted(random.nextInt(PROCESSES), pick(random, "up", "up", "term", "balance", "x"));
  }

  private static String factor(Random random) {
    return pick(random, "", "", "2 * ", "(-1) * ", "(-2) * ");
  }

  private static String pick(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static String joined(int count, String between, Supplier<String> part) {
    return Stream.generate(part).limit(count).collect(Collectors.joining(between));
  }

  private static Trace padded(RandomRun run, int events) {
    Map<String, String> logs = new TreeMap<>(run.logs());
    logs.replaceAll((_, log) -> log.replaceAll("\\{\"end\":\\d+}", ""));
    logs.put("idle.jsonl", "{}\n".repeat(events));
    return new RandomRun(run.recipe(), logs).trace();
  }
}
