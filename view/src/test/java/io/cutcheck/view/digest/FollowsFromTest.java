package io.cutcheck.view.digest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.query.Glob;
import io.cutcheck.query.Report;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import io.cutcheck.query.SuiteReader;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.view.issues.Fingerprint;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A failure that follows from another is shown, but is judged as that one. */
class FollowsFromTest {
  private static final String SUITE =
      """
      [lost]
      query = 'possibly any(p.lost for p in procs)'
      cause = '"a write"'
      follows_from = ["diverged"]
      [diverged]
      query = 'possibly any(p.diverged for p in procs)'
      cause = '"logs"'
      follows_from = ["two_leaders"]
      [two_leaders]
      query = 'possibly any(p.leaders for p in procs)'
      cause = '"a vote"'
      """;
  private static final Fingerprint VOTE = new Fingerprint("two_leaders", "a vote");
  private static final Fingerprint WRITE = new Fingerprint("lost", "a write");

  @Test
  void aChainOfFailuresIsOneFingerprint() throws SuiteError, IOException {
    Report report = report("r", true, true, true);
    assertThat(RunFingerprints.of(Report.parse(report.toBytes())))
        .isEqualTo(Map.of("lost", VOTE, "diverged", VOTE, "two_leaders", VOTE));

    var accumulator = new DigestAccumulator(Suite.parse(SUITE), 3);
    accumulator.add(report);
    assertThat(accumulator.failures("b", "s").fingerprints()).containsExactly(VOTE);
    assertThat(accumulator.digest("b", "s").queries())
        .hasSize(3)
        .allSatisfy(
            row -> assertThat(row.groups().getFirst().fingerprint(row.name())).isEqualTo(VOTE));
  }

  @Test
  void withoutItsLeaderInThatRunItIsItsOwn() throws SuiteError {
    var accumulator = new DigestAccumulator(Suite.parse(SUITE), 3);
    accumulator.add(report("all", true, true, true));
    accumulator.add(report("skips", true, false, true));
    assertThat(accumulator.failures("b", "s").fingerprints()).containsExactly(VOTE, WRITE);
    assertThat(accumulator.failures("b", "s").count(WRITE)).isEqualTo(1);
  }

  @Test
  void aCycleOrAnUnknownNameRefusesTheSuite() {
    assertThatThrownBy(() -> Suite.parse(SUITE + "follows_from = ['lost']"))
        .hasMessageContaining("cycle: lost -> diverged -> two_leaders -> lost");
    assertThatThrownBy(() -> Suite.parse(SUITE + "follows_from = ['two_leaders']"))
        .hasMessageContaining("cycle: two_leaders -> two_leaders");
    assertThatThrownBy(() -> Suite.parse(SUITE + "follows_from = ['lots']"))
        .hasMessageContaining("no question; did you mean \"lost\"");
  }

  @Test
  void aPartOfTheSuiteIsStillASuite() throws SuiteError {
    var only =
        new Suite.Overrides(
            Optional.empty(), Map.of(), List.of(new Glob("lost"), new Glob("diverged")));
    Suite part = Suite.parse(new SuiteReader(only).read(SUITE, null).toToml());
    assertThat(part.questions())
        .extracting(it -> it.notes().followsFrom())
        .containsExactly(List.of("diverged"), List.of());
  }

  private static Report report(String run, boolean lost, boolean diverged, boolean leaders)
      throws SuiteError {
    String log =
        "{\"set\":{\"lost\":%b,\"diverged\":%b,\"leaders\":%b}}".formatted(lost, diverged, leaders);
    return new Checker(new RandomRun(run, Map.of("n.jsonl", log)).trace())
        .report(run, Suite.parse(SUITE), CheckOptions.DEFAULT);
  }
}
