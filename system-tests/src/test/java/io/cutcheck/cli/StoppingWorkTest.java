package io.cutcheck.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.generate.Generator;
import io.cutcheck.generate.Recipe;
import io.cutcheck.testkit.Eventually;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Work on a real one-core node takes turns, and stops when it is cancelled or its client goes. */
@Execution(ExecutionMode.CONCURRENT)
class StoppingWorkTest {
  private static final String ENDLESS = "possibly sum(p.x for p in procs) % 101 == 16";
  private static final long HUGE_BUDGET = 1_000_000_000_000_000L;
  private static final String SUITE =
      """
      [before]
      query = 'possibly sum(p.x for p in procs) >= 0'
      [endless]
      query = '%s'
      budget = %d
      [after]
      query = 'possibly sum(p.x for p in procs) > 1000000000000'
      """
          .formatted(ENDLESS, HUGE_BUDGET);

  @TempDir private Path folder;

  @Test
  void aCancelledCheckKeepsItsFinalVerdictsSurvivesARestartAndCanBeResumed() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 3, "--cores", "1")) {
      Api api = cluster.api(1);
      Sample run = endless("hard").upload(cluster.api(0));
      List<String> busy = List.of("held", "running", "never_held");
      Eventually.holds("both quick verdicts", () -> statuses(api, run).equals(busy));

      delete(api, run.reportPath()).is(204);
      delete(cluster.api(2), run.reportPath()).is(204);
      assertThat(statuses(cluster.api(2), run)).containsExactly("held", "cancelled", "never_held");
      awaitIdle(api);
      cluster.node(0).kill();
      cluster.node(0).start();
      cluster.awaitReady(0, 1, 2);
      assertThat(statuses(api, run)).containsExactly("held", "cancelled", "never_held");
      JsonNode proved = api.persist(run.reportPath() + "?wait=100&proofs=true").is(200).json();
      assertThat(proved.at("/verdicts/1/status").asText()).isEqualTo("cancelled");

      api.persist("PUT", run.reportPath(), new byte[0]).is(202);
      assertThat(statuses(api, run)).isEqualTo(busy);
      Eventually.holds("the search", () -> api.get(run.reportPath()).text().contains("searching"));
      delete(api, "/v1/runs/hard/checks/unknown").is(404);
    }
  }

  @Test
  void anUploadThatEndsLateUndoesNeitherACancellationNorADeletion() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1, "--cores", "1")) {
      Api api = cluster.api(0);
      Sample run = endless("hard");
      run.putSuite(api);
      try (Socket first = beginUpload(api, run);
          Socket second = beginUpload(api, run)) {
        run.upload(api);
        delete(api, run.reportPath()).is(204);
        assertThat(endUpload(first, run)).contains(" 200 ");
        assertThat(statuses(api, run)).contains("cancelled");
        run.upload(api);
        assertThat(statuses(api, run)).doesNotContain("cancelled");

        delete(api, "/v1/runs/hard").is(204);
        assertThat(endUpload(second, run)).contains(" 503 ");
        api.get("/v1/runs/hard").is(404);
      }
    }
  }

  @Test
  void callsThatAPausedNodeReadsAfterTheirClientHasGoneUndoNoCancellation() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1, "--cores", "1")) {
      Api api = cluster.api(0);
      Sample run = endless("hard").upload(api);
      delete(api, run.reportPath()).is(204);

      cluster.node(0).pause();
      try (var late = new Socket(api.node().getHost(), api.node().getPort())) {
        String head = "PUT " + run.reportPath() + " HTTP/1.0\r\nHost: localhost\r\n\r\n";
        late.getOutputStream().write(head.getBytes(UTF_8));
        late.shutdownOutput();
        cluster.node(0).resume();
        late.getInputStream().readAllBytes();
      }
      assertThat(statuses(api, run)).contains("cancelled");
    }
  }

  /** Returns once the node asks for the body. */
  private static Socket beginUpload(Api api, Sample run) throws IOException {
    var socket = new Socket(api.node().getHost(), api.node().getPort());
    String head =
        "PUT %s HTTP/1.1\r\n"
            + "Host: localhost\r\n"
            + "Connection: close\r\n"
            + "Expect: 100-continue\r\n"
            + "Content-Length: %d\r\n\r\n";
    socket
        .getOutputStream()
        .write(head.formatted(run.uploadPath(), run.bytes().length).getBytes(UTF_8));
    String proceed = "HTTP/1.1 100 Continue\r\n\r\n";
    assertThat(socket.getInputStream().readNBytes(proceed.length()))
        .asString(UTF_8)
        .isEqualTo(proceed);
    return socket;
  }

  private static String endUpload(Socket socket, Sample run) throws IOException {
    socket.getOutputStream().write(run.bytes());
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }

  @Test
  void aBatchAndAnAdHocQueryAreCancelledFromTheCommandLine() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1, "--cores", "1")) {
      Api api = cluster.api(0);
      Sample run = endless("hard");
      for (int i = 0; i < 12; i++) {
        api.put("/v1/runs/r" + i + "?batch=night", run.bytes()).is(201);
      }
      Files.writeString(
          run.suite(), "[q]\nquery = '%s'\nbudget = %d".formatted(ENDLESS, HUGE_BUDGET));
      String query = ask(api, "r0", 0).header("Location");
      var waiting =
          CompletableFuture.supplyAsync(
              () ->
                  Ran.cutcheck(
                      "submit",
                      "--batch=night",
                      "--suite",
                      run.suite(),
                      "--wait",
                      "--server",
                      cluster.servers()),
              Thread::startVirtualThread);
      Eventually.holds("the jobs", () -> api.get("/v1/cluster").json().get("jobs").asInt() == 13);

      assertThat(Ran.cutcheck("cancel", "--batch=night", "--server", cluster.servers()).exit())
          .isZero();
      assertThat(waiting.get().out()).contains("12 cancelled");
      assertThat(waiting.get().exit()).isEqualTo(3);
      JsonNode summary = api.get("/v1/batches/night/checks/hard").is(200).json();
      assertThat(summary.at("/queries/0/counts")).hasToString("{\"cancelled\":12}");
      assertThat(summary.get("finished").asInt()).isZero();
      assertThat(api.get("/v1/batches/night/checks/hard/digest").json().get("passed").asInt())
          .isZero();

      assertThat(status(api.get(query))).isEqualTo("running");
      assertThat(Ran.cutcheck("cancel", "r0", "--server", cluster.servers()).out())
          .contains("query");
      assertThat(status(api.get(query + "?wait=100"))).isEqualTo("cancelled");
      awaitIdle(api);
      assertThat(status(ask(api, "r0", 0))).isEqualTo("running");
    }
  }

  @Test
  @Tag("alone")
  void aFiniteSearchIsNotKeptWaitingByEndlessOnes() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1, "--cores", "1")) {
      Api api = cluster.api(0);
      api.put("/v1/runs/hard", endless("hard").bytes()).is(201);
      for (int i = 0; i < 6; i++) {
        ask(api, "hard", i);
      }
      Eventually.holds(
          "one to be preempted", () -> api.get("/metrics").text().contains("preemptions"));

      Sample finite = finite().upload(api);
      assertThat(api.get(finite.reportPath() + "?wait=150").json().findValuesAsText("status"))
          .containsOnly("never_held");
    }
  }

  @Test
  void proofsAreNotComputedForAClientThatHasGone() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1, "--cores", "1")) {
      Api api = cluster.api(0);
      Sample run = finite().upload(api);
      api.get(run.reportPath() + "?wait=150").is(200);
      double once = coreSeconds(api);

      var clients = new ArrayList<Socket>();
      for (int i = 0; i < 8; i++) {
        clients.add(new Socket(api.node().getHost(), api.node().getPort()));
        String request =
            "GET " + run.reportPath() + "?proofs=true HTTP/1.1\r\nHost: localhost\r\n\r\n";
        clients.getLast().getOutputStream().write(request.getBytes(UTF_8));
      }
      Eventually.holds("the proofs to start", () -> coreSeconds(api) > once);
      for (Socket client : clients) {
        client.shutdownOutput();
      }
      for (Socket client : clients) {
        try (client) {
          assertThat(new String(client.getInputStream().readAllBytes(), UTF_8))
              .contains("the client has gone");
        }
      }
      awaitIdle(api);
    }
  }

  @Test
  void aBudgetOverTheOperatorsLimitIsRefused() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1, "--max-budget", "2000000000")) {
      Api api = cluster.api(0);
      Sample.of(folder, "run", 1).upload(api).assertIntact(api);
      assertThat(api.put("/v1/suites/big", SUITE).is(422).text())
          .contains("endless", "--max-budget");
      String body = "{\"query\": \"possibly true\", \"budget\": %d}";
      api.post("/v1/runs/run/queries", body.formatted(2_000_000_001)).is(422);
      api.post("/v1/runs/run/queries", body.formatted(2_000_000_000)).is(200);
    }
  }

  private Sample endless(String name) throws IOException {
    Sample run = Sample.of(folder, name, Recipe.of(1, 8, 4000).hot(100_000_000_000_000L, false));
    Files.writeString(run.suite(), SUITE);
    return run;
  }

  /** A search of several seconds. */
  private Sample finite() throws IOException {
    Recipe recipe = Recipe.of(1, 8, 2000).hot(2_000_000_000L, false);
    Sample run = Sample.of(folder, "finite", recipe);
    String query = Generator.generate(recipe).queries().getFirst().query();
    Files.writeString(run.suite(), "[q]\nquery = '%s'\nbudget = %d".formatted(query, HUGE_BUDGET));
    return run;
  }

  private static Api.Answer ask(Api api, String run, int variant) throws Exception {
    String body = "{\"query\": \"%s\", \"budget\": %d}".formatted(ENDLESS, HUGE_BUDGET + variant);
    return api.post("/v1/runs/" + run + "/queries", body).is(200);
  }

  private static Api.Answer delete(Api api, String path) throws Exception {
    return api.send("DELETE", path, BodyPublishers.noBody());
  }

  private static String status(Api.Answer verdict) {
    return verdict.is(200).json().get("status").asText();
  }

  private static List<String> statuses(Api api, Sample run) {
    return api.persist(run.reportPath()).is(200).json().findValuesAsText("status");
  }

  private static double coreSeconds(Api api) throws Exception {
    return api.get("/metrics")
        .text()
        .lines()
        .filter(line -> line.startsWith("cutcheck_work_seconds_total"))
        .mapToDouble(line -> Double.parseDouble(line.replaceAll(".* ", "")))
        .sum();
  }

  private static void awaitIdle(Api api) {
    Eventually.holds(
        "no work on any node",
        () -> {
          JsonNode cluster = api.get("/v1/cluster").json();
          return Stream.of("jobs", "running", "waiting")
              .flatMap(key -> cluster.findValuesAsText(key).stream())
              .allMatch("0"::equals);
        });
  }
}
