package io.cutcheck.cluster.store;

import static io.cutcheck.cluster.store.SimulatedStores.FORTNIGHT;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import io.cutcheck.cluster.store.scratch.HashedFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A writer dies between storing a file and recording it. Its runs come again, and are deleted. */
@Isolated
class OrphanTest {
  /** The cluster, and its runs r0, r1 and r2, which the orphan has too. */
  private record Scene(SimulatedCluster cluster, SimulatedStores stores, List<RunClient> runs) {
    /** Returns its name. */
    String storeOrphan(String folder, List<String> names) throws IOException, InterruptedException {
      var pack = new Pack();
      runs.forEach(run -> pack.add(run.logs(), Sha256.of(run.logs())));
      SimulatedNode node = cluster.node("n0");
      RunStore store = stores.of(node);
      return node.call(
          () -> {
            try (HashedFile logs = store.scratch().write(out -> pack.writeWithNames(names, out))) {
              return store.storeTrace(folder, logs).name();
            }
          });
    }

    String storeOrphanPack(String... names) throws IOException, InterruptedException {
      return storeOrphan(Pack.newFolder(cluster.random()), List.of(names));
    }

    /** The name of a pack that has exactly the other two runs' logs. */
    String withoutFirst(String orphan, String... names) throws IOException {
      var pack = new Pack();
      runs.stream().skip(1).forEach(run -> pack.add(run.logs(), Sha256.of(run.logs())));
      var out = new ByteArrayOutputStream();
      pack.writeWithNames(List.of(names), out);
      return FileName.parse(orphan).withContent(Sha256.of(out.toByteArray())).toString();
    }

    boolean keepsAfterSweeps(String file) throws IOException, InterruptedException {
      stores.sleep(stores.medium() == Medium.DISKS ? 60 : 4000);
      var names = new ArrayList<>(stores.objects());
      for (SimulatedNode node : cluster.nodes()) {
        names.addAll(stores.namesUnder(node.id(), "runs"));
        names.addAll(stores.namesUnder(node.id(), "set-aside"));
      }
      return names.stream().anyMatch(name -> name.contains(FileName.parse(file).leaf()));
    }
  }

  private interface Story {
    void play(Scene scene) throws Exception;
  }

  private static void play(Medium medium, Story story) {
    SimulatedStores.play(
        2,
        medium,
        3,
        FORTNIGHT,
        (cluster, stores) ->
            story.play(
                new Scene(
                    cluster, stores, RunClient.uploadPack(cluster, stores, "r", 3, file -> file))));
  }

  @ParameterizedTest
  @EnumSource
  void aPackGoesWithTheFirstOfItsRuns(Medium medium) {
    play(
        medium,
        scene -> {
          String orphan = scene.storeOrphanPack("r0", "r1", "r2");
          assertThat(scene.keepsAfterSweeps(orphan)).isTrue();

          scene.runs.get(1).delete();

          assertThat(scene.keepsAfterSweeps(orphan)).isFalse();
          scene.runs.get(0).assertReadable();
          scene.runs.get(2).assertReadable();
        });
  }

  @ParameterizedTest
  @EnumSource
  void aFileInARunsFolderGoesWithThatRunAndOneWrittenLaterStays(Medium medium) {
    play(
        medium,
        scene -> {
          String earlier = scene.storeOrphan("r0", List.of());
          scene.runs.getFirst().delete();
          scene.stores.sleep(10);
          String later = scene.storeOrphan("r0", List.of());

          assertThat(scene.keepsAfterSweeps(earlier)).isFalse();
          assertThat(scene.keepsAfterSweeps(later)).isTrue();
        });
  }

  @ParameterizedTest
  @EnumSource
  void logsThatNoOtherFileHasStayWhenADeletedRunLeavesTheirPack(Medium medium) {
    play(
        medium,
        scene -> {
          String unknownRun = scene.storeOrphanPack("r0", "r1", "unknown");
          String otherLogs = scene.storeOrphanPack("r0", "r2", "r1");
          scene.runs.getFirst().delete();

          assertThat(scene.keepsAfterSweeps(unknownRun)).isFalse();
          assertThat(scene.keepsAfterSweeps(otherLogs)).isFalse();
          assertThat(scene.keepsAfterSweeps(scene.withoutFirst(unknownRun, "r1", "unknown")))
              .isTrue();
          assertThat(scene.keepsAfterSweeps(scene.withoutFirst(otherLogs, "r2", "r1"))).isTrue();
        });
  }

  @ParameterizedTest
  @EnumSource
  void aPackFromBeforeAForcedRebuildStays(Medium medium) {
    play(
        medium,
        scene -> {
          String stray = scene.storeOrphanPack("r0", "r1", "r2");
          scene
              .stores
              .catalog()
              .commit(
                  tx -> {
                    HistoryTable.force(tx);
                    return null;
                  });
          for (RunClient run : scene.runs) {
            run.delete();
          }

          assertThat(scene.keepsAfterSweeps(stray)).isTrue();
        });
  }
}
