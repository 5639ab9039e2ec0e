package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.search.Workers;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Query;
import io.cutcheck.query.Question;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.Status;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.Verdict;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomGraphQueries;
import io.cutcheck.testkit.RandomGraphRuns;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.Finding;
import io.cutcheck.verify.Verifier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The forms with generators, against brute force and against the checker. */
class GraphFormsTest {
  private static final int RUNS = Integer.getInteger("runs", 150);
  private static final int FIRST_SEED = Integer.getInteger("seed", 0);
  private static final CheckOptions PROOFS = CheckOptions.DEFAULT.withProofs(true);

  private final Set<String> seen = ConcurrentHashMap.newKeySet();

  @Test
  void verdictsAndTheirEvidenceAgreeWithBruteForce() {
    Seeds.inParallel(
        LongStream.range(FIRST_SEED, FIRST_SEED + RUNS),
        seed -> {
          RandomRun run = RandomGraphRuns.small(seed);
          Trace trace = run.trace();
          Checker checker = new Checker(trace);
          RandomGraphQueries queries = new RandomGraphQueries(seed);
          for (int asked = 0; asked < 25; asked++) {
            Question question = asked == 0 ? queries.peak() : queries.next();
            try {
              compare(trace, question, checker.check(question, PROOFS));
            } catch (RuntimeException | AssertionError e) {
              throw new AssertionError(
                  "%s within %s on %s".formatted(question.query().text(), question.skew(), run), e);
            }
          }
        });
    assertThat(seen)
        .contains(
            "Graph held",
            "Graph never_held",
            "Graph avoidable",
            "ForEach held",
            "ForEach avoidable",
            "NotLinearizable held",
            "NotLinearizable never_held",
            "NotLinearizable avoidable",
            "NotLinearizable invalid");
  }

  private void compare(Trace trace, Question question, Verdict made) {
    Verdict verdict = throughJson(made);
    Query query = question.query();
    BruteForce truth = new BruteForce(trace, question);
    seen.add(query.predicate().getClass().getSimpleName() + " " + verdict.status().word());
    if (query.modality().isPeak() && truth.hasSchedule()) {
      assertThat(((Outcome.Measured) verdict.outcome()).value()).isEqualTo(truth.peak(query));
    } else {
      assertThat(verdict.status()).isEqualTo(truth.status(query));
    }
    if (verdict.status().isDecided()) {
      assertThat(Certification.in(verdict)).contains("confirmed in full");
      assertThat(new Verifier(trace).verify(verdict, true).level())
          .isEqualTo(Finding.Level.IN_FULL);
    }
    if (made.outcome() instanceof Outcome.Avoidable it
        && !(query.predicate() instanceof Tabular.NotLinearizable)) {
      assertThat(truth.avoids(query, it.schedule().orElseThrow().turns())).isTrue();
    }
    made.outcome().anyWitness().ifPresent(witness -> compare(truth, query, witness));
  }

  private static void compare(BruteForce truth, Query query, Outcome.Witness witness) {
    Optional<Schedule> replay = witness.schedule().map(Outcome.NamedSchedule::turns);
    assertThat(replay.isPresent()).isEqualTo(query.modality() != Modality.DEFINITELY);
    replay.ifPresent(
        it ->
            assertThat(truth.cutsOf(it).orElseThrow())
                .anyMatch(cut -> Arrays.equals(cut, witness.cut())));
    if (query.judgesSchedules()) {
      assertThat(truth.fails(query, witness.key().orElseThrow(), replay)).isTrue();
    } else if (!query.modality().isPeak()) {
      assertThat(truth.isWitness(query, witness.cut())).isTrue();
    }
  }

  /** These runs have far too many cuts to visit, so only the fast methods can answer. */
  @Test
  void largerRunsAreDecidedWithNoBudgetAndConfirmedInFull() {
    Seeds.inParallel(
        LongStream.range(FIRST_SEED, FIRST_SEED + RUNS),
        seed -> {
          RandomRun run = RandomGraphRuns.of(seed, 9, seed % 2 == 0 ? 50 : 300);
          Checker checker = new Checker(run.trace());
          RandomGraphQueries queries = new RandomGraphQueries(seed);
          for (int asked = 0; asked < 10; asked++) {
            Question question = queries.fast();
            Verdict verdict = checker.check(question.withBudget(0), CheckOptions.DEFAULT);
            assertThat(
                    verdict.status() == Status.INVALID
                        ? Optional.of("confirmed in full")
                        : Certification.in(verdict))
                .as("%s on %s", verdict.toJson(), run.recipe())
                .contains("confirmed in full");
          }
        });
  }

  @Test
  void verdictsAreTheSameWithoutProofsOnAnyNumberOfThreads() {
    Seeds.inParallel(
        LongStream.range(0, RUNS / 5),
        seed -> {
          Trace trace = RandomGraphRuns.small(seed).trace();
          RandomGraphQueries queries = new RandomGraphQueries(seed);
          Checker shared = new Checker(trace);
          Stream.generate(queries::next).limit(20).toList().parallelStream()
              .forEach(
                  question -> {
                    Verdict alone =
                        new Checker(trace).check(question, CheckOptions.DEFAULT).withoutStats();
                    assertThat(
                            shared
                                .check(
                                    question, CheckOptions.DEFAULT.withWorkers(Workers.threads(3)))
                                .withoutStats()
                                .toJson())
                        .isEqualTo(alone.toJson());
                    assertThat(alone.toJson()).doesNotContain("\"schedule\":", "\"proof\":");
                    assertThat(new Verifier(trace).verify(throughJson(alone), false).isRefused())
                        .as(alone.toJson())
                        .isFalse();
                  });
        });
  }

  static Verdict throughJson(Verdict verdict) {
    try {
      return Verdict.parse(verdict.toBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
