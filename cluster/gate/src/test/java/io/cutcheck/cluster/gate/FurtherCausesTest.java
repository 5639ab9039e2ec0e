package io.cutcheck.cluster.gate;

import static io.cutcheck.cluster.gate.PlayedCatalog.MAIN;
import static io.cutcheck.cluster.gate.PlayedProject.PULL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A run may fail one question with several causes, each of which is a bug like any other. */
class FurtherCausesTest {
  private final PlayedProject team = new PlayedProject();
  private int batches;

  @Test
  void anOpenBugHidesNoOtherInItsRuns() throws Exception {
    assertThat(gate(MAIN, 40, "0")).isOne();
    assertThat(List.of(gate(PULL, 40, "0"), gate(PULL, 40, "0", "1"))).containsExactly(0, 1);
    assertThat(gate(MAIN, 40, "0", "1")).isOne();
    assertThat(List.of(gate(PULL, 40, "0", "1"), gate(PULL, 40, "1"), gate(PULL, 120, "1")))
        .containsExactly(0, 0, 1);
    team.resolve(1, null);
    assertThat(List.of(gate(PULL, 40, "0"), gate(PULL, 40, "0", "1"))).containsExactly(0, 1);
  }

  @Test
  void aMuteOfAnyCauseCountsEachRunOnce() throws Exception {
    gate(MAIN, 20, "0", "1", "2");
    team.mute(0, true);
    assertThat(List.of(gate(PULL, 20, "3", "4", "5"), gate(PULL, 80, "3"))).containsExactly(0, 1);
  }

  /** Of 200 runs. */
  private int gate(Baseline baseline, int failing, String first, String... further)
      throws Exception {
    batches++;
    String batch = "b" + batches;
    team.played.addWithCauses(batch, failing, first, further);
    return team.played.gate(team.send(batch, baseline, 200 - failing, 200), baseline);
  }
}
