import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Times the log reader against two floors, in turn and five times each: decompressing alone, and
 * decompressing and walking Jackson's tokens without looking at them. Each argument is a folder of
 * {@code .jsonl.zst} logs. Times are the thread's CPU, so they leave out the JIT and the collector.
 *
 * <p>{@code java -XX:+UseSerialGC -cp $JAR bench/Reading.java RUN...}
 */
public final class Reading {
  private static final ThreadMXBean CLOCK = ManagementFactory.getThreadMXBean();
  private static final JsonFactory JSON = new JsonFactory();

  private interface Task<T> {
    void run(T input) throws Exception;
  }

  public static void main(String[] runs) throws Exception {
    for (String run : runs) {
      Path folder = Path.of(run);
      for (int round = 1; round <= 5; round++) {
        long zstd = millis(folder, f -> eachLog(f, in -> in.transferTo(OutputStream.nullOutputStream())));
        long tokens = millis(folder, f -> eachLog(f, Reading::walkTokens));
        long reader = millis(folder, f -> Traces.read(RunSource.of(f)));
        System.out.printf("%s: zstd %d ms, Jackson's tokens %d ms (%.1fx), reader %d ms (%.1fx)%n", folder.getFileName(), zstd, tokens, (double) tokens / zstd, reader, (double) reader / zstd);
      }
    }
  }

  private static long millis(Path folder, Task<Path> task) throws Exception {
    System.gc();
    long start = CLOCK.getCurrentThreadCpuTime();
    task.run(folder);
    return (CLOCK.getCurrentThreadCpuTime() - start) / 1_000_000;
  }

  private static void eachLog(Path folder, Task<InputStream> task) throws Exception {
    try (var logs = Files.newDirectoryStream(folder, "*.jsonl.zst")) {
      for (Path log : logs) {
        try (var in = new ZstdInputStreamNoFinalizer(Files.newInputStream(log))) {
          task.run(in);
        }
      }
    }
  }

  private static void walkTokens(InputStream in) throws Exception {
    try (JsonParser parser = JSON.createParser(in)) {
      while (parser.nextToken() != null) {
        // Nothing is kept.
      }
    }
  }
}
