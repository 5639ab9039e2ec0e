package io.cutcheck.trace;

import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Reads runs. An {@link IOException} always means that this machine failed to read, and a {@link
 * RejectedRun} that the logs are at fault.
 */
public final class Traces {
  private Traces() {}

  public static Trace read(RunSource source) throws RejectedRun, IOException {
    return read(source, Limits.DEFAULT);
  }

  public static Trace read(RunSource source, Limits limits) throws RejectedRun, IOException {
    try (var files = RunFiles.open(source, limits)) {
      return new RunReader(files, limits).read();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
