package io.cutcheck.verify.induction;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomLedger;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.Finding;
import io.cutcheck.verify.Verifier;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Induction confirms the laws that hold, in time that follows the run, and no others. */
class InductionTest {
  static final List<String> BREACHES = RandomLedger.BREACHES;

  private static final int RUNS = Integer.getInteger("runs", 40);
  private static final int LAWS = 7;
  private static final Derivation INDUCTION = new Derivation.Induction(Derivation.BOUNDS);

  @ParameterizedTest
  @FieldSource("BREACHES")
  void agreesWithBruteForce(String breach) {
    Set<Status> seen = EnumSet.noneOf(Status.class);
    for (int seed = 0; seed < RUNS; seed++) {
      RandomRun run = RandomLedger.of(seed, 3 + seed % 5, 24, 3, seed % 4 == 0 ? 0 : 0.4);
      Trace trace = run.trace();
      Question question =
          Question.adHoc("possibly " + breach)
              .withSkew(ClockSkew.parse(seed % 3 == 0 ? "2" : "inf"));
      Status truth = new BruteForce(trace, question.skew()).status(question.query());
      seen.add(truth);
      for (Derivation steps : List.of(INDUCTION, Derivation.BOUNDS)) {
        assertThat(finding(trace, question, steps, Long.MAX_VALUE))
            .as("%s with skew %s on %s", steps, question.skew(), run)
            .isEqualTo(truth == Status.HELD ? Finding.Level.REFUSED : Finding.Level.IN_FULL);
      }
    }
    assertThat(seen).containsExactlyInAnyOrder(Status.HELD, Status.NEVER_HELD);
  }

  /** No search of these runs would end within the steps. */
  @ParameterizedTest
  @FieldSource("BREACHES")
  void confirmsALawOfALargeRun(String breach) {
    Trace trace = RandomLedger.of(1, 24, 1_500, 30, 0).trace();
    Derivation steps = BREACHES.indexOf(breach) < LAWS ? INDUCTION : Derivation.BOUNDS;
    for (String skew : List.of("inf", "40")) {
      Question question = Question.adHoc("possibly " + breach).withSkew(ClockSkew.parse(skew));
      assertThat(finding(trace, question, steps, 30_000_000)).isEqualTo(Finding.Level.IN_FULL);
    }
  }

  @Test
  void aLawMayRestOnTheClocksAlone() {
    Trace trace = RandomLedger.of(1, 24, 1_500, 30, 1).trace();
    Question question = Question.adHoc("possibly " + BREACHES.getFirst());
    assertThat(finding(trace, question.withSkew(ClockSkew.parse("0")), INDUCTION, 30_000_000))
        .isEqualTo(Finding.Level.IN_FULL);
    assertThat(finding(trace, question, INDUCTION, 30_000_000)).isNotEqualTo(Finding.Level.IN_FULL);
  }

  private static Finding.Level finding(
      Trace trace, Question question, Derivation steps, long limit) {
    Meter meter = Meter.of(limit, SafePoint.ON_INTERRUPT);
    return new Verifier(trace)
        .certify(question, new Outcome.NeverHeld("test", ""), Proof.of(steps), meter)
        .finding()
        .level();
  }
}
