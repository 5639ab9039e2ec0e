package io.cutcheck.trace;

import io.cutcheck.trace.files.TarArchive;

/**
 * How large a run may be. One that exceeds a limit is rejected as {@code too_large}.
 *
 * @param lineBytes the longest line, without its line break; also the longest manifest
 * @param processes the most logs
 * @param events the most events, in all logs together
 * @param logBytes the most bytes after decompression, in all logs together
 * @param memoryBytes the most memory for events, messages, values and names, as the reader counts
 *     it from the logs' content alone, so that every machine gives the same answer
 */
public record Limits(int lineBytes, int processes, int events, long logBytes, long memoryBytes) {
  public static final Limits DEFAULT = new Limits(16 << 20, 4096, 4 << 20, 4L << 30, 2L << 30);

  private static final long HEAP_BYTES_AN_EVENT = 440;
  private static final long LEAST_PACKING_BYTES = 128 << 20;

  public Limits {
    require("lineBytes", lineBytes, 1 << 30);
    require("processes", processes, Character.MAX_VALUE);
    require("events", events, 1 << 30);
    require("logBytes", logBytes, Long.MAX_VALUE);
    require("memoryBytes", memoryBytes, 32L << 30);
  }

  /** The defaults, raised as far as a heap of this size can check a run against a long suite. */
  public static Limits forHeap(long heapBytes) {
    long heap = Math.min(heapBytes, 32L << 30);
    return new Limits(
        DEFAULT.lineBytes,
        DEFAULT.processes,
        (int) Math.max(DEFAULT.events, heap / HEAP_BYTES_AN_EVENT),
        Math.max(DEFAULT.logBytes, heap),
        Math.max(DEFAULT.memoryBytes, heap / 4 * 3));
  }

  /** The heap {@link #forHeap for which} the limits admit so much. */
  public static long heapFor(long events, long logBytes, long memoryBytes) {
    return Math.max(events * HEAP_BYTES_AN_EVENT, Math.max(logBytes, memoryBytes / 3 * 4));
  }

  public Limits withMemoryBytes(long limit) {
    return new Limits(lineBytes, processes, events, logBytes, limit);
  }

  /**
   * How much of a file of this size may unpack to what is no text yet: the headers of a tar, and
   * compressed logs. Those take time to read even if no text comes of them.
   */
  public long packingBytes(long fileBytes) {
    long always = Math.max(LEAST_PACKING_BYTES, logBytes / 32);
    return Math.max(always, Math.min(logBytes, TarArchive.MOST_EXPANSION * fileBytes));
  }

  private static void require(String name, long value, long most) {
    if (value < 1 || value > most) {
      throw new IllegalArgumentException(name + " must be from 1 to " + most + ", not " + value);
    }
  }
}
