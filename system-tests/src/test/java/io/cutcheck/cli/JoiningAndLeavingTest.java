package io.cutcheck.cli;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.generate.Recipe;
import io.cutcheck.testkit.Eventually;
import java.io.RandomAccessFile;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A real node is a member only while it can do a member's work. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("long")
class JoiningAndLeavingTest {
  @TempDir private Path folder;

  @Test
  void aRestartedNodeIsNoMemberUntilItsPortIsOpen() throws Exception {
    try (var cluster = TestCluster.up(folder, 4)) {
      URI restarted = cluster.url(3);
      cluster.node(3).stop();
      Eventually.holds("it to leave", () -> !isMember(cluster, 3));
      // A full disk takes a while to list, and the port opens only after that.
      for (int i = 0; i < 20_000; i++) {
        Files.createDirectory(cluster.node(3).data().resolve("store/runs/r" + i));
      }

      cluster.node(3).start();
      Eventually.holds("it to join", () -> isMember(cluster, 3));
      try (var socket = new Socket(restarted.getHost(), restarted.getPort())) {
        assertThat(socket.isConnected()).isTrue();
      }
    }
  }

  /** Opening a named pipe hangs until it has a reader. The audit hangs every sync of a node. */
  @Test
  void aNodeLeavesWhileItsDiskHangsAndThenReturns() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 3)) {
      Path pipe = folder.resolve("pipe");
      Path probe = cluster.node(2).data().resolve("probe");
      assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
      Files.move(pipe, probe, ATOMIC_MOVE);

      Eventually.holds("it to leave", () -> !isMember(cluster, 2));
      assertThat(cluster.api(2).get("/readyz").is(503).text()).contains("disk hangs");

      try (var _ = new RandomAccessFile(probe.toFile(), "rw")) {
        Files.delete(probe);
      }
      cluster.awaitReady(2);
      Sample.of(folder, "later", 1).upload(cluster.api(2)).assertIntact(cluster.api(0));
    }
  }

  @Test
  void aNodeLeavesWhileItCanStoreNothingAndThenReturns() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 3)) {
      Path scratch = cluster.node(2).data().resolve("tmp");
      Path away = Files.move(scratch, folder.resolve("away"));

      Eventually.holds("it to leave", () -> !isMember(cluster, 2));
      assertThat(cluster.api(2).get("/readyz").is(503).text()).contains("can't write");

      Files.move(away, scratch);
      cluster.awaitReady(2);
      Sample.of(folder, "later", 1).upload(cluster.api(2)).assertIntact(cluster.api(0));
    }
  }

  @Test
  @Tag("alone")
  void aNodeThatIsToldToStopFinishesOrGivesAwayItsChecks() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 3, "--cores", "1")) {
      Sample run = Sample.of(folder, "run", Recipe.of(1, 16, 300_000)).upload(cluster.api(0));
      Eventually.holds(
          "the check to begin",
          () -> cluster.api(0).get("/metrics").text().contains("waiting_to_check"));

      cluster.node(0).stop();
      assertThat(cluster.node(0).log()).contains("checked run,run", "handed over");
      run.assertIntact(cluster.api(1));
    }
  }

  @Test
  void aNodeThatJoinsAWorkingClusterWarmsUpOnAPeersJob() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 3, "--cores", "1")) {
      assertThat(cluster.node(2).log()).doesNotContain("warmed up");
      cluster.node(2).stop();
      Sample run =
          Sample.of(folder, "hard", Recipe.of(1, 8, 250_000).hot(100_000_000_000_000L, false));
      Files.writeString(
          run.suite(),
          "[q]\n"
              + "query = 'possibly sum(p.x for p in procs) % 101 == 16'\n"
              + "budget = 1_000_000_000_000_000");
      run.upload(cluster.api(0));

      cluster.node(2).start();
      Eventually.holds(
          "it to be warm", () -> cluster.api(2).get("/readyz?warm=true").status() == 200);
      Eventually.holds("its log", () -> cluster.node(2).log().contains("warmed up on hard"));
    }
  }

  private static boolean isMember(TestCluster cluster, int node) {
    return cluster
        .api(0)
        .persist("/v1/cluster")
        .is(200)
        .json()
        .findValuesAsText("url")
        .contains(cluster.url(node).toString());
  }
}
