package io.cutcheck.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cli.Api.Answer;
import io.cutcheck.generate.Damage;
import io.cutcheck.generate.Recipe;
import io.cutcheck.testkit.Eventually;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The contract's HTTP calls and {@code submit}, on three real nodes with no faults. */
@Execution(ExecutionMode.CONCURRENT)
class HttpApiTest {
  @TempDir private static Path folder;
  private static TestCluster cluster;
  private static Api a;
  private static Api b;
  private static Api c;

  @BeforeAll
  static void up() throws Exception {
    cluster = TestCluster.up(folder.resolve("cluster"), 3);
    a = new Api(cluster.url(0));
    b = new Api(cluster.url(1));
    c = new Api(cluster.url(2));
  }

  @AfterAll
  static void down() {
    cluster.close();
  }

  @Test
  void aSuiteIsWrittenOnce() throws Exception {
    String suite = "[q]\nquery = 'possibly true'\n";
    a.put("/v1/suites/s:1@x", suite).is(201);
    b.put("/v1/suites/s%3A1%40x", suite).is(200);
    c.put("/v1/suites/s:1@x", suite + "# changed\n").is(409);
    assertThat(c.get("/v1/suites/s:1@x").is(200).text()).isEqualTo(suite);
    a.put("/v1/suites/bad", "[q]\nquery = 'possibly ('\n").is(422);
    a.put("/v1/suites/bad", new byte[] {(byte) 0xff}).is(422);
    a.put("/v1/suites/bad", new byte[1 << 20]).is(422);
    a.put("/v1/suites/bad", new byte[(12 << 20) + 1]).is(413);
    a.get("/v1/suites/bad").is(404);
  }

  @Test
  void everyNodeGivesTheLocalReport() throws Exception {
    Sample run = Sample.of(folder, "same", 1);
    run.putSuite(a);
    b.put(run.uploadPath(), run.bytes()).is(201);
    for (Api node : List.of(c, a, b)) {
      run.assertIntact(node);
    }
    assertThat(Sample.withoutStats(c.get(run.reportPath() + "?proofs=true").is(200).json()))
        .isEqualTo(run.localReport("--proofs"));
  }

  @Test
  void theSameLogsAreKnownHoweverTheyArePacked() throws Exception {
    Sample plain = Sample.of(folder, "packed", Recipe.of(2, 8, 3000).compressed(false));
    Sample zstd = Sample.of(folder, "packed-zstd", Recipe.of(2, 8, 3000).compressed(true));
    assertThat(zstd.bytes()).isNotEqualTo(plain.bytes());
    plain.putSuite(a);
    a.put("/v1/runs/packed", plain.bytes()).is(201);
    b.put("/v1/runs/packed", plain.bytes()).is(200);
    c.get(plain.reportPath()).is(404);
    c.put(plain.uploadPath(), zstd.bytes()).is(200);
    b.put(plain.uploadPath(), Sample.of(folder, "packed-other", 3).bytes()).is(409);
    plain.assertIntact(a);
  }

  @Test
  void plainLogsAreStoredCompressedAndComeBackByteForByte() throws Exception {
    Sample run = Sample.of(folder, "plain", Recipe.of(3, 8, 100_000).compressed(false));
    run.upload(a).assertIntact(b);
    JsonNode stored = c.get("/v1/runs/plain").is(200).json();
    assertThat(stored.get("bytes").asLong()).isLessThan(run.bytes().length / 3);
    c.put(run.uploadPath(), run.bytes()).is(200);
    a.get(run.reportPath() + "/diagram").is(200);

    Path copy = Files.copy(run.tar(), folder.resolve("plain-sent"));
    Ran sent =
        Ran.cutcheck(
            "submit",
            copy,
            "--suite",
            run.suite(),
            "--wait",
            "--json",
            "--server",
            cluster.servers());
    assertThat(reports(sent).getFirst().get("verdicts"))
        .isEqualTo(run.localReport().get("verdicts"));
    assertThat(c.get("/v1/runs/plain-sent/logs").bytes()).isEqualTo(run.bytes());
  }

  @Test
  void theAcknowledgementOfPlainLogsNamesTheRunAsItsReportsDo() throws Exception {
    Sample run = Sample.of(folder, "plain-named", Recipe.of(3, 8, 100_000).compressed(false));
    run.putSuite(a);
    String named = a.put(run.uploadPath(), run.bytes()).is(201).header("Cutcheck-Run-Sha256");

    assertThat(b.get(run.reportPath()).is(200).header("Cutcheck-Run-Sha256"))
        .isNotNull()
        .isEqualTo(named);
  }

  @Test
  void ofConflictingUploadsAtOnceExactlyOneWins() throws Exception {
    var samples = new ArrayList<Sample>();
    var puts = new ArrayList<Callable<Answer>>();
    for (int i = 0; i < 9; i++) {
      Sample sample = Sample.of(folder, "race-" + i, 10 + i / 3);
      Api node = List.of(a, b, c).get(i % 3);
      samples.add(sample);
      puts.add(() -> node.put("/v1/runs/race", sample.bytes()));
    }
    List<Integer> statuses;
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      statuses =
          threads.invokeAll(puts).stream().map(Future::resultNow).map(Answer::status).toList();
    }
    int winner = statuses.indexOf(201);
    for (int i = 0; i < 9; i++) {
      assertThat(statuses.get(i)).isEqualTo(i == winner ? 201 : i / 3 == winner / 3 ? 200 : 409);
    }
    assertThat(a.get("/v1/runs/race/logs").bytes()).isEqualTo(samples.get(winner).bytes());
    for (int node = 0; node < 3; node++) {
      Path data = cluster.node(node).data();
      Sample race = new Sample("race", samples.get(winner).tar(), null);
      Eventually.holds(
          "the losers' files to go",
          () -> race.filesIn(data).size() == 1 && race.hasSoundCopyIn(data));
    }
  }

  @Test
  void brokenLogsGetTheLocalReasonsAndShowInTheirBatch() throws Exception {
    for (Damage damage : Damage.values()) {
      Sample run = Sample.of(folder, damage.code(), Recipe.of(4, 8, 3000).broken(damage));
      JsonNode answer =
          a.put("/v1/runs/" + run.name() + "?batch=broken", run.bytes()).is(422).json();
      assertThat(answer.get("rejected")).isEqualTo(run.localReport().get("rejected"));
      b.get("/v1/runs/" + run.name() + "/logs").is(404);
    }
    a.put("/v1/runs/garbage", "no tar").is(422);
    a.put("/v1/runs/nothing", "").is(422);
    assertThat(c.get("/v1/batches/broken").is(200).json().get("rejected"))
        .hasSize(Damage.values().length);
  }

  @Test
  void takesChunkedUploadsAndThoseThatAskFirst() throws Exception {
    byte[] tar = Sample.of(folder, "chunked", 5).bytes();
    a.send(
            "PUT",
            "/v1/runs/chunked",
            BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(tar)))
        .is(201);
    var asking = b.request("/v1/runs/asking").expectContinue(true);
    b.send(asking.PUT(BodyPublishers.ofByteArray(tar))).is(201);
  }

  @Test
  void longAdHocQueriesCannotFillTheCatalog() throws Exception {
    Sample.of(folder, "wordy", 1).upload(a);
    String path = "/v1/runs/wordy/queries";
    String body = "{\"query\": \"possibly %d > 1%s\"}";
    String padding = " ".repeat(60_000) + "and true";
    for (int i = 0; i < 34; i++) {
      a.post(path, body.formatted(i, padding)).is(200);
    }
    assertThat(a.post(path, body.formatted(34, padding)).is(503).text()).contains("long questions");
    a.post(path, body.formatted(0, padding)).is(200);
    a.post(path, body.formatted(34, "")).is(200);
  }

  @Test
  void anAdHocVerdictIsFinalAndCanBeAskedAgain() throws Exception {
    Sample run = Sample.of(folder, "asked", 6).upload(a);
    String query =
        "possibly any(name(p) == \"n1\" for p in procs)\n and count(true for m in inflight) > 1";
    String body = Api.JSON.createObjectNode().put("query", query).toString();
    Answer first = b.post("/v1/runs/asked/queries?wait=100", body).is(200);
    JsonNode local =
        Api.JSON.readTree(Ran.cutcheck("check", run.tar(), "--query", query, "--json").out());
    assertThat(Sample.withoutStats(first.json()))
        .isEqualTo(Sample.withoutStats(local).get("verdicts").get(0));
    assertThat(c.get(first.header("Location")).is(200).json()).isEqualTo(first.json());
    assertThat(a.post("/v1/runs/asked/queries", body).is(200).json()).isEqualTo(first.json());

    String typo = "{\"query\": \"possibly any(p.nope for p in procs)\", \"budget\": 5000000000";
    assertThat(status(a.post("/v1/runs/asked/queries?wait=100", typo + "}"))).isEqualTo("invalid");
    assertThat(
            status(
                a.post(
                    "/v1/runs/asked/queries?wait=100", typo + ", \"unset\": {\"nope\": false}}")))
        .isEqualTo("never_held");
    assertThat(
            a.post("/v1/runs/asked/queries", "{\"query\": \"possibly (\"}")
                .is(422)
                .json()
                .has("error"))
        .isTrue();
    a.post("/v1/runs/asked/queries", "{\"query\": \"possibly " + "(".repeat(50_000) + "\"}")
        .is(422);
    a.post("/v1/runs/asked/queries", "[".repeat(100_000)).is(400);
    a.post("/v1/runs/asked/queries", "{\"query\": 7}").is(400);
    a.post("/v1/runs/unknown/queries", body).is(404);
  }

  @Test
  void aBodyThatCanNeverBeReadIsTheClientsFault() throws Exception {
    Sample.of(folder, "misasked", 6).upload(a);
    byte[] badUtf32 = {0, 0, 0, '{', -1, -1, -1, -1};
    for (String path : List.of("/v1/runs/misasked/queries", "/v1/runs/misasked/plans")) {
      a.post(path, "{\"query\": \"possibly true # \\ud800\"}").is(422);
      a.post(path, "{\"query\": \"possibly true\", \"skew\": 1e-2147483648}").is(400);
      a.post(path, "{\"query\": \"possibly true\", \"budget\": 1e2147483647}").is(422);
      a.send("POST", path, BodyPublishers.ofByteArray(badUtf32)).is(400);
    }
  }

  @Test
  void defaultsAndTheOrderOfKeysMakeNoNewQuestion() throws Exception {
    Sample.of(folder, "respelled", 6).upload(a);
    String plain = placeOfQuestion("");
    assertThat(placeOfQuestion(", 'expect': 'never_held', 'unset': {}")).isEqualTo(plain);
    assertThat(placeOfQuestion("definitely", ", 'budget': 1000000000"))
        .isEqualTo(placeOfQuestion("definitely", ""));
    assertThat(placeOfQuestion(", 'budget': 1000000000")).isNotEqualTo(plain);
    assertThat(placeOfQuestion(", 'unset': {'u': 0, 'v': false}"))
        .isEqualTo(placeOfQuestion(", 'unset': {'v': false, 'u': 0}"))
        .isNotEqualTo(plain);
    assertThat(placeOfQuestion(", 'expect': 'held'")).isNotEqualTo(plain);
    assertThat(placeOfQuestion(", 'budget': 7")).isNotEqualTo(plain);
  }

  private static String placeOfQuestion(String moreKeys) throws Exception {
    return placeOfQuestion("possibly", moreKeys);
  }

  private static String placeOfQuestion(String modality, String moreKeys) throws Exception {
    String body = ("{'query': '" + modality + " true'" + moreKeys + "}").replace('\'', '"');
    return a.post("/v1/runs/respelled/queries?wait=100", body).is(200).header("Location");
  }

  @Test
  void submitTakesItsSuiteFromAPipe() throws Exception {
    Path logs = Files.createDirectory(folder.resolve("piped"));
    Files.writeString(logs.resolve("a.jsonl"), "{}");
    Path pipe = folder.resolve("piped.toml");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    // A second reader would find the pipe empty.
    String script = "printf '[q]\\nquery = \"possibly false\"' >$0; while sleep 1; do : >$0; done";
    Process writer = new ProcessBuilder("sh", "-c", script, pipe.toString()).start();
    try {
      Ran ran =
          Ran.cutcheck("submit", logs, "--suite", pipe, "--wait", "--server", cluster.servers());
      assertThat(ran.exit()).as(ran.err()).isZero();
    } finally {
      writer.destroy();
    }
  }

  @Test
  void aSkewIsKeptExactBesideAQueryAndInSubmit() throws Exception {
    Path logs = Files.createDirectory(folder.resolve("timed"));
    Files.writeString(
        logs.resolve("a.jsonl"),
        "{\"ts\":0,\"set\":{\"on\":true}}\n{\"ts\":1,\"set\":{\"on\":false}}");
    Files.writeString(logs.resolve("b.jsonl"), "{\"ts\":3,\"set\":{\"on\":true}}");
    String query = "possibly all(p.on for p in procs)";
    Path suite = Files.writeString(folder.resolve("timed.toml"), "[q]\nquery = '" + query + "'");
    Ran submitted =
        Ran.cutcheck(
            "submit",
            logs,
            "--suite",
            suite,
            "--skew=1.5",
            "--wait",
            "--json",
            "--server",
            cluster.servers());
    assertThat(reports(submitted))
        .isEqualTo(reports(Ran.cutcheck("check", logs, "--suite", suite, "--skew=1.5", "--json")));
    assertThat(submitted.exit()).isZero();

    String path = "/v1/runs/timed/queries?wait=100";
    String body = "{\"query\": \"" + query + "\", \"skew\": %s}";
    assertThat(status(a.post(path, body.formatted("1.99999999999999999999"))))
        .isEqualTo("never_held");
    assertThat(status(a.post(path, body.formatted("\"inf\"")))).isEqualTo("held");
    Answer two = a.post(path, body.formatted("2"));
    assertThat(status(two)).isEqualTo("held");
    assertThat(b.post(path, body.formatted("20e-1")).header("Location"))
        .isEqualTo(two.header("Location"));
    for (String bad : List.of("-1", "true", "[1]", "1e999999999")) {
      a.post(path, body.formatted(bad)).is(422);
    }
  }

  @Test
  void aManifestsSkewCountsAndIsPartOfWhatTheRunIs() throws Exception {
    Path logs = Files.createDirectory(folder.resolve("stated"));
    Files.writeString(
        logs.resolve("a.jsonl"),
        "{\"ts\":0,\"set\":{\"on\":true}}\n{\"ts\":1,\"set\":{\"on\":false}}");
    Files.writeString(logs.resolve("b.jsonl"), "{\"ts\":3,\"set\":{\"on\":true}}");
    String query = "possibly all(p.on for p in procs)";
    Path suite = Files.writeString(folder.resolve("stated.toml"), "[q]\nquery = '" + query + "'");

    a.put("/v1/runs/stated", withSkew(logs, ",\"skew\":1.5")).is(201);
    b.put("/v1/runs/stated", withSkew(logs, ",\"skew\":2")).is(409);
    b.put("/v1/runs/stated", withSkew(logs, "")).is(409);
    b.put("/v1/runs/stated", withSkew(logs, ",\"skew\":15.0e-1")).is(200);
    for (String option : List.of("--json", "--skew=inf")) {
      Ran submitted =
          Ran.cutcheck(
              "submit", logs, "--suite", suite, "--wait", "--server", cluster.servers(), option);
      assertThat(submitted.exit()).as(submitted.err()).isEqualTo("--json".equals(option) ? 0 : 1);
    }
    String path = "/v1/runs/stated/queries?wait=100";
    String body = "{\"query\": \"" + query + "\"%s}";
    assertThat(status(c.post(path, body.formatted("")))).isEqualTo("never_held");
    assertThat(status(c.post(path, body.formatted(", \"skew\": \"inf\"")))).isEqualTo("held");
  }

  private static byte[] withSkew(Path logs, String skew) throws Exception {
    Files.writeString(
        logs.resolve("manifest.json"), "{\"processes\":{\"a\":2,\"b\":1}" + skew + "}");
    var tar = new ByteArrayOutputStream();
    Traces.writeTar(RunSource.of(logs), tar);
    return tar.toByteArray();
  }

  @Test
  void submitRejectsAndIgnoresOtherFilesAsCheckDoes() throws Exception {
    Path suite = Files.writeString(folder.resolve("dumps.toml"), "[q]\nquery = 'possibly false'");
    Path night = Files.createDirectory(folder.resolve("dumps"));
    for (String run : List.of("dump-1", "dump-2", "dump-3")) {
      Path logs = Files.createDirectory(night.resolve(run));
      Files.writeString(logs.resolve("a.jsonl"), "{\"label\":\"" + run + "\"}\n{\"end\":1}");
      Files.write(logs.resolve("core"), new byte[1 << 20]);
    }
    Path tar = night.resolve("dump-4.tar");
    try (var out = Files.newOutputStream(tar)) {
      Traces.writeTar(RunSource.of(night.resolve("dump-3")), out);
    }
    List<Path> runs = List.of(night.resolve("dump-1"), night.resolve("dump-2"), tar);

    for (String glob : List.of("*.png", "core")) {
      var words = new ArrayList<Object>(runs);
      words.addAll(List.of("--suite", suite, "--json", "--strict", "--ignore", glob));
      words.addFirst("check");
      Ran checked = Ran.cutcheck(words.toArray());
      words.set(0, "submit");
      words.addAll(List.of("--wait", "--batch", "dumps", "--server", cluster.servers()));
      Ran submitted = Ran.cutcheck(words.toArray());

      assertThat(submitted.exit()).isEqualTo(checked.exit()).isEqualTo("core".equals(glob) ? 0 : 2);
      assertThat(reports(submitted)).hasSize(3).isEqualTo(reports(checked));
    }
  }

  @Test
  void aBatchIsAskedANewSuite() throws Exception {
    for (int i = 0; i < 4; i++) {
      a.put("/v1/runs/member-" + i + "?batch=night", Sample.of(folder, "member-" + i, i).bytes())
          .is(201);
    }
    b.put("/v1/suites/later", "[yes]\nquery='possibly true'\n[no]\nquery='possibly false'").is(201);
    c.put("/v1/batches/night/checks/later", "").is(202);
    a.put("/v1/runs/late?batch=night", Sample.of(folder, "late", 7).bytes()).is(201);
    Eventually.holds("four reports", () -> summary().get("finished").asInt() == 4);
    assertThat(summary().get("unchecked").toString()).isEqualTo("[\"late\"]");
    b.put("/v1/batches/night/checks/later", "").is(202);
    Eventually.holds("five reports", () -> summary().get("finished").asInt() == 5);
    JsonNode queries = summary().get("queries");
    assertThat(queries.at("/0/counts").toString()).isEqualTo("{\"held\":5}");
    assertThat(queries.at("/1/runs/never_held").valueStream().map(JsonNode::asText))
        .containsExactly("late", "member-0", "member-1", "member-2", "member-3");
    assertThat(a.get("/v1/batches").json().findValuesAsText("name")).contains("night");
    assertThat(a.get("/v1/runs?batch=night&after=member-1").json().get("runs"))
        .hasToString("[\"member-2\",\"member-3\"]");
    assertThat(a.get("/v1/runs?batch=day").json().get("count").asInt()).isZero();
    a.get("/v1/batches/day/checks/later").is(404);
    a.put("/v1/batches/night/checks/unknown", "").is(404);
  }

  @Test
  void aDeletedRunLeavesNoFilesAndFreesItsName() throws Exception {
    Sample old = Sample.of(folder, "doomed", 8).upload(a);
    old.assertIntact(b);
    c.send("DELETE", "/v1/runs/doomed", BodyPublishers.noBody()).is(204);
    a.get(old.reportPath()).is(404);
    b.send("DELETE", "/v1/runs/doomed", BodyPublishers.noBody()).is(204);
    for (int node = 0; node < 3; node++) {
      Path data = cluster.node(node).data();
      Eventually.holds("the files to go", () -> old.filesIn(data).isEmpty());
    }
    Files.copy(Sample.of(folder, "heir", 9).tar(), old.tar(), REPLACE_EXISTING);
    b.put(old.uploadPath(), old.bytes()).is(201);
    old.assertIntact(c);
  }

  @Test
  void clientsThatCrawlOrVanishHoldUpNobodyAndLeaveNothing() throws Exception {
    var sockets = new ArrayList<Socket>();
    for (int i = 0; i < 300; i++) {
      var socket = new Socket(c.node().getHost(), c.node().getPort());
      String start = "PUT /v1/runs/crawl HTTP/1.1\r\nHost: x\r\nContent-Length: 99999\r\n\r\nabc";
      socket
          .getOutputStream()
          .write(start.substring(0, i % 2 == 0 ? 30 : start.length()).getBytes(UTF_8));
      sockets.add(socket);
    }
    Sample.of(folder, "brisk", 10).upload(c).assertIntact(c);
    for (Socket socket : sockets) {
      socket.close();
    }
    Eventually.holds(
        "the scratch files to go",
        () -> {
          try (Stream<Path> files = Files.list(cluster.node(2).data().resolve("tmp"))) {
            return files.noneMatch(Files::isRegularFile);
          }
        });
    a.get("/v1/runs/crawl").is(404);
  }

  @Test
  void everyErrorIsAProblemDocument() throws Exception {
    a.get("/v2/nothing").is(404);
    assertThat(a.post("/v1/runs/r", "").is(405).header("Allow")).isEqualTo("DELETE, GET, PUT");
    for (String name : List.of(".hidden", "a%20b", "a;b", "a%2Fb", "%2E%2E", "x".repeat(129))) {
      a.put("/v1/runs/" + name, new byte[1000]).is(400);
    }
    a.put("/v1/runs/r?batch=..", "").is(400);
    a.put("/v1/runs/r?suite=unknown", new byte[8 << 20]).is(404);
    a.get("/v1/runs/r/checks/s?wait=soon").is(400);
    a.get("/v1/runs/r/checks/s?wait=100").is(404);
  }

  /** Prometheus sees no increase in a counter that first appears with the value 1. */
  @Test
  void everyMetricOfTheAlertRulesIsThereBeforeAnythingGoesWrong() throws Exception {
    String rules = Files.readString(Ran.REPOSITORY.resolve("deploy/alerts.yml"));
    List<String> names =
        Pattern.compile("cutcheck_(?!certificate)\\w+")
            .matcher(rules)
            .results()
            .map(MatchResult::group)
            .toList();

    assertThat(a.get("/metrics").text())
        .contains(names)
        .contains("# TYPE cutcheck_store_damaged_total counter")
        .doesNotContainPattern("(?m)^# HELP cutcheck\\S* *$");
  }

  @Test
  void describesItself() throws Exception {
    a.get("/healthz").is(200);
    assertThat(b.get("/metrics").is(200).text()).contains("cutcheck_members 3");
    // A blank cluster is at the first level.
    a.put("/v1/suites/founding", "[q]\nquery = 'possibly true'").is(201);
    Eventually.holds(
        "the level to rise", () -> c.get("/v1/cluster").json().path("format_level").asInt() == 4);
    JsonNode nodes = c.get("/v1/cluster").is(200).json().get("nodes");
    assertThat(nodes.findValuesAsText("format_level")).containsExactly("4", "4", "4");
    assertThat(nodes.findValuesAsText("leader"))
        .containsExactlyInAnyOrder("true", "false", "false");
    for (var path : a.get("/openapi.json").is(200).json().get("paths").properties()) {
      Answer refusal =
          a.send("PATCH", path.getKey().replaceAll("[{}]", ""), BodyPublishers.noBody());
      assertThat(refusal.is(405).header("Allow").toLowerCase().split(", "))
          .containsExactlyInAnyOrderElementsOf(path.getValue()::fieldNames);
    }
  }

  @Test
  void submitPrintsAndExitsAsCheckDoes() throws Exception {
    Sample good = Sample.of(folder, "submitted", 11);
    Sample broken =
        Sample.of(folder, "refused", Recipe.of(11, 8, 3000).broken(Damage.CAUSAL_CYCLE));
    Ran local = Ran.cutcheck("check", good.tar(), broken.tar(), "--suite", good.suite(), "--json");
    String servers = "http://127.0.0.1:1," + cluster.servers();
    Ran remote =
        Ran.cutcheck(
            "submit",
            good.tar(),
            broken.tar(),
            "--suite",
            good.suite(),
            "--json",
            "--wait",
            "--server",
            servers,
            "--batch",
            "sent");
    assertThat(reports(remote)).hasSize(2).isEqualTo(reports(local));
    assertThat(remote.exit()).isEqualTo(local.exit());

    Path other = Files.writeString(folder.resolve("other.toml"), "[q]\nquery = 'possibly true'");
    Ran again =
        Ran.cutcheck("submit", "--suite", other, "--batch", "sent", "--wait", "--server", servers);
    assertThat(again.out()).contains("submitted");
    assertThat(again.exit()).isEqualTo(1);
    Ran hurried = Ran.cutcheck("submit", good.tar(), "--suite", other, "--server", servers);
    assertThat(hurried.exit()).isZero();
    assertThat(hurried.out()).endsWith("1 run: 1 stored\n");
    assertThat(
            Ran.cutcheck(
                    "submit",
                    good.tar(),
                    "--suite",
                    other,
                    "--server",
                    "http://127.0.0.1:1",
                    "--patience",
                    "1s")
                .exit())
        .isEqualTo(4);
  }

  private static List<JsonNode> reports(Ran ran) throws Exception {
    var reports = new ArrayList<JsonNode>();
    for (String line : ran.out().lines().toList()) {
      reports.add(Sample.withoutStats(Api.JSON.readTree(line)));
    }
    return reports;
  }

  private static String status(Answer answer) {
    return answer.is(200).json().get("status").asText();
  }

  private static JsonNode summary() throws Exception {
    return a.get("/v1/batches/night/checks/later").is(200).json();
  }
}
