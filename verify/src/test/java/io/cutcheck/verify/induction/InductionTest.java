package io.cutcheck.verify.induction;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.fit.Fitter;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomLedger;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.Finding;
import io.cutcheck.verify.Verifier;
import io.cutcheck.verify.column.RunColumns;
import io.cutcheck.verify.ground.Grounding;
import io.cutcheck.verify.order.RunClocks;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm.Constant;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** Each is 0 at every cut, but only since the products of its addends cancel. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(max(p.x, q.up) + min(p.x, q.up) - p.x - q.up for p, q in pairs(procs))",
        "sum(p.x * q.x for p, q in pairs(procs)) + sum(p.x * p.x for p in procs)"
            + " - sum(p.x for p in procs) * sum(p.x for p in procs)",
        "count(p.a and q.b for p, q in pairs(procs)) + count(p.a or q.b for p, q in pairs(procs))"
            + " - count(p.a for p, q in pairs(procs)) - count(q.b for p, q in pairs(procs))",
        "sum(abs(p.x - q.up) - (p.x - q.up if p.x > q.up else q.up - p.x) for p, q in"
            + " pairs(procs))",
        "sum((p.x + q.x) // 3 * 3 + (p.x + q.x) % 3 - p.x - q.x for p, q in pairs(procs))",
        "sum(max(0, count(dst(m) == name(p) for m in sent) - count(dst(m) == name(p) for m in"
            + " received)) for p in procs) - count(true for m in inflight)",
        "count(p.a for m in inflight for p in procs if dst(m) == name(p))"
            + " + count(not p.a for m in inflight for p in procs if dst(m) == name(p))"
            + " - count(true for m in inflight)"
      })
  void anIdentityComesOutAsAConstant(String sum) {
    Question question = Question.adHoc("possibly " + sum + " != 0");
    int tried = 0;
    for (int seed = 0; seed < RUNS; seed++) {
      Trace trace = RandomRuns.withHistory(seed, 3, 8).trace();
      if (new Fitter(trace).fit(question).error().isEmpty()) {
        var run = new Run(trace);
        var order = new RunClocks(run).order(ClockSkew.UNBOUNDED);
        assertThat(
                Grounding.of(
                    question.query().predicate(),
                    true,
                    order,
                    new RunColumns(run),
                    Meter.unlimited()))
            .as("seed %d", seed)
            .isEqualTo(Constant.ZERO);
        tried++;
      }
    }
    assertThat(tried).isPositive();
  }

  @Test
  void aLawMayRestOnTheClocksAlone() {
    Trace trace = RandomLedger.of(1, 24, 1_500, 30, 1).trace();
    Question question = Question.adHoc("possibly " + BREACHES.getFirst());
    assertThat(finding(trace, question.withSkew(ClockSkew.parse("0")), INDUCTION, 30_000_000))
        .isEqualTo(Finding.Level.IN_FULL);
    assertThat(finding(trace, question, INDUCTION, 30_000_000)).isNotEqualTo(Finding.Level.IN_FULL);
  }

  /** The writer logs more events, so by Lamport times each write comes after its read. */
  @Test
  void theClocksMayOrderEventsAgainstTheirLamportTimes() {
    var writes = new StringBuilder();
    var reads = new StringBuilder();
    for (int n = 1; n <= 3_000; n++) {
      writes.append("{}\n{}\n{\"ts\":%d,\"set\":{\"n\":%d}}\n".formatted(10 * n, n));
      reads.append("{\"ts\":%d,\"set\":{\"n\":%d}}\n".formatted(10 * n + 5, n));
    }
    Map<String, String> logs = Map.of("w.jsonl", writes.toString(), "r.jsonl", reads.toString());
    var run = new Run(new RandomRun("no messages", logs).trace());
    Expr breach =
        Queries.parse("possibly max(p.n for p in procs) - proc(\"w\").n != 0").predicate();
    var order = new RunClocks(run).order(ClockSkew.parse("1"));
    Meter meter = Meter.of(5_000_000, SafePoint.ON_INTERRUPT);
    assertThat(Grounding.of(breach, true, order, new RunColumns(run), meter))
        .isEqualTo(Constant.ZERO);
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
