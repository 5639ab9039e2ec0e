package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.lookup.RunByName;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.scheduling.StageTimes;
import io.cutcheck.cluster.scheduling.StageTimes.Stage;
import io.cutcheck.cluster.store.HashedFile;
import io.cutcheck.cluster.store.ReceivedUpload;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.cluster.upload.UploadForwarder.Offer;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Meter.MeterProvider;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides where an upload that has arrived is validated: here, on a less busy peer, or not now. */
public final class UploadRouter {
  private static final Logger LOG = LoggerFactory.getLogger(UploadRouter.class);

  private interface Source<T> {
    T get() throws IOException;
  }

  private final Catalog catalog;
  private final BatchRefusals refusals;
  private final Peers peers;
  private final RunStore store;
  private final UploadAdmission admission;
  private final UploadPipeline pipeline;
  private final UploadForwarder forwarder;
  private final LargerNodes larger;
  private final ForwardingLoad forwardingLoad;
  private final MeterProvider<Counter> outcomes;
  private final Counter passedOn;
  private final StageTimes stages;
  private final AtomicInteger open = new AtomicInteger();

  public UploadRouter(
      Catalog catalog,
      Peers peers,
      RunStore store,
      UploadAdmission admission,
      UploadPipeline pipeline,
      MeterRegistry metrics,
      BackgroundTasks tasks) {
    this.catalog = catalog;
    this.refusals = new BatchRefusals(catalog, tasks.clock());
    this.peers = peers;
    this.store = store;
    this.admission = admission;
    this.pipeline = pipeline;
    this.forwardingLoad = admission.forwardingLoad();
    this.forwarder = new UploadForwarder(peers, forwardingLoad, tasks);
    this.larger = new LargerNodes(catalog, peers, pipeline.validator().limits());
    this.outcomes =
        Counter.builder("cutcheck.uploads")
            .description("uploads that clients have sent to this node, by their outcome")
            .withRegistry(metrics);
    this.passedOn =
        Counter.builder("cutcheck.uploads.passed.on")
            .description("uploads that this node has had a less busy one validate")
            .register(metrics);
    this.stages = pipeline.stages();
  }

  /** From now on this node spends its core only on what it has begun. */
  public void stop() {
    admission.stop();
    store.stopTakingCopies();
  }

  public UploadForwarder forwarder() {
    return forwarder;
  }

  public UploadAdmission admission() {
    return admission;
  }

  public BatchRefusals refusals() {
    return refusals;
  }

  public LargerNodes larger() {
    return larger;
  }

  /** Whether any upload is on its way through this node. */
  public boolean hasOpenUploads() {
    return open.get() > 0;
  }

  /** Whether this node is at work on any of those itself. */
  public boolean hasOwnUploads() {
    return open.get() > forwarder.open();
  }

  /**
   * Takes an upload from a client, and tells its batch if it is refused.
   *
   * @param found the run that had its name when it arrived, or null
   */
  public UploadReceipt accept(
      UploadRequest upload, RunRow found, ReceivedUpload received, BooleanSupplier clientHasGone)
      throws IOException, InterruptedException {
    CrashPoint.UPLOAD_RECEIVED.reach();
    UploadReceipt receipt;
    open.incrementAndGet();
    try {
      receipt =
          WaitingClient.serve(
              clientHasGone, WaitingClient.PATIENCE, () -> answer(upload, found, received));
    } finally {
      open.decrementAndGet();
    }
    count(upload, received, receipt);
    if (upload.batch() != null) {
      switch (receipt.kind()) {
        case REJECTED -> refusals.rejected(upload.call(), upload.batch(), upload.run(), receipt);
        case CONFLICT -> refusals.nameTaken(upload.call(), upload.batch(), upload.run(), received);
        case CREATED, SAME -> {}
      }
    }
    return receipt;
  }

  void count(UploadRequest upload, ReceivedUpload received, UploadReceipt receipt) {
    String outcome = receipt.kind().name().toLowerCase(Locale.ROOT);
    outcomes.withTag("outcome", outcome).increment();
    LOG.info("upload of {}, {} bytes: {}", upload.run(), received.bytes(), outcome);
  }

  void countPassedOn(int uploads) {
    passedOn.increment(uploads);
  }

  /** Until it is closed, a pack of small uploads is on its way through this node. */
  Closeable openPack() {
    open.incrementAndGet();
    return open::decrementAndGet;
  }

  private UploadReceipt answer(UploadRequest upload, RunRow found, ReceivedUpload received)
      throws IOException, InterruptedException {
    try {
      return found == null || found.isLost()
          ? route(upload, found, received)
          : repeat(upload, found, received);
    } catch (RejectedRun e) {
      UploadReceipt receipt = UploadReceipt.rejected(upload.run(), e);
      return receipt.isTooLarge() ? larger.appeal(receipt, senderOf(upload, received)) : receipt;
    }
  }

  private LargerNodes.Sender senderOf(UploadRequest upload, ReceivedUpload received) {
    return peer -> {
      long estimate;
      try {
        estimate = estimate(upload, received);
      } catch (RejectedRun beyondThisNodesLimits) {
        estimate = pipeline.validator().limits().memoryBytes();
      }
      return forwarder.passTo(peer, upload, received, estimate);
    };
  }

  private UploadReceipt route(UploadRequest upload, RunRow lost, ReceivedUpload received)
      throws RejectedRun, IOException, InterruptedException {
    long receivedAt = stages.now();
    long estimate = estimate(upload, received);
    long reluctance = admission.reluctance(estimate);
    if (!admission.reserve(
        estimate, backlog -> backlog + reluctance < UploadForwarder.FORWARD_FROM)) {
      Optional<UploadReceipt> receipt = forward(upload, received, estimate);
      if (receipt.isPresent() && receipt.get().kind() != UploadReceipt.Kind.REJECTED) {
        passedOn.increment();
        return receipt.get();
      }
      // That peer may have lower limits, so this node looks for itself.
      if (receipt.isPresent() && !peers.isWorker()) {
        // It may not, and asks the largest peer instead.
        return larger.askAny(receipt.get(), senderOf(upload, received));
      }
      admission.awaitRoom(estimate);
    }
    stages.end(Stage.ROUTING, receivedAt);
    // Validating removes its file, and a larger peer may still need the bytes.
    return validateHere(
        upload, () -> lost, estimate, () -> store.scratch().duplicate(received.hashed()));
  }

  /** Other bytes than the stored ones must be read, which takes memory as a first upload does. */
  private UploadReceipt repeat(UploadRequest upload, RunRow stored, ReceivedUpload received)
      throws RejectedRun, IOException, InterruptedException {
    long estimate = stored.facts().memoryBytes();
    if (admission.wouldWaitForProtectedWork(estimate)
        && !received.hashed().blob().equals(stored.facts().tar())) {
      Optional<UploadReceipt> receipt =
          forwarder.pass(
              upload,
              received,
              estimate,
              admission.cost(estimate),
              () -> admission.backlog() + admission.reluctance(estimate));
      if (receipt.isPresent() && receipt.get().kind() != UploadReceipt.Kind.REJECTED) {
        passedOn.increment();
        return receipt.get();
      }
    }
    return pipeline.take(upload, received.hashed(), stored, estimate, () -> {});
  }

  /**
   * Offers to be a replica, which saves a transfer, as far as this node has its share of the runs.
   */
  private Optional<UploadReceipt> forward(
      UploadRequest upload, ReceivedUpload received, long estimate)
      throws IOException, InterruptedException {
    boolean keeps = admission.takesRuns() && forwardingLoad.mayKeepCopy();
    try (var _ = store.scratch().lend(upload.run(), received)) {
      Optional<UploadReceipt> receipt =
          forwarder.pass(
              keeps ? upload.withBytesOn(peers.self().id()) : upload,
              received,
              estimate,
              admission.cost(estimate),
              () -> admission.backlog() + admission.reluctance(estimate));
      if (keeps && receipt.isPresent()) {
        forwardingLoad.recordCopyKept();
      }
      return receipt;
    }
  }

  private long estimate(UploadRequest upload, ReceivedUpload received)
      throws RejectedRun, IOException {
    return received.guess(
        file -> pipeline.validator().estimate(upload.reading(RunSource.of(upload.run(), file))));
  }

  /** Takes an upload from a busier peer. It is not passed on again. */
  public UploadReceipt accept(Offer offer, BooleanSupplier peerHasGone)
      throws IOException, InterruptedException {
    return WaitingClient.serve(
        peerHasGone, Duration.ofMillis(offer.patienceMillis()), () -> take(offer));
  }

  private UploadReceipt take(Offer offer) throws IOException, InterruptedException {
    if (offer.strained()) {
      store.avoid(offer.from());
    }
    if (!admission.reserve(
        offer.estimate(), backlog -> PeerSelector.isWorthIt(offer.backlog(), backlog))) {
      throw new Unavailable("this node has become as busy");
    }
    open.incrementAndGet();
    try {
      return validateHere(
          offer.upload(),
          () -> catalog.read(new RunByName(offer.upload().run())).orElse(null),
          offer.estimate(),
          () -> fetch(offer));
    } catch (RejectedRun e) {
      return UploadReceipt.rejected(offer.upload().run(), e);
    } finally {
      open.decrementAndGet();
    }
  }

  private HashedFile fetch(Offer offer) throws IOException {
    long beganAt = stages.now();
    HashedFile tar = forwarder.fetch(offer, store.scratch());
    stages.end(Stage.FORWARDING, beganAt);
    return tar;
  }

  /** The upload counts as reserved until the scheduler knows of it. */
  private UploadReceipt validateHere(
      UploadRequest upload, Source<RunRow> found, long estimate, Source<HashedFile> tar)
      throws RejectedRun, IOException, InterruptedException {
    forwardingLoad.recordOwnUpload();
    Runnable release = admission.releaser(estimate);
    try (HashedFile file = tar.get()) {
      return pipeline.take(upload, file, found.get(), estimate, release);
    } finally {
      release.run();
    }
  }
}
