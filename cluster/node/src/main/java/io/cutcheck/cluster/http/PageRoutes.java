package io.cutcheck.cluster.http;

import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.lookup.CheckByName;
import io.cutcheck.cluster.catalog.queue.AskQuery;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.services.NodeServices;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Question;
import io.cutcheck.query.SelectRequest;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import io.cutcheck.query.SuiteReader;
import io.cutcheck.query.Verdict;
import io.cutcheck.view.PageAssets;
import io.cutcheck.view.diagram.DiagramRequest;
import io.cutcheck.view.diagram.DiagramWindow;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The web page, and the calls with which it looks into one run. */
public record PageRoutes(ResourceLookup lookup, NodeServices services) {
  /** Of the suite that lends {@code select} its names: see {@link SuiteReader#parts}. */
  private static final long MOST_PARTS = 10_000;

  private static final long BYTES_A_PART = 150;

  /** All calls share one copy of each file, so a client that does not read holds none. */
  private static final Map<String, PageFile> FILES = new ConcurrentHashMap<>();

  private record PageFile(String mediaType, byte[] plain, byte[] gzipped) {
    static PageFile read(String name) {
      PageAssets.Asset file =
          PageAssets.file(name).orElseThrow(() -> HttpProblem.notFound("such file"));
      try {
        return new PageFile(file.mediaType(), file.bytes(), file.gzipped());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  public void addTo(Routes routes) {
    // The files are the same for everybody. All that they show is fetched with a token.
    routes.open("/", call -> file(call, "index.html"));
    routes.open("/page/{file}", call -> file(call, call.name("file")));
    routes.get("/v1/runs/{run}/checks/{suite}/diagram", call -> diagram(call, lookup.check(call)));
    routes.get("/v1/runs/{run}/queries/{query}/diagram", call -> diagram(call, lookup.query(call)));
    routes.get(
        "/v1/runs/{run}/checks/{suite}/diagnosis", call -> diagnosis(call, lookup.check(call)));
    routes.get(
        "/v1/runs/{run}/queries/{query}/diagnosis", call -> diagnosis(call, lookup.query(call)));
    routes.get(
        "/v1/runs/{run}/vocabulary",
        call ->
            call.replyAboutOwnRuns(
                200, services.views().vocabulary(lookup.run(call), call::clientHasGone)));
    routes.readWithBody("/v1/runs/{run}/plans", this::plan);
    routes.readWithBody("/v1/runs/{run}/rows", this::select);
  }

  private static void file(HttpCall call, String name) throws IOException {
    PageFile file = FILES.computeIfAbsent(name, PageFile::read);
    boolean gzip = call.requestHeader("Accept-Encoding").orElse("").contains("gzip");
    if (gzip) {
      call.header("Content-Encoding", "gzip");
    }
    call.header("Vary", "Accept-Encoding")
        .header("Content-Security-Policy", PageAssets.POLICY)
        .header("Referrer-Policy", "no-referrer")
        .header("Cache-Control", "no-cache")
        .reply(200, file.mediaType(), gzip ? file.gzipped() : file.plain());
  }

  private void diagram(HttpCall call, CheckByName.Found found)
      throws IOException, InterruptedException {
    DiagramRequest request = request(call);
    RunRow run = ResourceLookup.withLogs(found.run());
    try (var _ = hold(call, found.check())) {
      AnsweredQuestion asked = answeredQuestion(call, found);
      call.replyAboutOwnRuns(
          200,
          services
              .views()
              .window(
                  run,
                  asked.question(),
                  asked.verdict(),
                  call.flag("miss"),
                  request,
                  call::clientHasGone));
    } catch (IllegalArgumentException e) {
      throw new HttpProblem(400, e.getMessage());
    }
  }

  private void diagnosis(HttpCall call, CheckByName.Found found)
      throws IOException, InterruptedException {
    boolean withMargin = call.flag("margin");
    RunRow run = ResourceLookup.withLogs(found.run());
    try (var _ = hold(call, found.check())) {
      AnsweredQuestion asked = answeredQuestion(call, found);
      call.replyAboutOwnRuns(
          200,
          services
              .views()
              .diagnosis(run, asked.question(), asked.verdict(), withMargin, call::clientHasGone));
    }
  }

  /** Of a suite's check, these calls keep one verdict, and share the questions. */
  private static Closeable hold(HttpCall call, CheckRow check) throws IOException {
    return call.hold(check.id().isAdHoc() ? ResourceLookup.heldBytes(check) : 0);
  }

  private record AnsweredQuestion(Question question, Verdict verdict) {}

  /** The query that the call names, or else the check's first. */
  private AnsweredQuestion answeredQuestion(HttpCall call, CheckByName.Found found)
      throws IOException, InterruptedException {
    CheckId id = found.check().id();
    List<Question> questions = lookup.questions().of(found.check()).questions();
    List<String> names = questions.stream().map(Question::name).toList();
    int index = names.indexOf(call.parameter("name").orElse(names.getFirst()));
    if (index < 0) {
      throw HttpProblem.notFound("query of that name in " + id.name());
    }
    Verdict verdict =
        services
            .reports()
            .await(found, Duration.ZERO)
            .orElseThrow(() -> ResourceLookup.noRun(id.run()))
            .verdicts()
            .get(index);
    return new AnsweredQuestion(questions.get(index), verdict);
  }

  private static DiagramRequest request(HttpCall call) {
    String at = call.parameter("at").orElse(null);
    if (at != null && !at.matches("-?[0-9]{1,9}")) {
      throw new HttpProblem(400, "at must be a column's number");
    }
    long columns = call.number("columns", DiagramRequest.OPENING.columns());
    return new DiagramRequest(
        call.parameter("lanes").map(names -> List.of(names.split(","))).orElse(List.of()),
        at == null ? null : Integer.valueOf(at),
        (int) Math.min(columns, DiagramWindow.MOST_COLUMNS),
        call.flag("all"),
        call.parameter("follow").orElse(""),
        call.parameter("messages").orElse(""),
        call.parameter("variables")
            .map(names -> List.of(names.split(",(?![^\\[]*])")))
            .orElse(List.of()),
        call.parameter("event").orElse(""));
  }

  private void select(HttpCall call) throws IOException, InterruptedException {
    SelectRequest request = call.json(SelectRequest.class, 4 * AskQuery.MAX_QUESTION_BYTES);
    if (request == null || request.select() == null) {
      throw new HttpProblem(400, "the body must be like {\"select\": \"name(p) for p in procs\"}");
    }
    RunRow run = lookup.run(call);
    try (var _ =
        call.hold(
            AdHocQuestion.treeBytes(request.select() + request.suite())
                + BYTES_A_PART * MOST_PARTS)) {
      Question question = request.question(MOST_PARTS);
      lookup.withinLimit(new Suite(List.of(question)));
      call.replyAboutOwnRuns(200, services.views().select(run, question, call::clientHasGone));
    } catch (QueryError e) {
      throw HttpProblem.pointingAt(e);
    } catch (SuiteError e) {
      throw new HttpProblem(422, e.getMessage());
    }
  }

  private void plan(HttpCall call) throws IOException, InterruptedException {
    Question question = AdHocQuestion.read(call, lookup).question();
    try (var _ = call.hold(AdHocQuestion.treeBytes(question.query().text()))) {
      call.replyAboutOwnRuns(
          200, services.views().plan(lookup.run(call), question, call::clientHasGone));
    } catch (QueryError e) {
      throw HttpProblem.pointingAt(e);
    }
  }
}
