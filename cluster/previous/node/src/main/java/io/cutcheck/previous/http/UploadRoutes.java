package io.cutcheck.previous.http;

import io.cutcheck.previous.catalog.CallIntent;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.S3Location;
import io.cutcheck.cluster.common.TooLarge;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.previous.reports.BatchSuites;
import io.cutcheck.previous.s3.SourceBuckets;
import io.cutcheck.previous.scheduling.StageTimes;
import io.cutcheck.previous.scheduling.StageTimes.Stage;
import io.cutcheck.previous.store.ReceivedUpload;
import io.cutcheck.previous.store.RunStore;
import io.cutcheck.previous.upload.StateOnArrival;
import io.cutcheck.previous.upload.UploadReceipt;
import io.cutcheck.previous.upload.UploadRequest;
import io.cutcheck.previous.upload.UploadRouter;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;

/** {@code PUT /v1/runs/{run}}. */
public final class UploadRoutes {
  static final String FOLDER = "/v1/runs/";
  static final String PATTERN = FOLDER + "{run}";

  /** Each holds a buffer and a scratch file. */
  private static final int MOST_UPLOADS = 1024;

  private final ResourceLookup lookup;
  private final RunStore store;
  private final SourceBuckets sources;
  private final UploadRouter router;
  private final StageTimes stages;
  private final long mostTarBytes;
  private final Semaphore uploads = new Semaphore(MOST_UPLOADS);

  public UploadRoutes(
      ResourceLookup lookup,
      RunStore store,
      SourceBuckets sources,
      UploadRouter router,
      StageTimes stages,
      long mostTarBytes) {

    this.lookup = lookup;
    this.store = store;
    this.sources = sources;
    this.router = router;
    this.stages = stages;
    this.mostTarBytes = mostTarBytes;
  }

  public void addTo(Routes routes) {
    routes.put(PATTERN, this::upload);
  }

  private void upload(HttpCall call) throws IOException, InterruptedException {
    call.drainUpTo(mostTarBytes);
    String batch = call.batch().orElse(null);
    if (batch != null && !NameRule.isValid(call.uncheckedName("run"))) {
      tellBatchOfIllegalName(call, batch);
    }
    String run = call.name("run");
    try {
      upload(call, run, batch);
    } catch (HttpProblem why) {
      // The batch has heard of other logs and of rejected ones. It must not pass without the rest.
      if (why.status() < 500 && why.status() != 409 && !why.json().has("rejected")) {
        String message = "the upload was refused: " + why.getMessage();
        var problem = new Problem(Problem.Code.MALFORMED, message, null, 0);
        tellBatch(call, run, batch, UploadReceipt.rejected(run, new RejectedRun(List.of(problem))));
      }
      throw why;
    }
  }

  private void upload(HttpCall call, String run, String batch)
      throws IOException, InterruptedException {
    long arrivedAt = stages.now();
    lookup.catalog().requireRoom();
    String asked = call.nameParameter("suite").orElse(null);
    Map<String, String> tags = call.tags();
    lookup.catalog().missing().repeatDeletion(run);
    String likely = asked == null ? null : lookup.likelySuite(asked, batch).storedName();
    if (call.length() > mostTarBytes) {
      throw rejectedUnread(call, run, batch, tooLarge(call.length()));
    }
    var found = StateOnArrival.read(lookup.catalog(), run, likely, call.arrival());
    takePlace();
    UploadReceipt receipt;
    String reportName;
    try (ReceivedUpload received = receive(call)) {
      stages.end(Stage.RECEIVING, arrivedAt);
      // Only now is the name bound in the batch, since a late call must not do that either.
      String suite =
          asked == null || batch == null
              ? likely
              : call.store(CallIntent.bind(run, batch), () -> lookup.suiteToCheck(asked, batch))
                  .storedName();
      // The answer must not need the catalog, which may fail once the run is safe.
      reportName = suite == null ? null : lookup.versions().displayName(suite);
      StateOnArrival state =
          Objects.equals(suite, likely)
              ? found
              : StateOnArrival.read(lookup.catalog(), run, suite, call.arrival());
      if (suite != null) {
        new BatchSuites(lookup.catalog()).beforeAsking(List.of(run), suite, batch);
      }
      if (batch != null) {
        new BatchSuites(lookup.catalog()).beforeJoining(run, batch, suite);
      }
      var upload = new UploadRequest(run, suite, batch, tags, call.arrival().nonce(), state, null);
      receipt =
          call.store(
              CallIntent.upload(run, batch),
              () -> router.accept(upload, received, call::clientHasGone, call.mayBeLate()));
    } catch (TooLarge e) {
      call.drainUpTo(0);
      throw rejectedUnread(call, run, batch, tooLarge(mostTarBytes + 1));
    } catch (RejectedRun e) {
      throw rejectedUnread(call, run, batch, e);
    } finally {
      uploads.release();
    }
    int status =
        switch (receipt.kind()) {
          case CREATED -> 201;
          case SAME -> 200;
          case CONFLICT -> throw new HttpProblem(409, "the run " + run + " has other logs");
          case REJECTED -> throw rejected(run, receipt);
        };
    var answer = HttpJson.MAPPER.createObjectNode().put("run", run);
    if (reportName != null) {
      answer.put("report", "/v1/runs/" + run + "/checks/" + reportName);
    }
    if (!receipt.warnings().isEmpty()) {
      answer.putPOJO("warnings", receipt.warnings());
    }
    if (receipt.sha256() != null) {
      call.header(CheckRoutes.LOGS_HEADER, receipt.sha256());
    }
    call.header("Location", "/v1/runs/" + run).reply(status, answer);
  }

  private void takePlace() throws Unavailable {
    if (!uploads.tryAcquire()) {
      throw new Unavailable("this node has too many uploads open");
    }
  }

  /** No later upload can have that name, so the logs are read, to be known when they come again. */
  private void tellBatchOfIllegalName(HttpCall call, String batch) throws IOException {
    takePlace();
    try (ReceivedUpload received = receiveIfPossible(call)) {
      call.store(
          CallIntent.misnamed(batch).unlessMended(batch, UploadRouter.nameOfLogs(received)),
          () -> {
            router.recordMisnamed(call.uncheckedName("run"), batch, received);
            return null;
          });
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
    if (call.length() > 0) {
      throw new HttpProblem(400, "give a body or \"from\", not both");
    }
    try {
      return sources
          .fetch(from.get(), mostTarBytes)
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
    return rejected(run, receipt);
  }

  private void tellBatch(HttpCall call, String run, String batch, UploadReceipt receipt)
      throws IOException {
    if (batch != null) {
      call.store(
          CallIntent.refusal(run, batch, call.mayBeLate()).rejecting(batch, run),
          () -> {
            router.recordRejection(run, batch, receipt);
            return null;
          });
    }
  }

  private RejectedRun tooLarge(long leastBytes) throws Unavailable {
    router.larger().requireNoneTakes(leastBytes);
    String message = "the tar is longer than " + mostTarBytes + " bytes";
    return new RejectedRun(List.of(new Problem(Problem.Code.TOO_LARGE, message, null, 0)));
  }

  private static HttpProblem rejected(String run, UploadReceipt receipt) {
    String why = receipt.problems().path(0).path("message").asText();
    return new HttpProblem(422, "the logs are rejected: " + why)
        .with("run", run)
        .with("rejected", receipt.problems());
  }
}
