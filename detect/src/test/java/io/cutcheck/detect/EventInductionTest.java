package io.cutcheck.detect;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.bind.AddendSink;
import io.cutcheck.detect.bind.Binder;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaEvaluator;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.induction.EventInduction;
import io.cutcheck.detect.induction.RunningTotal;
import io.cutcheck.detect.join.column.RunIndexes;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Planner;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.RuleEntry;
import io.cutcheck.detect.plan.SymbolicGoal;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.Trace;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Random sums of gated entries, watermarks and messages, many with parts that cancel. */
class EventInductionTest {
  private static final long FIRST_SEED = Long.getLong("seed", 0);
  private static final long RUNS = Long.getLong("runs", 300);
  private static final int SUMS_PER_RUN = 12;

  /** In these, M stands for a watermark, P for a process, and E for max or min. */
  private static final List<String> TERMS =
      """
      sum(p.log[i] for p in procs for i in p.log if i > M)
      sum(p.log[i] for p in procs for i in p.log if i - M <= 1)
      count(i == M for i in keys("log"))
      count(m.credits > M for m in sent)
      count(m.credits <= M for m in inflight)
      sum(E(p.log[i] - 1 for p in procs) for i in keys("log"))
      sum(E(p.log[i] for p in procs if p.a) for i in keys("log"))
      sum(E(p.log[i] - 1 for p in procs if i in p.log) for i in keys("log"))
      sum(sum(p.log[i] + 1 for p in procs if p.txn["t0"] != "done") for i in keys("log"))
      sum(sum(p.log[i // 2] * p.up for p in procs) for i in keys("log"))
      count(p.txn[k] == "done" and not any(q != p and q.txn[k] == "done" for q in procs) for p in procs for k in p.txn)
      count(all(p.txn[k] != "open" or p.b for p in procs) for k in keys("txn"))
      count(any(k not in prev(p).txn for p in procs) for k in keys("txn"))
      sum(m.credits for k in keys("txn") for m in inflight if m.txn == k)
      (sum(p.balance for p in procs) + sum(m.credits for m in inflight))
      sum(sum(p.log[j] for p in procs for j in p.log if j // 2 == i) * i for i in keys("log"))
      count(any(j + 1 == m.credits for j in keys("log")) for m in sent)
      count(any(p.up > i % 3 and p.a for p in procs) for i in keys("log"))
      count(all(i + 1 <= p.log[i // 2] for p in procs if p.b) for i in keys("log"))
      M * M
      (M if P.a else M)
      (M - M) // 3
      (M + M) % 3
      """
          .lines()
          .toList();

  private static final List<String> SUMS =
      List.of(
          "A",
          "A - B",
          "max(A, B) + min(A, B) - A - B",
          "A + B - A",
          "max(A, 3) - B * (A // 4)",
          "A * B - B * A + P.up",
          "abs(A) - max(A, 0) + min(A, 0)");

  @Test
  void aSumThatIsFollowedToTheEndIsLinearAndAnyOtherIsNot() {
    AtomicInteger linear = new AtomicInteger();
    AtomicInteger undecided = new AtomicInteger();
    forEachSum(
        (trace, truth, text) ->
            withContext(
                trace,
                context -> {
                  Query query =
                      Queries.parse("possibly " + text + " == proc(\"n0\").up + proc(\"n1\").up");
                  if (new Binder(trace).bind(query.predicate(), context.formulas())
                      instanceof Formula.Compare(_, Term sum, _)) {
                    long[] amounts = new long[trace.events().count()];
                    boolean followed = sweep(sum, amounts, context);
                    boolean isLinear = isLinear(sum, trace, truth, followed ? amounts : null);
                    assertThat(isLinear || !followed).isTrue();
                    linear.addAndGet(followed ? 1 : 0);
                    undecided.addAndGet(isLinear && !followed ? 1 : 0);
                  }
                }));
    assertThat(linear).hasValueGreaterThan((int) RUNS);
    // Only an addend with too many cases may be left open.
    assertThat(undecided).hasValueLessThan(linear.get() / 500);
  }

  @Test
  void comparisonsOfSuchSumsAgreeWithBruteForce() {
    forEachSum(
        (trace, truth, text) -> {
          String relation = List.of("!= 0", "!= 0", "> 0", "< 0").get(text.length() % 4);
          Query query = Queries.parse("possibly " + text + " " + relation);
          DetectorTest.compare(Detectors.withoutJoins(trace), truth, query);
        });
  }

  @Test
  void aRunningTotalHasTheValueOfItsAddendsAtEveryCut() {
    AtomicInteger taken = new AtomicInteger();
    forEachSum(
        (trace, truth, text) ->
            withContext(
                trace,
                context -> {
                  Query query = Queries.parse("possibly " + text + " != " + text.length() % 3);

                  RunningTotal total = new RunningTotal(context);
                  Formula formula =
                      new Binder(trace)
                          .bind(query.predicate(), context.formulas(), counting(total, taken));
                  for (int[] cut : truth.cuts()) {
                    assertThat(context.isTrue(formula, cut)).isEqualTo(truth.isTrue(query, cut));
                  }
                }));
    assertThat(taken).hasValueGreaterThan((int) RUNS);
  }

  private static AddendSink counting(RunningTotal total, AtomicInteger taken) {
    return new AddendSink() {
      @Override
      public boolean add(Formula present, Formula guard, Term value, long factor) {
        return total.add(present, guard, value, factor) && taken.incrementAndGet() > 0;
      }

      @Override
      public Term drain(Term rest) {
        return total.drain(rest);
      }
    };
  }

  /** Whether the sum is found to be linear. */
  private static boolean sweep(Term sum, long[] amounts, PlanningContext context) {
    Optional<EventInduction.Terms> terms =
        new EventInduction(context, context.meter()).termsOf(sum);
    terms.ifPresent(
        it ->
            System.arraycopy(
                new LinearConstraint(it.linear(), 0, false).weights(context.trace().events()),
                0,
                amounts,
                0,
                amounts.length));
    return terms.filter(it -> it.products().isEmpty()).isPresent();
  }

  /** With these amounts; if there are none, with those that the run's own schedule shows. */
  private static boolean isLinear(Term sum, Trace trace, BruteForce truth, long[] given) {
    int[] cut = new int[trace.processNames().size()];
    long first = new FormulaEvaluator(trace, cut).valueOf(sum);
    long[] amounts = given == null ? new long[trace.events().count()] : given;
    for (int event : given == null ? trace.order() : new int[0]) {
      long before = new FormulaEvaluator(trace, cut).valueOf(sum);
      cut[trace.events().processOf(event)]++;
      amounts[event] = new FormulaEvaluator(trace, cut).valueOf(sum) - before;
    }
    return truth.cuts().stream()
        .allMatch(
            each ->
                new FormulaEvaluator(trace, each).valueOf(sum) - first
                    == IntStream.range(0, amounts.length)
                        .filter(event -> trace.events().isIn(event, each))
                        .mapToLong(event -> amounts[event])
                        .sum());
  }

  static void withContext(Trace trace, Consumer<PlanningContext> work) {
    RuleEntry<SymbolicGoal> only =
        RuleEntry.step(
            SymbolicGoal.class,
            "test",
            (_, context) -> {
              work.accept(context);
              return Optional.empty();
            },
            "");
    new Planner(EventOrder.of(trace), new RunIndexes(trace), List.of(only))
        .plan(Queries.parse("possibly true"), Meter.unlimited());
  }

  private interface Check {
    void run(Trace trace, BruteForce truth, String sum);
  }

  private static void forEachSum(Check check) {
    Seeds.inParallel(
        LongStream.range(FIRST_SEED, FIRST_SEED + RUNS),
        seed -> {
          RandomRun run = RandomRuns.withHistory(seed);
          Trace trace = run.trace();
          BruteForce truth = new BruteForce(trace);
          SplittableRandom random = new SplittableRandom(seed);
          for (int i = 0; i < SUMS_PER_RUN; i++) {
            String sum = randomSum(random);
            try {
              check.run(trace, truth, sum);
            } catch (RuntimeException | AssertionError failure) {
              throw new AssertionError(run + ": " + sum, failure);
            }
          }
        });
  }

  private static String randomSum(SplittableRandom random) {
    return filled(
        pick(SUMS, random)
            .replace("A", "(" + filled(pick(TERMS, random), random) + ")")
            .replace("B", "(" + filled(pick(TERMS, random), random) + ")"),
        random);
  }

  private static String filled(String template, SplittableRandom random) {
    List<String> marks =
        List.of(
            "P.up",
            "P.x",
            "E(w.up for w in procs)",
            "E(w.log[1] for w in procs)",
            "E(w.x for w in procs if w.b)");
    StringBuilder text = new StringBuilder();
    for (char letter : template.toCharArray()) {
      text.append(
          switch (letter) {
            case 'M' -> filled(pick(marks, random), random);
            case 'P' -> "proc(\"n" + random.nextInt(2) + "\")";
            case 'E' -> pick(List.of("max", "min"), random);
            default -> String.valueOf(letter);
          });
    }
    return text.toString();
  }

  private static String pick(List<String> choices, SplittableRandom random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
