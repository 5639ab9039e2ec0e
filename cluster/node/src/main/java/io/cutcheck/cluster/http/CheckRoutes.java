package io.cutcheck.cluster.http;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.lookup.CheckByName;
import io.cutcheck.cluster.catalog.lookup.CheckTarget;
import io.cutcheck.cluster.catalog.queue.AskCheck;
import io.cutcheck.cluster.catalog.queue.AskQuery;
import io.cutcheck.cluster.catalog.queue.CancelCheck;
import io.cutcheck.cluster.reports.ReportReader;
import io.cutcheck.cluster.security.Role;
import io.cutcheck.query.Json;
import io.cutcheck.query.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** A run's checks against suites, and its ad-hoc queries. */
public record CheckRoutes(
    Catalog catalog, ResourceLookup lookup, ReportReader reports, long querySpaceBytes) {
  /** The {@code sha256} of the run that an answer is about, since its name may pass to another. */
  static final String LOGS_HEADER = "Cutcheck-Run-Sha256";

  public void addTo(Routes routes) {
    routes.put("/v1/runs/{run}/checks/{suite}", this::check);
    routes.get("/v1/runs/{run}/checks/{suite}", this::report);
    routes.delete("/v1/runs/{run}/checks/{suite}", call -> cancel(call, call.name("suite")));
    // Asking changes nothing that anyone has stored, so a read-only token may.
    routes.add("POST", "/v1/runs/{run}/queries", Role.READ, this::ask);
    routes.get("/v1/runs/{run}/queries/{query}", this::verdict);
    routes.delete(
        "/v1/runs/{run}/queries/{query}",
        call -> cancel(call, CheckId.adHocName(call.name("query"))));
  }

  private void check(HttpCall call) throws IOException {
    String run = call.name("run");
    String suite = call.name("suite");
    CheckTarget.Target target = catalog.read(new CheckTarget(run, null, suite));
    if (target.run() == null) {
      throw ResourceLookup.noRun(run);
    }
    lookup.requireSuite(target, suite);
    CheckRow check =
        catalog
            .execute(new AskCheck(call.asSent(), run, suite))
            .orElseThrow(() -> HttpProblem.notFound("run " + run + " or suite " + suite));
    String location = "/v1/runs/" + run + "/checks/" + target.nameOf(check.id().name());
    call.header("Location", location).reply(202, Map.of("run", run, "report", location));
  }

  private void cancel(HttpCall call, String check) throws IOException {
    String run = call.name("run");
    if (catalog.execute(new CancelCheck(call.asSent(), run, check)) == 0) {
      throw HttpProblem.notFound("such check of " + run);
    }
    call.replyEmpty();
  }

  private void report(HttpCall call) throws IOException, InterruptedException {
    Duration wait = call.waitTime();
    CheckByName.Found found = lookup.check(call);
    Report report = await(call, found, wait);
    send(
        call.header(LOGS_HEADER, found.run().facts().tar().hash()),
        OlderClients.unreadableToOlderSubmit(call, report));
  }

  private void ask(HttpCall call) throws IOException, InterruptedException {
    Duration wait = call.waitTime();
    String question = AdHocQuestion.read(call, lookup).toml();
    String run = call.name("run");
    CheckId id =
        catalog
            .execute(
                new AskQuery(
                    call.asSent(), run, question, querySpaceBytes, call.caller().isReadOnly()))
            .orElseThrow(() -> ResourceLookup.noRun(run))
            .id();
    call.header("Location", "/v1/runs/" + run + "/queries/" + id.key());
    CheckByName.Found found = reports.find(id).orElseThrow(() -> ResourceLookup.noRun(run));
    send(call, await(call, found, wait).verdicts().getFirst());
  }

  private void verdict(HttpCall call) throws IOException, InterruptedException {
    Duration wait = call.waitTime();
    send(call, await(call, lookup.query(call), wait).verdicts().getFirst());
  }

  private Report await(HttpCall call, CheckByName.Found found, Duration wait)
      throws IOException, InterruptedException {
    Optional<Report> report;
    if (call.flag("proofs")) {
      ResourceLookup.withLogs(found.run());
      try (var _ = call.hold(ResourceLookup.heldBytes(found.check()))) {
        report = reports.awaitWithProofs(found, wait, call::clientHasGone);
      }
    } else {
      report = reports.await(found, wait);
    }
    if (report.isEmpty()) {
      throw lookup.gone(found.run().name(), found.run().facts().tar().hash());
    }
    return report.get();
  }

  private static void send(HttpCall call, Json answer) throws IOException {
    if (call.flag("proofs")) {
      call.stream(answer);
    } else {
      call.reply(200, answer);
    }
  }
}
