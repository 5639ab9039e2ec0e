import io.cutcheck.detect.Decision;
import io.cutcheck.detect.Detector;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.generate.GeneratedRun;
import io.cutcheck.generate.Generator;
import io.cutcheck.generate.Recipe;
import io.cutcheck.query.Queries;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.lang.management.ManagementFactory;

/**
 * The most live heap during a search, as the lattice grows a thousandfold and the run does not.
 *
 * <p>{@code java -cp $JAR bench/SearchMemory.java}
 */
final class SearchMemory {
  private static final int UNITS_BETWEEN_LOOKS = 64;
  private static long units;
  private static long mostBytes;

  public static void main(String[] arguments) throws Exception {
    Workers watched = task -> unit -> () -> look(task.run(unit));
    for (long cuts = 10_000_000; cuts <= 10_000_000_000L; cuts *= 10) {
      GeneratedRun run = Generator.generate(Recipe.of(1, 8, 2_000).hot(cuts, false));
      Detector detector = new Detector(Traces.read(RunSource.ofFiles("hot", run.logs())));
      units = 0;
      mostBytes = 0;
      Decision decision =
          detector.decide(Queries.parse(run.queries().getFirst().query()), Long.MAX_VALUE, watched);
      System.out.printf(
          "%,15d cuts: %s, %,d KiB%n",
          run.cuts().orElseThrow(), decision.getClass().getSimpleName(), mostBytes >> 10);
    }
  }

  private static byte[] look(byte[] outcome) {
    if (units++ % UNITS_BETWEEN_LOOKS == 0) {
      System.gc();
      long used = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
      mostBytes = Math.max(mostBytes, used);
    }
    return outcome;
  }
}
