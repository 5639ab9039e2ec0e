package io.cutcheck.cluster.gate;

import static io.cutcheck.cluster.gate.PlayedCatalog.MAIN;
import static io.cutcheck.cluster.gate.PlayedProject.PULL;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.view.digest.BatchDigest;
import io.cutcheck.view.issues.Issue;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A night is measured by one gate, an allowance in one life, and a digest says what follows. */
class AllowancesTest {
  private final PlayedProject team = new PlayedProject();
  private final PlayedCatalog played = team.played;

  @Test
  void aBugThatReturnsInAShortNightHasNotItsFormerAllowance() throws Exception {
    team.gate(MAIN, 50, 30);
    team.resolve(0, null);
    assertThat(played.gate(team.send("short", MAIN, 49, 50, 1), MAIN)).isOne();
    assertThat(team.gate(PULL, 20, 12)).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theGateOfAFirstShardLetsNoBugCreepUp(boolean isRecordedLate) throws Exception {
    team.gate(MAIN, 200, 10);
    var exits = new ArrayList<Integer>();
    for (int failing : List.of(18, 30, 48)) {
      Night first = team.judge(team.send("n" + failing, MAIN, 50, 200, failing)).night();
      if (!isRecordedLate) {
        team.record(first);
      }
      exits.add(played.gate(team.send("n" + failing, MAIN, 150, 200), MAIN));
      team.record(first);
    }
    assertThat(exits).containsExactly(0, 0, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIssueFailsAtTheRateThatItsDigestNamesHoweverItIsSpread(boolean isMuted) throws Exception {
    team.gate(MAIN, 200, spread(20));
    if (isMuted) {
      team.mute(0, false);
    }
    Issue.Allowance said =
        played.digest(team.batch(PULL, 200, spread(20))).issues().getFirst().allowance();
    int least = said.leastNoticedRuns();
    assertThat(List.of(said.failed(), said.runs())).containsExactly(20, 200);
    assertThat(
            List.of(
                team.gate(PULL, 200, spread(least - 1)),
                team.gate(PULL, 200, spread(least)),
                team.gate(PULL, 200, least)))
        .containsExactly(0, 1, 1);
  }

  private static int[] spread(int runs) {
    return IntStream.range(0, 10).map(at -> (runs + at) / 10).toArray();
  }

  @Test
  void anIssueIsGoneOnlyOnceItsReturnWouldFail() throws Exception {
    team.gate(MAIN, 200, 4);
    BatchDigest clean = played.digest(team.batch(MAIN, 200));
    assertThat(clean.issues()).isEmpty();
    assertThat(clean.dormant()).hasSize(1);
    played.gate(clean.batch(), MAIN);
    assertThat(played.digest(team.batch(PULL, 200, 6)).issues())
        .extracting(Issue::state)
        .containsExactly("ongoing");

    team.gate(MAIN, 200);
    team.resolve(0, null);
    assertThat(team.gate(MAIN, 200)).isZero();
    assertThat(played.digest("b5").issues()).extracting(Issue::state).containsExactly("gone");
    assertThat(played.digest(team.batch(MAIN, 200)).issues()).isEmpty();
  }

  @Test
  void aNightThatDeclaresNoSizeIsShortBelowTheSmallestRecentOne() throws Exception {
    for (int runs : List.of(40, 39, 40)) {
      team.gate(MAIN, runs);
    }
    assertThat(played.add("few", 38, "nn").gate("few", MAIN)).isEqualTo(3);
    assertThat(played.add("enough", 39, "nn").gate("enough", MAIN)).isZero();
  }
}
