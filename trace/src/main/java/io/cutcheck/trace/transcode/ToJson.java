package io.cutcheck.trace.transcode;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.columns.BlockJson;
import io.cutcheck.trace.columns.ColumnLogText;
import io.cutcheck.trace.files.Archive.Entry;
import io.cutcheck.trace.files.LineBuffer;
import io.cutcheck.trace.files.LogInput;
import io.cutcheck.trace.files.LogName;
import io.cutcheck.trace.files.RunFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gives a run plain JSON logs in place of its column logs. Their text is made whenever it is read,
 * and once beforehand, to check the encoding and to learn their sizes. The rules of the log format
 * are not checked, so that a rejected run can be looked at.
 */
public final class ToJson {
  private final Limits limits;
  private final Map<String, Long> sizes = new HashMap<>();
  private final byte[] chunk = new byte[1 << 16];
  private long totalBytes;

  private ToJson(Limits limits) {
    this.limits = limits;
  }

  public static RunSource convert(RunSource run, Limits limits) throws IOException, RejectedRun {
    return new ToJson(limits).convert(run, false).orElse(run);
  }

  /** The run as it was before {@link ToColumns#forUpload}, but for spelling, if it is from that. */
  public static Optional<RunSource> beforeUpload(RunSource run, Limits limits)
      throws IOException, RejectedRun {
    return new ToJson(limits).convert(run, true);
  }

  private Optional<RunSource> convert(RunSource run, boolean onlyUploaded)
      throws IOException, RejectedRun {
    try (var files = RunFiles.open(run, limits)) {
      for (RunFiles.Log log : files.logs()) {
        try {
          if (log.isColumns() && (!onlyUploaded || wasPlainJson(log, files))) {
            sizes.put(log.entry().path(), measure(log, run));
          }
        } catch (BadLogException fault) {
          throw new RejectedRun(List.of(fault.at(log.file(), 0)));
        }
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    return sizes.isEmpty()
        ? Optional.empty()
        : Optional.of(
            run.replacing(entry -> sizes.containsKey(entry.path()) ? asJson(entry, run) : entry));
  }

  private boolean wasPlainJson(RunFiles.Log log, RunFiles files) throws IOException {
    try (LogInput input = files.newInput()) {
      input.start(log);
      return new BlockJson(limits, new AtomicLong()).start(log, input).endsWith(LogName.JSON);
    }
  }

  private long measure(RunFiles.Log log, RunSource run) throws IOException {
    long before = totalBytes;
    try (InputStream text = textOf(log, run)) {
      for (int count = text.read(chunk); count >= 0; count = text.read(chunk)) {
        totalBytes += count;
        LineBuffer.checkTotal(totalBytes, limits);
      }
    }
    return totalBytes - before;
  }

  private Entry asJson(Entry columns, RunSource run) {
    RunFiles.Log log = RunFiles.Log.of(columns);
    String path = columns.folder() + log.process() + LogName.JSON;
    return new Entry(path, sizes.get(columns.path()), () -> textOf(log, run));
  }

  private InputStream textOf(RunFiles.Log log, RunSource run) throws IOException {
    return new ColumnLogText(log, new LogInput(run.progressHook, limits), limits);
  }
}
