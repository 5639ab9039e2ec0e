import module java.base;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.cluster.jobs.QuestionMemory;
import io.cutcheck.cluster.jobs.TraceLoader;
import io.cutcheck.query.Suite;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;

/**
 * The most heap that is live while a run is read and while it is checked, against what a node
 * reserves for each. It collects all garbage every tenth of a second of work.
 *
 * <pre>
 * java -Xmx4g -cp "$JAR" bench/CheckMemory.java RUN...    # each a folder with a suite.toml
 * </pre>
 */
class CheckMemory {
  static final long SAMPLE_NANOS = 100_000_000;

  long sampledAt;
  long peak;

  void main(String[] runs) throws Exception {
    for (String run : runs) {
      long idle = live();
      RunSource logs = RunSource.of(Path.of(run));
      long estimate = Traces.estimateMemory(logs, TraceLoader.ADMITTED);
      peak = 0;
      Trace trace = Traces.read(logs.withProgressHook(this::sample), TraceLoader.ADMITTED);
      long reading = peak - idle;
      peak = 0;
      Suite suite = Suite.parse(Files.readString(Path.of(run, "suite.toml")));
      new Checker(trace).report(run, suite, CheckOptions.DEFAULT.withSafePoint(this::sample));
      System.out.printf(
          "%s: %d events. MiB: trace %d, estimated %d; reading %d; checking %d, reserved %d%n",
          run,
          trace.events().count(),
          trace.memoryBytes() >> 20,
          estimate >> 20,
          reading >> 20,
          peak - idle >> 20,
          TraceLoader.memoryToCheck(trace.memoryBytes(), trace.events().count(), suite.questions().size())
              + QuestionMemory.ofLargest(suite.questions(), trace.events().count()) >> 20);
    }
  }

  synchronized void sample() {
    if (System.nanoTime() - sampledAt > SAMPLE_NANOS) {
      peak = Math.max(peak, live());
      sampledAt = System.nanoTime();
    }
  }

  static long live() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
