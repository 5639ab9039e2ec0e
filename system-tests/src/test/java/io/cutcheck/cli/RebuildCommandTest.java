package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.DurableFiles;
import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.cluster.common.MachineMemory;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.testkit.Eventually;
import io.cutcheck.testkit.Machine;
import io.cutcheck.testkit.TestS3;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The steps of docs/recovery.md, on real nodes. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("long")
class RebuildCommandTest {
  private static final byte[] NOTHING = new byte[0];
  private static final String SUITE = "[q]\nquery = 'possibly any(p.x for p in procs)'\n";

  @TempDir private Path folder;

  @Test
  void aCatalogThatHasGoneBackAnswersNothingUntilEveryCallIsReplayed() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Api api = cluster.api(0);
      Machine node = cluster.node(0);
      api.put("/v1/suites/s", "[q]\nquery = 'possibly false'").is(201);
      for (String run :
          List.of(
              "deleted",
              "replaced?suite=s",
              "pinned",
              "kept?batch=old&tag=build=1",
              "member?batch=old")) {
        api.put("/v1/runs/" + run, tar(false)).is(201);
      }
      node.kill();
      Path old = node.copyDisk();
      node.start();
      cluster.awaitReady(0);
      api.post("/v1/suites/s/versions", SUITE).is(201);
      api.persist("DELETE", "/v1/runs/deleted", NOTHING).is(204);
      api.persist("DELETE", "/v1/runs/replaced", NOTHING).is(204);
      api.put("/v1/runs/replaced?suite=s&batch=new", tar(true)).is(201);
      api.put("/v1/runs/kept?suite=s&batch=new&tag=build=2", tar(false)).is(200);
      api.persist("DELETE", "/v1/batches/old", NOTHING).is(200);
      api.put("/v1/runs/pinned/pin", "").is(204);
      api.put("/v1/runs/broken?batch=new", "no tar").is(422);
      Api.Answer asked = api.post("/v1/runs/kept/queries", "{\"query\": \"possibly true\"}");
      String query = asked.response().headers().firstValue("Location").orElseThrow().substring(4);
      var paths = new ArrayList<String>();
      List.of(query, "runs/replaced/checks/s", "runs/kept/checks/s")
          .forEach(check -> paths.add(check + "?wait=60"));
      paths.addAll(
          List.of("runs", "batches", "batches/new", "batches/new/checks/s", "batches/old"));
      paths.addAll(List.of("runs/deleted", "runs/member", "runs/pinned", "runs/kept", "suites/s"));
      paths.addAll(List.of("suites/s@v1", "suites/s/issues", "batches/next/checks/s/gate"));
      api.get("/v1/runs/replaced/checks/s?wait=60").is(200);
      api.get("/v1/runs/kept/checks/s?wait=60").is(200);
      assertThat(gate(cluster, "new", "--line")).isOne();
      api.put("/v1/batches/next", "{\"runs\": 1}").is(201);
      api.put("/v1/runs/replaced?suite=s&batch=next", tar(true)).is(200);
      assertThat(gate(cluster, "next", "--base")).isZero();
      Map<String, String> before = answers(api, paths);
      var gone = List.of("batches/old", "runs/deleted", "runs/member");
      before.forEach(
          (path, answer) -> assertThat(answer).startsWith(gone.contains(path) ? "404" : "200"));

      node.kill();
      for (String part : List.of("keeper", "rows")) {
        Files.move(node.data().resolve(part), folder.resolve("lost-" + part));
        Files.move(old.resolve(part), node.data().resolve(part));
      }
      node.start();
      awaitAdvice(api);
      for (String path : paths) {
        assertThat(api.get("/v1/" + path).is(503).text()).contains("cluster rebuild");
      }
      assertThat(api.put("/v1/runs/deleted", tar(true)).is(503).text()).contains("cluster rebuild");
      assertThat(api.put("/v1/cluster/drain", "{\"nodes\": [\"n0\"]}").is(503).text())
          .contains("cluster rebuild");
      assertThat(api.get("/v1/cluster/backup").is(503).text()).contains("cluster rebuild");
      assertThat(api.get("/metrics").text()).contains("cutcheck_catalog_stopped 1");

      assertThat(rebuild(cluster).out()).contains("with every acknowledged call");
      cluster.awaitReady(0);
      assertThat(answers(api, paths)).isEqualTo(before);
      assertThat(api.get("/v1/runs/replaced/logs").is(200).bytes()).isEqualTo(tar(true));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withEveryKeepersDiskLostNodesSayWhatToDoAndOneCommandRebuilds(boolean bucket)
      throws Exception {
    try (var s3 = TestS3.start(Ran.REPOSITORY, folder, FreePorts.freeBlock(1));
        var cluster =
            TestCluster.up(folder.resolve("cluster"), 4, bucket ? s3.flags() : new String[0])) {
      Api api = cluster.api(3);
      Sample run = Sample.of(folder, "run", 1).upload(api);
      api.put("/v1/runs/run?batch=night&suite=run", run.bytes()).is(200);
      run.assertIntact(api);
      List<String> paths = List.of("runs/run/checks/run", "batches/night/checks/run");
      Map<String, String> before = answers(api, paths);

      // Node 3 is no keeper, and keeps running. On disks the keepers' runs and archive survive.
      for (int i = 0; i < 3; i++) {
        cluster.node(i).kill();
      }
      for (int i = 0; i < 3; i++) {
        if (bucket) {
          cluster.node(i).wipeDisk();
        } else {
          Files.move(cluster.node(i).data().resolve("keeper"), folder.resolve("lost-" + i));
        }
        cluster.node(i).start();
      }
      awaitAdvice(api);
      assertThat(api.get(run.reportPath()).is(503).text()).contains("cluster rebuild");
      assertThat(rebuild(cluster).out()).contains("with every acknowledged call");

      cluster.awaitReady(0, 1, 2, 3);
      for (int i = 0; i < 4; i++) {
        assertThat(answers(cluster.api(i), paths)).isEqualTo(before);
        assertThat(cluster.node(i).log()).doesNotContain("This is a bug");
      }
      assertThat(rebuild(cluster).out()).contains("nothing was changed");
    }
  }

  @Test
  void whatMayHaveLostCallsNeedsForceAndPassesNoBatchUntilItIsAccepted() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Api api = cluster.api(0);
      Machine node = cluster.node(0);
      api.put("/v1/suites/s", SUITE).is(201);
      api.put("/v1/runs/good?suite=s&batch=night", tar(false)).is(201);
      api.get("/v1/runs/good/checks/s?wait=60").is(200);
      node.kill();
      Path old = node.copyDisk();
      node.start();
      cluster.awaitReady(0);
      api.put("/v1/runs/bad?suite=s&batch=night", tar(true)).is(201);
      node.kill();
      for (String part : List.of("archive", "rows")) {
        Files.move(node.data().resolve(part), folder.resolve("lost-" + part));
        Files.move(old.resolve(part), node.data().resolve(part));
      }
      node.start();
      awaitAdvice(api);

      Ran refused = cutcheck("cluster", "rebuild", "--server", cluster.servers());
      assertThat(refused.exit()).isEqualTo(2);
      assertThat(refused.err()).contains("may be missing", "--force");
      assertThat(rebuild(cluster, "--force").out()).contains("--accept");
      cluster.awaitReady(0);
      assertThat(api.get("/v1/runs/bad/logs").is(200).bytes()).isEqualTo(tar(true));
      assertThat(api.get("/v1/batches/night").is(200).text()).doesNotContain("bad");
      assertThat(digest(cluster).exit()).isEqualTo(3);
      rebuild(cluster, "--accept", "other");
      assertThat(digest(cluster).exit()).isEqualTo(3);
      api.put("/v1/runs/bad?suite=s&batch=night", tar(true)).is(200);
      api.get("/v1/runs/bad/checks/s?wait=60").is(200);
      api.persist("DELETE", "/v1/runs/bad", NOTHING).is(204);
      rebuild(cluster, "--accept", "ni");
      assertThat(digest(cluster).exit()).isZero();
    }
  }

  @Test
  void withNoArchiveLeftABackupBringsBackItsRunsAndTheyAreCheckedAgain() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Api api = cluster.api(0);
      Machine node = cluster.node(0);
      Sample saved = Sample.of(folder, "saved", 1).upload(api);
      saved.assertIntact(api);
      Path backup = folder.resolve("backup");
      assertThat(
              cutcheck("cluster", "backup", "--server", cluster.servers(), "--out", backup).out())
          .contains("1 runs");
      Sample later = Sample.of(folder, "later", 2).upload(api);
      later.assertIntact(api);

      node.kill();
      for (String part : List.of("keeper", "rows", "archive")) {
        Files.move(node.data().resolve(part), folder.resolve("lost-" + part));
      }
      node.start();
      byte[] whole = Files.readAllBytes(backup);
      Path cut = Files.write(folder.resolve("cut"), Arrays.copyOf(whole, whole.length - 1));
      assertThat(
              cutcheck("cluster", "rebuild", "--server", cluster.servers(), "--backup", cut).exit())
          .isEqualTo(2);
      assertThat(rebuild(cluster, "--backup", backup).out()).contains("the backup", "--accept");

      cluster.awaitReady(0);
      saved.assertIntact(api);
      assertThat(api.get("/v1/runs/later/logs").is(200).bytes()).isEqualTo(later.bytes());
      Eventually.holds(
          "the later run to be set aside",
          () -> api.get("/v1/cluster").json().path("set_aside").asInt() > 0);
    }
  }

  @Test
  void aForgottenRunBeyondTheLimitsOutlastsTheRetentionAndComesBackWithHigherOnes()
      throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Api api = cluster.api(0);
      Machine node = cluster.node(0);
      api.put("/v1/runs/small", tar(true)).is(201);
      Path backup = folder.resolve("backup");
      assertThat(
              cutcheck("cluster", "backup", "--server", cluster.servers(), "--out", backup).exit())
          .isZero();
      byte[] large = Sample.of(folder, "large", 2).bytes();
      api.put("/v1/runs/large", large).is(201);
      api.put("/v1/runs/marker", tar(false)).is(201);
      node.kill();
      for (String part : List.of("keeper", "rows", "archive")) {
        Files.move(node.data().resolve(part), folder.resolve("lost-" + part));
      }

      try (Machine limited = node.withFlags("--max-events", "100", "--retention", "4s")) {
        limited.start();
        awaitAdvice(api);
        rebuild(cluster, "--backup", backup);
        cluster.awaitReady(0);
        api.get("/v1/runs/large").is(404);
        Path aside = node.data().resolve("store/set-aside");
        Eventually.holds(
            "both aside",
            () -> Files.exists(aside.resolve("large")) && Files.exists(aside.resolve("marker")));
        rebuild(cluster, "--accept", "");
        Eventually.holds("the sweep", () -> Files.notExists(aside.resolve("marker")));
        limited.stop();
      }
      node.start();

      Eventually.holds("its return", () -> api.get("/v1/runs/large").status() == 200);
      assertThat(api.persist("/v1/runs/large/logs").is(200).bytes()).isEqualTo(large);
    }
  }

  @Test
  void forgottenRunsOfAnyNameComeBackAfterAnAcceptanceAndARestartButNoBrokenOne() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Api api = cluster.api(0);
      Machine node = cluster.node(0);
      api.put("/v1/runs/early", tar(true)).is(201);
      Path backup = folder.resolve("backup");
      cutcheck("cluster", "backup", "--server", cluster.servers(), "--out", backup);
      List<String> later = List.of("pack-3f2a1b9c0d4e", "later");
      for (String run : later) {
        api.put("/v1/runs/" + run, tar(false)).is(201);
      }
      node.kill();
      for (String part : List.of("keeper", "rows", "archive")) {
        Files.move(node.data().resolve(part), folder.resolve("lost-" + part));
      }
      // As if it had been stored, and not validated yet.
      Path logs = Files.createDirectory(folder.resolve("broken"));
      Files.writeString(logs.resolve("a.jsonl"), "{\"set\": {\"x\": true}}\n");
      Files.createFile(logs.resolve("c.cut"));
      Path tar = folder.resolve("broken.tar");
      new ProcessBuilder("tar", "-cf", tar.toString(), "-C", logs.toString(), ".")
          .start()
          .waitFor();
      Path runs = node.data().resolve("store/runs");
      String name = DurableFiles.list(runs.resolve("later")).getFirst().getFileName().toString();
      Path stored = Files.createDirectory(runs.resolve("broken"));
      Files.copy(tar, stored.resolve(Sha256.of(tar).hash() + name.substring(64)));

      // No run is validated, so the node's return stands still at its first.
      Path busy = Files.createFile(folder.resolve("busy"));
      node.start(Map.of("CUTCHECK_NO_JOBS_WHILE", busy.toString()));
      awaitAdvice(api);
      rebuild(cluster, "--backup", backup);
      rebuild(cluster, "--accept", "");
      node.kill();
      node.start();
      Eventually.holds("the return's end", () -> node.log().contains("are back from"));

      for (String run : later) {
        assertThat(api.persist("/v1/runs/" + run + "/logs").is(200).bytes()).isEqualTo(tar(false));
      }
      api.get("/v1/runs/broken").is(404);
      assertThat(node.log()).contains("broken is not back, but kept");
    }
  }

  @Test
  void copiesOfTheStoreAndTheArchiveBringAllBackAndTheStoreAloneSaysWhatIsMissing()
      throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Api api = cluster.api(0);
      Machine node = cluster.node(0);
      Sample run = Sample.of(folder, "run", 1).upload(api);
      run.assertIntact(api);
      node.stop();
      Path saved = node.copyDisk();
      node.wipeDisk();
      node.start();
      cluster.awaitReady(0);
      node.stop();

      Files.move(node.data().resolve("store"), folder.resolve("empty-store"));
      Files.move(saved.resolve("store"), node.data().resolve("store"));
      node.start();
      awaitAdvice(api);
      Ran refused = cutcheck("cluster", "rebuild", "--server", cluster.servers());
      assertThat(refused.exit()).isEqualTo(2);
      assertThat(refused.err()).contains("`archive`", "--backup");

      node.stop();
      Files.move(node.data().resolve("archive"), folder.resolve("empty-archive"));
      Files.move(saved.resolve("archive"), node.data().resolve("archive"));
      node.start();
      awaitAdvice(api);
      Ran doubted = cutcheck("cluster", "rebuild", "--server", cluster.servers());
      assertThat(doubted.exit()).as("calls may have followed the copy").isEqualTo(2);
      assertThat(doubted.err()).contains("restored copies", "--force");
      Ran forced = cutcheck("cluster", "rebuild", "--force", "--server", cluster.servers());
      assertThat(forced.exit()).as(forced.err()).isZero();
      assertThat(forced.out()).contains("the archive up to", "Every batch is in doubt");
      cluster.awaitReady(0);
      run.assertIntact(api);
    }
  }

  @Test
  void aScheduledBackupDoesNotReplaceTheGoodOneAfterAllDisksAreLost() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Api api = cluster.api(0);
      Machine node = cluster.node(0);
      Path backup = folder.resolve("backup");
      Callable<Ran> job =
          () -> cutcheck("cluster", "backup", "--server", cluster.servers(), "--out", backup);
      api.put("/v1/suites/s", SUITE).is(201);
      assertThat(job.call().exit()).isZero();
      api.put("/v1/runs/kept", tar(true)).is(201);
      assertThat(job.call().out()).contains("1 runs");
      byte[] good = Files.readAllBytes(backup);
      node.kill();
      Path saved = node.copyDisk();
      node.wipeDisk();
      node.start();
      cluster.awaitReady(0);

      assertThat(job.call().exit()).as("of blank nodes").isEqualTo(2);
      api.put("/v1/suites/s", SUITE).is(201);
      assertThat(job.call().exit()).as("of the cluster that a client has founded").isEqualTo(2);
      assertThat(backup).hasBinaryContent(good);

      node.kill();
      Files.move(node.data().resolve("store"), folder.resolve("second-store"));
      Files.move(saved.resolve("store"), node.data().resolve("store"));
      node.start();
      awaitAdvice(api);
      Ran refused =
          cutcheck("cluster", "rebuild", "--server", cluster.servers(), "--backup", backup);
      assertThat(refused.exit()).isEqualTo(2);
      assertThat(refused.err()).contains("move all but `store` out");
      node.kill();
      Files.move(node.data(), folder.resolve("second"));
      Files.move(
          folder.resolve("second/store"), Files.createDirectory(node.data()).resolve("store"));
      node.start();
      rebuild(cluster, "--backup", backup);
      cluster.awaitReady(0);
      assertThat(api.get("/v1/runs/kept/logs").is(200).bytes()).isEqualTo(tar(true));
      assertThat(job.call().exit()).isZero();
    }
  }

  @Test
  void aWholeFolderThatIsPutBackWithoutARebootIsNotServed() throws Exception {
    Assumptions.assumeTrue(MachineMemory.exists());
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Machine node = cluster.node(0);
      cluster.api(0).put("/v1/runs/good", tar(false)).is(201);
      Path heard = node.data().resolve("heard");
      Eventually.holds("a position", () -> Files.exists(heard));
      node.kill();
      Path old = node.copyDisk();
      node.start();
      cluster.awaitReady(0);
      cluster.api(0).put("/v1/runs/bad", tar(true)).is(201);
      for (int syncs = 0; syncs < 2; syncs++) {
        byte[] before = Files.readAllBytes(heard);
        Eventually.holds("a later one", () -> !Arrays.equals(before, Files.readAllBytes(heard)));
      }
      node.kill();
      Files.move(node.data(), folder.resolve("lost"));
      Files.move(old, node.data());
      node.start();
      awaitAdvice(cluster.api(0));
      cluster.api(0).get("/v1/runs/bad").is(503);
    }
  }

  @Test
  void afterARebuildRunsExpireUnlessTheyWerePinned() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Api api = cluster.api(0);
      api.put("/v1/runs/pinned", tar(false)).is(201);
      api.put("/v1/runs/pinned/pin", "").is(204);
      api.put("/v1/runs/plain", tar(true)).is(201);
      cluster.node(0).kill();
      for (String part : List.of("keeper", "rows")) {
        Files.move(cluster.node(0).data().resolve(part), folder.resolve("lost-" + part));
      }
      try (Machine brief = cluster.node(0).withFlags("--retention", "4s")) {
        brief.start();
        awaitAdvice(api);
        rebuild(cluster);

        Eventually.holds("the expiry", () -> api.get("/v1/runs/plain").status() == 404);
        assertThat(api.persist("/v1/runs/pinned/logs").is(200).bytes()).isEqualTo(tar(false));
      }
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

  private static void awaitAdvice(Api api) {
    Eventually.holds("advice", () -> api.get("/readyz").text().contains("cluster rebuild"));
  }

  private static Ran rebuild(TestCluster cluster, Object... flags) throws Exception {
    var words = new ArrayList<Object>(List.of("cluster", "rebuild", "--server", cluster.servers()));
    words.addAll(List.of(flags));
    Ran ran = cutcheck(words.toArray());
    assertThat(ran.exit()).as(ran.err()).isZero();
    return ran;
  }

  private static int gate(TestCluster cluster, String batch, String role) throws Exception {
    return cutcheck("digest", batch, "--fail-on-new", role, "main", "--server", cluster.servers())
        .exit();
  }

  private static Ran digest(TestCluster cluster) throws Exception {
    return cutcheck("digest", "night", "--fail-on-new", "--server", cluster.servers());
  }

  private static Map<String, String> answers(Api api, List<String> paths) {
    var answers = new TreeMap<String, String>();
    for (String path : paths) {
      Api.Answer answer = api.persist("/v1/" + path);
      answers.put(path, answer.status() + " " + answer.text());
    }
    return answers;
  }

  private byte[] tar(boolean x) throws Exception {
    var tar = new ByteArrayOutputStream();
    Path run = Files.createTempDirectory(folder, "run");
    Files.writeString(run.resolve("a.jsonl"), "{\"set\":{\"x\":" + x + "}}\n", UTF_8);
    Traces.writeTar(RunSource.of(run), tar);
    return tar.toByteArray();
  }
}
