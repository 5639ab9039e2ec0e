package io.cutcheck.detect.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.bind.Binder;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.normal.NormalForm;
import io.cutcheck.detect.order.CutBox;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.window.WindowLedger.Window;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Query;
import io.cutcheck.query.Question;
import io.cutcheck.query.fit.Fitter;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sweep and its parts against brute force. For a longer search, give {@code -Druns=3000}. */
class SweepTest {
  private static final int RUNS = Integer.getInteger("runs", 30);
  private static final String TO_P = "count(dst(m) == name(p) for m in inflight)";

  private static final List<String> COUNTS =
      List.of(
          "count(p.a or p.x > 2 for p in procs) - count(not p.b for p in procs)",
          "count(p.a and q.b for p in procs for q in procs)",
          "count(p.x > q.x for p in procs for q in procs)",
          "count(3 * p.up + p.x <= 5 * q.x - 1 for p in procs for q in procs)",
          "count(p.x + q.x == r.x for p, q in pairs(procs) for r in procs)",
          "count(any(p.x == q.up and p.a for p in procs) for q in procs)",
          "count(all(p.x < q.x or p.a for p in procs) for q in procs)",
          "count(" + TO_P + " >= 2 for p in procs)",
          "count(p.a and " + TO_P + " == 0 for p in procs)",
          "count((p.x + q.x) // 2 >= 1 for p, q in pairs(procs))",
          "sum(" + TO_P + " if p.a else 0 for p in procs)",
          "sum(0 if p.b else 1 - " + TO_P + " for p in procs)",
          "sum(0 if p.a and q.b else " + TO_P + " for p, q in pairs(procs))",
          "sum(p.up % 2 * " + TO_P + " for p in procs)",
          "sum(2 * (p.up % 3) if q.a else q.up % 2 for p, q in pairs(procs))",
          "sum(max(p.x, q.x) for p, q in pairs(procs))",
          "3 * count(p.a and q.x > 0 for p, q in pairs(procs)) - 2 * count(true for m in"
              + " inflight)");

  /** A question on some ticks of a run. */
  private record Subject(
      String what, TickWindows windows, CutFunction function, CaseTable table, Random random) {
    static Optional<Subject> of(RandomRun run, Trace trace, String text, Random random) {
      var fit = new Fitter(trace).fit(Question.adHoc(text));
      if (fit.error().isPresent()) {
        return Optional.empty();
      }
      var windows = new TickWindows(EventOrder.of(trace), WindowSizes.USUAL);
      TickRange ticks = someOf(windows.whole(), random);
      CutFunction function = writtenOut(fit.query(), trace, windows.boxOf(ticks, meter()));
      return CaseTableBuilder.of(function, windows, ticks, meter())
          .map(it -> new Subject(text + " on " + run.recipe(), windows, function, it, random));
    }

    int tickOf(int[] cut) {
      return (int)
          Arrays.stream(windows.order().timeline().chain())
              .filter(it -> windows.order().events().isIn(it, cut))
              .count();
    }

    long valueAt(int[] cut) {
      return function.within(CutBox.at(windows.order().events(), cut), meter()).least;
    }

    WindowTurn.Outcome sweep(TickRange ticks, long effort, long best) {
      var turn = new WindowTurn(new Window(ticks, Long.MAX_VALUE, effort), best, 0);
      return new SweepRunner(windows, table, turn, windows.boxOf(ticks, meter()), meter()).run();
    }

    int[] liveAt(int tick) {
      return IntStream.range(0, table.begunBefore(tick + 1))
          .filter(it -> table.lastTicks()[it] >= tick)
          .toArray();
    }
  }

  private static Meter meter() {
    return Meter.unlimited();
  }

  private static TickRange someOf(TickRange all, Random random) {
    int first = random.nextInt(all.first(), all.last() + 1);
    return random.nextBoolean() ? all : new TickRange(first, random.nextInt(first, all.last() + 1));
  }

  private static CutFunction writtenOut(Query query, Trace trace, CutBox box) {
    var formulas = new FormulaFactory(meter(), trace.events().count());
    Binder binder = new Binder(trace).within(box);
    return new CutFunctionCompiler(trace, meter())
        .of(
            query.modality().isPeak()
                ? binder.bindTerm(NormalForm.of(query.predicate()), formulas)
                : binder.bind(NormalForm.preparedFor(query), formulas))
        .times(query.modality() == Modality.LOWEST ? -1 : 1);
  }

  @Test
  void theCasesGiveTheValueOfEachCutAndTheSweepMissesNone() {
    Set<String> swept = ConcurrentHashMap.newKeySet();
    var all = new AtomicInteger();
    var open = new AtomicInteger();
    Seeds.inParallel(
        LongStream.range(0, RUNS),
        seed -> {
          var random = new Random(seed * 7919);
          RandomRun run = seed % 2 == 0 ? RandomRuns.of(seed, 5, 18) : RandomRuns.of(seed, 3, 30);
          Trace trace = run.trace();
          List<int[]> cuts = new BruteForce(trace).cuts();
          for (String text : questions(seed)) {
            Subject.of(run, trace, text, random)
                .ifPresent(
                    it -> {
                      swept.add(text);
                      all.incrementAndGet();
                      open.addAndGet(leavesAGap(it, peaksByTick(it, cuts), 4) ? 1 : 0);
                    });
          }
        });
    assertThat(swept).containsAll(COUNTS.stream().map(it -> "highest " + it).toList());
    assertThat(open.get()).isLessThan(all.get() / 10);
  }

  private static List<String> questions(long seed) {
    var queries = new RandomQueries(seed);
    List<String> texts = new ArrayList<>();
    for (String count : COUNTS) {
      texts.add("highest " + count);
      texts.add(seed % 3 == 0 ? "possibly " + count + " > " + seed % 7 : "lowest " + count);
      texts.add(seed % 2 == 0 ? queries.peak() : "possibly " + queries.predicate());
    }
    return texts;
  }

  private static long[] peaksByTick(Subject subject, List<int[]> cuts) {
    CaseTable table = subject.table;
    long[] peaks = new long[table.ticks().last() + 1];
    Arrays.fill(peaks, Long.MIN_VALUE);
    for (int[] cut : cuts) {
      int tick = subject.tickOf(cut);
      if (tick >= table.ticks().first() && tick <= table.ticks().last()) {
        long value = subject.valueAt(cut);
        long count =
            table.countAt(cut, tick, subject.liveAt(tick), subject.windows.order().events());
        if (table.valueOf(count) != value || count > table.most(tick)) {
          throw new AssertionError(subject.what + " at " + Arrays.toString(cut));
        }
        peaks[tick] = Math.max(peaks[tick], value);
      }
    }
    return peaks;
  }

  /** Whether the sweep has left something to the solver. */
  private static boolean leavesAGap(Subject subject, long[] peaks, int mostBelow) {
    TickRange ticks = someOf(subject.table.ticks(), subject.random);
    long peak = Arrays.stream(peaks, ticks.first(), ticks.last() + 1).max().orElseThrow();
    long start = Math.max(subject.function.least, peak - subject.random.nextInt(mostBelow));
    long effort =
        subject.random.nextBoolean() ? WindowLedger.FIRST_SWEEP : WindowLedger.SECOND_SWEEP;
    WindowTurn.Outcome outcome = subject.sweep(ticks, effort, start);
    outcome
        .better()
        .ifPresent(
            it -> {
              var truth = new BruteForce(subject.windows.order().trace());
              assertThat(truth.isConsistent(it.cut())).as(subject.what).isTrue();
              assertThat(it.value()).as(subject.what).isEqualTo(subject.valueAt(it.cut()));
            });
    long[] bounds = new long[peaks.length];
    Arrays.fill(bounds, outcome.better().map(BestCut::value).orElse(start));
    for (Window part : outcome.parts()) {
      Arrays.fill(bounds, part.ticks().first(), part.ticks().last() + 1, part.bound());
    }
    for (int tick = ticks.first(); tick <= ticks.last(); tick++) {
      assertThat(peaks[tick]).as("%s at %s", subject.what, tick).isLessThanOrEqualTo(bounds[tick]);
    }
    return !outcome.parts().isEmpty();
  }

  /** Also among the writer's, which are many and short. */
  @ParameterizedTest
  @ValueSource(strings = {"s", "*"})
  void theCasesOfASinkThatIsNeverHeardAreLeftToTheWindows(String counted) {
    var writer = new StringBuilder();
    var sink = new StringBuilder();
    for (int round = 0; round < 600; round++) {
      writer.append(
          "{\"set\":{\"on\":%s},\"send\":[{\"id\":\"m%s\",\"to\":\"s\"}]}\n"
              .formatted(round % 2 == 0, round));
      sink.append("{\"recv\":[\"m%s\"],\"set\":{\"on\":%s}}\n".formatted(round, round % 50 == 0));
    }
    String lagging = "highest count(p.on for p in procs(\"%s\"))".formatted(counted);
    Trace trace =
        new RandomRun("sink", Map.of("w.jsonl", writer.toString(), "s.jsonl", sink.toString()))
            .trace();
    var windows = new TickWindows(EventOrder.of(trace), WindowSizes.USUAL);
    Query query = new Fitter(trace).fit(Question.adHoc(lagging)).query();
    CutFunction function = writtenOut(query, trace, CutBox.whole(trace.events()));
    assertThat(CaseTableBuilder.of(function, windows, windows.whole(), meter())).isEmpty();
  }

  /** These runs take many loads, and use each slot many times. */
  @Test
  void onLongerRunsTheExclusionsAreThoseOfTheOrderAndTheCoverIsOneByCliques() {
    var loads = new AtomicInteger();
    Seeds.inParallel(
        LongStream.range(0, RUNS),
        seed -> {
          var random = new Random(seed * 7919);
          RandomRun run = RandomRuns.of(seed, 4 + (int) (seed % 3), 300);
          Trace trace = run.trace();
          for (int asked = 0; asked < 3; asked++) {
            Subject.of(run, trace, "highest " + COUNTS.get(random.nextInt(COUNTS.size())), random)
                .filter(it -> it.table.mostLive(it.table.ticks()) < 400)
                .ifPresent(it -> loads.addAndGet(follow(it) / Long.SIZE));
          }
        });
    assertThat(loads.get()).isGreaterThan(2 * RUNS);
  }

  /** Here a sweep often leaves ticks open, since it does not search at each. */
  @Test
  void onLongerRunsNoSweepOfOneTickPassesTheBoundsOfASweepOfAll() {
    var open = new AtomicInteger();
    Seeds.inParallel(
        LongStream.range(0, RUNS),
        seed -> {
          var random = new Random(seed * 7919);
          RandomRun run = RandomRuns.of(seed, 8, 200);
          Subject.of(run, run.trace(), "highest " + COUNTS.get(1 + (int) (seed % 2)), random)
              .ifPresent(it -> open.addAndGet(leavesAGap(it, reachedByTick(it), 40) ? 1 : 0));
        });
    assertThat(open.get()).isPositive();
  }

  private static long[] reachedByTick(Subject subject) {
    TickRange ticks = subject.table.ticks();
    long[] reached = new long[ticks.last() + 1];
    long least = subject.function.least;
    for (int tick = ticks.first(); tick <= ticks.last(); tick++) {
      reached[tick] =
          subject
              .sweep(new TickRange(tick, tick), WindowLedger.FIRST_SWEEP, least)
              .better()
              .map(it -> subject.valueAt(it.cut()))
              .orElse(least);
    }
    return reached;
  }

  /** Returns how many cases have entered. */
  private static int follow(Subject subject) {
    Random random = subject.random;
    TickRange ticks = someOf(subject.table.ticks(), random);
    CutBox box = subject.windows.boxOf(ticks, meter());
    Meter meter = meter();
    var live = new LiveCases(subject.table, ticks, subject.windows.order(), box, meter);
    var cover = new MovingCover(live, meter);
    var order = new Precedence(subject);
    var entered = new AtomicInteger();
    for (int tick = ticks.first(); tick <= ticks.last(); tick += 1 + random.nextInt(8)) {
      cover.aimAt(random.nextInt(2 + cover.bound()));
      live.moveTo(
          tick,
          cover::remove,
          slot -> {
            entered.incrementAndGet();
            cover.add(slot);
          });
      cover.tighten(meter.used() + 2_000);
      int[] slots = cover.slots();
      assertThat(Arrays.stream(slots).map(live::caseIn).sorted().toArray())
          .as(subject.what)
          .isEqualTo(
              Arrays.stream(subject.liveAt(tick)).filter(it -> !order.ends(it, it)).toArray());
      Set<Integer> cliques = new TreeSet<>();
      for (int one : slots) {
        cliques.add(cover.cliqueOf(one) < 0 ? -1 - one : cover.cliqueOf(one));
        for (int other : slots) {
          boolean exclude = order.exclude(live.caseIn(one), live.caseIn(other));
          boolean share = cover.cliqueOf(one) >= 0 && cover.cliqueOf(one) == cover.cliqueOf(other);
          if (one != other && (live.exclude(one, other) != exclude || share && !exclude)) {
            throw new AssertionError(subject.what + " at " + tick);
          }
        }
      }
      assertThat(cliques).as(subject.what).hasSize(cover.bound());
    }
    return entered.get();
  }

  /** Compares cases by the least cuts that have their events. */
  private record Precedence(Subject subject, int[][] pasts) {
    Precedence(Subject subject) {
      this(subject, new int[subject.table.members().length][]);
    }

    private IntStream literalsOf(int at) {
      int[] first = subject.table.firstLiterals();
      return Arrays.stream(subject.table.literals(), first[at], first[at + 1]);
    }

    boolean exclude(int one, int other) {
      int[] members = subject.table.members();
      return members[one] == members[other] || ends(one, other) || ends(other, one);
    }

    /** Whether the past of one case has an event that the other lacks. */
    boolean ends(int one, int other) {
      EventOrder order = subject.windows.order();
      if (pasts[one] == null) {
        pasts[one] =
            order.leastCutWith(literalsOf(one).filter(CaseStack::has).map(it -> it / 2).toArray());
      }
      return literalsOf(other)
          .anyMatch(it -> !CaseStack.has(it) && order.events().isIn(it / 2, pasts[one]));
    }
  }
}
