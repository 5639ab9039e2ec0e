package io.cutcheck.importer;

import io.cutcheck.importer.OtlpSpan.SpanOrigin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Imports OpenTelemetry traces as one run, with a process for each service instance. Exports may be
 * added from several threads.
 */
public final class OtlpImporter {
  /** A span is at least two events, and the reader admits four million by default. */
  private static final int MAX_SPANS = 2_000_000;

  private final SpanSet spans = new SpanSet();
  private final ImportDoubts inputDoubts = new ImportDoubts();
  private final SpanCounts counts = new SpanCounts();
  private long bytesLeft;
  private int refusals;
  private String firstRefusal;
  private SavedExports saved;
  private boolean unmarked;

  /** Spans may take half the heap. The rest is for decoding, and for making the run. */
  public OtlpImporter() {
    this(Runtime.getRuntime().maxMemory() / 2);
  }

  OtlpImporter(long memoryBytes) {
    bytesLeft = memoryBytes;
  }

  /** From now on, an export is added only once it is in that folder. */
  public synchronized void saveTo(SavedExports folder) {
    saved = folder;
  }

  /** Adds a file of exports, which may be one that a listener has left. */
  public synchronized void add(Path file) throws ImportException, IOException {
    switch (file.getFileName().toString()) {
      case SavedExports.LOSS -> recordLoss(Files.readString(file));
      case SavedExports.UNFINISHED -> recordLoss("the listener could not save an export");
      case SavedExports.LISTENING -> recordLoss("the listener died before the end of the run");
      case SavedExports.COUNTS -> counts.restore(file.toString(), Files.readAllBytes(file));
      default -> add(file.toString(), Files.readAllBytes(file));
    }
  }

  /**
   * Adds the spans of one export request, or of several in a row. If it fails, none is added.
   *
   * @param source the input's name in messages
   */
  public void add(String source, byte[] export) throws ImportException, IOException {
    add(source, export, OtlpLimits.FILE);
  }

  synchronized void add(String source, byte[] export, OtlpLimits limits)
      throws ImportException, IOException {
    ImportDoubts doubts = new ImportDoubts();
    List<OtlpSpan> added =
        spans.newAmong(source, OtlpDecoder.decode(source, export, limits, counts, doubts));
    keep(source, export, added, !doubts.warnings().isEmpty());
    inputDoubts.addAll(doubts);
  }

  /** Keeps only what an SDK says of the spans that it has started and dropped. */
  synchronized void addMetrics(String source, byte[] export) throws ImportException, IOException {
    ImportDoubts doubts = new ImportDoubts();
    DroppedSpans.findInExport(source, export, counts, doubts);
    if (!doubts.warnings().isEmpty()) {
      recordLoss("an SDK's metrics count spans that it has dropped; raise OTEL_BSP_MAX_QUEUE_SIZE");
    }
  }

  private void keep(String source, byte[] export, List<OtlpSpan> added, boolean isDoubted)
      throws ImportException, IOException {
    if (spans.all().size() + added.size() > MAX_SPANS) {
      throw new ImportException(source + ": over " + MAX_SPANS + " spans; import a shorter run");
    }
    // By identity: an origin may be large, and is in memory once for each export that has it.
    Set<SpanOrigin> theirOrigins = Collections.newSetFromMap(new IdentityHashMap<>());
    added.forEach(span -> theirOrigins.add(span.origin()));
    long bytes = added.stream().mapToLong(OtlpSpan::memoryBytes).sum();
    for (SpanOrigin origin : theirOrigins) {
      bytes += OtlpSpan.memoryBytes(origin.process() + origin.scope(), origin.resource());
      if (bytes > bytesLeft) {
        throw new ImportException(
            source
                + ": the spans fill the heap; import a shorter run, or give it more, as in"
                + " CUTCHECK_JAVA_OPTS=-Xmx8g");
      }
    }
    if (saved != null && (isDoubted || !added.isEmpty())) {
      saved.add(export);
    }
    bytesLeft -= bytes;
    spans.addAll(added);
  }

  /** Says that no more exports will come. */
  public synchronized void endListening() {
    try {
      if (saved != null && !unmarked) {
        saved.endListening(counts);
      }
    } catch (IOException _) {
      // The folder then passes for incomplete, which does no harm to the run.
    }
  }

  /** Remembers that an export was lost, since the run then lacks spans. */
  synchronized void recordRefusal(ImportException reason) {
    if (refusals++ == 0) {
      firstRefusal = reason.getMessage();
      saveLoss("an export was refused: " + firstRefusal);
    }
  }

  /** Remembers another reason why the run lacks spans. */
  public synchronized void recordLoss(String why) {
    doubtLoss(why, inputDoubts);
    saveLoss(why);
  }

  private void saveLoss(String why) {
    try {
      if (saved != null) {
        saved.recordLoss(why);
      }
    } catch (IOException e) {
      unmarked = true;
      doubtLoss(
          saved.folder() + " could not be marked as incomplete: " + e.getMessage(), inputDoubts);
    }
  }

  private void holdAgainstCounts(ImportDoubts doubts) {
    counts.shortfall(spans.all()).ifPresent(why -> doubtLoss(why, doubts));
    for (String process : counts.shared()) {
      doubts.add(
          DoubtKind.MERGED_INSTANCES,
          ("%.128s: several SDKs have counted spans under this name. Unless it has only restarted,"
               + " they are merged into one process, which hides races between them. Set the SDK up"
               + " after a fork, with a service.instance.id for each")
              .formatted(process));
    }
    List<String> uncounted = counts.uncounted(spans.all());
    if (!uncounted.isEmpty()) {
      doubts.add(
          DoubtKind.UNCOUNTED_SPANS,
          ("an SDK can drop spans in silence, and the input has no final count from %.128s%s, so"
                  + " the run is not sealed; export the SDK's metric %s too, or give --accept %s")
              .formatted(
                  uncounted.getFirst(),
                  uncounted.size() == 1 ? "" : " and others",
                  SpanCounts.METRIC,
                  DoubtKind.UNCOUNTED_SPANS));
    }
  }

  private static void doubtLoss(String why, ImportDoubts doubts) {
    doubts.add(DoubtKind.LOST_EVENTS, "spans may be missing, so the run is not sealed: " + why);
  }

  /** Makes a run of the spans that have been added, sealed only if each SDK's count is met. */
  public synchronized ImportResult finish(ImportOptions options, TimestampUnit unit)
      throws ImportException, IOException {
    if (spans.all().isEmpty()) {
      throw new ImportException(
          refusals > 0
              ? "no spans; an export was refused: " + firstRefusal
              : "no spans in the input; expected OTLP traces, which have \"resourceSpans\"");
    }
    ImportDoubts doubts = new ImportDoubts();
    if (refusals > 0) {
      doubts.add(
          DoubtKind.LOST_EVENTS,
          refusals
              + " exports were refused, so spans are missing and the run is not sealed; first: "
              + firstRefusal);
    }
    doubts.addAll(inputDoubts);
    holdAgainstCounts(doubts);
    List<String> notes = new ArrayList<>();
    RunBuilder run = SpanRun.of(spans.all(), unit, options.accepted(), doubts, notes);
    ImportResult.ImportedRun imported = run.finish("otlp", options, notes);
    InitialValue.requireProcesses(options.initialValues(), List.of(run));
    return new ImportResult(List.of(imported), notes, doubts.warnings());
  }
}
