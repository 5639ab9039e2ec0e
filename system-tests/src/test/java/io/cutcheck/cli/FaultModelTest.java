package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.testkit.Eventually;
import io.cutcheck.testkit.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that are beyond the model in docs/promises.md. Each is loud, and none gives a pass. */
@Tag("long")
@Execution(ExecutionMode.CONCURRENT)
class FaultModelTest {
  private static final String SUITE = "[q]\nquery = 'possibly false'\n";

  @TempDir private Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedBlockOfTheOnlyCopyNeedsForceAndPutsEveryBatchInDoubt(boolean keepsRows)
      throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Api api = cluster.api(0);
      Machine node = cluster.node(0);
      String server = "--server=" + cluster.servers();
      api.put("/v1/suites/first", SUITE).is(201);
      api.put("/v1/runs/r?suite=first&batch=night", Sample.of(folder, "r", 1).bytes()).is(201);
      api.persist("/v1/runs/r/checks/first?wait=100").is(200);
      assertThat(cutcheck("digest", "night", "--fail-on-new", server).exit()).isZero();
      api.put("/v1/suites/damaged", SUITE).is(201);
      Path segment = largestIn(node.data().resolve("archive/log"));
      int end = (int) Files.size(segment);
      for (int later = 0; later < 10; later++) {
        api.put("/v1/suites/later-" + later, SUITE).is(201);
      }
      node.kill();
      byte[] bytes = Files.readAllBytes(segment);
      bytes[end - 40] ^= 1;
      Files.write(segment, bytes);
      if (!keepsRows) {
        Files.move(node.data().resolve("rows"), folder.resolve("unsynced-rows"));
      }
      node.start();

      Eventually.holds("a reason", () -> api.get("/readyz").text().contains("catalog can't start"));
      api.get("/v1/suites/later-9").is(503);
      Ran refused = cutcheck("cluster", "rebuild", server);
      assertThat(refused.exit()).isEqualTo(2);
      assertThat(refused.err()).contains("acknowledged calls may be missing");
      assertThat(cutcheck("cluster", "rebuild", "--force", server).exit()).isZero();
      cluster.awaitReady(0);
      Ran gate = cutcheck("digest", "night", "--fail-on-new", server);
      assertThat(gate.exit()).isEqualTo(3);
      assertThat(gate.out() + gate.err()).contains("--accept");
    }
  }

  @Test
  void aRebootBesideALostKeeperStopsTheClusterUntilThatOnesNameAnswers() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 3)) {
      Api api = cluster.api(0);
      Sample run = Sample.of(folder, "run", 1).upload(api);
      cluster.node(2).kill();
      cluster.node(2).wipeDisk();
      cluster.cutPower(1);
      cluster.node(1).start();

      Eventually.holds("the way out", () -> cluster.node(1).log().contains("empty folder"));
      api.get("/v1/runs/run").is(503);

      cluster.node(2).start();
      cluster.awaitReady(1);
      run.assertIntact(api);
    }
  }

  private static Path largestIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.max(Comparator.comparingLong(file -> file.toFile().length())).orElseThrow();
    }
  }
}
