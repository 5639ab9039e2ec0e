import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import io.cutcheck.verify.Verifier;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Times the check of each witness in a report, with no hints, as {@code verify} does it. Each
 * figure is the CPU time of the checking thread.
 *
 * <p>{@code java -cp $JAR bench/Witnesses.java RUN REPORT}
 */
final class Witnesses {
  private Witnesses() {}

  public static void main(String[] arguments) throws Exception {
    var verifier = new Verifier(Traces.read(RunSource.of(Path.of(arguments[0]))));
    long total = 0;
    for (Verdict verdict : Report.parse(Files.readAllBytes(Path.of(arguments[1]))).verdicts()) {
      if (verdict.outcome() instanceof Outcome.Held held) {
        Question question = Question.adHoc(verdict.query()).withSkew(verdict.skew());
        Meter meter = Meter.of(verifier.freeSteps() + Verifier.STEPS, SafePoint.ON_INTERRUPT);
        long start = cpuMillis();
        String result;
        try {
          result = verifier.witnessFault(question, held.witness().cut(), List.of(), meter).orElse("");
        } catch (OutOfSteps _) {
          result = "OUT OF STEPS";
        }
        long millis = cpuMillis() - start;
        System.out.printf("%-32s%6d ms%,15d steps %s%n", verdict.name(), millis, meter.used(), result);
        total += millis;
      }
    }
    System.out.printf("%-32s%6d ms%n", "total", total);
  }

  private static long cpuMillis() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1_000_000;
  }
}
