package io.cutcheck.cluster.reports;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.cluster.catalog.MemoryCatalog;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.lookup.ClusterOverview;
import io.cutcheck.cluster.jobs.VerdictPublisher;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A proof is attached to a final verdict, and changes nothing in it. */
class ProofServiceTest {
  private static final CheckId ID = new CheckId(1, "run", "suite@v1");

  @Test
  void onlyAContradictionOfAnEarlierEngineIsAnAlarm() throws IOException {
    var catalog = new MemoryCatalog();
    var publisher = new VerdictPublisher(catalog, null, null, new SimpleMeterRegistry());
    var proofs = new ProofService(null, publisher, null);
    Verdict stored = verdict(new Outcome.NeverHeld("strides", "by parity"));
    Verdict proved =
        verdict(new Outcome.NeverHeld("search", "all cuts")).withDetail("proof", Proof.UNAIDED);
    for (String engine : List.of("1.0", Report.ENGINE)) {
      assertThat(proofs.withEvidence(ID, engine, stored, proved))
          .isEqualTo(stored.withDetail("proof", Proof.UNAIDED));
    }
    assertThat(proofs.withEvidence(ID, "2.0", held(1), held(2))).isEqualTo(held(1));
    Verdict open = verdict(new Outcome.Incomplete("search", "some cuts", 0));
    assertThat(proofs.withEvidence(ID, "2.0", stored, open).text("no_proof")).isPresent();
    assertThat(catalog.read(new ClusterOverview()).alarms()).isEmpty();

    assertThat(proofs.withEvidence(ID, "2.0", stored, held(1)).outcome())
        .isEqualTo(stored.outcome());
    assertThat(catalog.read(new ClusterOverview()).alarms()).hasSize(1);
  }

  @Test
  void anEarlierEnginesVerdictGetsTheStepsThatItsProofTakesNow() throws Exception {
    Map<String, String> logs = new HashMap<>();
    for (int process = 0; process < 9; process++) {
      logs.put("n" + process + ".jsonl", "{\"set\":{\"x\":%d}}\n".repeat(4).formatted(2, 4, 6, 8));
    }
    var checker = new Checker(Traces.read(RunSource.ofLogs("run", logs)));
    Question peak = Question.adHoc("highest sum(p.x for p in procs) % 2").withBudget(0);
    assertThat(ProofService.prove(checker, peak, null, CheckOptions.DEFAULT).details())
        .containsKey("proof");
    assertThat(ProofService.prove(checker, peak, Report.ENGINE, CheckOptions.DEFAULT).status())
        .isEqualTo(Status.INCOMPLETE);
  }

  private static Verdict held(int state) {
    return verdict(new Outcome.Held("linear", Outcome.Witness.of(List.of("a"), new int[] {state})));
  }

  private static Verdict verdict(Outcome outcome) {
    return Verdict.of(Question.adHoc("possibly true"), outcome, List.of());
  }
}
