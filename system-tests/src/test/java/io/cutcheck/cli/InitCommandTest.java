package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.testkit.Eventually;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On real nodes, nothing but the operator's word founds a cluster of several. */
@Tag("long")
class InitCommandTest {
  private static final String SUITE = "[q]\nquery = 'possibly true'\n";

  @TempDir private Path folder;

  @Test
  void keepersThatHaveLostTheirDisksAndStartFirstServeNothing() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 5)) {
      Sample run = Sample.of(folder, "run", 1).upload(cluster.api(3));
      Eventually.holds("the other nodes to hold the archive", () -> isWhole(cluster));
      wipe(cluster, 5, 3);
      for (int node = 0; node < 3; node++) {
        cluster.node(node).start();
      }
      for (int node = 0; node < 3; node++) {
        awaitBlank(cluster, node);
        assertThat(cluster.api(node).get("/v1/runs/run").is(503).text()).contains("cluster init");
        assertThat(cluster.api(node).put("/v1/runs/other", run.bytes()).is(503).text())
            .contains("cluster init");
        assertThat(cluster.node(node).log()).contains("cutcheck cluster init");
      }
      assertThat(cutcheck("cluster", "rebuild", "--server", cluster.url(0)).exit()).isEqualTo(2);

      cluster.node(3).start();
      cluster.node(4).start();
      for (int node : new int[] {0, 3, 4}) {
        Api api = cluster.api(node);
        Eventually.holds("advice", () -> api.get("/readyz").text().contains("cluster rebuild"));
      }
      Ran refused = init(cluster);
      assertThat(refused.exit()).isEqualTo(2);
      assertThat(refused.err()).contains("nothing was founded");
      Ran forced = cutcheck("cluster", "rebuild", "--force", "--server", cluster.url(0));
      assertThat(forced.exit()).as(forced.err()).isZero();
      cluster.api(0).persist("/v1/runs/run").is(200);
    }
  }

  @Test
  void besideAKeeperWithACatalogThatCannotStartInitAsksForNoRepetition() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 3)) {
      Sample.of(folder, "run", 1).upload(cluster.api(0));
      wipe(cluster, 3, 2);
      for (int node = 0; node < 3; node++) {
        cluster.node(node).start();
      }
      Api api = cluster.api(2);
      Eventually.holds("advice", () -> api.get("/readyz").text().contains("cluster rebuild"));

      Ran refused = cutcheck("cluster", "init", "--server", cluster.url(2), "--patience", "15s");
      assertThat(refused.exit()).as(refused.err()).isEqualTo(2);
      assertThat(refused.err()).contains("the catalog can't start");
    }
  }

  @Test
  void aLoneNodeThatHasLostItsDiskIsNotRebuilt() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      cluster.api(0).put("/v1/suites/s", SUITE).is(201);
      wipe(cluster, 1, 1);
      cluster.node(0).start();
      cluster.awaitReady(0);

      assertThat(cutcheck("cluster", "rebuild", "--server", cluster.url(0)).exit()).isEqualTo(2);
    }
  }

  private static boolean isWhole(TestCluster cluster) throws Exception {
    return cluster.api(3).get("/readyz?warm=true").status() == 200;
  }

  @Test
  void mostKeepersSufficeAndTheRestJoinByThemselves() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 4)) {
      wipe(cluster, 4, 4);
      cluster.node(0).start();
      Api first = cluster.api(0);
      Eventually.holds("advice", () -> first.get("/readyz").text().contains("cluster init"));
      assertThat(cutcheck("cluster", "init", "--server", cluster.url(0), "--patience", "1s").exit())
          .isEqualTo(4);

      cluster.node(1).start();
      Ran founded = init(cluster);
      assertThat(founded.exit()).as(founded.err()).isZero();
      first.put("/v1/suites/s", SUITE).is(201);
      cluster.node(2).start();
      cluster.node(3).start();
      cluster.awaitReady(2, 3);

      Ran again = init(cluster);
      assertThat(again.exit()).as(again.err()).isZero();
      assertThat(again.out()).contains("nothing was changed");
      cluster.api(3).get("/v1/suites/s").is(200);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void clusterUpFoundsOnlyANewFoldersCluster(int nodes) throws Exception {
    Path home = folder.resolve("cluster");
    try (var cluster = TestCluster.up(home, nodes)) {
      cluster.api(0).put("/v1/suites/s", SUITE).is(201);
      wipe(cluster, nodes, nodes);

      Ran up = cutcheck("cluster", "up", "--dir", home);

      assertThat(up.err()).contains("cluster init --server " + cluster.url(0));
      cluster.api(0).get("/v1/suites/s").is(503);
      cluster.api(0).put("/v1/suites/s", SUITE).is(503);
      assertThat(init(cluster).exit()).isZero();
      cluster.api(0).get("/v1/suites/s").is(404);
    } finally {
      cutcheck("cluster", "down", "--dir", home);
    }
  }

  /** Kills the first so many nodes, and empties the disks of the first so many of those. */
  private static void wipe(TestCluster cluster, int killed, int wiped) throws Exception {
    for (int node = 0; node < killed; node++) {
      cluster.node(node).kill();
    }
    for (int node = 0; node < wiped; node++) {
      cluster.node(node).wipeDisk();
    }
  }

  private static void awaitBlank(TestCluster cluster, int node) {
    Eventually.holds(
        "node " + node + " to find all blank",
        () -> cluster.api(node).get("/readyz").text().contains("knows of a cluster"));
  }

  private static Ran init(TestCluster cluster) throws Exception {
    return cutcheck("cluster", "init", "--server", cluster.url(0));
  }
}
