package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A CI job that keeps its workspace, and goes by the files of results. */
class OldResultFilesTest {
  @TempDir private Path folder;

  @Test
  void noPassOutlivesACommandThatStopsEarly() throws IOException {
    Path run = Files.createDirectory(folder.resolve("run"));
    Files.writeString(run.resolve("a.jsonl"), "{\"set\":{\"x\":1}}\n{\"end\":1}\n");
    Path good = Files.writeString(folder.resolve("good.toml"), "[q]\nquery = 'possibly false'");
    Path broken = Files.writeString(folder.resolve("broken.toml"), "[q]\nquery = 'possibly ('");
    Path junit = folder.resolve("results.xml");
    Path html = folder.resolve("results.html");
    List<List<Object>> failing =
        List.of(
            List.of("check", run, "--suite", broken),
            List.of("check", folder.resolve("absent"), "--suite", good),
            List.of("check", "--suite", good),
            List.of("check", run, "--suite", good, "--threads", "many"),
            List.of("check", run, "--query", "possibly \"\uFFFD\" == \"\""),
            List.of(
                "submit", run, "--suite", good, "--server=http://127.0.0.1:1", "--patience=1s"));

    for (List<Object> words : failing) {
      assertThat(cutcheck("check", run, "--suite", good, "--junit", junit, "--html", html).exit())
          .isZero();
      assertThat(junit).content().doesNotContain("<error");

      Stream<Object> files = Stream.of("--junit", junit, "--html", html);
      assertThat(cutcheck(Stream.concat(words.stream(), files).toArray()).exit()).isIn(2, 4);
      assertThat(junit).as("%s", words).content().contains("<error").endsWith("</testsuites>\n");
      assertThat(html).isEmptyFile();
    }
  }
}
