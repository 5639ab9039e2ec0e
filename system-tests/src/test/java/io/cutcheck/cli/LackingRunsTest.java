package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A batch that lacks a run does not pass, however the run went missing. On a real node. */
class LackingRunsTest {
  @TempDir private static Path folder;
  private static TestCluster cluster;
  private static Team team;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.up(folder.resolve("cluster"), 1);
    team = new Team("pay", folder, List.of("--server=" + cluster.servers()));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aLinkIsKnownHoweverManyRunsHaveComeFromItsPlace() throws Exception {
    List<String> names = List.of("a", "a-copy", "a-old", "a-bak", "a-orig");
    for (String name : names) {
      assertThat(gate("a", run("a/" + name, "klmno".charAt(names.indexOf(name))), "--runs=6"))
          .isEqualTo(3);
    }

    assertThat(gate("a", Files.createSymbolicLink(folder.resolve("latest"), folder.resolve("a/a"))))
        .isEqualTo(3);
    assertThat(gate("a", folder.resolve("latest"))).as("repeated").isEqualTo(3);
    assertThat(gate("a", run("a/twin", 'k'))).as("another seed with the same logs").isZero();
  }

  @Test
  void aFolderWithoutRunsIsRejectedUntilARunComesFromIt() throws Exception {
    Path missing = folder.resolve("b/missing/*");
    assertThat(gate("b", missing)).isEqualTo(2);
    assertThat(gate("b", run("b/there/b-1", '.'))).isEqualTo(2);

    run("b/missing/b-2", '.');
    assertThat(gate("b", missing)).isZero();
  }

  @Test
  void whereTheSizeIsDeclaredItsRunsMayComeFromElsewhere() throws Exception {
    assertThat(gate("c", folder.resolve("c/missing/*"), "--runs=1")).isEqualTo(2);
    assertThat(gate("c", run("c/there/c-1", '.'))).isZero();
  }

  @Test
  void aLinkIsKnownInEveryFolderThatItsRunHasComeFrom() throws Exception {
    List<Path> copies = List.of(run("g/night/g-1", '.'), run("g/artifacts/g-1", '.'));
    for (Path copy : copies) {
      assertThat(gate("g", copy, "--runs=2")).isEqualTo(3);
    }

    for (Path copy : copies) {
      assertThat(gate("g", Files.createSymbolicLink(copy.resolveSibling("g-latest"), copy)))
          .as("a link to %s", copy)
          .isEqualTo(3);
    }
  }

  @Test
  void aPatternIsMendedByTheLinksThatItFindsLater() throws Exception {
    Path pattern = folder.resolve("h/links/*");
    assertThat(gate("h", pattern)).isEqualTo(2);

    Files.createDirectories(pattern.getParent());
    Files.createSymbolicLink(pattern.resolveSibling("h-1"), run("h/real/h-1", '.'));
    assertThat(gate("h", pattern)).isZero();
  }

  @Test
  void aSizeThatIsDeclaredLaterTakesThePlaceOfAPatternsRejection() throws Exception {
    assertThat(gate("i", folder.resolve("i/missing/*"))).isEqualTo(2);
    assertThat(gate("i", run("i/there/i-1", '.'), "--runs=2")).isEqualTo(3);
    assertThat(gate("i", run("i/there/i-2", '.'))).isZero();
  }

  @Test
  void aShellsUnmatchedPatternIsMendedByASizeButNotByAnotherShard() throws Exception {
    assertThat(gate("shell", folder.resolve("shell/arm-*"))).isEqualTo(2);
    assertThat(gate("shell", folder.resolve("shell/arm-*/logs"))).isEqualTo(2);
    assertThat(gate("shell", folder.resolve("shell/!(x86-1)"))).isEqualTo(2);
    assertThat(gate("shell", run("shell/x86-1", '.'))).isEqualTo(2);
    assertThat(gate("shell", run("shell/arm-1", '.'), "--runs=2")).isZero();
  }

  @Test
  void aRunWhoseTagsAreTooLongForAnyNodeIsRejectedUntilItComesAgain() throws Exception {
    Path run = run("d/d-1", '.');
    assertThat(gate("d", run, "--tag=note=" + "語".repeat(1000))).isNotZero();

    assertThat(gate("d", run("d/d-2", '.'))).isEqualTo(2);
    assertThat(gate("d", run)).isZero();
  }

  @Test
  void aShortNightIsShortForANewSuiteToo() throws Exception {
    assertThat(team.night("e1", "..").exit()).isZero();
    assertThat(team.night("e2", ".").exit()).isEqualTo(3);
    Path suite = Files.copy(team.suite(), folder.resolve("new.toml"));

    assertThat(team.command("recheck", "pay-e1", "--suite", suite, "--wait").exit()).isZero();
    assertThat(team.command("recheck", "pay-e2", "--suite", suite, "--wait").exit()).isEqualTo(3);
  }

  @Test
  void aTagDoesNotPassOverABatchWhoseRunsWereAllRejected() throws Exception {
    team.submit("f1", ".", "--tag=commit=f");
    team.submit("f2", "!", "--tag=commit=f");

    assertThat(
            team.command("recheck", "pay-f*", "--tag=commit=f", "--suite", team.suite(), "--wait")
                .exit())
        .isEqualTo(2);
  }

  private static int gate(String day, Object... words) throws IOException {
    return team.submit(
            day, "", Stream.concat(Stream.of(words), Stream.of("--fail-on-new")).toArray())
        .exit();
  }

  private static Path run(String path, char letter) throws IOException {
    Files.createDirectories(folder.resolve(path).getParent());
    return Files.move(team.runs(String.valueOf(letter)).getFirst(), folder.resolve(path));
  }
}
