package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.Decision;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Fit;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.fit.Fitter;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.QueryClass;
import io.cutcheck.testkit.RandomHistoryQueries;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.Trace;
import java.util.Arrays;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The method {@code gate+windows}, forced on. For a longer search, give {@code -Druns=3000}. */
class SolvedGatesTest {
  private static final int RUNS = Integer.getInteger("runs", 40);
  private static final long STEPS = 20_000_000;
  private static final int MOST_THRESHOLDS = 400;

  private final AtomicInteger unavoidable = new AtomicInteger();
  private final AtomicInteger shown = new AtomicInteger();
  private final AtomicInteger confirmed = new AtomicInteger();
  private final AtomicInteger refused = new AtomicInteger();

  @Test
  void aGateIsFoundOnlyForWhatIsUnavoidableAndConfirmsNothingElse() {
    Seeds.inParallel(LongStream.range(0, RUNS), this::tryOn);
    System.out.printf(
        "%s unavoidable, %s shown, %s confirmed; %s false claims refused%n",
        unavoidable, shown, confirmed, refused);
    assertThat(shown.get()).isGreaterThan(unavoidable.get() / 2);
    assertThat(confirmed.get()).isGreaterThan(shown.get() * 99 / 100);
    assertThat(refused.get()).isGreaterThan(RUNS);
  }

  private void tryOn(long seed) {
    var random = new Random(seed * 104_729);
    RandomRun plain = RandomRuns.of(seed, 4, 24);
    var queries = new RandomQueries(seed);
    for (QueryClass kind : QueryClass.values()) {
      ask(plain, queries.predicate(kind), ClockSkew.UNBOUNDED, random);
    }
    RandomRun timed = RandomRuns.withHistory(seed, 4, 22);
    var withHistory = new RandomHistoryQueries(seed);
    for (String count : WindowClaims.PEAKS) {
      raise(plain, count, ClockSkew.UNBOUNDED, random);
      raise(timed, count, withHistory.skew(), random);
      ask(timed, withHistory.invariant(), withHistory.skew(), random);
    }
  }

  /** The gate of the highest threshold that has one is then offered for one that is avoidable. */
  private void raise(RandomRun run, String count, ClockSkew skew, Random random) {
    Optional<Decision.Held> last = Optional.empty();
    for (int least = 1; least < MOST_THRESHOLDS; least += 1 + least / 8) {
      String predicate = "%s >= %d".formatted(count, least);
      Question question = Question.adHoc("definitely " + predicate).withSkew(skew);
      if (new Fitter(run.trace()).fit(question).error().isPresent()) {
        return;
      } else if (new BruteForce(run.trace(), skew).status(question.query()) != Status.HELD) {
        last.ifPresent(it -> forge(run, question, it.derivation().orElseThrow()));
        return;
      }
      Optional<Decision.Held> held = ask(run, predicate, skew, random);
      last = held.isPresent() ? held : last;
    }
  }

  private Optional<Decision.Held> ask(
      RandomRun run, String predicate, ClockSkew skew, Random random) {
    Trace trace = run.trace();
    Question question = Question.adHoc("definitely " + predicate).withSkew(skew);
    Fit fit = new Fitter(trace).fit(question);
    if (fit.error().isPresent()) {
      return Optional.empty();
    }
    var truth = new BruteForce(trace, skew);
    boolean holds = truth.status(question.query()) == Status.HELD;
    unavoidable.addAndGet(holds ? 1 : 0);
    Optional<Decision.Held> held =
        WindowClaims.solver(trace, skew, random.nextInt(4) == 0, random)
            .findGate(fit.query(), Meter.unlimited(), Meter.of(STEPS, SafePoint.ON_INTERRUPT));
    if (held.isPresent()) {
      String what = "%s, with skew %s, on %s".formatted(predicate, skew, run.recipe());
      int[] cut = Arrays.copyOf(held.get().witness(), trace.processNames().size());
      assertThat(holds).as(what).isTrue();
      assertThat(truth.isWitness(question.query(), cut)).as(what).isTrue();
      String level = judge(run, question, cut, held.get().derivation().orElseThrow(), true);
      shown.incrementAndGet();
      confirmed.addAndGet(level.equals("IN_FULL") ? 1 : 0);
    }
    return held;
  }

  /** The witness is a true one, so that only the gate can give the claim away. */
  private void forge(RandomRun run, Question question, Derivation gate) {
    var truth = new BruteForce(run.trace(), question.skew());
    truth.cuts().stream()
        .filter(cut -> truth.isTrue(question.query(), cut))
        .findFirst()
        .map(cut -> judge(run, question, cut, gate, false))
        .ifPresent(level -> refused.addAndGet(level.equals("REFUSED") ? 1 : 0));
  }

  private static String judge(
      RandomRun run, Question question, int[] cut, Derivation gate, boolean isTrue) {
    Trace trace = run.trace();
    var outcome = new Outcome.Held("gate+windows", Outcome.Witness.of(trace.processNames(), cut));
    var claim = new Claim(run, trace, Optional.empty(), question, outcome, Proof.of(gate), isTrue);
    String level = new Claim.Judge().apply(claim);
    assertThat(claim.isMisjudgedAs(level)).as("%s is %s", claim, level).isFalse();
    return level;
  }
}
