package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.UploadOutcome;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.JobDispatcher;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.StageTimes;
import io.cutcheck.cluster.scheduling.StageTimes.Stage;
import io.cutcheck.cluster.store.Pack;
import io.cutcheck.cluster.upload.PackValidator.Accepted;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
    var receipts = new HashMap<ArrivedUpload, PackReceipt>();

    try (Permit permit = validator.request(uploads)) {
      queued.run();
      long requestedAt = stages.now();
      WaitingClient.awaitAdmission(permit, () -> {});
      long admittedAt = stages.end(Stage.WAITING_TO_VALIDATE, requestedAt);
      List<Accepted> valid = validator.validate(uploads, permit);
      long validatedAt = stages.end(Stage.VALIDATING, admittedAt);
      List<Accepted> runs = newOrConfirmed(valid);

      if (!runs.isEmpty()) {
        receipts.putAll(record(runs, oneFile));
      }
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

  private Map<ArrivedUpload, PackReceipt> record(List<Accepted> all, boolean oneFile)
      throws IOException, InterruptedException {
    var receipts = new HashMap<ArrivedUpload, PackReceipt>();
    for (PackRecorder.Recorded run :
        new PackRecorder(recorder, tasks.random()).record(all, oneFile)) {
      receipts.put(run.run().upload(), receipt(run));
    }
    return receipts;
  }

  private static PackReceipt receipt(PackRecorder.Recorded recorded) throws Unavailable {
    UploadOutcome outcome = recorded.outcome();
    if (!outcome.acknowledges()) {
      return new PackReceipt(null, outcome.why());
    }

    return new PackReceipt(UploadPipeline.acknowledge(outcome, List.of()), null);
  }
}
