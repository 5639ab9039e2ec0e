package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Suite;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster takes the suites that {@code check} takes. */
@Tag("long")
class LargeSuiteTest {
  @TempDir private Path folder;

  @Test
  void oneThatIsAsLongAsCanBeAndExpandsFarIsCheckedGatedAndKept() throws Exception {
    String text =
        "[define]\ne0 = '1'\n"
            + IntStream.range(0, 4)
                .mapToObj(n -> "e%d = '%s1'\n".formatted(n + 1, ("e" + n + "+").repeat(9)))
                .collect(joining())
            + IntStream.range(0, 40)
                .mapToObj("[q%d]\nquery = 'possibly e4 < 0'\n"::formatted)
                .collect(joining())
            + "[last]\nquery = 'possibly any(p.x for p in procs)'\n#";
    text += "é".repeat(Suite.MAX_LENGTH - text.length());
    Files.writeString(folder.resolve("large.toml"), text);
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      var team = new Team("large", folder, List.of("--server=" + cluster.servers()));
      assertThat(cutcheck("check", team.runs("x").getFirst(), "--suite", team.suite()).exit())
          .isOne();

      Ran night = team.night("mon", "x.");

      assertThat(night.exit()).as(night.err()).isOne();
      cluster.node(0).kill();
      cluster.node(0).start();
      Ran next = team.night("tue", "x.", "--patience=10m");
      assertThat(next.exit()).as(next.err()).isZero();
      assertThat(cluster.api(0).get("/v1/suites/large").is(200).text().equals(text)).isTrue();
    }
  }
}
