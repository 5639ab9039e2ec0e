package io.cutcheck.cluster.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.cutcheck.cluster.zookeeper.ServerStatus.Phase;
import io.cutcheck.testkit.Eventually;
import io.cutcheck.testkit.Machine;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Servers come back with disks that are whole, but of another history. */
@Execution(ExecutionMode.CONCURRENT)
class ForeignDiskTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  /** Starts all three, which takes an election, and kills them after so many writes. */
  private static void live(TestEnsemble servers, int writes) throws Exception {
    servers.start(0, 1, 2);
    servers.write(writes, 0, 1, 2);
    servers.assertNothingLost(0, 1, 2);
    servers.kill(0, 1, 2);
  }

  private static void assertGaveWay(TestEnsemble servers, int index, Set<String> itsOwnWrites) {
    servers.assertNothingLost(0, 1, 2);
    for (int k = 0; k < 3; k++) {
      assertThat(servers.namesAt(k)).doesNotContainAnyElementsOf(itsOwnWrites);
    }
    assertThat(servers.get(index).data().resolve("keeper.foreign/seal")).exists();
  }

  @Test
  void aServerThatOnceRanAloneJoinsTheOthers() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      live(servers, 5);
      servers.get(2).wipeDisk();
      try (Machine alone = servers.alone(2)) {
        alone.start();
        servers.awaitPhase(2, Phase.LEADING);
      }
      servers.start(2);
      servers.awaitPhase(2, Phase.WAITING);
      assertThat(servers.missingAt(2)).as("it serves by itself").isEmpty();
      servers.start(0, 1);
      servers.assertNothingLost(0, 1, 2);
      assertThat(servers.get(2).data().resolve("keeper.foreign/seal")).exists();
    }
  }

  @Test
  void anotherClustersFolderIsSetAside() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3);
        TestEnsemble strangers = TestEnsemble.of(Files.createDirectory(folder.resolve("s")), 3)) {
      live(strangers, 5);
      live(servers, 5);
      servers.get(0).restoreDisk(strangers.get(0).copyDisk());
      servers.start(0, 1, 2);
      servers.assertNothingLost(0, 1, 2);
      assertThat(servers.get(0).data().resolve("keeper.foreign/seal")).exists();
    }
  }

  /** All start at once, so no quorum is at work that could show the way. */
  @Test
  void disksFromBeforeARebuildGiveWayToAMajorityAndNeverDisplaceALiveDisk() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      live(servers, 5);
      live(servers, 5);
      List<Path> old = List.of(servers.get(0).copyDisk(), servers.get(1).copyDisk());
      Set<String> abandoned = servers.forgetWrites();
      for (int k = 0; k < 3; k++) {
        servers.get(k).wipeDisk();
      }
      live(servers, 5);
      servers.get(0).restoreDisk(old.get(0));
      servers.start(0, 1, 2);
      assertGaveWay(servers, 0, abandoned);

      servers.kill(0, 1);
      servers.get(0).restoreDisk(old.get(0));
      servers.get(1).restoreDisk(old.get(1));
      servers.start(0, 1);
      servers.awaitInLog(0, "the disks are of different histories");
      servers.awaitInLog(1, "the disks are of different histories");
      servers.kill(1);
      servers.get(1).wipeDisk();
      servers.start(1);
      assertGaveWay(servers, 0, abandoned);
    }
  }

  @Test
  void anEpochThatWasUsedTwiceIsToldApart() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      live(servers, 5);
      Path early = servers.get(2).copyDisk();
      servers.forgetWrites();
      live(servers, 10);
      Path late = servers.get(0).copyDisk();
      Set<String> abandoned = servers.forgetWrites();
      servers.get(0).wipeDisk();
      servers.get(1).wipeDisk();
      servers.get(2).restoreDisk(early);
      servers.start(0, 1, 2);
      servers.write(60, 0, 1, 2);
      servers.assertNothingLost(0, 1, 2);
      servers.kill(0);
      servers.get(0).restoreDisk(late);
      servers.start(0);
      assertGaveWay(servers, 0, abandoned);
    }
  }

  /** It has no mark of its own, so its writes pass for a tail that was never committed. */
  @Test
  void aDiskThatWentFurtherInTheEpochThatWasRestoredKeepsNoneOfIt() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      servers.start(0, 1, 2);
      servers.write(5, 0, 1, 2);
      servers.assertNothingLost(0, 1, 2);
      Path early = servers.get(2).copyDisk();
      servers.forgetWrites();
      servers.write(250, 0, 1, 2);
      servers.assertNothingLost(0, 1, 2);
      servers.kill(0, 1, 2);
      Path late = servers.get(0).copyDisk();
      Set<String> abandoned = servers.forgetWrites();
      servers.get(0).wipeDisk();
      servers.get(1).wipeDisk();
      servers.get(2).restoreDisk(early);
      servers.start(0, 1, 2);
      servers.write(5, 0, 1, 2);
      servers.assertNothingLost(0, 1, 2);
      servers.kill(0);
      servers.get(0).restoreDisk(late);
      servers.start(0);
      servers.assertNothingLost(0, 1, 2);
      assertThat(servers.namesAt(0)).doesNotContainAnyElementsOf(abandoned);
    }
  }

  /**
   * A leader dies as it marks. The next one, which lacks the mark, dies as soon as one server has
   * entered its epoch. A third commits the mark after all, behind that server's position.
   */
  @Test
  void aMarkThatALaterLeaderCommitsProvesNothingAgainstASoundDisk() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      servers.start(0, 1, 2);
      servers.assertNothingLost(0, 1, 2);
      int leader = servers.leader();
      int[] others = {leader, (leader + 1) % 3};
      int sound = (leader + 2) % 3;
      Eventually.holds(
          "the leader's mark",
          () ->
              servers.status(sound).orElseThrow().history().marks().getLast().zxid() >> 32
                  == servers.status(leader).orElseThrow().acceptedEpoch());
      servers.killProcesses(sound);
      servers.leaveUnconfirmedMark(others);
      servers.killProcesses(others);
      long epoch = 1 + EpochFile.read(seal(servers, sound)).currentEpoch();
      for (int k = 0; k < 3; k++) {
        EpochFile file = EpochFile.read(seal(servers, k));
        assumeThat(file.acceptedEpoch()).as("no election in between").isLessThan(epoch);
        file = k == sound ? file.inEpoch(epoch, file.epochZxid()) : file.accepting(epoch);
        file.write(seal(servers, k));
      }
      servers.start(others);
      servers.write(5, others);
      servers.start(sound);
      servers.assertNothingLost(0, 1, 2);
      assertThat(servers.get(sound).data().resolve("keeper.foreign")).doesNotExist();
    }
  }

  private static Path seal(TestEnsemble servers, int index) {
    return servers.get(index).data().resolve("keeper/seal");
  }

  /** Its last zxid is one that the leader knows, and no mark says that it means something else. */
  @Test
  void aDiskFromBeforeTheFirstMarkIsNotBuiltUpon() throws Exception {
    try (TestEnsemble ours = TestEnsemble.stock(folder.resolve("ours"), 2);
        TestEnsemble theirs = TestEnsemble.stock(folder.resolve("theirs"), 2);
        TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      ours.start(0, 1);
      ours.write(20, 0);
      ours.kill(0, 1);
      theirs.start(0, 1);
      theirs.namesAt(0);
      theirs.namesAt(0);
      theirs.kill(0, 1);
      servers.inherit(ours);
      for (int k = 0; k < 3; k++) {
        giveUnmarkedDisk(servers, k, ours.get(0));
      }
      servers.start(0, 1, 2);
      servers.assertNothingLost(0, 1, 2);
      servers.kill(0);
      servers.get(0).wipeDisk();
      giveUnmarkedDisk(servers, 0, theirs.get(0));
      servers.start(0);
      servers.assertNothingLost(0, 1, 2);
    }
  }

  /** As the earlier versions left it. */
  private static void giveUnmarkedDisk(TestEnsemble servers, int index, Machine stock)
      throws Exception {
    Path keeper = servers.get(index).data().resolve("keeper");
    Path files = stock.data().resolve("version-2");
    FileUtils.copyDirectory(files.toFile(), keeper.resolve("version-2").toFile());
    long epoch = Long.parseLong(Files.readString(files.resolve("currentEpoch")).strip());
    Ensemble founders = Ensemble.foundedBy(Stream.of(0, 1, 2).map(servers::address).toList());
    EpochFile.blank(founders).inEpoch(epoch, 0).write(keeper.resolve("seal"));
  }

  @Test
  void blankFoundersJoinTheServersThatWereAddedLater() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      servers.start(0, 1, 2, servers.add("--add-keeper"), servers.add("--add-keeper"));
      servers.write(20, 0, 1, 2);
      servers.assertNothingLost(0, 1, 2, 3, 4);
      servers.kill(0, 1, 2, 4);
      for (int k = 0; k < 3; k++) {
        servers.get(k).wipeDisk();
      }
      for (int k = 0; k < 2; k++) {
        servers.start(k);
        servers.awaitInLog(k, "no word from .*" + servers.address(4));
      }
      servers.start(2, 4);
      servers.assertNothingLost(0, 1, 2, 3, 4);
    }
  }
}
