package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a gate prints and records, through the commands. */
class RecordedAnswersTest {
  private static final String PANIC =
      "[calm]\nquery = 'possibly any(e.y for e in events if label(e) == \"panic\")'\n";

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
  void aGatePrintsWhatFailedAndASummary() throws IOException {
    Team team = team("brief");
    String known = "x".repeat(20) + ".".repeat(10);
    String issue = Team.issueOf(team.night("mon", known));

    Ran passing = team.submit("pr", known, "--fail-on-new", "--base=main");
    assertThat(passing.exit()).isZero();
    assertThat(passing.out().lines()).hasSize(2);
    assertThat(passing.out())
        .contains("20 failures excused by known issue " + issue)
        .contains("30 runs: 40 as expected, 20 failed (20 failures excused)");

    Ran failing = team.submit("pr2", known + "yyyyy!", "--fail-on-new", "--base=main");
    assertThat(failing.exit()).isOne();
    assertThat(failing.out().lines().filter(it -> it.contains("FAIL")))
        .hasSize(3)
        .allMatch(it -> it.contains("FAIL  y"));
    assertThat(failing.out()).contains("the same in 2 more runs: brief-", "REJECTED");
  }

  @Test
  void aGateThatIsNotReachedExcusesNothingInItsOutput() throws IOException {
    Ran ran = team("unmet").night("mon", "x", "--since=gone");
    assertThat(ran.exit()).isEqualTo(2);
    assertThat(ran.out()).contains("FAIL  x", "1 run: ");
  }

  @Test
  void aRecheckIsNoPartOfANightButASuiteThatCameWithItsRunsIs() throws IOException {
    Team team = team("asked");
    Path run = team.runs(".").getFirst();
    team.night("mon", "", run);
    Path other =
        Files.writeString(
            folder.resolve("explore.toml"), "[w]\nquery = 'possibly any(p.w for p in procs)'\n");

    assertThat(team.command("recheck", "asked-mon", "--suite", other, "--wait").exit()).isOne();
    assertThat(team.command("digest", "asked-mon").out()).doesNotContain("explore");
    assertThat(team.command("digest", "asked-mon", "--fail-on-new").exit()).isZero();

    team.command("submit", run, "--suite", other, "--batch=asked-mon", "--wait");
    assertThat(team.command("digest", "asked-mon", "--fail-on-new").exit()).isOne();
  }

  @Test
  void strictCountsAnUnknownLabelOnlyIfEveryRunLacksIt() throws IOException {
    Path suite = Files.writeString(folder.resolve("alone.toml"), PANIC);
    Path junit = folder.resolve("alone.xml");
    Path calm = labelled("calm", "step");

    Ran some =
        cutcheck(
            "check",
            calm,
            labelled("wild", "panic"),
            "--suite",
            suite,
            "--strict",
            "--junit",
            junit);
    assertThat(some.exit()).isZero();
    assertThat(junit).content().doesNotContain("<error");

    Ran all =
        cutcheck(
            "check",
            calm,
            labelled("near", "panik"),
            "--suite",
            suite,
            "--strict",
            "--junit",
            junit);
    assertThat(all.exit()).isEqualTo(2);
    assertThat(all.err()).contains("the warning of calm, since every run has it");
    assertThat(junit).content().contains("<error");
    assertThat(cutcheck("check", calm, "--suite", suite, "--strict").exit()).isEqualTo(2);
  }

  @Test
  void aStrictGateGoesByAllShardsAndItsAnswerIsRecorded() throws Exception {
    Files.writeString(folder.resolve("rare.toml"), PANIC);
    Team team = team("rare");
    Path calm = labelled("rare-calm", "step");

    assertThat(team.night("mon", "", calm, "--strict").exit()).isEqualTo(2);
    assertThat(standing("rare").path("exit").asInt()).isEqualTo(2);

    team.submit("mon", "", labelled("rare-wild", "panic"));
    assertThat(standing("rare").path("state").asText()).isEqualTo("outdated");
    assertThat(team.submit("mon", "", calm, "--strict").exit()).isZero();
    assertThat(team.submit("mon", "", "--strict").exit()).as("no gate").isZero();
    assertThat(team.night("mon", "", calm, "--strict").exit()).isZero();
    assertThat(standing("rare").path("exit").asInt()).isZero();
  }

  private static JsonNode standing(String team) throws Exception {
    String digest = "/v1/batches/%s-mon/checks/%1$s/digest".formatted(team);
    return cluster.api(0).get(digest).json().path("gate");
  }

  private static Path labelled(String name, String label) throws IOException {
    Path run = Files.createDirectory(folder.resolve(name));
    Files.writeString(
        run.resolve("a.jsonl"),
        "{\"init\":{\"y\":false}}\n{\"label\":\"%s\"}\n{\"end\":1}\n".formatted(label));
    return run;
  }

  private static Team team(String name) {
    return new Team(name, folder, List.of("--server=" + cluster.servers()));
  }
}
