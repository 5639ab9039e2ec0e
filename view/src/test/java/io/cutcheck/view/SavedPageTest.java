package io.cutcheck.view;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.query.Report;
import io.cutcheck.query.Suite;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SavedPageTest {
  @Test
  void staysWithinItsSizeAndKeepsTheFailureThatIsNew() throws Exception {
    Suite suite =
        Suite.parse(
            IntStream.range(0, 10)
                .mapToObj("[q%d]\nquery = 'possibly any(p.x == 1 for p in procs)'\n"::formatted)
                .collect(Collectors.joining()));
    String noise = ("{\"label\":\"" + "<".repeat(300) + "\"}\n").repeat(100);
    String log = noise + "{\"set\":{\"x\":1}}\n" + noise;
    RunSource usual = RunSource.ofLogs("usual", Map.of("a.jsonl", log));
    RunSource rare =
        RunSource.ofLogs("rare", Map.of("a.jsonl", "{\"init\":{\"role\":\"spare\"}}\n" + log));
    SavedPage attachment = new SavedPage(suite, Limits.DEFAULT);
    Report report = report(usual, suite);
    for (int run = 0; run < 5000; run++) {
      attachment.add(report, Optional.of(usual));
    }
    attachment.add(report(rare, suite), Optional.of(rare));

    String html = attachment.html();
    assertThat(html.getBytes(UTF_8).length)
        .isBetween(SavedPage.MOST_BYTES / 2, SavedPage.MOST_BYTES + 100_000);
    assertThat(html.contains("<<")).as("a raw <").isFalse();
    for (String part :
        new String[] {
          "\"failed\":5001", "diagram/rare/q0", "diagram/usual (20)/q9", "report/usual (2)"
        }) {
      assertThat(html.contains(part)).as(part).isTrue();
    }
  }

  @Test
  void aRunThatIsNamedLikeAnothersDoubleKeepsItsOwnReport() throws Exception {
    Suite suite = Suite.parse("[q]\nquery = 'possibly any(p.x == 1 for p in procs)'\n");
    SavedPage page = new SavedPage(suite, Limits.DEFAULT);
    for (String name : new String[] {"run", "run (3)", "run", "run", "run (2)"}) {
      RunSource run = RunSource.ofLogs(name, Map.of("a.jsonl", "{\"set\":{\"x\":1}}\n"));
      page.add(report(run, suite), Optional.of(run));
    }

    assertThat(page.html()).contains("report/run (4)", "report/run (2) (2)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "no JSON\n", "{}\n"})
  void logsThatHaveChangedCostOnlyTheirOwnDiagrams(String later, @TempDir Path folder)
      throws Exception {
    Suite suite = Suite.parse("[q]\nquery = 'possibly any(p.x == 1 for p in procs)'\n");
    String log = "{}\n{}\n{\"set\":{\"x\":1}}\n";
    Path file = Files.createDirectory(folder.resolve("lost")).resolve("a.jsonl");
    RunSource lost = RunSource.of(Files.writeString(file, log).getParent());
    RunSource sound = RunSource.ofLogs("sound", Map.of("a.jsonl", log));
    SavedPage page = new SavedPage(suite, Limits.DEFAULT);
    page.add(report(lost, suite), Optional.of(lost));
    page.add(report(sound, suite), Optional.of(sound));
    if ("deleted".equals(later)) {
      Files.delete(file);
      Files.delete(file.getParent());
    } else {
      Files.writeString(file, later);
    }

    assertThat(page.html())
        .contains("\"failed\":2", "report/lost", "\"without_logs\":[\"lost\"]", "diagram/sound/q");
  }

  private static Report report(RunSource run, Suite suite) throws Exception {
    return new Checker(Traces.read(run)).report(run.name(), suite, CheckOptions.DEFAULT);
  }
}
