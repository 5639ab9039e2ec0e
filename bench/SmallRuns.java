import module java.base;

import com.sun.management.OperatingSystemMXBean;
import io.cutcheck.check.Certification;
import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.query.Report;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.lang.management.ManagementFactory;

/**
 * What a small run costs a warm process: reading, deciding, confirming and the report's bytes. Like
 * a node, it parses each suite once. It works with older jars too.
 *
 * <pre>
 * taskset -c 0 java -cp "$JAR" bench/SmallRuns.java ROUNDS RUNS_A_ROUND RUN...
 * </pre>
 *
 * Each RUN is a folder with its suite.toml. For each round it prints the whole process's CPU
 * milliseconds a run, with the compilers and the collector.
 */
class SmallRuns {
  final Map<String, Suite> suites = new HashMap<>();

  void main(String[] arguments) throws Exception {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    int count = Integer.parseInt(arguments[1]);
    List<Path> runs = Stream.of(arguments).skip(2).map(Path::of).toList();
    for (int round = 0; round < Integer.parseInt(arguments[0]); round++) {
      long start = system.getProcessCpuTime();
      for (int i = 0; i < count; i++) {
        check(runs.get(i % runs.size()));
      }
      System.out.printf("%.1f ", (system.getProcessCpuTime() - start) / 1e6 / count);
    }
    System.out.println("ms a run");
  }

  void check(Path run) throws Exception {
    String text = Files.readString(run.resolve("suite.toml"));
    if (!suites.containsKey(text)) {
      suites.put(text, Suite.parse(text));
    }
    var checker = new Checker(Traces.read(RunSource.of(run)));
    Report report = checker.report("run", suites.get(text), CheckOptions.DEFAULT);
    report.toBytes();
    for (Verdict verdict : report.verdicts()) {
      if (!Certification.in(verdict).equals(Optional.of("confirmed in full"))) {
        throw new AssertionError(run + ": " + verdict.name() + " is not confirmed in full");
      }
    }
  }
}
