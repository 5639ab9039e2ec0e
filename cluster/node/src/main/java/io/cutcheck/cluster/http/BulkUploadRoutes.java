package io.cutcheck.cluster.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.common.ApiHeaders;
import io.cutcheck.cluster.common.TooLarge;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.security.Role;
import io.cutcheck.cluster.store.Pack;
import io.cutcheck.cluster.store.scratch.ReceivedUpload;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import io.cutcheck.cluster.upload.UploadIntake;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.discovery.TarOfRuns;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** {@code POST /v1/batches/{batch}/runs}: a tar with one folder for each run. */
final class BulkUploadRoutes {
  /** Each holds a buffer and a scratch file. */
  private static final int MOST_RECEIVING = 256;

  /** A low limit on each run must not refuse the calls into which {@code submit} groups them. */
  private static final long ALWAYS_ALLOWED_BYTES = 4L * Pack.ENOUGH_BYTES;

  private static final Duration WAIT_FOR_A_PLACE = Duration.ofSeconds(45);

  private final ResourceLookup lookup;
  private final ScratchFolder scratch;
  private final UploadIntake intake;
  private final UploadBacklog backlog;
  private final Limits limits;
  private final long mostBytes;
  private final Semaphore receiving = new Semaphore(MOST_RECEIVING);

  /** Each holds its tar's index and its answers: some tens of MB at worst. */
  private final Semaphore open =
      new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() >> 28, 2, 32), true);

  BulkUploadRoutes(
      ResourceLookup lookup,
      ScratchFolder scratch,
      UploadIntake intake,
      UploadBacklog backlog,
      Limits limits) {
    this.backlog = backlog;
    this.lookup = lookup;
    this.scratch = scratch;
    this.intake = intake;
    this.limits = limits;
    mostBytes = Math.max(limits.logBytes(), ALWAYS_ALLOWED_BYTES);
  }

  void addTo(Routes routes) {
    routes.add("POST", "/v1/batches/{batch}/runs", Role.WRITE, this::upload);
  }

  private void upload(HttpCall call) throws IOException, InterruptedException {
    call.drainUpTo(mostBytes);
    String batch = call.name("batch");
    if (!receiving.tryAcquire()) {
      throw new Unavailable("this node has too many uploads open");
    }
    try (UploadBacklog.Place place = backlog.enter(0);
        ReceivedUpload body = receive(call)) {
      if (call.prefers(ApiHeaders.RESPOND_ASYNC)) {
        place.received();
      }
      call.replyAboutOwnRuns(200, Map.of("runs", take(call, batch, body)));
    } catch (TooLarge e) {
      call.drainUpTo(0);
      intake.larger().requireNoneTakes(Math.max(call.length(), mostBytes + 1));
      throw unreadable(call, batch, 413, "the tar is longer than " + mostBytes + " bytes");
    } finally {
      receiving.release();
    }
  }

  private ReceivedUpload receive(HttpCall call) throws IOException {
    if (call.length() > mostBytes) {
      throw new TooLarge(mostBytes);
    }
    return scratch.upload(call.body(), mostBytes);
  }

  private List<ObjectNode> take(HttpCall call, String batch, ReceivedUpload body)
      throws IOException, InterruptedException {
    if (!open.tryAcquire(WAIT_FOR_A_PLACE.toSeconds(), TimeUnit.SECONDS)) {
      throw new Unavailable("this node has too many uploads open");
    }
    try (TarOfRuns tar = body.read(file -> TarOfRuns.open(file, limits))) {
      if (tar.names().isEmpty()) {

        throw unreadable(
            call, batch, 422, "the tar must have one folder for each run, and has none");
      }
      return new BulkUpload(call, batch, tar, intake, scratch, limits.logBytes())
          .answers(lookup, body);
    } catch (RejectedRun e) {

      Problem first = e.problems().getFirst();
      throw unreadable(
          call, batch, first.code() == Problem.Code.TOO_LARGE ? 413 : 422, first.message());
    } finally {
      open.release();
    }
  }

  /** The batch must not pass without whatever was in it. */
  private HttpProblem unreadable(HttpCall call, String batch, int status, String why)
      throws IOException {
    intake.refusals().unreadable(call.asSent(), batch, why);
    return new HttpProblem(status, why);
  }
}
