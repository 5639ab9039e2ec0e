import io.cutcheck.detect.search.Budget;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.detect.Decision;
import io.cutcheck.detect.bind.Binder;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.search.Search;
import io.cutcheck.detect.search.ScheduleTrials;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Times the trial schedules and the plain search, with no planner before them, on any run.
 *
 * <p>{@code java [-Dthreads=N] [-Dbudget=STEPS] -cp $JAR bench/Searches.java RUN
 * QUERY...}
 */
final class Searches {
  public static void main(String[] arguments) throws Exception {
    Trace trace = Traces.read(RunSource.of(Path.of(arguments[0])));
    EventOrder order = EventOrder.of(trace);
    Workers workers = Workers.threads(Integer.getInteger("threads", 1));
    long budget = Long.getLong("budget", Budget.DEFAULT_STEPS);
    for (int index = 1; index < arguments.length; index++) {
      Query query = Queries.parse(arguments[index]);
      Formula formula = new Binder(trace).bind(query.predicate(), new FormulaFactory(Meter.unlimited()));
      boolean possibly = query.modality() == Modality.POSSIBLY;
      System.out.println(query.text());
      long start = System.nanoTime();
      ScheduleTrials trials = new ScheduleTrials(order, formula, Meter.unlimited());
      Optional<?> tried = possibly ? trials.witness() : trials.avoid();
      print("trials", start, tried.map(_ -> possibly ? "held" : "avoidable").orElse("nothing"));
      start = System.nanoTime();
      Decision decision =
          possibly
              ? Search.possibly(order, formula, Budget.of(order.trace(), budget), workers)
              : Search.definitely(order, formula, Budget.of(order.trace(), budget), workers);
      print("search", start, told(decision));
    }
  }

  private static void print(String what, long start, String result) {
    System.out.printf("  %s %7.2f s  %s%n", what, (System.nanoTime() - start) / 1e9, result);
  }

  private static String told(Decision decision) {
    return switch (decision) {
      case Decision.Held _ -> "held";
      case Decision.Avoidable _ -> "avoidable";
      case Decision.NeverHeld never -> "never held; " + never.coverage();
      case Decision.Incomplete incomplete -> "incomplete; " + incomplete.coverage();
    };
  }
}
