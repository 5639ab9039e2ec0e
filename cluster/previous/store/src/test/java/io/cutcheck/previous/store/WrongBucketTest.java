package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.simulation.SimulatedCluster;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import io.cutcheck.previous.store.bucket.Bucket;
import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Late, slow and wrong answers of the object store cost only time. */
@Isolated
class WrongBucketTest {
  @Test
  void theListingOfAllRunsInPlaceOfOnesDeletesNothingOfTheOthers() {
    play(
        history -> {
          RunClient deleted = history.upload("deleted");
          RunClient other = history.upload("other");
          history.bucket().mixUpListings(once("runs/deleted/", "runs/"));
          deleted.delete();
          history.sleep(5);
          other.assertReadable();
        });
  }

  @Test
  void anEmptyListingOfManifestsDeletesNothingOfARunThatTheCatalogLacks() {
    play(
        history -> {
          long before = history.backUp();
          RunClient run = history.upload("run");
          history.bucket().mixUpListings(once("runs/run/manifest", "nothing"));
          history.restore(before);
          history.sleep(700);
          history.rebuild();
          run.assertReadable();
        });
  }

  @Test
  void oneEmptyListingLeavesNoRunOutOfARebuild() {
    for (String prefix : List.of("runs/", "runs/run/manifest")) {
      play(
          history -> {
            RunClient run = history.upload("run");
            history.loseCatalog();
            history.bucket().mixUpListings(once(prefix, "nothing"));
            history.rebuild();
            run.assertReadable();
          });
    }
  }

  @Test
  void aRebuildFailsIfEveryListingOfARunsManifestsIsEmpty() {
    play(
        history -> {
          RunClient run = history.upload("run");
          history.loseCatalog();
          history.bucket().mixUpListings(prefix -> prefix.replace("manifest", "nothing"));
          assertThat(history.stores().rebuild().failures()).isPositive();
          history.bucket().mixUpListings(prefix -> prefix);
          history.rebuild();
          run.assertReadable();
        });
  }

  @Test
  void noNumberOfListingsWithoutItsManifestDeletesARunThatARestoreHasLost() {
    play(
        history -> {
          long before = history.backUp();
          RunClient run = history.upload("run");
          String logs = run.entry().record().trace().hash();
          history.sleep(5);
          history
              .bucket()
              .mixUpListings(
                  prefix ->
                      prefix
                          .replaceFirst("^runs/(run/)?$", "runs/run/" + logs)
                          .replace("manifest", "nothing"));
          history.restore(before);
          history.sleep(1300);
          history.bucket().mixUpListings(prefix -> prefix);
          history.rebuild();
          run.assertReadable();
        });
  }

  /** Half a retention time of them, again and again. */
  @Test
  void norDoTheyDeleteTheLogsOfARunThatARebuildHasMissed() {
    Histories.play(
        Medium.BUCKET,
        Duration.ofMinutes(20),
        history -> {
          RunClient run = history.upload("run");
          run.pin(true);
          String logs = run.entry().record().trace().hash();
          history.loseCatalog();
          history.bucket().mixUpListings(withoutManifests(logs));
          rebuildWithoutIt(history);
          for (int i = 0; i < 3; i++) {
            history.bucket().mixUpListings(withoutManifests(logs));
            history.sleep(600);
            history.bucket().mixUpListings(prefix -> prefix);
            history.sleep(400);
          }
          history.rebuild();
          run.assertReadable();
        });
  }

  @Test
  void aRebuildFindsLogsThatWrongListingsHaveSetAside() {
    play(
        history -> {
          RunClient run = history.upload("run");
          String logs = run.entry().record().trace().hash();
          history.loseCatalog();
          history.bucket().mixUpListings(withoutManifests(logs));
          rebuildWithoutIt(history);
          history.sleep(700);
          assertThat(history.bucket().contentsOf("run")).containsOnly("manifest");
          history.bucket().mixUpListings(prefix -> prefix);
          history.rebuild();
          run.assertReadable();
        });
  }

  @Test
  void anAbandonedUploadStillLeavesTheBucketOfARebuiltCatalog() {
    Histories.play(
        Medium.BUCKET,
        Duration.ofMinutes(10),
        history -> {
          history.upload("run");
          history.loseCatalog();
          history.rebuild();
          RunStore store = history.stores().of(history.cluster().node("n0"));
          try (HashedFile tar = store.scratch().spool(new ByteArrayInputStream(new byte[9]), 9)) {
            store.storeTrace("abandoned", tar, Optional.empty());
          }
          Bucket bucket = history.bucket().seenBy(history.cluster().node("n0"));
          history.sleep(600);
          assertThat(history.bucket().contentsOf("abandoned")).isEmpty();
          assertThat(bucket.list("set-aside/")).hasSize(1);
          history.sleep(900);
          assertThat(bucket.list("set-aside/")).isEmpty();
        });
  }

  @Test
  void twoListingsWithoutItsManifestsLeaveNoPinOutOfARebuild() {
    play(
        history -> {
          RunClient run = history.upload("run");
          String logs = run.entry().record().trace().hash();
          long before = history.backUp();
          run.uploadAgainTo("other");
          run.pin(true);
          history.restore(before);
          history.sleep(60);
          var wrong = new AtomicInteger(2);
          history
              .bucket()
              .mixUpListings(
                  prefix ->
                      prefix.startsWith("runs/run/") && wrong.getAndDecrement() > 0
                          ? withoutManifests(logs).apply(prefix)
                          : prefix);
          history.rebuild();
          run.assertAsAcknowledged();
        });
  }

  @Test
  void aSweepWhoseReadOutlastsARebuildAndAPinDeletesNothing() {
    play(
        history -> {
          long before = history.backUp();
          RunClient run = history.upload("run");
          run.publish();
          history.sleep(5);
          history.restore(before);
          var held = new AtomicBoolean();
          history
              .bucket()
              .setGateway(
                  (verb, key, _) -> {
                    if (verb.equals("GET")
                        && key.startsWith("runs/run/manifest")
                        && !held.getAndSet(true)) {
                      history.sleep(30);
                    }
                  });
          while (!held.get()) {
            history.sleep(1);
          }
          history.rebuild();
          run.pin(true);
          history.sleep(60);
          run.assertReadable();
        });
  }

  @Test
  void whicheverRequestOfTheCleanUpIsHeldUpTheRunKeepsItsLogsAndAManifest() {
    for (int number = 0; number < 40; number++) {
      int held = number;
      play(
          history -> {
            long before = history.backUp();
            RunClient run = history.upload("run");
            run.publish();
            history.sleep(5);
            var requests = new AtomicInteger();
            var bare = new AtomicBoolean();
            history
                .bucket()
                .setGateway(
                    (_, key, _) -> {
                      if (!history.bucket().contentsOf("run").contains("manifest")) {
                        bare.set(true);
                      }
                      if (key.startsWith("runs/run/") && requests.getAndIncrement() == held) {
                        history.sleep(40);
                      }
                    });
            history.restore(before);
            history.sleep(10);
            history.rebuild();
            run.pin(true);
            run.tag(Map.of("key", "value"));
            history.sleep(60);
            history.loseCatalog();
            history.rebuild();

            run.assertAsAcknowledged();
            assertThat(bare).isFalse();
          });
    }
  }

  @Test
  void pruningLeavesAnEqualManifestWhoseWritersClockIsBehind() {
    play(
        history -> {
          RunClient run = history.upload("run");
          run.publish();
          history.sleep(5);
          Bucket bucket = history.bucket().seenBy(history.cluster().node("n0"));
          var swept = new AtomicBoolean();
          history
              .bucket()
              .setGateway(
                  (verb, key, _) -> {
                    boolean pinned = run.entry().record().annotations().pinned();
                    if (verb.equals("LIST")
                        && key.equals("runs/run/manifest")
                        && pinned
                        && !swept.getAndSet(true)) {
                      // What the sweep of a node with such a clock does.
                      List<Bucket.ObjectInfo> listed = bucket.list(key);
                      bucket.put(
                          key + "-%016x-%016x".formatted(0, 0),
                          RecordCodec.encode(
                              history.catalog().archive().manifest("run").orElseThrow()));
                      for (Bucket.ObjectInfo object : listed) {
                        bucket.delete(object.key());
                      }
                    }
                  });
          run.pin(true);
          history.sleep(10);
          assertThat(swept).isTrue();
          assertThat(history.bucket().contentsOf("run")).contains("manifest");
        });
  }

  @Test
  void aDeletionThatTakesEffectLateHitsNoRunThatWasAcknowledgedSince() {
    for (boolean lost : List.of(true, false)) {
      play(
          history -> {
            RunClient run = history.upload("run");
            long before = history.backUp();
            var late = new ArrayList<Runnable>();
            history
                .bucket()
                .setGateway(
                    (verb, key, effect) -> {
                      if (verb.equals("DELETE") && !key.contains("manifest")) {
                        late.add(effect);
                        throw new Unavailable("the request timed out");
                      }
                    });
            SimulatedNode node = history.stores().anyNode();
            history.stores().of(node).delete("run");
            history.sleep(5);
            history.restore(lost ? 0 : before);
            history.rebuild();
            history.bucket().setGateway((_, _, _) -> {});
            run.uploadAgain();

            assertThat(late).isNotEmpty().allSatisfy(Runnable::run);
            run.assertReadable();
          });
    }
  }

  @Test
  void anEarlierNameOfTheOwnerThatArrivesLateDisplacesNobody() {
    play(
        history -> {
          history.upload("first");
          Bucket bucket = history.bucket().seenBy(history.cluster().node("n0"));
          byte[] lostName = RecordCodec.encode(history.catalog().id());
          history.loseCatalog();
          history.rebuild();
          byte[] unfinished = RecordCodec.encode(history.catalog().id() + " (rebuilding)");

          for (byte[] late : List.of(unfinished, lostName)) {
            bucket.put("catalog", late);
            history.sleep(10);
            assertThat(
                    new RunClient(history.cluster(), history.stores(), "run" + late.length)
                        .tryUpload())
                .isTrue();
          }
        });
  }

  @Test
  void aSecondClusterThatIsToldOfNoOwnerDoesNotTakeTheBucket() {
    play(
        history -> {
          history.upload("first");
          history.bucket().seenBy(history.cluster().node("n0")).delete("catalog");
          try (var second =
              new SimulatedStores(
                  history.cluster().another(), history.bucket(), 1, Histories.FORTNIGHT)) {
            history.sleep(30);
            assertThat(second.isReady(second.anyNode())).isFalse();
            assertThat(new RunClient(history.cluster(), history.stores(), "later").tryUpload())
                .isTrue();
          }
        });
  }

  @Test
  void aNodeThatReachesAnotherServiceIsRefusedAndSoIsARebuildThroughIt() {
    play(
        history -> {
          history.stores().wipe("stray");
          history.stores().start("stray", new SimulatedBucket(history.cluster()), true);
          SimulatedNode stray = history.cluster().node("stray");
          history.sleep(10);
          assertThat(history.stores().isReady(stray)).isFalse();
          assertThatThrownBy(() -> history.stores().rebuild(stray, Optional.empty(), false))
              .hasMessageContaining("--store-endpoint");
          assertThatThrownBy(history.stores().of(stray)::bind)
              .hasMessageContaining("--store-endpoint");
        });
  }

  @Test
  void aFirstClaimThatIsHeldUpAtAnyPutDisplacesNoClusterThatServes() {
    for (String slowKey : List.of("marks/", "owners/", "catalog")) {
      SimulatedCluster.playMany(
          5,
          cluster -> {
            var bucket = new SimulatedBucket(cluster);
            var held = new AtomicBoolean();
            bucket.setGateway(
                (verb, key, _) -> {
                  if (verb.equals("PUT") && key.startsWith(slowKey) && !held.getAndSet(true)) {
                    cluster.clock().sleep(Duration.ofSeconds(60));
                  }
                });
            try (var slow = new SimulatedStores(cluster, bucket, 1, Histories.FORTNIGHT)) {
              cluster.clock().sleep(Duration.ofSeconds(10));
              SimulatedCluster other = cluster.another();
              try (var quick = new SimulatedStores(other, bucket, 1, Histories.FORTNIGHT)) {
                cluster.clock().sleep(Duration.ofSeconds(10));
                boolean served = new RunClient(other, quick, "first").tryUpload();
                cluster.clock().sleep(Duration.ofSeconds(60));
                assertThat(new RunClient(other, quick, "second").tryUpload()).isEqualTo(served);
                assertThat(slow.isReady(slow.anyNode())).isEqualTo(!served);
              }
            }
          });
    }
  }

  @Test
  void theCleanUpOfOneRunFailsNoSlowUploadToItsShard() {
    play(
        history -> {
          RunEntry searched = history.upload("Aa").entry();
          var puts = new AtomicInteger();
          history
              .bucket()
              .setGateway(
                  (verb, key, _) -> {
                    // These two names have one hash code.
                    if (verb.equals("PUT") && key.matches("runs/BB/[0-9a-f]{64}.*")) {
                      puts.incrementAndGet();
                      history.stores().of(history.stores().anyNode()).collectGarbage(searched);
                      history.sleep(7);
                    }
                  });
          assertThat(new RunClient(history.cluster(), history.stores(), "BB").tryUpload()).isTrue();
          assertThat(puts).hasValue(1);
        });
  }

  @Test
  void norDoesItStarveASlowRepeatOrPinOfThatVeryRun() {
    play(
        history -> {
          RunClient run = history.upload("run");
          RunEntry searched = run.entry();
          history.sleep(5);
          var puts = new AtomicInteger();
          history
              .bucket()
              .setGateway(
                  (verb, key, _) -> {
                    if (verb.equals("PUT")
                        && key.matches("runs/run/[0-9a-f]{64}.*")
                        && puts.incrementAndGet() < 10) {
                      history.stores().of(history.stores().anyNode()).collectGarbage(searched);
                      history.sleep(7);
                    }
                  });
          RunStore store = history.stores().of(history.cluster().node("n0"));
          Catalog catalog = history.catalog();
          byte[] logs = store.bytes(searched, searched.record().trace());

          RunEntry entry;
          try (HashedFile tar = store.scratch().spool(new ByteArrayInputStream(logs), 100)) {
            do {
              entry = run.entry();
            } while (!catalog.change(entry).put(store.confirmTrace(entry, tar)).commit());
          }
          do {
            entry = run.entry();
          } while (!catalog.change(entry).put(store.preparePin(entry, true)).commit());

          assertThat(puts).hasValue(2);
        });
  }

  @Test
  void nodesThatCleanUpOneRunAtOnceLeaveItsShardAlone() {
    play(
        history -> {
          int fence = history.upload("run").entry().fence();
          var raised = new ArrayList<Future<Void>>();
          for (SimulatedNode node : history.cluster().nodes()) {
            raised.add(
                node.tasks()
                    .submit(
                        () -> {
                          node.catalog().catchUp();
                          node.catalog().runs().raiseOwnFence("run");
                          return null;
                        }));
          }
          for (Future<Void> one : raised) {
            one.get();
          }

          assertThat(history.catalog().runs().read("run").fence()).isEqualTo(fence);
        });
  }

  @Test
  void lateHeartbeatsAndCountsOfALostStateOnlyDelayItsRebuild() {
    for (boolean lost : List.of(true, false)) {
      play(
          history -> {
            long before = lost ? 0 : history.backUp();
            RunClient run = history.upload("run");
            history.sleep(5);
            var late = new ArrayList<Runnable>();
            history
                .bucket()
                .setGateway(
                    (verb, key, effect) -> {
                      if (verb.equals("PUT") && key.startsWith(lost ? "heartbeats/" : "counts/")) {
                        late.add(effect);
                        throw new Unavailable("the request timed out");
                      }
                    });
            history.sleep(10);
            history.bucket().setGateway((_, _, _) -> {});
            Runnable first = late.getFirst();
            Runnable last = late.getLast();
            history.cluster().zooKeeper().restore(before);
            history.sleep(1);
            history
                .cluster()
                .clients()
                .once(
                    "late puts",
                    () -> {
                      for (Runnable put : List.of(first, last)) {
                        history.sleep(2);
                        put.run();
                      }
                    });

            history.rebuild();
            run.assertReadable();
          });
    }
  }

  @Test
  void slowListingsHoldUpNoPin() {
    play(
        history -> {
          RunClient run = history.upload("run");
          for (SimulatedNode node : history.cluster().nodes()) {
            new RunClient(history.cluster(), history.stores(), node.id()).tryUploadOn(node);
          }
          history.bucket().setGateway((verb, _, _) -> history.sleep(verb.equals("LIST") ? 600 : 0));
          long start = history.cluster().clock().nanoTime();

          run.pin(true);

          assertThat(history.cluster().clock().since(start)).isLessThan(Duration.ofSeconds(30));
        });
  }

  @Test
  void aDisplacedOwnerDoesNotBelieveALatePutOfItsOwnName() {
    play(
        history -> {
          history.upload("first");
          byte[] ownName = RecordCodec.encode(history.catalog().id());
          // Its heartbeats hang, so it does not notice that it is displaced.
          String heartbeat = "heartbeats/" + history.catalog().id();
          history
              .bucket()
              .setGateway(
                  (verb, key, _) -> {
                    if (verb.equals("PUT") && key.equals(heartbeat)) {
                      history.sleep(600);
                    }
                  });
          SimulatedCluster other = history.cluster().another();
          try (var heir = new SimulatedStores(other, history.bucket(), 1, Histories.FORTNIGHT)) {
            history.sleep(5);
            assertThat(heir.rebuild().problems()).isEmpty();
            other.node("n0").pause();
            history.bucket().seenBy(history.cluster().node("n0")).put("catalog", ownName);

            assertThat(new RunClient(history.cluster(), history.stores(), "later").tryUpload())
                .isFalse();
          }
        });
  }

  private static void rebuildWithoutIt(Histories history) throws Exception {
    SimulatedNode node = history.stores().anyNode();
    assertThat(history.stores().rebuild(node, Optional.empty(), true).failures()).isPositive();
    history.stores().awaitReady();
  }

  private static void play(Histories.Scenario scenario) {
    Histories.play(Medium.BUCKET, Histories.FORTNIGHT, scenario);
  }

  private static UnaryOperator<String> withoutManifests(String logs) {
    return prefix ->
        prefix.replaceFirst("^runs/(run/)?$", "runs/run/" + logs).replace("manifest", "nothing");
  }

  private static UnaryOperator<String> once(String asked, String answered) {
    var done = new AtomicBoolean();
    return prefix -> prefix.equals(asked) && !done.getAndSet(true) ? answered : prefix;
  }
}
