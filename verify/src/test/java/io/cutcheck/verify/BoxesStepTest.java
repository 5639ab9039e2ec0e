package io.cutcheck.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomHistoryQueries;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The engine uses this step only on long runs, so here it is claimed of short ones. */
class BoxesStepTest {
  private static final int RUNS = Integer.getInteger("runs", 150);
  private static final int QUERIES = 20;

  @Test
  void itConfirmsTheTrueClaimsAndRefusesTheFalseOnes() {
    Proof proof = Proof.of(new Derivation.Boxes(Derivation.BOUNDS));
    for (int seed = 0; seed < RUNS; seed++) {
      boolean plain = seed % 2 == 0;
      RandomRun run = plain ? RandomRuns.small(seed) : RandomRuns.withHistory(seed);
      Trace trace = run.trace();
      RandomHistoryQueries history = new RandomHistoryQueries(seed);
      Supplier<String> predicates = plain ? new RandomQueries(seed)::predicate : history::predicate;
      ClockSkew skew = plain ? ClockSkew.UNBOUNDED : history.skew();
      BruteForce truth = new BruteForce(trace, skew);
      Verifier verifier = new Verifier(trace);
      for (int number = 0; number < QUERIES && truth.hasSchedule(); number++) {
        Question question = Question.adHoc("possibly " + predicates.get()).withSkew(skew);
        assertThat(
                verifier
                    .certify(question, Verdicts.NEVER_HELD, proof, Meter.unlimited())
                    .finding()
                    .level())
            .as("%s within %s on %s", question.query().text(), skew, run)
            .isEqualTo(
                truth.status(question.query()) == Status.HELD
                    ? Finding.Level.REFUSED
                    : Finding.Level.IN_FULL);
      }
    }
  }
}
