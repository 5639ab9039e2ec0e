package io.cutcheck.previous.upload;

import io.cutcheck.previous.catalog.CallArrival;
import io.cutcheck.previous.catalog.CallIntent;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.previous.scheduling.StageTimes;
import io.cutcheck.previous.scheduling.StageTimes.Stage;
import io.cutcheck.previous.store.HashedFile;
import io.cutcheck.previous.store.ReceivedUpload;
import io.cutcheck.previous.store.RunStore;
import io.cutcheck.previous.upload.UploadForwarder.Offer;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides where an upload that has arrived is validated: here, on a less busy peer, or not now. */
public final class UploadRouter {
  private static final Logger LOG = LoggerFactory.getLogger(UploadRouter.class);

  private interface TarSupplier {
    HashedFile get() throws IOException;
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
  private final MeterRegistry metrics;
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
    this.refusals = new BatchRefusals(catalog);
    this.peers = peers;
    this.store = store;
    this.admission = admission;
    this.pipeline = pipeline;
    this.forwardingLoad = admission.forwardingLoad();
    this.forwarder = new UploadForwarder(peers, forwardingLoad, tasks);
    this.larger = new LargerNodes(catalog, peers, pipeline.validator().limits());
    this.metrics = metrics;
    this.stages = pipeline.stages();
  }

  public UploadForwarder forwarder() {
    return forwarder;
  }

  public UploadAdmission admission() {
    return admission;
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
   * Takes an upload from a client.
   *
   * @param mayBeLate as for {@link CallIntent#refusal}, unless the client has gone
   */
  public UploadReceipt accept(
      UploadRequest upload,
      ReceivedUpload received,
      BooleanSupplier clientHasGone,
      boolean mayBeLate)
      throws IOException, InterruptedException {
    CrashPoint.UPLOAD_RECEIVED.reach();
    String batch = upload.batch();
    CallArrival arrival = upload.arrival().orElse(null);
    Map<String, Integer> mended =
        batch == null ? Map.of() : refusals.mendedBy(upload.run(), batch, received, arrival);
    UploadReceipt receipt;
    open.incrementAndGet();
    try {
      receipt = WaitingClient.serve(clientHasGone, () -> answer(upload, received));
    } finally {
      open.decrementAndGet();
    }
    String outcome = receipt.kind().name().toLowerCase(Locale.ROOT);
    metrics.counter("cutcheck.uploads", "outcome", outcome).increment();
    LOG.info("upload of {}, {} bytes: {}", upload.run(), received.bytes(), outcome);
    if (batch != null) {
      String run = upload.run();
      BooleanSupplier isLate = () -> mayBeLate || clientHasGone.getAsBoolean();
      CallIntent intent =
          switch (receipt.kind()) {
            case REJECTED ->
                CallIntent.refusal(run, batch, isLate.getAsBoolean()).rejecting(batch, run);
            case CONFLICT ->
                CallIntent.refusal(run, batch, isLate.getAsBoolean())
                    .unlessMended(batch, nameOfLogs(received));
            case CREATED, SAME -> CallIntent.mending(run, batch, mended.keySet());
          };
      catalog
          .marks()
          .guarded(
              arrival,
              intent,
              () -> {
                switch (receipt.kind()) {
                  case REJECTED -> refusals.rejected(run, batch, receipt);
                  case CONFLICT -> refusals.nameTaken(run, batch, received);
                  case CREATED, SAME -> refusals.accepted(run, batch, receipt, mended);
                }
                return null;
              });
    }
    return receipt;
  }

  /** Tells the batch, which must not pass without that run. */
  public void recordRejection(String run, String batch, UploadReceipt receipt) throws Unavailable {
    refusals.rejected(run, batch, receipt);
  }

  /** What a batch calls refused logs that can't go by their run's name. They may be null. */
  public static String nameOfLogs(ReceivedUpload received) throws IOException {
    return BatchRefusals.otherLogs(received);
  }

  /**
   * The same as {@link #recordRejection} for logs that came under an illegal name. They are null if
   * they could not be had.
   */
  public void recordMisnamed(String name, String batch, ReceivedUpload received)
      throws IOException {
    refusals.misnamed(name, batch, received);
  }

  private UploadReceipt answer(UploadRequest upload, ReceivedUpload received)
      throws IOException, InterruptedException {
    try {
      return route(upload, received);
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

  private UploadReceipt route(UploadRequest upload, ReceivedUpload received)
      throws RejectedRun, IOException, InterruptedException {
    long receivedAt = stages.now();
    RunEntry run = catalog.runs().read(upload.run());
    if (run.exists()) {
      return repeat(upload, received, run.record());
    }
    long estimate = estimate(upload, received);
    long reluctance = admission.reluctance(estimate);
    if (!admission.reserve(
        estimate, backlog -> backlog + reluctance < UploadForwarder.FORWARD_FROM)) {
      Optional<UploadReceipt> receipt = forward(upload, received, estimate);
      if (receipt.isPresent() && receipt.get().kind() != UploadReceipt.Kind.REJECTED) {
        metrics.counter("cutcheck.uploads.passed.on").increment();
        return receipt.get();
      }
      // That peer may have lower limits, or an earlier version, so this node looks for itself.
      if (receipt.isPresent() && !peers.isWorker()) {
        // It may not, and asks a peer of its own version instead.
        return larger.askAny(receipt.get(), senderOf(upload, received));
      }
      admission.awaitRoom(estimate);
    }
    stages.end(Stage.ROUTING, receivedAt);
    // Validating removes its file, and a larger peer may still need the bytes.
    return validateHere(upload, estimate, () -> store.scratch().duplicate(received.hashed()));
  }

  /** Other bytes than the stored ones must be read, which takes memory as a first upload does. */
  private UploadReceipt repeat(UploadRequest upload, ReceivedUpload received, RunRecord stored)
      throws RejectedRun, IOException, InterruptedException {
    long estimate = stored.memoryBytes();
    if (admission.wouldWaitForProtectedWork(estimate)
        && !received.hashed().blob().equals(stored.trace())) {
      Optional<UploadReceipt> receipt =
          forwarder.pass(
              upload,
              received,
              estimate,
              admission.cost(estimate),
              () -> admission.backlog() + admission.reluctance(estimate));
      if (receipt.isPresent() && receipt.get().kind() != UploadReceipt.Kind.REJECTED) {
        metrics.counter("cutcheck.uploads.passed.on").increment();
        return receipt.get();
      }
    }
    return pipeline.repeat(upload, received.hashed());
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
    try {
      return pipeline.validator().estimate(RunSource.of(upload.run(), received.file()));
    } catch (RejectedRun rejected) {
      received.hashed(); // Fails if it was this node's disk that broke the tar.
      throw rejected;
    }
  }

  /** Takes an upload from a busier peer. It is not passed on again. */
  public UploadReceipt accept(Offer offer, BooleanSupplier peerHasGone)
      throws IOException, InterruptedException {
    return WaitingClient.serve(peerHasGone, () -> take(offer));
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
      return validateHere(offer.upload(), offer.estimate(), () -> fetch(offer));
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
  private UploadReceipt validateHere(UploadRequest upload, long estimate, TarSupplier tar)
      throws RejectedRun, IOException, InterruptedException {
    forwardingLoad.recordOwnUpload();
    Runnable release = admission.releaser(estimate);
    try (HashedFile file = tar.get()) {
      Optional<UploadReceipt> created =
          catalog.runs().read(upload.run()).exists()
              ? Optional.empty()
              : pipeline.create(upload, file, estimate, release);
      return created.isPresent() ? created.get() : pipeline.repeat(upload, file);
    } finally {
      release.run();
    }
  }
}
