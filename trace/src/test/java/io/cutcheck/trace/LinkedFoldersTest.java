package io.cutcheck.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run's folder that has symbolic links to folders. */
class LinkedFoldersTest {
  @TempDir private Path folder;

  @Test
  void aLogBehindALinkIsMalformedAsInAnySubfolder() throws IOException {
    Path run = withLog("run");
    Files.createSymbolicLink(run.resolve("zone-b"), withLog("elsewhere"));

    assertThatThrownBy(() -> Traces.read(RunSource.of(run)))
        .isInstanceOfSatisfying(
            RejectedRun.class,
            rejected -> assertThat(rejected.problems().getFirst().file()).startsWith("zone-b/"));
  }

  @Test
  void aLinkThatLeadsBackAddsNothing() throws Exception {
    Path run = withLog("run");
    withLog("other-run");
    Files.createSymbolicLink(run.resolve("latest"), run);
    Files.createSymbolicLink(run.resolve("night"), folder);

    assertThat(Traces.read(RunSource.of(run)).processNames()).containsExactly("run");
  }

  private Path withLog(String name) throws IOException {
    Path made = Files.createDirectory(folder.resolve(name));
    Files.writeString(made.resolve(name + ".jsonl"), "{\"end\":0}\n");
    return made;
  }
}
