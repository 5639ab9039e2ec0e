package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.GroupCommit;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.TraceLoader;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.Pack;
import io.cutcheck.cluster.store.ReceivedUpload;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * The way in for all uploads. Small ones that come together, in one call or in several, are packed,
 * here or on a less busy peer. What a pack leaves out goes to the {@link UploadRouter} by itself.
 */
public final class UploadIntake {
  private static final GroupCommit.Size GROUP =
      new GroupCommit.Size(Pack.MOST_PARTS, Pack.ENOUGH_BYTES, Duration.ofMillis(250));
  private static final int BURST = 4;

  private final UploadRouter router;
  private final UploadAdmission admission;
  private final PackPipeline pipeline;
  private final BackgroundTasks tasks;
  private final PackForwarder forwarder;
  private final GroupCommit<ArrivedUpload, PackReceipt> groups;

  public UploadIntake(
      UploadRouter router, PackPipeline pipeline, Peers peers, BackgroundTasks tasks) {
    this.router = router;
    this.tasks = tasks;
    this.pipeline = pipeline;
    admission = router.admission();
    forwarder = new PackForwarder(peers);
    // While small runs wait for a core, it costs the next ones nothing to wait for company.
    BooleanSupplier isBusy = () -> pipeline.dispatcher().waitingSmallCost() > 0;
    groups = new GroupCommit<>(tasks, GROUP, isBusy, uploads -> route(uploads, isBurst(uploads)));
  }

  public BackgroundTasks tasks() {
    return tasks;
  }

  public UploadRouter router() {
    return router;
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

  /**
   * Empty if this node can't read them. If a larger one can, the catalog gets their digest from
   * that.
   */
  public Optional<String> digestOf(String run, ReceivedUpload tar)
      throws IOException, InterruptedException {
    UploadValidator validator = pipeline.validator().alone();
    try {
      return Optional.of(
          tar.hashed()
              .<String, RejectedRun, InterruptedException>read(
                  file -> {
                    RunSource logs = TraceLoader.logs(run, file);
                    return validator.digest(logs, validator.limits(), validator.estimate(logs));
                  }));
    } catch (RejectedRun _) {
      return Optional.empty();
    }
  }

  /** Takes it, if it is small, with whatever else arrives just now. */
  public PackReceipt packWithOthers(ArrivedUpload upload) throws IOException, InterruptedException {
    pipeline.recorder().store().requireReplicas();
    return upload.isSmall()
        ? groups.join(upload.found() == null, upload, upload.tar().bytes())
        : PackReceipt.LEFT_OUT;
  }

  /** Packs those that are small, which must fit one pack. A receipt for each, in their order. */
  public List<PackReceipt> pack(List<ArrivedUpload> uploads)
      throws IOException, InterruptedException {

    pipeline.recorder().store().requireReplicas();
    List<ArrivedUpload> small = uploads.stream().filter(ArrivedUpload::isSmall).toList();
    Iterator<PackReceipt> receipts =
        (small.isEmpty() ? List.<PackReceipt>of() : route(small, true)).iterator();
    return uploads.stream()
        .map(it -> it.isSmall() ? receipts.next() : PackReceipt.LEFT_OUT)
        .toList();
  }

  /** The answer to an upload, which is taken by itself now if its pack has left it out. */
  public UploadReceipt finish(
      ArrivedUpload upload, PackReceipt packed, BooleanSupplier clientHasGone)
      throws IOException, InterruptedException {
    if (packed.refusal() != null) {
      throw new Unavailable(packed.refusal());
    }
    if (packed.receipt() == null) {
      return router.accept(upload.request(), upload.found(), upload.tar(), clientHasGone);
    }
    router.count(upload.request(), upload.tar(), packed.receipt());
    return packed.receipt();
  }

  private List<PackReceipt> route(List<ArrivedUpload> uploads, boolean oneFile)
      throws IOException, InterruptedException {
    CrashPoint.UPLOAD_RECEIVED.reach();
    if (admission.backlog() >= UploadForwarder.FORWARD_FROM
        && uploads.stream().allMatch(upload -> upload.found() == null)
        && forwarder.pass(uploads, oneFile, admission::backlog).orElse(null)
            instanceof List<PackReceipt> receipts) {
      router.countPassedOn((int) receipts.stream().filter(it -> it.receipt() != null).count());
      return receipts;
    }
    return admission.takesRuns()
        ? takeHere(uploads, oneFile)
        : Collections.nCopies(uploads.size(), PackReceipt.LEFT_OUT);
  }

  private List<PackReceipt> takeHere(List<ArrivedUpload> uploads, boolean oneFile)
      throws IOException, InterruptedException {
    // Each counts as the least that any run does.
    long estimate = (uploads.size() - 1L) << 20;
    admission.awaitRoom(estimate, true);
    Runnable release = admission.releaser(estimate);
    try (var _ = router.openPack()) {
      return pipeline.take(uploads, oneFile, release);
    } finally {
      release.run();
    }
  }

  /** Where a busier peer passes its packs. */
  public PeerEndpoint endpoint() {
    return PeerEndpoint.post(
        PackForwarder.PATH,
        call -> take(call.json(PackForwarder.Offer.class, PackForwarder.MOST_BYTES)));
  }

  private List<PackReceipt> take(PackForwarder.Offer offer)
      throws IOException, InterruptedException {
    var uploads = new ArrayList<ArrivedUpload>();
    try {
      for (PackForwarder.Part part : offer.parts()) {
        var tar = new ReceivedUpload(part.tar(), pipeline.recorder().store().scratch());
        if (tar.checksum() != part.checksum()) {
          throw new Unavailable("an upload was damaged on its way here");
        }
        uploads.add(new ArrivedUpload(part.request(), null, tar));
      }
      return takeHere(uploads, offer.oneFile());
    } finally {
      for (ArrivedUpload upload : uploads) {
        upload.tar().close();
      }
    }
  }
}
