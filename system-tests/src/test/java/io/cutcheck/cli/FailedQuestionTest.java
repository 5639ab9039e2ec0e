package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On a real node, a question on which the tool fails is {@code failed}, and costs no other. */
class FailedQuestionTest {
  private static final String SUITE =
      """
      [before]
      query = 'possibly false'
      [unlucky]
      query = 'possibly false'
      [after]
      query = 'definitely ended'
      """;

  @TempDir private Path folder;

  @Test
  void itEndsAWaitExitsWith4AndIsRetriedWhenAskedAgain() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Api api = cluster.api(0);
      cluster.node(0).kill();
      // Each asking makes two attempts, so the third succeeds at its second.
      cluster.node(0).start(Map.of("CUTCHECK_FAIL_QUESTION", "unlucky:5"));
      cluster.awaitReady(0);
      Sample run = Sample.of(folder, "run", 1);
      Files.writeString(run.suite(), SUITE);
      run.putSuite(api);
      api.persist("PUT", run.uploadPath() + "&batch=night", run.bytes()).is(201);

      JsonNode report = api.get(run.reportPath() + "?wait=100").is(200).json();
      assertThat(report.findValuesAsText("status")).containsExactly("never_held", "failed", "held");
      assertThat(report.at("/verdicts/1/error/message").asText()).contains("FAIL_QUESTION");
      JsonNode summary = api.get("/v1/batches/night/checks/run").is(200).json();
      assertThat(summary.at("/queries/1/counts")).hasToString("{\"failed\":1}");
      assertThat(summary.get("finished").asInt()).isZero();
      JsonNode digest = api.get("/v1/batches/night/checks/run/digest").is(200).json();
      assertThat(digest.findValuesAsText("kind")).containsExactly("error");
      assertThat(digest.get("passed").asInt()).isZero();

      Ran again =
          Ran.cutcheck(
              "submit", run.tar(), "--suite", run.suite(), "--wait", "--server", cluster.servers());
      assertThat(again.exit()).isEqualTo(4);
      assertThat(again.out()).contains("cutcheck itself failed");

      api.persist("PUT", run.reportPath(), new byte[0]).is(202);
      run.assertIntact(api);
      assertThat(api.get("/v1/batches/night/checks/run").json().get("finished").asInt()).isOne();
    }
  }
}
