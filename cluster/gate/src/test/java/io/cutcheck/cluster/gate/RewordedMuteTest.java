package io.cutcheck.cluster.gate;

import static io.cutcheck.cluster.gate.PlayedCatalog.MAIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.view.issues.Fingerprint;
import org.junit.jupiter.api.Test;

class RewordedMuteTest {
  private static final Baseline PULL = new Baseline(null, "main", null);
  private static final String ISSUE = new Fingerprint("x", "set").id();

  private final PlayedCatalog played = new PlayedCatalog();

  @Test
  void mutingAgainTakesInAPullRequestsWordingAtItsLinesRate() throws Exception {
    played.night("mon", 2).gate("mon", MAIN);
    played.batches.issues().mute(played.now(), "s", ISSUE, null);
    played.use(PlayedCatalog.SUITE.replace("p.x", "p.z"));
    assertThat(played.night("same", 2).gate("same", PULL)).isOne();
    assertThat(played.night("worse", 20).gate("worse", PULL)).isOne();

    played.batches.issues().mute(played.now(), "s", ISSUE, null);

    assertThat(played.gate("same", PULL)).isZero();
    assertThat(played.gate("worse", PULL)).isOne();
    assertThat(played.night("tue", 20).gate("tue", MAIN)).isOne();
  }
}
