import com.sun.management.OperatingSystemMXBean;
import io.cutcheck.query.Question;
import io.cutcheck.query.Suite;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import io.cutcheck.verify.join.CheckedPredicate;
import io.cutcheck.verify.join.JoinChecker;
import io.cutcheck.verify.run.TraceRun;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Times the independent checker's join rule alone, with no engine and no hints, on the questions
 * whose names match a pattern.
 * Each figure is CPU time of the whole process, so it includes compiling.
 *
 * <p>{@code java -cp $JAR bench/JoinChecks.java RUN SUITE PATTERN}
 */
final class JoinChecks {
  private JoinChecks() {}

  public static void main(String[] arguments) throws Exception {
    var checker = new JoinChecker(new TraceRun(Traces.read(RunSource.of(Path.of(arguments[0])))));
    long total = 0;
    for (Question question : Suite.parse(Files.readString(Path.of(arguments[1]))).questions()) {
      if (question.name().matches(arguments[2])) {
        var predicate = CheckedPredicate.of(question);
        long start = cpuMillis();
        Optional<int[]> cut = checker.trueCut(predicate, List.of(), Meter.unlimited());
        long searched = cpuMillis();
        System.out.printf(
            "%-24s%5d ms %s%n",
            question.name(),
            searched - start,
            cut.isEmpty() ? "never_held" : "held");
        total += searched - start;
      }
    }
    System.out.println("total " + total + " ms");
  }

  private static long cpuMillis() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime() / 1_000_000;
  }
}
