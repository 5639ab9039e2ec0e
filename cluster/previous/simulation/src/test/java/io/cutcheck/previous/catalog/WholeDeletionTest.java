package io.cutcheck.previous.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.simulation.VersionedTree;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A run has more checks than one transaction deletes. It goes whole, or stays whole. */
class WholeDeletionTest {
  private static final int CHECKS = 2100;

  private InterruptedNode deleter;
  private Catalog other;
  private RunEntry run;

  @BeforeEach
  void open() throws Unavailable {
    var tree = new VersionedTree();
    deleter = new InterruptedNode(tree);
    other = LaggingSession.open(tree);
    Records.upload(other, new CheckId("run", "suite"), 1);
    RunTransaction change = other.change(other.runs().read("run"));
    for (int i = 1; i < CHECKS; i++) {
      change.add(CheckId.adHoc("run", "q" + i), Records.report("n"));
    }
    assertThat(change.commit()).isTrue();
    deleter.catalog().catchUp();
    run = deleter.catalog().runs().read("run");
  }

  @Test
  void aRunThatIsPinnedMeanwhileKeepsEveryVerdictOrIsGoneAlready() throws IOException {
    for (int commits = 0; commits < 4; commits++) {
      open();
      deleter.after(commits, this::pinIfThere);
      boolean deleted = deleter.catalog().runs().delete(run);

      other.catchUp();
      assertThat(other.checks().count("run")).isEqualTo(deleted ? 0 : CHECKS);
      assertThat(deleted).isEqualTo(commits > 0);
    }
  }

  @Test
  void anotherNodeFinishesTheDeletionOfOneThatHasDied() throws IOException {
    dieInMidDeletion();
    assertThat(other.runs().read("run").exists()).isFalse();
    assertThat(other.runs().names()).isEmpty();
    assertThat(other.runs().count()).isZero();
    assertThat(other.batches().runs("night")).isEmpty();
    assertThat(other.tombstones().nonces("run")).containsExactly(1L);

    other.runs().clearDoomed();
    assertThat(other.znodes().read(CatalogPaths.run("run"))).isEmpty();
    assertThat(other.znodes().children(CatalogPaths.DOOMED)).isEmpty();
    assertThat(other.queues().of("n1")).isEmpty();
  }

  @Test
  void aNewRunOfTheNameInheritsNothingAndIsSparedByTheNodeThatWasPaused() throws IOException {
    deleter.after(
        2,
        () -> {
          other.catchUp();
          other.change(other.runs().read("run")).put(Records.run(2)).commit();
          Records.upload(other, new CheckId("run", "suite"), 2);
        });
    assertThat(deleter.catalog().runs().delete(run)).isTrue();

    other.catchUp();
    assertThat(other.runs().read("run").record().nonce()).isEqualTo(2);
    assertThat(other.checks().count("run")).isOne();
    assertThat(other.runs().isStill(run)).isFalse();
  }

  @Test
  void aHalfClearedRunThatAnOlderNodeAcknowledgesAgainDoesNotCountAsDeleted() throws IOException {
    dieInMidDeletion();
    String path = CatalogPaths.run("run");
    ObjectNode record = other.znodes().read(path).orElseThrow().as(ObjectNode.class);
    other.znodes().commit(other.znodes().set(path, record.put("clock", 0).without("acks"), -1));
    other.catchUp();
    other.runs().clearDoomed();

    assertThat(other.tombstones().contains(other.archive().manifest("run").orElseThrow()))
        .isFalse();
  }

  private void dieInMidDeletion() throws Unavailable {
    deleter.after(
        2,
        () -> {
          throw new IOException("killed");
        });
    assertThatThrownBy(() -> deleter.catalog().runs().delete(run)).hasMessageContaining("killed");
    other.catchUp();
  }

  private void pinIfThere() throws Unavailable {
    other.catchUp();
    RunEntry found = other.runs().read("run");
    if (found.exists()) {
      RunRecord pinned = found.record().with(RunAnnotations.NONE.withPinned(true));
      assertThat(other.change(found).put(pinned).commit()).isTrue();
    }
  }
}
