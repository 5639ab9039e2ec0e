package io.cutcheck.cluster.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.lookup.CheckTarget;
import io.cutcheck.cluster.catalog.lookup.SameRun;
import io.cutcheck.cluster.catalog.lookup.UploadTargets;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import io.cutcheck.cluster.common.ApiHeaders;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.common.UploadOrigin;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.cluster.store.scratch.ReceivedUpload;
import io.cutcheck.cluster.upload.ArrivedUpload;
import io.cutcheck.cluster.upload.PackReceipt;
import io.cutcheck.cluster.upload.UploadIntake;
import io.cutcheck.cluster.upload.UploadReceipt;
import io.cutcheck.cluster.upload.UploadRequest;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;

/** What a client's call says of all the runs that it uploads, and the answer for each of them. */
record UploadCall(
    ResourceLookup lookup,
    UploadIntake intake,
    String batch,
    SuiteChoice suite,
    Map<String, String> tags,
    boolean qualify,
    boolean early,
    Map<String, UploadOrigin> origins) {
  /** Fails if a parameter is wrong. The batch may be null. */
  static UploadCall of(
      HttpCall call,
      String batch,
      ResourceLookup lookup,
      UploadIntake intake,
      Map<String, UploadOrigin> origins) {
    if (call.isOlderClients()) {
      throw OlderClients.refusal();
    }
    call.parameter("suite").ifPresent(call.caller()::requireOwn);
    SuiteChoice suite =
        call.nameParameter("suite").map(name -> ResourceLookup.choice(call, name)).orElse(null);
    return new UploadCall(
        lookup,
        intake,
        batch,
        suite,
        call.tags(),
        call.flag("qualify"),
        call.prefers(ApiHeaders.RESPOND_ASYNC),
        origins);
  }

  /**
   * The {@code origin} parameter has one for each run, in their order. It is read before the other
   * parameters, since a refusal of those needs it, and so whatever is wrong with it counts as
   * unknown.
   */
  static Map<String, UploadOrigin> origins(HttpCall call, List<String> runs) {
    List<Optional<UploadOrigin>> given =
        UploadOrigin.split(call.isBadlyEncoded() ? "" : call.parameter("origin").orElse(""));
    var origins = new HashMap<String, UploadOrigin>();
    for (int at = 0; given.size() == runs.size() && at < given.size(); at++) {
      String run = runs.get(at);
      given.get(at).ifPresent(origin -> origins.put(run, origin));
    }
    return origins;
  }

  /** Fails unless the suite may be checked. */
  UploadTargets.Targets targets(List<String> runs) throws Unavailable {
    return withSuite(lookup.catalog().read(query(runs)));
  }

  /**
   * The same for one run. A free name needs no barrier once the node has heard of the call's
   * position: it could be taken just after one too, so the command looks again.
   */
  UploadTargets.Targets targets(String run, long sentAt) throws Unavailable {
    if (lookup.catalog().position() >= sentAt) {
      UploadTargets.Targets recent = lookup.catalog().readRecent(query(List.of(run)));
      if (recent.places().getFirst().run() == null
          && (suite == null || recent.suite().version() != null)) {
        return withSuite(recent);
      }
    }
    return targets(List.of(run));
  }

  private UploadTargets query(List<String> runs) {
    return new UploadTargets(runs, batch, suite == null ? null : suite.name(), qualify, origins);
  }

  private UploadTargets.Targets withSuite(UploadTargets.Targets targets) throws Unavailable {
    if (suite != null) {
      lookup.requireSuite(targets.suite(), suite.name());
    }
    return targets;
  }

  ArrivedUpload arrived(Call sent, UploadTargets.Place usual, ReceivedUpload tar)
      throws IOException, InterruptedException {
    String digest =
        usual.hasNeighbours()
            ? intake.digestOf(usual.name(), batch, sent.origin(), tar).orElse(null)
            : null;
    if (digest != null
        && qualify
        && lookup.catalog().read(new SameRun(batch, sent.origin(), digest)).orElse(null)
            instanceof RunRow same
        && sent.mayChange(same.name())) {
      return arrived(
          sent.from(sent.origin().alsoNamed(usual.name())), same.name(), same, tar, digest);
    }
    UploadTargets.Place place = usual.dependsOnTar() ? usual.forTar(tar.blob().hash()) : usual;
    return arrived(sent, place.name(), place.run(), tar, digest);
  }

  private ArrivedUpload arrived(
      Call sent, String name, RunRow found, ReceivedUpload tar, String digest) {
    long nonce = ThreadLocalRandom.current().nextLong();
    var request = new UploadRequest(sent, name, suite, batch, tags, nonce, early, false);
    return new ArrivedUpload(request, found, tar, digest, intake.tasks().clock().nanoTime());
  }

  /** An acknowledgement, with the body that tells of it. */
  record Stored(int status, String run, String sha256, ObjectNode json) {}

  /**
   * Brings one upload to its end.
   *
   * @param asked the name that the client gave it
   * @throws HttpProblem if it is not acknowledged. Its batch has then heard of that
   */
  Stored finish(
      String asked,
      CheckTarget.Target target,
      ArrivedUpload arrived,
      PackReceipt packed,
      BooleanSupplier clientHasGone)
      throws IOException, InterruptedException {
    ArrivedUpload upload = arrived;
    UploadReceipt receipt = intake.finish(upload, packed, clientHasGone);
    if (qualify && receipt.kind() == UploadReceipt.Kind.CONFLICT) {
      // Another batch may have taken the name meanwhile. The client's next try mends the rejection.
      upload =
          arrived(
              upload.request().call(), targets(List.of(asked)).places().getFirst(), upload.tar());
      if (!upload.request().run().equals(arrived.request().run())) {
        throw new Unavailable("another batch has just taken the name " + asked + "; send it again");
      }
    }
    String run = upload.request().run();
    int status =
        switch (receipt.kind()) {
          case CREATED -> receipt.isUnvalidated() ? 202 : 201;
          case SAME -> receipt.isUnvalidated() ? 202 : 200;
          case CONFLICT -> throw conflict(run, upload.found());
          case REJECTED -> throw rejected(run, receipt);
        };
    ObjectNode answer = HttpJson.MAPPER.createObjectNode().put("run", run);
    if (receipt.isUnvalidated()) {
      answer.put("created", receipt.kind() == UploadReceipt.Kind.CREATED);
      answer.put("sha256", receipt.run().facts().tar().hash());
    }
    if (receipt.suite() != null) {
      answer.put("report", "/v1/runs/" + run + "/checks/" + target.nameOf(receipt.suite()));
    }
    var warnings = new ArrayList<>(receipt.warnings());
    if (upload.request().call().undated()
        && !receipt.run().tags().values().entrySet().containsAll(tags.entrySet())) {
      warnings.add("the run keeps the tags that it had; to replace one, send Cutcheck-Sent-At");
    }
    if (!warnings.isEmpty()) {
      answer.putPOJO("warnings", warnings);
    }
    return new Stored(status, run, receipt.run().facts().tar().hash(), answer);
  }

  private static HttpProblem conflict(String run, RunRow found) {
    return new HttpProblem(
            409,
            found != null && found.isLost()
                ? "the run %s has lost its logs, and this is not the tar that it had; send that, or delete the run"
                    .formatted(run)
                : "the run " + run + " has other logs")
        .with("run", run);
  }

  static HttpProblem rejected(String run, UploadReceipt receipt) {
    String why = receipt.problems().path(0).path("message").asText();
    return new HttpProblem(422, "the logs are rejected: " + why)
        .with("run", run)
        .with("rejected", receipt.problems());
  }

  /** What a batch is told of an upload that was refused for its parameters. */
  static UploadReceipt refused(String run, HttpProblem why) throws IOException {
    return rejection(run, Problem.Code.MALFORMED, "the upload was refused: " + why.getMessage());
  }

  static UploadReceipt rejection(String run, Problem.Code code, String message) throws IOException {
    return UploadReceipt.rejected(
        run, new RejectedRun(List.of(new Problem(code, message, null, 0))));
  }
}
