package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.testkit.Eventually;
import io.cutcheck.testkit.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Muting and merging issues on a real cluster, and what that survives. */
@Execution(ExecutionMode.CONCURRENT)
class IssuesTest {
  private static final String ISSUES = "/v1/suites/nightly/issues";

  @TempDir private Path folder;

  @Test
  void aMuteAndAMergeSurviveTheCatalogAndTheNodeThatTookThem() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 3)) {
      String server = "--server=" + cluster.url(2);
      assertThat(night(cluster, "wed", "x").exit()).isOne();
      assertThat(night(cluster, "thu", "y").exit()).isOne();
      assertThat(night(cluster, "fri", "z").exit()).isOne();
      String x = idOf(cluster.api(0), "x");
      String y = idOf(cluster.api(0), "y");
      String z = idOf(cluster.api(0), "z");

      assertThat(cutcheck("issues", "nightly", server, "--merge", x, "--into", x).exit())
          .isEqualTo(2);
      assertThat(cutcheck("issues", "nightly", server, "--mute", "00000000").exit()).isEqualTo(2);
      assertThat(
              cutcheck("issues", "nightly", server, "--merge", y, "--into", x, "--note=one bug")
                  .exit())
          .isZero();
      assertThat(cutcheck("issues", "nightly", server, "--mute", z, "--note=PAY-412").out())
          .contains(
              x + " gone, in 0 runs (wed to thu)",
              z + " new, muted, in 1 run (fri to fri)",
              "[PAY-412]");
      assertThat(cutcheck("digest", "fri", server, "--fail-on-new").exit()).isZero();
      String before = cluster.api(1).get(ISSUES).is(200).text();

      for (int i = 0; i < 3; i++) {
        cluster.node(i).kill();
        Files.move(cluster.node(i).data().resolve("keeper"), folder.resolve("lost-" + i));
      }
      Files.move(cluster.node(2).data().resolve("store"), folder.resolve("lost-store"));
      for (int i = 0; i < 3; i++) {
        cluster.node(i).start();
      }
      Eventually.holds(
          "advice", () -> cluster.api(0).get("/readyz").text().contains("cluster rebuild"));
      Eventually.holds(
          "the issues as they were",
          () -> {
            Ran rebuild = cutcheck("cluster", "rebuild", "--server", cluster.servers());
            if (rebuild.exit() != 0) {
              throw new IOException(rebuild.err());
            }
            JsonNode now = cluster.api(0).persist(ISSUES).json();
            if (!now.equals(Api.JSON.readTree(before))) {
              throw new IOException("they were " + before + " and are " + now);
            }
            return true;
          });

      assertThat(cluster.api(0).get(ISSUES + "/" + y).is(200).json().path("id").asText())
          .isEqualTo(x);
      server = "--server=" + cluster.url(0);
      assertThat(cutcheck("issues", "nightly", server, "--unmerge", y).out().lines()).hasSize(3);
      cutcheck("issues", "nightly", server, "--unmute", z);
      assertThat(cutcheck("digest", "fri", server, "--fail-on-new").exit()).isOne();
    }
  }

  @Test
  void aMuteSurvivesACatalogThatGoesBackInTime() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Api api = cluster.api(0);
      Machine node = cluster.node(0);
      night(cluster, "wed", "x");
      node.kill();
      Path old = node.copyDisk();
      node.start();
      cluster.awaitReady(0);
      String issue = ISSUES + "/" + idOf(api, "x");
      api.put(issue + "/mute", "{\"note\":\"known\"}").is(204);

      node.kill();
      Files.move(node.data().resolve("keeper"), folder.resolve("lost"));
      Files.move(old.resolve("keeper"), node.data().resolve("keeper"));
      node.start();
      // It never answers from a state that lacks the mute.
      Eventually.holds("advice", () -> api.get(issue).is(503).text().contains("cluster rebuild"));

      assertThat(cutcheck("cluster", "rebuild", "--server", cluster.servers()).exit()).isZero();
      JsonNode restored = api.get(issue).is(200).json();
      assertThat(restored.path("muted").asBoolean()).isTrue();
      assertThat(restored.path("note").asText()).isEqualTo("known");
      api.put("/v1/suites/later", "[q]\nquery = 'possibly true'\n").is(201);
    }
  }

  /** One run, which fails the question about this variable. */
  private Ran night(TestCluster cluster, String batch, String variable) throws IOException {
    String question = "[%s]\nquery = 'possibly any(p.%1$s for p in procs)'\n";
    Path suite =
        Files.writeString(
            folder.resolve("nightly.toml"),
            question.formatted("x") + question.formatted("y") + question.formatted("z"));
    Path run = Files.createDirectory(folder.resolve(batch));
    Files.writeString(
        run.resolve("a.jsonl"),
        "{\"init\":{\"x\":false,\"y\":false,\"z\":false}}\n{\"set\":{\"%s\":true}}\n{\"end\":1}\n"
            .formatted(variable));
    return cutcheck(
        "submit",
        run,
        "--server",
        cluster.servers(),
        "--suite",
        suite,
        "--batch",
        batch,
        "--wait",
        "--fail-on-new",
        "--line=main");
  }

  private static String idOf(Api api, String question) {
    JsonNode issues = api.persist(ISSUES).is(200).json().path("issues");
    return issues
        .valueStream()
        .filter(issue -> issue.at("/symptoms/0/question").asText().equals(question))
        .findFirst()
        .orElseThrow()
        .path("id")
        .asText();
  }
}
