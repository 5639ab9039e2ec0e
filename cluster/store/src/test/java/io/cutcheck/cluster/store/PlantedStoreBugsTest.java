package io.cutcheck.cluster.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.file.MoveCopy;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.job.Publish;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.store.InterceptedCatalog.Interceptor;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import io.cutcheck.cluster.store.cleanup.RemovalPage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The histories of {@link StoreSimulationTest} can fail: each of these bugs shows in a few. */
@Isolated
class PlantedStoreBugsTest {
  private static final int HISTORIES = 10;

  @ParameterizedTest
  @EnumSource
  void commandsThatPassAnyFence(Medium medium) {
    assertFound(
        medium,
        "named copies that were gone",
        new Interceptor() {
          @Override
          public Command<?> before(Command<?> command) {
            if (command instanceof Publish(StoredFile file, var reports)) {
              var fresh = new StoredFile(file.name(), file.blob(), file.replicas(), Long.MAX_VALUE);
              return new Publish(fresh, reports);
            }
            return command;
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void aCollectorThatDoesNotWaitForTheFence(Medium medium) {
    assertFound(
        medium,
        "named copies that were gone",
        new Interceptor() {
          @Override
          public Object afterRead(Object answer) {
            return answer instanceof RemovalPage page
                ? new RemovalPage(page.storeId(), Long.MAX_VALUE, page.rows(), page.named())
                : answer;
          }
        });
  }

  @Test
  void aRepairThatAddsNoReplica() {
    assertFound(
        Medium.DISKS,
        "copies of FileRow",
        new Interceptor() {
          @Override
          public Command<?> before(Command<?> command) {
            return command instanceof MoveCopy move && move.seen().replicas().size() > 2
                ? new MoveCopy(move.seen(), null, 0, move.displaced())
                : command instanceof MoveCopy move
                    ? new MoveCopy(move.seen(), null, 0, null)
                    : command;
          }
        });
  }

  private static void assertFound(Medium medium, String symptom, Interceptor bug) {
    assertThatThrownBy(() -> SimulatedCluster.playMany(HISTORIES, FaultyHistory.on(medium, bug)))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining(symptom);
  }
}
