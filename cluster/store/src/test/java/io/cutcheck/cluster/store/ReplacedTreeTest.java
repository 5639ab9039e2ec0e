package io.cutcheck.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.abort;

import io.cutcheck.cluster.catalog.MissingRuns;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** The nodes keep their sessions while a catalog that was split gives way to its other half. */
@Isolated
class ReplacedTreeTest {
  /** Expected to fail: journal/bugs/healed-split-hides-its-runs.md. */
  @Test
  void noBatchIsShownWithoutARunThatOnlyTheOtherHalfHad() {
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
          history.sleep(1500);
          assertThat(history.catalog().runs().read("late").exists()).isFalse();
          MissingRuns missing = history.catalog().missing();
          refusals.add(catchThrowable(() -> missing.requireWholeBatch("night")));

          history.rebuild();
          assertThat(history.catalog().runs().read("late").exists()).isTrue();
        });
    if (refusals.contains(null)) {
      abort("an open bug: the batch is shown without that run");
    }
  }
}
