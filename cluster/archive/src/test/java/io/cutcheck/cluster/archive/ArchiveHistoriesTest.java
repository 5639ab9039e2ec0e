package io.cutcheck.cluster.archive;

import static io.cutcheck.cluster.simulation.SimulatedCluster.playMany;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.cutcheck.cluster.archive.ModelKeepers.Bug;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Random faults under load: every answered block stays, and the archive heals by itself. */
@Isolated
class ArchiveHistoriesTest {
  /**
   * These must find each planted bug. The rarest shows in one history of 20, and any change to the
   * simulator reshuffles them.
   */
  private static final int HISTORIES = 200;

  private static final String WRONG_ANSWER = "(?s).*(one history|no read goes back).*";

  @Test
  void onDisks() {
    playMany(HISTORIES, cluster -> new DiskHistory(cluster, Bug.NONE).play());
  }

  @Test
  void inABucket() {
    playMany(HISTORIES, cluster -> new BucketHistory(cluster, Bug.NONE).play());
  }

  @ParameterizedTest
  @EnumSource(names = {"HEEDS_NO_HOLDER", "ANSWERS_BEFORE_THE_ARCHIVE"})
  void aPlantedBugIsFoundOnDisks(Bug bug) {
    assertSomeAnswerIsWrong(cluster -> new DiskHistory(cluster, bug).play());
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "DOES_NOT_ASK_WHAT_FOLLOWS",
        "ANSWERS_BEFORE_THE_ARCHIVE",
        "IGNORES_A_LATER_GENERATION"
      })
  void aPlantedBugIsFoundInABucket(Bug bug) {
    assertSomeAnswerIsWrong(cluster -> new BucketHistory(cluster, bug).play());
  }

  /** The bug may also fail a history in some other way, which does not count. */
  private static void assertSomeAnswerIsWrong(SimulatedCluster.Scenario scenario) {
    assertThat(
            LongStream.range(0, HISTORIES)
                .mapToObj(seed -> catchThrowable(() -> SimulatedCluster.play(seed, scenario)))
                .anyMatch(failure -> failure != null && failure.getMessage().matches(WRONG_ANSWER)))
        .isTrue();
  }
}
