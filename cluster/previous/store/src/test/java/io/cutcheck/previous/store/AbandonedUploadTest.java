package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Which files without a manifest a rebuild would make a run of. */
@Isolated
class AbandonedUploadTest {
  @Test
  void noneOfAnUploadThatWasNeverAcknowledged() {
    for (int seconds : List.of(1, 100)) {
      Histories.play(
          Medium.DISKS,
          Histories.FORTNIGHT,
          history -> {
            abandon(history);
            history.sleep(seconds);
            history.loseCatalog();
            for (String node : List.of("n0", "n1")) {
              history.cluster().node(node).kill();
              history.stores().start(node);
            }

            assertThat(adopters(history)).isEmpty();
          });
    }
  }

  @Test
  void thoseThatAnOlderVersionHasStoredThoughAnUploadOfTheirNameIsAbandoned() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          SimulatedNode node = history.cluster().node("n1");
          try (HashedFile tar = tar(history.stores().of(node))) {
            history.stores().diskOf(node).replicas().keep("run", tar);
          }
          history.sleep(100);
          abandon(history);

          assertThat(adopters(history)).containsExactly("n1");
        });
  }

  @Test
  void thoseOfARunThatHasLostItsManifests() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          history.upload("run");
          history.sleep(10);
          for (SimulatedNode node : history.cluster().nodes()) {
            history.stores().diskOf(node).manifests().delete("run");
          }

          assertThat(adopters(history)).hasSizeGreaterThanOrEqualTo(2);
        });
  }

  @Test
  void nothingIsLeftOfAnAbandonedUploadInTheEnd() {
    Histories.play(
        Medium.DISKS,
        Duration.ofMinutes(30),
        history -> {
          abandon(history);
          history.sleep(4200);

          for (SimulatedNode node : history.cluster().nodes()) {
            assertThat(history.stores().folderOf(node).resolve("unacknowledged"))
                .isEmptyDirectory();
          }
        });
  }

  private static void abandon(Histories history) throws IOException, InterruptedException {
    SimulatedNode node = history.cluster().node("n0");
    RunStore store = history.stores().of(node);
    try (HashedFile tar = tar(store)) {
      node.call(() -> store.storeTrace("run", tar, Optional.empty()));
    }
  }

  private static HashedFile tar(RunStore store) throws IOException {
    return store.scratch().spool(new ByteArrayInputStream(new byte[9]), 9);
  }

  private static List<String> adopters(Histories history) throws IOException, InterruptedException {
    var found = new ArrayList<String>();
    for (SimulatedNode node : history.cluster().nodes()) {
      RebuildSource source = history.stores().of(node).rebuildSource();
      RunImporter.TraceInspector inspector =
          (_, _, _) -> {
            found.add(node.id());
            return Optional.empty();
          };
      node.call(() -> source.inspectUndescribed("run", inspector));
    }
    return found.stream().distinct().toList();
  }
}
