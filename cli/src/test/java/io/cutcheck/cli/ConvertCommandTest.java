package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.generate.GeneratedRun;
import io.cutcheck.generate.Generator;
import io.cutcheck.generate.Recipe;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConvertCommandTest {
  @TempDir private Path folder;

  @Test
  void aRunGetsTheSameReportInEitherEncodingAndTheCheckerConfirmsIt() throws IOException {
    GeneratedRun generated = Generator.generate(Recipe.of(1, 12, 5_000));
    Path suite = Files.writeString(folder.resolve("suite.toml"), generated.suite());
    Path json = convert(generated.writeTo(folder.resolve("made")), "jsonl", "json");
    Path columns = convert(json, "columns", "columns");
    Path back = convert(columns, "jsonl", "back");

    assertThat(columns.toFile().list()).anyMatch(file -> file.contains(".cut"));
    assertThat(back.toFile().list()).anyMatch(file -> file.endsWith(".jsonl"));
    assertThat(report(columns, suite)).contains("witness").isEqualTo(report(json, suite));
    assertThat(report(back, suite)).isEqualTo(report(json, suite));
    Ran checked = Ran.cutcheck("check", columns, "--suite", suite, "--json", "--proofs");
    Path saved = Files.writeString(folder.resolve("report.json"), checked.out());
    assertThat(Ran.cutcheck("verify", columns, saved).exit()).isZero();
  }

  private Path convert(Path run, String encoding, String parent) {
    Path out = folder.resolve(parent).resolve("run");
    assertThat(Ran.cutcheck("convert", run, "--to", encoding, "--out", out))
        .isEqualTo(new Ran(0, "", ""));
    return out;
  }

  private static String report(Path run, Path suite) {
    return Ran.cutcheck("check", run, "--suite", suite, "--json")
        .out()
        .replaceAll("\\.(cut|jsonl)(\\.zst)?", "")
        .replaceAll("\"\\w*millis\": ?[\\d.]+", "");
  }

  @Test
  void aFaultyLogOrAFolderInUseIsRefusedAndNothingIsWritten() throws IOException {
    Path run = Files.createDirectory(folder.resolve("run"));
    Files.writeString(run.resolve("a.jsonl"), "{}\n{\"seq\":7}\n");
    Path out = folder.resolve("out");

    Ran faulty = Ran.cutcheck("convert", run, "--to", "columns", "--out", out);
    Ran inUse = Ran.cutcheck("convert", run, "--to", "columns", "--out", run);

    assertThat(faulty.exit()).isEqualTo(2);
    assertThat(faulty.err()).contains("a.jsonl:2", "sequence_gap");
    assertThat(out).doesNotExist();
    assertThat(inUse.exit()).isEqualTo(2);
    assertThat(inUse.err()).contains("not empty");
  }
}
