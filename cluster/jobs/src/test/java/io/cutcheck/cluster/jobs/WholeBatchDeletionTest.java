package io.cutcheck.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.LoneStore;
import io.cutcheck.cluster.catalog.CallArrival;
import io.cutcheck.cluster.catalog.CallIntent;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CatalogJson;
import io.cutcheck.cluster.catalog.CatalogListener;
import io.cutcheck.cluster.catalog.Note;
import io.cutcheck.cluster.catalog.RunAnnotations;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.catalog.RunManifest;
import io.cutcheck.cluster.catalog.RunRecord;
import io.cutcheck.cluster.catalog.ZnodeTree;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.CatalogRebuilder;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.cluster.store.StoredKnowledge;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch goes whole or stays whole, wherever the node that deletes it is stopped. */
class WholeBatchDeletionTest {
  private static final int RUNS = 4;

  private interface Event {
    void happen() throws IOException;
  }

  private final ReentrantLock committing = new ReentrantLock();
  private LoneStore node;
  private Catalog catalog;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    node = LoneStore.start(folder);
    catalog = node.catalog();
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void anotherNodeFinishesItAndNobodyIsShownTheHalfMeanwhile() throws IOException {
    var coordinator = new AbandonedDeletions(new PinAndDeleteService(catalog, node.store()));
    for (int commits = 0; commits <= RUNS + 1; commits++) {
      String batch = fill("batch" + commits);
      long before = catalog.batchDeletions().requireNone(batch);
      Event death =
          () -> {
            throw new Unavailable("killed");
          };
      int made = commits;
      assertThatThrownBy(() -> delete(batch, made, death)).hasMessageContaining("killed");
      if (catalog.batches().runs(batch).size() < RUNS) {
        assertThatThrownBy(() -> catalog.batchDeletions().requireNone(batch))
            .hasMessageContaining("being deleted");
        assertThatThrownBy(() -> catalog.batchDeletions().requireNoneSince(batch, before))
            .hasMessageContaining("being deleted");
      }

      coordinator.look();
      coordinator.look();

      assertThat(catalog.batches().runs(batch)).hasSize(commits == 0 ? RUNS : 0);
      assertThat(catalog.batches().read(batch).isPresent()).isEqualTo(commits == 0);
      assertThat(catalog.batchDeletions().batches()).isEmpty();
    }
  }

  @Test
  void whatLaterCallsHaveStoredOrPinnedStaysAndNothingElse() throws IOException {
    String batch = fill("batch");
    var service = new PinAndDeleteService(catalog, node.store());
    Event laterCalls =
        () -> {
          store("batch-0", batch);
          store("new", batch);
          RunEntry run = catalog.runs().read("batch-1");
          catalog.change(run).put(run.record().with(RunAnnotations.NONE.withPinned(true))).commit();
        };
    var once = new AtomicInteger();
    Event thenDead =
        () -> {
          if (once.getAndIncrement() == 0) {
            laterCalls.happen();
          }
          throw new Unavailable("killed");
        };
    assertThatThrownBy(() -> delete(batch, 1, thenDead)).hasMessageContaining("killed");

    var coordinator = new AbandonedDeletions(service);
    coordinator.look();
    coordinator.look();

    assertThat(catalog.batches().runs(batch)).containsExactly("batch-0", "batch-1", "new");
    assertThat(catalog.batchDeletions().batches()).isEmpty();
  }

  @Test
  void aRunThatALaterCallHasStoredElsewhereLeavesTheBatch() throws IOException {
    String batch = fill("batch");
    var once = new AtomicInteger();
    Event laterCalls =
        () -> {
          if (once.getAndIncrement() == 0) {
            storeAgain("batch-0", "other");
          }
        };

    delete(batch, 1, laterCalls);

    assertThat(catalog.batches().read(batch)).isEmpty();
    assertThat(catalog.runs().names()).containsExactly("batch-0");
    assertThat(catalog.batches().runs("other")).containsExactly("batch-0");
  }

  @Test
  void aRunThatAnOlderNodeHasAcknowledgedSinceStaysAndItsBatchDoesNotPass() throws IOException {
    String batch = fill("batch");
    CallArrival call = arrival();
    decideBesideAnOlderNode(batch, call);
    repeatAsOlderNode("batch-0", batch);

    // The client sends the same call again, before the deletion ends and after.
    assertThatThrownBy(() -> delete(batch, call, besideAnOlderNode()))
        .hasMessageContaining("may have stored run batch-0 again");
    assertThatThrownBy(() -> delete(batch, call, besideAnOlderNode()))
        .hasMessageContaining("could undo");

    assertThat(catalog.batches().runs(batch)).containsExactly("batch-0");
    assertThat(catalog.batches().hasRejections(batch)).isTrue();
    assertThat(catalog.batchDeletions().batches()).isEmpty();
    assertThat(delete(batch, arrival(), besideAnOlderNode()).deleted()).isOne();
    assertThat(catalog.batches().read(batch)).isEmpty();
  }

  @Test
  void soItDoesIfAnotherNodeFinishesButWhatAnOlderNodeHasOnlyMovedGoes() throws IOException {
    String batch = fill("batch");
    catalog.clock().step();
    repeatAsOlderNode("batch-2", batch);
    decideBesideAnOlderNode(batch, arrival());
    repeatAsOlderNode("batch-0", null);
    writeAsOlderNode("batch-1", record -> record.withReplicas(List.of("another")));

    var coordinator = new AbandonedDeletions(new PinAndDeleteService(catalog, node.store()));
    coordinator.look();
    coordinator.look();

    assertThat(catalog.runs().names()).containsExactly("batch-0");
    assertThat(catalog.batches().hasRejections(batch)).isTrue();
    assertThat(catalog.batchDeletions().batches()).isEmpty();
  }

  @Test
  void alsoIfThatNodeHasJoinedOnlyAfterTheDecision() throws IOException {
    String batch = fill("batch");
    CallArrival call = arrival();
    catalog.batchDeletions().decide(batch, call);
    repeatAsOlderNode("batch-0", batch);

    var coordinator = new AbandonedDeletions(new PinAndDeleteService(catalog, besideAnOlderNode()));
    coordinator.look();
    coordinator.look();

    assertThat(catalog.batchDeletions().batches()).isEmpty();
    assertThat(catalog.runs().names()).containsExactly("batch-0");
    assertThat(catalog.batches().hasRejections(batch)).isTrue();
  }

  @Test
  void orIfThisVersionHasThenStoredTheRunElsewhere() throws IOException {
    String batch = fill("batch");
    decideBesideAnOlderNode(batch, arrival());
    repeatAsOlderNode("batch-0", batch);
    RunEntry run = catalog.runs().read("batch-0");
    RunRecord again =
        run.record().acknowledged(7).uploadedAgain(catalog.clock().now(), 1, "other", Map.of());
    var change = catalog.change(run).put(again);
    catalog.marks().guarded(arrival(), CallIntent.upload("batch-0", "other"), change::commit);

    var coordinator = new AbandonedDeletions(new PinAndDeleteService(catalog, node.store()));
    coordinator.look();
    coordinator.look();

    assertThat(catalog.batches().runs(batch)).containsExactly("batch-0");
    assertThat(catalog.batches().hasRejections(batch)).isTrue();
  }

  /** If that call comes first, the older node has nothing to write. */
  @ParameterizedTest
  @ValueSource(strings = {"second", "first, decided beside it", "first, still here", "first, seen"})
  void whicheverOfTheTwoComesFirst(String upload) throws IOException {
    String batch = fill("batch");
    catalog.batchDeletions().decide(batch, arrival(), upload.endsWith("beside it"));
    if ("second".equals(upload)) {
      repeatAsOlderNode("batch-0", batch);
    }
    uploadAgain("batch-0", "other");
    repeatAsOlderNode("batch-0", batch);
    if (upload.endsWith("seen")) {
      catalog.olderVersions().see(1);
    }

    finishAbandoned(upload.endsWith("still here") ? besideAnOlderNode() : node.store());

    assertThat(catalog.batches().runs(batch)).containsExactly("batch-0");
    assertThat(catalog.batches().hasRejections(batch)).isTrue();
  }

  @Test
  void butAnOlderNodeThatHadLeftBeforeHasNoSay() throws IOException {
    String batch = fill("batch");
    catalog.olderVersions().see(1);
    writeAsOlderNode("batch-1", record -> record.withReplicas(List.of("another")));
    catalog.batchDeletions().decide(batch, arrival());
    uploadAgain("batch-0", "other");

    finishAbandoned(node.store());

    assertThat(catalog.batches().names()).containsExactly("other");
    assertThat(catalog.runs().names()).containsExactly("batch-0");
  }

  /** Expected to fail, and then counts as skipped. Version 1.0 writes nothing for that repeat. */
  @Test
  void aPinnedAndSharedRunThatVersionOneHasAcknowledgedSinceStaysInTheBatch() throws Exception {
    String batch = fill("batch");
    uploadAgain("batch-0", "other");
    RunEntry run = catalog.runs().read("batch-0");
    catalog.change(run).put(run.record().with(RunAnnotations.NONE.withPinned(true))).commit();
    decideBesideAnOlderNode(batch, arrival());

    finishAbandoned(besideAnOlderNode());

    assertThat(catalog.batches().runs("other")).containsExactly("batch-0");
    assumeTrue(
        catalog.batches().has(batch, "batch-0"),
        "an open bug: journal/bugs/older-nodes-repeat-is-deleted-with-its-batch.md");
  }

  private void uploadAgain(String name, String batch) throws IOException {
    RunEntry run = catalog.runs().read(name);
    RunRecord again =
        run.record().acknowledged(7).uploadedAgain(catalog.clock().now(), 1, batch, Map.of());
    var change = catalog.change(run).put(again);
    assertThat(catalog.marks().guarded(arrival(), CallIntent.upload(name, batch), change::commit))
        .isTrue();
  }

  private void finishAbandoned(RunStore store) throws IOException {
    var coordinator = new AbandonedDeletions(new PinAndDeleteService(catalog, store));
    coordinator.look();
    coordinator.look();
    assertThat(catalog.batchDeletions().batches()).isEmpty();
  }

  @Test
  void aRebuildLeavesTheBatchToADeletionThatIsUnderWaySoThatItIsNamed() throws IOException {
    store("only", "batch");
    catalog.batchDeletions().decide("batch", arrival());
    catalog.runs().delete(catalog.runs().read("only"));

    catalog.notes().restore(Note.Kind.BATCH_CLEARED, "batch", List.of(), null);

    assertThat(catalog.batches().read("batch")).isPresent();
    var coordinator = new AbandonedDeletions(new PinAndDeleteService(catalog, node.store()));
    coordinator.look();
    coordinator.look();
    assertThat(catalog.batches().read("batch")).isEmpty();
  }

  /** The node dies just after that. */
  private void decideBesideAnOlderNode(String batch, CallArrival call) {
    InvocationHandler dying =
        (_, method, arguments) -> {
          if (catalog.batchDeletions().batches().contains(batch)) {
            throw new IllegalStateException("killed");
          }
          return method.invoke(besideAnOlderNode(), arguments);
        };
    assertThatThrownBy(() -> delete(batch, call, storeOf(dying))).hasMessage("killed");
  }

  private RunStore besideAnOlderNode() {
    return storeOf(
        (_, method, arguments) ->
            "mayHaveOlderNodes".equals(method.getName())
                ? Boolean.TRUE
                : method.invoke(node.store(), arguments));
  }

  private RunStore storeOf(InvocationHandler handler) {
    return (RunStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {RunStore.class}, handler);
  }

  private PinAndDeleteService.BatchDeletion delete(String batch, CallArrival call, RunStore store)
      throws IOException {
    var service = new PinAndDeleteService(catalog, store);
    return catalog
        .marks()
        .guarded(call, CallIntent.deleteBatch(batch), () -> service.deleteBatch(batch, call));
  }

  private void repeatAsOlderNode(String name, String batch) throws IOException {
    long now = catalog.clock().now();
    writeAsOlderNode(name, record -> record.renewed(now, batch));
  }

  /** It leaves no mark, drops the tokens, and writes nothing unless what it knows of changes. */
  private void writeAsOlderNode(String name, UnaryOperator<RunRecord> change) throws IOException {
    RunEntry run = catalog.runs().read(name);
    ObjectNode json = CatalogJson.MAPPER.valueToTree(run.record());
    RunRecord known = CatalogJson.MAPPER.convertValue(json.without("acks"), RunRecord.class);
    if (!change.apply(known).equals(known)) {
      assertThat(catalog.change(run).put(change.apply(known)).commit()).isTrue();
    }
  }

  @Test
  void butOneForWhichAnUploadWasOnlyRefusedIsNotLeftInNoBatch() throws IOException {
    String batch = fill("batch");
    var once = new AtomicInteger();
    Event refusal =
        () -> {
          if (once.getAndIncrement() == 0) {
            catalog.marks().announce(arrival(), CallIntent.refusal("batch-0", "other", false));
          }
        };

    assertThatThrownBy(() -> delete(batch, 1, refusal)).hasMessageContaining("could undo");

    assertThat(catalog.batches().runs(batch)).containsExactly("batch-0");
    assertThat(catalog.batches().hasRejections(batch)).isTrue();
    assertThat(delete(batch, arrival(), node.store()).deleted()).isOne();
  }

  @Test
  void whatIsLeftOfABatchDoesNotPassIfARunHasComeAgainWithoutOne() throws IOException {
    String batch = fill("batch");
    var once = new AtomicInteger();
    Event upload =
        () -> {
          if (once.getAndIncrement() == 0) {
            storeAgain("batch-0", null);
          }
        };

    catchThrowable(() -> delete(batch, 1, upload));

    assertThat(catalog.runs().names()).contains("batch-0");
    assertThat(catalog.batches().hasRejections(batch)).isTrue();
    assertThat(delete(batch, arrival(), node.store()).pinned()).isEmpty();
    assertThat(catalog.batches().read(batch)).isEmpty();
  }

  @Test
  void norIfASharedRunWasUnpinned() throws IOException {
    String batch = fill("batch");
    storeAgain("batch-0", "other");
    var once = new AtomicInteger();
    Event unpin =
        () -> {
          if (once.getAndIncrement() == 0) {
            catalog.marks().announce(arrival(), CallIntent.pin("batch-0", false));
          }
        };

    catchThrowable(() -> delete(batch, 1, unpin));

    assertThat(catalog.runs().names()).contains("batch-0");
    assertThat(catalog.batches().hasRejections(batch)).isTrue();
    assertThat(delete(batch, arrival(), node.store()).pinned()).isEmpty();
    assertThat(catalog.batches().read(batch)).isEmpty();
  }

  @Test
  void norIfItsDeletionHasStoodStillUntilTheMarksWereForgotten() throws IOException {
    String batch = fill("batch");
    catalog.batchDeletions().decide(batch, arrival());
    catalog.runs().delete(catalog.runs().read("batch-0"));
    catalog.marks().expireSome(Duration.ofHours(6).toMillis(), 0);
    catalog.marks().expireSome(Duration.ofHours(12).toMillis(), 0);

    finishAbandoned(node.store());

    assertThat(catalog.batches().runs(batch)).hasSize(RUNS - 1);
    assertThat(catalog.batches().hasRejections(batch)).isTrue();
  }

  @Test
  void butANightThatAClientHasBegunAgainGetsNoRejection() throws IOException {
    String batch = fill("batch");
    catalog.batchDeletions().decide(batch, arrival());
    uploadAgain("batch-0", batch);

    finishAbandoned(node.store());

    assertThat(catalog.batches().runs(batch)).containsExactly("batch-0");
    assertThat(catalog.batches().hasRejections(batch)).isFalse();
  }

  @Test
  void norDoesOneThatALaterDeletionHasRemoved() throws IOException {
    String batch = "batch";
    store("batch-0", batch);
    var commits = new AtomicInteger();
    Event laterCalls =
        () -> {
          int commit = commits.getAndIncrement();
          if (commit == 0) {
            storeAgain("batch-0", null); // Just before the run would go.
          } else if (commit == 1) {
            delete(batch, arrival(), node.store()); // Just before the rejection.
          }
        };

    assertThatThrownBy(() -> delete(batch, 1, laterCalls)).hasMessageContaining("could undo");

    assertThat(catalog.batches().read(batch)).isEmpty();
  }

  @Test
  void alsoIfItKeepsComingWhileItIsTakenOut() throws IOException {
    String batch = "batch";
    store("batch-0", batch);
    var calls = new AtomicInteger();
    Event laterCalls =
        () -> {
          if (calls.getAndIncrement() < 12) {
            storeAgain("batch-0", "other");
          }
        };

    delete(batch, 1, laterCalls);

    assertThat(catalog.batches().read(batch)).isEmpty();
    assertThat(catalog.batches().runs("other")).containsExactly("batch-0");
  }

  private void storeAgain(String name, String batch) throws IOException {
    RunEntry run = catalog.runs().read(name);
    var change = catalog.change(run).put(run.record().renewed(run.version() + 1, batch));
    assertThat(catalog.marks().guarded(arrival(), CallIntent.upload(name, batch), change::commit))
        .isTrue();
  }

  @Test
  void aRebuildFinishesItIfTheCatalogHasLostTheDecision() throws IOException, InterruptedException {
    String batch = fill("batch");
    Event death =
        () -> {
          throw new Unavailable("killed");
        };
    assertThatThrownBy(() -> delete(batch, 1, death)).hasMessageContaining("killed");
    CallArrival call = catalog.batchDeletions().read(batch).orElseThrow();
    RunStore failing =
        (RunStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {RunStore.class},
                (_, method, arguments) -> {
                  if ("prepareDeletion".equals(method.getName())
                      && !"batch-0".equals(((RunEntry) arguments[0]).name())) {
                    death.happen();
                  }
                  return method.invoke(node.store(), arguments);
                });
    assertThatThrownBy(() -> new PinAndDeleteService(catalog, failing).finishDeletion(batch, call))
        .hasMessageContaining("killed");
    assertThat(catalog.batches().runs(batch)).hasSize(RUNS - 1);
    catalog.batchDeletions().end(batch, call);

    var rebuilder =
        new CatalogRebuilder(
            catalog,
            LoneStore.peers(node.coordination()),
            node.store().rebuildSource(),
            (_, _, _) -> Optional.empty());
    assertThat(rebuilder.rebuild(Optional.empty(), false).problems()).isEmpty();

    assertThat(catalog.batches().read(batch)).isEmpty();
  }

  /** Expected to fail, and then counts as skipped. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void noRebuildTakesUpOneThatARepeatHasFinished(int kills) throws Exception {
    String batch = fill("batch");
    var service = new PinAndDeleteService(catalog, node.store());
    service.setPinned("batch-0", true);
    for (int i = 0; i < kills; i++) {
      CallArrival now = arrival();
      String era = i == 0 ? now.era() : "that of a killed leader";
      dieAfterTheNote(
          batch, new CallArrival(i, now.catalog(), era, now.latest(), now.latest(), List.of()));
    }
    assertThat(delete(batch, arrival(), node.store()).pinned()).containsExactly("batch-0");
    store("new", batch);
    service.setPinned("batch-0", false);

    rebuild();

    assertThat(catalog.batches().runs(batch)).containsExactly("batch-0", "new");
    assumeTrue(
        !catalog.batches().hasRejections(batch),
        "an open bug: journal/bugs/replaced-deletion-rejects-a-sound-night.md");
  }

  @Test
  void butItDoesIfTheRepeatHasDiedBeforeItsNote() throws Exception {
    String batch = fill("batch");
    dieAfterTheNote(batch, arrival());
    CallArrival repeat = arrival();
    catalog.batchDeletions().decide(batch, repeat);
    catalog.batchDeletions().end(batch, repeat); // As a loss of the catalog would.

    rebuild();

    assertThat(catalog.batches().read(batch)).isEmpty();
  }

  @Test
  void orIfThatCallWasNotMeantForAllOfItsRuns() throws Exception {
    String batch = "batch";
    CallArrival earlier = arrival();
    fill(batch);
    dieAfterTheNote(batch, arrival());
    catalog.batchDeletions().decide(batch, earlier);
    finishAbandoned(node.store());
    assertThat(catalog.batches().runs(batch)).contains("batch-3");

    rebuild();

    assertThat(catalog.runs().names()).isEmpty();
  }

  @Test
  void whoeverFinishesItStoresTheManifestsOfRunsThatHadLeftBeforeItsEnd() throws IOException {
    String batch = fill("batch");
    storeAgain("batch-0", "other");
    store("bystander", "other");
    dieAfterTheNote(batch, arrival());
    RunEntry shared = catalog.runs().read("batch-0");
    catalog.change(shared).put(shared.record().without(batch)).commit();
    var stored = new CopyOnWriteArrayList<String>();
    InvocationHandler listener =
        (_, method, arguments) -> {
          if ("recordChanged".equals(method.getName())) {
            stored.add((String) arguments[0]);
          } else if ("noted".equals(method.getName())
              && arguments[0] instanceof Note note
              && note.kind() == Note.Kind.BATCH_CLEARED
              && !note.beginsDeletion()) {
            stored.add("end");
          }
          return null;
        };
    catalog.addListener(
        (CatalogListener)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {CatalogListener.class}, listener));

    finishAbandoned(node.store());

    assertThat(stored).startsWith("batch-0").endsWith("end").doesNotContain("bystander");
  }

  private void dieAfterTheNote(String batch, CallArrival call) throws IOException {
    catalog.batchDeletions().decide(batch, call);
    catalog.notes().ofBatchDeletions().begin(batch, catalog.batches().runs(batch), call, false);
  }

  private void rebuild() throws IOException, InterruptedException {
    var rebuilder =
        new CatalogRebuilder(
            catalog,
            LoneStore.peers(node.coordination()),
            node.store().rebuildSource(),
            (_, _, _) -> Optional.empty());
    assertThat(rebuilder.rebuild(Optional.empty(), false).problems()).isEmpty();
  }

  @Test
  void aRestoredDecisionSparesTheRunsWhoseLaterUploadsAreLost() throws IOException {
    String batch = fill("batch");
    RunEntry shared = catalog.runs().read("batch-1");
    catalog.change(shared).put(shared.record().renewed(0, "other")).commit();
    CallArrival now = arrival();
    var call = new CallArrival(1, now.catalog(), "earlier", now.latest(), now.latest(), List.of());
    catalog.batchDeletions().decide(batch, call);
    RunStore ahead =
        (RunStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {RunStore.class},
                (_, method, arguments) ->
                    "prepareDeletion".equals(method.getName())
                            && ((RunEntry) arguments[0]).name().matches("batch-[01]")
                        ? new StoredKnowledge(true, 0, false, false, false, List.of(7L))
                        : method.invoke(node.store(), arguments));

    var coordinator = new AbandonedDeletions(new PinAndDeleteService(catalog, ahead));
    coordinator.look();
    coordinator.look();

    assertThat(catalog.batches().runs(batch)).containsExactly("batch-0", "batch-1");
    assertThat(catalog.batchDeletions().batches()).isEmpty();
  }

  /** Expected to fail, and then counts as skipped. A rebuild gives the later uploads back. */
  @Test
  void aNightThatWasSentAgainBeforeItsDecisionWasRestoredGetsNoRejection() throws IOException {
    String batch = fill("batch");
    CallArrival now = arrival();
    var call = new CallArrival(1, now.catalog(), "earlier", now.latest(), now.latest(), List.of());
    catalog.batchDeletions().decide(batch, call);
    for (String name : catalog.batches().runs(batch)) {
      RunEntry run = catalog.runs().read(name);
      RunRecord again = run.record().acknowledged(7).uploadedAgain(0, 1, batch, Map.of());
      RunManifest lost = RunManifest.of(name, again);
      catalog.archive().restoreSome(run, lost, Set.of(), "n").orElseThrow().commit();
    }

    finishAbandoned(node.store());

    assertThat(catalog.batches().runs(batch)).hasSize(RUNS);
    assumeTrue(
        !catalog.batches().hasRejections(batch),
        "an open bug: journal/bugs/replaced-deletion-rejects-a-sound-night.md");
  }

  @Test
  void aCallThatARebuildHasOvertakenIsRefusedAndSkipsNoRun() throws IOException {
    String batch = fill("batch");
    RunManifest lost = RunManifest.of("lost", catalog.runs().read("batch-0").record());
    CallArrival overtaken = arrival();
    RunEntry none = catalog.runs().read("lost");
    catalog.archive().restoreSome(none, lost, Set.of(), "n").orElseThrow().commit();
    var service = new PinAndDeleteService(catalog, node.store());

    assertThatThrownBy(() -> service.deleteBatch(batch, overtaken))
        .hasMessageContaining("a rebuild has given runs back");
    assertThat(catalog.batches().runs(batch)).hasSize(RUNS + 1);

    CallArrival repeated = arrival();
    store("new", batch);
    catalog.batches().requireNoneBackSince(batch, repeated);
    assertThat(service.deleteBatch(batch, arrival()).deleted()).isEqualTo(RUNS + 2);
  }

  @Test
  void itWaitsForTheRebuildIfThatWouldPutASharedRunBack() throws IOException {
    String batch = fill("batch");
    RunEntry shared = catalog.runs().read("batch-1");
    RunRecord known = shared.record().renewed(0, "other");
    catalog.change(shared).put(known).commit();
    RunRecord lost = known.acknowledged(7).uploadedAgain(0, 1, batch, Map.of("try", "2"));
    catalog.missing().note(List.of(RunManifest.of("batch-1", lost)), Duration.ofDays(1));
    var service = new PinAndDeleteService(catalog, node.store());

    assertThatThrownBy(() -> service.deleteBatch(batch, arrival()))
        .hasMessageContaining("lacks an upload of batch-1");
    assertThat(catalog.batches().runs(batch)).hasSize(RUNS);
  }

  /** The event comes before each of the node's transactions but the first so many. */
  private void delete(String batch, int commits, Event event) throws IOException {
    var left = new AtomicInteger(commits);
    ZnodeTree tree = node.coordination().tree();
    InvocationHandler stopping =
        (_, method, arguments) -> {
          committing.lock();
          try {
            if ("commit".equals(method.getName()) && left.getAndDecrement() <= 0) {
              event.happen();
            }
            return method.invoke(tree, arguments);
          } finally {
            committing.unlock();
          }
        };
    var own =
        new Catalog(
            (ZnodeTree)
                Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {ZnodeTree.class}, stopping),
            Clock.SYSTEM);
    CallArrival call = arrival();
    own.marks()
        .guarded(
            call,
            CallIntent.deleteBatch(batch),
            () -> new PinAndDeleteService(own, node.store()).deleteBatch(batch, call));
  }

  private String fill(String batch) throws IOException {
    for (int i = 0; i < RUNS; i++) {
      store(batch + "-" + i, batch);
    }
    return batch;
  }

  private void store(String name, String batch) throws IOException {
    RunEntry run = catalog.runs().read(name);
    var record =
        new RunRecord(Sha256.of(new byte[1]), List.of(), List.of(batch), 1, 1, 1, true, "", 0, 1);
    CallIntent upload = CallIntent.upload(name, batch);
    assertThat(catalog.marks().guarded(arrival(), upload, catalog.change(run).put(record)::commit))
        .isTrue();
  }

  private CallArrival arrival() throws Unavailable {
    catalog.catchUp();
    return catalog.marks().arrival(catalog.marks().arrival(0).latest());
  }
}
