package io.cutcheck.verify.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.Question;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.Status;
import io.cutcheck.query.fit.Fitter;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomHistoryQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.Verifier;
import io.cutcheck.verify.column.RunColumns;
import io.cutcheck.verify.ground.Grounding;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.order.RunClocks;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.Restriction;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Grounding and the ground rules agree with brute force, on every form of the language. */
class GroundCheckerTest {
  private static final int SEED = Integer.getInteger("seed", 0);
  private static final int RUNS = Integer.getInteger("runs", 60);
  private static final int QUERIES = 30;

  /** Forms that random queries seldom have: shadowed names, computed keys and long loops. */
  private static final List<String> RARE_FORMS =
      List.of(
          "any(any(q.x > p.x and p.a for q in procs if p.b for p in procs) for p in procs)",
          "any(p.log[q.x + p.up] > 0 or q.x in prev(p).log for p, q in pairs(procs))",
          "any(p.txn[q.mode] != \"\" or sum(r.log[i] for r in procs) > 2 for p, q in pairs(procs)"
              + " for i in keys(\"log\"))",
          "any(i == \"1\" and p.log[i] != q.log[i] for p, q in pairs(procs) for i in q.log)",
          "any(p.a and q.up - q.x > p.up + 3 for p, q in pairs(procs) if q.b)",
          "count(any(p.x in q.log for q in procs) for p in procs) == 1",
          "sum(q.log[p.up] for p in procs for q in procs) % 2 == 1",
          "all(p.up >= q.up - 1 for p, q in pairs(procs))",
          "any(max(-q.x, min(p.log[i] for p in procs)) == 1 or max(p.log[i] for p in procs if p.b)"
              + " == q.up for q in procs for i in q.log)",
          "all(p.x * prev(q).x != 6 or p.mode == q.mode for p, q in pairs(procs))",
          "any(sum(s.x - prev(s).log[s.x] for s in history(prev(p)) if s.a) > p.up for p in procs)",
          "count(any(seq(s) + s.x > p.x + seq(p) for s in history(p) if not s.a) for p in procs) =="
              + " 1",
          "sum(s.x for p in procs for s in history(p) if s.a) - sum(e.up for e in events) in [0, 2,"
              + " 3]",
          "sum(m.credits for m in received if sender(m).a and prev(receiver(m)).x < 2) > 2",
          "any(sum(p.log[i] for i in p.log) > max(q.log[p.x] for q in procs) for p in procs)",
          "sum(max(p.x, q.up) + min(p.x, q.x) - p.x for p, q in pairs(procs)) > 1",
          "any(p.x + q.x <= -5 for p, q in pairs(procs))",
          "any(any(m.credits > p.up + 4 for m in inflight if name(sender(m)) != \"n0\") for p in"
              + " procs)",
          "sum(1 if p.a and not q.b else 0 for p, q in pairs(procs)) + count(p.a and q.b for p, q"
              + " in pairs(procs)) == 6");

  private record Trial(HappenedBefore order, BruteForce truth, String predicate, Random random) {
    GroundChecker checker() {
      return new GroundChecker(order, new RunColumns(order.run()), Verifier.STEPS);
    }

    Query query(String modality) {
      return Queries.parse(modality + " " + predicate);
    }
  }

  @Test
  void aTermHasThePredicatesValueAtEveryCut() {
    forAll(
        trial -> {
          Query query = trial.query("possibly");
          Run run = trial.order.run();
          Meter meter = Meter.unlimited();
          boolean byInduction = trial.random.nextBoolean();
          GroundTerm term =
              Grounding.of(query.predicate(), byInduction, trial.order, new RunColumns(run), meter);
          List<int[]> cuts = trial.truth.cuts();
          for (int i = 0; i < cuts.size(); i += 1 + cuts.size() / 50) {
            int[] cut = cuts.get(i);
            assertThat(Restriction.of(term, run, cut, cut, Meter.unlimited()))
                .isEqualTo(trial.truth.isTrue(query, cut) ? Constant.ONE : Constant.ZERO);
          }
        });
  }

  @Test
  void findsATrueCutExactlyWhenThereIsOne() {
    forAll(
        trial -> {
          Query query = trial.query("possibly");
          Optional<int[]> cut =
              trial.checker().trueCut(query.predicate(), Derivation.BOUNDS, Meter.unlimited());
          assertThat(cut.isPresent()).isEqualTo(trial.truth.status(query) == Status.HELD);
          cut.ifPresent(it -> assertThat(trial.truth.isWitness(query, it)).isTrue());
        });
  }

  /** Steps that claim nothing about the run must be sound for any predicate. */
  @Test
  void settlesWhetherEverySchedulePassesATrueCutWhateverTheDerivationSays() {
    forAll(
        trial -> {
          Query query = trial.query("definitely");
          int[] all = IntStream.range(0, trial.order.run().processes()).toArray();
          var firstTime = new Derivation.FirstTime(all, Derivation.END_OF_RUN, Derivation.BOUNDS);
          for (Derivation steps :
              List.of(firstTime, new Derivation.SchedulesSearched(new int[] {0, 1}, 0))) {
            assertThat(trial.checker().isUnavoidable(query.predicate(), steps, Meter.unlimited()))
                .isEqualTo(trial.truth.status(query) == Status.HELD);
          }
        });
  }

  @Test
  void acceptsJustTheSchedulesThatTheSkewAllows() {
    forAll(
        trial -> {
          Run run = trial.order.run();
          Query query = trial.query("definitely");
          int[] cut = new int[run.processes()];
          boolean consistent = true;
          Schedule.Builder turns = new Schedule.Builder();
          while (!Arrays.equals(cut, run.fullCut())) {
            int process = trial.random.nextInt(cut.length);
            cut[process]++;
            boolean allowed = trial.truth.isConsistent(cut);
            if (cut[process] <= run.length(process)
                && (allowed || !consistent || trial.random.nextInt(60) == 0)) {
              consistent &= allowed;
              turns.run(process, 1);
            } else {
              cut[process]--;
            }
          }
          Schedule schedule = turns.build();
          assertThat(trial.checker().scheduleFault(schedule, Meter.unlimited()).isEmpty())
              .isEqualTo(consistent);
          if (consistent) {
            assertThat(
                    trial
                        .checker()
                        .trueCutOn(query.predicate(), schedule, Meter.unlimited())
                        .isEmpty())
                .isEqualTo(trial.truth.avoids(query, schedule));
          }
        });
  }

  private static void forAll(Consumer<Trial> check) {
    for (int seed = SEED; seed < SEED + RUNS; seed++) {
      RandomRun logs =
          switch (seed % 10) {
            case 0 -> RandomRuns.withHistory(seed, 20, 8);
            case 1 -> RandomRuns.withHistory(seed, 2, 40);
            default -> RandomRuns.withHistory(seed);
          };
      Trace trace = logs.trace();
      Run run = new Run(trace);
      Fitter fitter = new Fitter(trace);
      RandomHistoryQueries queries = new RandomHistoryQueries(seed);
      Random random = new Random(seed);
      for (int i = 0; i < QUERIES; i++) {
        String predicate = i < RARE_FORMS.size() ? RARE_FORMS.get(i) : queries.predicate();
        ClockSkew skew = queries.skew();
        if (fitter.fit(Question.adHoc("possibly " + predicate).withSkew(skew)).error().isEmpty()) {
          var order = new RunClocks(run).order(skew);
          try {
            check.accept(new Trial(order, new BruteForce(trace, skew), predicate, random));
          } catch (AssertionError | RuntimeException e) {
            throw new AssertionError(predicate + " with skew " + skew + " on " + logs, e);
          }
        }
      }
    }
  }
}
