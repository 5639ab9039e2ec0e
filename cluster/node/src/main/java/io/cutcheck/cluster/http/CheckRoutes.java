package io.cutcheck.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import io.cutcheck.check.CheckOptions;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.jobs.JobCanceller;
import io.cutcheck.cluster.jobs.JobSubmitter;
import io.cutcheck.cluster.reports.ReportReader;
import io.cutcheck.cluster.security.Role;
import io.cutcheck.query.Json;
import io.cutcheck.query.Queries;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/** A run's checks against suites, and its ad-hoc queries. */
public record CheckRoutes(
    ResourceLookup lookup, JobSubmitter submitter, JobCanceller canceller, ReportReader reports) {
  private static final TomlMapper TOML = new TomlMapper();

  public void addTo(Routes routes) {
    routes.put("/v1/runs/{run}/checks/{suite}", this::check);
    routes.get("/v1/runs/{run}/checks/{suite}", this::report);
    routes.delete(
        "/v1/runs/{run}/checks/{suite}",
        call -> cancel(call, new CheckId(call.name("run"), call.name("suite"))));
    // Asking and cancelling change nothing that anyone has stored, so a read-only token may.
    routes.add("POST", "/v1/runs/{run}/queries", Role.READ, this::ask);
    routes.get("/v1/runs/{run}/queries/{query}", this::verdict);
    routes.add(
        "DELETE",
        "/v1/runs/{run}/queries/{query}",
        Role.READ,
        call -> cancel(call, CheckId.adHoc(call.name("run"), call.name("query"))));
  }

  private void check(HttpCall call) throws IOException {
    String suite = call.name("suite");
    String run = lookup.run(call).name();
    lookup.suiteToCheck(suite);
    if (submitter.check(List.of(run), suite) == 0) {
      throw HttpProblem.notFound("run " + run);
    }
    String location = "/v1/runs/" + run + "/checks/" + suite;
    call.header("Location", location).reply(202, Map.of("run", run, "report", location));
  }

  private void cancel(HttpCall call, CheckId id) throws IOException {
    lookup.run(call);
    if (canceller.cancel(List.of(id)) == 0) {
      throw HttpProblem.notFound("such check of " + id.run());
    }
    call.replyEmpty();
  }

  private void report(HttpCall call) throws IOException, InterruptedException {
    var id = new CheckId(call.name("run"), call.name("suite"));
    Duration wait = call.waitTime();
    lookup.run(call);
    send(call, await(call, id, wait, "check of " + id.run() + " against " + id.name()));
  }

  private void ask(HttpCall call) throws IOException, InterruptedException {
    Duration wait = call.waitTime();
    String question =
        question(lookup, call.json(JsonNode.class, 4 * JobSubmitter.MAX_QUESTION_BYTES));
    String run = lookup.run(call).name();
    CheckId id = submitter.ask(run, question).orElseThrow(() -> HttpProblem.notFound("run " + run));
    call.header("Location", "/v1/runs/" + run + "/queries/" + id.key());
    send(call, await(call, id, wait, "run " + run).verdicts().getFirst());
  }

  private void verdict(HttpCall call) throws IOException, InterruptedException {
    CheckId id = CheckId.adHoc(call.name("run"), call.name("query"));
    Duration wait = call.waitTime();
    lookup.run(call);
    send(call, await(call, id, wait, "such query").verdicts().getFirst());
  }

  private Report await(HttpCall call, CheckId id, Duration wait, String what)
      throws IOException, InterruptedException {
    Optional<Report> report =
        call.flag("proofs")
            ? reports.awaitWithProofs(id, wait, call::clientHasGone)
            : reports.await(id, wait);
    return report.orElseThrow(() -> HttpProblem.notFound(what));
  }

  private static void send(HttpCall call, Json answer) throws IOException {
    if (call.flag("proofs")) {
      call.stream(answer);
    } else {
      call.reply(200, answer);
    }
  }

  /** The body has the keys of a suite's table, and is kept as a suite of that one table. */
  static String question(ResourceLookup lookup, JsonNode body) throws IOException {
    if (!(body instanceof ObjectNode keys) || !keys.path("query").isTextual()) {
      throw new HttpProblem(400, "the body must be like {\"query\": \"possibly ...\"}");
    }
    try {
      Queries.parse(keys.get("query").asText());
      var sorted = new TreeMap<String, JsonNode>();
      keys.forEachEntry(sorted::put);
      sorted.values().removeIf(JsonNode::isNull);
      String suite = TOML.writeValueAsString(Map.of("query", sorted));
      if (suite.getBytes(UTF_8).length > JobSubmitter.MAX_QUESTION_BYTES) {
        throw new HttpProblem(
            413, "an ad-hoc query may have " + JobSubmitter.MAX_QUESTION_BYTES + " bytes");
      }
      return withoutDefaults(sorted, lookup.withinLimit(Suite.parse(suite)).questions().getFirst());
    } catch (QueryError e) {
      throw pointingAt(e);
    } catch (SuiteError e) {
      throw new HttpProblem(422, e.getMessage());
    }
  }

  /** The text names the question, so it must be the same however the body put it. */
  private static String withoutDefaults(Map<String, JsonNode> keys, Question asked)
      throws IOException {
    var table = new TreeMap<String, Object>(keys);
    if (asked.expect() == Question.of(asked.name(), asked.query()).expect()) {
      table.remove("expect");
    }
    if (asked.budget().equals(OptionalLong.of(CheckOptions.DEFAULT_BUDGET))) {
      table.remove("budget");
    }
    table.remove("unset");
    if (!asked.unset().isEmpty()) {
      var unset = new TreeMap<String, JsonNode>();
      keys.get("unset").forEachEntry(unset::put);
      table.put("unset", unset);
    }
    return TOML.writeValueAsString(Map.of("query", table));
  }

  static HttpProblem pointingAt(QueryError e) {
    return new HttpProblem(422, e.getMessage())
        .with(
            "error",
            Map.of("message", e.getMessage(), "position", e.span().start(), "end", e.span().end()));
  }
}
