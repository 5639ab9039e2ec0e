import io.cutcheck.query.Report;
import io.cutcheck.query.RunResult;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import io.cutcheck.verify.Finding;
import io.cutcheck.verify.Verifier;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/**
 * Times the checker alone on each verdict of a report that was made with {@code --json --proofs}.
 * Each round has a new checker, so it builds its tables and clocks again. It prints each round's CPU
 * time, and the last round's for each verdict that took long or was not confirmed in full.
 *
 * <p>CheckerCosts RUN REPORT ROUNDS
 */
public final class CheckerCosts {
  public static void main(String[] arguments) throws Exception {
    Trace trace = Traces.read(RunSource.of(Path.of(arguments[0])));
    Report report = (Report) RunResult.parse(Files.readAllBytes(Path.of(arguments[1])));
    Map<String, String> lines = new TreeMap<>();
    for (int round = 0; round < Integer.parseInt(arguments[2]); round++) {
      Verifier verifier = new Verifier(trace);
      long total = 0;
      lines.clear();
      for (Verdict verdict : report.verdicts()) {
        long start = cpuMillis();
        Finding finding = verifier.verify(verdict, true);
        long millis = cpuMillis() - start;
        total += millis;
        if (millis >= 50 || finding.level() != Finding.Level.IN_FULL) {
          lines.put(verdict.name(), "%6d ms, %s".formatted(millis, finding.level().words()));
        }
      }
      System.out.printf("round %d: %d ms%n", round, total);
    }
    lines.forEach((name, line) -> System.out.printf("%-28s%s%n", name, line));
  }

  private static long cpuMillis() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1_000_000;
  }
}
