package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cli.Api.Answer;
import io.cutcheck.testkit.Eventually;
import io.cutcheck.testkit.Machine;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Nothing that was acknowledged is lost, whatever befalls one machine at a time. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("long")
class DurabilityTest {
  @TempDir private Path folder;

  @Test
  void anyNodeMayBeKilledAndWipedJustAfterItsAcknowledgement() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 3)) {
      var runs = new ArrayList<Sample>();
      for (int victim = 0; victim < 3; victim++) {
        Api survivor = cluster.api((victim + 1) % 3);
        runs.add(Sample.of(folder, "before-" + victim, victim).upload(cluster.api(victim)));
        cluster.node(victim).kill();
        runs.getLast().assertIntact(survivor);
        runs.add(Sample.of(folder, "during-" + victim, 3 + victim).upload(survivor));
        runs.getLast().assertIntact(survivor);

        cluster.node(victim).wipeDisk();
        cluster.node(victim).start();
        cluster.awaitReady(victim);
        for (Sample run : runs) {
          assertThat(run.hasSoundCopyIn(cluster.node(victim).data())).as(run.name()).isTrue();
        }
      }
      for (Sample run : runs) {
        run.assertIntact(cluster.api(0));
      }
    }
  }

  @Test
  void aNodeReturnsWithAnOldDiskWhileAPeerLags() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 3)) {
      Sample early = Sample.of(folder, "early", 1).upload(cluster.api(0));
      early.assertIntact(cluster.api(0));
      Path oldDisk = cluster.node(0).copyDisk();
      cluster.node(2).kill();
      Sample late = Sample.of(folder, "late", 2).upload(cluster.api(0));
      late.assertIntact(cluster.api(1));

      // Only node 1 now knows of the late run. The other two must not agree that it never was.
      cluster.node(1).pause();
      cluster.node(0).kill();
      cluster.node(0).restoreDisk(oldDisk);
      cluster.node(0).start();
      cluster.node(2).start();
      for (int node : List.of(0, 2)) {
        Eventually.holds("its port", () -> cluster.api(node).get("/healthz").status() == 200);
      }
      for (int node : List.of(0, 2, 0)) {
        cluster.api(node).get(late.reportPath()).is(503);
        assertThat(cluster.isReady(node)).isFalse();
      }

      cluster.node(1).resume();
      cluster.awaitReady(0, 1, 2);
      Eventually.holds("three copies", () -> cluster.underReplicated(1) == 0);
      cluster.node(1).kill();
      early.assertIntact(cluster.api(2));
      late.assertIntact(cluster.api(0));
    }
  }

  @Test
  void oneFrozenNodeStopsNothingAndTwoMeanNoAcknowledgement() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 3)) {
      Api api = cluster.api(0);
      cluster.node(2).pause();
      Sample accepted = Sample.of(folder, "accepted", 1).upload(api);
      accepted.assertIntact(api);

      Sample refused = Sample.of(folder, "refused", 2);
      cluster.node(1).pause();
      for (Sample run : List.of(refused, accepted)) {
        Answer answer = api.put("/v1/runs/" + run.name(), run.bytes()).is(503);
        assertThat(answer.header("Retry-After")).isNotNull();
      }

      cluster.node(1).resume();
      cluster.node(2).resume();
      assertThat(cluster.api(2).persist(accepted.reportPath()).is(200).text())
          .doesNotContain("\"running\"");
      Eventually.holds("the third copy", () -> accepted.hasSoundCopyIn(cluster.node(2).data()));
    }
  }

  /** The leader reads its own catalog for a moment more, and no session can end. */
  @Test
  void anUploadThatWaitsForTwoFrozenPeersIsRefused() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 3)) {
      byte[] tar = Sample.of(folder, "run", 1).bytes();
      int leader = 0;
      while (!cluster.api(leader).get("/metrics").text().contains("cutcheck_leader 1.0")) {
        leader++;
      }
      cluster.api(leader).persist("PUT", "/v1/runs/first", tar);
      cluster.node((leader + 1) % 3).pause();
      cluster.node((leader + 2) % 3).pause();
      cluster.api(leader).put("/v1/runs/second", tar).is(503);
    }
  }

  @Test
  void copiesComeBackAfterALossForGood() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 4, "--repair-after", "2s")) {
      var runs = new ArrayList<Sample>();
      for (int i = 0; i < 6; i++) {
        runs.add(Sample.of(folder, "run-" + i, i).upload(cluster.api(3)));
        runs.getLast().assertIntact(cluster.api(i % 3));
      }
      cluster.node(3).kill();
      for (Sample run : runs) {
        for (int node = 0; node < 3; node++) {
          Path data = cluster.node(node).data();
          Eventually.holds(
              "the trace and the report",
              () -> run.hasSoundCopyIn(data) && run.filesIn(data).size() == 2);
        }
      }
      Eventually.holds("good health", () -> cluster.underReplicated(0) == 0);

      cluster.node(3).start();
      for (Sample run : runs) {
        Eventually.holds(
            "a fourth copy to go", () -> run.filesIn(cluster.node(3).data()).isEmpty());
        run.assertIntact(cluster.api(3));
      }
    }
  }

  /** Nobody sees the empty node join, and it has no room to fetch anything by itself. */
  @Test
  void copiesThatWereLostInAnOutageOfAllAreMissed() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 3)) {
      byte[] tar = Sample.of(folder, "run", 1).bytes();
      for (int i = 0; i < 60; i++) {
        cluster.api(1).persist("PUT", "/v1/runs/run-" + i, tar);
      }
      Eventually.holds("three copies", () -> cluster.underReplicated(1) == 0);
      List.of(0, 1, 2).forEach(node -> cluster.node(node).kill());
      cluster.node(0).wipeDisk();
      long allOfItMib = 4 * Files.getFileStore(folder).getTotalSpace() >> 20;
      try (Machine full = cluster.node(0).withFlags("--disk-reserve", "" + allOfItMib)) {
        full.start();
        cluster.node(1).start();
        cluster.node(2).start();
        Eventually.holds("all to be missed", () -> cluster.underReplicated(1) == 60);
      }
    }
  }

  @Test
  void aBadCopyIsNeverUsedAndIsReplaced() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 3)) {
      Sample run = Sample.of(folder, "run", 1).upload(cluster.api(0));
      run.assertIntact(cluster.api(0));
      List<Machine> nodes = List.of(cluster.node(0), cluster.node(1), cluster.node(2));
      for (Machine node : nodes) {
        Eventually.holds("both files", () -> run.filesIn(node.data()).size() == 2);
      }

      for (Path file : run.filesIn(nodes.get(0).data())) {
        flipABit(file);
      }
      for (Path file : run.filesIn(nodes.get(1).data())) {
        Files.write(file, new byte[100]);
      }
      run.assertIntact(cluster.api(0));
      run.assertIntact(cluster.api(1));
      for (Machine node : nodes) {
        Eventually.holds("a sound copy", () -> run.hasSoundCopyIn(node.data()));
      }

      // Nobody reads this one, so it is the scrubber's to find.
      Path trace = logsIn(nodes.get(2).data(), run, cluster);
      flipABit(trace);
      Eventually.holds("the scrubber", () -> run.hasSoundCopyIn(nodes.get(2).data()));
    }
  }

  @Test
  void aReportOfWhichNoCopyIsLeftIsComputedAgain() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Sample run = Sample.of(folder, "run", 1).upload(cluster.api(0));
      run.assertIntact(cluster.api(0));
      for (Path file : run.filesIn(cluster.node(0).data())) {
        if (!file.equals(logsIn(cluster.node(0).data(), run, cluster))) {
          flipABit(file);
        }
      }
      assertThat(Sample.withoutStats(cluster.api(0).persist(run.reportPath()).is(200).json()))
          .isEqualTo(run.localReport());
      assertThat(cluster.node(0).log()).contains("computed again");
    }
  }

  @Test
  void aRepeatedUploadIsNotAcknowledgedOnTheRecordAlone() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 3)) {
      Sample run = Sample.of(folder, "run", 1).upload(cluster.api(0));
      List<Path> disks = List.of(0, 1, 2).stream().map(i -> cluster.node(i).data()).toList();
      for (Path data : disks) {
        Eventually.holds("a copy", () -> run.hasSoundCopyIn(data));
      }
      run.assertIntact(cluster.api(0));
      for (Path data : disks) {
        flipABit(logsIn(data, run, cluster));
      }
      cluster.api(1).get("/v1/runs/run/logs").is(503);

      cluster.api(1).persist("PUT", "/v1/runs/run", run.bytes()).is(200);
      int sound = 0;
      for (Path data : disks) {
        sound += run.hasSoundCopyIn(data) ? 1 : 0;
      }
      assertThat(sound).isGreaterThanOrEqualTo(2);
    }
  }

  @Test
  void aFullDiskRefusesNewRunsAndHarmsNothing() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Sample kept = Sample.of(folder, "kept", 1).upload(cluster.api(0));
      kept.assertIntact(cluster.api(0));
      cluster.node(0).kill();
      long allOfItMib = 4 * Files.getFileStore(folder).getTotalSpace() >> 20;
      try (Machine full = cluster.node(0).withFlags("--disk-reserve", "" + allOfItMib)) {
        full.start();
        cluster.awaitReady(0);
        cluster.api(0).put("/v1/runs/more", Sample.of(folder, "more", 2).bytes()).is(503);
        cluster.api(0).get("/v1/runs/more").is(404);
        kept.assertIntact(cluster.api(0));
      }
    }
  }

  @Test
  @Tag("alone")
  void aNodeWhoseDiskHasReachedItsReservePassesUploadsOn() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 3)) {
      cluster.node(0).kill();
      long reserveMib = (Files.getFileStore(folder).getUsableSpace() >> 20) * 8 / 7;
      try (Machine full = cluster.node(0).withFlags("--disk-reserve", "" + reserveMib)) {
        full.start();
        cluster.awaitReady(0);
        Sample run = Sample.of(folder, "run", 1).upload(cluster.api(0));
        run.assertIntact(cluster.api(1));
        assertThat(run.hasSoundCopyIn(full.data())).isFalse();
      }
    }
  }

  @Test
  void runsExpire() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1, "--retention", "4s")) {
      Api api = cluster.api(0);
      Sample run = Sample.of(folder, "run", 1);
      long start = System.nanoTime();
      api.put("/v1/runs/run?batch=night", run.bytes()).is(201);
      Eventually.holds("the run to expire", () -> api.get("/v1/runs/run").status() == 404);
      assertThat(System.nanoTime() - start).isGreaterThan(4_000_000_000L);
      Eventually.holds("its files to go", () -> run.filesIn(cluster.node(0).data()).isEmpty());
      Eventually.holds("its batch to go", () -> api.get("/v1/batches/night").status() == 404);
    }
  }

  private static Path logsIn(Path data, Sample run, TestCluster cluster) throws Exception {
    String hash = cluster.hashOf(run.name());
    return run.filesIn(data).stream()
        .filter(file -> file.getFileName().toString().startsWith(hash))
        .findFirst()
        .orElseThrow();
  }

  private static void flipABit(Path file) throws Exception {
    try (var bytes = new RandomAccessFile(file.toFile(), "rw")) {
      bytes.seek(bytes.length() / 2);
      int value = bytes.read();
      bytes.seek(bytes.length() / 2);
      bytes.write(value ^ 1);
    }
  }
}
