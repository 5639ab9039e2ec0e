package io.cutcheck.convert;

import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import io.cutcheck.trace.transcode.SameEvents;
import io.cutcheck.trace.transcode.ToColumns;
import io.cutcheck.trace.transcode.ToJson;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;

/** Turns a run's logs from one encoding into the other, which loses only their spelling. */
public final class Conversions {
  /** What a node would refuse is for it to say. */
  private static final Limits WIDE =
      new Limits(Limits.DEFAULT.lineBytes(), Character.MAX_VALUE, 1 << 30, 1L << 40, 32L << 30);

  private Conversions() {}

  public static RunSource toColumns(RunSource run, Limits limits, int threads)
      throws IOException, RejectedRun {
    return ToColumns.convert(run, limits, threads, LibraryEncoder::new);
  }

  /** For logs in memory, which are given and returned as each file's bytes by its name. */
  public static SortedMap<String, byte[]> toColumns(Map<String, byte[]> logs)
      throws IOException, RejectedRun {
    int threads = Runtime.getRuntime().availableProcessors();
    var packed = new ByteArrayOutputStream();
    Traces.writeTar(toColumns(RunSource.ofFiles("run", logs), WIDE, threads), packed);
    SortedMap<String, byte[]> converted = new TreeMap<>();
    try (var tar = new TarArchiveInputStream(new ByteArrayInputStream(packed.toByteArray()))) {
      while (tar.getNextEntry() instanceof TarArchiveEntry entry) {
        converted.put(Path.of(entry.getName()).getFileName().toString(), tar.readAllBytes());
      }
    }
    return converted;
  }

  /**
   * The run with compressed column logs, or as it is unless that fits the heap and gets the very
   * same report.
   */
  public static RunSource forUpload(RunSource run, int threads) throws IOException {
    Runtime machine = Runtime.getRuntime();
    // Each core may be converting a run, and a buffer that grows takes three times its content.
    return forUpload(run, threads, machine.maxMemory() / 6 / machine.availableProcessors());
  }

  static RunSource forUpload(RunSource run, int threads, long mostBytes) throws IOException {
    return ToColumns.forUpload(run, WIDE, threads, mostBytes, LibraryEncoder::new).orElse(run);
  }

  /** As {@link SameEvents#in}. */
  public static boolean haveSameEvents(
      RunSource one, Limits limits, RunSource other, Limits otherLimits)
      throws IOException, RejectedRun {
    return SameEvents.in(one, limits, other, otherLimits, LibraryEncoder::new);
  }

  public static boolean haveSameEvents(RunSource one, RunSource other, Limits limits)
      throws IOException, RejectedRun {
    return haveSameEvents(one, limits, other, limits);
  }

  /** The JSON that {@link #forUpload} was given, but for spelling. Empty for any other run. */
  public static Optional<RunSource> beforeUpload(RunSource stored, Limits limits)
      throws IOException {
    try {
      return ToJson.beforeUpload(stored, limits);
    } catch (RejectedRun _) {
      return Optional.empty();
    }
  }
}
