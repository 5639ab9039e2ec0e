package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.catalog.run.Upload;
import io.cutcheck.cluster.catalog.run.UploadOutcome;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.JobDispatcher;
import io.cutcheck.cluster.jobs.JobDispatcher.Reservation;
import io.cutcheck.cluster.jobs.JobRecord;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.StageTimes;
import io.cutcheck.cluster.scheduling.StageTimes.Stage;
import io.cutcheck.cluster.store.HashedFile;
import io.cutcheck.cluster.store.Pack;
import io.cutcheck.cluster.store.ScratchFolder;
import io.cutcheck.cluster.store.SideBySide;
import io.cutcheck.cluster.upload.PackValidator.Accepted;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * Validates small uploads together, stores them, and records them. The order is that of a large
 * upload, so each acknowledgement promises the same.
 */
public record PackPipeline(
    PackValidator validator,
    UploadRecorder recorder,
    JobDispatcher dispatcher,
    StageTimes stages,
    BackgroundTasks tasks) {
  private static final int MOST_WAITING_A_CORE = Pack.MOST_PARTS;
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  /**
   * A receipt for each, in their order.
   *
   * @param oneFile whether their logs are to be one {@link Pack}, or a file each
   * @param queued is called once the scheduler's backlog counts them
   */
  List<PackReceipt> take(List<ArrivedUpload> uploads, boolean oneFile, Runnable queued)
      throws IOException, InterruptedException {
    if (oneFile) {
      awaitShortLine();
    }
    var receipts = new ConcurrentHashMap<ArrivedUpload, PackReceipt>();

    try (Permit permit = validator.request(uploads)) {
      queued.run();
      long requestedAt = stages.now();
      WaitingClient.awaitAdmission(permit, () -> {});
      long admittedAt = stages.end(Stage.WAITING_TO_VALIDATE, requestedAt);
      List<Accepted> valid = validator.validate(uploads, permit);
      long validatedAt = stages.end(Stage.VALIDATING, admittedAt);
      List<Accepted> runs = newOrConfirmed(valid);

      List<List<Accepted>> files =
          oneFile && !runs.isEmpty() ? List.of(runs) : runs.stream().map(List::of).toList();
      SideBySide.forEach(
          tasks,
          files.size(),
          files,
          some -> {
            try {
              receipts.putAll(record(some));
            } catch (IOException e) {
              some.forEach(
                  run ->
                      receipts.put(
                          run.upload(), new PackReceipt(null, String.valueOf(e.getMessage()))));
            }
          });
      stages.end(Stage.STORING, validatedAt);
    }
    return uploads.stream().map(it -> receipts.getOrDefault(it, PackReceipt.LEFT_OUT)).toList();
  }

  /**
   * Packs come faster than they are checked. A long line only ages its traces, and delays others.
   */
  private void awaitShortLine() throws InterruptedException {
    Clock clock = tasks.clock();
    long most = (long) MOST_WAITING_A_CORE * validator.scheduler().cores();
    for (long start = clock.nanoTime();
        dispatcher.waitingSmallCost() > most && !clock.hasElapsed(LONGEST_WAIT, start); ) {
      clock.sleep(LOOK_EVERY);
    }
  }

  /** Repeats mostly come with their old neighbours, so each stored file is confirmed once. */
  private List<Accepted> newOrConfirmed(List<Accepted> runs)
      throws IOException, InterruptedException {
    var sound = new HashMap<String, Boolean>();
    for (Accepted run : runs) {
      if (run.upload().found() instanceof RunRow old && !sound.containsKey(old.logs().file())) {
        try {
          recorder.store().confirmTrace(old.logs(), run.file());
          sound.put(old.logs().file(), true);
        } catch (Unavailable e) {
          sound.put(old.logs().file(), false);
        }
      }
    }
    return runs.stream()
        .filter(run -> run.trace() != null || sound.get(run.upload().found().logs().file()))
        .toList();
  }

  private Map<ArrivedUpload, PackReceipt> record(List<Accepted> runs)
      throws IOException, InterruptedException {
    List<Reservation> jobs =
        runs.stream().map(run -> dispatcher.reserve(run.upload().request().run())).toList();
    try {
      var stored = new AtomicReference<StoredFile>();
      List<UploadOutcome> outcomes = store(runs, stored::set);
      var receipts = new HashMap<ArrivedUpload, PackReceipt>();
      for (int at = 0; at < runs.size(); at++) {
        receipts.put(
            runs.get(at).upload(),
            receipt(runs.get(at), outcomes.get(at), stored.get(), jobs.get(at)));
      }
      return receipts;
    } finally {
      jobs.forEach(Reservation::close);
    }
  }

  private List<UploadOutcome> store(List<Accepted> runs, Consumer<StoredFile> stored)
      throws IOException, InterruptedException {
    String self = recorder.peers().self().id();
    List<Accepted> fresh = runs.stream().filter(run -> run.trace() != null).toList();
    if (fresh.isEmpty()) {
      return recorder.commit(new Upload(null, self, entries(runs, List.of())));
    }
    CrashPoint.UPLOAD_VALIDATED.reach();
    var pack = new Pack();
    fresh.forEach(run -> pack.add(run.tar(), run.blob()));
    Accepted first = fresh.getFirst();
    String folder = pack.folder(first.upload().request().run(), tasks.random());
    ScratchFolder scratch = recorder.store().scratch();
    try (HashedFile logs =
        fresh.size() == 1 ? scratch.duplicate(first.file()) : scratch.write(pack::writeTo)) {
      List<UploadOutcome> outcomes =
          recorder.store(
              folder,
              logs,
              null,
              file -> {
                stored.accept(file);
                return new Upload(file, self, entries(runs, pack.slices(file)), true);
              });
      CrashPoint.UPLOAD_RECORDED.reach();
      return outcomes;
    }
  }

  /** The slices are those of the new runs. */
  private List<RunUpload> entries(List<Accepted> runs, List<FileSlice> slices) {
    Iterator<FileSlice> next = slices.iterator();
    var entries = new ArrayList<RunUpload>();
    for (Accepted run : runs) {
      UploadRequest request = run.upload().request();
      var content = new UploadRecorder.Content(run.blob().hash(), run.manifestTags(), List.of());
      entries.add(
          run.trace() == null
              ? recorder.entry(request, run.upload().found().id(), null, null, content)
              : recorder.entry(
                  request, 0, next.next(), UploadRecorder.facts(run.blob(), run.trace()), content));
    }
    return entries;
  }

  private static PackReceipt receipt(
      Accepted run, UploadOutcome outcome, StoredFile file, Reservation job) throws Unavailable {
    if (!outcome.acknowledges()) {
      return new PackReceipt(null, outcome.why());
    }
    if (run.trace() == null) {
      UploadRecorder.logAcknowledgement(outcome, run.upload().found().logs());
    } else if (outcome.check() != null) {
      job.begun(
          new JobRecord(outcome.run(), file.row(), outcome.check(), outcome.suiteId()),
          run.trace());
    }
    return new PackReceipt(UploadPipeline.acknowledge(outcome, List.of()), null);
  }
}
