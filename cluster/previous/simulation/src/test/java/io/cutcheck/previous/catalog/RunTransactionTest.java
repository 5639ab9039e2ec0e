package io.cutcheck.previous.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.simulation.VersionedTree;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two nodes write to one catalog. */
class RunTransactionTest {
  private static final CheckId CHECK = new CheckId("run", "suite");

  private Catalog one;
  private Catalog other;

  @BeforeEach
  void open() throws Unavailable {
    var tree = new VersionedTree();
    one = LaggingSession.open(tree);
    other = LaggingSession.open(tree);
  }

  @Test
  void aRunItsJobAndItsPlaceInTheBatchShowTogetherAfterTheBarrier() throws Unavailable {
    Records.upload(one, CHECK, 1);
    assertThat(other.runs().read("run").exists()).isFalse();

    other.catchUp();

    assertThat(other.runs().read("run").record()).isEqualTo(Records.run(1));
    assertThat(other.batches().runs("night")).containsExactly("run");
    assertThat(other.queues().of("n1")).extracting(QueueTable.Queued::id).containsExactly(CHECK);
  }

  @Test
  void ofTwoUploadsUnderOneNameTheSecondChangesNothing() throws Unavailable {
    RunEntry absent = other.runs().read("run");
    Records.upload(one, CHECK, 1);

    RunTransaction second =
        other.change(absent).put(Records.run(2)).add(new CheckId("run", "more"), Records.job("n2"));

    assertThat(second.commit()).isFalse();
    assertThat(other.runs().read("run").record().nonce()).isOne();
    assertThat(other.queues().of("n2")).isEmpty();
  }

  @Test
  void aWriterThatReadBeforeTheFenceWasRaisedFails() throws Unavailable {
    RunEntry before = one.runs().read("run");
    other.runs().raiseFence("run");

    assertThat(one.change(before).put(Records.run(1)).commit()).isFalse();
    assertThat(one.change(one.runs().read("run")).put(Records.run(1)).commit()).isTrue();
  }

  @Test
  void anUploadThatChoseItsReplicasBeforeADrainCannotCommitAfterIt() throws Unavailable {
    RunEntry before = one.runs().read("run");
    other.draining().update(_ -> Set.of("n1"));

    assertThat(one.change(before).put(Records.run(1)).commit()).isFalse();
  }

  @Test
  void aJobIsInExactlyOneQueueUntilItsVerdictsAreFinal() throws Unavailable {
    Records.upload(one, CHECK, 1);

    assertThat(Records.update(one, CHECK, Records.job("n2"))).isTrue();
    assertThat(one.queues().lengths(List.of("n1", "n2"))).containsExactly(0, 1);
    assertThat(Records.update(one, CHECK, Records.report("n"))).isTrue();
    assertThat(one.queues().lengths(List.of("n1", "n2"))).containsExactly(0, 0);
  }

  @Test
  void theFirstFinalVerdictsStand() throws Unavailable {
    Records.upload(one, CHECK, 1);
    other.catchUp();
    assertThat(Records.update(one, CHECK, Records.report("n"))).isTrue();

    assertThat(Records.update(other, CHECK, Records.report("h"))).as("by a stale read").isFalse();
    assertThatThrownBy(() -> Records.update(other, CHECK, Records.report("h")))
        .hasMessageContaining("are final");
    assertThat(other.checks().read(CHECK).orElseThrow().record().statuses()).isEqualTo("n");
  }

  @Test
  void replicasDoNotChangeOverAReportThatTheNewOnesWereNotGiven() throws Unavailable {
    Records.upload(one, CHECK, 1);
    other.catchUp();
    RunEntry run = other.runs().read("run");
    var given = Set.copyOf(other.runs().files(run));
    Records.update(one, CHECK, Records.report("n"));

    assertThat(other.runs().move(run, List.of("n2"), given)).isFalse();
    assertThat(other.runs().move(run, List.of("n2"), Set.copyOf(other.runs().files(run)))).isTrue();
  }

  @Test
  void aDeletionLeavesOnlyATombstoneAndFailsWritersOfTheDeletedRun() throws Unavailable {
    Records.upload(one, CHECK, 1);
    RunEntry deleted = one.runs().read("run");

    assertThat(other.deleteRun("run")).isPresent();
    assertThat(other.queues().of("n1")).isEmpty();
    assertThat(other.batches().runs("night")).isEmpty();
    assertThat(other.tombstones().nonces("run")).containsExactly(1L);

    Records.upload(other, CHECK, 2);
    assertThat(one.change(deleted).add(new CheckId("run", "late"), Records.job("n1")).commit())
        .isFalse();
  }

  @Test
  void allNodesMustNameTheSameStore() throws Unavailable {
    one.requireStore("s3://runs/prod");
    other.requireStore("s3://runs/prod");

    assertThatThrownBy(() -> other.requireStore(Catalog.DISKS)).isInstanceOf(WrongStore.class);
  }
}
