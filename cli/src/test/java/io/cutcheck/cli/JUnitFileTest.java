package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cli.output.JUnitCase;
import io.cutcheck.cli.output.JUnitCases;
import io.cutcheck.cli.output.JUnitXmlWriter;
import io.cutcheck.query.Report;
import io.cutcheck.view.issues.Fingerprint;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What CI servers need of a JUnit file, and what {@code --strict} makes of a verdict. */
class JUnitFileTest {
  private static final String QUERY = "possibly any(p.x > 5 for p in procs)";

  @TempDir private Path folder;

  @Test
  void runsOfOneNameGoByTheirPathsAndEachSuiteHasATime() throws IOException {
    Path xml = folder.resolve("r.xml");
    Path second = run("seed-2/logs", 9);
    Ran ran =
        cutcheck("check", run("seed-1/logs", 1), second, second, "--query", QUERY, "--junit", xml);

    assertThat(ran.out()).contains("seed-1/logs: ", "seed-2/logs: ");
    assertThat(xml)
        .content()
        .containsPattern(
            "<testsuite name=\"seed-1/logs\"[^>]* failures=\"0\"[^>]* time=\"[0-9.]+\"")
        .contains("classname=\"seed-2/logs\"", "classname=\"seed-2/logs (2)\"");
    assertThat(cutcheck("check", second, second, "--query", QUERY, "--json").out().lines())
        .allMatch(line -> line.startsWith("{\"run\":\"logs\""));
  }

  @Test
  void aNightInWhichEveryRunFailsInItsOwnWayStaysWithinGitLabsLimits() throws IOException {
    var cases = new JUnitCases(20_000 * 49);
    for (int run = 0; run < 20_000; run++) {
      for (int question = 0; question < 49; question++) {
        String name = "q" + question;
        boolean fails = question < 5;
        cases.add(
            new JUnitCase(
                "r" + run,
                name,
                1,
                fails ? ExitCode.UNEXPECTED : ExitCode.OK,
                "held",
                fails ? List.of("<".repeat(1000)) : List.of(),
                fails ? List.of(new Fingerprint(name, "way " + run)) : List.of(),
                ExitCode.OK,
                null));
      }
    }
    var file = new StringWriter();
    JUnitXmlWriter.write(cases.all(_ -> false), file);

    assertThat(file.getBuffer().length()).isLessThan(30_000_000);
    assertThat(cases.all(_ -> false))
        .extracting(it -> it.run() + " " + it.name())
        .doesNotHaveDuplicates();
    assertThat(cases.all(_ -> false).stream().mapToLong(JUnitCase::millis).sum())
        .as("each verdict is counted once")
        .isEqualTo(20_000 * 49);
  }

  @Test
  void strictFailsOnAVerdictThatIsNotConfirmedInFullUnlessNoneWasToBe() throws IOException {
    Path run = run("sound", 1);
    String json = cutcheck("check", run, "--query", QUERY, "--json").out();
    Report partial =
        Report.parse(
            json.replace("confirmed in full", "confirmed in part")
                .getBytes(StandardCharsets.UTF_8));

    assertThat(ExitCode.gravest(ExitCode.allOf(partial, true))).isEqualTo(ExitCode.INVALID);
    assertThat(ExitCode.gravest(ExitCode.allOf(partial, false))).isEqualTo(ExitCode.OK);
    assertThat(cutcheck("check", run, "--query", QUERY, "--strict", "--no-certify").exit())
        .isZero();
  }

  private Path run(String name, int value) throws IOException {
    Path run = Files.createDirectories(folder.resolve(name));
    Files.writeString(run.resolve("a.jsonl"), "{\"set\":{\"x\":" + value + "}}\n{\"end\":1}\n");
    return run;
  }

  @Test
  void failuresBeyondAllKindsAreExcusedByTheirOwnFingerprints() {
    var cases = new JUnitCases(5000);
    var known = new HashSet<Fingerprint>();
    for (int run = 0; run < 5000; run++) {
      var print = new Fingerprint("q", "reason " + run);
      known.add(print);
      cases.add(
          new JUnitCase(
              "r" + run,
              "q",
              0,
              ExitCode.UNEXPECTED,
              "",
              List.of(),
              List.of(print),
              ExitCode.OK,
              null));
    }
    assertThat(cases.all(known::contains)).allMatch(it -> known.containsAll(it.prints()));

    known.remove(new Fingerprint("q", "reason 4900"));
    assertThat(cases.all(known::contains))
        .filteredOn(it -> !known.containsAll(it.prints()))
        .hasSize(1);
  }
}
