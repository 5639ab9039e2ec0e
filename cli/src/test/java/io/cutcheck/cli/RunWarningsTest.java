package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run's own warnings are the same in a folder and in a tar, and its report is verified. */
class RunWarningsTest {
  private static final String LOG = "{\"set\":{\"x\":1}}\n{\"end\":1}\n";
  private static final String QUERY = "possibly count(seq(p) > 0 for p in procs) > 2";
  private static final byte[] APPLE_DOUBLE = {0, 5, 0x16, 7, 0, 2, 0, 0};

  @TempDir private Path scratch;

  @Test
  void anImportsDoubtWarnsInEveryCheck() throws Exception {
    Path logs = Files.createDirectory(scratch.resolve("logs"));
    Files.writeString(logs.resolve("a-Log.txt"), "a {\"a\":1}\nenter\npanic: out of range\n");
    Files.writeString(logs.resolve("b-Log.txt"), "b {\"b\":1}\nenter\n");
    Files.write(logs.resolve("._b-Log.txt"), APPLE_DOUBLE);
    Path run = scratch.resolve("run");
    assertThat(cutcheck("import", "shiviz", logs, "--out", run).err()).contains("(skipped-input)");
    assertStrictExit(run, 2);

    String report = cutcheck("check", run, "--json", "--proofs", "--query", QUERY).out();
    assertThat(report).contains("a-Log.txt:3: skipped text");
    Path edited = scratch.resolve("edited.json");
    Files.writeString(edited, report.replaceFirst("\"the import has a doubt[^\"]*\"", ""));
    assertThat(cutcheck("verify", run, edited).exit()).isOne();

    Path accepted = scratch.resolve("accepted");
    cutcheck("import", "shiviz", logs, "--accept", "skipped-input", "--out", accepted);
    assertStrictExit(accepted, 0);
    assertThat(
            cutcheck(
                    "import",
                    "shiviz",
                    logs,
                    "--accept",
                    "lost-events",
                    "--out",
                    scratch.resolve("no"))
                .exit())
        .isEqualTo(2);
  }

  @Test
  void aLogUnderAnotherEndingIsNotLeftOutInSilence() throws Exception {
    for (String name : List.of("b.ndjson", "b.JSONL", "b.ndjson.gz", "Manifest.json")) {
      Path run = Files.createTempDirectory(scratch, "run");
      Files.writeString(run.resolve("a.jsonl"), LOG);
      Files.writeString(run.resolve(name), "");
      assertStrictExit(run, 2);

      Files.writeString(run.resolve(name), LOG);
      Ran plain = cutcheck("check", run, "--query", QUERY);
      assertThat(plain.exit()).isEqualTo(2);
      assertThat(plain.out() + plain.err()).contains(name, "would be left out");
    }
  }

  @Test
  void everyCommandThatReadsARunCanIgnoreAFile() throws Exception {
    Path run = Files.createDirectory(scratch.resolve("run"));
    Files.writeString(run.resolve("a.jsonl"), LOG);
    Files.write(run.resolve("core.7"), new byte[9]);
    assertThat(cutcheck("check", run, "--query", QUERY).exit()).isEqualTo(2);
    assertThat(cutcheck("check", run, "--query", QUERY, "--ignore", "[").err())
        .contains("no pattern");

    Ran checked =
        cutcheck(
            "check", "--ignore", "core.*", run, "--strict", "--json", "--proofs", "--query", QUERY);
    assertThat(checked.exit()).isZero();
    Path report = Files.writeString(scratch.resolve("report.json"), checked.out());
    assertThat(cutcheck("verify", "--strict", run, report, "--ignore", "core.*").exit()).isZero();
    assertThat(cutcheck("verify", "--strict", run, report).exit()).isNotZero();
    assertThat(cutcheck("cuts", run, "--ignore", "core.*").exit()).isZero();
    assertThat(cutcheck("inspect", run, "--ignore", "core.*").exit()).isZero();
    assertThat(cutcheck("explain", run, "--query", QUERY, "--ignore", "core.*").exit()).isZero();
  }

  @Test
  void norIsAManifestThatWasCompressedWithItsLogs() throws Exception {
    for (String name : List.of("manifest.json.gz", "manifest.json.zst", "manifest.json.tmp")) {
      Path run = Files.createTempDirectory(scratch, "run");
      Files.writeString(run.resolve("a.jsonl"), LOG);
      Files.writeString(run.resolve(name), "{\"processes\":{\"a\":1,\"missing\":1}}");
      assertStrictExit(run, 2);
    }
  }

  @Test
  void whatMacOsAddsIsPassedOver() throws Exception {
    Path run = Files.createDirectory(scratch.resolve("run"));
    Files.writeString(run.resolve("a.jsonl"), LOG);
    Files.write(run.resolve("._a.jsonl"), APPLE_DOUBLE);
    Files.write(
        Files.createDirectory(run.resolve("__MACOSX")).resolve("._a.jsonl.gz"), APPLE_DOUBLE);
    assertStrictExit(run, 0);

    Files.writeString(run.resolve("._a.jsonl"), LOG);
    assertThat(cutcheck("check", run, "--json", "--query", QUERY).out())
        .contains("no process name");
  }

  private void assertStrictExit(Path folder, int exit) throws Exception {
    Path tar = Files.createTempFile(scratch, "run", ".tar");
    try (OutputStream out = Files.newOutputStream(tar)) {
      Traces.writeTar(RunSource.of(folder), out);
    }
    for (Path run : List.of(folder, tar)) {
      Ran checked = cutcheck("check", run, "--strict", "--json", "--proofs", "--query", QUERY);
      assertThat(checked.exit()).as(checked.out()).isEqualTo(exit);
      assertThat(checked.out()).contains("never_held");
      Path report = Files.writeString(scratch.resolve("report.json"), checked.out());
      Ran verified = cutcheck("verify", "--strict", run, report);
      assertThat(verified.exit()).as(verified.out() + verified.err()).isZero();
    }
  }
}
