package io.cutcheck.trace.discovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.trace.IgnoredFiles;
import io.cutcheck.trace.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.apache.commons.compress.archivers.tar.TarUtils;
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
  void soIsAHiddenFolderWithARunOrAnArchiveAtAnyDepth() throws Exception {
    run(Files.createDirectories(night.resolve(".failed/today")).resolve("run3"), "n1");
    tar(
        run(scratch.resolve("run4"), "n1"),
        Files.createDirectories(night.resolve(".old/a")).resolve("run4"));
    Files.writeString(Files.createDirectory(night.resolve(".git")).resolve("HEAD"), "x");
    Files.writeString(night.resolve(".run5.tgz"), "x");
    Files.writeString(Files.createDirectories(night.resolve(".zipped/a")).resolve("run6.zip"), "x");

    assertThat(FolderOfRuns.everyRunIn(night))
        .map(run -> run.getFileName().toString())
        .containsExactly(".failed", ".old", ".run5.tgz", ".zipped");
  }

  @ParameterizedTest
  @ValueSource(strings = {"run-%d", "seed%d", "sim_%d", "r%05d", "%06d", "raft-seed=%d-5nodes"})
  void namesAndNumbersNeverSayThatTheyAreRuns(String pattern) throws Exception {
    for (int number = 1; number <= 20; number++) {
      run(night.resolve(pattern.formatted(number)), "n1");
    }

    assertThatThrownBy(this::runs)
        .isInstanceOf(AmbiguousRuns.class)
        .hasMessageContaining(night + "/*");
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "zstd", "bzip2", "xz", "lzma", "lz4-framed", "snappy-framed"})
  void aCompressedTarIsListedWhateverItsNameButNoCompressedNote(String format) throws Exception {
    twoRunsAndANote();
    Path tar = tar(run(scratch.resolve("run3"), "n1"), scratch.resolve("plain.tar"));
    compress(tar, format, night.resolve("run3." + format));
    if (!format.equals("lzma")) {
      compress(night.resolve("build.targets"), format, night.resolve("note." + format));
    }

    assertListed("run1", "run2", "run3." + format);
  }

  @Test
  void soIsOneThatIsCutOffAndATarWithoutMagic() throws Exception {
    twoRunsAndANote();
    Path tar = tar(run(scratch.resolve("run3"), "n1"), scratch.resolve("plain.tar"));
    Path cut = night.resolve("run3");
    compress(tar, "gz", cut);
    Files.write(cut, Arrays.copyOf(Files.readAllBytes(cut), 16));
    byte[] v7 = Files.readAllBytes(tar);
    Arrays.fill(v7, 257, 512, (byte) 0);
    Arrays.fill(v7, 148, 156, (byte) ' ');
    TarUtils.formatCheckSumOctalBytes(TarUtils.computeCheckSum(Arrays.copyOf(v7, 512)), v7, 148, 8);
    Files.write(night.resolve("run4"), v7);

    assertListed("run1", "run2", "run3", "run4");
  }

  @Test
  void moreLogsThanARunMayHaveAreRuns() throws Exception {
    for (int number = 0; number < Limits.DEFAULT.processes() / 4; number++) {
      run(night.resolve("x" + number), "a", "b", "c", "d");
    }
    assertThatThrownBy(this::runs).isInstanceOf(AmbiguousRuns.class);
    run(night.resolve("last"), "a");
    assertThat(runs()).hasSize(1025);
  }

  @Test
  void hostsMayShareTheNameOfOneProcess() throws Exception {
    run(night.resolve("a"), "n1", "client");
    run(night.resolve("b"), "n2", "client");

    assertThat(runs()).isEmpty();
  }

  @Test
  void aManifestOnTopMeansOneRun() throws Exception {
    twoRunsAndANote();
    Files.writeString(night.resolve("manifest.json"), "{}");

    assertThat(runs()).isEmpty();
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

    assertThatThrownBy(this::runs)
        .isInstanceOf(AmbiguousRuns.class)
        .hasMessageContainingAll("hosts of one run", night + "/*");
    assertThat(FolderOfRuns.everyRunIn(night)).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    "east,west",
    "node0001,node0002",
    "7001,7002",
    "r01,r02",
    "a-run-1,b-run-2",
    "run-7-n1,run-7-n2"
  })
  void hostsThatLookWholeAreNoRuns(String one, String other) throws Exception {
    for (String name : List.of(one, other)) {
      Path host = run(night.resolve(name), "db");
      Files.writeString(host.resolve("app.jsonl"), "{\"send\":[{\"id\":\"m\",\"to\":\"db\"}]}");
      Files.writeString(host.resolve("manifest.json"), "{\"processes\":{\"app\":1,\"db\":0}}");
    }

    assertThatThrownBy(this::runs).isInstanceOf(AmbiguousRuns.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"run1.tar", "run1.TAR", "run1.tar.zst", "run1.tar.1", "run1-copy.tar"})
  void aRunsTarIsACopy(String name) throws Exception {
    Path original = run(night.resolve("run1"), "n1");
    run(night.resolve("run2"), "n1");
    Path copy = tar(original, night.resolve(name));

    assertThat(RunCopies.among(FolderOfRuns.everyRunIn(night), IgnoredFiles.NONE))
        .isEqualTo(Map.of(copy, original));
  }

  @Test
  void linksAndTarsElsewhereAreCopies() throws Exception {
    Path original = run(night.resolve("seed-1"), "n1");
    Path link = Files.createSymbolicLink(night.resolve("last"), original);
    Path tar = tar(original, scratch.resolve("seed-1.tar"));

    assertThat(RunCopies.among(List.of(link, tar, original), IgnoredFiles.NONE))
        .isEqualTo(Map.of(link, original, tar, original));
  }

  @Test
  void whatDiffersOrCanNotBeReadIsNeverLeftOut() throws Exception {
    twoRunsAndANote();
    Files.writeString(night.resolve("run1.tar.gz"), "packed somehow");
    assertThat(RunCopies.among(FolderOfRuns.everyRunIn(night), IgnoredFiles.NONE)).isEmpty();

    tar(night.resolve("run2"), night.resolve("run1.tar"));
    assertThatThrownBy(() -> RunCopies.among(FolderOfRuns.everyRunIn(night), IgnoredFiles.NONE))
        .hasMessageContaining("run1.tar are named like one run, but their files differ");
  }

  private List<Path> runs() throws Exception {
    return FolderOfRuns.runsIn(night);
  }

  private void assertListed(String... names) throws Exception {
    assertThat(FolderOfRuns.everyRunIn(night))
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

  private static void compress(Path plain, String format, Path file) throws IOException {
    try (var out =
        new CompressorStreamFactory()
            .createCompressorOutputStream(format, Files.newOutputStream(file))) {
      Files.copy(plain, out);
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
