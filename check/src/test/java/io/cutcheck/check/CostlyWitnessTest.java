package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.Verifier;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Evaluated as they are written, these predicates would visit all pairs of the run's events. */
class CostlyWitnessTest {
  private static final int EVENTS = 20_000;
  private static final String IN_WINDOW =
      "count(ts(f) <= ts(e) and ts(e) - ts(f) < 9000 for f in events)";

  private final Trace trace =
      new RandomRun(
              "an event every third tick",
              Map.of(
                  "n.jsonl",
                  IntStream.rangeClosed(1, EVENTS)
                      .mapToObj(it -> "{\"ts\":" + 3 * it + "}\n")
                      .collect(Collectors.joining())))
          .trace();

  @Test
  void thePeakOfAWindowIsMeasured() {
    Verdict verdict =
        new Checker(trace)
            .check(
                Question.adHoc("highest max(" + IN_WINDOW + " for e in events)"),
                CheckOptions.DEFAULT);
    assertThat(verdict.outcome())
        .isInstanceOfSatisfying(
            Outcome.Measured.class, it -> assertThat(it.value()).isEqualTo(3000));
    assertThat(Certification.in(verdict)).contains("confirmed in full");
  }

  @Test
  void theJoinConfirmsATrueCut() {
    for (String modality : List.of("possibly", "definitely")) {
      Verdict verdict =
          new Checker(trace).check(allWindowsWithin(modality, 3000), CheckOptions.DEFAULT);
      assertThat(verdict.status()).isEqualTo(Status.HELD);
      assertThat(Certification.in(verdict)).contains("confirmed in full");
    }
  }

  @Test
  void butNoFalseOne() {
    Meter meter = Meter.of(100_000_000, SafePoint.ON_INTERRUPT);
    assertThatThrownBy(
            () ->
                new Verifier(trace)
                    .witnessFault(
                        Question.adHoc("possibly any(" + IN_WINDOW + " > 3000 for e in events)"),
                        new int[] {EVENTS},
                        List.of(),
                        meter))
        .isInstanceOf(OutOfSteps.class);
  }

  private static Question allWindowsWithin(String modality, int most) {
    return Question.adHoc(
        modality + " ended and all(" + IN_WINDOW + " <= " + most + " for e in events)");
  }
}
