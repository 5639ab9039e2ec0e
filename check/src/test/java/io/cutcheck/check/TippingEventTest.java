package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Expectation;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomHistoryQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Minimal witnesses, and the event that a reason leads with. */
class TippingEventTest {
  private static final String NOISE = "{\"label\":\"tick\"}\n".repeat(50);

  /** The gateway counts a top-up twice, and then spends. The treasury has nearly all the money. */
  private static final Trace TOP_UPS =
      trace(
          Map.of(
              "bank.jsonl",
              """
              {"init":{"credit":1000}}
              {"set":{"credit":960},"send":[{"id":"t","to":"gw","data":{"kind":"topup","credit":40}}]}
              """
                  + NOISE,
              "gw.jsonl",
              """
              {"init":{"role":"gateway","credit":0,"spent":0}}
              {"label":"on topup","recv":["t"],"set":{"credit":40}}
              {"label":"on topup","recv_again":["t"],"set":{"credit":80}}
              {"label":"spend","set":{"credit":70,"spent":10}}
              """
                  + NOISE));

  private static final String BOOKS_ARE_OFF =
      "sum(p.credit + p.spent for p in procs) + sum(m.credit for m in inflight) != 1000";

  @Test
  void everyLastEventOfAWitnessTipsIt() {
    int tipped = 0;
    for (long seed = 0; seed < 400; seed++) {
      Trace trace = RandomRuns.withHistory(seed).trace();
      var queries = new RandomHistoryQueries(seed);
      Question question =
          Question.adHoc("possibly " + queries.predicate()).withSkew(queries.skew());
      var checker = new Checker(trace);
      Verdict verdict = checker.check(question, CheckOptions.DEFAULT);
      if (verdict.outcome() instanceof Outcome.Held held) {
        var truth = new BruteForce(trace, question.skew());
        Predicate<int[]> isWitness = cut -> truth.isWitness(question.query(), cut);
        assertMinimal(held.witness().cut(), isWitness, seed);
        assertThat(
                checker
                    .check(question.withExpect(Expectation.HELD), CheckOptions.DEFAULT)
                    .outcome())
            .as("seed %d, whatever is expected", seed)
            .isEqualTo(held);
        // The engine's witnesses are mostly minimal already, so start from the greatest one too.
        int[] greatest =
            truth.cuts().reversed().stream().filter(isWitness).findFirst().orElseThrow();
        Trace ordered = checker.explainer(question, () -> {}).ordered();
        Predicate<int[]> probe =
            cut -> {
              assertThat(truth.isConsistent(cut)).isTrue();
              return isWitness.test(cut);
            };
        var witness = new WitnessMinimizer(ordered, probe, Meter.unlimited()).minimize(greatest);
        assertMinimal(witness.cut(), isWitness, seed);
        tipped += witness.tipping().isEmpty() || Arrays.equals(greatest, witness.cut()) ? 0 : 1;
      }
    }
    assertThat(tipped).isGreaterThan(30);
  }

  private static void assertMinimal(int[] cut, Predicate<int[]> isWitness, long seed) {
    assertThat(isWitness.test(cut)).as("seed %d", seed).isTrue();
    for (int process : IntStream.range(0, cut.length).filter(it -> cut[it] > 0).toArray()) {
      int[] without = cut.clone();
      without[process]--;
      assertThat(isWitness.test(without)).as("seed %d, process %d", seed, process).isFalse();
    }
  }

  @Test
  void whenTheStepsRunOutTheCutIsStillAWitness() {
    Trace trace = RandomRuns.of(3, 6, 2_000).trace();
    Predicate<int[]> isLarge = cut -> Arrays.stream(cut).sum() >= 700;
    for (int steps = 0; steps < 5_000; steps += 37) {
      var minimizer = new WitnessMinimizer(trace, isLarge, Meter.of(steps, () -> {}));
      var witness = minimizer.minimize(trace.events().fullCut());
      assertThat(Arrays.stream(witness.cut()).sum())
          .isBetween(700, witness.tipping().isEmpty() ? 2_000 : 700);
    }
  }

  @Test
  void aBrokenLawNamesTheDuplicateAndTheAmountAndNotTheLargestBalance() {
    Reason reason = reason(TOP_UPS, BOOKS_ARE_OFF);
    assertThat(reason.sentences())
        .startsWith(
            "It becomes true at gw.jsonl:3, where \"on topup\" on gw changes credit from 40 to 80"
                + " (+40). That is a duplicate delivery of the topup from bank to gw, which was"
                + " first received at gw.jsonl:2.",
            "That takes the comparison from 1000 against 1000 to 1040 against 1000, a difference of"
                + " 40.");
    assertThat(reason.values()).extracting(it -> it.since().process()).containsOnly("gw");
    assertThat(
            reason(
                    TOP_UPS,
                    "proc(\"bank\").credit + sum(p.credit + p.spent for p in procs(\"gw\")) +"
                        + " sum(m.credit for m in inflight) != 1000")
                .values())
        .extracting(it -> it.since().process())
        .containsOnly("gw");
    assertThat(reason.key()).isEqualTo("duplicate \"on topup\" changing credit on gateway");
  }

  @Test
  void booksThatAreOffAtTheEndLeadWithWhereTheyParted() {
    assertThat(reason(TOP_UPS, "ended and " + BOOKS_ARE_OFF).sentences().getFirst())
        .startsWith("The deciding values part at gw.jsonl:3,");
  }

  @Test
  void aQuestionAboutTheEndLeadsWithTheLastChangeOrTheParting() {
    String log =
        "{\"set\":{\"hash\":1}}\n{\"set\":{\"hash\":%d,\"locks\":%d}}\n{\"set\":{\"hash\":%d}}\n"
            + NOISE
            + "{\"set\":{\"stopped\":true}}\n";
    Trace trace =
        trace(Map.of("a.jsonl", log.formatted(2, 0, 3), "b.jsonl", log.formatted(7, 1, 8)));

    assertThat(
            reason(trace, "any(p.stopped and p.locks > 0 for p in procs)").sentences().getFirst())
        .isEqualTo(
            "A deciding fact dates from b.jsonl:2, where an event on b changes locks from 0"
                + " to 1 (+1).");
    assertThat(
            reason(trace, "ended and any(p.hash != q.hash for p, q in pairs(procs))").sentences())
        .contains("Both have had hash = 1, and no value in common since a.jsonl:2 and b.jsonl:2.");
  }

  @Test
  void aQuorumThatFallsShortShowsItsLaggards() {
    Trace trace =
        trace(
            Map.of(
                "a.jsonl", "{\"set\":{\"last\":4}}\n{\"set\":{\"commit\":4}}\n",
                "b.jsonl", "{\"init\":{\"last\":3}}\n",
                "c.jsonl", "{\"init\":{\"last\":2}}\n"));
    assertThat(
            reason(trace, "any(count(q.last >= p.commit for q in procs) < 2 for p in procs)")
                .values())
        .extracting(it -> it.since().process() + "." + it.variable() + "=" + it.value())
        .containsExactlyInAnyOrder("a.last=4", "a.commit=4", "b.last=3", "c.last=2");
  }

  /** Reasons evaluate parts of a query apart from the rest, and none of that may fail a verdict. */
  @Test
  void everyRandomFailureHasAReasonWhoseCulpritIsInItsWitness() {
    int led = 0;
    for (long seed = 0; seed < 600; seed++) {
      Trace trace = RandomRuns.withHistory(seed).trace();
      var queries = new RandomHistoryQueries(seed + 1);
      String predicate =
          seed % 2 == 0 ? queries.predicate() : "ended and (" + queries.predicate() + ")";
      Verdict verdict =
          new Checker(trace).check(Question.adHoc("possibly " + predicate), CheckOptions.DEFAULT);
      if (verdict.outcome() instanceof Outcome.Held held) {
        Reason reason = Reason.in(verdict).orElseThrow();
        assertThat(reason.sentences())
            .as("seed %d", seed)
            .isNotEmpty()
            .noneMatch(it -> it.contains("could not"));
        if (reason.sentences().getFirst().startsWith("It becomes true")) {
          Reason.Place place = reason.culprit().orElseThrow().place();
          assertThat(held.witness().cut()[trace.processNamed(place.process())])
              .as("seed %d", seed)
              .isEqualTo(place.event());
          led++;
        }
      }
    }
    assertThat(led).isGreaterThan(20);
  }

  /** Each of these was once said of this run, and is false of it. */
  @Test
  void aReasonClaimsNothingThatWasNotChecked() {
    Trace trace =
        trace(
            Map.of(
                "a.jsonl",
                "{\"set\":{\"x\":1},\"send\":[{\"id\":\"m\",\"to\":\"b\"}]}\n"
                    + "{\"set\":{\"x\":0}}\n",
                "b.jsonl",
                "{\"set\":{\"x\":1},\"recv\":[\"m\"]}\n"));
    for (String predicate :
        List.of(
            "ended",
            "ended and proc(\"b\").x == 1",
            "before(proc(\"a\"), proc(\"b\")) and proc(\"a\").x == 1 and proc(\"b\").x == 1")) {
      assertThat(String.join(" ", reason(trace, predicate).sentences()))
          .isNotEmpty()
          .doesNotContain("whatever the processes do", "alone makes it true", "No message orders");
    }
  }

  private static Trace trace(Map<String, String> logs) {
    return new RandomRun("by hand", logs).trace();
  }

  private static Reason reason(Trace trace, String predicate) {
    return Reason.in(
            new Checker(trace).check(Question.adHoc("possibly " + predicate), CheckOptions.DEFAULT))
        .orElseThrow();
  }
}
