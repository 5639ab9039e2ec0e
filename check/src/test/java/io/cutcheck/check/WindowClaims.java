package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.Enclosure;
import io.cutcheck.detect.bind.Binder;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.detect.window.WindowSizes;
import io.cutcheck.detect.window.WindowSolver;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Fit;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Query;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Tolerance;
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
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/**
 * Forces the windows on for small runs, holds what they find against brute force, and makes claims
 * of it for the checker: true ones, and ones that are false by 1.
 */
final class WindowClaims {
  private static final long STEPS = 200_000_000;

  /** Counts and sums that take cliques, cores, weights and each kind of gate. */
  static final List<String> PEAKS =
      List.of(
          "count(seq(p) % 3 == 1 for p in procs)",
          "count(seq(p) % 4 > seq(q) % 3 for p, q in pairs(procs))",
          "count(seq(p) % 2 == 1 and not any(dst(m) == name(p) for m in inflight) for p in procs)",
          "count(count(src(m) == name(p) for m in inflight) >= 2 for p in procs)",
          "sum(seq(p) % 5 * count(dst(m) == name(p) for m in inflight) for p in procs)",
          "sum(max(0, seq(p) % 7 - seq(q) % 4) for p, q in pairs(procs))",
          "sum(seq(p) * 7 % 11 for p in procs) - 3 * count(true for m in inflight)",
          "sum(max(90 * count(src(m) == name(p) for m in inflight), seq(p) * 37 % 300) for p in"
              + " procs)",
          "sum((seq(p) % 3 + seq(q) % 5) // 2 if seq(p) > seq(q) else 1 for p, q in pairs(procs))",
          "max(count(seq(p) % 4 > seq(q) % 3 for p in procs for q in procs), count(seq(p) % 3 <"
              + " seq(q) % 2 for p in procs for q in procs) + 9, count(true for m in inflight))",
          "(count(seq(p) % 3 > seq(q) % 2 for p, q in pairs(procs)) if any(seq(p) == 2 for p in"
              + " procs) else 1)",
          "count(any(seq(p) % 4 == seq(q) % 3 and seq(p) % 2 == 0 for p in procs) for q in procs)",
          "sum((seq(p) + count(dst(m) == name(p) for m in inflight)) % 3 for p in procs)");

  /** These have too many values to list, if the logs are long enough. */
  private static final List<String> WIDE_PEAKS =
      List.of(
          "sum(seq(p) * 37 % 101 for p in procs) - 9 * count(true for m in inflight)",
          "max(sum(seq(p) * 37 % 151 for p in procs), sum(seq(p) * 53 % 149 for p in procs)) -"
              + " min(sum(seq(p) * 29 % 157 for p in procs), sum(seq(p) * 41 % 139 for p in"
              + " procs))");

  /** Each member compares a sum of just three parts, or has three conjuncts under a guard. */
  private static final List<String> NESTED_PEAKS =
      List.of(
          "count(seq(p) % 3 + 2 * (seq(q) % 2) + count(dst(m) == name(p) for m in inflight) % 2 >="
              + " 4 for p, q in pairs(procs))",
          "count(seq(p) % 3 + seq(q) % 3 + seq(r) % 3 == 4 for p, q in pairs(procs) for r in procs"
              + " if r != p and r != q)",
          "count(seq(p) % 2 == 1 and seq(q) % 3 != 1 and seq(r) % 4 < 2 for p, q in pairs(procs)"
              + " for r in procs if r != p and r != q)");

  private final List<Claim> claims = new ArrayList<>();
  private final Random random;

  private WindowClaims(long seed) {
    random = new Random(seed * 7919);
  }

  static List<Claim> of(long seed) {
    var made = new WindowClaims(seed);
    RandomRun plain = seed % 2 == 0 ? RandomRuns.of(seed, 5, 24) : RandomRuns.small(seed);
    var queries = new RandomQueries(seed);
    for (QueryClass kind : QueryClass.values()) {
      made.add(plain, "possibly " + queries.predicate(kind), ClockSkew.UNBOUNDED);
      made.add(plain, queries.peak(), ClockSkew.UNBOUNDED);
    }
    RandomRun timed = RandomRuns.withHistory(seed, 4, 22);
    var withHistory = new RandomHistoryQueries(seed);
    for (String peak : PEAKS) {
      String direction = made.random.nextInt(4) == 0 ? "lowest " : "highest ";
      made.add(plain, direction + peak, ClockSkew.UNBOUNDED);
      made.add(timed, direction + peak, withHistory.skew());
      made.add(timed, withHistory.peak(), withHistory.skew());
      made.add(timed, "possibly " + withHistory.invariant(), withHistory.skew());
    }
    RandomRun deep = RandomRuns.of(seed, 2, 70);
    WIDE_PEAKS.forEach(
        it -> made.add(deep, (seed % 2 == 0 ? "highest " : "lowest ") + it, ClockSkew.UNBOUNDED));
    NESTED_PEAKS.forEach(it -> made.add(plain, "highest " + it, ClockSkew.UNBOUNDED));
    return made.claims;
  }

  private void add(RandomRun run, String text, ClockSkew skew) {
    Trace trace = run.trace();
    Question question = Question.adHoc(text).withSkew(skew);
    Fit fit = new Fitter(trace).fit(question);
    if (fit.error().isPresent()) {
      return;
    }
    String what = "%s, with skew %s, on %s".formatted(text, skew, run.recipe());
    Query query = question.query();
    var truth = new BruteForce(trace, skew);
    boolean isPeak = query.modality().isPeak();
    long peak = isPeak ? truth.peak(query) : truth.status(query) == Status.HELD ? 1 : 0;
    int sign = query.modality() == Modality.LOWEST ? -1 : 1;
    // One in four is cut short, wherever that may fall.
    boolean isCutShort = random.nextInt(4) == 0;
    Enclosure found =
        enclose(trace, fit.query(), skew, isCutShort ? random.nextInt(30_000) : STEPS);
    Enclosure.Bound limit = found.limits().getFirst();
    if (isCutShort) {
      assertThat(sign * peak).as(what).isBetween(sign * found.reached(), sign * limit.value());
    } else {
      assertThat(List.of(found.reached(), limit.value())).as(what).containsOnly(peak);
    }
    int[] cut = Arrays.copyOf(found.cut(), trace.processNames().size());
    if (isPeak || found.reached() == 1) {
      assertThat(truth.isWitness(isPeak ? query.reaching(found.reached()) : query, cut))
          .as(what)
          .isTrue();
    }
    for (Derivation step : List.of(limit.derivation(), anyTiling(trace))) {
      if (isPeak) {
        claim(run, trace, question.withQuery(query.passing(peak)), step, true);
        claim(run, trace, question.withQuery(query.passing(peak - sign)), step, false);
      } else {
        claim(run, trace, question, step, peak == 0);
      }
    }
  }

  private Enclosure enclose(Trace plain, Query query, ClockSkew skew, long steps) {
    return solver(plain, skew, steps < STEPS, random)
        .enclose(
            query,
            Optional.empty(),
            Tolerance.NONE,
            Meter.unlimited(),
            Meter.of(steps, SafePoint.ON_INTERRUPT))
        .orElseThrow();
  }

  /** With random sizes. */
  static WindowSolver solver(Trace plain, ClockSkew skew, boolean isHurried, Random random) {
    boolean hasTicks = skew.isBounded() && plain.timestamps().any();
    Trace trace = hasTicks ? plain.withSkew(skew.bound().orElseThrow()) : plain;
    EventOrder order = hasTicks ? EventOrder.of(plain).withTicks(trace) : EventOrder.of(plain);
    var sizes =
        new WindowSizes(
            random.nextBoolean() ? 1 : WindowSizes.USUAL.fewEvents(),
            isHurried ? 100 : WindowSizes.USUAL.firstEffort(),
            random.nextBoolean() ? random.nextInt(12) : Integer.MAX_VALUE,
            random.nextInt(3) * 5);
    return new WindowSolver(order, new Binder(trace), sizes, Workers.inline());
  }

  /** Any events, in any order, must do. */
  private Derivation anyTiling(Trace trace) {
    int events = trace.events().count();
    int[] splits = events == 0 ? new int[0] : random.ints(random.nextInt(3), 0, events).toArray();
    return new Derivation.SolvedWindows(
        splits, random.nextInt(4) == 0 ? events / 2 : 1000, random.nextBoolean() ? 0 : 1000);
  }

  private void claim(
      RandomRun run, Trace trace, Question question, Derivation step, boolean isTrue) {
    var outcome = new Outcome.NeverHeld("windows", "");
    claims.add(new Claim(run, trace, Optional.empty(), question, outcome, Proof.of(step), isTrue));
  }
}
