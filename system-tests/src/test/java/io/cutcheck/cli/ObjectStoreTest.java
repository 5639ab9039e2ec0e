package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.testkit.Eventually;
import io.cutcheck.testkit.Machine;
import io.cutcheck.testkit.TestS3;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Real nodes on a real S3 server. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("long")
class ObjectStoreTest {
  @TempDir private Path folder;

  @Test
  void aNodeWithAnotherStoreRefusesToStart() throws Exception {
    try (var s3 = startS3();
        var cluster = TestCluster.up(folder.resolve("disks"), 3)) {
      Sample run = Sample.of(folder, "run", 1).upload(cluster.api(0));
      cluster.node(2).stop();
      try (Machine wrong = cluster.node(2).withFlags(s3.flags())) {
        wrong.start();
        Eventually.holds("it to exit", () -> !wrong.isRunning());
        assertThat(wrong.log()).contains("but this node would use s3://");
      }
      run.assertIntact(cluster.api(1));
    }
  }

  @Test
  void allNodesMayBeDestroyedTogetherAndTheBucketBringsEverythingBack() throws Exception {
    try (var s3 = startS3()) {
      Sample run = Sample.of(folder, "run", 1);
      String report;
      String issue;
      try (var cluster = TestCluster.up(folder.resolve("first"), 3, s3.flags())) {
        run.upload(cluster.api(0)).assertIntact(cluster.api(1));
        cluster.api(2).put("/v1/runs/run?batch=night", run.bytes()).is(200);
        cluster.api(2).put("/v1/runs/run", Sample.of(folder, "other", 2).bytes()).is(409);
        report = cluster.api(2).get(run.reportPath()).text();
        assertThat(cluster.underReplicated(0)).isZero();
        assertThat(cluster.node(0).data().resolve("store").toFile().list()).isNullOrEmpty();

        cluster.api(0).put("/v1/suites/fails", "[q]\nquery = 'possibly true'\n").is(201);
        cluster.api(0).put("/v1/batches/night/checks/fails", "").is(202);
        cluster.api(0).get("/v1/runs/run/checks/fails?wait=60").is(200);
        JsonNode issues = cluster.api(1).get("/v1/suites/fails/issues").json();
        issue = "/v1/suites/fails/issues/" + issues.at("/issues/0/id").asText();
        cluster.api(2).put(issue + "/mute", "{\"note\":\"known\"}").is(204);

        cluster.api(0).put("/v1/runs/deleted", run.bytes()).is(201);
        cluster.api(1).send("DELETE", "/v1/runs/deleted", BodyPublishers.noBody()).is(204);
        Eventually.holds("its objects to go", () -> s3.objectsOf("deleted").isEmpty());
      }

      try (var cluster = TestCluster.up(folder.resolve("second"), 1)) {
        run.putSuite(cluster.api(0)); // A blank cluster has no store yet.
        cluster.node(0).kill();
        try (Machine wrong = cluster.node(0).withFlags(s3.flags())) {
          wrong.start();
          Eventually.holds(
              "a refusal", () -> wrong.log().contains("Give every node the same --store"));
        }
        cluster.node(0).wipeDisk();
        try (Machine fresh = cluster.node(0).withFlags(s3.flags())) {
          fresh.start();
          Api api = cluster.api(0);
          Eventually.holds("advice", () -> api.get("/readyz").text().contains("cluster rebuild"));
          assertThat(cutcheck("cluster", "rebuild", "--server", cluster.servers()).exit()).isZero();
          assertThat(api.persist("/v1/runs").is(200).json().get("runs")).hasSize(1);
          assertThat(api.persist(run.reportPath()).is(200).text()).isEqualTo(report);
          assertThat(api.get("/v1/batches/night").json().get("runs")).hasToString("[\"run\"]");
          run.assertIntact(api);
          api.put("/v1/batches/night/checks/fails", "").is(202);
          api.get("/v1/runs/run/checks/fails?wait=60").is(200);
          assertThat(api.get(issue).is(200).json().path("note").asText()).isEqualTo("known");
        }
      }
    }
  }

  @Test
  void aSecondClusterIsRefusedWhileTheOwnerLivesAndADisplacedOwnerSaysSo() throws Exception {
    try (var s3 = startS3();
        var first = TestCluster.up(folder.resolve("first"), 1, s3.flags());
        var second = TestCluster.up(folder.resolve("second"), 1)) {
      Api owner = first.api(0);
      Api other = second.api(0);
      Sample run = Sample.of(folder, "run", 1).upload(owner);
      second.node(0).kill();
      second.node(0).wipeDisk();
      try (Machine mistaken = second.node(0).withFlags(s3.flags())) {
        mistaken.start();
        Ran refused = cutcheck("cluster", "rebuild", "--server", second.servers());
        assertThat(refused.err()).contains("a cluster is still writing to s3://store/prod");
        assertThat(refused.exit()).isEqualTo(2);
        assertThat(other.get("/readyz").is(503).text()).doesNotContain("cluster rebuild");
        run.assertIntact(owner);

        first.node(0).pause();
        assertThat(cutcheck("cluster", "rebuild", "--server", second.servers()).exit()).isZero();
        first.node(0).resume();

        owner.put("/v1/runs/later", run.bytes()).is(503);
        Eventually.holds("an alarm", () -> owner.get("/readyz").text().contains("has taken over"));
        assertThat(owner.get("/v1/cluster").is(503).text()).contains("has taken over");
        assertThat(owner.get("/metrics").text()).contains("cutcheck_store_displaced 1");
        Eventually.holds("a warning", () -> first.node(0).log().contains("has taken over"));
        second.awaitReady(0);
        run.assertIntact(other);
      }
    }
  }

  @Test
  void aStoreThatIsDownOrReturnsWrongBytesGivesAnErrorAndNeverAnAnswer() throws Exception {
    try (var s3 = startS3();
        var cluster = TestCluster.up(folder.resolve("cluster"), 1, s3.flags())) {
      Api api = cluster.api(0);
      Sample run = Sample.of(folder, "run", 1).upload(api);
      api.persist(run.reportPath() + "?wait=100").is(200);

      s3.server().kill();
      assertThat(api.put("/v1/runs/more", run.bytes()).is(503).text()).contains("s3://store/prod");
      api.get("/v1/runs/more").is(404);
      api.get(run.reportPath()).is(503);
      Eventually.holds(
          "an alarm", () -> api.get("/metrics").text().contains("cutcheck_store_unreachable 1"));
      s3.startServer();
      Eventually.holds(
          "its end", () -> api.get("/metrics").text().contains("cutcheck_store_unreachable 0"));

      for (Path object : s3.objectsOf("run")) {
        if (!object.getFileName().toString().startsWith("manifest")) {
          byte[] bytes = Files.readAllBytes(object);
          bytes[bytes.length / 2] ^= 1;
          Files.write(object, bytes);
        }
      }
      assertThat(api.get("/v1/runs/run/logs").is(503).text()).contains("no sound copy");
      api.get(run.reportPath()).is(503);
      api.persist("PUT", "/v1/runs/run", run.bytes()).is(200);
      run.assertIntact(api);
    }
  }

  /** {@code -Doutage.seconds=600} makes it a long one. A worker is replaced every 25 s of it. */
  @Test
  void jobsOutlastAnOutageOfTheBucketAndTheLossOfAllWorkers() throws Exception {
    Path noJobs = Files.createFile(folder.resolve("no-jobs"));
    Map<String, String> withheld = Map.of("CUTCHECK_NO_JOBS_WHILE", noJobs.toString());
    try (var s3 = startS3();
        var cluster = TestCluster.withWorkers(folder.resolve("cluster"), 1, 2, false, s3.flags())) {
      List<Machine> workers = List.of(cluster.worker(0), cluster.worker(1));
      workers.forEach(Machine::kill);
      cluster.node(0).stop();
      cluster.node(0).start(withheld);
      cluster.awaitReady(0);
      Api api = cluster.api(0);
      var runs = new ArrayList<Sample>();
      for (int seed = 1; seed <= 4; seed++) {
        Sample run = Sample.of(folder, "run" + seed, seed);
        run.putSuite(api);
        api.sendOnce(
                api.request(run.uploadPath())
                    .header("Prefer", "respond-async")
                    .PUT(BodyPublishers.ofByteArray(run.bytes())))
            .is(202);
        runs.add(run);
      }

      s3.server().kill();
      Files.delete(noJobs);
      for (Machine worker : workers) {
        worker.start();
      }
      for (int second = 1; second <= Integer.getInteger("outage.seconds", 10); second++) {
        Thread.sleep(1000);
        if (second % 25 == 0) {
          workers.get(second % 2).kill();
          workers.get(second % 2).start();
        }
      }
      workers.forEach(Machine::kill);
      workers.getFirst().start();
      s3.startServer();

      for (Sample run : runs) {
        run.assertIntact(api);
      }
      assertThat(api.persist("/v1/cluster").json().get("alarms")).isEmpty();
    }
  }

  @Test
  void aNodeThatCannotReadTheReportsDoesNotDenyAnIssue() throws Exception {
    try (var s3 = startS3();
        var cluster = TestCluster.up(folder.resolve("cluster"), 1, s3.flags())) {
      Api api = cluster.api(0);
      api.put("/v1/suites/s", "[q]\nquery = 'possibly true'\n").is(201);
      api.put("/v1/runs/run?suite=s&batch=b", Sample.of(folder, "run", 1).bytes()).is(201);
      api.get("/v1/runs/run/checks/s?wait=60").is(200);
      JsonNode issues = api.get("/v1/suites/s/issues").is(200).json();
      String mute = "/v1/suites/s/issues/" + issues.at("/issues/0/id").asText() + "/mute";

      s3.server().kill();
      api.put(mute, "").is(503);
      s3.startServer();
      api.persist("PUT", mute, new byte[0]).is(204);
      api.put("/v1/suites/s/issues/00000000/mute", "").is(404);
    }
  }

  /** The later catalog may return, and would undo it. */
  @Test
  void aCatalogThatIsBehindItsBucketDeletesNothingUntilItIsRebuilt() throws Exception {
    try (var s3 = startS3();
        var cluster = TestCluster.up(folder.resolve("cluster"), 1, s3.flags())) {
      Api api = cluster.api(0);
      Machine node = cluster.node(0);
      byte[] logs = Sample.of(folder, "run", 1).bytes();
      api.put("/v1/runs/run", logs).is(201);
      api.put("/v1/runs/member?batch=night", logs).is(201);
      node.kill();
      Path old = node.copyDisk();
      node.start();
      cluster.awaitReady(0);
      api.persist("PUT", "/v1/runs/lost", logs).is(201);
      node.kill();
      Files.move(node.data().resolve("keeper"), folder.resolve("lost"));
      Files.move(old.resolve("keeper"), node.data().resolve("keeper"));
      node.start();
      Eventually.holds("advice", () -> api.get("/readyz").text().contains("cluster rebuild"));

      List<String> paths = List.of("/v1/runs/run", "/v1/runs/lost", "/v1/batches/night");
      for (String path : paths) {
        api.get(path).is(503);
        assertThat(api.send("DELETE", path, BodyPublishers.noBody()).is(503).text())
            .contains("cluster rebuild");
      }
      assertThat(cutcheck("cluster", "rebuild", "--server", cluster.servers()).exit()).isZero();
      for (String path : paths) {
        api.persist(path).is(200);
        api.persist("DELETE", path, new byte[0]);
        api.get(path).is(404);
      }
    }
  }

  @Test
  void runsExpireFromTheBucket() throws Exception {
    try (var s3 = startS3();
        var cluster = TestCluster.up(folder.resolve("cluster"), 1, s3.flags("--retention=4s"))) {
      cluster.api(0).put("/v1/runs/run", Sample.of(folder, "run", 1).bytes()).is(201);
      assertThat(s3.objectsOf("run")).isNotEmpty();
      Eventually.holds("its objects to go", () -> s3.objectsOf("run").isEmpty());
      cluster.api(0).get("/v1/runs/run").is(404);
    }
  }

  @Test
  void submitChecksRunsThatLieInAnAllowedBucket() throws Exception {
    try (var s3 = startS3();
        var cluster =
            TestCluster.up(
                folder.resolve("cluster"),
                1,
                "--store-endpoint=" + s3.endpoint(),
                "--source-bucket=s3://logs/night")) {
      Path night = Files.createDirectories(s3.folder().resolve("logs/night"));
      Sample tar = Sample.of(folder, "seed-1.tar", 1);
      Files.copy(tar.tar(), night.resolve("seed-1.tar"));
      Files.copy(
          tar.tar(),
          Files.createDirectories(s3.folder().resolve("logs/nightly")).resolve("secret"));
      cutcheck(
          "generate",
          "--seed=1",
          "--processes=8",
          "--events=3000",
          "--out",
          night.resolve("seed-2"));
      Function<String, Ran> submit =
          run ->
              cutcheck(
                  "submit",
                  run,
                  "--suite",
                  tar.suite(),
                  "--wait",
                  "--json",
                  "--server",
                  cluster.servers());

      Ran remote = submit.apply("s3://logs/night/seed-*");

      Ran local =
          cutcheck(
              "check",
              night.resolve("seed-1.tar"),
              night.resolve("seed-2"),
              "--suite",
              tar.suite(),
              "--json");
      assertThat(reports(remote)).as(remote.err()).hasSize(2).isEqualTo(reports(local));
      assertThat(remote.exit()).isEqualTo(local.exit());
      assertThat(submit.apply("s3://logs/night/absent").err())
          .contains("there is no tar or folder");
      assertThat(submit.apply("s3://logs/nightly/secret").err()).contains("--source-bucket");
      assertThat(submit.apply("s3://logs/*").err()).contains("--source-bucket");

      Path zone = Files.createDirectories(night.resolve("zoned/zone-b"));
      Files.writeString(zone.resolve("b.jsonl"), "{\"end\":0}\n");
      Files.writeString(zone.resolveSibling("a.jsonl"), "{\"end\":0}\n");
      Ran nested = submit.apply("s3://logs/night/zoned");
      assertThat(nested.out()).contains("malformed", "zone-b/b.jsonl");
      assertThat(reports(nested))
          .isEqualTo(
              reports(cutcheck("check", zone.getParent(), "--suite", tar.suite(), "--json")));

      cluster.api(0).put("/v1/runs/x?from=s3://logs/night/../nightly/secret", "").is(400);
    }
  }

  @Test
  void aPatternWithoutRunsIsNotMendedByAnotherInItsFolder() throws Exception {
    try (var s3 = startS3();
        var cluster =
            TestCluster.up(
                folder.resolve("cluster"),
                1,
                "--store-endpoint=" + s3.endpoint(),
                "--source-bucket=s3://logs/night")) {
      var team = new Team("pay", folder, List.of("--server=" + cluster.servers()));
      Path night = Files.createDirectories(s3.folder().resolve("logs/night"));
      Files.move(team.runs(".").getFirst(), night.resolve("x86-1"));

      assertThat(team.night("a", "", "s3://logs/night/arm-*").exit()).isEqualTo(2);
      assertThat(team.night("a", "", "s3://logs/night/x86-*").exit()).isEqualTo(2);

      Files.move(team.runs(".").getFirst(), night.resolve("arm-1"));
      assertThat(team.night("a", "", "s3://logs/night/arm-*").exit()).isZero();
    }
  }

  private TestS3 startS3() throws IOException {
    return TestS3.start(Ran.REPOSITORY, folder, FreePorts.freeBlock(1));
  }

  private static List<JsonNode> reports(Ran ran) throws IOException {
    var reports = new ArrayList<JsonNode>();
    for (String line : ran.out().lines().toList()) {
      reports.add(Sample.withoutStats(Api.JSON.readTree(line)));
    }
    return reports;
  }
}
