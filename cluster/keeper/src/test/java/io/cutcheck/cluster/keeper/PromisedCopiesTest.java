package io.cutcheck.cluster.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.cutcheck.cluster.catalog.cluster.ReviseTerms;
import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cluster's terms alone say whether one disk confirms a block. */
@Isolated
class PromisedCopiesTest {
  @ParameterizedTest
  @CsvSource({"1,true", "3,false"})
  void theLastNodeOfThreeAcknowledgesOnlyIfNoneHasPromisedMore(int promised, boolean acknowledges) {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          var log = new SimulatedLog(cluster, 3, SimulatedLog.Home.DISKS, Set.of());
          log.bySeats = true;
          log.found();
          log.awaitWhole();
          log.execute("n0", terms(0, 1));
          log.execute("n0", terms(1, promised));
          cluster.clock().sleep(Duration.ofSeconds(20));
          String leader = log.service("n0").status().leader();
          for (String node : log.nodes) {
            if (!node.equals(leader)) {
              log.kill(node);
            }
          }
          cluster.clock().sleep(Duration.ofSeconds(30));

          Throwable refusal = catchThrowable(() -> log.execute(leader, terms(2, promised)));

          assertThat(refusal == null).as("%s", refusal).isEqualTo(acknowledges);
        });
  }

  private static ReviseTerms terms(long version, int ofTheOthers) {
    var copies =
        List.of(
            new Terms.Promise(1, List.of("n0"), List.of()),
            new Terms.Promise(ofTheOthers, List.of("n1", "n2"), List.of()));
    return new ReviseTerms(new Terms(version, "0", Terms.DISKS, copies, List.of(), List.of()));
  }
}
