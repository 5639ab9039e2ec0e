package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import io.cutcheck.previous.store.bucket.Bucket.ObjectInfo;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** In a cluster that was once rebuilt, what is deleted or expires still leaves the bucket. */
@Isolated
class SetAsideLogsTest {
  private static final Duration RETENTION = Duration.ofMinutes(10);

  @Test
  void twoNodesThatCollectADeletedRunKeepNoCopyOfIt() {
    play(
        history -> {
          RunClient run = history.upload("run");
          history
              .bucket()
              .setGateway((verb, key, _) -> history.sleep(isDeletionOfLogs(verb, key) ? 2 : 0));
          run.delete();
          history.sleep(1);
          history.stores().of(history.cluster().node("n0")).collectGarbage(run.entry());
          history.sleep(60);
          assertThat(objects(history, "runs/")).isEmpty();
          assertThat(objects(history, "set-aside/")).isEmpty();
        });
  }

  @Test
  void logsThatAreSetAsideExpireThoughNoNodeLivesForARetentionTime() {
    play(
        history -> {
          RunStore store = history.stores().of(history.cluster().node("n0"));
          try (HashedFile tar = store.scratch().spool(new ByteArrayInputStream(new byte[9]), 9)) {
            store.storeTrace("abandoned", tar, Optional.empty());
          }
          while (objects(history, "set-aside/").isEmpty()) {
            history.sleep(30);
          }
          for (int turn = 0; turn < 4; turn++) {
            assertThat(turn > 1 || !objects(history, "set-aside/").isEmpty()).isTrue();
            for (SimulatedNode node : history.cluster().nodes()) {
              node.leave();
              history.stores().start(node.id());
            }
            history.sleep(400);
          }
          assertThat(objects(history, "set-aside")).as("the logs and their stamps").isEmpty();
        });
  }

  private static boolean isDeletionOfLogs(String verb, String key) {
    return "DELETE".equals(verb) && key.startsWith("runs/") && !key.contains("/manifest");
  }

  private static List<ObjectInfo> objects(Histories history, String prefix) throws IOException {
    return history.bucket().seenBy(history.cluster().node("n0")).list(prefix);
  }

  private static void play(Histories.Scenario scenario) {
    Histories.play(
        Medium.BUCKET,
        RETENTION,
        history -> {
          history.loseCatalog();
          history.rebuild();
          history.sleep(10);
          scenario.play(history);
        });
  }
}
