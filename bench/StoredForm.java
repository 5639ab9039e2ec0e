import io.cutcheck.trace.ColumnFile;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;

/** For each run given, in three rounds: parse its logs, write its column file, and load that. */
public final class StoredForm {
  private static final ThreadMXBean CLOCK = ManagementFactory.getThreadMXBean();

  public static void main(String[] runs) throws Exception {
    for (int round = 1; round <= 3; round++) {
      for (String run : runs) {
        System.gc();
        long start = CLOCK.getCurrentThreadCpuTime();
        Trace trace = Traces.read(RunSource.of(Path.of(run)));
        long parsed = CLOCK.getCurrentThreadCpuTime();
        byte[] file = ColumnFile.write(trace);
        long written = CLOCK.getCurrentThreadCpuTime();
        trace = null;
        System.gc();
        long collected = CLOCK.getCurrentThreadCpuTime();
        int events = ColumnFile.read(file).events().count();
        long loaded = CLOCK.getCurrentThreadCpuTime();
        System.out.printf("round %d: parse %d ms, write %d ms, load %d ms, %.2f bytes an event%n", round, (parsed - start) / 1_000_000, (written - parsed) / 1_000_000, (loaded - collected) / 1_000_000, (double) file.length / events);
      }
    }
  }
}
