package io.cutcheck.convert;

import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.SameEvents;
import io.cutcheck.trace.ToColumns;
import io.cutcheck.trace.ToJson;
import java.io.IOException;
import java.util.Optional;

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

  /** The run with compressed column logs, or as it is unless that gets the very same report. */
  public static RunSource forUpload(RunSource run, int threads) throws IOException {
    return ToColumns.forUpload(run, WIDE, threads, LibraryEncoder::new).orElse(run);
  }

  /** As {@link SameEvents#in}. */
  public static boolean haveSameEvents(RunSource one, RunSource other, Limits limits)
      throws IOException {
    return SameEvents.in(one, other, limits, LibraryEncoder::new);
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
