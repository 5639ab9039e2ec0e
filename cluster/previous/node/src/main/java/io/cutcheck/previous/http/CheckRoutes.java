package io.cutcheck.previous.http;

import io.cutcheck.previous.catalog.CallIntent;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.jobs.JobCanceller;
import io.cutcheck.previous.jobs.JobSubmitter;
import io.cutcheck.previous.jobs.SuiteVersion;
import io.cutcheck.previous.reports.BatchSuites;
import io.cutcheck.previous.reports.ReportReader;
import io.cutcheck.cluster.security.Role;
import io.cutcheck.query.Json;
import io.cutcheck.query.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A run's checks against suites, and its ad-hoc queries. */
public record CheckRoutes(
    ResourceLookup lookup, JobSubmitter submitter, JobCanceller canceller, ReportReader reports) {
  /** The {@code sha256} of the run that an answer is about, since its name may pass to another. */
  static final String LOGS_HEADER = "Cutcheck-Run-Sha256";

  public void addTo(Routes routes) {
    routes.put("/v1/runs/{run}/checks/{suite}", this::check);
    routes.get("/v1/runs/{run}/checks/{suite}", this::report);
    routes.delete("/v1/runs/{run}/checks/{suite}", this::cancelCheck);
    // Asking changes nothing that anyone has stored, so a read-only token may.
    routes.add("POST", "/v1/runs/{run}/queries", Role.READ, this::ask);
    routes.get("/v1/runs/{run}/queries/{query}", this::verdict);
    routes.delete("/v1/runs/{run}/queries/{query}", this::cancelQuery);
  }

  private void check(HttpCall call) throws IOException {
    String run = lookup.run(call).name();
    String suite = lookup.suiteToCheck(call.name("suite")).storedName();
    var intent = CallIntent.ask(run, SuiteVersion.bareName(suite));
    new BatchSuites(lookup.catalog()).beforeAsking(List.of(run), suite, null);
    if (call.change(intent, () -> submitter.check(List.of(run), suite)) == 0) {
      throw HttpProblem.notFound("run " + run);
    }
    String location = "/v1/runs/" + run + "/checks/" + lookup.versions().displayName(suite);
    call.header("Location", location).reply(202, Map.of("run", run, "report", location));
  }

  private void cancelCheck(HttpCall call) throws IOException {
    String run = lookup.run(call).name();
    String name = call.name("suite");
    lookup.catalog().missing().requireNotLost(run);
    cancel(call, SuiteVersion.bareName(name), lookup.checksOf(List.of(run), name));
  }

  private void cancelQuery(HttpCall call) throws IOException {
    CheckId id = lookup.query(call);
    cancel(call, CallIntent.subjectOf(id), List.of(id));
  }

  private void cancel(HttpCall call, String subject, List<CheckId> ids) throws IOException {
    var intent = CallIntent.cancel(call.name("run"), subject);
    if (call.change(intent, () -> canceller.cancel(ids)) == 0) {
      throw HttpProblem.notFound("such check of " + call.name("run"));
    }
    call.replyEmpty();
  }

  private void report(HttpCall call) throws IOException, InterruptedException {
    Duration wait = call.waitTime();
    RunEntry run = lookup.run(call);
    CheckId id = lookup.check(call, run.name());
    Report report = await(call, id, wait, "check of " + id.run() + " against " + id.name());
    lookup.requireStill(run);
    send(call.header(LOGS_HEADER, run.record().trace().hash()), report);
  }

  private void ask(HttpCall call) throws IOException, InterruptedException {
    Duration wait = call.waitTime();
    String question = AdHocQuestion.read(call, lookup).toml();
    String run = lookup.run(call).name();
    CheckId asked = JobSubmitter.idOf(run, question);
    lookup.catalog().missing().requireChecks(List.of(asked));
    var intent = CallIntent.ask(run, CallIntent.subjectOf(asked));
    CheckId id =
        call.change(intent, () -> submitter.ask(run, question))
            .orElseThrow(() -> HttpProblem.notFound("run " + run));
    call.header("Location", "/v1/runs/" + run + "/queries/" + id.key());
    send(call, await(call, id, wait, "run " + run).verdicts().getFirst());
  }

  private void verdict(HttpCall call) throws IOException, InterruptedException {
    Duration wait = call.waitTime();
    CheckId id = lookup.query(call);
    send(call, await(call, id, wait, "such query").verdicts().getFirst());
  }

  private Report await(HttpCall call, CheckId id, Duration wait, String what)
      throws IOException, InterruptedException {
    if (!call.flag("proofs")) {
      return reports.await(id, wait).orElseThrow(() -> HttpProblem.notFound(what));
    }
    try (var _ = call.hold(lookup.heldBytes(id))) {
      return reports
          .awaitWithProofs(id, wait, call::clientHasGone)
          .orElseThrow(() -> HttpProblem.notFound(what));
    }
  }

  private static void send(HttpCall call, Json answer) throws IOException {
    if (call.flag("proofs")) {
      call.stream(answer);
    } else {
      call.reply(200, answer);
    }
  }
}
