package io.cutcheck.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.LoneStore;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.CheckRecord;
import io.cutcheck.cluster.catalog.RunManifest;
import io.cutcheck.cluster.catalog.RunTransaction;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobSubmitterTest {
  @Test
  void queriesThatArriveTogetherDoNotOvershootANodesLimit(@TempDir Path folder) throws Exception {
    try (var node = LoneStore.start(folder)) {
      node.record(node.catalog().runs().read("run"), node.keep("run", "logs"));
      var peers = LoneStore.peers(node.coordination());
      var orders =
          new JobSubmitter(
              node.catalog(),
              new OwnerSelector(peers, node.store()::nodesFor, new Random()),
              Long.MAX_VALUE,
              Clock.SYSTEM);
      for (int atOnce : new int[] {100, 1}) {
        IntStream.range(0, 400)
            .boxed()
            .gather(Gatherers.mapConcurrent(atOnce, number -> ask(orders, "question " + number)))
            .toList();
      }
      assertThat(node.catalog().queues().of(node.self())).hasSize(256);
    }
  }

  @Test
  void aCheckAndItsCancellationAreInTheManifestWhenTheyReturn(@TempDir Path folder)
      throws Exception {
    try (var node = LoneStore.start(folder)) {
      Catalog catalog = node.catalog();
      node.store().bind();
      catalog.suites().put("suite", "[q]\nquery = 'possibly true'");
      node.record(catalog.runs().read("run"), node.keep("run", "logs"));
      var peers = LoneStore.peers(node.coordination());
      var owners = new OwnerSelector(peers, node.store()::nodesFor, new Random());
      Path manifest = folder.resolve("store/manifests/run");

      new JobSubmitter(catalog, owners, Long.MAX_VALUE, Clock.SYSTEM)
          .check(List.of("run"), "suite");
      assertThat(Files.readString(manifest)).contains("\"claim\"");

      new JobCanceller(catalog, peers, new SuiteCache(catalog))
          .cancel(List.of(new CheckId("run", "suite")));
      assertThat(Files.readString(manifest)).contains("\"statuses\":\"c\"");
    }
  }

  @Test
  void aQueryIsInANoteWhenItReturns(@TempDir Path folder) throws Exception {
    try (var node = LoneStore.start(folder)) {
      node.store().bind();
      node.record(node.catalog().runs().read("run"), node.keep("run", "logs"));
      var peers = LoneStore.peers(node.coordination());
      var owners = new OwnerSelector(peers, node.store()::nodesFor, new Random());

      new JobSubmitter(node.catalog(), owners, Long.MAX_VALUE, Clock.SYSTEM).ask("run", "its text");

      try (var notes = Files.list(folder.resolve("store/notes"))) {
        assertThat(Files.readString(notes.findFirst().orElseThrow())).contains("its text");
      }
    }
  }

  /** Asking for a check that is running changes nothing, so the rebuild would cancel it. */
  @Test
  void aCheckThatIsAskedAgainAfterARestoreOutlivesItsLostCancellation(@TempDir Path folder)
      throws Exception {
    try (var node = LoneStore.start(folder)) {
      var id = new CheckId("run", "suite");
      Catalog catalog = node.catalog();
      node.store().bind();
      catalog.suites().put("suite", "[q]\nquery = 'possibly true'");
      node.record(catalog.runs().read("run"), node.keep("run", "logs"));
      check(node);
      RunManifest cancelled = catalog.archive().manifest("run").orElseThrow();
      cancelled
          .checks()
          .put("suite", new CheckRecord(null, null, null, "c", false, null, null, 1, null));

      catalog.missing().note(List.of(cancelled), Duration.ofDays(1));
      assertThatThrownBy(() -> check(node)).hasMessageContaining("cluster rebuild");
      assertThat(rebuild(node, cancelled)).isTrue();
      assertThat(catalog.checks().read(id).orElseThrow().record().finished()).isTrue();

      check(node);
      rebuild(node, cancelled);
      assertThat(catalog.checks().read(id).orElseThrow().record().finished()).isFalse();
    }
  }

  private static boolean rebuild(LoneStore node, RunManifest saved) throws Unavailable {
    Catalog catalog = node.catalog();
    return catalog
                .archive()
                .restoreSome(catalog.runs().read("run"), saved, Set.of(), node.self())
                .orElse(null)
            instanceof RunTransaction change
        && change.commit();
  }

  private static void check(LoneStore node) throws Unavailable {
    var peers = LoneStore.peers(node.coordination());
    var owners = new OwnerSelector(peers, node.store()::nodesFor, new Random());
    new JobSubmitter(node.catalog(), owners, Long.MAX_VALUE, Clock.SYSTEM)
        .check(List.of("run"), "suite");
  }

  private static boolean ask(JobSubmitter orders, String question) {
    try {
      return orders.ask("run", question).isPresent();
    } catch (Unavailable | InterruptedException refused) {
      return false;
    }
  }
}
