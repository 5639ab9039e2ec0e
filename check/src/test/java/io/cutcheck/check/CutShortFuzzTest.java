package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Question;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.testkit.RandomGraphQueries;
import io.cutcheck.testkit.RandomGraphRuns;
import io.cutcheck.testkit.RandomHistoryQueries;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.Trace;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Random questions are cancelled, or run out of memory, at a random safe point. That may prevent a
 * verdict, but never change one. {@code -Dseed} and {@code -Druns} try other seeds.
 */
class CutShortFuzzTest {
  private static final long FIRST_SEED = Long.getLong("seed", 0);
  private static final int RUNS = Integer.getInteger("runs", 200);
  private static final CheckOptions OPTIONS = CheckOptions.DEFAULT.withProofs(true);

  private final AtomicInteger stopped = new AtomicInteger();

  @Test
  void aCancellationChangesNeitherThatVerdictNorTheCheckersNext() {
    fuzz(true);
  }

  @Test
  void aFullHeapChangesNoVerdict() {
    fuzz(false);
  }

  private void fuzz(boolean cancels) {
    Seeds.inParallel(
        LongStream.range(FIRST_SEED, FIRST_SEED + RUNS),
        seed -> {
          var plain = new RandomQueries(seed);
          ask(
              seed,
              cancels,
              RandomRuns.small(seed),
              Question.adHoc(plain.next()),
              Question.adHoc(plain.peak()));
          var history = new RandomHistoryQueries(seed);
          ask(
              seed,
              cancels,
              RandomRuns.withHistory(seed),
              Question.adHoc(history.next()).withSkew(history.skew()),
              Question.adHoc(history.peak()));
          var graphs = new RandomGraphQueries(seed);
          ask(seed, cancels, RandomGraphRuns.small(seed), graphs.next(), graphs.peak());
        });
    assertThat(stopped).hasValueGreaterThan(RUNS);
  }

  private void ask(long seed, boolean cancels, RandomRun run, Question... questions) {
    var random = new SplittableRandom(seed);
    Trace trace = run.trace();
    for (Question question : questions) {
      var points = new AtomicInteger();
      String undisturbed = verdict(new Checker(trace), question, points::incrementAndGet);
      points.set(1 + random.nextInt(Math.max(1, points.get())));
      // It strikes only once, so work that swallows it goes on to a verdict.
      SafePoint fault =
          () -> {
            if (points.decrementAndGet() == 0) {
              strike(cancels);
            }
          };
      var checker = new Checker(trace);
      String verdict;
      try {
        verdict = verdict(checker, question, fault);
      } catch (CancellationException | OutOfMemoryError _) {
        stopped.incrementAndGet();
        // After an error only the trace is used again.
        verdict = verdict(cancels ? checker : new Checker(trace), question, () -> {});
      }
      assertThat(verdict).as("%s", run).isEqualTo(undisturbed);
    }
  }

  private static void strike(boolean cancels) {
    if (cancels) {
      throw new CancellationException();
    }
    throw new OutOfMemoryError("Java heap space");
  }

  private static String verdict(Checker checker, Question question, SafePoint safePoint) {
    Verdict verdict = checker.check(question, OPTIONS.withSafePoint(safePoint));
    return new String(verdict.withoutStats().toBytes(), StandardCharsets.UTF_8);
  }
}
