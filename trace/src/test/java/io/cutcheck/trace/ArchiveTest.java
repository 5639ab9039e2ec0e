package io.cutcheck.trace;

import static io.cutcheck.trace.TestRuns.json;
import static io.cutcheck.trace.TestRuns.rejection;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.github.luben.zstd.Zstd;
import io.cutcheck.trace.compression.Compression;
import io.cutcheck.trace.files.Archive;
import io.cutcheck.trace.files.LogInput;
import io.cutcheck.trace.files.RunFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.apache.commons.compress.archivers.tar.TarConstants;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveTest {
  @TempDir Path scratch;

  /** A path is a folder if it ends in "/"; "a -> b" is a symbolic link, and "a => b" a hard one. */
  private static byte[] tar(int longNames, String... paths) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var tar = new TarArchiveOutputStream(bytes)) {
      tar.setLongFileMode(longNames);
      for (String path : paths) {
        String[] parts = path.split(" [-=]> ");
        byte type =
            path.contains("->")
                ? TarConstants.LF_SYMLINK
                : path.contains("=>")
                    ? TarConstants.LF_LINK
                    : path.endsWith("/") ? TarConstants.LF_DIR : TarConstants.LF_NORMAL;
        byte[] content = json(type == TarConstants.LF_NORMAL ? "{}\n" : "");
        var entry = new TarArchiveEntry(parts[0], type, true);
        entry.setLinkName(parts.length > 1 ? parts[1] : "");
        entry.setSize(content.length);
        tar.putArchiveEntry(entry);
        tar.write(content);
        tar.closeArchiveEntry();
      }
    }
    return bytes.toByteArray();
  }

  private RunSource tar(String... paths) throws IOException {
    return file(tar(TarArchiveOutputStream.LONGFILE_POSIX, paths));
  }

  private RunSource file(byte[] bytes) throws IOException {
    return RunSource.of(Files.write(Files.createTempFile(scratch, "run", ".tar"), bytes));
  }

  private RunSource repacked(RunSource source) throws Exception {
    var bytes = new ByteArrayOutputStream();
    Traces.writeTar(source, bytes);
    return file(bytes.toByteArray());
  }

  @Test
  void everyLayoutGivesTheSameTrace() throws Exception {
    List<String> facts = TraceFacts.of(Traces.read(TestRuns.of("a.jsonl", "{}", "b.jsonl", "{}")));
    for (RunSource source :
        List.of(
            tar("b.jsonl", "a.jsonl"),
            tar("./", "./a.jsonl", "./b.jsonl", "docs/x.txt"),
            tar("r/", "r/b.jsonl", "r//a.jsonl", "README", "../x -> /etc"),
            tar("./r.jsonl/", "./r.jsonl/a.jsonl", "./r.jsonl/b.jsonl => ./r.jsonl/a.jsonl"))) {
      assertThat(TraceFacts.of(Traces.read(source))).isEqualTo(facts);
      assertThat(TraceFacts.of(Traces.read(repacked(source)))).isEqualTo(facts);
    }
  }

  @Test
  void longNamesAreRead() throws Exception {
    String name = "n".repeat(128);
    for (int mode :
        List.of(TarArchiveOutputStream.LONGFILE_GNU, TarArchiveOutputStream.LONGFILE_POSIX)) {
      RunSource source =
          file(tar(mode, "run/" + name + ".jsonl", "run/z.jsonl => run/" + name + ".jsonl"));
      assertThat(Traces.read(repacked(source)).processNames()).containsExactly(name, "z");
    }
  }

  @Test
  void aLogAnywhereElseIsMalformed() throws Exception {
    for (String stray :
        List.of(
            "r/deep/b.jsonl",
            "s/b.jsonl",
            "../b.jsonl",
            "r/../b.jsonl",
            "/b.jsonl",
            "b.jsonl",
            "r/a.jsonl",
            "r/b.jsonl -> a.jsonl",
            "r/b.jsonl => /etc/passwd")) {
      assertThat(rejection(tar("r/a.jsonl", stray)))
          .as(stray)
          .singleElement()
          .asString()
          .startsWith("malformed");
      assertThat(rejection(repacked(tar(stray, "r/a.jsonl"))))
          .isEqualTo(rejection(tar("r/a.jsonl", stray)));
    }
    for (String alone : List.of("../a.jsonl", "/a.jsonl", "r/s/a.jsonl")) {
      assertThat(rejection(tar(alone))).containsExactly("malformed " + alone + ":0");
    }
    assertThat(rejection(tar())).containsExactly("empty_run null:0");
  }

  @Test
  void aCompressedTarIsNamedAsSuch() throws Exception {
    byte[] tar = tar(TarArchiveOutputStream.LONGFILE_POSIX, "a.jsonl");
    for (byte[] compressed : List.of(TestRuns.gzip(tar), Zstd.compress(tar))) {
      assertThatThrownBy(() -> Traces.read(file(compressed))).hasMessageContaining("decompress it");
    }
  }

  @Test
  void hardLinksAreNoBomb() throws Exception {
    var bytes = new ByteArrayOutputStream();
    Traces.writeTar(TestRuns.of("a.jsonl", " ".repeat(1 << 20)), bytes);
    String[] links = new String[20];
    Arrays.setAll(links, i -> i + ".jsonl => a.jsonl");
    byte[] withoutEnd = Arrays.copyOf(bytes.toByteArray(), 512 + (1 << 20));
    byte[] bomb = TestRuns.join(withoutEnd, tar(TarArchiveOutputStream.LONGFILE_GNU, links));
    assertThat(rejection(file(bomb))).containsExactly("too_large null:0");
  }

  @Test
  void aTarCutOffAnywhereIsMalformed() throws Exception {
    byte[] whole =
        tar(TarArchiveOutputStream.LONGFILE_POSIX, "a.jsonl", "b".repeat(120) + ".jsonl");
    for (int length = 0; length < whole.length; length += length % 256 == 1 ? 254 : 1) {
      assertThat(rejection(file(Arrays.copyOf(whole, length))))
          .as("%d bytes", length)
          .containsExactly("malformed null:0");
    }
  }

  @Test
  void aDamagedHeaderNeverHidesALog() throws Exception {
    byte[] whole = tar(TarArchiveOutputStream.LONGFILE_POSIX, "a.jsonl", "b.jsonl");
    byte[] renamed = whole.clone();
    renamed[1024 + 3] = 'x';
    byte[] zeroed = whole.clone();
    Arrays.fill(zeroed, 1024, 1536, (byte) 0);
    for (byte[] damaged : List.of(renamed, zeroed, TestRuns.join(whole, whole))) {
      assertThat(rejection(file(damaged))).containsExactly("malformed null:0");
    }
  }

  @Test
  void everyExtendedHeaderIsHeldToItsChecksum() throws Exception {
    byte[] once = tar(TarArchiveOutputStream.LONGFILE_POSIX, "b".repeat(120) + ".jsonl");
    byte[] twice = TestRuns.join(Arrays.copyOf(once, 1024), once);
    assertThat(Traces.read(file(twice)).processNames()).hasSize(1);
    twice[1024 + 3] ^= 1;
    assertThat(rejection(file(twice))).containsExactly("malformed null:0");
  }

  @Test
  void aFolderAndItsTarAreOneRun() throws Exception {
    Path folder = Files.createDirectory(scratch.resolve("r17"));
    for (var log : RandomLogs.of(new Random(5), 200).entrySet()) {
      Files.write(folder.resolve(log.getKey() + ".jsonl.zst"), Zstd.compress(log.getValue()));
    }
    Files.writeString(folder.resolve("x.jsonl.tmp"), "");
    RunSource source = RunSource.of(folder.resolve("."));
    assertThat(source.name()).isEqualTo("r17");
    Trace trace = Traces.read(source);
    Trace fromTar = Traces.read(repacked(source));
    assertThat(TraceFacts.of(fromTar)).isEqualTo(TraceFacts.of(trace));
    assertThat(fromTar.warnings()).isNotEmpty().isEqualTo(trace.warnings());
    assertThat(Traces.estimateMemory(source, Limits.DEFAULT))
        .isBetween(trace.memoryBytes(), 8L << 20);

    Files.writeString(Files.createDirectory(folder.resolve("old")).resolve("a.jsonl"), "");
    assertThat(rejection(source))
        .containsExactly("malformed old/a.jsonl:0")
        .isEqualTo(rejection(repacked(source)));
  }

  @Test
  void theDigestTellsRunsApart() throws Exception {
    var runs =
        List.of(
            TestRuns.of("a.jsonl", "{}", "b.jsonl", ""),
            TestRuns.of("a.jsonl", "", "b.jsonl", "{}"),
            TestRuns.of("a.jsonl", "{}", "c.jsonl", ""),
            TestRuns.of("a.jsonl", "{}\n", "b.jsonl", ""),
            TestRuns.of("a.jsonl", "{}"));
    assertThat(runs).extracting(run -> Traces.digest(run, Limits.DEFAULT)).doesNotHaveDuplicates();
  }

  @Test
  void ourOwnFailureIsNoRejection() throws Exception {
    assertThatThrownBy(() -> Traces.read(RunSource.of(scratch.resolve("absent"))))
        .isInstanceOf(IOException.class);
    for (Compression compression : Compression.values()) {
      InputStream closed = InputStream.nullInputStream();
      closed.close();
      var log = new RunFiles.Log("a", new Archive.Entry("a", 9, () -> closed), compression);
      try (var input = new LogInput(() -> {}, Limits.DEFAULT)) {
        input.start(log);
        assertThatThrownBy(() -> input.read(new byte[9], 0, 9))
            .isInstanceOf(UncheckedIOException.class);
      }
    }
  }

  @Test
  void aLogBehindALinkToAFolderIsNotLeftOut() throws Exception {
    Path run = Files.createDirectory(scratch.resolve("run"));
    Path elsewhere = Files.createDirectory(scratch.resolve("elsewhere"));
    Files.writeString(run.resolve("a.jsonl"), "{}");
    Files.createSymbolicLink(run.resolve("itself"), run);
    Files.createSymbolicLink(run.resolve("dangling"), scratch.resolve("nothing"));
    Files.createSymbolicLink(run.resolve("zone-b"), elsewhere);
    Files.createSymbolicLink(elsewhere.resolve("back"), run);
    assertThat(Traces.read(RunSource.of(run)).warnings())
        .singleElement()
        .asString()
        .contains("unsealed");

    Files.writeString(elsewhere.resolve("b.jsonl"), "{}");
    assertThat(rejection(RunSource.of(run))).containsExactly("malformed zone-b/b.jsonl:0");
    assertThat(rejection(repacked(RunSource.of(run))))
        .containsExactly("malformed zone-b/b.jsonl:0");
  }

  @Test
  void aFolderThatIsClosedToItsReaderEarnsAWarning() throws Exception {
    Path run = Files.createDirectory(scratch.resolve("run"));
    Files.writeString(run.resolve("a.jsonl"), "{}");
    Path closed = Files.createDirectory(run.resolve("zone-b"));
    Files.writeString(closed.resolve("b.jsonl"), "{}");
    Files.setPosixFilePermissions(closed, Set.of());
    var command = new ArrayList<String>();
    if (Files.isReadable(closed)) {
      // Root can read any folder, unless it gives that up.
      command.addAll(List.of("setpriv", "--bounding-set=-dac_override,-dac_read_search"));
      assumeTrue(canRun(command), "as root, this needs setpriv");
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(WarningsPrinter.class.getName(), run.toString()));

    Process reader = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(reader.getInputStream()).asString(UTF_8).contains("\"zone-b\" can't be read");
  }

  private static boolean canRun(List<String> prefix) throws InterruptedException {
    try {
      List<String> command =
          Stream.concat(prefix.stream(), Stream.of("test", "-r", "pom.xml")).toList();
      return new ProcessBuilder(command).start().waitFor() == 0;
    } catch (IOException _) {
      return false;
    }
  }

  static final class WarningsPrinter {
    public static void main(String[] arguments) throws Exception {
      System.out.println(Traces.read(RunSource.of(Path.of(arguments[0]))).warnings());
    }
  }

  /** This is the tar that such a run becomes. */
  @Test
  void aFolderThatCouldNotBeReadEarnsAWarning() throws Exception {
    assertThat(Traces.read(tar("run/a.jsonl", "run/zone-b" + Archive.UNREADABLE)).warnings())
        .contains("\"zone-b\" can't be read, and may hold logs");
  }

  @Test
  void soDoesOneThatIsNamedLikeALog(@TempDir Path run) throws Exception {
    String warning = "\"b.jsonl\" is ignored: it is a folder, where a file is expected";
    Files.writeString(run.resolve("a.jsonl"), "{}\n");
    Files.createDirectory(run.resolve("b.jsonl"));

    assertThat(Traces.read(RunSource.of(run)).warnings()).containsOnlyOnce(warning);
    assertThat(Traces.read(repacked(RunSource.of(run))).warnings()).containsOnlyOnce(warning);
    assertThat(Traces.read(tar("run/a.jsonl", "run/b.jsonl/")).warnings()).contains(warning);
    assertThat(Traces.read(tar("a.jsonl", "b.jsonl/part-0", "b.jsonl/part-1")).warnings())
        .containsOnlyOnce(warning);
    Files.createDirectory(run.resolve("manifest.json"));
    for (RunSource source : List.of(RunSource.of(run), tar("run/a.jsonl", "run/manifest.json/"))) {
      assertThat(Traces.read(source).warnings()).anyMatch(it -> it.startsWith("\"manifest.json\""));
    }
    assertThat(Traces.read(tar("a.jsonl", "art/out.jsonl/")).warnings())
        .noneMatch(it -> it.contains("folder"));
    assertThat(Traces.read(tar("run.jsonl/", "run.jsonl/a.jsonl")).warnings())
        .noneMatch(it -> it.contains("folder"));
  }
}
