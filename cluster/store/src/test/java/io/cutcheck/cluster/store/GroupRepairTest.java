package io.cutcheck.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.MoveCopies;
import io.cutcheck.cluster.catalog.file.MoveCopy;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import io.cutcheck.cluster.store.SimulatedStores.Scenario;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Small files share the calls and the commands of their repair. */
@Isolated
class GroupRepairTest {
  private static final int RUNS = 400;

  @Test
  void aLostNodesFilesMoveInAFewCommands() {
    play(
        (cluster, stores) -> {
          var moves = new AtomicInteger();
          stores.intercept(
              new InterceptedCatalog.Interceptor() {
                @Override
                public Command<?> before(Command<?> command) {
                  moves.addAndGet(
                      command instanceof MoveCopy || command instanceof MoveCopies ? 1 : 0);
                  return command;
                }
              });
          cluster.node("n1").kill();
          stores.sleep(25);
          stores.assertTidy(3);
          assertThat(moves.get()).isBetween(1, RUNS / 20);
        });
  }

  @Test
  void aBadCopyAmongThemIsTakenFromTheOtherReplica() {
    play(
        (cluster, stores) -> {
          for (FileRow file : stores.files()) {
            List<String> left = file.replicas().stream().filter(id -> !"n1".equals(id)).toList();
            if (left.size() == 2 && cluster.random().nextInt(10) == 0) {
              Files.write(
                  stores.folderOf(left.get(cluster.random().nextInt(2))).resolve(file.name()),
                  new byte[(int) file.blob().bytes()]);
            }
          }
          cluster.node("n1").kill();
          stores.sleep(25);
          for (FileRow file : stores.files()) {
            assertThat(file.replicas()).hasSize(3).doesNotContain("n1");
            assertThat(stores.hasSound(file.replicas().getLast(), file)).as(file.name()).isTrue();
          }
        });
  }

  @Test
  void theyComeBackThoughNoReplicaHasThemAll() {
    play(
        (cluster, stores) -> {
          for (FileRow file : stores.files()) {
            List<String> left = file.replicas().stream().filter(id -> !"n1".equals(id)).toList();
            Files.delete(
                stores.folderOf(left.get(cluster.random().nextInt(2))).resolve(file.name()));
          }
          cluster.node("n1").kill();
          stores.sleep(90);
          stores.assertTidy(3);
        });
  }

  private static void play(Scenario scenario) {
    SimulatedStores.play(
        3,
        Medium.DISKS,
        4,
        SimulatedStores.FORTNIGHT,
        (cluster, stores) -> {
          for (int i = 0; i < RUNS; i++) {
            assertThat(new RunClient(cluster, stores, "run" + i).tryUpload(stores.anyNode()))
                .isTrue();
          }
          stores.sleep(20);
          scenario.play(cluster, stores);
        });
  }
}
