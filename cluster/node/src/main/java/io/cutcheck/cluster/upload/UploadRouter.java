package io.cutcheck.cluster.upload;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.catalog.BatchTable.Rejected;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.TraceLoader;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.scheduling.StageTimes;
import io.cutcheck.cluster.scheduling.StageTimes.Stage;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.cluster.store.HashedFile;
import io.cutcheck.cluster.store.ReceivedUpload;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.cluster.upload.UploadForwarder.Offer;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides where an upload that has arrived is validated: here, on a less busy peer, or not now. */
public final class UploadRouter {
  private static final Logger LOG = LoggerFactory.getLogger(UploadRouter.class);

  /** Backlogs are in MiB of trace for each core. A full-size run is about 200. */
  private static final long REFUSE_FROM = 2000;

  /**
   * Added while the node warms up. It then takes uploads only if its peers have several runs each.
   */
  private static final long COLD_BACKLOG = 1200;

  private static final int MOST_WAITING_A_CORE = 128;

  /**
   * A few uploads may wait for room, since sending one again costs more than holding it. That is
   * all that slows down a client which uploads a whole night.
   */
  private static final int HELD_A_CORE = 4;

  private static final Duration LONGEST_HOLD = Duration.ofSeconds(45);
  private static final Duration POLL = Duration.ofMillis(100);

  private interface TarSupplier {
    HashedFile get() throws IOException;
  }

  private final Catalog catalog;
  private final Peers peers;
  private final RunStore store;
  private final Scheduler scheduler;
  private final UploadPipeline pipeline;
  private final UploadForwarder forwarder;
  private final ForwardingLoad forwardingLoad;
  private final BooleanSupplier warm;
  private final MeterRegistry metrics;
  private final StageTimes stages;
  private final Clock clock;
  private final Semaphore held;

  /** Work that was taken on and the scheduler does not know of yet. */
  private final AtomicLong reserved = new AtomicLong();

  private final AtomicInteger open = new AtomicInteger();
  private volatile boolean stopping;

  public UploadRouter(
      Catalog catalog,
      Peers peers,
      RunStore store,
      Scheduler scheduler,
      UploadPipeline pipeline,
      BooleanSupplier warm,
      MeterRegistry metrics,
      BackgroundTasks tasks) {
    this.catalog = catalog;
    this.peers = peers;
    this.store = store;
    this.scheduler = scheduler;
    this.pipeline = pipeline;
    this.forwardingLoad = new ForwardingLoad(scheduler.cores(), tasks.clock()::nanoTime);
    this.forwarder = new UploadForwarder(peers, forwardingLoad, tasks);
    this.warm = warm;
    this.metrics = metrics;
    this.stages = pipeline.stages();
    this.clock = tasks.clock();
    this.held = new Semaphore(HELD_A_CORE * scheduler.cores());
  }

  public UploadForwarder forwarder() {
    return forwarder;
  }

  /** What a new upload would wait behind here. */
  public long backlog() {
    long cold = warm.getAsBoolean() ? 0 : COLD_BACKLOG;
    return takesRuns() ? cold + forwardingLoad.effectiveBacklog(queued()) : UploadForwarder.FULL;
  }

  /** From now on uploads are only passed on. */
  public void stopTaking() {
    stopping = true;
  }

  /**
   * Whether no upload is on its way through this node, and no first check is waiting or running.
   */
  public boolean isIdle() {
    return open.get() == 0
        && pipeline.dispatcher().waitingCost() == 0
        && !scheduler.has(WorkClass.UPLOAD);
  }

  private boolean takesRuns() {
    return !stopping && peers.isWorker() && store.scratch().freeBytes() > 0;
  }

  private long queued() {
    // In this order, an upload that is just reaching the scheduler is counted twice, and never
    // missed.
    long notYetQueued = reserved.get() / scheduler.cores();
    return notYetQueued
        + scheduler.load().backlog()
        + pipeline.dispatcher().waitingCost() / scheduler.cores();
  }

  /** Takes an upload from a client. */
  public UploadReceipt accept(UploadRequest upload, ReceivedUpload received)
      throws IOException, InterruptedException {
    CrashPoint.UPLOAD_RECEIVED.reach();
    UploadReceipt receipt;
    open.incrementAndGet();
    try {
      receipt = route(upload, received);
    } catch (RejectedRun e) {
      receipt = UploadReceipt.rejected(upload.run(), e);
    } finally {
      open.decrementAndGet();
    }
    String outcome = receipt.kind().name().toLowerCase(Locale.ROOT);
    metrics.counter("cutcheck.uploads", "outcome", outcome).increment();
    LOG.info("upload of {}, {} bytes: {}", upload.run(), received.bytes(), outcome);
    if (receipt.kind() == UploadReceipt.Kind.REJECTED && upload.batch() != null) {
      ObjectNode first = receipt.problems().get(0).deepCopy();
      first.remove("cycle");
      first.put("message", "%.300s".formatted(first.path("message").asText()));
      var rejected = new Rejected(upload.run(), first, catalog.clock().now());
      catalog.batches().reject(upload.batch(), rejected);
    }
    return receipt;
  }

  private UploadReceipt route(UploadRequest upload, ReceivedUpload received)
      throws RejectedRun, IOException, InterruptedException {
    long receivedAt = stages.now();
    RunEntry run = catalog.runs().read(upload.run());
    if (run.exists()) {
      return pipeline.repeat(upload, received.hashed());
    }
    long estimate = estimate(upload, received);
    if (!reserve(estimate, backlog -> backlog < UploadForwarder.FORWARD_FROM)) {
      Optional<UploadReceipt> receipt = forward(upload, received, estimate);
      if (receipt.isPresent()) {
        metrics.counter("cutcheck.uploads.passed.on").increment();
        return receipt.get();
      }
      awaitRoom(estimate);
    }
    stages.end(Stage.ROUTING, receivedAt);
    return validateHere(upload, estimate, received::hashed);
  }

  /**
   * Offers to be a replica, which saves a transfer, as far as this node has its share of the runs.
   */
  private Optional<UploadReceipt> forward(
      UploadRequest upload, ReceivedUpload received, long estimate)
      throws IOException, InterruptedException {
    boolean keeps = takesRuns() && forwardingLoad.mayKeepCopy();
    try (var _ = store.scratch().lend(upload.run(), received)) {
      Optional<UploadReceipt> receipt =
          forwarder.pass(
              keeps ? upload.withBytesOn(peers.self().id()) : upload,
              received,
              estimate,
              this::backlog);
      if (keeps && receipt.isPresent()) {
        forwardingLoad.recordCopyKept();
      }
      return receipt;
    }
  }

  private void awaitRoom(long estimate) throws Unavailable, InterruptedException {
    if (held.tryAcquire()) {
      try {
        for (long start = clock.nanoTime();
            takesRuns() && !clock.hasElapsed(LONGEST_HOLD, start);
            clock.sleep(POLL)) {
          if (reserve(estimate, _ -> queued() < REFUSE_FROM)) {
            return;
          }
        }
      } finally {
        held.release();
      }
    }
    reserve(estimate, _ -> true);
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
  public UploadReceipt accept(Offer offer) throws IOException, InterruptedException {
    if (offer.strained()) {
      store.avoid(offer.from());
    }
    if (!reserve(offer.estimate(), backlog -> PeerSelector.isWorthIt(offer.backlog(), backlog))) {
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

  /** Looks at the backlog and adds to it in one step, so that the next of a burst sees more. */
  private synchronized boolean reserve(long estimate, LongPredicate atBacklog) throws Unavailable {
    if (!atBacklog.test(backlog())) {
      return false;
    }
    requireRoom();
    reserved.addAndGet(TraceLoader.cost(estimate));
    return true;
  }

  /** The upload counts as reserved until the scheduler knows of it. */
  private UploadReceipt validateHere(UploadRequest upload, long estimate, TarSupplier tar)
      throws RejectedRun, IOException, InterruptedException {
    forwardingLoad.recordOwnUpload();
    var outstanding = new AtomicLong(TraceLoader.cost(estimate));
    Runnable release = () -> reserved.addAndGet(-outstanding.getAndSet(0));
    try (HashedFile file = tar.get()) {
      return pipeline.create(upload, file, estimate, release)
          ? UploadReceipt.of(UploadReceipt.Kind.CREATED)
          : pipeline.repeat(upload, file);
    } finally {
      release.run();
    }
  }

  private void requireRoom() throws Unavailable {
    if (store.scratch().freeBytes() == 0) {
      throw new Unavailable("this node's disk is full, and no peer could take the upload");
    }
    if (!takesRuns()
        || queued() >= REFUSE_FROM
        || scheduler.load().waiting() >= MOST_WAITING_A_CORE * scheduler.cores()) {
      throw new Unavailable("the cluster has more uploads than it can take now");
    }
  }
}
