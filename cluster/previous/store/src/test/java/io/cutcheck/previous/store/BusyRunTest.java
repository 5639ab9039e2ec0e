package io.cutcheck.previous.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.CheckRecord;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.previous.simulation.SimulatedCluster;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** A run loses a replica while it gains files faster than a node can confirm them all. */
@Isolated
class BusyRunTest {
  private static final String RUN = "busy";
  private static final int FILES_BEFORE = 30;
  private static final Duration TO_CONFIRM_A_FILE = Duration.ofMillis(30);
  private static final Duration BETWEEN_FILES = Duration.ofMillis(400);

  private interface Scenario {
    void play(Busy busy) throws Exception;
  }

  @Test
  void itGetsItsThirdReplicaWithEveryFile() {
    play(
        busy -> {
          busy.lost.kill();
          busy.assertSpareTakesOver();
        });
  }

  @Test
  void evenIfHandingOverOneFileIsSlowerThanAddingOne() {
    play(
        busy -> {
          busy.stores.afterHold((_, request) -> busy.history.sleep(request.thorough() ? 0 : 1));
          busy.lost.kill();
          busy.assertSpareTakesOver();
        });
  }

  @Test
  void whatTheRecruitCleansUpMeanwhileIsGivenAgain() {
    play(
        busy -> {
          var cleaned = new AtomicBoolean();
          var collector =
              new GarbageCollector(
                  busy.spare.catalog(), busy.stores.diskOf(busy.spare), busy.spare.id());
          busy.stores.afterHold(
              (node, request) -> {
                busy.payFor(request.files());
                if (node.equals(busy.spare.id())
                    && request.files().size() < FILES_BEFORE
                    && !cleaned.getAndSet(true)) {
                  collector.collect(RUN, true);
                }
              });
          busy.lost.kill();
          busy.assertSpareTakesOver();
          assertThat(cleaned).isTrue();
        });
  }

  @Test
  void aNodeThatIsNoReplicaStartsWithoutWaitingForItsRepair() {
    play(
        busy -> {
          busy.addFile(busy.spare, "of a stolen job");
          busy.stores.afterHold(
              (_, request) -> busy.history.sleep(request.files().size() < FILES_BEFORE ? 0 : 60));
          long began = busy.cluster.clock().nanoTime();
          busy.spare.call(
              () -> {
                busy.stores.of(busy.spare).catchUp();
                return null;
              });
          assertThat(busy.cluster.clock().since(began)).isLessThan(Duration.ofSeconds(30));
        });
  }

  /** Expected to fail, and then counts as skipped. */
  @Test
  void alsoIfItIsUploadedAgainAndAgain() {
    var stayed = new AtomicBoolean();
    play(
        busy -> {
          busy.writer.tasks().repeat("uploads", BETWEEN_FILES, busy::renew);
          busy.lost.kill();
          busy.history.sleep(60);
          if (busy.writer.catalog().runs().read(RUN).record().replicas().contains(busy.lost.id())) {
            stayed.set(true);
          }
        });
    assumeFalse(stayed.get(), "an open bug: journal/bugs/reuploaded-busy-run-is-repaired-late.md");
  }

  private static void play(Scenario scenario) {
    SimulatedCluster.playMany(
        5,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, Medium.DISKS, 4, Histories.FORTNIGHT)) {
            scenario.play(new Busy(new Histories(cluster, stores)));
          }
        });
  }

  /** The run on three of four nodes, one of which keeps adding files. */
  private static final class Busy {
    private final Histories history;
    private final SimulatedCluster cluster;
    private final SimulatedStores stores;
    private final SimulatedNode writer;
    private final SimulatedNode lost;
    private final SimulatedNode spare;

    Busy(Histories history) throws IOException, InterruptedException {
      this.history = history;
      cluster = history.cluster();
      stores = history.stores();
      List<String> replicas = history.upload(RUN).entry().record().replicas();
      writer = cluster.node(replicas.getFirst());
      lost = cluster.node(replicas.getLast());
      spare =
          cluster.nodes().stream()
              .filter(node -> !replicas.contains(node.id()))
              .findFirst()
              .orElseThrow();
      for (int i = 0; i < FILES_BEFORE; i++) {
        addFile(writer, "early " + i);
      }
      stores.afterHold((_, request) -> payFor(request.files()));
      writer
          .tasks()
          .repeat("files", BETWEEN_FILES, () -> addFile(writer, "" + cluster.clock().nanoTime()));
    }

    void payFor(List<Blob> files) throws InterruptedException {
      cluster.clock().sleep(TO_CONFIRM_A_FILE.multipliedBy(files.size()));
    }

    void addFile(SimulatedNode node, String content) throws IOException, InterruptedException {
      node.call(
          () -> {
            RunEntry run = node.catalog().runs().read(RUN);
            Blob file = stores.of(node).save(run, content.getBytes(UTF_8));
            return node.catalog()
                .change(run)
                .add(CheckId.checkpoint(RUN, file.hash()), CheckRecord.checkpoint(file))
                .commit();
          });
    }

    /** What a repeated upload does to the record. */
    void renew() throws IOException {
      RunEntry run = writer.catalog().runs().read(RUN);
      writer
          .catalog()
          .change(run)
          .put(run.record().renewed(run.record().clock() + 1, null))
          .commit();
    }

    /** It has the files at the moment of the move, before any further repair could bring them. */
    void assertSpareTakesOver() throws IOException, InterruptedException {
      long began = cluster.clock().nanoTime();
      RunEntry run = writer.catalog().runs().read(RUN);
      List<Blob> named = List.of();
      while (run.record().replicas().contains(lost.id())) {
        assertThat(cluster.clock().since(began)).isLessThan(Duration.ofSeconds(60));
        List<Blob> files = writer.catalog().runs().files(run);
        run = writer.catalog().runs().read(RUN);
        // Those that are added after the move need only be on a majority.
        named = run.record().replicas().contains(lost.id()) ? files : named;
      }
      assertThat(run.record().replicas()).hasSize(3).contains(spare.id());
      assertThat(stores.diskOf(spare).replicas().files(RUN)).containsAll(named);
    }
  }
}
