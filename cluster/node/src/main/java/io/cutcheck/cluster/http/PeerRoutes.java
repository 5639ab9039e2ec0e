package io.cutcheck.cluster.http;

import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.jobs.CrashPoint;
import io.cutcheck.cluster.jobs.UploadForwarder.Offer;
import io.cutcheck.cluster.jobs.JobServices;
import io.cutcheck.cluster.store.ReplicaFetcher.Held;
import io.cutcheck.cluster.store.ReplicaFetcher.Hold;
import io.cutcheck.cluster.store.ReplicaFetcher.Relay;
import io.cutcheck.cluster.store.ReplicatedStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** The calls that nodes make to each other. They are no part of the public API. */
public record PeerRoutes(ReplicatedStore store, JobServices jobs) {
  private static final int MOST_BYTES = 2 << 20;
  private static final int BUFFER_BYTES = 128 << 10;

  public void addTo(Routes routes) {
    routes.peer("GET", "/peer/files/{run}/{hash}", this::file);
    routes.peer("POST", "/peer/hold", this::hold);
    routes.peer("POST", "/peer/relay", this::relay);
    routes.peer("POST", "/peer/census", this::census);
    routes.peer("POST", "/peer/review/{run}", this::review);
    routes.peer("POST", "/peer/scrub/{run}", this::scrub);
    routes.peer("GET", "/peer/backlog", call -> call.reply(200, jobs.intake().backlog()));
    routes.peer("POST", "/peer/uploads", this::upload);
    routes.peer("GET", "/peer/uploads/{ticket}", this::offered);
    routes.peer("POST", "/peer/progress", this::progress);
    routes.peer("POST", "/peer/knock", HttpCall::replyEmpty);
  }

  private void file(HttpCall call) throws IOException {
    String run = call.name("run");
    if (!Blob.isHash(call.name("hash"))) {
      throw new HttpProblem(400, "not a hash");
    }
    var blob = new Blob(call.name("hash"), call.number("bytes", 0));
    send(call, store.disk().unchecked(run, blob));
  }

  private void offered(HttpCall call) throws IOException {
    send(call, jobs.intake().handoff().offered(call.name("ticket")));
  }

  private static void send(HttpCall call, Optional<Path> found) throws IOException {
    Path file = found.orElseThrow(() -> HttpProblem.notFound("such file here"));
    try (InputStream in = Files.newInputStream(file)) {
      long bytes = Files.size(file);
      call.stream(
          "application/octet-stream",
          bytes,
          out -> {
            var buffer = new byte[(int) Math.min(BUFFER_BYTES, bytes + 1)];
            for (int count; (count = in.read(buffer)) > 0; ) {
              out.write(buffer, 0, count);
            }
          });
    }
  }

  private void hold(HttpCall call) throws IOException, InterruptedException {
    Held held = store.replicator().hold(call.json(Hold.class, MOST_BYTES));
    CrashPoint.COPY_KEPT.reach();
    call.reply(200, held);
  }

  private void relay(HttpCall call) throws IOException {
    call.reply(200, store.replicator().relay(call.json(Relay.class, MOST_BYTES)));
  }

  private void census(HttpCall call) throws IOException {
    Stream<String> runs = Stream.of(call.json(String[].class, MOST_BYTES));
    call.reply(200, runs.mapToInt(run -> store.disk().files(run).size()).toArray());
  }

  private void review(HttpCall call) throws IOException {
    store.review(call.name("run"));
    call.replyEmpty();
  }

  private void scrub(HttpCall call) throws IOException {
    store.disk().scrub(call.name("run"));
    call.replyEmpty();
  }

  private void upload(HttpCall call) throws IOException, InterruptedException {
    call.reply(200, jobs.intake().accept(call.json(Offer.class, MOST_BYTES)));
  }

  private void progress(HttpCall call) throws IOException {
    call.reply(200, jobs.reports().progressHere(call.json(CheckId.class, MOST_BYTES)));
  }
}
