package io.cutcheck.convert;

import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.ToColumns;
import java.io.IOException;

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
}
