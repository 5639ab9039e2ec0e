package io.cutcheck.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.ByteArrayOutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every node answers every call, also about a run that it could not read. */
@Tag("long")
class SmallNodeTest {
  @TempDir private Path folder;

  @Test
  void itPassesALargeRunsProofsAndDiagramsOn() throws Exception {
    Path logs = Files.createDirectory(folder.resolve("big"));
    try (var log =
        new PrintWriter(
            new GZIPOutputStream(Files.newOutputStream(logs.resolve("c.jsonl.gz"))),
            false,
            UTF_8)) {
      log.println("{\"init\":{\"lease\":false}}");
      for (int event = 0; event < 30_000; event++) { // 300 MB once it is read.
        log.println("{\"set\":{\"body\":\"" + event + "x".repeat(10_000) + "\"}}");
      }
      log.println("{\"end\":30000}");
    }
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 2);
        var client = new ClusterClient(List.of(cluster.url(0)))) {
      cluster.node(1).stop();
      cluster.node(1).start(Map.of("_JAVA_OPTIONS", "-Xms64m -Xmx256m"));
      cluster.awaitReady(0, 1);
      client.putSuite("s", "[q]\nquery = 'possibly any(p.lease for p in procs)'\n");
      client.upload("big", logs, "s", null);
      client.awaitReport("big", "s", false);

      for (String call : List.of("checks/s?proofs=true", "checks/s/diagram", "vocabulary")) {
        assertThat(cluster.api(1).get("/v1/runs/big/" + call).is(200).json())
            .isEqualTo(cluster.api(0).get("/v1/runs/big/" + call).is(200).json());
      }
      cluster.api(1).post("/v1/runs/big/plans", "{\"query\": \"possibly true\"}").is(200);
      cluster.api(1).post("/v1/runs/big/rows", "{\"select\": \"name(p) for p in procs\"}").is(200);
      cluster.api(1).get("/v1/runs/big/checks/s/diagram?name=none").is(404);

      var tar = new ByteArrayOutputStream();
      Traces.writeTar(RunSource.of(logs), tar);
      cluster.api(0).put("/v1/runs/again", tar.toByteArray()).is(201);
      cluster.api(1).put("/v1/runs/again?batch=second", tar.toByteArray()).is(200);
    }
  }
}
