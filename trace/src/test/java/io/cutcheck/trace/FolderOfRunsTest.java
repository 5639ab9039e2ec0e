package io.cutcheck.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Among many runs none is left out in silence, and one run is not taken for several. */
class FolderOfRunsTest {
  @TempDir private Path scratch;
  private Path night;

  @BeforeEach
  void makeNight() throws IOException {
    night = Files.createDirectory(scratch.resolve("night"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"r3.zip", "r3.tar.xz", "r3.tzst", "r3.TAR", "r3.ndjson"})
  void aRunInAnotherFormIsListed(String name) throws Exception {
    twoRunsAndANote();
    Files.writeString(night.resolve(name), "packed somehow");

    assertListed("r1", "r2", name);
  }

  @Test
  void aTarIsListedWhateverItsName() throws Exception {
    twoRunsAndANote();
    tar(run(scratch.resolve("r3"), "n1"), night.resolve("r3"));

    assertListed("r1", "r2", "r3");
  }

  @Test
  void aHiddenRunIsListed() throws Exception {
    twoRunsAndANote();
    run(night.resolve(".r3"), "n1");

    assertListed(".r3", "r1", "r2");
  }

  @Test
  void tarsAreRunsOnlyIfTheyRepeatTheirProcesses() throws Exception {
    tar(run(scratch.resolve("a"), "n1"), night.resolve("a.tar"));
    assertThat(FolderOfRuns.runsIn(night)).hasSize(1);
    tar(run(scratch.resolve("b"), "n2"), night.resolve("b.tar"));
    assertThat(FolderOfRuns.runsIn(night)).isEmpty();
    tar(run(scratch.resolve("c"), "n1", "n2"), night.resolve("c.tar"));
    assertThat(FolderOfRuns.runsIn(night)).hasSize(3);
  }

  @Test
  void hostsMayShareTheNameOfOneProcess() throws Exception {
    run(night.resolve("a"), "n1", "client");
    run(night.resolve("b"), "n2", "client");

    assertThat(FolderOfRuns.runsIn(night)).isEmpty();
  }

  @Test
  void aManifestOnTopMeansOneRun() throws Exception {
    twoRunsAndANote();
    Files.writeString(night.resolve("manifest.json"), "{}");

    assertThat(FolderOfRuns.runsIn(night)).isEmpty();
  }

  private void assertListed(String... names) throws Exception {
    assertThat(FolderOfRuns.runsIn(night))
        .map(run -> run.getFileName().toString())
        .containsExactly(names);
    try (var all = TarOfRuns.open(tar(night, scratch.resolve("all.tar")), Limits.DEFAULT)) {
      assertThat(all.names()).containsExactly(names);
    }
  }

  private void twoRunsAndANote() throws IOException {
    run(night.resolve("r1"), "n1");
    run(night.resolve("r2"), "n1", "n2");
    Files.writeString(night.resolve("build.targets"), "all\n".repeat(512));
  }

  private static Path run(Path folder, String... processes) throws IOException {
    Files.createDirectory(folder);
    for (String process : processes) {
      Files.writeString(folder.resolve(process + ".jsonl"), "{\"end\":0}\n");
    }
    return folder;
  }

  private static Path tar(Path folder, Path tar) throws IOException {
    try (var out = new TarArchiveOutputStream(Files.newOutputStream(tar));
        var all = Files.walk(folder)) {
      for (Path file : all.filter(Files::isRegularFile).sorted().toList()) {
        out.putArchiveEntry(new TarArchiveEntry(file, folder.relativize(file).toString()));
        Files.copy(file, out);
        out.closeArchiveEntry();
      }
    }
    return tar;
  }
}
