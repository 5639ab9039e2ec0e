import io.cutcheck.detect.search.Budget;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.detect.Decision;
import io.cutcheck.detect.Detector;
import io.cutcheck.detect.bind.Binder;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.search.Search;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.generate.GeneratedQuery;
import io.cutcheck.generate.GeneratedRun;
import io.cutcheck.generate.Generator;
import io.cutcheck.generate.Recipe;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.Status;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Milliseconds for each class of query against events and processes, beside the plain search, as a
 * Markdown table. Every query starts from a fresh detector, so it pays for all that a suite would
 * share. Every answer is compared with the planted truth.
 *
 * <p>{@code java -cp $JAR bench/Classes.java [SEED]}
 */
final class Classes {
  private record Size(int processes, int events, boolean searched) {}

  private static final List<Size> SIZES =
      List.of(
          new Size(512, 125_000, true),
          new Size(512, 250_000, false),
          new Size(512, 500_000, false),
          new Size(512, 1_000_000, false),
          new Size(512, 2_000_000, true),
          new Size(256, 2_000_000, false),
          new Size(128, 2_000_000, false),
          new Size(64, 2_000_000, false));
  private static final List<String> QUESTIONS =
      List.of(
          "overdraft",
          "everyone_backed_up",
          "paused_and_quiet",
          "inbox_flood",
          "two_leases",
          "two_leases_one_term",
          "stale_holder",
          "lag_spelled_out",
          "credits_over_limit",
          "mostly_busy",
          "paused_product",
          "barrier",
          "pair_busy");

  public static void main(String[] arguments) throws Exception {
    long seed = arguments.length > 0 ? Long.parseLong(arguments[0]) : 1;
    StringBuilder head = new StringBuilder("| query | method |");
    Map<String, String> methods = new LinkedHashMap<>();
    Map<String, String> rows = new LinkedHashMap<>();
    for (Size size : SIZES) {
      GeneratedRun run = Generator.generate(Recipe.of(seed, size.processes, size.events));
      Trace trace = Traces.read(RunSource.ofFiles("run", run.logs()));
      head.append(" %d x %dk |".formatted(size.processes, size.events / 1000));
      head.append(size.searched ? " search |" : "");
      for (String name : QUESTIONS) {
        GeneratedQuery claim = run.queries().stream().filter(c -> c.name().equals(name)).findAny().get();
        Query query = Queries.parse(claim.query());
        long best = Long.MAX_VALUE;
        for (int repeat = 0; repeat < 7; repeat++) {
          Detector detector = new Detector(trace);
          long start = System.nanoTime();
          Decision decision = detector.decide(query, 1, Workers.inline());
          best = Math.min(best, System.nanoTime() - start);
          methods.put(name, checked(decision, claim).method());
        }
        String search = size.searched ? searched(trace, query, claim) : "";
        rows.merge(name, " %.1f |%s".formatted(best / 1e6, search), String::concat);
      }
    }
    System.out.println(head);
    System.out.println("| --- ".repeat(head.toString().split("\\|").length - 1) + "|");
    rows.forEach((name, row) -> System.out.printf("| %s | %s |%s%n", name, methods.get(name), row));
  }

  private static String searched(Trace trace, Query query, GeneratedQuery claim) {
    EventOrder order = EventOrder.of(trace);
    long start = System.nanoTime();
    Formula formula = new Binder(trace).bind(query.predicate(), new FormulaFactory(Meter.unlimited()));
    Decision decision =
        query.modality() == Modality.POSSIBLY
            ? Search.possibly(order, formula, Budget.of(order.trace(), Budget.DEFAULT_STEPS), Workers.inline())
            : Search.definitely(order, formula, Budget.of(order.trace(), Budget.DEFAULT_STEPS), Workers.inline());
    double millis = (System.nanoTime() - start) / 1e6;
    if (decision instanceof Decision.Incomplete) {
      return " gave up at %.0f |".formatted(millis);
    }
    checked(decision, claim);
    return " %.0f |".formatted(millis);
  }

  private static Decision checked(Decision decision, GeneratedQuery claim) {
    if (decision instanceof Decision.Incomplete
        || decision instanceof Decision.Held != (claim.truth() == Status.HELD)) {
      throw new AssertionError(claim + ": " + decision);
    }
    return decision;
  }
}
