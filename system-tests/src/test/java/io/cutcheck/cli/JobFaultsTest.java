package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.generate.Recipe;
import io.cutcheck.testkit.Eventually;
import io.cutcheck.testkit.Machine;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A crash may delay a job, but never loses it or changes its answer. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("long")
class JobFaultsTest {
  private static final String CRASH_AT = "CUTCHECK_CRASH_AT";

  /** Its second query is a search that outlasts any test. */
  private static final String ENDLESS =
      """
      [quick]
      query = 'possibly sum(p.x for p in procs) >= 0'
      [endless]
      query = 'possibly sum(p.x for p in procs) % 101 == 16'
      budget = 1_000_000_000_000_000
      """;

  @TempDir private Path folder;

  @ParameterizedTest
  @CsvSource({
    "201, upload_received upload_validated upload_kept",
    "201, upload_replicated upload_recorded job_started",
    "201, verdict_decided verdict_replicated verdict_recorded",
    "202, upload_recorded upload_validated job_started",
    "202, verdict_decided verdict_replicated verdict_recorded"
  })
  void aNodeMayDieAtAnyStep(int status, String points) throws Exception {
    Path onlyTheVictim = folder.resolve("only-the-victim");
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 3)) {
      for (int other = 1; other < 3; other++) {
        cluster.node(other).kill();
        cluster.node(other).start(Map.of("CUTCHECK_NO_JOBS_WHILE", onlyTheVictim.toString()));
        cluster.awaitReady(other);
      }
      Machine victim = cluster.node(0);
      victim.kill();
      for (String point : points.split(" ")) {
        Files.createFile(onlyTheVictim);
        victim.start(Map.of(CRASH_AT, point));
        cluster.awaitReady(0);
        Sample run = Sample.of(folder, point, 1);
        run.putSuite(cluster.api(1));
        boolean acknowledged = acknowledges(cluster.api(0), run, status);
        Eventually.holds("the crash at " + point, () -> !victim.isRunning());
        assertThat(victim.log()).contains("crash point " + point);
        Files.delete(onlyTheVictim);

        boolean recorded = cluster.api(1).persist("/v1/runs/" + point).status() == 200;
        assertThat(recorded || !acknowledged).isTrue();
        if (!recorded) {
          run.upload(cluster.api(2));
        }
        run.assertIntact(cluster.api(1));
      }
      assertThat(cluster.api(1).persist("/v1/cluster").json().get("alarms")).isEmpty();
    }
  }

  @Test
  void anAbandonedUploadIsCleanedUp() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 3)) {
      cluster.node(0).kill();
      cluster.node(0).start(Map.of(CRASH_AT, "upload_replicated"));
      cluster.awaitReady(0);
      Sample run = Sample.of(folder, "abandoned", 1);
      run.putSuite(cluster.api(0));
      assertThat(acknowledges(cluster.api(0), run, 201)).isFalse();
      assertThat(run.hasSoundCopyIn(cluster.node(0).data())).isTrue();
      Eventually.holds("the crash", () -> !cluster.node(0).isRunning());
      cluster.node(0).start();
      for (int node = 0; node < 3; node++) {
        Path data = cluster.node(node).data();
        Eventually.holds("its files to go", () -> run.filesIn(data).isEmpty());
      }
    }
  }

  @Test
  void aTakeoverInMidCheckKeepsTheFinishedVerdicts() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 3, "--cores", "1")) {
      Sample run = endless("hard").upload(cluster.api(0));
      Api reader = cluster.api(1);
      Eventually.holds("the quick verdict", () -> !isRunning(verdict(reader, run, 0)));
      JsonNode quick = verdict(reader, run, 0);

      cluster.node(0).kill();
      Eventually.holds(
          "another node to search",
          () ->
              reader.get("/v1/cluster").json().findValues("searches").toString().contains("hard"));
      assertThat(verdict(reader, run, 0)).isEqualTo(quick);
      assertThat(isRunning(verdict(reader, run, 1))).isTrue();
    }
  }

  @Test
  void longSearchesStarveNeitherChecksNorQueriesAndEndWithTheirRuns() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1, "--cores", "1")) {
      Api api = cluster.api(0);
      for (int i = 0; i < 4; i++) {
        endless("hard-" + i).upload(api);
      }
      Sample.of(folder, "ordinary", 1).upload(api).assertIntact(api);
      String query = "{\"query\": \"possibly true\"}";
      assertThat(isRunning(api.post("/v1/runs/hard-0/queries?wait=100", query).json())).isFalse();

      for (int i = 0; i < 4; i++) {
        api.send("DELETE", "/v1/runs/hard-" + i, BodyPublishers.noBody()).is(204);
      }
      Eventually.holds("no jobs", () -> api.get("/v1/cluster").json().get("jobs").asInt() == 0);
    }
  }

  @Test
  void aJobThatKeepsKillingItsNodeIsSetAsideButNotForGood() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Api api = cluster.api(0);
      Machine node = cluster.node(0);
      Sample run = Sample.of(folder, "poison", 1);
      run.putSuite(api);
      node.kill();
      for (int crash = 0; crash < 5; crash++) {
        node.start(Map.of(CRASH_AT, "job_started"));
        if (crash == 0) {
          cluster.awaitReady(0);
          acknowledges(api, run, 201);
        }
        Eventually.holds("the crash", () -> !node.isRunning());
      }

      node.start();
      cluster.awaitReady(0);
      JsonNode verdict = verdict(api, run, 0);
      assertThat(isRunning(verdict)).isTrue();
      assertThat(verdict.get("progress").asText()).startsWith("set aside after 5 failed attempts");
      run.assertIntact(api);
    }
  }

  @Test
  void aPlainUploadIsAnsweredThoughItsJobWasSetAsideBeforeItHadReadTheRun() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Api api = cluster.api(0);
      Machine node = cluster.node(0);
      Sample run = Sample.of(folder, "poison", 1);
      run.putSuite(api);
      node.kill();
      for (int crash = 0; crash < 5; crash++) {
        node.start(Map.of(CRASH_AT, "upload_validated"));
        if (crash == 0) {
          cluster.awaitReady(0);
          assertThat(acknowledges(api, run, 201)).isFalse();
        }
        Eventually.holds("the crash", () -> !node.isRunning());
      }

      node.start();
      cluster.awaitReady(0);
      assertThat(api.put(run.uploadPath(), run.bytes()).status()).isIn(200, 201);
      run.assertIntact(api);
    }
  }

  /** Each run of the backlog keeps the core for two seconds before it counts as long. */
  @Test
  void aPlainUploadIsJudgedAheadOfTheBacklog() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1, "--cores", "1")) {
      Api api = cluster.api(0);
      Sample run = endless("run");
      run.putSuite(api);
      for (int i = 0; i < 100; i++) {
        api.sendOnce(
                api.request("/v1/runs/early" + i + "?suite=run&batch=night")
                    .header("Prefer", "respond-async")
                    .PUT(BodyPublishers.ofByteArray(run.bytes())))
            .is(202);
      }
      api.put("/v1/runs/plain?suite=run&batch=night", run.bytes()).is(201);
      api.put("/v1/runs/early99?suite=run&batch=night", run.bytes()).is(200);
      api.put("/v1/runs/bad?suite=run&batch=night", unmatchedReceive()).is(422);
    }
  }

  private byte[] unmatchedReceive() throws Exception {
    var tar = new ByteArrayOutputStream();
    Traces.writeTar(RunSource.ofLogs("bad", Map.of("p.jsonl", "{\"recv\":[\"m7\"]}\n")), tar);
    return tar.toByteArray();
  }

  @Test
  void otherNodesCheckWhatOneNodeIsSent() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 3, "--cores", "1");
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Sample run = Sample.of(folder, "run", Recipe.of(1, 16, 300_000));
      Api hot = cluster.api(0);
      run.putSuite(hot);
      List<String> names = IntStream.range(0, 12).mapToObj(i -> "/v1/runs/copy-" + i).toList();
      var uploads =
          names.stream().map(n -> threads.submit(() -> hot.put(n + "?suite=run", run.bytes())));
      for (Future<Api.Answer> upload : uploads.toList()) {
        upload.get().is(201);
      }

      JsonNode expected = run.localReport().get("verdicts");
      for (String name : names) {
        JsonNode report = hot.get(name + "/checks/run?wait=100").is(200).json();
        assertThat(Sample.withoutStats(report).get("verdicts")).isEqualTo(expected);
      }
      assertThat(cluster.api(1).get("/metrics").text() + cluster.api(2).get("/metrics").text())
          .contains("cutcheck_verdicts_total");
    }
  }

  @Test
  void adHocQueriesOverManyRunsCannotFillTheCatalog() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1, "--query-space", "1")) {
      Api api = cluster.api(0);
      byte[] tar = Sample.of(folder, "run", 1).bytes();
      for (int run = 0; run < 9; run++) {
        api.put("/v1/runs/run-" + run, tar).is(201);
      }
      String path = "/v1/runs/run-%d/queries?wait=100";
      String body = "{\"query\": \"possibly %d > 1%s and true\"}";
      String wordy = body.formatted(0, " ".repeat(60_000));
      var first = api.post(path.formatted(0), wordy).is(200).json();
      for (int run = 1; run < 8; run++) {
        api.post(path.formatted(run), wordy).is(200);
      }
      assertThat(api.post(path.formatted(8), wordy).is(503).text()).contains("--query-space");

      // The other half is for short ones, at 2 KiB each.
      String padding = " ".repeat(500);
      for (int i = 0; i < 252; i++) {
        api.post(path.formatted(1), body.formatted(i, padding)).is(200);
      }
      api.post(path.formatted(8), body.formatted(0, padding)).is(503);
      assertThat(api.post(path.formatted(0), wordy).is(200).json()).isEqualTo(first);

      api.send("DELETE", "/v1/runs/run-1", BodyPublishers.noBody()).is(204);
      api.post(path.formatted(8), wordy).is(200);
    }
  }

  @Test
  void overloadIsRefusedAndNotQueuedWithoutEnd() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1, "--cores", "1")) {
      Api api = cluster.api(0);
      api.put("/v1/runs/hard", endless("hard").bytes()).is(201);
      String body =
          "{\"query\": \"possibly sum(p.x for p in procs) % 101 == 16\", \"budget\":"
              + " 10000000000000";
      for (int i = 100; i < 100 + 256; i++) {
        api.post("/v1/runs/hard/queries", body + i + "}").is(200);
      }
      assertThat(api.post("/v1/runs/hard/queries", body + "999}").is(503).header("Retry-After"))
          .isNotNull();
      api.post("/v1/runs/hard/queries", body + "100}").is(200);
    }
  }

  @Test
  void aNodeThatIsStoppedInMidUploadDoesNotBlameTheClient() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      try (Socket quitter = startUpload(cluster, "short")) {
        quitter.shutdownOutput();
        assertThat(new String(quitter.getInputStream().readAllBytes())).startsWith("HTTP/1.1 400");
      }
      var uploads = new ArrayList<Socket>();
      for (int i = 0; i < 50; i++) {
        uploads.add(startUpload(cluster, "run-" + i));
      }
      Path scratch = cluster.node(0).data().resolve("tmp");
      Eventually.holds(
          "the uploads", () -> scratch.toFile().list((_, f) -> f.startsWith("spool")).length == 50);
      cluster.node(0).stop();
      for (Socket upload : uploads) {
        try (upload) {
          assertThat(new String(upload.getInputStream().readAllBytes()))
              .matches("(?s)|HTTP/1.1 503.*");
        }
      }
    }
  }

  private static Socket startUpload(TestCluster cluster, String run) throws IOException {
    var socket = new Socket(cluster.url(0).getHost(), cluster.url(0).getPort());
    String start = "PUT /v1/runs/" + run + " HTTP/1.1\r\nHost: x\r\nContent-Length: 999\r\n\r\nabc";
    socket.getOutputStream().write(start.getBytes(StandardCharsets.UTF_8));
    return socket;
  }

  private Sample endless(String name) throws IOException {
    Sample run = Sample.of(folder, name, Recipe.of(1, 8, 4000).hot(100_000_000_000_000L, false));
    Files.writeString(run.suite(), ENDLESS);
    return run;
  }

  private static boolean acknowledges(Api api, Sample run, int status) throws Exception {
    var request = api.request(run.uploadPath()).PUT(BodyPublishers.ofByteArray(run.bytes()));
    try {
      api.sendOnce(status == 202 ? request.header("Prefer", "respond-async") : request).is(status);
      return true;
    } catch (IOException died) {
      return false;
    }
  }

  private static JsonNode verdict(Api api, Sample run, int index) {
    return api.persist(run.reportPath()).is(200).json().get("verdicts").get(index);
  }

  private static boolean isRunning(JsonNode verdict) {
    return verdict.get("status").asText().equals("running");
  }
}
