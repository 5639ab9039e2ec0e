package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import io.cutcheck.testkit.Machine;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nights that must not pass, on a real node. Each question is named after a variable, and fails in
 * the runs that set it. Each test has names of its own.
 */
class BatchGateTest {
  private static final String GATE = "--fail-on-new";

  @TempDir private static Path folder;
  private static TestCluster cluster;
  private static Api api;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.up(folder.resolve("cluster"), 1, "--max-log-bytes=20000");
    api = cluster.api(0);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aKnownFailureDoesNotExcuseARunThatWasRefused() throws IOException {
    Path suite = suite("again", "x", "y");
    assertThat(submit(suite, "again-1", run("again-a", "x"), run("again-b"), GATE).exit()).isOne();
    Path known = run("again-c", "x");
    assertThat(submit(suite, "again-2", known, run("again-d"), GATE).exit()).isZero();

    assertThat(submit(suite, "again-2", known, run("again-d", "y"), GATE).exit()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"replaced-new", "replaced-again"})
  void submitDoesNotTakeTheReportOfOtherLogsThatHaveGotTheName(String name) throws Exception {
    Path suite = suite("replaced", "x");
    byte[] passing = tar(run(name));
    Path failing = run(name, "x");
    if (name.endsWith("again")) {
      api.put("/v1/runs/" + name, tar(failing)).is(201);
    }
    var isReplaced = new AtomicBoolean();
    HttpServer proxy = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    proxy.createContext(
        "/",
        call -> {
          try (call;
              var http = HttpClient.newHttpClient()) {
            String path = call.getRequestURI().toString();
            if (path.contains("/checks/") && !isReplaced.getAndSet(true)) {
              api.send("DELETE", "/v1/runs/" + name, BodyPublishers.noBody());
              api.put("/v1/runs/" + name + "?suite=replaced", passing).is(201);
            }
            var body = BodyPublishers.ofByteArray(call.getRequestBody().readAllBytes());
            var request = HttpRequest.newBuilder(URI.create(cluster.servers() + path));
            var answer =
                http.send(
                    request.method(call.getRequestMethod(), body).build(),
                    BodyHandlers.ofByteArray());
            call.getResponseHeaders().putAll(answer.headers().map());
            call.sendResponseHeaders(answer.statusCode(), answer.body().length);
            call.getResponseBody().write(answer.body());
          } catch (Exception e) {
            throw new IOException(e);
          }
        });
    proxy.start();
    try {
      String server = "http://127.0.0.1:" + proxy.getAddress().getPort();
      Ran ran = cutcheck("submit", failing, "--suite", suite, "--wait", "--server", server);

      assertThat(ran.exit()).isEqualTo(4);
      assertThat(ran.err()).contains("other logs");
    } finally {
      proxy.stop(0);
    }
  }

  @Test
  void runsThatWereNotAskedAQuestionDoNotMakeItsFailureRare() throws Exception {
    Path suite = suite("partly", "x", "y");
    for (int night = 1; night <= 3; night++) {
      var asked = new ArrayList<Object>();
      var others = new ArrayList<Object>(List.of("--only=y"));
      for (int i = 0; i < 20; i++) {
        String name = "partly-" + night + "-" + i;
        boolean fails = night == 1 && i < 3 || night == 3 && i < 4;
        (night > 1 || fails ? asked : others).add(fails ? run(name, "x") : run(name));
      }
      submit(suite, "partly-" + night, asked.toArray());
      if (night == 1) {
        submit(suite, "partly-1", others.toArray());
      }
    }
    report("partly-1", "partly-2");
    assertThat(digest("partly-3", GATE).exit()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"reworded", "probed", "split"})
  void theRateIsOfAllRunsThatHaveDecidedTheQuestionAsItIsWorded(String how) throws Exception {
    String name = "rate-" + how;
    String text = "[params]\non = true\n[x]\nquery = 'possibly on and any(p.x for p in procs)'\n";
    Path suite = Files.writeString(folder.resolve(name + ".toml"), text);
    Path more =
        Files.writeString(
            Files.createDirectories(folder.resolve(name)).resolve(name + ".toml"),
            text + "[probe]\nquery = 'possibly any(p.x and p.w for p in procs)'\n");
    for (int night = 1; night <= 3; night++) {
      String batch = name + "-" + night;
      var failing = new ArrayList<Object>();
      var passing = new ArrayList<Object>();
      for (int i = 0; i < 24; i++) {
        boolean fails = night != 2 && i < 3;
        (fails ? failing : passing).add(fails ? run(batch + "-" + i, "x") : run(batch + "-" + i));
      }
      if (night != 2) {
        submit(suite, batch, failing.toArray());
      }
      if (night == 1 && "reworded".equals(how)) {
        passing.add("--param=on=false");
      }
      submit(night == 1 && "split".equals(how) ? more : suite, batch, passing.toArray());
      if (night == 1 && "probed".equals(how)) {
        submit(more, batch, failing.toArray());
      }
    }
    report(name + "-1", name + "-2");
    assertThat(digest(name + "-3", GATE).exit()).isEqualTo("reworded".equals(how) ? 1 : 0);
  }

  @Test
  void anIssueWhoseQuestionWasNotAskedIsNotGone() throws Exception {
    Path suite = suite("skipped", "x", "y");
    submit(suite, "skipped-1", run("skipped-a", "x"));
    submit(suite, "skipped-2", run("skipped-b", "x"), "--only=y");

    assertThat(api.get("/v1/suites/skipped/issues").json().at("/issues/0/state").asText())
        .isEqualTo("ongoing");
  }

  @Test
  void theSavedPageOfABatchOfOneRunShowsWhatItHasNotReached() throws Exception {
    String text = "[x]\nquery = 'possibly any(p.x for p in procs)'\nexpect = 'sometimes'\n";
    Path suite = Files.writeString(folder.resolve("lonely.toml"), text);
    submit(suite, "lonely", run("lonely-a"));
    Path page = folder.resolve("lonely.html");

    assertThat(submit(suite, "lonely", "--html", page).exit()).isOne();
    assertThat(page).content().contains("\"unreached\":true");
  }

  @Test
  void noListShowsHalfOfABatchThatIsBeingDeleted() throws Exception {
    int runs = 80;
    var all = new ArrayList<Object>();
    for (int i = 0; i < runs; i++) {
      all.add(run("halved-" + i, "x"));
    }
    submit(suite("halved", "x"), "halved", all.toArray());
    var deletion =
        new FutureTask<>(
            () -> api.send("DELETE", "/v1/batches/halved", BodyPublishers.noBody()).is(200));
    Thread.ofPlatform().start(deletion);
    var counts = new TreeSet<Integer>();
    Map<String, String> places =
        Map.of(
            "/v1/runs?batch=halved", "/count",
            "/v1/batches?prefix=halved", "/batches/0/runs",
            "/v1/suites/halved/issues", "/issues/0/runs");
    while (!deletion.isDone()) {
      for (var place : places.entrySet()) {
        counts.add(api.get(place.getKey()).json().at(place.getValue()).asInt());
      }
    }
    deletion.get();
    assertThat(counts).isSubsetOf(0, runs);
  }

  @Test
  void aBatchWithRejectedRunsNeverPasses() throws Exception {
    Path suite = suite("gate", "x");
    submit(suite, "gate-1", run("gate-a", "x"), GATE);
    Path broken = run("gate-b");
    Files.writeString(broken.resolve("a.jsonl"), "{\"recv\":[\"never-sent\"]}\n");
    submit(suite, "gate-2", broken);

    Ran nothing = submit(suite, "gate-2");
    assertThat(nothing.exit()).isEqualTo(2);
    assertThat(nothing.out()).contains("gate-b", "unmatched_receive");
    assertThat(digest("gate-2", "--suite=gate", "--line=main").out())
        .contains("1 ongoing")
        .doesNotContain("No trouble");

    Path good = run("gate-c");
    Path junit = folder.resolve("gate.xml");
    assertThat(submit(suite, "gate-2", good).exit()).isZero();
    assertThat(submit(suite, "gate-2").exit()).isEqualTo(2);
    assertThat(submit(suite, "gate-2", good, GATE, "--junit", junit).exit()).isEqualTo(2);
    assertThat(junit).content().contains("<error");

    assertThat(submit(suite, "gate-2", run("gate-b"), GATE).exit()).as("mended").isZero();
  }

  @Test
  void norDoesOneWithARunThatWasTooLargeToBeRead() throws Exception {
    Path suite = suite("large", "x");
    submit(suite, "large-1", run("large-a"));
    byte[] tar = new byte[20_001];
    api.put("/v1/runs/large-b?batch=large-1", tar).is(422);
    var streamed = BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(tar));
    api.send("PUT", "/v1/runs/large-c?batch=large-1", streamed).is(422);

    Ran gate = submit(suite, "large-1");

    assertThat(gate.exit()).isEqualTo(2);
    assertThat(gate.out()).contains("large-b", "large-c", "too_large");
  }

  @Test
  void norDoesOneThatLacksLogsWhoseNameWasTaken() throws Exception {
    Path suite = suite("taken", "x");
    assertThat(submit(suite, "taken-1", run("taken-a")).exit()).isZero();
    Path other = run("second/taken-a", "x");
    assertThat(submit(suite, "taken-1", other).exit()).isEqualTo(2);
    assertThat(submit(suite, "taken-1", run("taken-a")).exit()).isZero();

    Ran gate = submit(suite, "taken-1");
    assertThat(gate.exit()).isEqualTo(2);
    assertThat(gate.err()).contains("the name taken-a has other logs");
    assertThat(digest("taken-1", GATE).exit()).isEqualTo(2);

    submit(suite, "taken-1", Files.move(other, folder.resolve("taken-b")));
    assertThat(submit(suite, "taken-1").err()).as("mended").doesNotContain("other logs");
  }

  @Test
  void norIfAnotherBatchHasThatName() throws Exception {
    Path suite = suite("elsewhere", "x");
    submit(suite, "elsewhere-1", run("elsewhere-a"));
    submit(suite, "elsewhere-2", run("elsewhere-b"));
    var tar = new ByteArrayOutputStream();
    Traces.writeTar(RunSource.of(run("elsewhere-a", "y")), tar);

    api.put("/v1/runs/elsewhere-a?batch=elsewhere-2", tar.toByteArray()).is(409);
    assertThat(submit(suite, "elsewhere-2").exit()).isEqualTo(2);

    api.put("/v1/runs/elsewhere-c?batch=elsewhere-2", tar.toByteArray()).is(201);
    assertThat(submit(suite, "elsewhere-2").exit()).isZero();
  }

  @Test
  void norIfOneOfItsRunsWasRejectedWhenItCameAgain() throws Exception {
    Path suite = suite("twice", "x");
    Path run = run("twice-a");
    assertThat(submit(suite, "twice-1", run).exit()).isZero();
    Path manifest = run.resolve("manifest.json");
    Files.writeString(manifest, "{\"processes\":{\"a\":1,\"lost\":4}}");
    assertThat(submit(suite, "twice-1", run).exit()).isEqualTo(2);

    Ran gate = submit(suite, "twice-1");
    assertThat(gate.exit()).isEqualTo(2);
    assertThat(gate.out()).contains("twice-a", "truncated");

    Files.writeString(manifest, "{\"processes\":{\"a\":1}}");
    assertThat(submit(suite, "twice-1", run, GATE).exit()).as("mended").isZero();
  }

  @Test
  void aSuiteThatOneRunOfManyWasAskedIsInTheDigestAndHasIssues() throws Exception {
    var runs = new ArrayList<Object>();
    for (int seed = 100; seed < 200; seed++) {
      runs.add(run("many-" + seed, "y", "z"));
    }
    Ran many = submit(suite("many", "x"), "many-1", runs.toArray());
    assertThat(many.exit()).as(many.err()).isZero();
    submit(suite("few", "y"), "many-1", runs.get(1));
    api.put("/v1/suites/single", Files.readString(suite("single", "z"))).is(201);
    api.put("/v1/runs/many-103?batch=many-1&suite=single", packed((Path) runs.get(3))).is(200);
    api.get("/v1/runs/many-103/checks/single?wait=60").is(200);

    assertThat(suitesOf("many-1")).containsExactly("many", "few", "single");
    assertThat(digest("many-1", GATE).exit()).isOne();
    assertThat(failing("few")).containsExactly("y");
    assertThat(failing("single")).containsExactly("z");
  }

  @Test
  void theLimitOnOneRunsBytesDoesNotRefuseRunsThatAreSentTogether() throws Exception {
    var words = new ArrayList<Object>(List.of("--parallel=1", GATE));
    for (int seed = 0; seed < 30; seed++) {
      words.add(run("grouped-" + seed));
    }

    Ran ran = submit(suite("grouped", "x"), "grouped", words.toArray());

    assertThat(ran.exit()).as(ran.err()).isZero();
  }

  @Test
  void aRunThatTwoNightsShareDoesNotMakeTonightsFailureOld() throws Exception {
    Path shared = run("shared-a", "y");
    submit(suite("shared", "x"), "shared-1", shared, run("shared-b", "x"), GATE);

    Ran tonight = submit(suite("shared", "x", "y"), "shared-2", shared, run("shared-c", "x"), GATE);

    assertThat(tonight.exit()).isOne();
    assertThat(tonight.err()).contains(": y,").doesNotContain(": x,");
    assertThat(failing("shared")).containsExactlyInAnyOrder("x", "y");
    assertThat(suitesOf("shared-1")).containsExactly("shared");
    assertThat(suitesOf("shared-2")).singleElement().asString().contains("@draft-");
  }

  @Test
  void norIfTheEarlierNightHasNoRecordOfWhatItWasAsked() throws Exception {
    api.put("/v1/suites/bare", Files.readString(suite("bare", "x"))).is(201);
    Path shared = run("bare-a", "y");
    submit(suite("other", "z"), "bare-1", shared);
    api.put("/v1/runs/bare-a/checks/bare", "").is(202);
    api.get("/v1/runs/bare-a/checks/bare?wait=60").is(200);
    report("bare-1");

    assertThat(submit(suite("bare", "x", "y"), "bare-2", shared, GATE).exit()).isOne();
    assertThat(suitesOf("bare-1")).as("only what it has asked for itself").containsExactly("other");
  }

  @Test
  void norIfTheEarlierNightAskedTheSuiteOfItsOtherRunsOnly() throws Exception {
    Path shared = run("part-a", "y");
    Path suite = suite("part", "y");
    submit(suite("rest", "z"), "part-1", shared);
    submit(suite, "part-1", run("part-b"), GATE);

    assertThat(submit(suite, "part-2", shared, GATE).exit()).isOne();
  }

  @Test
  void norIfTonightIsDeletedAndSentAgain() throws Exception {
    Path shared = run("resent-a", "y");
    Path suite = suite("resent", "y");
    submit(suite("former", "z"), "resent-1", shared);
    assertThat(submit(suite, "resent-2", shared).exit()).isOne();
    api.persist("DELETE", "/v1/batches/resent-2", new byte[0]).is(200);
    report("resent-1");

    assertThat(submit(suite, "resent-2", shared, GATE).exit()).isOne();
  }

  @Test
  void norIfItsRunIsAddedToAnOlderBatch() throws Exception {
    for (String name : List.of("unasked", "asked")) {
      Path suite = suite(name, "y");
      if (name.equals("asked")) {
        submit(suite, name + "-1", run(name + "-a"));
      } else {
        api.put("/v1/runs/unasked-a?batch=unasked-1", packed(run("unasked-a"))).is(201);
      }
      Path failing = run(name + "-b", "y");
      assertThat(submit(suite, name + "-2", failing, GATE).exit()).isOne();

      api.put("/v1/runs/%s-b?batch=%1$s-1".formatted(name), packed(failing)).is(200);

      assertThat(submit(suite, name + "-2", failing, GATE).exit()).as(name).isOne();
    }
  }

  @Test
  void norIfItIsAskedOnlyOnceItHasJoinedTheOlderBatch() throws Exception {
    for (String name : List.of("bound-before", "bound-after", "asked-alone")) {
      Path suite = suite(name, "y");
      Path sound = run(name + "-a");
      if (name.equals("bound-before")) {
        submit(suite, name + "-1", sound);
      } else {
        api.put("/v1/runs/%s-a?batch=%1$s-1".formatted(name), packed(sound)).is(201);
      }
      Path failing = run(name + "-b", "y");
      api.put("/v1/runs/%s-b?batch=%1$s-2".formatted(name), packed(failing)).is(201);
      api.put("/v1/runs/%s-b?batch=%1$s-1".formatted(name), packed(failing)).is(200);
      if (!name.equals("bound-before")) {
        api.put("/v1/suites/" + name, Files.readString(suite)).is(201);
        api.put("/v1/runs/%s-a?batch=%1$s-1&suite=%1$s".formatted(name), packed(sound)).is(200);
      }
      if (name.equals("asked-alone")) {
        api.put("/v1/runs/%s-b/checks/%1$s".formatted(name), "").is(202);
        api.get("/v1/runs/%s-b/checks/%1$s?wait=60".formatted(name)).is(200);
      }
      report(name + "-1");

      assertThat(submit(suite, name + "-2", failing, GATE).exit()).as(name).isOne();
    }
  }

  @Test
  void aCleanNightCountsThoughTheBatchThatCheckedItsRunsIsDeleted() throws Exception {
    var nights = new Nights("staged");
    for (int i = 0; i < 10; i++) {
      nights.ask("fail" + i, "mon");
    }
    for (int i = 0; i < 10; i++) {
      nights.ask("pass" + i, "staging").add("pass" + i, "tue");
    }
    for (int i = 10; i < 20; i++) {
      nights.ask("fail" + i, "wed");
    }
    nights.delete("staging");
    api.put("/v1/batches/staged-tue/checks/staged", "").is(202);
    report("staged-mon", "staged-tue");
    assertThat(nights.gate("wed")).isOne();
  }

  @Test
  void andItsFailuresStayListed() throws Exception {
    new Nights("listed").ask("fail", "staging").ask("fail", "tue").delete("staging");
    assertThat(failing("listed")).containsExactly("y");

    var nights = new Nights("second").ask("pass", "tue").ask("fail", "later");
    nights.add("fail", "tue").ask("fail", "tue");
    assertThat(failing("second")).containsExactly("y");
    nights.delete("later");
    assertThat(failing("second")).containsExactly("y");
  }

  @Test
  void anotherRunsUploadDoesNotGiveAnOlderBatchTonightsFailure() throws Exception {
    var shared = new Nights("late").add("fail", "mon").ask("fail", "tue");
    var joined = new Nights("later").add("pass", "mon").ask("fail", "tue").add("fail", "mon");
    for (Nights nights : List.of(shared, joined)) {
      nights.ask("pass2", "mon").gate("mon");
      assertThat(nights.gate("tue")).as(nights.name()).isOne();
      assertThat(nights.ask("pass3", "mon").gate("tue")).as(nights.name()).isOne();
    }
  }

  @Test
  void norDoesDeletingTonightOnceItsRunHasJoinedThatBatch() throws Exception {
    var bound = new Nights("rebound").ask("pass", "old").ask("fail", "tue").add("fail", "old");
    var unbound = new Nights("unbound").add("pass", "old").add("fail", "tue").add("fail", "old");
    for (Nights nights : List.of(bound, unbound.ask("fail", "tue"))) {
      nights.delete("tue").gate("old");
      assertThat(nights.ask("fail", "tue").gate("tue")).as(nights.name()).isOne();
    }
  }

  @Test
  void aRunThatEveryNightAsksIsOngoingWhileNightsOverlapAndAreDeleted() throws Exception {
    var nights = new Nights("seed").ask("fail", "1").ask("pass", "2");
    assertThat(nights.gate("1")).isOne();
    assertThat(nights.ask("fail", "3").ask("fail", "2").gate("3")).isZero();
    for (int night = 4; night < 7; night++) {
      // As with a second suite, the run joins before the night binds this one.
      nights.delete(String.valueOf(night - 3)).add("fail", String.valueOf(night));
      assertThat(nights.ask("fail", String.valueOf(night)).gate(String.valueOf(night))).isZero();
    }
    assertThat(api.get("/v1/suites/seed/issues").json().findValuesAsText("state"))
        .containsExactly("ongoing");
  }

  /** Batches with a suite of their own, which the runs named "fail…" fail. */
  private record Nights(String name) {
    Nights {
      assertThatCode(
              () -> api.put("/v1/suites/" + name, Files.readString(suite(name, "y"))).is(201))
          .doesNotThrowAnyException();
    }

    Nights add(String run, String batch) throws Exception {
      return upload(run, batch, "");
    }

    Nights ask(String run, String batch) throws Exception {
      upload(run, batch, "&suite=" + name);
      api.get("/v1/runs/%s-%s/checks/%1$s?wait=60".formatted(name, run)).is(200);
      return this;
    }

    private Nights upload(String run, String batch, String more) throws Exception {
      Path logs = run(name + "-" + run, run.startsWith("fail") ? "y" : "w");
      String target = "/v1/runs/%s-%s?batch=%1$s-%s%s".formatted(name, run, batch, more);
      assertThat(api.put(target, packed(logs)).status()).isIn(200, 201);
      return this;
    }

    Nights delete(String batch) throws Exception {
      api.persist("DELETE", "/v1/batches/" + name + "-" + batch, new byte[0]).is(200);
      return this;
    }

    int gate(String batch) {
      return digest(name + "-" + batch, "--suite=" + name, GATE).exit();
    }
  }

  private static byte[] packed(Path run) throws Exception {
    var tar = new ByteArrayOutputStream();
    Traces.writeTar(RunSource.of(run), tar);
    return tar.toByteArray();
  }

  @Test
  void aNightThatIsDividedBetweenTwoVersionsHasTheIssuesOfBoth() throws Exception {
    submit(suite("divided", "x"), "divided-1", run("divided-a", "x"));
    submit(suite("divided", "x", "y"), "divided-1", run("divided-b", "y"));

    assertThat(failing("divided")).containsExactlyInAnyOrder("x", "y");
  }

  @Test
  void theSameLogsAreJudgedAnewWithWhatLiesBesideThem() throws IOException {
    Path suite = suite("beside", "x");
    Path run = run("beside-a");
    Files.writeString(run.resolve("a.jsonl"), "{\"set\":{\"x\":false}}\n");
    Path manifest = Files.writeString(run.resolve("manifest.json"), "{\"processes\":{\"a\":1}}");
    assertThat(submit(suite, "beside-1", run, "--strict").exit()).isZero();

    for (String wrong : List.of("{\"a\":1,\"lost\":4}", "{\"a\":2}")) {
      Files.writeString(manifest, "{\"processes\":" + wrong + "}");
      assertThat(submit(suite, "beside-1", run).out()).contains("truncated");
    }

    Files.writeString(manifest, "{\"processes\":{\"a\":1},\"tags\":{\"try\":2}}");
    assertThat(submit(suite, "beside-1", run, "--strict").exit()).isZero();
    Path ignored = Files.createFile(run.resolve("c.jsonl.tmp"));
    assertThat(submit(suite, "beside-1", run, "--strict").exit()).isEqualTo(2);
    Files.delete(ignored);
    Files.delete(manifest);
    assertThat(submit(suite, "beside-1", run, "--strict").exit()).as("unsealed").isEqualTo(2);
    assertThat(submit(suite, "beside-1", run).exit()).isZero();
  }

  @Test
  void aBatchKeepsTheWarningsOfARepeatedUpload() throws Exception {
    Path suite = suite("warned", "x");
    Path run = run("warned-a");
    submit(suite, "warned-1", run);
    submit(suite, "warned-2", run);
    Path ignored = Files.createFile(run.resolve("c.jsonl.tmp"));
    var tar = new ByteArrayOutputStream();
    Traces.writeTar(RunSource.of(run), tar);
    Files.delete(ignored);
    api.get("/v1/batches/warned-2/checks/warned/results").is(200);

    api.put("/v1/runs/warned-a?batch=warned-2", tar.toByteArray()).is(200);

    Ran gate = submit(suite, "warned-2", "--strict");
    assertThat(gate.exit()).isEqualTo(2);
    assertThat(gate.out()).contains("c.jsonl.tmp");
    assertThat(digest("warned-2").out()).contains("c.jsonl.tmp");
    String check = "/v1/batches/warned-2/checks/warned";
    assertThat(api.get(check).json().path("warned")).hasSize(1);
    assertThat(api.get(check + "/results").json().path("passed").asInt()).isZero();
    assertThat(submit(suite, "warned-2", GATE).exit()).as("it is no rejection").isZero();
    assertThat(submit(suite, "warned-1", "--strict").exit()).as("another batch").isZero();
    assertThat(submit(suite, "warned-2", run, GATE, "--strict").exit()).isEqualTo(2);

    submit(suite, "warned-2", run("warned-b"));
    api.send("DELETE", "/v1/runs/warned-a", BodyPublishers.noBody()).is(204);
    assertThat(submit(suite, "warned-2", "--strict").exit()).as("deleted").isEqualTo(2);
    assertThat(submit(suite, "warned-2", run, GATE, "--strict").exit()).as("anew").isZero();
  }

  @Test
  void anImportsDoubtReachesTheCluster() throws IOException {
    Path log = Files.writeString(folder.resolve("doubted.log"), "a {\"a\":1} false\npanic\n");
    Path run = folder.resolve("doubted");
    String pattern = "(?<host>a) (?<clock>{.*}) (?<x>.*)";
    cutcheck("import", "shiviz", log, "--pattern", pattern, "--init", "x=false", "--out", run);

    Ran strict = submit(suite("doubted", "x"), "doubted-1", run, "--strict");
    assertThat(strict.out()).contains("doubt (skipped-input)");
    assertThat(strict.exit()).isEqualTo(2);
    assertThat(submit(suite("doubted", "x"), "doubted-1", GATE, "--strict").exit()).isEqualTo(2);
    assertThat(submit(suite("doubted", "x"), "doubted-1", run).exit()).isZero();
  }

  @Test
  void aStrictGateOnNewFailuresHeedsTheWarningsOfTheWholeBatch() throws IOException {
    Path suite = suite("strict", "x");
    Path warned = run("strict-a");
    Files.createFile(warned.resolve("c.jsonl.tmp"));
    submit(suite, "strict-1", warned);

    assertThat(submit(suite, "strict-1", run("strict-b"), GATE).exit()).isZero();
    assertThat(submit(suite, "strict-1", run("strict-b"), GATE, "--strict").exit()).isEqualTo(2);
  }

  @Test
  void andThoseOfAKnownFailure() throws IOException {
    Path suite =
        Files.writeString(
            folder.resolve("slip.toml"),
            "[q]\n"
                + "query = 'possibly any(p.x for p in procs) or any(p.x for p in procs if p.zone =="
                + " 1)'");
    List<Path> runs = List.of(run("slip-a"), run("slip-b"), run("slip-c"));
    for (Path run : runs) {
      // Only the last ever has that zone, and so earns no warning.
      Files.writeString(
          run.resolve("a.jsonl"),
          "{\"init\":{\"x\":true,\"zone\":2}}\n{\"set\":{\"zone\":%d}}\n{\"end\":1}"
              .formatted(run == runs.getLast() ? 1 : 3));
    }
    submit(suite, "slip-1", runs.get(0), GATE);
    assertThat(submit(suite, "slip-2", runs.get(2), GATE, "--strict").exit()).isZero();
    submit(suite, "slip-2", runs.get(1));

    assertThat(submit(suite, "slip-2", runs.get(2), GATE).exit()).isZero();
    assertThat(submit(suite, "slip-2", runs.get(2), GATE, "--strict").exit()).isEqualTo(2);
  }

  @Test
  void aBatchHearsOfLogsThatCouldNotEvenBePacked() throws IOException {
    Path suite = suite("unpacked", "x");
    submit(suite, "unpacked-1", run("unpacked-a"));
    Path run = run("unpacked-b");
    // It is longer than its size says, as a log is that grows while it is packed.
    Path status = Path.of("/proc/self/status");
    assumeTrue(Files.exists(status), "this needs Linux");
    Path growing = Files.createSymbolicLink(run.resolve("b.jsonl"), status);
    assertThat(submit(suite, "unpacked-1", run).exit()).isNotZero();

    assertThat(submit(suite, "unpacked-1").exit()).isEqualTo(2);

    Files.delete(growing);
    assertThat(submit(suite, "unpacked-1", run, GATE).exit()).as("mended").isZero();
  }

  @Test
  void andOfLogsThatCouldNotBeFetched() throws Exception {
    Path suite = suite("unfetched", "x");
    submit(suite, "unfetched-1", run("unfetched-a"));
    api.put("/v1/runs/unfetched-b?batch=unfetched-1&from=s3://logs/b", "").is(403);

    Ran gate = submit(suite, "unfetched-1");

    assertThat(gate.exit()).isEqualTo(2);
    assertThat(gate.out()).contains("unfetched-b", "could not be fetched");
    assertThat(submit(suite, "unfetched-1", run("unfetched-b"), GATE).exit()).isZero();
  }

  @Test
  void andOfAnUploadThatWasRefusedForItsSuiteOrItsForm() throws Exception {
    Path suite = suite("form", "x");
    submit(suite, "form-1", run("form-a"));
    var tar = new ByteArrayOutputStream();
    Traces.writeTar(RunSource.of(run("form-b", "x")), tar);
    api.put("/v1/runs/form-b?batch=form-1&suite=from", tar.toByteArray()).is(404);
    api.put("/v1/runs/form-c?batch=form-1&suite=.form", tar.toByteArray()).is(400);
    api.put("/v1/runs/form-d?batch=form-1&tag=nothing", tar.toByteArray()).is(400);
    api.put("/v1/runs/form-e?batch=form-1&from=s3://logs/e", tar.toByteArray()).is(400);

    Ran gate = submit(suite, "form-1");

    assertThat(gate.exit()).isEqualTo(2);
    assertThat(gate.out()).contains("form-b", "form-c", "form-d", "form-e", "no suite from");
    Object[] mended = {run("form-b"), run("form-c"), run("form-d"), run("form-e"), GATE};
    assertThat(submit(suite, "form-1", mended).exit()).isZero();
  }

  @Test
  void andOfOneWhoseSuiteIsOverTheNodesLimit() throws Exception {
    try (var own = TestCluster.up(folder.resolve("limited"), 1)) {
      own.api(0)
          .put("/v1/suites/dear", "[q]\nquery = 'possibly true'\nbudget = 3000000000")
          .is(201);
      own.node(0).kill();
      try (Machine limited = own.node(0).withFlags("--max-budget", "2000000000")) {
        limited.start();
        own.awaitReady(0);

        own.api(0).persist("PUT", "/v1/runs/a?batch=night&suite=dear", new byte[1024]).is(422);

        assertThat(own.api(0).persist("/v1/batches/night").is(200).text()).contains("--max-budget");
      }
    }
  }

  @Test
  void andOfAnUploadWhoseNameIsIllegal() throws Exception {
    Path suite = suite("illegal", "x");
    submit(suite, "illegal-1", run("illegal-a"));
    String rejected = "/v1/batches/illegal-1";
    List<String> names = List.of("a%20b", "night/b", "night%2Fb", "", "9%25", "x".repeat(129));
    for (int i = 0; i < names.size(); i++) {
      Path run = run("illegal-" + i);
      Files.writeString(run.resolve("b.jsonl"), "{\"init\":{\"n\":" + i + "}}\n{\"end\":0}\n");
      var tar = new ByteArrayOutputStream();
      Traces.writeTar(RunSource.of(run), tar);

      api.put("/v1/runs/" + names.get(i) + "?batch=illegal-1", tar.toByteArray()).is(400);
      assertThat(api.get(rejected).json().path("rejected")).as(names.get(i)).hasSize(1);

      api.put("/v1/runs/illegal-" + i + "?batch=illegal-1", tar.toByteArray()).is(201);
      assertThat(api.get(rejected).json().path("rejected")).as("mended").isEmpty();
    }
    api.get("/v1/runs/illegal-a/%2E%2E/illegal-a?batch=illegal-1").is(400);
    api.put("/v1/runs/.large?batch=illegal-1", new byte[20_001]).is(400);
    assertThat(submit(suite, "illegal-1").out()).contains(".large");
  }

  @Test
  void andOfOneWhoseUrlIsBadlyEncodedOrLooksLikeAnotherCall() throws Exception {
    List<String> targets =
        List.of("a?tag=city=K%F6ln&", "a?tag=cut=%C3&", "K%F6ln?", "cut%C3?", "a/logs?");
    for (int i = 0; i < targets.size(); i++) {
      api.put("/v1/runs/" + targets.get(i) + "batch=encoded-" + i, "logs").is(400);
      JsonNode batch = api.get("/v1/batches/encoded-" + i).is(200).json();
      assertThat(batch.path("rejected")).as(targets.get(i)).hasSize(1);
    }
    api.get("/v1/runs/K%F6ln").is(400);
    api.get("/v1/runs?tag=city=K%F6ln").is(400);
  }

  @Test
  void andOfOneWhoseNameMakesItAPinOrACheck() throws Exception {
    Path suite = suite("mistaken", "x");
    List<String> names = List.of("none/pin", "mistaken-1/pin", "mistaken-2/checks/mistaken");
    for (int i = 0; i < names.size(); i++) {
      String batch = "mistaken-" + i;
      assertThat(submit(suite, batch, run(batch)).exit()).isZero();
      api.put("/v1/runs/" + names.get(i) + "?batch=" + batch, "logs").is(400);
      assertThat(submit(suite, batch).exit()).as(names.get(i)).isEqualTo(2);
    }
    api.put("/v1/runs/mistaken-0/pin?batch=fetched&from=s3://bucket/run", "").is(400);
    assertThat(api.get("/v1/batches/fetched").is(200).json().path("rejected")).hasSize(1);
    assertThat(putVerbatim("/v1/runs/a/pin?batch=garbled&from=s3://bucket/100%", ""))
        .contains("400");
    assertThat(api.get("/v1/batches/garbled").is(200).json().path("rejected")).hasSize(1);
    api.put("/v1/runs/mistaken-0/pin?batch=mistaken-0", "").is(204);
  }

  @Test
  void andOfOneWhoseNameCannotBeDecoded() throws Exception {
    Path suite = suite("untold", "x");
    int batches = 0;
    for (String name : List.of("9%", "%zz", "a%00", "%u0041", "../../../a", "a#b", "%", "a%2")) {
      String batch = "untold-" + batches++;
      submit(suite, batch, run(batch));

      assertThat(putVerbatim("/v1/runs/" + name + "?batch=" + batch)).as(name).contains("400");

      assertThat(submit(suite, batch).exit()).as(name).isEqualTo(2);
    }
  }

  /** Such a request names no batch, so only the batch's declared size can miss it. */
  @Test
  void aRequestThatCannotBeReadAtAllLeavesItsBatchShort() throws Exception {
    Path suite = suite("unread", "x");
    api.put("/v1/batches/unread", "{\"runs\": 2}");
    submit(suite, "unread", run("unread"));

    assertThat(putVerbatim("/v1/runs/a b?batch=unread")).doesNotContain(" 20");

    assertThat(digest("unread", GATE).exit()).isEqualTo(3);
  }

  @Test
  void aHarnessThatDiesBeforeItsFirstUploadLeavesAShortBatch() throws Exception {
    api.put("/v1/batches/dead", "{\"runs\": 5, \"line\": \"main\"}").is(201);
    api.put("/v1/batches/dead", "{\"runs\": 5}").is(200);
    api.put("/v1/batches/dead", "{\"line\": \"other\"}").is(409);
    api.put("/v1/batches/dead", "{\"base\": \"main\"}").is(409);
    for (String wrong :
        List.of(
            "",
            "[]",
            "{\"run\":5}",
            "{\"runs\":0}",
            "{\"runs\":\"5\"}",
            "{\"runs\":1.5}",
            "{\"line\":\"a b\"}",
            "{\"line\":\"a\",\"base\":\"a\"}")) {
      api.put("/v1/batches/unmade", wrong).is(400);
    }
    api.get("/v1/batches/unmade").is(404);
    api.put("/v1/batches/dead/checks/none/night", "{}").is(400);

    assertThat(digest("dead", GATE).exit()).isEqualTo(3);
  }

  @Test
  void aRunsOwnCheckShowsInTheSummaryAndPassesNoBatch() throws Exception {
    new Nights("own").add("pass", "mon");
    api.put("/v1/runs/own-pass/checks/own", "").is(202);
    api.get("/v1/runs/own-pass/checks/own?wait=60").is(200);
    String check = "/v1/batches/own-mon/checks/own";

    assertThat(api.get(check).json().at("/queries/0/counts/never_held").asInt()).isOne();
    assertThat(api.get(check + "/results").json().at("/gate/exit").asInt()).isEqualTo(3);
    assertThat(digest("own-mon", "--suite=own", GATE).exit()).isEqualTo(3);
  }

  @Test
  void alsoIfSubmitIsGivenThatName() throws IOException {
    Path suite = suite("spaced", "x");
    submit(suite, "spaced-1", run("spaced-a"));
    Path run = run("spaced b", "y");
    assertThat(submit(suite, "spaced-1", run).exit()).isEqualTo(2);

    assertThat(submit(suite, "spaced-1").exit()).isEqualTo(2);
    assertThat(digest("spaced-1", GATE).exit()).isEqualTo(2);

    Path renamed = Files.move(run, folder.resolve("spaced-b"));
    assertThat(submit(suite, "spaced-1", renamed, GATE).exit()).as("mended").isZero();
  }

  @Test
  void aRejectionIsMendedThoughTheRunsOtherNameIsShortened() throws IOException {
    Path suite = suite("short", "x");
    String name = "short-" + "a".repeat(120);
    Path broken = run("broken/" + name);
    Files.writeString(broken.resolve("a.jsonl"), "{\"recv\":[\"never-sent\"]}\n");
    Path sound = run(name);
    assertThat(submit(suite, "short-1", broken).exit()).isEqualTo(2);
    assertThat(submit(suite, "short-2", sound).exit()).isZero();
    assertThat(submit(suite, "short-3", broken).exit()).isEqualTo(2);

    assertThat(submit(suite, "short-3", run(name + "b"), GATE).exit()).as("another").isEqualTo(2);
    assertThat(submit(suite, "short-3", sound, GATE).exit()).isZero();
    assertThat(submit(suite, "short-1", run("other/" + name, "y"), GATE).exit()).isZero();
  }

  @Test
  void aRejectionIsMendedThoughSubmitNowChoosesTheRunsOtherName() throws IOException {
    Path suite = suite("alias", "x");
    Path broken = run("broken/alias-a");
    Files.writeString(broken.resolve("a.jsonl"), "{\"recv\":[\"never-sent\"]}\n");
    Path sound = run("alias-a");
    assertThat(submit(suite, "alias-1", broken).exit()).isEqualTo(2);
    assertThat(submit(suite, "alias-2", sound).exit()).isZero();
    Ran aliased = submit(suite, "alias-3", broken);
    assertThat(aliased.out()).as(aliased.err()).contains("alias-a@alias-3");

    assertThat(submit(suite, "alias-1", run("other/alias-a", "y"), GATE).exit()).isZero();
    assertThat(submit(suite, "alias-3", sound, GATE).exit()).isZero();
  }

  @Test
  void theWarningsOfARunThatWasOnceRejectedReachTheBatchsCounts() throws Exception {
    Path suite = suite("once", "x");
    api.put("/v1/runs/once-a?batch=once-1", "no tar").is(422);
    Path run = run("once-a");
    submit(suite, "once-1", run);
    String results = "/v1/batches/once-1/checks/once/results";
    assertThat(api.get(results).json().path("passed").asInt()).isOne();

    Files.createFile(run.resolve("c.jsonl.tmp"));
    submit(suite, "once-1", run);

    assertThat(api.get(results).json().path("passed").asInt()).isZero();
  }

  @Test
  void aNightIsNotComparedWithItself() throws Exception {
    Path suite = suite("itself", "x");
    Path run = run("itself-a", "x");
    submit(suite, "itself-1", run);

    assertThat(digest("itself-1", GATE, "--since=itself-1").exit()).isEqualTo(2);
    assertThat(submit(suite, "itself-1", run, GATE, "--since=itself-1").exit()).isEqualTo(2);
    api.get("/v1/batches/itself-1/checks/itself/digest?since=itself-1").is(400);
  }

  @Test
  void aRunThatWasCheckedAgainstSeveralVersionsHasTheIssuesOfAllAndCountsOnce() throws Exception {
    submit(suite("several", "x"), "several-1", run("several-a", "x", "y", "z"));
    submit(suite("several", "x", "y"), "several-1");
    var last = BodyPublishers.ofFile(suite("several", "z"));
    api.send("POST", "/v1/suites/several/versions", last).is(201);
    api.put("/v1/batches/several-1/checks/several@v2", "").is(202);
    api.get("/v1/runs/several-a/checks/several@v2?wait=60").is(200);

    assertThat(failing("several")).containsExactlyInAnyOrder("x", "y", "z");
    assertThat(api.get("/v1/suites/several/issues").json().findValues("nights"))
        .allMatch(
            it -> it.toString().equals("[{\"batch\":\"several-1\",\"failed\":1,\"runs\":1}]"));
  }

  @Test
  void aDraftsWordingOfAQuestionHasIssuesButDoesNotMakeItsFirstRealFailureOld() throws Exception {
    Path suite = suite("worded", "x");
    assertThat(submit(suite, "worded-1", run("worded-a")).exit()).isZero();
    Files.writeString(suite, "[x]\nquery = 'possibly any(p.w for p in procs)'\n");
    assertThat(submit(suite, "worded-1").exit()).isOne();
    assertThat(failing("worded")).containsExactly("x");
    report("worded-1");

    assertThat(submit(suite("worded", "x"), "worded-2", run("worded-b", "x"), GATE).exit()).isOne();
  }

  @Test
  void norDoesAnExperimentBesideAnotherDraft() throws Exception {
    Path suite = suite("tried", "y");
    submit(suite, "tried-0", run("tried-0"));
    String real = "[x]\nquery = 'possibly any(p.x for p in procs)'\n";
    assertThat(submit(Files.writeString(suite, real), "tried-1", run("tried-1")).exit()).isZero();
    for (int i = 2; i < 8; i++) {
      String lower = "[x]\nquery = 'possibly count(p.w for p in procs) > -%d'\n".formatted(i);
      assertThat(submit(Files.writeString(suite, lower), "tried-1").exit()).isOne();
    }
    Files.writeString(suite, real + "description = 'the same'\n");
    report("tried-1");
    submit(suite, "tried-2", run("tried-2", "x"));
    assertThat(digest("tried-2", GATE).exit()).isOne();

    // With no such wording among the earlier night's, a failure is old only if all have it.
    Files.writeString(suite, "[x]\nquery = 'possibly count(p.w for p in procs) > -9'\n");
    assertThat(submit(suite, "tried-3", run("tried-3"), GATE, "--since=tried-1").exit()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"extra", "apart"})
  void norOneThatBringsARunOfItsOwnOrIsAllThatTheBatchWasAsked(String name) throws Exception {
    String text = "[params]\ncap = 100\n[over]\nquery = 'possibly any(p.n > cap for p in procs)'\n";
    Path suite = Files.writeString(folder.resolve(name + ".toml"), text);
    api.put("/v1/suites/" + name, text);
    if ("extra".equals(name)) {
      submit(suite, "extra-1", counting("extra-a", 50));
      submit(suite, "extra-1", counting("extra-b", 60), "--param=cap=1");
    } else {
      api.put("/v1/runs/apart-a?batch=apart-1", tar(counting("apart-a", 50))).is(201);
      api.put("/v1/runs/apart-a/checks/apart", "");
      submit(suite, "apart-1", "--param=cap=1");
    }
    report(name + "-1");
    assertThat(submit(suite, name + "-2", counting(name + "-c", 500), GATE).exit()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"9, false", "4, false", "9, true", "4, true"})
  void failuresInDoubtDoNotMakeAReturnLookRare(int doubted, boolean areAsked) throws Exception {
    String name = "diluted" + doubted + areAsked;
    Path suite = suite(name, "x");
    for (int i = 0; i < 14; i++) {
      Path run = i < 5 + doubted ? run(name + "-1-" + i, "x") : run(name + "-1-" + i);
      boolean isRetried = i >= 5 && i < 5 + doubted;
      submit(suite, name + (isRetried ? "-retry" : "-1"), run);
      if (isRetried) {
        api.put("/v1/runs/" + run.getFileName() + "?batch=" + name + "-1", tar(run)).is(200);
      }
    }
    api.send("DELETE", "/v1/batches/" + name + "-retry", BodyPublishers.noBody()).is(200);
    for (int night = 2; night <= 3; night++) {
      var runs = new ArrayList<Object>();
      for (int i = 0; i < 24; i++) {
        String run = name + "-" + night + "-" + i;
        runs.add(night == 3 && i < 5 ? run(run, "x") : run(run));
      }
      submit(suite, name + "-" + night, runs.toArray());
    }
    assertThat(digest(name + "-1").out()).contains("**unchecked** in " + doubted + " runs");
    if (areAsked) {
      submit(suite, name + "-1");
    }
    report(name + "-1", name + "-2");
    assertThat(digest(name + "-3", GATE).exit()).isOne();
  }

  @Test
  void aKnownFailureOfASecondSuiteIsOngoingThoughItsRunWasTriedElsewhereFirst() throws Exception {
    List<Path> suites = List.of(suite("smoked", "x"), suite("smoked2", "x"));
    for (int night = 1; night <= 2; night++) {
      for (String step : List.of("smoked-", "smoke-", "smoked-")) {
        boolean begins = api.get("/v1/batches/smoked-" + night).status() == 404;
        Path run = begins ? run("smoked-good") : run("smoked-bad", "x");
        for (Path suite : suites) {
          submit(suite, step + night, run);
        }
      }
      api.send("DELETE", "/v1/batches/smoke-" + night, BodyPublishers.noBody()).is(200);
    }
    report("smoked-1");
    assertThat(digest("smoked-2", GATE, "--suite=smoked").exit()).isZero();
    assertThat(digest("smoked-2", GATE, "--suite=smoked2").exit()).isZero();
  }

  @Test
  void orThoughEverySecondNightAsksItBeforeTheNightBefore() throws Exception {
    var nights = new Nights("eager");
    for (int night = 1; night < 6; night += 2) {
      String first = String.valueOf(night);
      String second = String.valueOf(night + 1);
      nights.ask("pass", first).ask("fail", second).ask("fail", first);
      assertThat(nights.gate(first)).as(first).isEqualTo(night == 1 ? 1 : 0);
      assertThat(nights.gate(second)).as(second).isZero();
      nights.delete(first);
    }
  }

  @Test
  void aDoubtThatWasCountedEndsOnceTheRunIsAskedByName() throws Exception {
    var nights = new Nights("named").ask("pass", "mon").ask("fail", "scratch").add("fail", "mon");
    nights.delete("scratch").gate("mon");
    assertThat(nights.ask("fail", "tue").gate("tue")).isOne();

    nights.ask("fail", "mon").gate("mon");
    assertThat(nights.gate("tue")).isZero();
  }

  private static Path counting(String name, int upTo) throws IOException {
    Path run = Files.createDirectories(folder.resolve(name));
    Files.writeString(
        run.resolve("a.jsonl"), "{\"set\":{\"n\":%d}}\n{\"end\":1}\n".formatted(upTo));
    return run;
  }

  private static byte[] tar(Path run) throws Exception {
    var tar = new ByteArrayOutputStream();
    Traces.writeTar(RunSource.of(run), tar);
    return tar.toByteArray();
  }

  @Test
  void anIssueIntoWhichAnotherWasMergedCanEscalate() throws Exception {
    String text = "[q]\nquery = 'possibly any(p.x or p.y for p in procs)'\n";
    Path suite = Files.writeString(folder.resolve("target.toml"), text);
    var ids = new ArrayList<String>();
    for (int night = 1; night <= 4; night++) {
      var runs = new ArrayList<Object>();
      for (int i = 0; i < 16; i++) {
        String name = "target-" + night + "-" + i;
        boolean other = night == 4 || night == 2 && i < 6;
        runs.add(i < 3 ? run(name, "x") : other ? run(name, "y") : run(name));
      }
      submit(suite, "target-" + night, runs.toArray());
      List<String> now = api.get("/v1/suites/target/issues").json().findValuesAsText("id");
      now.stream().filter(id -> !ids.contains(id)).forEach(ids::add);
      if (night == 2) {
        String into = "{\"into\": \"%s\"}".formatted(ids.get(1));
        api.put("/v1/suites/target/issues/" + ids.getFirst() + "/merge", into).is(204);
      }
    }
    assertThat(digest("target-4", GATE, "--since=target-3").exit()).isOne();
  }

  @Test
  void anIssueThatWasMergedOnAnEarlierNightCanEscalate() throws Exception {
    Path suite = suite("joined", "x", "y");
    for (int night = 1; night <= 3; night++) {
      var runs = new ArrayList<Object>(List.of(run("joined-x" + night, "x")));
      for (int i = 0; i < 12; i++) {
        String name = "joined-" + night + "-" + i;
        runs.add(night == 3 || night + i == 1 ? run(name, "y") : run(name));
      }
      submit(suite, "joined-" + night, runs.toArray());
      if (night == 1) {
        List<String> ids = api.get("/v1/suites/joined/issues").json().findValuesAsText("id");
        int x = failing("joined").indexOf("x");
        String into = "{\"into\": \"%s\"}".formatted(ids.get(x));
        api.put("/v1/suites/joined/issues/" + ids.get(1 - x) + "/merge", into).is(204);
      }
    }
    assertThat(digest("joined-3", GATE, "--since=joined-2").exit()).isOne();
  }

  @Test
  void aBatchHearsOfARunThatHasNoRoomForMoreTags() throws Exception {
    byte[] tar = tar(run("crowded"));
    for (int upload = 0; upload < 4; upload++) {
      String tags =
          IntStream.range(25 * upload, 25 * upload + 25)
              .mapToObj(i -> "tag=t" + i + "=1")
              .collect(Collectors.joining("&"));
      api.put("/v1/runs/crowded?" + tags, tar).is(upload == 0 ? 201 : 200);
    }
    api.put("/v1/runs/crowded?batch=crowded&tag=more=1", tar).is(503);
    assertThat(api.get("/v1/batches/crowded").is(200).json().path("rejected")).hasSize(1);

    api.put("/v1/runs/crowded?batch=crowded", tar).is(200);
    assertThat(api.get("/v1/batches/crowded").is(200).json().path("rejected")).isEmpty();
  }

  /** The answer's status line. Java's client would not send every such target. */
  private static String putVerbatim(String target) throws IOException {
    return putVerbatim(target, "logs");
  }

  private static String putVerbatim(String target, String body) throws IOException {
    String request =
        "PUT %s HTTP/1.1\r\nHost: %s\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
    try (var socket = new Socket(api.node().getHost(), api.node().getPort())) {
      socket.setSoTimeout(180_000);
      socket
          .getOutputStream()
          .write(request.formatted(target, api.node().getAuthority()).getBytes(UTF_8));
      return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
    }
  }

  private static Path suite(String name, String... questions) throws IOException {
    String question = "[%s]\nquery = 'possibly any(p.%1$s for p in procs)'\n";
    return Files.writeString(
        folder.resolve(name + ".toml"),
        String.join("", Stream.of(questions).map(question::formatted).toList()));
  }

  private static Path run(String name, String... failing) throws IOException {
    Path run = Files.createDirectories(folder.resolve(name));
    var set = Api.JSON.createObjectNode().put("w", true);
    Stream.of(failing).forEach(variable -> set.put(variable, true));
    Files.writeString(
        run.resolve("a.jsonl"),
        "{\"init\":{\"x\":false,\"y\":false,\"z\":false}}\n{\"set\":%s}\n{\"end\":1}\n"
            .formatted(set));
    return run;
  }

  private static Ran submit(Path suite, String batch, Object... more) {
    return ask(Stream.of("submit", "--suite", suite, "--batch", batch, "--wait"), more);
  }

  private static Ran digest(String batch, Object... more) {
    return ask(Stream.of("digest", batch), more);
  }

  private static Ran ask(Stream<Object> words, Object... more) {
    var all = new ArrayList<>(Stream.concat(words, Stream.of(more)).toList());
    all.addAll(List.of("--server", cluster.servers()));
    if (all.contains(GATE)) {
      all.add("--line=main");
      // No batch here is short, unless its test says so.
      Object batch = all.get(all.contains("--batch") ? all.indexOf("--batch") + 1 : 1);
      if (!api.persist("/v1/batches/" + batch).text().contains("declared_runs")) {
        api.persist("PUT", "/v1/batches/" + batch, "{\"runs\": 1}".getBytes(UTF_8));
      }
    }
    return cutcheck(all.toArray());
  }

  /** Makes nights of these batches, with all the versions that they were asked. */
  private static void report(String... batches) {
    for (String batch : batches) {
      assertThat(digest(batch, GATE).exit()).isIn(0, 1, 3);
      assertThat(api.persist("/v1/batches/" + batch).json().path("line").asText())
          .isEqualTo("main");
    }
  }

  private static List<String> suitesOf(String batch) throws Exception {
    JsonNode suites = api.get("/v1/batches/" + batch).is(200).json().path("suites");
    return suites.valueStream().map(JsonNode::asText).toList();
  }

  private static List<String> failing(String suite) throws Exception {
    return api.get("/v1/suites/" + suite + "/issues").is(200).json().findValuesAsText("question");
  }
}
