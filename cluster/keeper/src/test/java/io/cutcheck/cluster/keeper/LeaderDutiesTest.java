package io.cutcheck.cluster.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.Tick;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.SimulatedLog.Home;
import io.cutcheck.cluster.simulation.MemoryBucket;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the leader logs by itself, and whom it admits. */
@Isolated
class LeaderDutiesTest {
  private static final Ledger.GetState STATE = new Ledger.GetState();

  private static SimulatedLog founded(SimulatedCluster cluster, int nodes, Home home)
      throws Exception {
    var log = new SimulatedLog(cluster, nodes, home, Set.of());
    log.found();
    log.execute("n0", new Ledger.Append("first", 0));
    log.awaitWhole();
    return log;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void theClockKeepsTime(int nodes) {
    SimulatedCluster.playMany(
        2,
        cluster -> {
          SimulatedLog log = founded(cluster, nodes, Home.DISKS);
          long before = log.read("n0", STATE).clock();
          cluster.clock().sleep(Duration.ofSeconds(100));
          assertThat(log.read("n0", STATE).clock() - before).isBetween(94_000L, 106_000L);
        });
  }

  /** A monotonic clock that can be made to leap. */
  private record LeapingClock(Clock real, AtomicLong aheadNanos) implements Clock {
    @Override
    public long nanoTime() {
      return real.nanoTime() + aheadNanos.get();
    }

    @Override
    public Instant now() {
      return real.now();
    }

    @Override
    public void sleep(Duration time) throws InterruptedException {
      real.sleep(time);
    }

    @Override
    public <T> T await(Duration limit, TimedWait<T> wait) throws InterruptedException {
      return real.await(limit, wait);
    }
  }

  @Test
  void oneKeepersClockThatLeapsAgesNothing() {
    SimulatedCluster.playMany(
        2,
        cluster -> {
          var log = new SimulatedLog(cluster, 3, Home.DISKS, Set.of());
          var ahead = new TreeMap<String, AtomicLong>();
          log.tasksOf =
              node -> {
                var clock =
                    new LeapingClock(
                        cluster.clock(), ahead.computeIfAbsent(node.id(), _ -> new AtomicLong()));
                return new BackgroundTasks(clock, node.threads(), cluster.random());
              };
          log.found();
          log.execute("n0", new Ledger.Append("first", 0));
          for (AtomicLong clock : ahead.values()) {
            cluster.clock().sleep(Duration.ofSeconds(20));
            clock.set(Duration.ofDays(30).toNanos());
          }
          cluster.clock().sleep(Duration.ofSeconds(20));
          assertThat(log.read("n0", STATE).clock()).isBetween(60_000L, 81_000L);
        });
  }

  @Test
  void membersAreLoggedAsTheyLeaveAndJoin() {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          SimulatedLog log = founded(cluster, 5, Home.DISKS);
          assertThat(log.read("n0", STATE).members()).isEqualTo(log.nodes);
          log.kill("n4");
          cluster.clock().sleep(SimulatedNode.SESSION_TIMEOUT.plusSeconds(1));
          assertThat(log.read("n0", STATE).members()).containsExactly("n0", "n1", "n2", "n3");
          log.start("n4");
          cluster.clock().sleep(Duration.ofSeconds(1));
          assertThat(log.read("n0", STATE).members()).isEqualTo(log.nodes);
        });
  }

  @Test
  void theLevelRisesOnceAllMembersReadItAndThenAnOlderNodeIsRefused() {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          SimulatedLog log = founded(cluster, 4, Home.DISKS);
          for (String node : log.nodes) {
            assertThat(log.read("n0", STATE).level()).isEqualTo(3);
            restartAt(log, node, 4);
            log.awaitWhole();
          }
          assertThat(log.read("n0", STATE).level()).isEqualTo(4);
          for (String node : List.of("n3", "n2")) {
            restartAt(log, node, 3);
            cluster.clock().sleep(Duration.ofSeconds(15));
            assertThat(log.service(node).whyNotReady()).get().asString().contains("format level 4");
            assertThat(log.read("n0", STATE).members()).doesNotContain(node);
          }
        });
  }

  @Test
  void anOlderNodeThatIsAwayHoldsTheLevelBackForAnHour() {
    SimulatedCluster.playMany(
        1,
        cluster -> {
          SimulatedLog log = founded(cluster, 4, Home.DISKS);
          for (String node : List.of("n0", "n1", "n2")) {
            restartAt(log, node, 4);
            log.awaitWhole();
          }
          log.kill("n3");
          cluster.clock().sleep(Duration.ofMinutes(1));
          assertThat(log.read("n0", STATE).level()).isEqualTo(3);
          log.start("n3");
          log.awaitWhole();
          assertThat(log.read("n3", STATE).members()).contains("n3");

          log.kill("n3");
          cluster.clock().sleep(Duration.ofMinutes(1));
          for (int minute = 0; minute < 60; minute++) {
            log.execute("n0", new Tick(60_000));
          }
          cluster.clock().sleep(Duration.ofSeconds(10));
          assertThat(log.read("n0", STATE).level()).isEqualTo(4);
        });
  }

  private static void restartAt(SimulatedLog log, String node, int level) throws Exception {
    log.kill(node);
    log.levels.put(node, level);
    log.start(node);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "another", "a copy"})
  void aNodeWithTheWrongBucketIsNotReadyAndChangesNothing(String wrong) {
    SimulatedCluster.playMany(
        2,
        cluster -> {
          SimulatedLog log = founded(cluster, 4, Home.BUCKET);
          log.kill("n3");
          var other = new MemoryBucket(true);
          other.objects().putAll("a copy".equals(wrong) ? log.bucket.objects() : Map.of());
          log.otherStores.put("n3", Optional.of(other).filter(_ -> !"none".equals(wrong)));
          log.start("n3");
          assertThatThrownBy(() -> log.execute("n3", new Ledger.Append("second", 0)))
              .hasMessageContaining("--store");
          assertThat(log.service("n3").whyNotReady()).get().asString().contains("--store");
          assertThat(log.read("n0", new Ledger.All())).hasSize(1);
        });
  }

  /** The copy is one way, and has each object sooner than any request could see it. */
  private static void giveAMirror(SimulatedLog log, String... nodes) {
    var mirror = new MemoryBucket(true);
    log.cluster
        .clients()
        .repeat(
            "mirroring", Duration.ofMillis(5), () -> mirror.objects().putAll(log.bucket.objects()));
    for (String node : nodes) {
      log.otherStores.put(node, Optional.of(mirror));
    }
  }

  private static void restartOnAMirror(SimulatedLog log, String node) throws Exception {
    giveAMirror(log, node);
    log.kill(node);
    log.start(node);
  }

  private static SimulatedLog stopped(SimulatedCluster cluster, int nodes) throws Exception {
    SimulatedLog log = founded(cluster, nodes, Home.BUCKET);
    cluster.zooKeeper().configureServers(log.keepers().size());
    for (String node : log.nodes) {
      log.kill(node);
    }
    cluster.clock().sleep(Duration.ofSeconds(30));
    return log;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void aKeeperOnAMirrorDoesNotTakeOverAfterAStopOfAllNodes(int secondsAhead) {
    SimulatedCluster.playMany(
        2,
        cluster -> {
          SimulatedLog log = stopped(cluster, 3);
          giveAMirror(log, "n0");
          log.start("n0");
          log.await("n0 is elected", () -> log.arbiter.leader().equals(Optional.of("n0")));
          cluster.clock().sleep(Duration.ofSeconds(secondsAhead));
          log.startAll();

          assertOnlyTheMirrorIsRefused(log);
          assertThat(log.read("n1", new Ledger.All())).hasSize(2);
        });
  }

  @Test
  void aKeeperOnAMirrorDoesNotTakeOverANewCluster() {
    SimulatedCluster.playMany(
        2,
        cluster -> {
          var log = new SimulatedLog(cluster, 3, Home.BUCKET, Set.of());
          giveAMirror(log, "n0");
          List.of("n1", "n2").forEach(log.arbiter::cutOff);
          log.startAll();
          log.await("n0 is elected", () -> log.arbiter.leader().equals(Optional.of("n0")));
          log.arbiter.heal();
          log.cluster.clients().once("init", () -> log.init("n1"));

          assertOnlyTheMirrorIsRefused(log);
          assertThat(log.read("n1", new Ledger.All())).hasSize(1);
        });
  }

  private static void assertOnlyTheMirrorIsRefused(SimulatedLog log) throws Exception {
    assertThatThrownBy(() -> log.execute("n0", new Ledger.Append("lost", 0)))
        .isInstanceOf(Unavailable.class);
    log.cluster.clock().sleep(Duration.ofSeconds(20));
    log.execute("n1", new Ledger.Append("kept", 0));
    assertThat(log.service("n0").whyNotReady()).get().asString().contains("--store-endpoint");
    assertThat(log.service("n2").whyNotReady()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "1, n0, false",
    "1, n0, true",
    "3, n0 n2, false",
    "3, n1 n2, true",
    "4, n0 n1 n2 n3, true"
  })
  void mostKeepersStartByThemselvesOnTheBucketOrOnACopy(int size, String back, boolean moved) {
    SimulatedCluster.playMany(
        2,
        cluster -> {
          SimulatedLog log = stopped(cluster, size);
          var copy = new MemoryBucket(true);
          copy.objects().putAll(log.bucket.objects());
          List<String> nodes = List.of(back.split(" "));
          for (String node : nodes) {
            log.otherStores.put(node, Optional.of(moved ? copy : log.bucket));
            log.start(node);
          }

          assertThat(log.execute(nodes.getLast(), new Ledger.Append("second", 0)).number())
              .isEqualTo(2);
        });
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "3, 0", "3, 2000000"})
  void aCopyOfTheBucketThatLacksOnlyTheLastBlockAndItsLogsIsRefused(int size, int ballast) {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          SimulatedLog log = founded(cluster, size, Home.BUCKET);
          String logs = "runs/r/logs";
          log.bucket.put(logs, new byte[1]);
          log.execute("n0", new NameFile(logs, ballast));
          for (String node : log.nodes) {
            log.kill(node);
          }
          cluster.clock().sleep(Duration.ofSeconds(30));
          var copy = new MemoryBucket(true);
          copy.objects().putAll(log.bucket.objects());
          copy.objects().remove(logs);
          copy.objects()
              .remove(
                  copy.objects().keySet().stream()
                      .filter(key -> key.matches("log/[0-9]+/[0-9]{18}"))
                      .max(Comparator.naturalOrder())
                      .orElseThrow());
          log.nodes.forEach(node -> log.otherStores.put(node, Optional.of(copy)));
          log.startAll();
          cluster.clock().sleep(Duration.ofSeconds(30));

          assertThatThrownBy(() -> log.execute("n0", new Ledger.Append("lost", 0)))
              .isInstanceOf(Unavailable.class);
          log.await(
              "it says why", () -> log.service("n0").whyNotReady().orElse("").contains("old copy"));

          copy.put(logs, new byte[1]);
          log.awaitWhole();
          assertThat(log.read("n0", new Ledger.All())).hasSize(2);
        });
  }

  record NameFile(String name, int ballast) implements Command<Ledger.Entry> {
    @Override
    public Ledger.Entry apply(Transaction tx) {
      FileTable.FILES.put(tx, new FileRow(name, Sha256.of(new byte[1]), List.of()), name);
      return new Ledger.Append(name, ballast).apply(tx);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"n3", "n0", "n0 n1", "n0 n1 n2"})
  void nodesOnAMirrorOfTheBucketNeitherWriteNorLead(String moved) {
    SimulatedCluster.playMany(
        2,
        cluster -> {
          SimulatedLog log = founded(cluster, 4, Home.BUCKET);
          List<String> nodes = List.of(moved.split(" "));
          for (String node : nodes) {
            restartOnAMirror(log, node);
            cluster.clock().sleep(Duration.ofSeconds(15));
            assertThatThrownBy(() -> log.execute(node, new Ledger.Append("lost", 0)))
                .hasMessageContaining("--store-endpoint");
            assertThat(log.service(node).whyNotReady()).isPresent();
          }

          log.otherStores.clear();
          for (String node : nodes) {
            log.kill(node);
          }
          log.startAll();
          log.awaitWhole();
          assertThat(log.read("n0", new Ledger.All())).hasSize(1);
          cluster.clock().sleep(Duration.ofSeconds(1));
          assertThat(log.bucket.objects().keySet()).noneMatch(key -> key.matches(".*/[0-9]{19}"));
        });
  }

  @Test
  void aBucketThatReturnsAfterTheKeepersHaveMovedToItsMirrorIsRefused() {
    SimulatedCluster.playMany(
        2,
        cluster -> {
          SimulatedLog log = founded(cluster, 4, Home.BUCKET);
          log.withoutBucket.addAll(log.nodes);
          giveAMirror(log, "n0", "n1", "n2");
          for (String node : log.keepers()) {
            log.kill(node);
            log.start(node);
            log.withoutBucket.remove(node);
          }
          cluster.clock().sleep(Duration.ofSeconds(60));
          log.execute(log.arbiter.leader().orElseThrow(), new Ledger.Append("second", 0));

          log.withoutBucket.clear();

          assertThatThrownBy(() -> log.execute("n3", new Ledger.Append("lost", 0)))
              .hasMessageContaining("--store");
        });
  }

  private static boolean takesASecondWrite(SimulatedLog log) throws Exception {
    try {
      assertThat(log.execute("n3", new Ledger.Append("second", 0)).number()).isEqualTo(2);
      return true;
    } catch (Unavailable e) {
      return false;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeaderThatTheBucketKeepsWaitingGivesWayOnlyIfTheFaultIsItsOwn(boolean itsOwn) {
    SimulatedCluster.playMany(
        5,
        cluster -> {
          SimulatedLog log = founded(cluster, 4, Home.BUCKET);
          cluster.clock().sleep(Duration.ofSeconds(12));
          String leader = log.arbiter.leader().orElseThrow();
          for (String node : itsOwn ? List.of(leader) : log.nodes) {
            log.bucketDelays.put(node, Duration.ofMillis(itsOwn ? 30_000 : 1700));
          }
          assertThat(takesASecondWrite(log)).isTrue();
          cluster.clock().sleep(Duration.ofSeconds(20));
          assertThat(log.arbiter.leader().orElseThrow().equals(leader)).isEqualTo(!itsOwn);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3500, 4500})
  void aBucketThatAnswersAllPutsLateUnseatsNoLeader(int millis) {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          SimulatedLog log = founded(cluster, 4, Home.BUCKET);
          Optional<String> leader = log.arbiter.leader();
          log.putsAnsweredAfter = Optional.of(Duration.ofMillis(millis));
          for (int second = 0; second < 30; second++) {
            cluster.clock().sleep(Duration.ofSeconds(1));
            assertThat(log.arbiter.leader()).isEqualTo(leader);
            assertThat(log.read("n3", new Ledger.All())).hasSize(1);
          }
          // Behind a tick's block, a call can outlast its patience, which P90 allows.
          long start = cluster.clock().nanoTime();
          while (!takesASecondWrite(log)) {
            assertThat(cluster.clock().since(start)).isLessThan(Duration.ofSeconds(40));
          }
          assertThat(log.arbiter.leader()).isEqualTo(leader);
        });
  }

  @ParameterizedTest
  @EnumSource(Home.class)
  void anOriginsRowsComeBeforeBlockOneThoughItIsKilledAfterStoringThem(Home home) {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          var log = new SimulatedLog(cluster, 4, home, Set.of());
          var mayStart = new AtomicBoolean();
          var stored = new AtomicInteger();
          log.origin =
              new InitialRows() {
                @Override
                public boolean fill(Target target) throws IOException, InterruptedException {
                  if (!mayStart.get()) {
                    throw new Unavailable("an older node runs");
                  }
                  target.write(new Ledger.Append("old", 0)::apply);
                  target.write(new Ledger.Append("older", 0)::apply);
                  return true;
                }

                @Override
                public void stored() throws InterruptedException {
                  cluster.clock().sleep(Duration.ofSeconds(stored.incrementAndGet() == 1 ? 60 : 0));
                }
              };
          log.startAll();
          cluster.clock().sleep(Duration.ofSeconds(5));
          assertThat(log.service("n3").whyNotReady()).contains("an older node runs");
          mayStart.set(true);
          log.await("the rows are stored", () -> stored.get() > 0);
          log.kill(log.arbiter.leader().orElseThrow());
          log.startAll();
          log.awaitWhole();
          log.execute("n3", new Ledger.Append("new", 0));
          for (String node : log.nodes) {
            assertThat(log.read(node, new Ledger.All()))
                .extracting(Ledger.Entry::name)
                .containsExactly("old", "older", "new");
          }
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"paused", "unreachable", "mute", "without the bucket"})
  void anotherKeeperTakesOverFromALeaderThatIs(String fault) {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          SimulatedLog log = founded(cluster, 4, "mute".equals(fault) ? Home.DISKS : Home.BUCKET);
          String leader = log.arbiter.leader().orElseThrow();
          for (String other : log.nodes) {
            switch (fault) {
              case "paused" -> cluster.node(leader).pause();
              case "unreachable" -> cluster.network().cut(other, leader);
              case "mute" -> cluster.network().cut(leader, other);
              default -> log.withoutBucket.add(leader);
            }
          }
          cluster.clock().sleep(Duration.ofSeconds(40));
          for (int i = 0; i < 30; i++) {
            assertThat(log.execute("n3", new Ledger.Append("e" + i, 0)).number()).isEqualTo(i + 2);
            cluster.clock().sleep(Duration.ofSeconds(2));
          }
        });
  }

  @Test
  void aLeaderWhoseMachineComesToLeadZooKeeperHandsOver() {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          SimulatedLog log = founded(cluster, 4, Home.DISKS);
          cluster.clock().sleep(Duration.ofSeconds(6)); // Until it has seen that the others follow.
          String first = log.arbiter.leader().orElseThrow();
          cluster.zooKeeper().elect(first);
          for (int i = 0; i < 100; i++) {
            long start = cluster.clock().nanoTime();
            log.execute("n3", new Ledger.Append("e" + i, 0));
            assertThat(cluster.clock().since(start)).isLessThan(Duration.ofSeconds(1));
          }
          assertThat(log.arbiter.leader()).isPresent().get().isNotEqualTo(first);
        });
  }

  @Test
  void aSilentKeeperHoldsUpNoNodeForLong() {
    SimulatedCluster.playMany(
        30,
        cluster -> {
          SimulatedLog log = founded(cluster, 6, Home.DISKS);
          cluster.clock().sleep(Duration.ofSeconds(2));
          String silent = log.anyOf(log.keepers());
          cluster.node(silent).pause();
          long start = cluster.clock().nanoTime();
          var calls = new ArrayList<Future<?>>();
          log.nodes.stream()
              .filter(node -> !node.equals(silent))
              .forEach(
                  node ->
                      calls.add(
                          cluster
                              .clients()
                              .submit(() -> log.execute(node, new Ledger.Append(node, 0)))));
          for (Future<?> call : calls) {
            call.get();
          }
          assertThat(cluster.clock().since(start)).isLessThan(Duration.ofSeconds(4));
        });
  }

  @Test
  void theArchiveIsTrimmedAndABlankKeeperStillCatchesUp() {
    SimulatedCluster.playMany(
        1,
        cluster -> {
          SimulatedLog log = founded(cluster, 3, Home.BUCKET);
          for (int i = 0; i < 40; i++) {
            log.execute("n0", new Ledger.Append("e" + i, 900_000));
            cluster.clock().sleep(Duration.ofSeconds(2));
          }
          cluster.clock().sleep(Duration.ofMinutes(1));
          assertThat(log.bucket.objects().values().stream().mapToLong(bytes -> bytes.length).sum())
              .isLessThan(14_000_000);
          log.kill("n1");
          log.setDisk("n1", log.blankDisk());
          log.start("n1");
          log.await("it has rows", () -> log.disk("n1").rows().size() == 1);
          log.awaitWhole();
          assertThat(log.read("n1", new Ledger.All())).hasSize(41);
        });
  }
}
