package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class DrainCommandTest {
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
}
