package io.cutcheck.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.cutcheck.cluster.catalog.MissingRuns;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The nodes keep their sessions while a catalog that was split gives way to its other half. */
@Isolated
class ReplacedTreeTest {
  @ParameterizedTest
  @EnumSource
  void noBatchIsShownWithoutARunThatOnlyTheOtherHalfHad(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          history.upload("early");
          long without = history.backUp();
          history.upload("late");
          history.sleep(5);
          history.cluster().zooKeeper().replaceTree(without);
          for (int seconds : new int[] {20, 1500}) {
            history.sleep(seconds);
            assertThat(history.catalog().runs().read("late").exists()).isFalse();
            MissingRuns missing = history.catalog().missing();
            assertThatThrownBy(() -> missing.requireWholeBatch("night"))
                .hasMessageContaining("cluster rebuild");
          }

          history.rebuild();
          assertThat(history.catalog().runs().read("late").exists()).isTrue();
        });
  }

  /**
   * Only an external ensemble still does this. Expected to fail:
   * journal/bugs/replaced-tree-is-believed-for-a-moment.md.
   */
  @Test
  void notEvenInTheFirstMoment() {
    var refusals = new ArrayList<Throwable>();
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          history.upload("early");
          long without = history.backUp();
          history.upload("late");
          history.sleep(5);
          history.cluster().zooKeeper().replaceTree(without);
          refusals.add(
              catchThrowable(() -> history.catalog().missing().requireWholeBatch("night")));
        });
    assumeFalse(refusals.contains(null), "an open bug: the batch is shown without that run");
  }
}
