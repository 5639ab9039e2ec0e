package io.cutcheck.previous.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.simulation.VersionedTree;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call is held up on one node, while its client goes on at another. */
class MarkTableTest {
  private static final CheckId CHECK = new CheckId("run", "suite");

  private VersionedTree tree;
  private InterruptedNode slow;
  private Catalog other;
  private long nonces;

  private interface Step {
    void on(Catalog catalog, CallArrival arrival) throws IOException;
  }

  @BeforeEach
  void open() throws Unavailable {
    tree = new VersionedTree();
    slow = new InterruptedNode(tree);
    other = LaggingSession.open(tree);
  }

  @Test
  void aDeletionThatIsPausedBeforeAnyOfItsTransactionsSparesALaterRun() throws IOException {
    for (int commits = 0; commits == 0 || slow.wasInterrupted(); commits++) {
      open();
      call(other, MarkTableTest::upload);
      boolean keeps = play(commits, MarkTableTest::delete, MarkTableTest::upload);
      assertThat(other.runs().read("run").exists()).isEqualTo(keeps);
    }
  }

  @Test
  void anUploadThatIsPausedBeforeAnyOfItsTransactionsUndoesNoDeletion() throws IOException {
    for (int commits = 0; commits == 0 || slow.wasInterrupted(); commits++) {
      open();
      boolean deleted = play(commits, MarkTableTest::upload, MarkTableTest::delete);
      assertThat(other.runs().read("run").exists()).isEqualTo(!deleted);
    }
  }

  @Test
  void aCallThatFindsNothingToDoStillStopsAnOlderOne() throws IOException {
    CallArrival late = arrive(slow.catalog());
    call(other, MarkTableTest::delete);

    assertThatThrownBy(() -> upload(slow.catalog(), late)).hasMessageContaining("deleted run run");
    assertThat(other.marks().wasDeleted("run")).isTrue();
    assertThat(other.tombstones().containsName("run")).as("what clean-up trusts").isFalse();
  }

  @Test
  void aCallIsNotMeantForARunThatIsYoungerThanIt() throws IOException {
    CallArrival late = arrive(slow.catalog());
    Records.upload(other, CHECK, 1); // As an older node does it, without a mark.

    assertThatThrownBy(() -> delete(slow.catalog(), late)).isInstanceOf(Unavailable.class);
    assertThat(slow.catalog().batches().runs("night", late)).isEmpty();
    assertThat(slow.catalog().batches().runs("night")).containsExactly("run");
  }

  @Test
  void callsThatCannotUndoEachOtherDoNotHoldEachOtherUp() throws IOException {
    CallArrival first = arrive(slow.catalog());
    slow.after(0, () -> call(other, MarkTableTest::upload));
    upload(slow.catalog(), first);
    assertThat(slow.wasInterrupted()).isTrue();
  }

  @Test
  void aCallDoesNotYieldToItself() throws IOException {
    call(other, (catalog, arrival) -> drain(catalog, arrival, "n1"));
    CallArrival late = arrive(slow.catalog());
    call(other, (catalog, arrival) -> drain(catalog, arrival, "n2"));

    assertThatThrownBy(() -> drain(slow.catalog(), late, "n3")).isInstanceOf(Unavailable.class);
    assertThat(other.draining().nodes()).containsExactly("n2");
  }

  @Test
  void aCallThatMayHaveWaitedYieldsToAllSinceButWhatItsOwnNodeHadAnswered() throws IOException {
    CallArrival beforeThePause = arrive(slow.catalog());
    CallArrival upload = arrive(other);
    upload(other, upload);
    CallArrival now = arrive(slow.catalog());

    assertThatThrownBy(() -> delete(slow.catalog(), now.orAsEarlyAs(beforeThePause, List.of())))
        .isInstanceOf(Unavailable.class);
    delete(slow.catalog(), now.orAsEarlyAs(beforeThePause, List.of(upload.nonce())));
  }

  @Test
  void aCallThatOutlastsTheMarksIsRefused() throws IOException {
    CallArrival late = arrive(slow.catalog());
    call(other, MarkTableTest::delete);
    for (int day = 1; day <= 2; day++) {
      sweep(Duration.ofDays(day), 0);
    }
    assertThat(other.marks().wasDeleted("run")).isTrue();
    sweep(Duration.ofDays(2), 1);
    assertThat(other.marks().wasDeleted("run")).isFalse();

    slow.catalog().catchUp();
    assertThatThrownBy(() -> upload(slow.catalog(), late)).hasMessageContaining("too long");
    call(slow.catalog(), MarkTableTest::upload);
  }

  @Test
  void aCallFromAnotherCatalogIsRefused() throws IOException {
    CallArrival foreign = arrive(LaggingSession.open(new VersionedTree()));
    assertThatThrownBy(() -> upload(other, foreign)).hasMessageContaining("replaced");
  }

  @Test
  void aDeletionFromALostHistorySparesARunOfTheNewOneHoweverLongThatGets() throws IOException {
    tree.electAt(tree.latest());
    arrive(other);
    long copy = tree.latest();
    tree.electAt(copy);
    for (int i = 0; i < 20; i++) {
      other.catchUp();
    }
    CallArrival late = sentNow();

    tree.electAt(copy);
    call(other, MarkTableTest::upload);
    for (int i = 0; i < 40; i++) {
      slow.catalog().catchUp();
      assertThatThrownBy(() -> delete(slow.catalog(), late)).isInstanceOf(Unavailable.class);
    }
    delete(slow.catalog(), sentNow());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUploadUndoesNoDeletionWhoseMarkARestoreHasLost(boolean sentBeforeTheCopy)
      throws IOException {
    tree.electAt(tree.latest());
    CallArrival early = sentNow();
    long copy = tree.latest();
    CallArrival late = sentBeforeTheCopy ? early : sentNow();
    call(other, MarkTableTest::upload);
    call(other, MarkTableTest::delete);

    tree.electAt(copy);
    slow.catalog().catchUp();
    assertThatThrownBy(() -> upload(slow.catalog(), late)).hasMessageContaining("restored");
    upload(slow.catalog(), sentNow());
  }

  @Test
  void withoutEpochsANewConnectionTellsOfTheRestore() throws IOException {
    other.marks().noteConnection();
    long copy = tree.latest();
    CallArrival late = sentNow();
    call(other, MarkTableTest::delete);

    tree.rollBack(copy);
    Catalog restarted = LaggingSession.open(tree);
    restarted.catchUp();
    restarted.marks().noteConnection();
    assertThatThrownBy(() -> upload(restarted, late)).hasMessageContaining("restored");
    CallArrival next = sentNow();
    restarted.marks().noteConnection();
    upload(restarted, next);
  }

  @Test
  void aDeletionOfABatchThatIsDecidedOutlastsAnElection() throws IOException {
    tree.electAt(tree.latest());
    CallArrival decided = sentNow();
    other.batchDeletions().decide("night", decided);

    tree.electAt(tree.latest());
    other.catchUp();
    other.marks().announce(decided, CallIntent.deleteBatch("night"));
  }

  private CallArrival sentNow() throws Unavailable {
    return CallArrival.sentAt(arrive(other).position(), ++nonces);
  }

  @Test
  void aBatchThatIsBegunAnewWhileItIsDeletedKeepsItsBinding() throws IOException {
    other.bindings().bind("night", "suite", "suite");
    slow.catalog().catchUp();
    slow.after(0, () -> call(other, MarkTableTest::upload));
    slow.catalog().bindings().remove("night");

    assertThat(slow.catalog().bindings().read("night", "suite")).isPresent();
  }

  @Test
  void anUploadYieldsToTheExpiryOfTheBindingThatItHasRead() throws IOException {
    other.bindings().bind("night", "suite", "suite");
    CallArrival late = arrive(slow.catalog());
    other.bindings().expire(1);

    assertThatThrownBy(() -> upload(slow.catalog(), late)).isInstanceOf(Unavailable.class);
  }

  /** Whether the call was held up: it is then repeated, and followed by the other. */
  private boolean play(int commits, Step late, Step later) throws IOException {
    CallArrival arrival = arrive(slow.catalog());
    slow.after(
        commits,
        () -> {
          call(other, late);
          call(other, later);
        });
    Throwable refusal = catchThrowable(() -> late.on(slow.catalog(), arrival));
    if (refusal != null) {
      assertThat(refusal).isInstanceOf(Unavailable.class);
    }
    other.catchUp();
    return slow.wasInterrupted();
  }

  private void sweep(Duration now, long deletionsBefore) throws Unavailable {
    for (int shard = 0; shard < CatalogPaths.markShards().size(); shard++) {
      other.marks().expireSome(now.toMillis(), deletionsBefore);
    }
  }

  private CallArrival arrive(Catalog catalog) throws Unavailable {
    catalog.catchUp();
    return catalog.marks().arrival(++nonces);
  }

  private void call(Catalog catalog, Step step) throws IOException {
    step.on(catalog, arrive(catalog));
  }

  private static void upload(Catalog catalog, CallArrival arrival) throws IOException {
    MarkTable.Work<Boolean, RuntimeException> attempt =
        () -> {
          RunEntry run = catalog.runs().read("run");
          return catalog
              .change(run)
              .put(run.exists() ? run.record() : Records.run(arrival.nonce()))
              .commit();
        };
    var intent = CallIntent.upload("run", "night");
    assertThat(catalog.marks().guarded(arrival, intent, () -> attempt.run() || attempt.run()))
        .isTrue();
  }

  private static void delete(Catalog catalog, CallArrival arrival) throws IOException {
    catalog.marks().announce(arrival, CallIntent.deleteRun("run"));
    catalog.marks().guarded(arrival, CallIntent.deleteRun("run"), () -> catalog.deleteRun("run"));
  }

  private static void drain(Catalog catalog, CallArrival arrival, String node) throws IOException {
    catalog.marks().announce(arrival, CallIntent.drain());
    catalog
        .marks()
        .guarded(
            arrival,
            CallIntent.drain(),
            () -> {
              catalog.draining().update(_ -> Set.of(node));
              return null;
            });
  }
}
