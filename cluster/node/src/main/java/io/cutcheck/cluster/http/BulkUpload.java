package io.cutcheck.cluster.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.lookup.UploadTargets;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.common.UploadOrigin;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.cluster.store.Pack;
import io.cutcheck.cluster.store.ParallelCalls;
import io.cutcheck.cluster.store.scratch.ReceivedUpload;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import io.cutcheck.cluster.upload.ArrivedUpload;
import io.cutcheck.cluster.upload.BatchRefusals;
import io.cutcheck.cluster.upload.PackReceipt;
import io.cutcheck.cluster.upload.UploadIntake;
import io.cutcheck.cluster.upload.UploadReceipt;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.discovery.TarOfRuns;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * One call's runs. They are taken a pack at a time, and each gets what its own {@code PUT} would.
 */
final class BulkUpload {
  private static final int PACKS_AT_ONCE = 3;
  private static final int ALONE_AT_ONCE = 8;
  private static final int MOST_PROBLEMS_A_CALL = 20_000;

  /** Makes one run's answer. */
  private interface Step {
    ObjectNode take() throws IOException, InterruptedException;
  }

  private final HttpCall call;
  private final Call sent;
  private final Map<String, UploadOrigin> origins;
  private final String batch;
  private final TarOfRuns tar;
  private final UploadIntake intake;
  private final BatchRefusals refusals;
  private final ScratchFolder scratch;
  private final long mostBytesARun;
  private final Map<String, ObjectNode> answers = new ConcurrentHashMap<>();
  private final RunTars tars = new RunTars();
  private final AtomicInteger problems = new AtomicInteger();

  BulkUpload(
      HttpCall call,
      String batch,
      TarOfRuns tar,
      UploadIntake intake,
      ScratchFolder scratch,
      long mostBytesARun)
      throws IOException {
    this.call = call;
    this.batch = batch;
    this.tar = tar;
    this.intake = intake;
    this.scratch = scratch;
    this.mostBytesARun = mostBytesARun;
    sent = call.asSent();
    // This also parses the parameters, before several threads ask for them.
    origins = UploadCall.origins(call, tar.names());

    refusals = intake.refusals();
  }

  /** In the tar's order. */
  List<ObjectNode> answers(ResourceLookup lookup, ReceivedUpload body)
      throws IOException, InterruptedException {
    try (tars) {
      tars.cutOut(tar, body, scratch, mostBytesARun);
      return answers(lookup);
    }
  }

  private List<ObjectNode> answers(ResourceLookup lookup) throws IOException, InterruptedException {
    var packs = new ArrayList<List<String>>();
    long bytes = 0;
    for (String run : tar.names()) {
      answer(run, () -> refuseIfUnfit(run));
      if (!answers.containsKey(run)) {
        if (packs.isEmpty()
            || packs.getLast().size() == Pack.MOST_PARTS
            || bytes >= Pack.ENOUGH_BYTES) {
          packs.add(new ArrayList<>());
          bytes = 0;
        }
        packs.getLast().add(run);
        bytes += tar.bytes(run);
      }
    }
    ParallelCalls.forEach(intake.tasks(), PACKS_AT_ONCE, packs, runs -> take(lookup, runs));
    return tar.names().stream().map(answers::get).toList();
  }

  /** Null if it is fit to be read. */
  private ObjectNode refuseIfUnfit(String run) throws IOException {
    boolean tooLarge = tars.get(run) == null;
    if (!NameRule.isValid(run)) {
      refusals.misnamed(sent, batch, run, tars.get(run));
      throw new HttpProblem(400, "the name of a run must match " + NameRule.RULE);
    }
    if (!call.caller().prefixes().cover(run)) {
      refusals.misnamed(sent, batch, run, tars.get(run));
      throw call.caller().foreignUpload(run);
    }
    if (tooLarge) {
      intake.larger().requireNoneTakes(Math.max(tar.bytes(run), mostBytesARun + 1));
    }
    if (tooLarge || !tar.isFolder(run)) {
      UploadReceipt receipt =
          tooLarge
              ? UploadCall.rejection(
                  run, Problem.Code.TOO_LARGE, "the tar is longer than " + mostBytesARun + " bytes")
              : UploadCall.rejection(
                  run,
                  Problem.Code.MALFORMED,
                  "it is a file or a link, and the tar must have one folder for each run");
      refusals.rejected(sent(run), batch, run, receipt);
      throw UploadCall.rejected(run, receipt);
    }
    return null;
  }

  private void take(ResourceLookup lookup, List<String> runs)
      throws IOException, InterruptedException {
    if (clientHasGone()) {
      throw new Unavailable("the client has gone");
    }

    try {
      UploadCall upload = UploadCall.of(call, batch, lookup, intake, origins);
      UploadTargets.Targets targets = upload.targets(runs);
      var arrived = new ArrayList<ArrivedUpload>();
      for (String run : runs) {

        arrived.add(upload.arrived(sent(run), targets.places().get(arrived.size()), tars.get(run)));
      }
      List<PackReceipt> packed = intake.pack(arrived);
      answerEach(
          runs,
          at ->
              () ->
                  stored(
                      upload.finish(
                          runs.get(at),
                          targets.suite(),
                          arrived.get(at),
                          packed.get(at),
                          this::clientHasGone)));
    } catch (HttpProblem why) {
      answerEach(
          runs,
          at ->
              () -> {
                refusals.rejected(
                    sent(runs.get(at)), batch, runs.get(at), UploadCall.refused(runs.get(at), why));
                throw why;
              });
    } catch (IOException e) {
      runs.forEach(run -> answers.put(run, failed(run, new HttpProblem(503, e.getMessage()))));
    }
  }

  private Call sent(String run) {
    return sent.sentAs(run).from(origins.get(run));
  }

  private synchronized boolean clientHasGone() {
    return call.clientHasGone();
  }

  private void answerEach(List<String> runs, IntFunction<Step> steps) throws Unavailable {
    List<Integer> places = IntStream.range(0, runs.size()).boxed().toList();
    ParallelCalls.forEach(
        intake.tasks(), ALONE_AT_ONCE, places, at -> answer(runs.get(at), steps.apply(at)));
  }

  private void answer(String run, Step step) throws InterruptedException {
    try {
      if (step.take() instanceof ObjectNode answer) {
        answers.put(run, answer);
      }
    } catch (HttpProblem why) {
      answers.put(run, failed(run, why));
    } catch (IOException e) {
      answers.put(run, failed(run, new HttpProblem(503, e.getMessage())));
    }
  }

  private static ObjectNode stored(UploadCall.Stored run) {
    return run.json().put("status", run.status()).put("sha256", run.sha256());
  }

  /** Once a call has very many problems, each further run shows only its first. */
  private ObjectNode failed(String run, HttpProblem why) {
    ObjectNode problem = why.json().deepCopy();
    ObjectNode answer =
        HttpJson.MAPPER
            .createObjectNode()
            .put("run", problem.path("run").asText(run))
            .put("status", why.status());
    if (problem.remove("rejected") instanceof ArrayNode all) {
      boolean fits = problems.addAndGet(all.size()) <= MOST_PROBLEMS_A_CALL;
      answer.set("rejected", fits ? all : all.arrayNode().add(all.get(0)));
    }
    return answer.set("problem", problem);
  }
}
