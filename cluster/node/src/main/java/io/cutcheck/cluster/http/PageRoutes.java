package io.cutcheck.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.reports.NamedSuite;
import io.cutcheck.cluster.security.Role;
import io.cutcheck.cluster.services.NodeServices;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Question;
import io.cutcheck.query.Verdict;
import io.cutcheck.view.PageAssets;
import io.cutcheck.view.diagram.DiagramWindow;
import io.cutcheck.view.digest.BatchDigest;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;

/** The web page, and the calls that exist for people rather than for tools. */
public record PageRoutes(ResourceLookup lookup, NodeServices jobs, URI self) {
  private static final int USUAL_NAMES = 10;
  private static final int MOST_NAMES = 500;
  private static final Duration LONGEST_GROUPING = Duration.ofSeconds(15);

  public void addTo(Routes routes) {
    // The files are the same for everybody. All that they show is fetched with a token.
    routes.open("/", call -> file(call, "index.html"));
    routes.open("/page/{file}", call -> file(call, call.name("file")));
    routes.get("/v1/runs/{run}/checks/{suite}/diagram", call -> diagram(call, lookup.check(call)));
    routes.get(
        "/v1/runs/{run}/queries/{query}/diagram",
        call -> diagram(call, CheckId.adHoc(call.name("run"), call.name("query"))));
    routes.get(
        "/v1/runs/{run}/checks/{suite}/diagnosis", call -> diagnosis(call, lookup.check(call)));
    routes.get(
        "/v1/runs/{run}/queries/{query}/diagnosis",
        call -> diagnosis(call, CheckId.adHoc(call.name("run"), call.name("query"))));
    routes.add("POST", "/v1/runs/{run}/plans", Role.READ, this::plan);
    routes.get("/v1/batches/{batch}/checks/{suite}/digest", call -> call.reply(200, digest(call)));
    routes.get("/v1/batches/{batch}/checks/{suite}/digest.md", this::markdown);
  }

  private static void file(HttpCall call, String name) throws IOException {
    PageAssets.Asset file = PageAssets.file(name).orElseThrow(() -> HttpProblem.notFound("such file"));
    call.header("Content-Security-Policy", PageAssets.POLICY)
        .header("Referrer-Policy", "no-referrer")
        .header("Cache-Control", "no-cache")
        .reply(200, file.mediaType(), file.bytes());
  }

  private void diagram(HttpCall call, CheckId id) throws IOException, InterruptedException {
    DiagramWindow.Request request = request(call);
    RunEntry run = lookup.run(call);
    AnsweredQuestion asked = answeredQuestion(call, id);
    try {
      call.reply(
          200,
          jobs.views()
              .window(run, asked.question(), asked.verdict(), request, call::clientHasGone));
    } catch (IllegalArgumentException lanes) {
      throw new HttpProblem(400, lanes.getMessage());
    }
  }

  private void diagnosis(HttpCall call, CheckId id) throws IOException, InterruptedException {
    boolean withMargin = call.flag("margin");
    RunEntry run = lookup.run(call);
    AnsweredQuestion asked = answeredQuestion(call, id);
    call.reply(
        200,
        jobs.views()
            .diagnosis(
                run, asked.question(), asked.verdict().status(), withMargin, call::clientHasGone));
  }

  private record AnsweredQuestion(Question question, Verdict verdict) {}

  /** The query that the call names, or else the check's first. */
  private AnsweredQuestion answeredQuestion(HttpCall call, CheckId id)
      throws IOException, InterruptedException {
    HttpProblem missing = HttpProblem.notFound("such check of " + id.run());
    CheckEntry check = lookup.catalog().checks().read(id).orElseThrow(() -> missing);
    List<Question> questions = lookup.questions().of(check).questions();
    List<String> names = questions.stream().map(Question::name).toList();
    int index = names.indexOf(call.parameter("name").orElse(names.getFirst()));
    if (index < 0) {
      throw HttpProblem.notFound("query of that name in " + id.name());
    }
    Verdict verdict =
        jobs.reports().await(id, Duration.ZERO).orElseThrow(() -> missing).verdicts().get(index);
    return new AnsweredQuestion(questions.get(index), verdict);
  }

  private static DiagramWindow.Request request(HttpCall call) {
    String at = call.parameter("at").orElse(null);
    if (at != null && !at.matches("-?[0-9]{1,9}")) {
      throw new HttpProblem(400, "at must be a column's number");
    }
    long columns = call.number("columns", DiagramWindow.Request.OPENING.columns());
    return new DiagramWindow.Request(
        call.parameter("lanes").map(names -> List.of(names.split(","))).orElse(List.of()),
        at == null ? null : Integer.valueOf(at),
        (int) Math.min(columns, DiagramWindow.MOST_COLUMNS));
  }

  private void plan(HttpCall call) throws IOException, InterruptedException {
    Question question = AdHocQuestion.read(call, lookup).question();
    try {
      call.reply(200, jobs.views().plan(lookup.run(call), question, call::clientHasGone));
    } catch (QueryError e) {
      throw HttpProblem.pointingAt(e);
    }
  }

  private void markdown(HttpCall call) throws IOException, InterruptedException {
    String text = digest(call).markdown(self.toString().replaceFirst("/$", ""));
    call.reply(200, "text/markdown; charset=utf-8", text.getBytes(UTF_8));
  }

  private BatchDigest digest(HttpCall call) throws IOException, InterruptedException {
    int names = Math.min(MOST_NAMES, call.limit(USUAL_NAMES));
    boolean hurried =
        call.parameter("wait").isPresent() && call.waitTime().compareTo(LONGEST_GROUPING) < 0;
    Duration patience = hurried ? call.waitTime() : LONGEST_GROUPING;
    String batch = lookup.batch(call).name();
    NamedSuite suite = lookup.suiteOfBatch(batch, call.name("suite"));
    return call.flag("recent")
        ? jobs.recentDigests().of(batch, suite, names)
        : jobs.digests().of(batch, suite, names, patience);
  }
}
