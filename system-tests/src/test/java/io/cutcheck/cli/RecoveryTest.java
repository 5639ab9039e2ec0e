package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.testkit.Eventually;
import io.cutcheck.testkit.Machine;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.ByteArrayOutputStream;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The catalog goes back in time or is lost, and ZooKeeper servers are destroyed and replaced. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("long")
@DisabledIfEnvironmentVariable(named = "CUTCHECK_CATALOG", matches = "log")
class RecoveryTest {
  @TempDir private Path folder;

  @Test
  void runsThatARestoredCatalogLacksAreSetAsideAndThenAdopted() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Api api = cluster.api(0);
      Machine node = cluster.node(0);
      Sample early = Sample.of(folder, "early", 1).upload(api);
      early.assertIntact(api);
      node.kill();
      Path old = node.copyDisk();
      node.start();
      cluster.awaitReady(0);
      Sample late = Sample.of(folder, "late", 2).upload(api);
      late.assertIntact(api);
      api.put("/v1/runs/late?batch=night", late.bytes()).is(200);

      node.kill();
      Files.move(node.data().resolve("keeper"), folder.resolve("lost"));
      Files.move(old.resolve("keeper"), node.data().resolve("keeper"));
      node.start();
      cluster.awaitReady(0);
      for (String lost :
          List.of("batches", "batches/night", "runs", "runs/late", "runs/late/logs")) {
        assertThat(api.get("/v1/" + lost).is(503).text()).contains("cluster rebuild");
      }
      api.get("/v1/runs/early").is(200);
      api.get("/v1/runs/never").is(404);
      assertThat(api.get("/v1/cluster/backup").is(503).text()).contains("cluster rebuild");
      api.put("/v1/runs/late", early.bytes()).is(503);
      // The run that the rebuild brings back would pass for the upload that mends this one.
      api.put("/v1/runs/late?batch=night", "no tar").is(503);
      Eventually.holds("clean-up to pass", () -> late.filesIn(node.data()).isEmpty());

      assertThat(api.get("/v1/cluster").json().path("set_aside").asInt()).isOne();
      for (String lost : List.of("/v1/runs/late", "/v1/batches/night")) {
        assertThat(api.send("DELETE", lost, BodyPublishers.noBody()).is(503).text())
            .contains("cluster rebuild");
      }
      assertThat(cutcheck("cluster", "rebuild", "--server", cluster.servers()).out())
          .startsWith("1 runs added");
      early.assertIntact(api);
      late.assertIntact(api);
      api.get("/v1/batches/night").is(200);
      assertThat(api.get("/metrics").text()).contains("cutcheck_store_set_aside 0");
    }
  }

  @Test
  void aRestoredCatalogGivesNoVerdictOfReplacedLogsOrOfAnEditedSuite() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Api api = cluster.api(0);
      Machine node = cluster.node(0);
      api.put("/v1/suites/s", "[q]\nquery = 'possibly false'").is(201);
      api.put("/v1/runs/replaced?suite=s", tar(false)).is(201);
      api.put("/v1/runs/checked", tar(true)).is(201);
      node.kill();
      Path old = node.copyDisk();
      node.start();
      cluster.awaitReady(0);
      var edit = BodyPublishers.ofString("[q]\nquery = 'possibly any(p.x for p in procs)'");
      api.send("POST", "/v1/suites/s/versions", edit).is(201);
      api.send("DELETE", "/v1/runs/replaced", BodyPublishers.noBody()).is(204);
      api.put("/v1/runs/replaced?suite=s", tar(true)).is(201);
      api.put("/v1/runs/checked/checks/s", "").is(202);

      node.kill();
      Files.move(node.data().resolve("keeper"), folder.resolve("lost"));
      Files.move(old.resolve("keeper"), node.data().resolve("keeper"));
      node.start();
      cluster.awaitReady(0);
      for (String lost : List.of("replaced", "replaced/checks/s", "checked/checks/s")) {
        assertThat(api.get("/v1/runs/" + lost).is(503).text()).contains("cluster rebuild");
      }
      api.put("/v1/runs/new?suite=s", tar(true)).is(201);
      assertThat(cutcheck("cluster", "rebuild", "--server", cluster.servers()).exit()).isZero();
      for (String run : List.of("replaced", "checked", "new")) {
        var report = api.get("/v1/runs/" + run + "/checks/s?wait=60").is(200).json();
        assertThat(report.at("/verdicts/0/status").asText()).isEqualTo("held");
      }
    }
  }

  @Test
  void aRestoredCatalogDeniesNoCallThatItHasLost() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Api api = cluster.api(0);
      Machine node = cluster.node(0);
      api.put("/v1/suites/s", "[q]\nquery = 'possibly any(p.x for p in procs)'").is(201);
      for (String run : List.of("deleted", "reused", "pinned", "tagged", "asked", "same")) {
        api.put("/v1/runs/" + run, tar(false)).is(201);
      }
      for (String night : List.of("mon", "tue")) {
        api.put("/v1/runs/%s?suite=s&batch=%1$s".formatted(night), tar(true)).is(201);
        api.get("/v1/runs/" + night + "/checks/s?wait=60").is(200);
      }
      String issue =
          "suites/s/issues/" + api.get("/v1/suites/s/issues").json().at("/issues/0/id").asText();
      node.kill();
      Path old = node.copyDisk();
      node.start();
      cluster.awaitReady(0);
      api.send("DELETE", "/v1/runs/deleted", BodyPublishers.noBody()).is(204);
      api.send("DELETE", "/v1/runs/reused", BodyPublishers.noBody()).is(204);
      api.send("DELETE", "/v1/batches/mon", BodyPublishers.noBody()).is(200);
      api.put("/v1/runs/pinned/pin", "").is(204);
      api.put("/v1/runs/tagged?tag=build=2", tar(false)).is(200);
      Api.Answer asked = api.post("/v1/runs/asked/queries", "{\"query\": \"possibly true\"}");
      String query = asked.response().headers().firstValue("Location").orElseThrow().substring(4);
      node.kill();
      Files.move(node.data().resolve("keeper"), folder.resolve("lost"));
      Files.move(old.resolve("keeper"), node.data().resolve("keeper"));
      node.start();
      cluster.awaitReady(0);

      var kept =
          new ArrayList<>(List.of("runs", "runs/pinned", "runs/tagged", query, issue, "batches"));
      kept.add("batches/tue/checks/s/digest");
      var gone = List.of("runs/deleted", "runs/mon/checks/s", "batches/mon");
      for (String path : Stream.concat(kept.stream(), gone.stream()).toList()) {
        assertThat(api.get("/v1/" + path).is(503).text()).contains("cluster rebuild");
      }
      api.put("/v1/runs/deleted/pin", "").is(503);
      api.put("/v1/runs/deleted/checks/s", "").is(503);
      api.get("/v1/runs/same").is(200);
      api.put("/v1/runs/reused", tar(true)).is(201);

      assertThat(cutcheck("cluster", "rebuild", "--server", cluster.servers()).exit()).isZero();
      for (String path : kept) {
        api.get("/v1/" + path + (path.equals(query) ? "?wait=60" : "")).is(200);
      }
      for (String path : gone) {
        api.get("/v1/" + path).is(404);
      }
      api.get("/v1/runs/reused").is(200);
    }
  }

  @Test
  void aRebuildMakesNoFailureOfASharedRunOlderOrNewer() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Api api = cluster.api(0);
      // Each suite is named after the way in which the run that two nights share is first asked it.
      List<String> suites = List.of("upload", "batch", "run", "monday");
      for (String suite : suites) {
        String shared = "/v1/runs/%s-shared?batch=%1$s-".formatted(suite);
        api.put("/v1/suites/" + suite, "[q]\nquery = 'possibly any(p.x for p in procs)'").is(201);
        api.put("/v1/runs/%s-own?batch=%1$s-mon&suite=%1$s".formatted(suite), tar(false)).is(201);
        api.put(shared + (suite.equals("monday") ? "mon&suite=monday" : "mon"), tar(true)).is(201);
        api.put(shared + (suite.equals("upload") ? "tue&suite=upload" : "tue"), tar(true)).is(200);
      }
      api.put("/v1/batches/batch-tue/checks/batch", "").is(202);
      api.put("/v1/batches/monday-tue/checks/monday", "").is(202);
      api.put("/v1/runs/run-shared/checks/run", "").is(202);
      assertThat(gatesOfTuesday(cluster, suites)).containsExactly(1, 1, 1, 0);

      Machine node = cluster.node(0);
      node.kill();
      Files.move(node.data().resolve("keeper"), folder.resolve("lost"));
      node.start();
      Eventually.holds("advice", () -> api.get("/readyz").text().contains("cluster rebuild"));
      assertThat(cutcheck("cluster", "rebuild", "--server", cluster.servers()).exit()).isZero();
      cluster.awaitReady(0);

      assertThat(gatesOfTuesday(cluster, suites)).containsExactly(1, 1, 1, 0);
    }
  }

  private byte[] tar(boolean x) throws Exception {
    var tar = new ByteArrayOutputStream();
    Path run = Files.createTempDirectory(folder, "run");
    Files.writeString(run.resolve("a.jsonl"), "{\"set\":{\"x\":" + x + "}}\n");
    Traces.writeTar(RunSource.of(run), tar);
    return tar.toByteArray();
  }

  private static List<Integer> gatesOfTuesday(TestCluster cluster, List<String> suites)
      throws Exception {
    var exits = new ArrayList<Integer>();
    for (String suite : suites) {
      cluster.api(0).get("/v1/runs/%s-shared/checks/%1$s?wait=60".formatted(suite)).is(200);
      String batch = suite + "-tue";
      exits.add(cutcheck("digest", batch, "--fail-on-new", "--server", cluster.servers()).exit());
    }
    return exits;
  }

  @Test
  void deletionsQueriesAndTagsThatARestoreHasLostAreMadeAgain() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Api api = cluster.api(0);
      Machine node = cluster.node(0);
      byte[] tar = Sample.of(folder, "run", 1).bytes();
      for (String run :
          List.of("deleted", "member?batch=old", "kept?batch=old&tag=build=1", "kept?batch=new")) {
        assertThat(api.persist("PUT", "/v1/runs/" + run, tar).status()).isIn(200, 201);
      }
      api.persist("PUT", "/v1/runs/pinned?batch=spare", tar);
      api.persist("PUT", "/v1/runs/joined?batch=spare", tar);
      api.persist("PUT", "/v1/runs/broken?batch=old", "no tar".getBytes(UTF_8)).is(422);
      node.kill();
      Path old = node.copyDisk();
      node.start();
      cluster.awaitReady(0);
      api.persist("DELETE", "/v1/runs/deleted", new byte[0]).is(204);
      api.persist("DELETE", "/v1/batches/old", new byte[0]).is(200);
      api.persist("PUT", "/v1/runs/kept?tag=build=2", tar).is(200);
      api.persist("PUT", "/v1/runs/pinned/pin", new byte[0]).is(204);
      api.persist("PUT", "/v1/runs/joined?batch=release", tar).is(200);
      api.persist("PUT", "/v1/runs/broken?batch=new", "no tar".getBytes(UTF_8)).is(422);
      byte[] query = "{\"query\": \"possibly true\"}".getBytes(UTF_8);
      Api.Answer asked = api.persist("POST", "/v1/runs/kept/queries", query);

      node.kill();
      Files.move(node.data().resolve("keeper"), folder.resolve("lost"));
      Files.move(old.resolve("keeper"), node.data().resolve("keeper"));
      node.start();
      cluster.awaitReady(0);
      api.persist("DELETE", "/v1/batches/spare", new byte[0]).is(200);
      Eventually.holds(
          "the rebuild",
          () -> cutcheck("cluster", "rebuild", "--server", cluster.servers()).exit() == 0);
      cluster.awaitReady(0);

      assertThat(api.get("/v1/runs/pinned/logs").is(200).bytes()).isEqualTo(tar);
      assertThat(api.get("/v1/runs/joined/logs").is(200).bytes()).isEqualTo(tar);
      assertThat(api.get("/v1/batches/release").is(200).json().path("runs")).hasSize(1);
      api.get("/v1/runs/deleted").is(404);
      api.get("/v1/runs/member").is(404);
      api.get("/v1/batches/old").is(404);
      assertThat(api.get("/v1/runs/kept").is(200).json().at("/tags/build").asText()).isEqualTo("2");
      assertThat(api.get("/v1/batches/new").is(200).json().path("rejected")).hasSize(1);
      api.persist(asked.response().headers().firstValue("Location").orElseThrow()).is(200);
    }
  }

  @Test
  void anEditAfterARestoreTakesNoLostVersionsNameAndStaysTheNewest() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Api api = cluster.api(0);
      Machine node = cluster.node(0);
      String suite = "[%s]\nquery = 'possibly false'\n";
      api.put("/v1/suites/s", suite.formatted("first")).is(201);
      node.kill();
      Path old = node.copyDisk();
      node.start();
      cluster.awaitReady(0);
      api.post("/v1/suites/s/versions", suite.formatted("second")).is(201);
      api.post("/v1/suites/s/versions", suite.formatted("third")).is(201);
      node.kill();
      Files.move(node.data().resolve("keeper"), folder.resolve("lost"));
      Files.move(old.resolve("keeper"), node.data().resolve("keeper"));
      node.start();
      cluster.awaitReady(0);

      api.post("/v1/suites/s/versions", suite.formatted("latest")).is(201);
      Ran rebuild = cutcheck("cluster", "rebuild", "--server", cluster.servers());

      assertThat(rebuild.exit()).as(rebuild.err()).isZero();
      assertThat(api.get("/v1/suites/s").is(200).text()).contains("latest");
      assertThat(api.get("/v1/suites/s@v2").is(200).text()).contains("second");
    }
  }

  @Test
  void withEveryZooKeeperFolderLostNodesSayWhatToDoAndOneCommandRebuilds() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 4)) {
      Api api = cluster.api(3);
      Sample run = Sample.of(folder, "run", 1).upload(api);
      api.put("/v1/runs/run?batch=night", run.bytes()).is(200);
      run.assertIntact(api);
      String report = api.get(run.reportPath()).text();
      String summary = api.get("/v1/batches/night/checks/run").is(200).text();
      api.put("/v1/runs/bare", run.bytes()).is(201);
      api.put("/v1/suites/unused", Files.readString(run.suite())).is(201);
      Path backup = folder.resolve("backup");
      assertThat(
              cutcheck("cluster", "backup", "--server", cluster.servers(), "--out", backup).out())
          .contains("2 runs");
      Path manifest = cluster.node(3).data().resolve("store/manifests/run");
      Eventually.holds(
          "the verdicts' manifest", () -> !Files.readString(manifest).contains("claim"));

      // Node 3 has no ZooKeeper server, and keeps running.
      for (int i = 0; i < 3; i++) {
        cluster.node(i).kill();
        Files.move(cluster.node(i).data().resolve("keeper"), folder.resolve("lost-" + i));
      }
      for (int i = 0; i < 3; i++) {
        cluster.node(i).start();
      }
      Eventually.holds("advice", () -> api.get("/readyz").text().contains("cluster rebuild"));
      assertThat(api.get(run.reportPath()).is(503).text()).contains("cluster rebuild");
      Ran rebuild = cutcheck("cluster", "rebuild", "--server", cluster.servers());

      assertThat(rebuild.exit()).as(rebuild.err()).isZero();
      cluster.awaitReady(0, 1, 2, 3);
      for (int i = 0; i < 4; i++) {
        assertThat(cluster.api(i).persist(run.reportPath()).is(200).text())
            .as("with the stats of the first time")
            .isEqualTo(report);
        assertThat(cluster.node(i).log()).doesNotContain("This is a bug");
      }
      assertThat(api.get("/v1/batches/night/checks/run").text()).isEqualTo(summary);
      assertThat(api.get("/v1/runs/bare/logs").is(200).bytes()).isEqualTo(run.bytes());
      api.get("/v1/suites/unused").is(200);
      assertThat(
              cutcheck("cluster", "rebuild", "--server", cluster.servers(), "--backup", backup)
                  .out())
          .startsWith("0 runs added");
    }
  }

  @Test
  void clusterUpLeavesNodesRunningThatAwaitARebuild() throws Exception {
    Path home = folder.resolve("cluster");
    try (var cluster = TestCluster.up(home, 1)) {
      Sample run = Sample.of(folder, "run", 1).upload(cluster.api(0));
      cluster.node(0).kill();
      Files.move(cluster.node(0).data().resolve("keeper"), folder.resolve("lost"));

      Ran up = cutcheck("cluster", "up", "--dir", home);

      assertThat(up.exit()).as(up.err()).isZero();
      assertThat(up.err()).contains("cluster rebuild --server " + cluster.url(0));
      assertThat(cutcheck("cluster", "rebuild", "--server", cluster.servers()).exit()).isZero();
      cluster.awaitReady(0);
      run.assertIntact(cluster.api(0));
    } finally {
      cutcheck("cluster", "down", "--dir", home);
    }
  }

  /** Version 1.0 stored the same files, and no manifests. */
  @Test
  void filesWithoutManifestsComeBackFromABackupOrAsPlainRuns() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Api api = cluster.api(0);
      Machine node = cluster.node(0);
      Sample saved = Sample.of(folder, "saved", 1).upload(api);
      saved.assertIntact(api);
      Path backup = folder.resolve("backup");
      cutcheck("cluster", "backup", "--server", cluster.servers(), "--out", backup);
      Sample later = Sample.of(folder, "later", 2).upload(api);
      later.assertIntact(api);

      node.kill();
      Files.move(node.data().resolve("keeper"), folder.resolve("lost"));
      Files.move(node.data().resolve("store/manifests"), folder.resolve("manifests"));
      node.start();
      List<String> lines = Files.readAllLines(backup);
      Path cut = Files.write(folder.resolve("cut"), lines.subList(0, lines.size() - 1));
      assertThat(
              cutcheck("cluster", "rebuild", "--server", cluster.servers(), "--backup", cut).exit())
          .isEqualTo(2);
      Ran rebuild =
          cutcheck("cluster", "rebuild", "--server", cluster.servers(), "--backup", backup);

      assertThat(rebuild.out()).startsWith("2 runs added (1 of them from their logs alone)");
      saved.assertIntact(api);
      assertThat(api.get("/v1/runs/later/logs").is(200).bytes()).isEqualTo(later.bytes());
    }
  }

  @Test
  void anEditedBackupCannotLendOneSuitesVerdictsToAnother() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Api api = cluster.api(0);
      api.put("/v1/suites/decoy", "[q]\nquery = 'possibly false'\n").is(201);
      api.put("/v1/runs/run?suite=decoy&batch=b", Sample.of(folder, "run", 1).bytes()).is(201);
      api.get("/v1/runs/run/checks/decoy?wait=60").is(200);
      var forged = new StringBuilder();
      for (String line : api.get("/v1/cluster/backup").text().lines().toList()) {
        String record =
            line.substring(line.indexOf(' ') + 1)
                .replace("decoy", "real")
                .replace("possibly false", "possibly true");
        forged.append(Sha256.of(record.getBytes(UTF_8)).hash() + " " + record + "\n");
      }

      api.post("/admin/rebuild", forged.toString()).is(200);

      assertThat(api.get("/v1/runs/run/checks/real?wait=60").json().at("/verdicts/0/status"))
          .hasToString("\"held\"");
      assertThat(api.get("/v1/batches/b/checks/real").json().at("/queries/0/counts"))
          .hasToString("{\"held\":1}");
    }
  }

  @Test
  void aDestroyedZooKeeperServerShowsUntilItIsReplacedAndTheReplacedOneDoesNot() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 4)) {
      Api api = cluster.api(3);
      String address = "127.0.0.1:" + cluster.keeperPort();
      cluster.node(0).kill();
      Eventually.holds(
          "it to leave", () -> api.get("/metrics").text().contains("cutcheck_members 3"));
      cluster.node(3).kill();
      cluster.node(3).start();
      cluster.awaitReady(3);

      assertThat(api.persist("/v1/cluster").json().at("/zookeeper/servers/0"))
          .hasToString("{\"address\":\"" + address + "\",\"node\":null,\"up\":false}");
      assertThat(api.get("/metrics").text()).contains("cutcheck_zookeeper_servers_down 1");

      cluster.node(3).kill();
      try (Machine heir =
          cluster
              .node(3)
              .withFlags(
                  "--replace-keeper", address, "--keeper-port", "" + FreePorts.freeBlock(4))) {
        heir.start();
        cluster.awaitReady(3);
        cluster.node(0).start();
        cluster.awaitReady(0);
        Eventually.holds(
            "the new roles",
            () ->
                api.get("/v1/cluster")
                    .json()
                    .path("nodes")
                    .findValuesAsText("keeper")
                    .equals(List.of("false", "true", "true", "true")));
        Eventually.holds(
            "good health",
            () -> api.get("/v1/cluster").json().at("/zookeeper/down").asInt(-1) == 0);
        assertThat(api.get("/metrics").text()).contains("cutcheck_zookeeper_servers_down 0");
      }
    }
  }
}
