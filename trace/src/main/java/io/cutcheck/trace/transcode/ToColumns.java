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
import io.cutcheck.trace.partial.PartialTrace;
import io.cutcheck.trace.reader.RunReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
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
  private final AtomicLong convertedBytes = new AtomicLong();
  private final Queue<Transcriber> transcribers = new ConcurrentLinkedQueue<>();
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
   * lines. Empty unless all its logs are plain JSON, and that form exists, makes a smaller tar, and
   * can be made with so many bytes of columns in memory.
   */
  public static Optional<RunSource> forUpload(
      RunSource run, Limits limits, int threads, long mostBytes, Supplier<ColumnEncoder> encoders)
      throws IOException {
    var conversion = new ToColumns(encoders, true);
    RunSource watched = run.withHeapCheck(() -> conversion.requireAtMost(mostBytes));
    try (var files = RunFiles.open(watched, limits)) {
      if (!files.logs().stream().allMatch(log -> log.file().endsWith(LogName.JSON))) {
        return Optional.empty();
      }
      conversion.transcribe(files, limits, threads);
      List<Entry> json = files.logs().stream().map(RunFiles.Log::entry).toList();
      boolean isSmaller = TarWriter.bytes(conversion.converted.values()) < TarWriter.bytes(json);
      return isSmaller && conversion.keepsLines
          ? Optional.of(run.replacing(conversion::replace))
          : Optional.empty();
    } catch (RejectedRun | RuntimeException | OutOfMemoryError _) {
      return Optional.empty(); // The JSON will do, and its upload tells if something is wrong.
    }
  }

  private void requireAtMost(long mostBytes) {
    if (convertedBytes.get() + transcribers.stream().mapToLong(Transcriber::heldBytes).sum()
        > mostBytes) {
      throw new IllegalStateException("the columns would take too much of the heap");
    }
  }

  private Transcriber newTranscriber(PartialTrace part) {
    var transcriber = new Transcriber(part, encoders.get(), isForUpload, this::add);
    transcribers.add(transcriber);
    return transcriber;
  }

  private void transcribe(RunFiles files, Limits limits, int threads)
      throws IOException, RejectedRun {
    try {
      new RunReader(files, limits, this::newTranscriber).parse(threads);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } finally {
      transcribers.clear();
    }
  }

  private void add(RunFiles.Log log, Transcriber.Transcript transcript) {
    boolean compress = isForUpload || log.compression() != Compression.NONE;
    var name = new LogName(log.process(), true, compress ? Compression.ZSTD : Compression.NONE);
    byte[] bytes = compress ? Zstd.compress(transcript.columns(), LEVEL) : transcript.columns();
    converted.put(log.entry().path(), Entry.of(log.entry().folder() + name.file(), bytes));
    convertedBytes.addAndGet(bytes.length);
    if (!transcript.keepsLines()) {
      keepsLines = false;
    }
  }

  private Entry replace(Entry file) {
    return converted.getOrDefault(file.path(), file);
  }
}
