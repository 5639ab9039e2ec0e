package io.cutcheck.cluster.jobs;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.catalog.BatchTable.Rejected;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.UploadForwarder.Offer;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.HashedFile;
import io.cutcheck.cluster.store.ReceivedUpload;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides where an upload that has arrived is validated: here, on a less busy peer, or not now. */
public final class UploadRouter {
  private static final Logger LOG = LoggerFactory.getLogger(UploadRouter.class);

  /** Backlogs are in MiB of trace for each core. A full-size run is about 200, and takes 2 s. */
  private static final long REFUSE_FROM = 2000;

  private static final int MOST_WAITING_A_CORE = 128;

  private interface Tar {
    HashedFile get() throws IOException;
  }

  private final Catalog catalog;
  private final Peers peers;
  private final RunStore store;
  private final Gate gate;
  private final UploadValidator validator;
  private final UploadRecorder recorder;
  private final UploadForwarder handoff;
  private final ForwardingLoad strain;
  private final MeterRegistry metrics;

  /** Work that was taken on and has not reached the gate yet. */
  private final AtomicLong promised = new AtomicLong();

  UploadRouter(
      Catalog catalog,
      Peers peers,
      RunStore store,
      Gate gate,
      UploadValidator validator,
      UploadRecorder recorder,
      MeterRegistry metrics) {
    this.catalog = catalog;
    this.peers = peers;
    this.store = store;
    this.gate = gate;
    this.validator = validator;
    this.recorder = recorder;
    this.strain = new ForwardingLoad(gate.cores(), System::nanoTime);
    this.handoff = new UploadForwarder(peers, strain);
    this.metrics = metrics;
  }

  public UploadForwarder handoff() {
    return handoff;
  }

  /** What a new upload would wait behind here. */
  public long backlog() {
    return takesRuns() ? strain.stretch(queued()) : UploadForwarder.FULL;
  }

  private boolean takesRuns() {
    return peers.isWorker() && store.scratch().freeBytes() > 0;
  }

  private long queued() {
    // In this order, an upload that is just reaching the gate is counted twice, and never missed.
    long notAtTheGate = promised.get() / gate.cores();
    return notAtTheGate + gate.load().backlog();
  }

  /** Takes an upload from a client. */
  public UploadReceipt accept(UploadRequest upload, ReceivedUpload arrival)
      throws IOException, InterruptedException {
    CrashPoint.UPLOAD_RECEIVED.reach();
    UploadReceipt receipt;
    try {
      receipt = route(upload, arrival);
    } catch (RejectedRun e) {
      receipt = UploadReceipt.rejected(upload.run(), e);
    }
    String outcome = receipt.kind().name().toLowerCase(Locale.ROOT);
    metrics.counter("cutcheck.uploads", "outcome", outcome).increment();
    LOG.info("upload of {}, {} bytes: {}", upload.run(), arrival.bytes(), outcome);
    if (receipt.kind() == UploadReceipt.Kind.REJECTED && upload.batch() != null) {
      ObjectNode first = receipt.problems().get(0).deepCopy();
      first.remove("cycle");
      first.put("message", "%.300s".formatted(first.path("message").asText()));
      var rejected = new Rejected(upload.run(), first, catalog.clock().now());
      catalog.batches().reject(upload.batch(), rejected);
    }
    return receipt;
  }

  private UploadReceipt route(UploadRequest upload, ReceivedUpload arrival)
      throws RejectedRun, IOException, InterruptedException {
    RunEntry run = catalog.runs().read(upload.run());
    if (run.exists()) {
      return recorder.record(upload, arrival.hashed(), null);
    }
    long estimate = validator.estimate(RunSource.of(upload.run(), arrival.file()));
    if (!promise(estimate, backlog -> backlog < UploadForwarder.PASS_ON_FROM)) {
      Optional<UploadReceipt> receipt = handoff.pass(upload, arrival, estimate, this::backlog);
      if (receipt.isPresent()) {
        metrics.counter("cutcheck.uploads.passed.on").increment();
        return receipt.get();
      }
      promise(estimate, _ -> true);
    }
    return validateHere(upload, estimate, arrival::hashed);
  }

  /** Takes an upload from a busier peer. It is not passed on again. */
  public UploadReceipt accept(Offer offer) throws IOException, InterruptedException {
    if (offer.strained()) {
      store.avoid(offer.from());
    }
    if (!promise(offer.estimate(), backlog -> PeerSelector.isWorthIt(offer.backlog(), backlog))) {
      throw new Unavailable("this node has become as busy");
    }
    try {
      return validateHere(
          offer.upload(), offer.estimate(), () -> handoff.fetch(offer, store.scratch()));
    } catch (RejectedRun e) {
      return UploadReceipt.rejected(offer.upload().run(), e);
    }
  }

  /** Looks at the backlog and adds to it in one step, so that the next of a burst sees more. */
  private synchronized boolean promise(long estimate, LongPredicate atBacklog) throws Unavailable {
    if (!atBacklog.test(backlog())) {
      return false;
    }
    requireRoom();
    promised.addAndGet(TraceLoader.cost(estimate));
    return true;
  }

  /** Makes good a promise, which counts until the upload has its place at the gate. */
  private UploadReceipt validateHere(UploadRequest upload, long estimate, Tar tar)
      throws RejectedRun, IOException, InterruptedException {
    var owed = new AtomicLong(TraceLoader.cost(estimate));
    Runnable settle = () -> promised.addAndGet(-owed.getAndSet(0));
    try (HashedFile spool = tar.get()) {
      var source = RunSource.of(upload.run(), spool.file());
      UploadValidator.Valid valid = validator.read(source, estimate, settle);
      CrashPoint.UPLOAD_VALIDATED.reach();
      return recorder.record(upload, spool, valid);
    } finally {
      settle.run();
    }
  }

  private void requireRoom() throws Unavailable {
    if (!takesRuns()
        || queued() >= REFUSE_FROM
        || gate.load().waiting() >= MOST_WAITING_A_CORE * gate.cores()) {
      throw new Unavailable("the cluster has more uploads than it can take now");
    }
  }
}
