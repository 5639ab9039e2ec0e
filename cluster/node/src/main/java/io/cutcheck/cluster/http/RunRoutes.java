package io.cutcheck.cluster.http;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckRecord;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.catalog.RunRecord;
import io.cutcheck.cluster.common.S3Location;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.TooLarge;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.cluster.s3.SourceBuckets;
import io.cutcheck.cluster.store.ReceivedUpload;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.cluster.upload.UploadReceipt;
import io.cutcheck.cluster.upload.UploadRequest;
import io.cutcheck.cluster.upload.UploadRouter;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.TarCompression;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;

/** {@code /v1/runs}: uploading, listing, fetching and deleting. */
public final class RunRoutes {
  /** Each holds a buffer and a scratch file. */
  private static final int MOST_UPLOADS = 1024;

  private static final String TAR = "application/x-tar";
  private static final int PAGE = 1000;

  private final Catalog catalog;
  private final ResourceLookup lookup;
  private final RunStore store;
  private final SourceBuckets sources;
  private final UploadRouter router;
  private final long mostTarBytes;
  private final Semaphore uploads = new Semaphore(MOST_UPLOADS);

  public RunRoutes(
      ResourceLookup lookup,
      RunStore store,
      SourceBuckets sources,
      UploadRouter router,
      long mostTarBytes) {
    this.catalog = lookup.catalog();
    this.lookup = lookup;
    this.store = store;
    this.sources = sources;
    this.router = router;
    this.mostTarBytes = mostTarBytes;
  }

  public void addTo(Routes routes) {
    routes.listing("/v1/runs", this::list);
    routes.put("/v1/runs/{run}", this::upload);
    routes.get("/v1/runs/{run}", this::describe);
    routes.delete("/v1/runs/{run}", this::delete);
    routes.get("/v1/runs/{run}/logs", this::logs);
  }

  private void upload(HttpCall call) throws IOException, InterruptedException {
    call.drainUpTo(mostTarBytes);
    String run = call.name("run");
    String suite = call.nameParameter("suite").orElse(null);
    String batch = call.nameParameter("batch").orElse(null);
    if (suite != null) {
      lookup.suiteToCheck(suite);
    }
    if (call.length() > mostTarBytes) {
      throw tooLarge(run);
    }
    if (!uploads.tryAcquire()) {
      throw new Unavailable("this node has too many uploads open");
    }
    UploadReceipt receipt;
    try (ReceivedUpload arrival = receive(call, run)) {
      long nonce = ThreadLocalRandom.current().nextLong();
      receipt = router.accept(new UploadRequest(run, suite, batch, nonce), arrival);
    } catch (TooLarge e) {
      call.drainUpTo(0);
      throw tooLarge(run);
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
    if (suite != null) {
      answer.put("report", "/v1/runs/" + run + "/checks/" + suite);
    }
    call.header("Location", "/v1/runs/" + run).reply(status, answer);
  }

  /** The request's body or, with {@code from}, what lies there. */
  private ReceivedUpload receive(HttpCall call, String run) throws IOException {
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
      throw new HttpProblem(403, e.getMessage());
    } catch (RejectedRun e) {
      throw rejected(run, UploadReceipt.rejected(run, e));
    }
  }

  private static HttpProblem rejected(String run, UploadReceipt receipt) {
    return rejected(run, receipt.problems().path(0).path("message").asText())
        .with("rejected", receipt.problems());
  }

  private HttpProblem tooLarge(String run) {
    String message = "the tar is longer than " + mostTarBytes + " bytes";
    return rejected(run, message)
        .with("rejected", List.of(Map.of("code", "too_large", "message", message)));
  }

  private static HttpProblem rejected(String run, String why) {
    return new HttpProblem(422, "the logs are rejected: " + why).with("run", run);
  }

  private void list(HttpCall call) throws IOException {
    String after = call.parameter("after").orElse("");
    int limit = call.limit(PAGE);
    Optional<String> batch = call.nameParameter("batch");
    catalog.catchUp();
    List<String> names =
        batch.isPresent() ? catalog.batches().runs(batch.get()) : catalog.runs().names();
    var page = names.stream().filter(name -> name.compareTo(after) > 0).limit(limit).toList();
    call.reply(200, Map.of("count", names.size(), "runs", page));
  }

  private void describe(HttpCall call) throws IOException {
    RunEntry run = lookup.run(call);
    RunRecord record = run.record();
    var answer =
        HttpJson.MAPPER
            .createObjectNode()
            .put("run", run.name())
            .put("uploaded", record.uploaded())
            .put("processes", record.processes())
            .put("events", record.events())
            .put("sealed", record.sealed())
            .put("bytes", record.trace().bytes())
            .put("sha256", record.trace().hash())
            .putPOJO("holders", record.replicas())
            .putPOJO("batches", record.batches());
    var checks = answer.putArray("checks");
    var queries = answer.putArray("running_queries");
    for (CheckEntry check : catalog.checks().of(run.name())) {
      CheckRecord state = check.record();
      if (check.id().isSuite()) {
        var json = checks.addObject().put("suite", check.id().name());
        json.put("finished", state.finished() && !state.hasCancelledVerdicts());
        json.put("cancelled", state.hasCancelledVerdicts());
        if (!state.finished()) {
          json.put("owner", state.claim().owner());
        }
      } else if (!state.finished()) {
        queries.add(check.id().key());
      }
    }
    call.reply(200, answer);
  }

  private void delete(HttpCall call) throws IOException {
    store.delete(call.name("run"));
    call.replyEmpty();
  }

  private void logs(HttpCall call) throws IOException {
    RunEntry run = lookup.run(call);
    var tar = run.record().trace();
    store.readOnce(
        run,
        tar,
        file -> {
          // Each compressed frame has a checksum of its own, which is checked before it is sent.
          if (!TarCompression.decompress(
              file, (size, in) -> call.stream(TAR, size, in::transferTo))) {
            call.stream(TAR, tar.bytes(), out -> Sha256.copyChecked(file, tar, out));
          }
          return null;
        });
  }
}
