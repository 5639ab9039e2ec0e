package io.cutcheck.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.QuietQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import org.junit.jupiter.api.Test;

class LockstepStepTest {
  private static final int RUNS = Integer.getInteger("runs", 60);

  @Test
  void itConfirmsTheTrueClaimsAndRefusesTheFalseOnes() {
    Proof proof = Proof.of(new Derivation.Lockstep(Derivation.BOUNDS));
    for (int seed = 0; seed < RUNS; seed++) {
      RandomRun run = RandomRuns.tiny(seed);
      Trace trace = run.trace();
      BruteForce truth = new BruteForce(trace);
      Verifier verifier = new Verifier(trace);
      for (String query : QuietQueries.all()) {
        Question question = Question.adHoc(query);
        assertThat(
                verifier
                    .certify(question, Verdicts.NEVER_HELD, proof, Meter.unlimited())
                    .finding()
                    .level())
            .as("%s on %s", query, run)
            .isEqualTo(
                truth.status(question.query()) == Status.HELD
                    ? Finding.Level.REFUSED
                    : Finding.Level.IN_FULL);
      }
    }
  }
}
