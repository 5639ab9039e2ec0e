package io.cutcheck.cluster.store;

import static io.cutcheck.cluster.store.SimulatedStores.FORTNIGHT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.MemoryCatalog;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.file.DiscardCopies;
import io.cutcheck.cluster.catalog.file.MoveCopy;
import io.cutcheck.cluster.catalog.file.RaiseFence;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import io.cutcheck.cluster.store.cleanup.UnreferencedFiles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What is removed and when, what is only set aside, and that clean-up starves no writer. */
@Isolated
class CleanUpTest {
  private static final Duration HOUR = Duration.ofHours(1);

  /** How a late move could come to name a copy that is gone. */
  enum Bug {
    NONE,
    A_RESTART_FORGETS_THE_STAMPS,
    THE_MOVE_PASSES_ANY_FENCE
  }

  @ParameterizedTest
  @EnumSource
  void aDeletedRunsFilesGoWithinSecondsAndNoOthers(Medium medium) {
    SimulatedStores.play(
        5,
        medium,
        4,
        FORTNIGHT,
        (cluster, stores) -> {
          RunClient kept = stores.upload("kept");
          RunClient deleted = stores.upload("deleted");
          kept.publish();
          deleted.publish();
          deleted.delete();
          stores.sleep(15);
          assertThat(copiesOf("deleted", cluster, stores)).isEmpty();
          kept.assertReadable();
          stores.assertTidy(3);
        });
  }

  @ParameterizedTest
  @EnumSource
  void aWriterThatWasPausedPastTheCleanUpIsRefusedAndItsNextAttemptLasts(Medium medium) {
    SimulatedStores.play(
        5,
        medium,
        3,
        FORTNIGHT,
        (cluster, stores) -> {
          SimulatedNode node = cluster.node("n0");
          var run = new RunClient(cluster, stores, "run");
          run.with(
              file -> {
                stores.of(node).discard(file);
                stores.sleep(30);
                return file;
              });
          assertThatThrownBy(() -> node.call(() -> run.uploadOn(node)))
              .hasMessageContaining("overtaken");
          assertThat(copiesOf("run", cluster, stores)).isEmpty();

          run.with(
              file -> {
                stores.of(node).discard(file);
                stores.sleep(1);
                return file;
              });
          assertThat(run.tryUpload(node)).isTrue();
          stores.sleep(60);
          run.assertReadable();
          stores.assertTidy(3);
        });
  }

  @ParameterizedTest
  @EnumSource
  void aSlowWriterIsNotOvertakenWhileOtherFilesKeepGoing(Medium medium) {
    SimulatedStores.play(
        5,
        medium,
        3,
        FORTNIGHT,
        (cluster, stores) -> {
          RunClient busy = stores.upload("busy");
          stores.routeBucketThrough(
              (_, key, _) -> stores.sleep(key.startsWith("runs/slow/") ? 45 : 0));
          var slowly = new AtomicBoolean(true);
          cluster
              .network()
              .chargeTransfers(
                  (_, _, _) -> {
                    if (slowly.get()) {
                      cluster.clock().sleep(Duration.ofSeconds(3));
                    }
                  });
          MemoryCatalog catalog = stores.catalog();
          cluster
              .clients()
              .repeat(
                  "clean-up",
                  Duration.ofSeconds(1),
                  () -> {
                    long old = catalog.position();
                    stores.sleep(10);
                    catalog.execute(new RaiseFence(old));
                  });
          long before = catalog.position();
          long start = cluster.clock().nanoTime();
          assertThat(
                  new RunClient(cluster, stores, "slow", 15 * 4096).tryUpload(cluster.node("n0")))
              .isTrue();
          assertThat(cluster.clock().since(start)).isGreaterThan(Duration.ofSeconds(44));
          slowly.set(false);
          stores.sleep(60);
          assertThat(catalog.<Long>inspect(ClusterState::fence)).isGreaterThan(before + 10);
          busy.assertReadable();
        });
  }

  @ParameterizedTest
  @EnumSource
  void anAbandonedUploadIsSetAsideForTheRetentionTime(Medium medium) {
    SimulatedStores.play(
        2,
        medium,
        3,
        HOUR,
        (cluster, stores) -> {
          SimulatedNode node = cluster.node("n0");
          RunClient run =
              new RunClient(cluster, stores, "run")
                  .with(
                      _ -> {
                        throw new Unavailable("the writer dies");
                      });
          assertThat(run.tryUpload(node)).isFalse();
          cluster.clock().sleep(Duration.ofMinutes(59));
          assertThat(copiesOf("run", cluster, stores)).hasSize(medium == Medium.DISKS ? 3 : 1);
          assertThat(stores.namesUnder("n0", "runs")).isEmpty();
          assertThat(stores.of(node).status().setAside()).isOne();

          cluster.clock().sleep(Duration.ofMinutes(35));
          assertThat(copiesOf("run", cluster, stores)).isEmpty();
          assertThat(stores.of(node).status().setAside()).isZero();
        });
  }

  @Test
  void aCatalogThatWasForcedBackRemovesNothingAndFindsCopiesThatHadMoved() {
    SimulatedStores.play(
        5,
        Medium.DISKS,
        6,
        FORTNIGHT,
        (cluster, stores) -> {
          RunClient moved = stores.upload("moved");
          MemoryCatalog catalog = stores.catalog();
          List<Row> backup = catalog.inspect(CleanUpTest::all);
          stores.drain(moved.logsFile().replicas().toArray(String[]::new));
          stores.upload("dropped");
          stores.sleep(60);

          catalog.commit(
              tx -> {
                all(tx).forEach(row -> tx.write(row.key(), null));
                backup.forEach(row -> tx.write(row.key(), row.value()));
                return null;
              });
          cluster.clock().sleep(Duration.ofMinutes(25));
          moved.assertReadable();
          stores.assertTidy(3);
          assertThat(copiesOf("dropped", cluster, stores))
              .hasSize(3)
              .allMatch(name -> name.startsWith("set-aside/"));
        });
  }

  /** A node sweeps its disk when it starts. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSweepLeavesACopyThatIsAboutToBeNamed(boolean ignoresTheFence) {
    Runnable history =
        () ->
            SimulatedStores.play(
                5,
                Medium.DISKS,
                3,
                FORTNIGHT,
                (cluster, stores) -> {
                  var copies = new NamedCopies(cluster, stores);
                  stores.intercept(
                      new InterceptedCatalog.Interceptor() {
                        @Override
                        public Object afterRead(Object answer) {
                          return ignoresTheFence && answer instanceof UnreferencedFiles it
                              ? new UnreferencedFiles(
                                  it.storeId(),
                                  Long.MAX_VALUE,
                                  it.clock(),
                                  it.retention(),
                                  it.files(),
                                  it.spare(),
                                  it.missed())
                              : answer;
                        }
                      });
                  RunClient run =
                      new RunClient(cluster, stores, "run")
                          .with(
                              file -> {
                                stores.sleep(1);
                                stores.start("n1");
                                stores.start("n2");
                                stores.sleep(5);
                                return file;
                              });
                  assertThat(run.tryUpload(cluster.node("n0"))).isTrue();
                  copies.assertNoneWasRemoved();
                });
    if (ignoresTheFence) {
      assertThatThrownBy(history::run).hasMessageContaining("was named with 1 copies");
    } else {
      history.run();
    }
  }

  /** The newcomer has a removal row for the file, and restarts while the move is on its way. */
  @ParameterizedTest
  @EnumSource
  void aLateMoveNamesNoCopyThatIsGone(Bug bug) {
    Runnable history =
        () ->
            SimulatedStores.play(
                5,
                Medium.DISKS,
                4,
                FORTNIGHT,
                (cluster, stores) -> {
                  RunClient run = stores.upload("run");
                  stores.sleep(10);
                  var copies = new NamedCopies(cluster, stores);
                  var late = new AtomicReference<MoveCopy>();
                  stores.intercept(holdingMoves(stores, late, bug));
                  stores.drain(run.logsFile().replicas().getLast());
                  while (late.get() == null) {
                    stores.sleep(1);
                  }
                  MoveCopy move = late.get();
                  cluster
                      .nodes()
                      .forEach(node -> cluster.network().cut(node.id(), move.newcomer()));
                  stores.start(move.newcomer());
                  stores
                      .catalog()
                      .execute(
                          new DiscardCopies(
                              move.seen().name(), move.seen().blob(), List.of(move.newcomer())));
                  stores.sleep(30);
                  cluster.network().heal();
                  stores.sleep(90);
                  copies.assertNoneWasRemoved();
                  stores.assertTidy(3);
                });
    if (bug == Bug.NONE) {
      history.run();
    } else {
      assertThatThrownBy(history::run).hasMessageContaining("which lacks it");
    }
  }

  /** All moves wait until the first has been held up for 25 s. */
  private static InterceptedCatalog.Interceptor holdingMoves(
      SimulatedStores stores, AtomicReference<MoveCopy> late, Bug bug) {
    var released = new CountDownLatch(1);
    return new InterceptedCatalog.Interceptor() {
      @Override
      public Command<?> before(Command<?> command) throws InterruptedException {
        if (!(command instanceof MoveCopy move)) {
          return command;
        }
        if (late.compareAndSet(null, move)) {
          stores.sleep(25);
          released.countDown();
        }
        released.await();
        return bug == Bug.THE_MOVE_PASSES_ANY_FENCE
            ? new MoveCopy(move.seen(), move.newcomer(), Long.MAX_VALUE, move.displaced())
            : move;
      }

      @Override
      public long afterBarrier(long position) {
        return bug == Bug.A_RESTART_FORGETS_THE_STAMPS && late.get() != null ? 0 : position;
      }
    };
  }

  private static List<Row> all(Rows rows) {
    return rows.stream(Key.EMPTY, Key.EMPTY.end()).toList();
  }

  /** In use or set aside. */
  private static List<String> copiesOf(String run, SimulatedCluster cluster, SimulatedStores stores)
      throws IOException {
    var names = new ArrayList<>(stores.objects());
    for (SimulatedNode node : cluster.nodes()) {
      names.addAll(stores.namesUnder(node.id(), "runs"));
      names.addAll(stores.namesUnder(node.id(), "set-aside"));
    }
    return names.stream().filter(name -> name.contains("/" + run + "/")).toList();
  }
}
