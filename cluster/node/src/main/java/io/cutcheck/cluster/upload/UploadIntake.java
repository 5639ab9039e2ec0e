package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.GroupCommit;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.common.UploadOrigin;
import io.cutcheck.cluster.jobs.TraceLoader;
import io.cutcheck.cluster.scheduling.StageTimes;
import io.cutcheck.cluster.scheduling.StageTimes.Stage;
import io.cutcheck.cluster.store.Pack;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.cluster.store.scratch.ReceivedUpload;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Meter.MeterProvider;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The way in for all uploads. Small ones that come together, in one call or in several, are packed,
 * and what a pack leaves out is taken by itself. None is refused for want of cores: the backlog
 * lies on the disks.
 */
public final class UploadIntake {
  private static final Logger LOG = LoggerFactory.getLogger(UploadIntake.class);
  private static final GroupCommit.Size GROUP =
      new GroupCommit.Size(Pack.MOST_PARTS, Pack.ENOUGH_BYTES, Duration.ofMillis(250));
  private static final int BURST = 4;

  private final UploadPipeline alone;
  private final PackPipeline packs;
  private final BatchRefusals refusals;
  private final RunStore store;
  private final StageTimes stages;
  private final BackgroundTasks tasks;
  private final GroupCommit<ArrivedUpload, PackReceipt> groups;
  private final MeterProvider<Counter> outcomes;
  private final AtomicInteger open = new AtomicInteger();

  /**
   * @param hasBacklog whether small runs wait for a core here. It then costs the next ones nothing
   *     to wait for company
   */
  public UploadIntake(
      UploadPipeline alone, BooleanSupplier hasBacklog, StageTimes stages, MeterRegistry metrics) {
    this.alone = alone;
    this.stages = stages;
    UploadRecorder recorder = alone.recorder();
    store = recorder.store();
    tasks = recorder.tasks();
    packs = new PackPipeline(alone.inspector(), recorder);
    refusals = new BatchRefusals(recorder.catalog(), tasks.clock());
    groups =
        new GroupCommit<>(tasks, GROUP, hasBacklog, uploads -> take(uploads, isBurst(uploads)));
    outcomes =
        Counter.builder("cutcheck.uploads")
            .description("uploads that clients have sent to this node, by their outcome")
            .withRegistry(metrics);
  }

  public BackgroundTasks tasks() {
    return tasks;
  }

  public BatchRefusals refusals() {
    return refusals;
  }

  public LargerNodes larger() {
    return alone.inspector().nodes();
  }

  public ValidationWaits validations() {
    return alone.waits();
  }

  /** From now on, this node has new runs stored on others. */
  public void stop() {
    store.stopTakingCopies();
  }

  /** The node is about to leave, so the clients that wait for a validation are sent elsewhere. */
  public void leave() {
    alone.waits().leave();
  }

  /** Whether any upload is on its way through this node, or waits here for its validation. */
  public boolean hasOpenUploads() {
    return open.get() > 0;
  }

  /**
   * Whether enough are of one batch for a shared file. A pack is written again whenever a part
   * goes, and only a batch's runs mostly go together.
   */
  private static boolean isBurst(List<ArrivedUpload> uploads) {
    List<String> batches = uploads.stream().map(it -> it.request().batch()).toList();
    return batches.stream()
        .anyMatch(it -> it != null && Collections.frequency(batches, it) >= BURST);
  }

  /** That by which the batch is to know the logs. Empty if they are faulty. */
  public Optional<String> digestOf(
      String run, String batch, UploadOrigin origin, ReceivedUpload tar)
      throws IOException, InterruptedException {
    try {
      return Optional.of(
          tar.<String, RejectedRun, InterruptedException>read(
              file -> alone.comparer().digest(batch, origin, TraceLoader.logs(run, file), null)));
    } catch (RejectedRun _) {
      return Optional.empty();
    }
  }

  UploadInspector.Age ageOf(String run, ReceivedUpload stored)
      throws IOException, InterruptedException {
    return stored.<UploadInspector.Age, InterruptedException, IOException>read(
        file -> alone.inspector().ageOf(RunSource.of(run, file)));
  }

  /** Takes it, if it is small, with whatever else arrives just now. */
  public PackReceipt packWithOthers(ArrivedUpload upload) throws IOException, InterruptedException {
    store.requireReplicas();
    return upload.isSmall()
        ? groups.join(upload.found() == null, upload, upload.tar().bytes())
        : PackReceipt.LEFT_OUT;
  }

  /** Packs those that are small, which must fit one pack. A receipt for each, in their order. */
  public List<PackReceipt> pack(List<ArrivedUpload> uploads)
      throws IOException, InterruptedException {
    store.requireReplicas();
    List<ArrivedUpload> small = uploads.stream().filter(ArrivedUpload::isSmall).toList();
    Iterator<PackReceipt> receipts =
        (small.isEmpty() ? List.<PackReceipt>of() : take(small, true)).iterator();
    return uploads.stream()
        .map(it -> it.isSmall() ? receipts.next() : PackReceipt.LEFT_OUT)
        .toList();
  }

  /**
   * The answer to an upload, which is taken by itself now if its pack has left it out. If that is a
   * refusal, its batch has heard of it.
   */
  public UploadReceipt finish(
      ArrivedUpload upload, PackReceipt packed, BooleanSupplier clientHasGone)
      throws IOException, InterruptedException {
    if (packed.refusal() != null) {
      throw new Unavailable(packed.refusal());
    }
    Duration patience = WaitingClient.PATIENCE.minus(tasks.clock().since(upload.atNanos()));
    UploadReceipt receipt;
    open.incrementAndGet();
    try {
      receipt =
          WaitingClient.serve(
              clientHasGone,
              patience,
              () ->
                  validated(
                      upload, packed.receipt() == null ? takeAlone(upload) : packed.receipt()));
    } finally {
      open.decrementAndGet();
    }
    String outcome = receipt.kind().name().toLowerCase(Locale.ROOT);
    outcomes.withTag("outcome", outcome).increment();
    LOG.info("upload of {}, {} bytes: {}", upload.request().run(), upload.tar().bytes(), outcome);
    return receipt;
  }

  /** Waits for the validation, unless the client would rather not. The catalog tells the batch. */
  private UploadReceipt validated(ArrivedUpload upload, UploadReceipt stored)
      throws IOException, InterruptedException {
    if (upload.request().early() || !stored.isUnvalidated()) {
      return stored;
    }
    long start = stages.now();
    ValidationWaits.State state =
        stored.kind() == UploadReceipt.Kind.CREATED
            ? alone.waits().awaitOwn(stored.run())
            : alone.waits().await(stored.run());
    stages.end(Stage.WAITING_TO_VALIDATE, start);
    if (state.run() == null && state.problems() == null) {
      throw new Unavailable(upload.request().run() + " has gone during the upload");
    }
    return state.run() == null
        ? UploadReceipt.rejected(state.problems())
        : stored.with(state.run());
  }

  private UploadReceipt takeAlone(ArrivedUpload upload) throws IOException, InterruptedException {
    CrashPoint.UPLOAD_RECEIVED.reach();
    long start = stages.now();
    UploadReceipt receipt = alone.take(upload);
    stages.end(Stage.STORING, start);
    UploadRequest request = upload.request();
    if (request.batch() != null) {
      switch (receipt.kind()) {
        case REJECTED -> refusals.rejected(request.call(), request.batch(), request.run(), receipt);
        case CONFLICT ->
            refusals.nameTaken(request.call(), request.batch(), request.run(), upload.tar());
        case CREATED, SAME -> {}
      }
    }
    return receipt;
  }

  private List<PackReceipt> take(List<ArrivedUpload> uploads, boolean oneFile)
      throws IOException, InterruptedException {
    CrashPoint.UPLOAD_RECEIVED.reach();
    long start = stages.now();
    open.incrementAndGet();
    try {
      List<PackReceipt> receipts = packs.take(uploads, oneFile);
      stages.end(Stage.STORING, start);
      return receipts;
    } finally {
      open.decrementAndGet();
    }
  }
}
