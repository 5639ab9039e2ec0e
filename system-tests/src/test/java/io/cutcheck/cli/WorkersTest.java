package io.cutcheck.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Envelope;
import io.cutcheck.cluster.catalog.Request;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.lifecycle.DeleteRun;
import io.cutcheck.cluster.common.ApiHeaders;
import io.cutcheck.cluster.jobs.JobRecord;
import io.cutcheck.cluster.queue.Capacity;
import io.cutcheck.cluster.queue.SearchNeeds;
import io.cutcheck.cluster.queue.WorkCall;
import io.cutcheck.cluster.security.Credentials;
import io.cutcheck.cluster.security.Role;
import io.cutcheck.cluster.security.Tls;
import io.cutcheck.cluster.worker.WorkApi;
import io.cutcheck.generate.Recipe;
import io.cutcheck.query.Report;
import io.cutcheck.testkit.Eventually;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Real workers check a cluster's runs, whatever befalls them, and can do nothing else. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("long")
class WorkersTest {
  private static final String ENDLESS =
      """
      [quick]
      query = 'possibly sum(p.x for p in procs) >= 0'
      [endless]
      query = 'possibly sum(p.x for p in procs) % 101 == 16'
      budget = 1_000_000_000_000_000
      """;

  @TempDir private Path folder;

  @Test
  void theyGiveTheLocalVerdictsAndMayAllVanish() throws Exception {
    try (var cluster =
        TestCluster.withWorkers(
            folder.resolve("cluster"), 1, 4, false, "--cores=1", "--checkpoint-every=1s")) {
      Api api = cluster.api(0);
      awaitWorkers(api, 4);
      Sample.of(folder, "small", 1).upload(api).assertIntact(api);
      Sample large = Sample.of(folder, "large", Recipe.of(1, 16, 100_000)).upload(api);
      assertThat(
              api.get(large.reportPath() + "?wait=100")
                  .is(200)
                  .json()
                  .get("verdicts")
                  .findValuesAsText("status"))
          .doesNotContain("running");
      assertThat(Sample.withoutStats(api.get(large.reportPath()).json()))
          .isEqualTo(large.localReport());
      api.put("/v1/runs/bad", new byte[] {1, 2, 3}).is(422);
      assertThat(cluster.node(0).log()).doesNotContain("checked ");

      Sample hard =
          Sample.of(folder, "hard", Recipe.of(1, 8, 4000).hot(100_000_000_000_000L, false));
      Files.writeString(hard.suite(), ENDLESS);
      hard.upload(api);
      Eventually.holds(
          "a checkpoint", () -> logsOf(cluster).contains("hard,hard@v1 has saved a search"));
      Eventually.holds(
          "the quick verdict",
          () ->
              !"running"
                  .equals(api.get(hard.reportPath()).json().at("/verdicts/0/status").asText()));
      Eventually.holds(
          "helpers", () -> api.get(hard.reportPath()).text().contains("searching on 4 nodes"));
      String holder = holder(api);
      cluster.worker(Integer.parseInt(holder.substring(holder.length() - 1))).pause();
      Eventually.holds(
          "another worker to go on",
          () -> logsOf(cluster).contains("hard,hard@v1 resumes a search"));

      IntStream.range(0, 4).forEach(worker -> cluster.worker(worker).kill());
      Eventually.holds(
          "the node to go on",
          () -> cluster.node(0).log().contains("hard,hard@v1 resumes a search"));
      Sample.of(folder, "later", 2).upload(api).assertIntact(api);
      assertThat(api.get("/metrics").text())
          .contains("cutcheck_backlog_jobs 1.0", "cutcheck_workers 0.0");
      assertThat(api.get("/v1/cluster").json().get("alarms")).isEmpty();
    }
  }

  private static void awaitWorkers(Api api, int count) {
    Eventually.holds(
        "the workers", () -> api.get("/v1/cluster").json().get("workers").asInt() == count);
  }

  private static String holder(Api api) throws Exception {
    return api.get("/v1/runs/hard").json().at("/checks/0/owner").asText();
  }

  private static String logsOf(TestCluster cluster) throws IOException {
    var logs = new StringBuilder();
    for (int worker = 0; worker < 4; worker++) {
      logs.append(cluster.worker(worker).log());
    }
    return logs.toString();
  }

  @Test
  void theirTokenOpensOnlyTheJobsThatTheyAreGranted() throws Exception {
    try (var cluster =
        TestCluster.withWorkers(folder.resolve("cluster"), 1, 1, true, "--cores=1")) {
      Credentials ours = cluster.credentials();
      Sample run = Sample.of(folder, "run", 1);
      Eventually.holds("the worker", () -> cluster.worker(0).log().contains("taking jobs"));
      Ran sent =
          Ran.cutcheck(
              "submit",
              run.tar(),
              "--server",
              cluster.servers(),
              "--suite",
              run.suite(),
              "--wait",
              "--cacert",
              ours.authorityFile(),
              "--token-file",
              ours.tokenFile(Role.WRITE));
      assertThat(sent.exit()).as(sent.err()).isIn(0, 1);
      Eventually.holds("the worker's check", () -> cluster.worker(0).log().contains("checked run"));
      cluster.worker(0).stop();

      var caller = new WorkerCaller(cluster.url(0), ours);
      WorkApi.Granted granted = caller.call(1);
      for (int number = 2; granted.passes().isEmpty(); number++) {
        assertThat(number).as("a worker that calls is preferred to the node").isLessThan(50);
        caller.send(Role.WRITE, "PUT", "/v1/suites/other" + number, null, ENDLESS.getBytes(UTF_8));
        caller.send(Role.WRITE, "PUT", "/v1/runs/run/checks/other" + number, null, new byte[0]);
        granted = caller.call(number);
      }
      CheckId job = granted.grant().begin().getFirst().job().id();
      String pass = granted.passes().getFirst().text();
      var foreign = new CheckId(job.runId(), job.run(), "run@v1");

      assertThat(caller.status(Role.WORKER, WorkApi.LOGS, pass)).isEqualTo(200);
      assertThat(caller.status(Role.WORKER, WorkApi.LOGS, null)).isEqualTo(403);
      assertThat(caller.status(Role.WORKER, WorkApi.LOGS, "A" + pass)).isEqualTo(403);
      assertThat(caller.status(Role.ADMIN, WorkApi.LOGS, pass)).isEqualTo(403);
      assertThat(caller.status(Role.WORKER, "/v1/runs/run/logs", pass)).isEqualTo(403);
      assertThat(caller.ask(pass, new JobRecord.Read(job))).isEqualTo(200);
      assertThat(caller.ask(pass, new JobRecord.Read(foreign))).isEqualTo(403);
      assertThat(caller.ask(pass, new DeleteRun(Call.at(1_000), "run"))).isEqualTo(403);
      assertThat(
              caller
                  .send(Role.WORKER, "POST", WorkApi.CALL, null, "{}".getBytes(UTF_8))
                  .statusCode())
          .isEqualTo(400);

      Files.copy(
          ours.tokenFile(Role.READ),
          ours.tokenFile(Role.WORKER),
          StandardCopyOption.REPLACE_EXISTING);
      cluster.worker(0).start();
      Eventually.holds("a worker with another token to end", () -> !cluster.worker(0).isRunning());
      assertThat(cluster.worker(0).log()).contains("refuses this worker", "worker.token");
    }
  }

  /** Makes a worker's calls by hand. */
  private record WorkerCaller(URI node, Credentials credentials) {
    WorkApi.Granted call(long number) throws Exception {
      var capacity = new Capacity(Capacity.Kind.WORKER, 64, 1L << 30, false);
      var call =
          new WorkCall(
              "worker/by-hand",
              1,
              number,
              number - 1,
              capacity,
              List.of(),
              SearchNeeds.NONE,
              1,
              500);
      byte[] answer =
          send(Role.WORKER, "POST", WorkApi.CALL, null, CatalogCodec.write(call)).body();
      return CatalogCodec.read(answer, WorkApi.Granted.class);
    }

    int ask(String pass, Request<?> request) throws Exception {
      return send(
              Role.WORKER, "POST", WorkApi.CATALOG, pass, CatalogCodec.write(Envelope.of(request)))
          .statusCode();
    }

    int status(Role role, String path, String pass) throws Exception {
      return send(role, "GET", path, pass, new byte[0]).statusCode();
    }

    HttpResponse<byte[]> send(Role role, String method, String path, String pass, byte[] body)
        throws Exception {
      var request =
          HttpRequest.newBuilder(node.resolve(path))
              .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
              .header("Authorization", "Bearer " + credentials.token(role))
              .header(ApiHeaders.API, "" + ApiHeaders.API_VERSION)
              .header(WorkApi.ENGINE_HEADER, Report.ENGINE)
              .header(WorkApi.PASS_HEADER, Objects.toString(pass, "none"));
      try (HttpClient http =
          HttpClient.newBuilder().sslContext(Tls.trusting(credentials.authorityFile())).build()) {
        return http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
      }
    }
  }
}
