package io.cutcheck.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.MoveCopy;
import io.cutcheck.cluster.catalog.node.CancelDrain;
import io.cutcheck.cluster.catalog.node.Leave;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import io.cutcheck.cluster.store.repair.DrainStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Copies lie on different machines, and in different zones. A node's first letter says where it is.
 */
@Isolated
class SpreadTest {
  private static final StoreSettings FLAGS =
      new StoreSettings(3, Duration.ofDays(14), Duration.ofSeconds(10), 0);
  private static final List<String> NODES = List.of("a0", "a1", "a2", "b0", "b1", "c0", "c1");

  /** What the nodes of one letter share. */
  enum Place {
    MACHINE,
    /** A machine on which each node has a host name of its own, as containers do. */
    KERNEL,
    /** A machine on which each node has a kernel of its own, as some containers pretend to. */
    HOST,
    ZONE
  }

  private interface Scenario {
    void play(SimulatedCluster cluster, SimulatedStores stores) throws Exception;
  }

  @ParameterizedTest
  @EnumSource
  void eachCopyGoesToAnotherPlace(Place place) {
    play(
        place,
        (cluster, stores) -> {
          for (RunClient run : upload(cluster, stores)) {
            assertThat(places(run.logsFile().replicas())).hasSize(3);
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void slowNodesElsewhereLeaveNoAcknowledgedRunInOnePlace(Place place) {
    play(
        place,
        (cluster, stores) -> {
          for (int i = 0; i < 10; i++) {
            List.of("b1", "c1").forEach(id -> cluster.network().cut("a0", id));
            var run = new RunClient(cluster, stores, "run" + i);
            assertThat(run.tryUpload(cluster.node("a0"))).isTrue();
            assertThat(places(holders(cluster, stores, run, 1))).hasSizeGreaterThan(1);
            cluster.network().heal();
            cluster.clock().sleep(Duration.ofSeconds(15));
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void nothingIsAcknowledgedWhileNoOtherPlaceAnswers(Place place) {
    play(
        place,
        (cluster, stores) -> {
          List.of("b0", "b1", "c0", "c1").forEach(id -> cluster.network().cut("a0", id));
          assertThat(new RunClient(cluster, stores, "run").tryUpload(cluster.node("a0"))).isFalse();
        });
  }

  @ParameterizedTest
  @EnumSource
  void reportsAndRepeatedUploadsNeedASecondPlaceToo(Place place) {
    play(
        place,
        (cluster, stores) -> {
          cluster.node("c0").kill();
          cluster.node("c1").kill();
          cluster.node("b1").kill();
          cluster.clock().sleep(Duration.ofSeconds(10));
          SimulatedNode node = cluster.node("a0");
          var run = new RunClient(cluster, stores, "run");
          assertThat(run.tryUpload(node)).isTrue();
          cluster.clock().sleep(Duration.ofSeconds(2));
          List.of("a0", "a1", "a2").forEach(id -> cluster.network().cut(id, "b0"));
          assertThatThrownBy(() -> node.call(() -> run.publishOn(node, "a question")))
              .isInstanceOf(Unavailable.class)
              .hasMessageContaining("only one machine or zone");
          assertThatThrownBy(() -> node.call(() -> run.uploadOn(node)))
              .isInstanceOf(Unavailable.class)
              .hasMessageContaining("only one machine or zone");
        });
  }

  @ParameterizedTest
  @EnumSource
  void copiesMoveToAPlaceThatReturnsAndAreCountedUntilThen(Place place) {
    play(
        place,
        (cluster, stores) -> {
          List<RunClient> runs = upload(cluster, stores);
          for (RunClient run : runs) {
            run.publish();
          }
          cluster.node("b0").kill();
          cluster.node("b1").kill();
          cluster.clock().sleep(Duration.ofSeconds(60));
          assertThat(stores.lacking()).isEmpty();

          stores.wipe("b0");
          start(
              stores,
              place,
              "b0",
              new StoreSettings(3, FLAGS.retention(), FLAGS.repairAfter(), Long.MAX_VALUE));
          cluster.clock().sleep(Duration.ofSeconds(2));
          assertThat(stores.lacking()).as("while that place has no room").hasSameSizeAs(runs);

          start(stores, place, "b1", FLAGS);
          cluster.clock().sleep(Duration.ofSeconds(60));
          assertThat(stores.lacking()).isEmpty();
          for (RunClient run : runs) {
            assertThat(places(holders(cluster, stores, run, 2))).hasSize(3);
            run.assertReadable();
            stores.assertTidy(3);
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void nothingIsAcknowledgedInOnePlaceWhileTheOthersAreAway(Place place) {
    play(
        place,
        (cluster, stores) -> {
          for (String id : List.of("b0", "b1", "c0", "c1")) {
            cluster.node(id).kill();
          }
          cluster.clock().sleep(Duration.ofSeconds(60));
          assertThat(isAcknowledged(cluster, stores, "first")).isFalse();

          for (String id : List.of("a0", "a1", "a2")) {
            start(stores, place, id, FLAGS);
          }
          stores.awaitReady();
          assertThat(isAcknowledged(cluster, stores, "second")).as("after a restart").isFalse();

          start(stores, place, "d0", FLAGS);
          stores.awaitReady();
          assertThat(isAcknowledged(cluster, stores, "third")).as("with a new machine").isTrue();
        });
  }

  @Test
  void aMachineIsNotWaitedForOnceItIsDrainedOrItsNodesHaveMoved() {
    play(
        Place.MACHINE,
        (cluster, stores) -> {
          cluster.node("c0").kill();
          cluster.node("c1").kill();
          for (String id : List.of("b0", "b1")) {
            stores.start(id, "", "a", FLAGS);
          }
          cluster.clock().sleep(Duration.ofSeconds(20));
          assertThat(isAcknowledged(cluster, stores, "first")).isFalse();

          stores.drain("c0", "c1");
          assertThat(isAcknowledged(cluster, stores, "second")).isTrue();
        });
  }

  @Test
  void aZoneThatIsLeftAloneTakesRunsOnlyOnceTheOthersAreDrainedAndThenOnTwoMachines() {
    play(
        Place.ZONE,
        (cluster, stores) -> {
          for (String id : NODES) {
            String zone = id.substring(0, 1);
            stores.start(id, zone, ("a2".equals(id) ? "other" : zone) + "/" + id, FLAGS);
          }
          stores.awaitReady();
          for (String id : List.of("b0", "b1", "c0", "c1")) {
            cluster.node(id).kill();
          }
          cluster.clock().sleep(Duration.ofSeconds(60));
          assertThat(isAcknowledged(cluster, stores, "early")).isFalse();
          stores.drain("b0", "b1", "c0", "c1");
          var run = new RunClient(cluster, stores, "first");
          assertThat(run.tryUpload(cluster.node("a0"))).isTrue();
          assertThat(holders(cluster, stores, run, 1)).contains("a2");
          cluster.node("a2").kill();
          cluster.clock().sleep(Duration.ofSeconds(60));
          assertThat(isAcknowledged(cluster, stores, "second")).isFalse();
        });
  }

  @Test
  void aPackThatHasACopyInAZoneThatIsDownIsNotWrittenAgainWithoutOne() {
    play(
        Place.ZONE,
        (cluster, stores) -> {
          List<RunClient> runs = RunClient.uploadPack(cluster, stores, "r", 3, file -> file);
          String pack = runs.getLast().logsFile().name();
          stores.sleep(2);
          for (String id : List.of("b0", "b1", "c0", "c1")) {
            cluster.node(id).kill();
          }
          runs.getFirst().delete();
          stores.sleep(120);
          assertThat(runs.getLast().logsFile().name()).isEqualTo(pack);

          start(stores, Place.ZONE, "b0", FLAGS);
          stores.sleep(60);
          PackTest.assertOnlyUsedBytesAreKept(stores);
          assertThat(places(runs.getLast().logsFile().replicas())).hasSize(2);
        });
  }

  @ParameterizedTest
  @EnumSource
  void noVerdictIsRecordedInOnePlaceUntilTheOthersAreDrained(Place place) {
    play(
        place,
        (cluster, stores) -> {
          RunClient run = stores.upload("run");
          SimulatedNode node = cluster.node("a0");
          stores.sleep(2);
          String[] others = {"b0", "b1", "c0", "c1"};
          for (String id : others) {
            cluster.node(id).kill();
          }
          stores.sleep(30);

          assertThatThrownBy(() -> node.call(() -> run.publishOn(node, "a question")))
              .hasMessageContaining("two machines");

          stores.drain(others);
          assertThat(node.call(() -> run.publishOn(node, "a question"))).isTrue();
        });
  }

  @ParameterizedTest
  @EnumSource
  void uploadsGoOnWithoutAnyOnePlaceOfThreeAndOutliveASecond(Place place) {
    play(
        place,
        (cluster, stores) -> {
          cluster.node("b0").kill();
          cluster.node("b1").kill();
          var run = new RunClient(cluster, stores, "run");
          assertThat(run.tryUpload(cluster.node("a0"))).isTrue();
          stores.sleep(60);
          assertThat(isAcknowledged(cluster, stores, "later")).isTrue();
          for (String id : List.of("a0", "a1", "a2")) {
            cluster.node(id).kill();
          }
          run.assertReadable();
        });
  }

  @ParameterizedTest
  @EnumSource
  void aPlaceThatIsLeftAloneMovesNoCopyAwayFromTheOthers(Place place) {
    play(
        place,
        (cluster, stores) -> {
          upload(cluster, stores);
          stores.sleep(2);
          var before = stores.files();
          for (String id : List.of("b0", "b1", "c0", "c1")) {
            cluster.node(id).kill();
          }
          stores.sleep(90);
          assertThat(stores.files()).isEqualTo(before);
          assertThat(stores.lacking()).hasSize(10);

          stores.drain("b0", "b1", "c0", "c1");
          stores.sleep(90);
          stores.assertTidy(3);
        });
  }

  @Test
  void aDeadZoneThatWasDrainedHoldsUpNoPack() {
    play(
        Place.ZONE,
        (cluster, stores) -> {
          String[] dead = {"b0", "b1", "c0", "c1"};
          for (String id : dead) {
            var leave = new Leave(id, cluster.node(id).peers().self().incarnation());
            cluster.node(id).kill();
            stores.catalog().execute(leave);
          }
          stores.sleep(30);
          stores.drain(dead);
          var catalog = cluster.node("a0").catalog();
          catalog.execute(new CancelDrain(Call.at(catalog.barrier()), null));

          RunClient.uploadPack(cluster, stores, "r", 3, file -> file).getFirst().delete();
          stores.sleep(120);
          PackTest.assertOnlyUsedBytesAreKept(stores);
        });
  }

  @Test
  void theOnlyMachineIsNotTakenForASecondOneAfterItsReboot() {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, Medium.DISKS, 0, FLAGS.retention())) {
            for (String id : List.of("a2", "a1", "a0")) {
              stores.start(id, "", "boot/" + id, FLAGS);
              stores.awaitReady();
            }
            for (SimulatedNode node : cluster.nodes()) {
              node.kill();
            }
            cluster.clock().sleep(Duration.ofSeconds(60));
            for (String id : List.of("a0", "a1")) {
              stores.start(id, "", "reboot/" + id, FLAGS);
            }
            stores.awaitReady();
            assertThat(isAcknowledged(cluster, stores, "run")).isTrue();
          }
        });
  }

  @Test
  void oneWithANewKernelAndANewNameIsAnotherMachine() {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, Medium.DISKS, 0, FLAGS.retention())) {
            for (String id : List.of("a3", "a2", "a1", "a0")) {
              stores.start(id, "", "boot/old-name", FLAGS);
              stores.awaitReady();
            }
            cluster.node("a3").kill();
            for (String id : List.of("a0", "a1", "a2")) {
              stores.start(id, "", "reboot/new-name", FLAGS);
            }
            stores.awaitReady();
            stores.sleep(60);
            assertThat(isAcknowledged(cluster, stores, "first")).isFalse();
            stores.drain("a3");
            assertThat(isAcknowledged(cluster, stores, "second")).isTrue();
          }
        });
  }

  @Test
  void norWhileASessionFromBeforeItsRebootLasts() {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, Medium.DISKS, 0, FLAGS.retention())) {
            for (String id : List.of("a2", "a1", "a0")) {
              stores.start(id, "", "boot/" + id, FLAGS);
              stores.awaitReady();
            }
            cluster.node("a2").kill();
            for (String id : List.of("a0", "a1")) {
              stores.start(id, "", "reboot/" + id, FLAGS);
            }
            assertThat(cluster.node("a0").peers().find("a2")).isPresent();
            stores.awaitReady();
            cluster.clock().sleep(Duration.ofSeconds(60));
            assertThat(isAcknowledged(cluster, stores, "run")).isTrue();
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void aDrainWaitsWhileOnlyThePlaceOfTheOtherCopiesHasRoom(Place place) {
    play(
        place,
        (cluster, stores) -> {
          List<RunClient> runs = uploadToAAndB0(cluster, stores, place);
          stores.drain("b0");
          stores.sleep(60);
          assertThat(stores.catalog().read(new DrainStatus.Read()).mayGo()).isFalse();
          for (RunClient run : runs) {
            assertThat(holders(cluster, stores, run, 1)).contains("b0");
          }

          start(stores, place, "b1", FLAGS);
          stores.sleep(90);
          assertThat(stores.catalog().read(new DrainStatus.Read()).mayGo()).isTrue();
          for (RunClient run : runs) {
            assertThat(holders(cluster, stores, run, 1)).contains("b1");
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void aPlaceThatCannotCallTheOthersTakesNoCopyFromThem(Place place) {
    play(
        place,
        (cluster, stores) -> {
          List<RunClient> runs = uploadToAAndB0(cluster, stores, place);
          List.of("a0", "a1", "a2").forEach(id -> cluster.network().cut(id, "b0"));
          for (RunClient run : runs) {
            run.tryUpload(cluster.node("a0"));
            assertThat(run.logsFile().replicas()).contains("b0");
          }
        });
  }

  @Test
  void aThirdCopyIsMadeThoughNoOtherZoneHasRoom() {
    play(
        Place.ZONE,
        (cluster, stores) -> {
          List<RunClient> runs = uploadToAAndB0(cluster, stores, Place.ZONE);
          cluster.node("b0").kill();
          stores.sleep(60);
          for (RunClient run : runs) {
            assertThat(run.logsFile().replicas()).containsExactlyInAnyOrder("a0", "a1", "a2", "b0");
          }
        });
  }

  @Test
  void aCopyIsNotSpareWhileTheReplicasLieInOnePlace() {
    play(
        Place.ZONE,
        (cluster, stores) -> {
          RunClient run = uploadToAAndB0(cluster, stores, Place.ZONE).getFirst();
          FileRow row = run.logsFile();
          String third = row.replicas().contains("a1") ? "a2" : "a1";
          Path copy = stores.folderOf(third).resolve(row.name());
          Files.createDirectories(copy.getParent());
          Files.copy(stores.folderOf("b0").resolve(row.name()), copy);
          // As a node of 4.0 may.
          stores.catalog().execute(new MoveCopy(row, third, stores.catalog().position(), "b0"));
          for (int second = 0; second < 60; second++) {
            stores.sleep(1);
            assertThat(stores.hasSound("b0", row)).isTrue();
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void aReportWaitsWhileTheOnlyReplicaElsewhereIsDown(Place place) {
    play(
        place,
        (cluster, stores) -> {
          RunClient run = uploadToAAndB0(cluster, stores, place).getFirst();
          cluster.node("b0").leave();
          stores.sleep(2);
          List.of("b1", "c0", "c1").forEach(id -> cluster.network().cut("a0", id));
          SimulatedNode node = cluster.node("a0");
          assertThatThrownBy(() -> node.call(() -> run.publishOn(node, "a question")))
              .isInstanceOf(Unavailable.class);
        });
  }

  /** The other nodes outside A have no room. */
  private static List<RunClient> uploadToAAndB0(
      SimulatedCluster cluster, SimulatedStores stores, Place place) throws Exception {
    var full = new StoreSettings(3, FLAGS.retention(), FLAGS.repairAfter(), Long.MAX_VALUE);
    for (String id : List.of("b1", "c0", "c1")) {
      start(stores, place, id, full);
    }
    stores.awaitReady();
    stores.sleep(10);
    var runs = new ArrayList<RunClient>();
    for (int i = 0; i < 3; i++) {
      runs.add(new RunClient(cluster, stores, "run" + i));
      assertThat(runs.getLast().tryUpload(cluster.node("a0"))).isTrue();
    }
    stores.sleep(30);
    for (RunClient run : runs) {
      assertThat(run.logsFile().replicas()).hasSize(3).contains("a0", "b0");
    }
    return runs;
  }

  private static boolean isAcknowledged(
      SimulatedCluster cluster, SimulatedStores stores, String run) throws InterruptedException {
    return new RunClient(cluster, stores, run).tryUpload(cluster.node("a0"));
  }

  private static void play(Place place, Scenario scenario) {
    SimulatedCluster.playMany(
        5,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, Medium.DISKS, 0, FLAGS.retention())) {
            for (String id : NODES) {
              start(stores, place, id, FLAGS);
            }
            stores.awaitReady();
            scenario.play(cluster, stores);
          }
        });
  }

  private static void start(SimulatedStores stores, Place place, String id, StoreSettings flags)
      throws Exception {
    String letter = id.substring(0, 1);
    switch (place) {
      case MACHINE -> stores.start(id, "", letter, flags);
      case KERNEL -> stores.start(id, "", letter + "/" + id, flags);
      case HOST -> stores.start(id, "", id + "/" + letter, flags);
      case ZONE -> stores.start(id, letter, id, flags);
    }
  }

  private static List<RunClient> upload(SimulatedCluster cluster, SimulatedStores stores)
      throws InterruptedException {
    var runs = new ArrayList<RunClient>();
    for (int i = 0; i < 10; i++) {
      runs.add(new RunClient(cluster, stores, "run" + i));
      runs.getLast().upload();
    }
    return runs;
  }

  private static List<String> holders(
      SimulatedCluster cluster, SimulatedStores stores, RunClient run, int files)
      throws IOException {
    var holders = new ArrayList<String>();
    for (SimulatedNode node : cluster.nodes()) {
      if (stores.filesOnDisk(node, run.name()).size() == files) {
        holders.add(node.id());
      }
    }
    return holders;
  }

  private static List<Character> places(List<String> nodes) {
    return nodes.stream().map(id -> id.charAt(0)).distinct().toList();
  }
}
