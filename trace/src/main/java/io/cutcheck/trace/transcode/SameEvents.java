package io.cutcheck.trace.transcode;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import io.cutcheck.trace.columns.ColumnLogText;
import io.cutcheck.trace.files.LineBuffer;
import io.cutcheck.trace.files.RunFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * Compares two runs of which one has column logs. Their {@link Traces#digest digests} can't tell,
 * since other blocks or the other encoding give the same events other bytes. So each log is spelled
 * as a column log's events are, up to the first difference.
 */
public final class SameEvents {
  private static final int CHUNK_BYTES = 1 << 16;

  private final Limits limits;
  private final Limits otherLimits;
  private final byte[] oneChunk = new byte[CHUNK_BYTES];
  private final byte[] otherChunk = new byte[CHUNK_BYTES];
  private long totalBytes;

  private SameEvents(Limits limits, Limits otherLimits) {
    this.otherLimits = otherLimits;
    this.limits = limits;
  }

  /**
   * Whether they have the same processes, skew and events, on the same lines. False if neither has
   * a column log, and if either is faulty.
   *
   * @throws RejectedRun if one is beyond its limits, so that this can't be told
   */
  public static boolean in(
      RunSource one,
      Limits limits,
      RunSource other,
      Limits otherLimits,
      Supplier<ColumnEncoder> encoders)
      throws IOException, RejectedRun {
    try (var oneFiles = RunFiles.open(one, limits);
        var otherFiles = RunFiles.open(other, otherLimits)) {
      if (!hasColumns(oneFiles) && !hasColumns(otherFiles)
          || !processesOf(oneFiles).equals(processesOf(otherFiles))
          || !oneFiles.skew().equals(otherFiles.skew())) {
        return false;
      }
      try (var oneColumns = asColumns(one, oneFiles, limits, encoders);
          var otherColumns = asColumns(other, otherFiles, otherLimits, encoders)) {
        return new SameEvents(limits, otherLimits).compare(oneColumns, otherColumns);
      }
    } catch (RejectedRun e) {
      if (e.problems().stream().anyMatch(it -> it.code() == Problem.Code.TOO_LARGE)) {
        throw e;
      }
      return false;
    } catch (BadLogException e) {
      if (e.isTooLarge()) {
        throw new RejectedRun(List.of(e.at(null, 0)));
      }
      return false;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static boolean hasColumns(RunFiles run) {
    return run.logs().stream().anyMatch(RunFiles.Log::isColumns);
  }

  private static List<String> processesOf(RunFiles run) {
    return run.logs().stream().map(RunFiles.Log::process).toList();
  }

  private static RunFiles asColumns(
      RunSource run, RunFiles files, Limits limits, Supplier<ColumnEncoder> encoders)
      throws IOException, RejectedRun {
    boolean hasJson = !files.logs().stream().allMatch(RunFiles.Log::isColumns);
    return RunFiles.open(hasJson ? ToColumns.convert(run, limits, 1, encoders) : run, limits);
  }

  private boolean compare(RunFiles one, RunFiles other) throws IOException {
    List<RunFiles.Log> oneLogs = one.logs();
    List<RunFiles.Log> otherLogs = other.logs();
    boolean same = oneLogs.size() == otherLogs.size();
    for (int i = 0; same && i < oneLogs.size(); i++) {
      try (var oneText = new ColumnLogText(oneLogs.get(i), one.newInput(), limits);
          var otherText = new ColumnLogText(otherLogs.get(i), other.newInput(), otherLimits)) {
        same = compare(oneText, otherText);
      }
    }
    return same;
  }

  private boolean compare(InputStream one, InputStream other) throws IOException {
    int count;
    do {
      count = one.readNBytes(oneChunk, 0, CHUNK_BYTES);
      int otherCount = other.readNBytes(otherChunk, 0, CHUNK_BYTES);
      if (!Arrays.equals(oneChunk, 0, count, otherChunk, 0, otherCount)) {
        return false;
      }
      totalBytes += count;
      LineBuffer.checkTotal(totalBytes, limits);
    } while (count == CHUNK_BYTES);
    return true;
  }
}
