package io.cutcheck.cli;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the recipes of docs/issues.md against a real node, with smaller nights. */
class GateRecipesTest {
  @TempDir private static Path top;
  private static TestCluster cluster;
  @TempDir private Path folder;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.up(top.resolve("cluster"), 1);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aNightWithCurl() throws Exception {
    assumeTrue(bash("command -v curl && command -v jq") == 0, "this needs curl and jq");
    String recipe = recipe("gate.json", "curled").replace("200", "2");
    write("curled", "night", "x.");
    assertThat(bash(recipe.replace("tonight", "mon"))).as("a new issue").isOne();
    write("curled", "night", "x.");
    assertThat(bash(recipe.replace("tonight", "tue"))).as("its night was recorded").isZero();

    String issue =
        cluster.api(0).get("/v1/suites/curled/issues").is(200).json().at("/issues/0/id").asText();
    String resolve =
        """
        at=$(curl -fsS "$URL/v1/cluster/position" | jq -r .position)
        curl -fsS -X PUT -H "Cutcheck-Sent-At: $at" "$URL/v1/suites/curled/issues/%s/resolve"\s\
        """
            .formatted(issue);
    assertThat(bash(resolve + "-d '{\"lines\": \"main\"}'")).as("a misspelt field").isNotZero();
    assertThat(bash(resolve)).as("no body").isZero();
    write("curled", "night", "x.");
    assertThat(bash(recipe.replace("tonight", "wed"))).as("its return").isOne();
    write("curled", "night", ".");
    assertThat(bash(recipe.replace("tonight", "thu"))).as("a short night").isEqualTo(3);
  }

  @Test
  void aNightInShards() throws Exception {
    List<String> steps =
        recipe("shard/*", "sharded").replace("--runs 200", "--runs 4").lines().toList();
    write("sharded", "shard", "..");
    assertThat(bash(steps.getFirst())).isZero();
    assertThat(bash(steps.getLast())).as("a shard is missing").isEqualTo(3);
    write("sharded", "shard", "x.");
    assertThat(bash(steps.getFirst())).isZero();
    assertThat(bash(steps.getLast())).isOne();
    assertThat(
            team("sharded").submit("pull", "x.", "--base=main", "--runs=2", "--fail-on-new").exit())
        .as("its night was recorded")
        .isZero();
  }

  private static String recipe(String part, String suite) throws IOException {
    return Document.read("docs/issues.md")
        .blocksTagged("sh")
        .filter(block -> block.contains(part))
        .findFirst()
        .orElseThrow()
        .replace("nightly", suite)
        .replace("http://127.0.0.1:7070", "$URL");
  }

  private Team team(String name) {
    return new Team(name, folder, List.of("--server=" + cluster.servers()));
  }

  /** Leaves the team's suite, and a folder with only these runs. */
  private void write(String team, String name, String letters) throws Exception {
    team(team).suite();
    assertThat(bash("rm -rf %1$s && mkdir %1$s".formatted(name))).isZero();
    for (Path run : team(team).runs(letters)) {
      Files.move(run, folder.resolve(name).resolve(run.getFileName()));
    }
  }

  private int bash(String commands) throws Exception {
    Path java = Path.of(System.getProperty("java.home"), "bin", "java");
    String launcher =
        "#!/bin/sh\nexec %s -XX:TieredStopAtLevel=1 --enable-native-access=ALL-UNNAMED %s \"$@\"\n";
    Path program =
        Files.writeString(
            folder.resolve("cutcheck"), launcher.formatted(java, Main.class.getName()));
    assertThat(program.toFile().setExecutable(true)).isTrue();
    Path said = Files.createTempFile(top, "said", "");
    var bash = new ProcessBuilder("bash", "-c", commands).directory(folder.toFile());
    bash.environment().put("PATH", folder + File.pathSeparator + System.getenv("PATH"));
    bash.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    bash.environment().put("URL", cluster.url(0).toString());
    Process process = bash.redirectErrorStream(true).redirectOutput(said.toFile()).start();
    try {
      assertThat(process.waitFor(5, MINUTES)).as(commands).isTrue();
      return process.exitValue();
    } finally {
      process.destroyForcibly();
      System.err.print(Files.readString(said));
    }
  }
}
