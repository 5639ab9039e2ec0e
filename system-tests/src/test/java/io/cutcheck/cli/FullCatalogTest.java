package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.testkit.Eventually;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The write token against a real keeper with a small heap. */
class FullCatalogTest {
  private static final String SUITE = "[q]\nquery = 'possibly true'\n#";
  private static final int TAGS_A_RUN = 20;
  private static final int SUITES_SPACE = 256 << 20;
  private static final byte[] NOTHING = {};

  @Test
  void aCatalogThatIsLargerThanTheHeapStillServes(@TempDir Path folder) throws Exception {
    var tar = new ByteArrayOutputStream();
    Traces.writeTar(RunSource.ofLogs("run", Map.of("a.jsonl", "{\"set\":{\"x\":1}}\n")), tar);
    try (var cluster = TestCluster.up(folder, 1)) {
      Api api = cluster.api(0);
      byte[] suite = (SUITE + "x".repeat(250_000)).getBytes();
      for (int i = 0; i < 17; i++) {
        assertThat(api.persist("PUT", "/v1/suites/s" + i, suite).status()).isLessThan(300);
      }
      cluster.node(0).kill();
      cluster.node(0).start(Map.of("_JAVA_OPTIONS", "-Xms96m -Xmx96m"));
      cluster.awaitReady(0);
      String kept = "/v1/runs/kept";
      assertThat(api.persist("PUT", kept + "?suite=s0", tar.toByteArray()).status())
          .isLessThan(300);

      for (int sent = 0; sent < 40 * TAGS_A_RUN; sent++) {
        assertThat(api.persist("PUT", tagged(sent), tar.toByteArray()).status()).isIn(200, 201);
      }
      // With these, the texts alone take more than the heap, and all of their own space.
      for (int i = 17; i < SUITES_SPACE / (suite.length + 512); i++) {
        assertThat(api.persist("PUT", "/v1/suites/s" + i, suite).status()).isLessThan(300);
      }
      assertThat(api.put("/v1/suites/beyond", suite).is(503).text()).contains("--query-space");

      assertThat(api.persist("/v1/suites/s17").is(200).text()).hasSize(suite.length);
      Eventually.holds(
          "the verdict",
          () -> api.persist(kept + "/checks/s0?wait=30").text().contains("\"held\""));
      assertThat(api.persist("/v1/runs?details=true&limit=5").status()).isEqualTo(200);

      assertThat(api.persist("DELETE", "/v1/batches/b", NOTHING).status()).isEqualTo(200);
      assertThat(api.persist("PUT", "/v1/runs/later", tar.toByteArray()).status()).isLessThan(300);
      assertThat(cluster.node(0).log()).doesNotContain("OutOfMemoryError");
    }
  }

  /** Each tag is stored twice, as 6,000 bytes. */
  private static String tagged(int sent) {
    return "/v1/runs/r%d?batch=b&tag=t%d=%s"
        .formatted(sent / TAGS_A_RUN, sent % TAGS_A_RUN, "%01".repeat(1000));
  }
}
