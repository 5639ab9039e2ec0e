package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code submit --max-failures}, on a real node. */
class MaxFailuresTest {
  @TempDir private static Path folder;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.up(folder.resolve("cluster"), 1);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void theRestIsNeitherSentNorLeftRunning() throws Exception {
    Ran ran =
        team("rest").submit("mon", "xx" + ".".repeat(1000), "--max-failures=2", "--parallel=1");
    assertThat(ran.exit()).as(ran.err()).isOne();
    assertThat(ran.err()).contains("has reached --max-failures 2");
    JsonNode digest = cluster.api(0).get("/v1/batches/rest-mon/checks/rest/digest").json();
    assertThat(digest.path("runs").asInt()).isBetween(2, 1000);
    assertThat(digest.path("failed").asInt()).isEqualTo(2);
    assertThat(digest.path("running").asInt()).isZero();
    assertThat(digest.at("/short/stopped").asBoolean()).isTrue();
  }

  @Test
  void suchABatchNeverPassesThoughItsFailuresAreOldAndItGetsAllItsRuns() throws Exception {
    Team team = team("never");
    team.night("mon", "xx..");
    assertThat(team.night("tue", "xx..", "--max-failures=2", "--runs=4").exit()).isEqualTo(3);
    Ran later = team.night("tue", "..");
    assertThat(later.exit()).isEqualTo(3);
    assertThat(later.err()).contains("stopped early");
    Path other = Files.writeString(folder.resolve("other.toml"), "[q]\nquery = 'possibly false'");
    assertThat(team.command("submit", "--batch=never-tue", "--suite", other, "--wait").exit())
        .isEqualTo(3);
    team.command("delete", "batch", "never-tue");
    assertThat(team.night("tue", "xx..", "--max-failures=3").exit()).isZero();
  }

  @Test
  void theFailuresOfOtherShardsCount() throws Exception {
    Team team = team("shards");
    assertThat(team.submit("mon", "x.", "--max-failures=2").err()).doesNotContain("reached");
    assertThat(team.submit("mon", ".", "--max-failures=2").exit()).isZero();
    assertThat(team.submit("mon", "y", "--max-failures=2").err()).contains("reached");
    assertThat(team.submit("mon", ".", "--max-failures=2").exit()).isOne();
  }

  @Test
  void askingAStoredBatchDoesNotMakeItShort() throws Exception {
    Team team = team("stored");
    team.submit("mon", "x.");
    assertThat(team.submit("mon", "", "--max-failures=1").err()).contains("reached");
    assertThat(team.command("digest", "stored-mon").exit()).isZero();
    assertThat(team.submit("mon", "", "--max-failures=0").exit()).isEqualTo(2);
  }

  @Test
  void withNothingLeftToCancelTheGateAgreesWithTheDigest() throws Exception {
    Team team = team("agrees");
    team.night("mon", "x.");
    team.night("tue", "x.");
    Ran again = team.night("tue", "", "--max-failures=1");
    assertThat(again.err()).contains("reached");
    assertThat(again.exit()).isZero();
    assertThat(team.command("digest", "agrees-tue", "--fail-on-new").exit()).isZero();
  }

  private static Team team(String name) {
    return new Team(name, folder, List.of("--server=" + cluster.servers()));
  }
}
