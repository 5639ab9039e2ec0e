package io.cutcheck.cluster.http;

import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.lookup.RunByName;
import io.cutcheck.cluster.catalog.lookup.UploadTargets;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.common.ApiHeaders;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.S3Location;
import io.cutcheck.cluster.common.TooLarge;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.common.UploadOrigin;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.cluster.s3.SourceBuckets;
import io.cutcheck.cluster.scheduling.StageTimes;
import io.cutcheck.cluster.scheduling.StageTimes.Stage;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.cluster.store.scratch.ReceivedUpload;
import io.cutcheck.cluster.upload.ArrivedUpload;
import io.cutcheck.cluster.upload.UploadIntake;
import io.cutcheck.cluster.upload.UploadReceipt;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;

/** {@code PUT /v1/runs/{run}}, and what has become of one that was told 202. */
public final class UploadRoutes {
  static final String FOLDER = "/v1/runs/";
  static final String PATTERN = FOLDER + "{run}";

  /** Each holds a buffer and a scratch file. */
  private static final int MOST_UPLOADS = 1024;

  private final ResourceLookup lookup;
  private final RunStore store;
  private final SourceBuckets sources;
  private final UploadIntake intake;

  private final StageTimes stages;
  private final UploadBacklog backlog;
  private final long mostTarBytes;
  private final Semaphore uploads = new Semaphore(MOST_UPLOADS);

  /** Any reader may wait, so that must take no upload's place. */
  private final Semaphore waits = new Semaphore(MOST_UPLOADS);

  public UploadRoutes(
      ResourceLookup lookup,
      RunStore store,
      SourceBuckets sources,
      UploadIntake intake,
      StageTimes stages,
      UploadBacklog backlog,
      long mostTarBytes) {
    this.backlog = backlog;

    this.lookup = lookup;
    this.store = store;
    this.sources = sources;
    this.intake = intake;

    this.stages = stages;
    this.mostTarBytes = mostTarBytes;
  }

  public void addTo(Routes routes) {
    routes.put(PATTERN, this::upload);
    routes.get(PATTERN + "/validation", this::validation);
  }

  private void validation(HttpCall call) throws IOException, InterruptedException {
    String name = call.name("run");
    String sha256 = call.nameParameter("sha256").orElse(null);
    Duration wait = call.waitTime();
    RunRow run =
        lookup
            .catalog()
            .read(new RunByName(name))
            .filter(it -> sha256 == null || sha256.equals(it.facts().tar().hash()))
            .orElse(null);
    if (run == null) {
      throw lookup.gone(name, sha256);
    }
    String hash = run.facts().tar().hash();
    if (!waits.tryAcquire()) {
      throw new Unavailable("too many calls are waiting on this node");
    }
    try {
      run = intake.validations().await(run, wait, call::clientHasGone).run();
    } finally {
      waits.release();
    }
    if (run == null) {
      throw lookup.gone(name, hash);
    }

    call.reply(
        200,
        HttpJson.MAPPER
            .createObjectNode()
            .put("run", name)
            .put("sha256", hash)
            .put("validated", run.isValidated()));
  }

  private void upload(HttpCall call) throws IOException, InterruptedException {
    call.drainUpTo(mostTarBytes);
    String batch = call.batch().orElse(null);
    boolean isOwn = call.caller().prefixes().cover(call.uncheckedName("run"));
    if (batch != null && !(isOwn && NameRule.isValid(call.uncheckedName("run")))) {
      tellBatchOfIllegalName(call, batch);
    }
    String run = call.name("run");
    if (!isOwn) {
      throw call.caller().foreignUpload(run);
    }
    try {
      upload(call, run, batch);
    } catch (HttpProblem why) {
      // The batch has heard of other logs and of rejected ones. It must not pass without the rest.
      if (why.status() < 500 && why.status() != 409 && !why.json().has("rejected")) {
        tellBatch(call, run, batch, UploadCall.refused(run, why));
      }
      throw why;
    }
  }

  private void upload(HttpCall call, String run, String batch)
      throws IOException, InterruptedException {
    long arrivedAt = stages.now();
    UploadCall upload =
        UploadCall.of(call, batch, lookup, intake, UploadCall.origins(call, List.of(run)));
    UploadTargets.Targets targets = upload.targets(run, call.sentAt());
    if (call.length() > mostTarBytes) {
      throw rejectedUnread(call, run, batch, tooLarge(call.length()));
    }
    if (UploadBacklog.isLarge(call.length())) {
      store.requireShortLine();
    }
    takePlace();
    UploadCall.Stored stored;
    try (UploadBacklog.Place place = backlog.enter(call.length());
        ReceivedUpload received = receive(call)) {
      OlderClients.refuseFirstRelease(call, received);
      if (upload.early()) {
        place.received();
      } else {
        place.leave(); // Its wait for a validation would hide the pace.
      }
      stages.end(Stage.RECEIVING, arrivedAt);
      ArrivedUpload arrived =
          upload.arrived(asSent(call, run), targets.places().getFirst(), received);
      stored =
          upload.finish(
              run, targets.suite(), arrived, intake.packWithOthers(arrived), call::clientHasGone);
    } catch (TooLarge e) {
      call.drainUpTo(0);
      throw rejectedUnread(call, run, batch, tooLarge(mostTarBytes + 1));
    } catch (RejectedRun e) {
      throw rejectedUnread(call, run, batch, e);
    } finally {
      uploads.release();
    }
    if (stored.status() == 202) {
      call.header("Preference-Applied", ApiHeaders.RESPOND_ASYNC);
    }
    call.header(CheckRoutes.LOGS_HEADER, stored.sha256());
    call.header("Location", "/v1/runs/" + stored.run()).reply(stored.status(), stored.json());
  }

  private void takePlace() throws Unavailable {
    if (!uploads.tryAcquire()) {
      throw new Unavailable("this node has too many uploads open");
    }
  }

  /** No later upload can have that name, so the logs are read, to be known when they come again. */
  private void tellBatchOfIllegalName(HttpCall call, String batch) throws IOException {
    String name = call.uncheckedName("run");
    if (UploadOrigin.EVERY_RUN.equals(name)
        && call.length() <= 0
        && UploadCall.origins(call, List.of(name)).get(name) instanceof UploadOrigin folder) {
      intake.refusals().unmatched(call.asSent(), batch, folder);
      return;
    }
    takePlace();
    try (ReceivedUpload received = receiveIfPossible(call)) {
      intake.refusals().misnamed(call.asSent(), batch, call.uncheckedName("run"), received);
    } finally {
      uploads.release();
    }
  }

  private ReceivedUpload receiveIfPossible(HttpCall call) throws IOException {
    try {
      return call.length() > mostTarBytes ? null : receive(call);
    } catch (TooLarge | RejectedRun | HttpProblem _) {
      call.drainUpTo(0);
      return null;
    }
  }

  /** The request's body or, with {@code from}, what lies there. */
  private ReceivedUpload receive(HttpCall call) throws IOException, RejectedRun {
    Optional<S3Location> from = SourceRoutes.location(call, "from");
    if (from.isEmpty()) {
      return store.scratch().upload(call.body(), mostTarBytes);
    }
    call.caller().requireWholeCluster(); // The nodes read every team's logs with the same rights.
    if (call.length() > 0) {
      throw new HttpProblem(400, "give a body or \"from\", not both");
    }
    try {
      return sources
          .fetch(from.get(), call.ignoredFiles(), mostTarBytes)
          .orElseThrow(() -> HttpProblem.notFound("tar or folder of logs at " + from.get()));
    } catch (SourceBuckets.NotAllowed e) {
      throw new HttpProblem(403, "the logs could not be fetched: " + e.getMessage());
    }
  }

  /** For logs that get no further than this. Their batch hears of them as of any others. */
  private HttpProblem rejectedUnread(HttpCall call, String run, String batch, RejectedRun why)
      throws IOException {
    UploadReceipt receipt = UploadReceipt.rejected(run, why);
    tellBatch(call, run, batch, receipt);
    return UploadCall.rejected(run, receipt);
  }

  private void tellBatch(HttpCall call, String run, String batch, UploadReceipt receipt)
      throws IOException {
    if (batch != null) {
      intake.refusals().rejected(asSent(call, run), batch, run, receipt);
    }
  }

  private static Call asSent(HttpCall call, String run) throws IOException {
    return call.asSent().sentAs(run).from(UploadCall.origins(call, List.of(run)).get(run));
  }

  private RejectedRun tooLarge(long leastBytes) throws IOException {
    intake.larger().requireNoneTakes(leastBytes);
    String message = "the tar is longer than " + mostTarBytes + " bytes";
    return new RejectedRun(List.of(new Problem(Problem.Code.TOO_LARGE, message, null, 0)));
  }
}
