package io.cutcheck.cluster.archive;

import static io.cutcheck.cluster.simulation.SimulatedCluster.playMany;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Membership;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who holds the archive, when a block is confirmed, and how copies are made good. */
@Isolated
class HoldersTest {
  private static final int HISTORIES = 10;

  @Test
  void aBlockNeedsTwoNodesAndIsConfirmedOnceOneReturns() {
    playMany(
        HISTORIES,
        cluster -> {
          var nodes = new DiskNodes(cluster, "a", "b", "c");
          var leader = new ScriptedLeader(nodes.archive("a")).write(2);
          nodes.stop("b");
          leader.write(2);
          assertThat(leader.head.home().holders()).containsExactly("a", "b", "c");
          assertThat(leader.archive.isUnderReplicated(leader.head)).isTrue();
          nodes.stop("c");
          LogBlock block = leader.propose();

          assertThatThrownBy(() -> leader.confirm(block)).isInstanceOf(Unavailable.class);
          nodes.start("b");
          leader.confirm(block);
        });
  }

  @Test
  void twoNodesOfOneMachineAreNotEnoughWhileAnotherMachineIsAMember() {
    playMany(
        HISTORIES,
        cluster -> {
          var nodes = new DiskNodes(cluster, "a1", "a2", "a3", "b");
          var leader = new ScriptedLeader(nodes.archive("a1")).write(2);
          assertThat(leader.head.home().holders()).containsExactly("a1", "a2", "b");
          cluster.network().cut("a1", "b");
          LogBlock block = leader.propose();

          assertThatThrownBy(() -> leader.confirm(block)).isInstanceOf(Unavailable.class);
          nodes.stop("b");
          leader.confirm(block);
        });
  }

  @Test
  void oneNodeGrowsToThreeAndWithOneCopyShrinksAgain() {
    playMany(
        HISTORIES,
        cluster -> {
          var nodes = new DiskNodes(cluster, "a");
          var leader =
              new ScriptedLeader(nodes.archive("a")).withCopies(1).write(3).snapshot().snapshot();
          assertThat(leader.archive.isUnderReplicated(leader.head)).isFalse();
          nodes.start("b");
          nodes.start("c");
          assertThat(leader.propose().home().holders()).containsExactly("a");
          nodes.heal(leader);
          assertThat(leader.head.home().holders()).containsExactly("a", "b", "c");

          nodes.stop("a", "b");
          leader.archive = nodes.archive("c");
          assertThat(TestRows.load(leader.archive, leader.head)).isEqualTo(leader.rows);
          leader.write(1).snapshot();
          assertThat(leader.head.home().holders()).containsExactly("c");
          nodes.start("c").requireNothingAfter(leader.head, List.of(), Duration.ZERO);
        });
  }

  @Test
  void holdersLieInSeveralZonesAndOneZoneConfirmsNothing() {
    playMany(
        HISTORIES,
        cluster -> {
          var nodes = new DiskNodes(cluster);
          nodes.zones.putAll(Map.of("a", "east", "b", "east", "c", "east", "d", "west"));
          for (String node : List.of("a", "b", "c")) {
            nodes.start(node);
          }
          var leader = new ScriptedLeader(nodes.archive("a")).write(2);
          nodes.start("d");
          assertThat(leader.archive.isUnderReplicated(leader.head)).isTrue();

          nodes.heal(leader);
          assertThat(leader.head.home().holders()).containsExactly("a", "b", "d");

          cluster.network().cut("a", "d");
          assertThatThrownBy(() -> leader.write(1)).isInstanceOf(Unavailable.class);
        });
  }

  @Test
  void sparesStepInAfterHalfASecondAndTheNextBlockListsThem() {
    playMany(
        HISTORIES,
        cluster -> {
          var nodes = new DiskNodes(cluster, "a", "b", "c", "d", "e");
          var leader = new ScriptedLeader(nodes.archive("a")).write(3);
          nodes.settle();
          cluster.node("b").pause();
          cluster.node("c").pause();
          long start = cluster.clock().nanoTime();

          leader.write(1);

          assertThat(cluster.clock().since(start).toMillis()).isBetween(500L, 600L);
          nodes.settle();
          assertThat(leader.write(1).head.home().holders()).containsExactly("a", "d", "e");
          nodes.heal(leader);
          nodes.stop("a", "b", "c", "d");
          assertThat(TestRows.load(nodes.archive("e"), leader.head)).isEqualTo(leader.rows);
        });
  }

  @Test
  void aDrainedHolderIsReplacedAndThenTrimmed() {
    playMany(
        HISTORIES,
        cluster -> {
          var nodes = new DiskNodes(cluster, "a", "b", "c", "d");
          var leader = new ScriptedLeader(nodes.archive("a")).write(3).snapshot();
          cluster.node("a").peers().setDraining(Set.of("b"));
          assertThat(leader.archive.isUnderReplicated(leader.head)).isTrue();

          nodes.heal(leader);

          assertThat(leader.head.home().holders()).containsExactly("a", "c", "d");
          assertThat(nodes.archive("d").isCatchingUp()).isFalse();
          leader.snapshot().snapshot();
          assertThat(nodes.disks.get("b").files()).hasSize(1);
        });
  }

  @Test
  void blocksGoOnlyOnceTwoLaterSnapshotsAreNamed() {
    playMany(
        1,
        cluster -> {
          var nodes = new DiskNodes(cluster, "a");
          var leader = new ScriptedLeader(nodes.archive("a")).withCopies(1).write(3);
          for (int round = 0; round < 4; round++) {
            // A restart begins a new segment.
            leader.archive = nodes.start("a");
            leader.snapshot().write(2);
          }

          assertThat(nodes.disks.get("a").files()).as("two segments, two snapshots").hasSize(4);
          Optional<Snapshot> older = Optional.of(leader.head.snapshots().getLast());
          assertThat(TestRows.load(leader.archive, older, leader.head)).isEqualTo(leader.rows);
        });
  }

  /** With a prefix, all nodes share a machine. */
  @ParameterizedTest
  @ValueSource(strings = {"", "m"})
  void aZoneWhoseDisksAreFullHoldsNothingUp(String prefix) {
    playMany(
        2,
        cluster -> {
          var nodes = new DiskNodes(cluster);
          nodes.zones.putAll(
              Map.of(
                  prefix + "a",
                  "east",
                  prefix + "b",
                  "east",
                  prefix + "c",
                  "east",
                  prefix + "d",
                  "west"));
          for (String node : nodes.zones.keySet()) {
            nodes.start(node);
          }
          var leader = new ScriptedLeader(nodes.archive(prefix + "a")).write(2);
          nodes.settle();
          nodes.disks.get(prefix + "d").fill();

          leader.write(10).snapshot();
          assertThat(leader.archive.isUnderReplicated(leader.head)).isTrue();

          nodes.disks.get(prefix + "d").free();
          nodes.heal(leader);
          assertThat(leader.head.home().holders()).contains(prefix + "d");
        });
  }

  /** Each node is given as its zone and then its machine, such as {@code 1a}. */
  private static DiskNodes inZones(SimulatedCluster cluster, String... places) throws Exception {
    var nodes = new DiskNodes(cluster);
    for (String place : places) {
      nodes.zones.put(place.substring(1), place.substring(0, 1));
      nodes.start(place.substring(1));
    }
    return nodes;
  }

  @Test
  void aZonesOnlyNodeIsWaitedForIfItIsMerelyBusy() {
    playMany(
        2,
        cluster -> {
          DiskNodes nodes = inZones(cluster, "1a", "1b", "1c", "2d");
          var leader = new ScriptedLeader(nodes.archive("a")).write(2);
          nodes.settle();
          nodes.busy.add("d");
          LogBlock block = leader.propose();

          assertThatThrownBy(() -> leader.confirm(block)).isInstanceOf(Unavailable.class);

          nodes.busy.clear();
          leader.confirm(block);
        });
  }

  @Test
  void aFullHolderThatIsAloneInItsZoneIsReplacedUntilItHasRoom() {
    playMany(
        2,
        cluster -> {
          DiskNodes nodes = inZones(cluster, "1a", "1b", "2c", "3d");
          var leader = new ScriptedLeader(nodes.archive("a")).write(2);
          nodes.heal(leader);
          nodes.disks.get("d").fill();

          for (int tick = 0; tick < 20; tick++) {
            leader.write(1);
            cluster.clock().sleep(Duration.ofSeconds(5));
            if (tick > 2) {
              assertThat(leader.head.home().holders()).containsExactly("a", "b", "c");
              assertThat(leader.archive.isUnderReplicated(leader.head)).isTrue();
            }
          }

          nodes.disks.get("d").free();
          nodes.heal(leader);
          assertThat(leader.head.home().holders()).containsExactly("a", "c", "d");
        });
  }

  @Test
  void fullDisksRefuseAndHarmNothing() {
    playMany(
        2,
        cluster -> {
          var nodes = new DiskNodes(cluster, "a", "b", "c");
          var leader = new ScriptedLeader(nodes.archive("a")).write(3);
          nodes.settle();
          nodes.disks.get("b").fill();
          nodes.disks.get("c").fill();
          LogBlock block = leader.archive.next(leader.head, Optional.empty(), 1, new byte[999]);

          assertThatThrownBy(() -> leader.confirm(block))
              .isInstanceOf(Unavailable.class)
              .hasMessageContaining("out of disk space");
          assertThatThrownBy(leader::snapshot).isInstanceOf(Unavailable.class);
          assertThat(nodes.disks.get("a").files()).hasSize(1);
          nodes.disks.get("b").free();
          leader.confirm(block);
          assertThat(TestRows.load(nodes.start("c"), leader.head)).isEqualTo(leader.rows);
        });
  }

  @Test
  void everyFileIsFetchedAgainAfterDamage() {
    playMany(
        HISTORIES,
        cluster -> {
          var nodes = new DiskNodes(cluster, "a", "b", "c");
          var leader = new ScriptedLeader(nodes.archive("a")).write(5).snapshot().write(5);
          nodes.start("b");
          nodes.heal(leader.snapshot().write(5));
          for (Path file : nodes.disks.get("b").files()) {
            TestDisk.damage(file, cluster.random());
          }

          if (cluster.random().nextBoolean()) {
            nodes.start("b");
          } else {
            cluster.clock().sleep(Duration.ofMinutes(61));
          }
          nodes.heal(leader);

          nodes.stop("a", "c");
          LogArchive alone = nodes.start("b");
          for (Snapshot snapshot : leader.head.snapshots()) {
            assertThat(TestRows.load(alone, Optional.of(snapshot), leader.head))
                .isEqualTo(leader.rows);
          }
        });
  }

  @Test
  void aHoleThatNoNodeCanFillAsksForSnapshotsUntilItIsBehindThem() {
    playMany(
        HISTORIES,
        cluster -> {
          var nodes = new DiskNodes(cluster, "a");
          var leader =
              new ScriptedLeader(nodes.archive("a")).withCopies(1).write(3).snapshot().write(3);
          Files.delete(nodes.disks.get("a").files().getFirst());
          leader.archive = nodes.start("a");
          int snapshots = 0;

          for (int tick = 0; tick < 40; tick++) {
            cluster.clock().sleep(Duration.ofSeconds(5));
            if (leader.write(1).archive.wantsSnapshot(leader.head)) {
              assertThat(leader.archive.isCatchingUp()).isTrue();
              leader.snapshot();
              snapshots++;
            }
          }

          assertThat(snapshots).isEqualTo(2);
          assertThat(leader.archive.isUnderReplicated(leader.head)).isFalse();
          assertThat(TestRows.load(leader.archive, leader.head)).isEqualTo(leader.rows);
        });
  }

  @Test
  void aHolderThatCanFetchNothingIsReplacedAndCausesNoSnapshots() {
    playMany(
        HISTORIES,
        cluster -> {
          var nodes = new DiskNodes(cluster, "a", "b", "c", "d");
          var leader = new ScriptedLeader(nodes.archive("a")).write(3);
          nodes.settle();
          nodes.startWith("c", TestDisk.blank());
          Stream.of("a", "b", "d").forEach(other -> cluster.network().cut("c", other));

          for (int tick = 0; tick < 20; tick++) {
            cluster.clock().sleep(Duration.ofSeconds(5));
            assertThat(leader.write(1).archive.wantsSnapshot(leader.head)).isFalse();
          }

          assertThat(leader.head.home().holders()).containsExactly("a", "b", "d");
          assertThat(leader.archive.isUnderReplicated(leader.head)).isFalse();
        });
  }

  @Test
  void blocksOfTheLargestSizeReachAHolderThatFellBehind() {
    playMany(
        2,
        cluster -> {
          var nodes = new DiskNodes(cluster, "a", "b", "c");
          var leader = new ScriptedLeader(nodes.archive("a")).write(1);
          cluster.node("c").pause();
          for (int i = 0; i < 12; i++) {
            var payload = new byte[LogBlock.MOST_PAYLOAD_BYTES];
            leader.confirm(leader.archive.next(leader.head, Optional.empty(), 1, payload));
          }
          cluster.node("c").resume();
          nodes.heal(leader);

          nodes.stop("a", "b");
          assertThat(TestRows.load(nodes.archive("c"), leader.head)).isEqualTo(leader.rows);
        });
  }

  @Test
  void nodesThatAreNoKeepersComeFirstButMachinesMatterMore() {
    assertThat(wantedAmong("keeper-a", "keeper-b", "keeper-c", "other-d", "other-e"))
        .containsExactly("other-d", "other-e", "keeper-a");
    assertThat(wantedAmong("keeper-a", "keeper-b", "one-c", "two-c", "three-c"))
        .containsExactly("one-c", "keeper-a", "keeper-b");
  }

  /** The last letter of a name is the machine. */
  private static List<String> wantedAmong(String... names) {
    List<Member> members =
        Stream.of(names)
            .map(
                name -> {
                  URI url = URI.create("http://" + name.charAt(name.length() - 1));
                  return new Member(name, 1, url, "", name.startsWith("keeper"));
                })
            .toList();
    try (var tasks = new BackgroundTasks()) {
      var peers = new Peers(new FixedMembership(members.getFirst(), members), null, tasks);
      var choice = new HolderChoice(new HolderDirectory(peers, tasks, null));
      return choice.wanted(List.of()).stream().map(Member::id).toList();
    }
  }

  private record FixedMembership(Member self, List<Member> list) implements Membership {
    @Override
    public boolean leadsEnsemble() {
      return false;
    }

    @Override
    public void onChange(Runnable listener) {}
  }
}
