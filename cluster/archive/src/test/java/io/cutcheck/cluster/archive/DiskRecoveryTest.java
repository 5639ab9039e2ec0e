package io.cutcheck.cluster.archive;

import static io.cutcheck.cluster.simulation.SimulatedCluster.playMany;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.common.Unavailable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A head that has gone back is noticed, and a rebuild finds the chain or says why it may not. */
@Isolated
class DiskRecoveryTest {
  private static final int HISTORIES = 10;
  private static final OptionalLong ANY = OptionalLong.empty();

  @Test
  void aHeadThatWentBackIsNoticedWithAHolderAwayAndItsBlocksAreRefused() {
    playMany(
        HISTORIES,
        cluster -> {
          var nodes = new DiskNodes(cluster, "a", "b", "c");
          var leader = new ScriptedLeader(nodes.archive("a")).write(3);
          ScriptedLeader stale = leader.fork(nodes.archive("c"));
          nodes.stop("c");
          leader.write(1);
          nodes.stop("a");
          stale.archive = nodes.start("c");

          assertThatThrownBy(() -> requireNothingAfter(stale)).isInstanceOf(Diverged.class);
          assertThatThrownBy(() -> stale.write(1)).isInstanceOf(Diverged.class);
        });
  }

  @Test
  void aCloneThatHasRunBesideAHolderDoesNotAnswerForIt() {
    playMany(
        3,
        cluster -> {
          var nodes = new DiskNodes(cluster, "a", "b", "c");
          var leader = new ScriptedLeader(nodes.archive("a")).write(3);
          nodes.settle();
          TestDisk original = nodes.disks.get("b");
          TestDisk clone = original.copy();
          Files.copy(original.folder().resolve("log/holder"), clone.folder().resolve("log/holder"));
          nodes.disks.put("d", clone);
          nodes.start("d");
          cluster.clock().sleep(Duration.ofSeconds(10));
          nodes.stop("c", "d");
          ScriptedLeader stale = leader.fork(null);
          leader.write(1);
          nodes.stop("a", "b");
          nodes.start("d");
          stale.archive = nodes.start("c");

          assertThat(stale.archive.survey(ANY).doubts())
              .singleElement()
              .asString()
              .contains("short");
          assertThatThrownBy(() -> requireNothingAfter(stale))
              .hasMessageContaining("[a, b] are away or blank");
        });
  }

  @Test
  void aBlankHolderCountsAsSilent() {
    playMany(
        HISTORIES,
        cluster -> {
          var nodes = new DiskNodes(cluster, "a", "b", "c");
          var leader = new ScriptedLeader(nodes.archive("a")).write(3).snapshot();
          ScriptedLeader stale = leader.fork(null);
          nodes.stop("c");
          leader.write(1);
          nodes.stop("a");
          nodes.start("c");
          stale.archive = nodes.startWith("b", TestDisk.blank());
          TestRows.load(stale.archive, stale.head);

          assertThatThrownBy(() -> requireNothingAfter(stale))
              .isInstanceOf(Unavailable.class)
              .hasMessageContaining("[a, b] are away or blank");
          assertThat(stale.archive.survey(ANY).doubts())
              .singleElement()
              .asString()
              .contains("short");
        });
  }

  @Test
  void aChainThatWouldGoOnWithOneOfTwoHoldersIsDoubted() {
    playMany(
        HISTORIES,
        cluster -> {
          var nodes = new DiskNodes(cluster, "a", "b");
          var leader = new ScriptedLeader(nodes.archive("a")).withCopies(2).write(3);
          assertThat(leader.archive.survey(ANY).doubts()).isEmpty();
          nodes.stop("b");
          cluster.clock().sleep(Duration.ofSeconds(30));

          assertThat(leader.archive.survey(ANY).doubts())
              .singleElement()
              .asString()
              .contains("one disk");
        });
  }

  @Test
  void aMemberThatKnowsBetterIsWaitedFor() {
    playMany(
        HISTORIES,
        cluster -> {
          var nodes = new DiskNodes(cluster, "a", "b", "c", "d", "e");
          var leader = new ScriptedLeader(nodes.archive("a")).write(3);
          ScriptedLeader stale = leader.fork(null);
          nodes.stop("b", "c");
          leader.write(3);
          nodes.stop("a", "d", "e");
          nodes.start("b");
          LogArchive archive = nodes.start("c");
          cluster
              .clients()
              .once(
                  "a late start",
                  () -> {
                    cluster.clock().sleep(Duration.ofSeconds(4));
                    nodes.start("d");
                  });

          assertThatThrownBy(
                  () ->
                      archive.requireNothingAfter(stale.head, List.of("d"), Duration.ofSeconds(6)))
              .isInstanceOf(Diverged.class);
        });
  }

  @Test
  void aRefusalThatComesLateStopsTheNextBlock() {
    playMany(
        HISTORIES,
        cluster -> {
          var nodes = new DiskNodes(cluster, "a", "b", "c");
          var leader = new ScriptedLeader(nodes.archive("a")).write(3);
          nodes.settle();
          ScriptedLeader stale = leader.fork(null);
          TestDisk oldA = nodes.disks.get("a").copy();
          TestDisk oldB = nodes.disks.get("b").copy();
          leader.write(10);
          nodes.settle();
          nodes.startWith("b", oldB);
          stale.archive = nodes.startWith("a", oldA);
          cluster.node("c").pause();
          stale.write(1);
          cluster.node("c").resume();
          nodes.settle();
          cluster.node("c").pause();

          assertThatThrownBy(() -> stale.write(1)).isInstanceOf(Diverged.class);
        });
  }

  @Test
  void anUnconfirmedBlockGivesWayToAConfirmedOne() {
    playMany(
        HISTORIES,
        cluster -> {
          var nodes = new DiskNodes(cluster, "a", "b", "c");
          var leader = new ScriptedLeader(nodes.archive("a")).write(3);
          nodes.stop("b", "c");
          assertThatThrownBy(() -> leader.write(1)).isInstanceOf(Unavailable.class);
          nodes.stop("a");
          nodes.start("c");
          ScriptedLeader next = leader.fork(nodes.start("b"));
          requireNothingAfter(next);
          next.write(2);

          LongestChain chain = nodes.start("a").survey(ANY);
          assertThat(chain.doubts()).isEmpty();
          assertThat(chain.last()).contains(next.head);
          nodes.heal(next);
          nodes.stop("b", "c");
          assertThat(TestRows.load(nodes.archive("a"), next.head)).isEqualTo(next.rows);
        });
  }

  @Test
  void aFoundingThatReachedNoHolderIsFinished() {
    playMany(
        1,
        cluster -> {
          var nodes = new DiskNodes(cluster, "a", "b", "c");
          LogArchive archive = nodes.archive("a");
          var rows = TestRows.writer(List.of(8L));
          Snapshot old = archive.store(BlockId.origin(5), 1, Optional.empty(), rows);
          assertThat(archive.isBlank(cluster.node("c").peers().all())).isTrue();
          LogBlock first = archive.found(5, Optional.of(old), 1, TestBlocks.payload(9));
          nodes.stop("a");

          nodes.archive("b").requireNothingAfter(first, List.of(), Duration.ZERO);
          nodes.archive("b").confirm(first);

          LogArchive other = nodes.archive("c");
          assertThat(other.isBlank(cluster.node("c").peers().all())).isFalse();
          assertThat(TestRows.load(other, other.survey(ANY))).containsExactly(8L, 9L);
          for (TestDisk disk : nodes.disks.values()) {
            Files.deleteIfExists(
                new SnapshotFolder(disk.folder().resolve("snapshots")).fileOf(old));
          }
          assertThat(other.survey(ANY).last()).isEmpty();
        });
  }

  @Test
  void aRebuildJoinsThePartsOfSeveralDisksAndFallsBackOnTheOlderSnapshot() {
    playMany(
        HISTORIES,
        cluster -> {
          var nodes = new DiskNodes(cluster, "a", "b", "c", "d", "e");
          var leader = new ScriptedLeader(nodes.archive("a")).write(3).snapshot().snapshot();
          nodes.stop("b", "c");
          cluster.network().cut("d", "a");
          cluster.network().cut("e", "a");
          leader.write(5);
          nodes.settle();
          nodes.startWith("a", TestDisk.blank());
          cluster.network().heal();
          for (TestDisk disk : nodes.disks.values()) {
            var shelf = new SnapshotFolder(disk.folder().resolve("snapshots"));
            if (shelf.has(leader.head.snapshots().getFirst())) {
              TestDisk.damage(shelf.fileOf(leader.head.snapshots().getFirst()), cluster.random());
            }
          }
          nodes.start("b");
          ScriptedLeader next = leader.fork(nodes.start("c"));

          LongestChain chain = next.archive.survey(ANY);

          assertThat(chain.doubts()).isEmpty();
          assertThat(chain.snapshot()).contains(leader.head.snapshots().getLast());
          next.confirm(next.restart(chain, 0));
          assertThat(TestRows.load(nodes.archive("a"), next.write(2).head))
              .startsWith(leader.rows.toArray(Long[]::new))
              .isEqualTo(next.rows);
        });
  }

  @Test
  void twoChainsAreDoubtedUntilForceHasJumpedPastBoth() {
    playMany(
        HISTORIES,
        cluster -> {
          var nodes = new DiskNodes(cluster, "a", "b", "c", "d", "e");
          var one = new ScriptedLeader(nodes.archive("a")).write(3);
          nodes.stop("b", "c");
          ScriptedLeader two = one.fork(null);
          one.write(3);
          nodes.stop("a", "d", "e");
          nodes.start("b");
          two.archive = nodes.start("c");
          two.write(6);
          for (String node : List.of("a", "d", "e")) {
            nodes.start(node);
          }

          LongestChain chain = two.archive.survey(ANY);

          assertThat(chain.last()).contains(two.head);
          assertThat(chain.doubts()).isNotEmpty().allMatch(doubt -> doubt.contains("two chains"));
          two.confirm(two.restart(chain, 1000));
          nodes.heal(two);
          assertThat(nodes.archive("d").survey(ANY).doubts()).isEmpty();
          assertThatThrownBy(() -> two.archive.replay(one.head.id(), two.head, _ -> {}))
              .isInstanceOf(MissingBlocks.class);
        });
  }

  @Test
  void blocksBeyondAGapAreDoubted() {
    playMany(
        1,
        cluster -> {
          var nodes = new DiskNodes(cluster, "a");
          var leader = new ScriptedLeader(nodes.archive("a")).withCopies(1).write(3);
          LogBlock beforeGap = leader.head;
          for (int segment = 0; segment < 2; segment++) {
            leader.archive = nodes.start("a");
            leader.write(3);
          }
          Path middle = nodes.disks.get("a").files().get(1);
          Files.delete(middle);

          LongestChain chain = nodes.start("a").survey(ANY);

          assertThat(chain.last()).contains(beforeGap);
          assertThat(chain.highest()).isEqualTo(9);
          assertThat(chain.doubts()).singleElement().asString().contains("beyond a gap");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"flipped", "cut", "zeroed"})
  void aLogThatEndsInDamageCannotTellWhatFollowsButStopsNoStartFromItsHead(String how) {
    playMany(
        1,
        cluster -> {
          var nodes = new DiskNodes(cluster, "a");
          var leader = new ScriptedLeader(nodes.archive("a")).write(3);
          ScriptedLeader stale = leader.fork(null);
          Path file = nodes.disks.get("a").files().getFirst();
          int end = (int) Files.size(file);
          leader.write(1);
          byte[] bytes = Files.readAllBytes(file);
          switch (how) {
            case "flipped" -> bytes[bytes.length - 40] ^= 1;
            case "cut" -> bytes = Arrays.copyOf(bytes, bytes.length - 1);
            default -> Arrays.fill(bytes, end, bytes.length, (byte) 0);
          }
          Files.write(file, bytes);
          stale.archive = leader.archive = nodes.start("a");

          assertThat(leader.archive.survey(ANY).doubts())
              .singleElement()
              .asString()
              .contains("damage");
          assertThatThrownBy(() -> requireNothingAfter(stale)).isInstanceOf(Unavailable.class);
          requireNothingAfter(leader);
          leader.archive.confirm(leader.head);
          assertThat(nodes.start("a").survey(ANY).doubts()).isEmpty();
        });
  }

  @Test
  void withoutBlocksASnapshotIsWhatIsLeft() {
    playMany(
        1,
        cluster -> {
          var nodes = new DiskNodes(cluster, "a");
          var leader =
              new ScriptedLeader(nodes.archive("a")).withCopies(1).write(3).snapshot().snapshot();
          Files.delete(nodes.disks.get("a").files().getFirst());

          LongestChain chain = nodes.start("a").survey(ANY);

          assertThat(chain.snapshot()).contains(leader.head.snapshots().getFirst());
          assertThat(chain.last()).isEmpty();
          assertThat(chain.doubts()).isNotEmpty();
        });
  }

  @Test
  void anotherClustersDiskStopsNothingAndIsDoubtedOnlyIfTheClusterIsUnknown() {
    playMany(
        1,
        cluster -> {
          var nodes = new DiskNodes(cluster, "c");
          var foreign = new ScriptedLeader(nodes.archive("c"));
          foreign.confirm(foreign.archive.found(1, Optional.empty(), 1, TestBlocks.payload(0)));
          foreign.write(20);
          nodes.start("b");
          var leader = new ScriptedLeader(nodes.start("a")).write(3);
          nodes.heal(leader);
          requireNothingAfter(leader);

          assertThat(leader.archive.survey(ANY).doubts()).anyMatch(d -> d.contains("another"));
          LongestChain own = leader.archive.survey(OptionalLong.of(TestBlocks.CLUSTER));
          assertThat(own.doubts()).isEmpty();
          assertThat(own.last()).contains(leader.head);
        });
  }

  @Test
  void aPositionOutlastsARestartAndADamagedOneIsNone() {
    playMany(
        1,
        cluster -> {
          Path file = TestDisk.blank().folder().resolve("heard");
          LogPositionFile heard = LogPositionFile.open(file, cluster.start("a", "").tasks());
          heard.hear(new LogPosition(1, 9, 77));
          heard.hear(new LogPosition(1, 8, 66));
          cluster.clock().sleep(Duration.ofMillis(5001));

          var tasks = cluster.start("a", "").tasks();
          assertThat(LogPositionFile.open(file, tasks).newest())
              .contains(new LogPosition(1, 9, 77));
          for (byte[] damaged : EncodingsTest.everyDamage(Files.readAllBytes(file))) {
            assertThat(LogPositionFile.open(Files.write(file, damaged), tasks).newest()).isEmpty();
          }
        });
  }

  private static void requireNothingAfter(ScriptedLeader leader) throws Exception {
    leader.archive.requireNothingAfter(leader.head, List.of(), Duration.ZERO);
  }
}
