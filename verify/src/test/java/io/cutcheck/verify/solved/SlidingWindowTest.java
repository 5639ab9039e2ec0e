package io.cutcheck.verify.solved;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Fit;
import io.cutcheck.query.Question;
import io.cutcheck.query.fit.Fitter;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomHistoryQueries;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.column.RunColumns;
import io.cutcheck.verify.ground.Grounding;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.RunClocks;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.solved.Rises.Rise;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.Restriction;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Moves a window about at random, and holds each part of the sweep against all its cuts. For a
 * longer search, give {@code -Druns=3000}.
 */
class SlidingWindowTest {
  private static final int RUNS = Integer.getInteger("runs", 24);
  private static final int WINDOWS = 5;

  private static final List<String> SUMS =
      List.of(
          "count(sum(2 * (m.credits % 2) - 1 for m in inflight if dst(m) == name(p)) >= 0 for p in"
              + " procs)",
          "count(all(seq(q) % 3 != 0 or q == p for q in procs) and seq(p) % 3 == 0 for p in procs)"
              + " + count(seq(p) % 3 == 1 for p in procs)",
          "count(seq(p) % 3 == 1 for p in procs) - 2 * count(true for m in inflight)",
          "9 * count(any(seq(p) % 2 == 1 and seq(q) % 3 == 0 for p, q in pairs(procs)) for r in"
              + " procs if seq(r) == 1) + count(seq(p) % 2 == 1 for p in procs) - count(true for m"
              + " in inflight)",
          "count(seq(p) % 4 > seq(q) % 3 for p, q in pairs(procs))",
          "count(any(dst(m) == name(p) for m in inflight) for p in procs)",
          "count(seq(p) % 2 == 1 and count(src(m) == name(p) for m in inflight) < 2 for p in"
              + " procs)",
          "sum(m.credits - 2 for m in inflight for p in procs if dst(m) == name(p) and seq(p) % 3 >"
              + " 0)",
          "sum(seq(p) % 5 * (seq(q) % 3 - 1) for p, q in pairs(procs))",
          "sum(max(1, seq(p) * 5 % 17 - seq(q) % 4, seq(q) % 6) for p, q in pairs(procs))",
          "min(seq(p) * 7 % 11 + seq(q) % 3 for p, q in pairs(procs))",
          "sum((seq(p) % 3 + seq(q) % 5) // 2 if seq(p) > seq(q) else 1 for p, q in pairs(procs))",
          "count(3 * (seq(p) % 3) - 2 * (seq(q) % 4) + count(true for m in inflight) >= 2 for p, q"
              + " in pairs(procs))",
          "count(sum(seq(q) % 3 for q in procs) + count(true for m in inflight) > seq(p) for p in"
              + " procs)",
          "count(seq(p) % 3 == 0 and not any(seq(q) % 3 == 0 and seq(q) != seq(p) for q in procs)"
              + " for p in procs)",
          "count(all(seq(q) % 3 != 0 or q == p for q in procs) and seq(p) % 3 == 0 for p in procs)",
          "count(any(seq(p) % 4 == 1 and seq(q) % 3 == 1 for p, q in pairs(procs)) and seq(r) % 2"
              + " == 0 for r in procs)",
          "count((seq(p) if seq(q) % 2 == 0 else 2 * seq(q)) + seq(r) % 2 > 4 for p, q in"
              + " pairs(procs) for r in procs if r != p and r != q)",
          "sum(seq(p) % 4 * 3 - seq(q) % 2 for p, q in pairs(procs) if seq(p) % 3 < seq(q) % 4)");

  private static final String IN_FLIGHT = "count(true for m in inflight)";
  private static final String ODD = "count(seq(p) % 2 == 1 for p in procs)";

  static final List<String> QUERIES =
      Stream.concat(
              SUMS.stream().map(it -> "highest " + it),
              Stream.of(
                  "possibly %s >= 4 or %s >= 4 or %s == 0".formatted(IN_FLIGHT, ODD, ODD),
                  "possibly %s >= 3 or %s >= 2".formatted(ODD, IN_FLIGHT),
                  "possibly %s >= 2 and %s >= 2".formatted(IN_FLIGHT, ODD)))
          .toList();

  /** A run with all its cuts. */
  record Sample(int seed, Trace trace, ClockSkew skew, List<int[]> cuts) {
    static Sample of(int seed) {
      Trace trace =
          (seed % 4 == 3
                  ? RandomRuns.withHistory(seed, 2, 36)
                  : RandomRuns.withHistory(seed, 4, 14))
              .trace();
      ClockSkew wanted = ClockSkew.parse(seed % 3 == 0 ? "inf" : Integer.toString(seed % 7));
      ClockSkew skew = new Fitter(trace).skewFault(wanted).isEmpty() ? wanted : ClockSkew.UNBOUNDED;
      return new Sample(seed, trace, skew, new BruteForce(trace, skew).cuts());
    }

    CutInterval whole() {
      return CutInterval.whole(new RunClocks(new Run(trace)).order(skew));
    }

    List<int[]> in(CutInterval window) {
      return cuts.stream()
          .filter(
              cut ->
                  IntStream.range(0, cut.length)
                      .allMatch(
                          it -> window.lower()[it] <= cut[it] && cut[it] <= window.upper()[it]))
          .toList();
    }
  }

  @Test
  void nothingIsClaimedOfAWindowThatOneOfItsCutsBelies() {
    int sharp = 0;
    for (int seed = 0; seed < RUNS; seed++) {
      Sample sample = Sample.of(seed);
      var queries = new RandomHistoryQueries(seed);
      for (String query : QUERIES) {
        sharp += sweep(sample, query);
      }
      for (int count = 0; count < 5; count++) {
        sweep(sample, queries.peak());
        sweep(sample, "possibly " + queries.predicate());
      }
    }
    assertThat(sharp).isGreaterThan(RUNS * SUMS.size() / 2);
  }

  /** Says how often cliques showed the exact peak of a window, where bounds did not. */
  static int sweep(Sample sample, String text) {
    Fit fit = new Fitter(sample.trace).fit(Question.adHoc(text).withSkew(sample.skew));
    if (fit.error().isPresent()) {
      return 0;
    }
    var random = new Random(sample.seed * 7919L + text.hashCode());
    Meter meter = Meter.unlimited();
    CutInterval all = sample.whole();
    CutInterval piece = random.nextBoolean() ? all : anyWindow(all, random);
    Run run = all.run();
    GroundTerm term = Grounding.within(fit.query().predicate(), piece, new RunColumns(run), meter);
    var sliding = new SlidingCondition(term, piece, meter);
    var cliques = new CliqueBound(all.order(), meter);
    SlidingTerm root = sliding.root;
    String what = "%s, on seed %d".formatted(text, sample.seed);
    Map<int[], Long> known = new IdentityHashMap<>();
    int sharp = 0;
    for (int count = 0; count < WINDOWS; count++) {
      CutInterval window = anyWindow(piece, random);
      sliding.moveTo(window);
      GroundTerm open = OpenPart.of(root, meter);
      List<Rise> ups = risesOf(root, true, run);
      List<Rise> downs = risesOf(root, false, run);
      var values = new LongSummaryStatistics();
      for (int[] cut : sample.in(window)) {
        long value =
            known.computeIfAbsent(cut, _ -> Restriction.of(term, run, cut, cut, meter).min());
        values.accept(value);
        boolean isRight =
            Restriction.of(open, run, cut, cut, meter).min() == value
                && value <= Math.min(root.max, root.min + weightAt(ups, cut))
                && value >= Math.max(root.min, root.max - weightAt(downs, cut));
        assertThat(isRight).as(what).isTrue();
      }
      // Each of these is true somewhere, but only just.
      var highest = new SlidingTerm.Compared(root, values.getMax(), true);
      var lowest = new SlidingTerm.Compared(root, values.getMin() + 1, false);
      assertThat(cliques.refutes(highest, window)).as(what).isFalse();
      assertThat(cliques.refutes(lowest, window)).as(what).isFalse();
      assertThat(term.isBoolean() && values.getMax() == 1 && cliques.refutes(root, window))
          .as(what)
          .isFalse();
      var beyond = new SlidingTerm.Compared(root, values.getMax() + 1, true);
      sharp += beyond.isOpen() && cliques.refutes(beyond, window) ? 1 : 0;
    }
    return sharp;
  }

  @Test
  void twoCasesAreOrderedExactlyIfNoCutHasBoth() {
    for (int seed = 0; seed < RUNS; seed++) {
      orderCases(Sample.of(seed));
    }
  }

  static void orderCases(Sample sample) {
    var random = new Random(sample.seed * 7919L);
    CutInterval all = sample.whole();
    var order = new CaseOrder(all.order(), Meter.unlimited());
    for (int size : new int[] {65, 3, 140}) {
      CutInterval window = anyWindow(all, random);
      List<int[]> cuts = sample.in(window);
      List<StateRanges> cases = new ArrayList<>();
      long[][] met = new long[size][];
      for (int at = 0; at < size; at++) {
        cases.add(anyRange(window, anyRange(window, StateRanges.ANY, random), random));
        met[at] = Bits.forSize(cuts.size());
        for (int cut = 0; cut < cuts.size(); cut++) {
          Bits.put(met[at], cut, has(cases.get(at), cuts.get(cut)));
        }
      }
      long[][] ended = order.endedBefore(cases.toArray(StateRanges[]::new), window);
      int wrong = 0;
      for (int one = 0; one < size; one++) {
        for (int other = 0; other <= one; other++) {
          boolean meet = false;
          for (int word = 0; word < met[one].length; word++) {
            meet |= (met[one][word] & met[other][word]) != 0;
          }
          boolean isOrdered = Bits.has(ended[one], other) || Bits.has(ended[other], one);
          boolean isImpossible = Bits.has(ended[one], one) || Bits.has(ended[other], other);
          wrong += meet == (isOrdered || isImpossible) ? 1 : 0;
        }
      }
      assertThat(wrong).as("seed %d", sample.seed).isZero();
    }
  }

  private static StateRanges anyRange(CutInterval window, StateRanges rest, Random random) {
    int process = random.nextInt(window.order().tickProcess());
    int lower = window.lower()[process];
    int upper = window.upper()[process];
    int from = random.nextInt(lower, upper + 1);
    int to = random.nextInt(from, upper + 1);
    return new StateRanges(
        process,
        from == lower ? StateRanges.START : from,
        to == upper ? StateRanges.END : to,
        rest);
  }

  private static CutInterval anyWindow(CutInterval cuts, Random random) {
    int events = cuts.order().first(cuts.order().processes());
    CutInterval window = cuts;
    for (int count = events == 0 ? 0 : random.nextInt(4); count > 0; count--) {
      int event = random.nextInt(events);
      window =
          (random.nextBoolean()
                  ? window.with(Meter.unlimited(), event)
                  : window.without(Meter.unlimited(), event))
              .orElse(window);
    }
    return window;
  }

  private static List<Rise> risesOf(SlidingTerm term, boolean high, Run run) {
    try {
      return Rises.of(term, high, run, Meter.unlimited());
    } catch (Rises.TooMany _) {
      return List.of(new Rise(term.max - term.min, StateRanges.EVERYWHERE));
    }
  }

  private static long weightAt(List<Rise> rises, int[] cut) {
    return rises.stream()
        .filter(rise -> Stream.of(rise.cases()).anyMatch(it -> has(it, cut)))
        .mapToLong(Rise::weight)
        .sum();
  }

  private static boolean has(StateRanges ranges, int[] cut) {
    return ranges.isAny()
        || cut[ranges.process()] >= ranges.from()
            && cut[ranges.process()] <= ranges.to()
            && (ranges.stretches() == null
                || Stream.of(ranges.stretches()).anyMatch(it -> has(it, cut)))
            && has(ranges.rest(), cut);
  }
}
