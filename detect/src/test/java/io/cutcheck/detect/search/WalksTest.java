package io.cutcheck.detect.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.detect.Decision;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.search.program.Program;
import io.cutcheck.detect.search.walk.BeamSearch;
import io.cutcheck.detect.search.walk.SimulatedAnnealing;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Status;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

/** The search takes these walks only on runs too large for brute force, so they are called here. */
class WalksTest {
  private static final long STEPS = 50_000;

  @Test
  void theHuntAndTheBeamFindNearlyAllThatBruteForceDoesAndNothingElse() {
    int findable = 0;
    int found = 0;
    for (int seed = 1; seed <= 100; seed++) {
      RandomRun run = seed % 4 == 0 ? RandomRuns.small(seed) : RandomRuns.tiny(seed);
      Trace trace = run.trace();
      BruteForce truth = new BruteForce(trace);
      RandomQueries queries = new RandomQueries(seed);
      for (int round = 0; round < 20; round++) {
        BoundQuery question = BoundQuery.of(trace, queries.next());
        Program program =
            Program.compile(EventOrder.of(trace), question.formula(), SafePoint.ON_INTERRUPT);
        if (program.relevantMoves() == 0) {
          continue;
        }
        boolean possibly = question.query().modality() == Modality.POSSIBLY;
        Optional<Decision> walked =
            possibly
                ? SimulatedAnnealing.witness(program, STEPS)
                    .map(SimulatedAnnealing.Found::cut)
                    .map(cut -> new Decision.Held("annealing", cut))
                : BeamSearch.avoid(program.projected(), STEPS)
                    .map(schedule -> new Decision.Avoidable("beam", schedule));
        walked.ifPresent(it -> question.confirm(it, truth, run + ": " + question.query().text()));
        found += walked.isPresent() ? 1 : 0;
        findable +=
            truth.status(question.query()) == (possibly ? Status.HELD : Status.AVOIDABLE) ? 1 : 0;
      }
    }
    assertThat(found).isGreaterThan(Math.max(300, findable * 95 / 100));
  }

  @Test
  void anInterruptEndsASearchWithoutADecision() {
    Trace trace = BoundQuery.silentRun(1, 30, 30);
    for (String query :
        new String[] {"possibly SUM == 5", "definitely SUM % 1009 == 5 or SUM % 2 == 1"}) {
      BoundQuery question = BoundQuery.of(trace, query.replace("SUM", "sum(p.x for p in procs)"));
      Thread.currentThread().interrupt();
      try {
        assertThatThrownBy(() -> question.search(Long.MAX_VALUE, Workers.inline()))
            .isInstanceOf(CancellationException.class);
      } finally {
        Thread.interrupted();
      }
    }
  }
}
