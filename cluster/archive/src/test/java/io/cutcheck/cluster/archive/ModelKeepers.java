package io.cutcheck.cluster.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Leaders that call the archive as keepers do, around a head that stands for ZooKeeper's. A deposed
 * leader goes on until its next compare-and-set. Each answer is held against one plain list.
 */
final class ModelKeepers {
  private static final int BLOCKS_BETWEEN_SNAPSHOTS = 8;

  /** Mistakes that the histories must find. */
  enum Bug {
    NONE,
    DOES_NOT_ASK_WHAT_FOLLOWS,
    ANSWERS_BEFORE_THE_ARCHIVE,
    IGNORES_A_LATER_GENERATION,
    /** On disks a refusal stops a leader that has not asked, so this one ignores those too. */
    HEEDS_NO_HOLDER
  }

  private final SimulatedCluster cluster;
  private final Bug bug;
  private final List<Long> answered = new ArrayList<>();
  private final List<LogBlock> heads = new ArrayList<>();
  private LogBlock head;
  private long term;
  private long values;
  private boolean cold;
  private boolean mayHaveGoneBack;
  private boolean stopped;
  private IOException lastFailure;

  ModelKeepers(SimulatedCluster cluster, Bug bug, LogArchive founder)
      throws IOException, InterruptedException {
    this.cluster = cluster;
    this.bug = bug;
    choose(founder.found(TestBlocks.CLUSTER, Optional.empty(), 1, TestBlocks.payload(values++)));
    founder.confirm(head);
  }

  int answered() {
    return answered.size();
  }

  LogBlock head() {
    return head;
  }

  boolean isStopped() {
    return stopped;
  }

  /** All keepers' disks go back by a few blocks. */
  void rollBack() {
    int back = cluster.random().nextInt(Math.min(heads.size(), 2 * BLOCKS_BETWEEN_SNAPSHOTS));
    heads.subList(heads.size() - back, heads.size()).clear();
    head = heads.getLast();
    term++;
    cold = true;
    mayHaveGoneBack = true;
  }

  void loseHead() {
    term++;
    stopped = true;
  }

  /** Takes the lead from whoever has it, and writes until it is deposed or the cluster stops. */
  void lead(LogArchive archive) throws InterruptedException {
    long own = ++term;
    while (own == term && !stopped) {
      try {
        serve(archive, own);
      } catch (Diverged e) {
        if (own == term) {
          assertThat(mayHaveGoneBack).as("a needless stop: " + e).isTrue();
          stopped = true;
        }
      } catch (IOException e) {
        lastFailure = e;
        cluster.clock().sleep(Duration.ofMillis(200));
      }
    }
  }

  private void serve(LogArchive archive, long own) throws IOException, InterruptedException {
    LogBlock block = head;
    if (cold && bug != Bug.DOES_NOT_ASK_WHAT_FOLLOWS && bug != Bug.HEEDS_NO_HOLDER) {
      archive.requireNothingAfter(block, List.of(), Duration.ZERO);
    }
    List<Long> rows = TestRows.load(archive, block);
    Optional<Snapshot> stored = Optional.empty();
    while (true) {
      if (bug == Bug.ANSWERS_BEFORE_THE_ARCHIVE) {
        answer(rows, own);
      }
      confirm(archive, block);
      answer(rows, own);
      cluster.clock().sleep(Duration.ofMillis(cluster.random().nextInt(400)));
      if (cluster.random().nextInt(BLOCKS_BETWEEN_SNAPSHOTS) == 0) {
        archive.trim(block);
        var home = Optional.of(block.home());
        stored = Optional.of(archive.store(block.id(), 1, home, TestRows.writer(rows)));
      }
      if (own != term) {
        return;
      }
      cold = false;
      block = archive.next(block, stored, 1, TestBlocks.payload(values++));
      rows.add(TestRows.valueOf(block));
      choose(block);
    }
  }

  private void confirm(LogArchive archive, LogBlock block)
      throws IOException, InterruptedException {
    try {
      archive.confirm(block);
    } catch (Diverged e) {
      boolean ended = e.getMessage().contains("has ended");
      if (bug != Bug.HEEDS_NO_HOLDER && !(bug == Bug.IGNORES_A_LATER_GENERATION && ended)) {
        throw e;
      }
    }
  }

  /** A deposed leader may answer its own write late, but only the present one answers reads. */
  private void answer(List<Long> rows, long own) {
    int both = Math.min(rows.size(), answered.size());
    assertThat(rows.subList(0, both)).as("one history").isEqualTo(answered.subList(0, both));
    assertThat(own != term || rows.size() >= answered.size()).as("no read goes back").isTrue();
    answered.addAll(rows.subList(both, rows.size()));
  }

  /** No fault here takes all copies of a block, so even a doubted chain must have every answer. */
  void rebuild(LogArchive archive) throws IOException, InterruptedException {
    term++;
    LongestChain chain = archive.survey(OptionalLong.empty());
    if (!chain.doubts().isEmpty() && chain.doubts().stream().anyMatch(d -> !d.contains("two"))) {
      throw new Unavailable("the rebuild waits: " + chain.doubts());
    }
    List<Long> rows = TestRows.load(archive, chain);
    BlockId end = chain.last().orElseThrow().id();
    BlockId at = chain.doubts().isEmpty() ? end : end.jumpTo(chain.highest() + 1000);
    Snapshot base = archive.store(at, 1, Optional.empty(), TestRows.writer(rows));
    LogBlock first = archive.restart(chain, base, 1, TestBlocks.payload(values++));
    answer(rows, term);
    heads.clear();
    choose(first);
    stopped = false;
    cold = false;
  }

  @Override
  public String toString() {
    return "%s on %s, stopped: %s, after %s".formatted(head, head.home(), stopped, lastFailure);
  }

  private void choose(LogBlock block) {
    head = block;
    heads.add(block);
  }
}
