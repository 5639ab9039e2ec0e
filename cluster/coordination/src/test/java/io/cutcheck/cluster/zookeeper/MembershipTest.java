package io.cutcheck.cluster.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.coordination.Coordination;
import io.cutcheck.cluster.coordination.CoordinationFlags;
import io.cutcheck.cluster.coordination.Crowd;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.testkit.Eventually;
import io.cutcheck.testkit.Machine;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** What one node sees of another's life. */
@Execution(ExecutionMode.CONCURRENT)
class MembershipTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void everyReturnIsANewIncarnationAndEveryEndIsHeardOf() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 1);
        Coordination observer = start("--no-keeper", "--keepers", servers.connectString(0))) {
      List<Member> departed = new CopyOnWriteArrayList<>();
      observer.members().onDeparture(departed::add);
      int other = servers.add("--zone", "rack 7/b,c");
      servers.start(0, other);
      Member first = awaitAnother(observer, null);
      assertThat(first.zone()).isEqualTo("rack 7/b,c");
      assertThat(first.runsZooKeeper()).isFalse();

      servers.kill(other);
      servers.start(other);
      Member restarted = awaitAnother(observer, first);

      servers.get(other).pause();
      Eventually.holds("its session to end", () -> departed.contains(restarted));
      servers.get(other).resume();
      Member resumed = awaitAnother(observer, restarted);

      servers.kill(0, other);
      Eventually.holds("the outage to show", () -> !observer.ready());
      servers.start(0);
      Eventually.holds("the death in the outage to show", () -> departed.contains(resumed));
      Eventually.holds("the observer to be back", observer::ready);
      assertThat(departed).contains(first);
    }
  }

  @Test
  void aNewServerStaysOneThoughTheFlagsThenSpellItsNameOtherwise() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      int heir = servers.add("--replace-keeper", servers.connectString(2));
      servers.start(0, 1, 2, heir);
      Eventually.holds("it to serve", () -> servers.get(heir).log().contains(" in epoch "));
      Eventually.holds("the change", () -> servers.get(2).log().contains("it is not among"));
      servers.kill(2, heir);
      String listed = servers.connectString(0, 1) + ",localhost:" + servers.address(heir).port();
      try (Machine restarted = servers.alone(heir).withFlags("--keepers", listed)) {
        int before = restarted.log().length();
        restarted.start();
        Eventually.holds(
            "it to serve again",
            () ->
                restarted
                    .log()
                    .substring(before)
                    .matches("(?s).*is (FOLLOWING|LEADING) in epoch.*"));
      }
    }
  }

  /** So many come at once that nodes drop their watch. They must take it up again. */
  @Test
  void afterAStormEveryNodeKnowsEveryOtherAndHearsOfTheNextDeparture() throws Exception {
    List<Coordination> nodes = new ArrayList<>();
    try (TestEnsemble servers = TestEnsemble.of(folder, 1)) {
      for (int index = 0; index < 60; index++) {
        nodes.add(start("--id=n" + index, "--no-keeper", "--keepers", servers.connectString(0)));
      }
      servers.start(0);
      for (int round = 0; round < 3; round++) {
        Eventually.holds(
            "all to know the " + nodes.size() + " nodes and the ZooKeeper server",
            () -> nodes.stream().allMatch(n -> n.members().list().size() == nodes.size() + 1));
        Thread.sleep(1500); // For the storm to pass.
        nodes.removeLast().close();
      }
    } finally {
      nodes.parallelStream().forEach(Coordination::close);
    }
  }

  @Test
  void inACrowdAMemberLengthensItsSessionAndANewcomerJoinsOnlyOnce() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 1);
        Coordination early =
            start("--id=a", "--no-keeper", "--keepers", servers.connectString(0))) {
      servers.start(0);
      Eventually.holds("it to join", early::ready);
      assertThat(sessionMillis(early)).isEqualTo(6000);
      List<String> departed = new CopyOnWriteArrayList<>();
      early.members().onDeparture(member -> departed.add(member.id()));

      Crowd.list(early, 100);
      try (Coordination late =
          start("--id=b", "--no-keeper", "--keepers", servers.connectString(0))) {
        Eventually.holds("the newcomer to join", late::ready);
        assertThat(sessionMillis(late)).isEqualTo(18_000);
        Eventually.holds("a longer session", () -> early.ready() && sessionMillis(early) == 18_000);
        Eventually.holds("it to be known", () -> late.list().contains(early.self()));
        assertThat(departed).doesNotContain("b");
      }
    }
  }

  private static int sessionMillis(Coordination node) throws Exception {
    return node.curator().getZookeeperClient().getZooKeeper().getSessionTimeout();
  }

  @Test
  void aNodeTakesItsNameBackWhenItsDoubleIsGone() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 1);
        Coordination node = start("--id=a", "--no-keeper", "--keepers", servers.connectString(0))) {
      List<Member> departed = new CopyOnWriteArrayList<>();
      node.members().onDeparture(departed::add);
      servers.start(0);
      Eventually.holds("it to join", node::ready);
      try (var _ = start("--id=a", "--no-keeper", "--keepers", servers.connectString(0))) {
        Eventually.holds("it to be struck off", () -> departed.contains(node.self()));
      }
      Eventually.holds("it to be back", () -> node.members().list().contains(node.self()));
    }
  }

  @Test
  void nodesCanUseAnEnsembleOfTheUsersOwn() throws Exception {
    try (TestEnsemble ensemble = TestEnsemble.stock(folder, 3);
        Coordination a = start("--id", "a", "--zookeeper", ensemble.connectString(0, 1, 2));
        Coordination b = start("--id", "b", "--zookeeper", ensemble.connectString(0, 1, 2))) {
      ensemble.start(0, 1, 2);
      Eventually.holds("a to see b", () -> b.ready() && a.members().list().contains(b.self()));
    }
  }

  @Test
  void aChrootThatDoesNotExistIsNamed() throws Exception {
    try (TestEnsemble ensemble = TestEnsemble.stock(folder, 2);
        Coordination node = start("--zookeeper", ensemble.connectString(0, 1) + "/ci/prod")) {
      ensemble.start(0, 1);
      Eventually.holds("the reason", () -> node.whyNotReady().contains("/ci/prod"));
    }
  }

  @Test
  void anAddedServerThatLosesItsPlaceGoesOnAsAnOrdinaryNode() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3);
        Coordination observer =
            start("--id=o", "--no-keeper", "--keepers", servers.connectString(0, 1, 2))) {
      int added = servers.add("--add-keeper");
      servers.start(0, 1, 2, added);
      servers.assertNothingLost(added);
      servers.start(servers.add("--replace-keeper", servers.address(added).toString()));
      Eventually.holds(
          "it to be an ordinary member",
          () ->
              observer.members().list().stream()
                  .anyMatch(m -> m.id().equals("k" + added) && !m.runsZooKeeper()));

      servers.kill(added);
      Eventually.holds(
          "it to leave",
          () -> observer.members().list().stream().noneMatch(m -> m.id().equals("k" + added)));
      servers.start(added);
      Eventually.holds(
          "it to be one again, though it still has the flag",
          () ->
              observer.members().list().stream()
                  .anyMatch(m -> m.id().equals("k" + added) && !m.runsZooKeeper()));
      assertThat(Ensemble.servedTo(observer.curator()).addresses())
          .doesNotContain(servers.address(added));
    }
  }

  @Test
  void aNodeThatIsToReplaceAnUnknownServerIsNotReady() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      servers.start(0, 1, 2);
      servers.assertNothingLost(0);
      try (Coordination heir =
          start(
              "--keepers=" + servers.connectString(0, 1, 2),
              "--keeper-port=" + servers.address(3).port(),
              "--replace-keeper=" + servers.address(4))) {
        Eventually.holds(
            "it to give up",
            () -> heir.isMember() && heir.whyNotReady().contains("--replace-keeper names"));

        assertThat(heir.self().runsZooKeeper()).isFalse();
        assertThat(heir.ready()).isFalse();
        assertThat(heir.whyNotReady()).contains("--replace-keeper", servers.connectString(1));
      }
    }
  }

  @Test
  void aNodeThatWaitsToBeAddedDoesNotStandInForALostServer() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      servers.start(0, 1, 2);
      servers.assertNothingLost(0);
      String keepers = "--keepers=" + servers.connectString(0, 1, 2);
      servers.kill(2);
      try (Coordination observer = start("--id=o", "--no-keeper", keepers)) {
        Eventually.holds(
            "the loss",
            () ->
                observer.list().stream().map(Member::id).toList().equals(List.of("k0", "k1", "o")));
        assertThat(observer.serversDown()).isEqualTo(1);
        try (Coordination added =
            start(
                "--id=a", keepers, "--keeper-port=" + servers.address(3).port(), "--add-keeper")) {
          Eventually.holds(
              "it to join",
              () -> added.isMember() && observer.list().stream().anyMatch(m -> "a".equals(m.id())));

          assertThat(observer.serversDown()).isEqualTo(1);
          assertThat(added.ready()).isFalse();
          assertThat(added.whyNotReady()).contains("--replace-keeper");
        }
      }
    }
  }

  private Coordination start(String... flags) throws Exception {
    return Coordination.start(CoordinationFlags.parse(flags).resolve(folder, 2));
  }

  /** Waits until node k1 is listed once, as another incarnation than before. */
  private static Member awaitAnother(Coordination observer, Member before) {
    List<Member> found = new CopyOnWriteArrayList<>();
    Eventually.holds(
        "a new incarnation",
        () -> {
          found.clear();
          observer.members().list().stream().filter(m -> m.id().equals("k1")).forEach(found::add);
          return found.size() == 1 && !found.getFirst().equals(before);
        });
    return found.getFirst();
  }
}
