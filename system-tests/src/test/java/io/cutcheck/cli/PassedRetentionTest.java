package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code --retention-passed}, on a real node. */
class PassedRetentionTest {
  @TempDir private Path folder;

  @Test
  void whatOnlyAnExpiredRunHasReachedStaysReached() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      var team = new Team("t", folder, List.of("--server=" + cluster.servers()));
      Files.writeString(
          team.suite(), "[x]\nquery = 'possibly any(p.x for p in procs)'\nexpect = 'sometimes'\n");
      for (String letter : List.of("x", "y")) {
        List<Path> runs = team.runs(letter + ".");
        // An unsealed run has a warning, and so it stays.
        Files.writeString(runs.getLast().resolve("a.jsonl"), "{\"set\":{\"x\":false}}\n");
        team.command(
            "submit",
            runs.getFirst(),
            runs.getLast(),
            "--suite",
            team.suite(),
            "--batch",
            team.batch(letter));
        cluster
            .api(0)
            .persist("/v1/runs/" + runs.getFirst().getFileName() + "/checks/t?wait=100")
            .is(200);
      }
      cluster.expire(
          "--retention-passed=1s",
          "the passing runs to expire",
          () ->
              cluster
                  .api(0)
                  .get("/v1/batches")
                  .json()
                  .findValuesAsText("expired")
                  .equals(List.of("1", "1")));

      Ran reached = team.submit("x", "");
      Ran unreached = team.submit("y", "");

      assertThat(reached.exit()).as(reached.out()).isZero();
      assertThat(unreached.exit()).isOne();
      assertThat(unreached.err()).contains("x held in no run");
    }
  }
}
