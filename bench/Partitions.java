import io.cutcheck.detect.bind.Binder;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.Formulas;
import io.cutcheck.detect.order.Order;
import io.cutcheck.detect.search.FixedPartition;
import io.cutcheck.detect.search.Search;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.generate.GeneratedRun;
import io.cutcheck.generate.Generator;
import io.cutcheck.generate.Recipe;
import io.cutcheck.query.Queries;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;

/**
 * Fixed, up-front partitioning against units that divide themselves, on 16 threads and a run whose
 * hot region has 90% of the cuts. Prints seconds, and the largest fixed box's share of the steps.
 *
 * <p>{@code java -cp cli/target/cutcheck.jar bench/Partitions.java}
 */
final class Partitions {
  public static void main(String[] arguments) throws Exception {
    Workers workers = Workers.threads(16);
    for (int events : new int[] {2_000, 100_000}) {
      GeneratedRun run = Generator.generate(Recipe.of(7, 8, events).hot(2_000_000_000L, false));
      Trace trace = Traces.read(RunSource.ofFiles("hot", run.logs()));
      Order order = Order.of(trace);
      String query = run.claims().getFirst().query();
      Formula formula = new Binder(trace).bind(Queries.parse(query).predicate(), new Formulas());
      Search.possibly(order, formula, 500_000_000, workers);
      long start = System.nanoTime();
      Search.possibly(order, formula, Long.MAX_VALUE, workers);
      System.out.printf("%d events: ledger %.2f", events, (System.nanoTime() - start) / 1e9);
      for (int boxes : new int[] {16, 256, 4096}) {
        start = System.nanoTime();
        var steps =
            FixedPartition.search(order, formula, boxes, workers).stream()
                .mapToLong(outcome -> outcome.tally().steps())
                .summaryStatistics();
        System.out.printf(
            "; %d boxes %.2f (%.1f%%)",
            boxes, (System.nanoTime() - start) / 1e9, 100.0 * steps.getMax() / steps.getSum());
      }
      System.out.println();
    }
  }
}
