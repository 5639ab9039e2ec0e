package io.cutcheck.trace.transcode;

import com.github.luben.zstd.Zstd;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.compression.Compression;
import io.cutcheck.trace.files.Archive.Entry;
import io.cutcheck.trace.files.LogName;
import io.cutcheck.trace.files.RunFiles;
import io.cutcheck.trace.files.TarWriter;
import io.cutcheck.trace.reader.RunReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Gives a run column logs in place of its JSON logs, and holds them in memory. Only a run whose
 * logs can all be read is converted, since of a line's two faults columns can't tell the first.
 * Links and cycles are not checked: they depend on no spelling.
 */
public final class ToColumns {
  private static final int LEVEL = 1;

  private final Supplier<ColumnEncoder> encoders;
  private final boolean isForUpload;
  private final Map<String, Entry> converted = new ConcurrentHashMap<>();
  private volatile boolean keepsLines = true;

  private ToColumns(Supplier<ColumnEncoder> encoders, boolean isForUpload) {
    this.encoders = encoders;
    this.isForUpload = isForUpload;
  }

  /** A log is compressed if its source was. */
  public static RunSource convert(
      RunSource run, Limits limits, int threads, Supplier<ColumnEncoder> encoders)
      throws IOException, RejectedRun {
    var conversion = new ToColumns(encoders, false);
    try (var files = RunFiles.open(run, limits)) {
      conversion.transcribe(files, limits, threads);
    }
    return run.replacing(conversion::replace);
  }

  /**
   * A form of the run that is compressed, and gets the very same report, with its own files and
   * lines. Empty unless all its logs are plain JSON, and that form exists and makes a smaller tar.
   */
  public static Optional<RunSource> forUpload(
      RunSource run, Limits limits, int threads, Supplier<ColumnEncoder> encoders)
      throws IOException {
    var conversion = new ToColumns(encoders, true);
    try (var files = RunFiles.open(run, limits)) {
      if (!files.logs().stream().allMatch(log -> log.file().endsWith(LogName.JSON))) {
        return Optional.empty();
      }
      conversion.transcribe(files, limits, threads);
      List<Entry> json = files.logs().stream().map(RunFiles.Log::entry).toList();
      boolean isSmaller = TarWriter.bytes(conversion.converted.values()) < TarWriter.bytes(json);
      return isSmaller && conversion.keepsLines
          ? Optional.of(run.replacing(conversion::replace))
          : Optional.empty();
    } catch (RejectedRun _) {
      return Optional.empty(); // Its upload tells what is wrong.
    }
  }

  private void transcribe(RunFiles files, Limits limits, int threads)
      throws IOException, RejectedRun {
    try {

      new RunReader(
              files, limits, part -> new Transcriber(part, encoders.get(), isForUpload, this::add))
          .parse(threads);

    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private void add(RunFiles.Log log, Transcriber.Transcript transcript) {
    boolean compress = isForUpload || log.compression() != Compression.NONE;
    var name = new LogName(log.process(), true, compress ? Compression.ZSTD : Compression.NONE);
    byte[] bytes = compress ? Zstd.compress(transcript.columns(), LEVEL) : transcript.columns();
    converted.put(log.entry().path(), Entry.of(log.entry().folder() + name.file(), bytes));
    if (!transcript.keepsLines()) {
      keepsLines = false;
    }
  }

  private Entry replace(Entry file) {
    return converted.getOrDefault(file.path(), file);
  }
}
