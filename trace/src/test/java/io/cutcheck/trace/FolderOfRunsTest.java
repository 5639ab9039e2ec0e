package io.cutcheck.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
  @ValueSource(strings = {"run3.zip", "run3.tar.xz", "run3.tzst", "run3.TAR", "run3.ndjson"})
  void aRunInAnotherFormIsListed(String name) throws Exception {
    twoRunsAndANote();
    Files.writeString(night.resolve(name), "packed somehow");

    assertListed("run1", "run2", name);
  }

  @Test
  void aTarIsListedWhateverItsName() throws Exception {
    twoRunsAndANote();
    tar(run(scratch.resolve("run3"), "n1"), night.resolve("run3"));

    assertListed("run1", "run2", "run3");
  }

  @Test
  void aHiddenRunIsListed() throws Exception {
    twoRunsAndANote();
    run(night.resolve(".run3"), "n1");

    assertListed(".run3", "run1", "run2");
  }

  @Test
  void tarsAreRunsOnlyIfTheyRepeatTheirProcesses() throws Exception {
    tar(run(scratch.resolve("a"), "n1"), night.resolve("seed-1.tar"));
    assertThat(FolderOfRuns.runsIn(night)).hasSize(1);
    tar(run(scratch.resolve("b"), "n2"), night.resolve("seed-2.tar"));
    assertThat(FolderOfRuns.runsIn(night)).isEmpty();
    tar(run(scratch.resolve("c"), "n1", "n2"), night.resolve("seed-3.tar"));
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

  @ParameterizedTest
  @CsvSource({"east,west", "r1,r2", "run-7-east,run-7-west", "east.tar,west.tar"})
  void logsOfOneNameDoNotMakeRuns(String one, String other) throws Exception {
    for (String name : List.of(one, other)) {
      if (name.endsWith(".tar")) {
        tar(run(scratch.resolve(name), "app", "db"), night.resolve(name));
      } else {
        run(night.resolve(name), "app", "db");
      }
    }

    assertThatThrownBy(() -> FolderOfRuns.runsIn(night))
        .isInstanceOf(AmbiguousRuns.class)
        .hasMessageContainingAll("hosts of one run", night + "/*");
    assertThat(FolderOfRuns.everyRunIn(night)).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    "x,db,true",
    "x,app,false",
    "x,elsewhere,false",
    "host-,db,false",
    "datanode,db,false",
    "loghost,db,false",
    "servers-,db,false",
    "5nodes-,db,true",
    "replication-,db,true",
    "ghost-write-,db,true",
    "10.0.0.,db,false"
  })
  void aRunsProcessesSendToEachOther(String prefix, String to, boolean areRuns) throws Exception {
    for (int number = 1; number <= 2; number++) {
      Files.writeString(
          run(night.resolve(prefix + number), "db").resolve("app.jsonl"),
          "{\"send\":[{\"id\":\"m\",\"to\": \"" + to + "\"}]}\n");
    }

    if (areRuns) {
      assertThat(FolderOfRuns.runsIn(night)).hasSize(2);
    } else {
      assertThatThrownBy(() -> FolderOfRuns.runsIn(night)).isInstanceOf(AmbiguousRuns.class);
    }
  }

  @Test
  void aManifestShowsAWholeRun() throws Exception {
    for (String name : List.of("a", "b")) {
      Files.writeString(
          run(night.resolve(name), "n1").resolve("manifest.json"), "{\"processes\":{\"n1\":0}}");
    }

    assertThat(FolderOfRuns.runsIn(night)).hasSize(2);
  }

  @Test
  void aTarThatWasUnpackedInPlaceDoesNotHideTheOthers() throws Exception {
    Path first = run(scratch.resolve("a"), "n1");
    tar(first, night.resolve("seed-1.tar"));
    Files.copy(first.resolve("n1.jsonl"), night.resolve("n1.jsonl"));
    assertThat(FolderOfRuns.runsIn(night)).isEmpty();

    tar(run(scratch.resolve("b"), "n1", "n2"), night.resolve("seed-2.tar"));
    assertThatThrownBy(() -> FolderOfRuns.runsIn(night)).hasMessageContaining("seed-2.tar");
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "zstd", "bzip2"})
  void norDoesOneThatIsCompressed(String format) throws Exception {
    Path first = run(scratch.resolve("a"), "n1");
    compress(first, format, night.resolve("a.tar." + format));
    Files.copy(first.resolve("n1.jsonl"), night.resolve("n1.jsonl"));
    assertThat(FolderOfRuns.runsIn(night)).isEmpty();
    Files.writeString(first.resolve("n1.jsonl"), "{}\n{\"end\":1}\n");
    compress(first, format, night.resolve("b.tar." + format));
    assertThatThrownBy(() -> FolderOfRuns.runsIn(night))
        .hasMessageContaining("b.tar." + format + " has other logs");
  }

  @Test
  void aZipOfOtherLogsIsNotIgnored() throws Exception {
    Path run = run(night.resolve("a"), "n1");
    try (var zip = new ZipOutputStream(Files.newOutputStream(run.resolve("b.zip")))) {
      zip.putNextEntry(new ZipEntry("b/n1.jsonl"));
    }
    assertThatThrownBy(() -> FolderOfRuns.runsIn(run)).hasMessageContaining("b.zip has other");
  }

  @Test
  void aRunMayKeepItsHostsArchivesAndUnreadableOnesThatAreNotNamedAsRuns() throws Exception {
    Path run = run(night.resolve("a"), "n1", "n2");
    tar(run(scratch.resolve("east"), "n1"), run.resolve("east.tar"));
    compress(run(scratch.resolve("west"), "n2"), "gz", run.resolve("west.tgz"));
    Files.writeString(run.resolve("cores.tar.xz"), "packed somehow");
    Files.writeString(run.resolve("seed-1.tar.xz"), "packed somehow");
    assertThat(FolderOfRuns.runsIn(run)).isEmpty();
    Files.writeString(run.resolve("seed-2.tar.xz"), "packed somehow");
    assertThatThrownBy(() -> FolderOfRuns.runsIn(run)).hasMessageContaining("may have other logs");
  }

  @ParameterizedTest
  @ValueSource(strings = {"run1.tar", "run1.TAR", "run1.tar.zst", "run1.tar.1", "run1-copy.tar"})
  void aRunsTarIsACopy(String name) throws Exception {
    Path original = run(night.resolve("run1"), "n1");
    run(night.resolve("run2"), "n1");
    Path copy = tar(original, night.resolve(name));

    assertThat(RunCopies.among(FolderOfRuns.runsIn(night))).isEqualTo(Map.of(copy, original));
  }

  @Test
  void linksAndTarsElsewhereAreCopies() throws Exception {
    Path original = run(night.resolve("seed-1"), "n1");
    Path link = Files.createSymbolicLink(night.resolve("last"), original);
    Path tar = tar(original, scratch.resolve("seed-1.tar"));

    assertThat(RunCopies.among(List.of(link, tar, original)))
        .isEqualTo(Map.of(link, original, tar, original));
  }

  @Test
  void whatDiffersOrCanNotBeReadIsNeverLeftOut() throws Exception {
    twoRunsAndANote();
    Files.writeString(night.resolve("run1.tar.gz"), "packed somehow");
    assertThat(RunCopies.among(FolderOfRuns.runsIn(night))).isEmpty();

    tar(night.resolve("run2"), night.resolve("run1.tar"));
    assertThatThrownBy(() -> RunCopies.among(FolderOfRuns.runsIn(night)))
        .hasMessageContaining("run1.tar are named like one run, but their files differ");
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
    run(night.resolve("run1"), "n1");
    run(night.resolve("run2"), "n1", "n2");
    Files.writeString(night.resolve("build.targets"), "all\n".repeat(512));
  }

  private static Path run(Path folder, String... processes) throws IOException {
    Files.createDirectory(folder);
    for (String process : processes) {
      Files.writeString(folder.resolve(process + ".jsonl"), "{\"end\":0}\n");
    }
    return folder;
  }

  private void compress(Path folder, String format, Path file) throws IOException {
    try (var out =
        new CompressorStreamFactory()
            .createCompressorOutputStream(format, Files.newOutputStream(file))) {
      Files.copy(tar(folder, scratch.resolve("plain.tar")), out);
    }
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
