package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.common.DurableFiles;
import io.cutcheck.testkit.Eventually;
import io.cutcheck.testkit.Machine;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class DrainCommandTest {
  @Test
  @EnabledOnOs(value = OS.LINUX, disabledReason = "it needs a second loopback address")
  void aMachineThatIsLeftAloneTakesRunsOnceTheOtherIsDrained(@TempDir Path folder)
      throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 4);
        var other = cluster.movedTo("127.0.0.2", 3)) {
      cluster.node(3).stop();
      other.start();
      var there = new Api(URI.create("http://127.0.0.2:" + cluster.url(3).getPort()));
      Eventually.holds("it to be ready", () -> there.get("/readyz").status() == 200);
      other.stop();

      Sample run = Sample.of(folder, "run", 1);
      for (int node = 0; node < 3; node++) {
        Api api = cluster.api(node);
        Eventually.holds(
            "a refusal",
            () -> api.put("/v1/runs/run", run.bytes()).is(503).text().contains("URL node-3"));
      }

      String server = "--server=" + cluster.url(0);
      assertThat(cutcheck("cluster", "drain", server, "node-3").exit()).isZero();
      assertThat(cutcheck("cluster", "drain", server, "--cancel").exit()).isZero();
      run.upload(cluster.api(0));
    }
  }

  @Test
  @EnabledOnOs(value = OS.LINUX, disabledReason = "it needs a second loopback address")
  void aMachineThatIsLeftAloneRecordsNoDrainButThatOfAllTheOthers(@TempDir Path folder)
      throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 5);
        var other = cluster.movedTo("127.0.0.2", 4)) {
      cluster.node(4).stop();
      other.start();
      var there = new Api(URI.create("http://127.0.0.2:" + cluster.url(4).getPort()));
      Eventually.holds("it to be ready", () -> there.get("/readyz").status() == 200);
      Api api = cluster.api(0);
      Sample.of(folder, "run", 1).upload(api);
      other.kill();

      byte[] none = new byte[0];
      Eventually.holds(
          "a refusal",
          () -> api.put("/v1/runs/run/pin", none).is(503).text().contains("URL node-4"));
      api.put("/v1/cluster/drain", "{\"nodes\": [\"node-3\"]}".getBytes(UTF_8)).is(503);
      assertThat(cluster.api(1).get("/v1/cluster/drain").json().get("nodes")).isEmpty();

      assertThat(cutcheck("cluster", "drain", "--server=" + cluster.url(0), "node-4").exit())
          .isZero();
      api.put("/v1/runs/run/pin", none).is(204);
    }
  }

  @Test
  void threeDrainedNodesAreDestroyedTogetherAndNothingIsLost(@TempDir Path folder)
      throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 6)) {
      String server = "--server=" + cluster.url(0);
      var runs = new ArrayList<Sample>();
      for (int i = 0; i < 6; i++) {
        runs.add(Sample.of(folder, "run-" + i, i).upload(cluster.api(3 + i % 3)));
      }
      assertThat(cutcheck("cluster", "drain", server, "node-1").err()).contains("--replace-keeper");
      assertThat(cutcheck("cluster", "drain", server, "node-9").exit()).isEqualTo(2);

      assertThat(cutcheck("cluster", "drain", server, "node-3,node-4", "node-5").out())
          .isEqualToIgnoringNewLines("these may go: node-3 node-4 node-5");
      runs.add(Sample.of(folder, "passed-on", 7).upload(cluster.api(4)));
      List.of(3, 4, 5).forEach(node -> cluster.node(node).kill());

      for (Sample run : runs) {
        run.assertIntact(cluster.api(1));
        assertThat(cluster.api(1).get("/v1/runs/" + run.name()).json().get("holders"))
            .extracting(JsonNode::asText)
            .containsExactlyInAnyOrder("node-0", "node-1", "node-2");
      }
      assertThat(cutcheck("cluster", "drain", server, "--cancel").exit()).isZero();
      assertThat(cluster.api(2).get("/v1/cluster/drain").json().get("nodes")).isEmpty();
    }
  }

  @Test
  @Tag("long")
  void neitherAKeeperWithoutItsServerNorANodeWithForeignRunsMayGo(@TempDir Path folder)
      throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 5)) {
      String server = "--server=" + cluster.url(0);
      Sample.of(folder, "run", 1).upload(cluster.api(4));
      cluster.node(4).stop();
      Path store = cluster.node(4).data().resolve("store");
      for (Path mark : DurableFiles.list(store)) {
        if (mark.getFileName().toString().startsWith("cluster-")) {
          Files.move(mark, store.resolve("cluster-0123456789abcdef"));
        }
      }
      cluster.node(4).start();
      Api stranger = cluster.api(4);
      Eventually.holds(
          "its refusal", () -> stranger.get("/readyz").text().contains("another catalog"));

      Ran foreign = cutcheck("cluster", "drain", server, "node-4");
      assertThat(foreign.exit()).isEqualTo(2);
      assertThat(foreign.err()).contains("another cluster's runs");
      cluster.node(4).stop();

      cluster.node(2).stop();
      try (Machine plain = cluster.node(2).without("--keeper-port").withFlags("--no-keeper")) {
        plain.start();
        cluster.awaitReady(2);
        assertThat(cutcheck("cluster", "drain", server, "--cancel").exit()).isZero();

        Ran keeper = cutcheck("cluster", "drain", server, "node-2");
        assertThat(keeper.exit()).isEqualTo(2);
        assertThat(keeper.err()).contains("--replace-keeper");
      }
    }
  }
}
