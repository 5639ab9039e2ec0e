package io.cutcheck.cli.options;

import io.cutcheck.cli.UsageError;
import io.cutcheck.trace.Limits;
import picocli.CommandLine.Option;

/** The options that say how large a run may be before it is rejected as too_large. */
public final class LimitOptions {
  private static final Limits FOR_HEAP = Limits.forHeap(Runtime.getRuntime().maxMemory());
  private static final String DEFAULT = " (default: ${DEFAULT-VALUE}).";

  @Option(names = "--max-line-bytes", paramLabel = "N", description = "Longest line" + DEFAULT)
  private int lineBytes = FOR_HEAP.lineBytes();

  @Option(names = "--max-processes", paramLabel = "N", description = "Most logs in a run" + DEFAULT)
  private int processes = FOR_HEAP.processes();

  @Option(names = "--max-events", paramLabel = "N", description = "Most events in a run" + DEFAULT)
  private int events = FOR_HEAP.events();

  @Option(
      names = "--max-log-bytes",
      paramLabel = "N",
      description = "Most bytes in a run, decompressed" + DEFAULT)
  private long logBytes = FOR_HEAP.logBytes();

  @Option(
      names = "--max-memory-bytes",
      paramLabel = "N",
      description = "Most memory for a run once it is read" + DEFAULT)
  private long memoryBytes = FOR_HEAP.memoryBytes();

  public Limits limits() {
    try {
      return new Limits(lineBytes, processes, events, logBytes, memoryBytes);
    } catch (IllegalArgumentException e) {
      throw new UsageError("cutcheck: the limit " + e.getMessage());
    }
  }
}
