package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Rounds of faults on three to six nodes. Any number may be killed, paused or cut off. In each
 * round at most one disk loses data, or else the head goes back, and then the archive must heal.
 */
final class DiskHistory {
  private static final int ROUNDS = 6;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final List<String> ids;
  private final DiskNodes nodes;
  private final ModelKeepers keepers;
  private final Map<String, TestDisk> backups = new TreeMap<>();

  DiskHistory(SimulatedCluster cluster, ModelKeepers.Bug bug) throws Exception {
    this.cluster = cluster;
    random = cluster.random();
    ids = List.of("a", "b", "c", "d", "e", "f").subList(0, random.nextInt(3, 7));
    nodes = new DiskNodes(cluster, ids.toArray(String[]::new));
    keepers = new ModelKeepers(cluster, bug, nodes.archive("a"));
  }

  void play() throws Exception {
    for (int round = 0; round < ROUNDS; round++) {
      elect(any());
      for (int step = 0; step < 6; step++) {
        disturb(any());
        cluster.clock().sleep(Duration.ofMillis(random.nextInt(3000)));
      }
      String victim = any();
      switch (random.nextInt(6)) {
        case 0 -> nodes.startWith(victim, TestDisk.blank());
        case 1 -> nodes.startWith(victim, backups.getOrDefault(victim, TestDisk.blank()).copy());
        case 2 -> damage(victim);
        case 3 -> restartAll(victim, keepers::loseHead);
        default -> restartAll(victim, keepers::rollBack);
      }
      recover();
    }
    String last = any();
    restartAll(last, keepers::loseHead);
    nodes.start(last);
    keepers.rebuild(nodes.archive(any()));
  }

  private void disturb(String id) throws Exception {
    SimulatedNode node = cluster.node(id);
    switch (random.nextInt(9)) {
      case 0 -> node.kill();
      case 1 -> nodes.start(id);
      case 2 -> node.pause();
      case 3 -> node.resume();
      case 4 -> cluster.network().cut(any(), id);
      case 5 -> cluster.network().loseMessages(0.1);
      case 6 -> backups.put(id, nodes.disks.get(id).copy());
      default -> elect(id);
    }
  }

  private void damage(String id) throws Exception {
    cluster.node(id).kill();
    for (Path file : nodes.disks.get(id).files()) {
      if (random.nextBoolean()) {
        TestDisk.damage(file, random);
      }
    }
    nodes.start(id);
  }

  /** One node stays away at first, while another tries to lead. */
  private void restartAll(String away, Runnable meanwhile) throws Exception {
    nodes.stop(ids.toArray(String[]::new));
    cluster.network().heal();
    meanwhile.run();
    List<String> others = ids.stream().filter(id -> !id.equals(away)).toList();
    for (String id : others) {
      nodes.start(id);
    }
    elect(others.get(random.nextInt(others.size())));
    cluster.clock().sleep(Duration.ofMillis(random.nextInt(2000)));
  }

  private void recover() throws Exception {
    cluster.network().heal();
    for (String id : ids) {
      cluster.node(id).resume();
      if (cluster.node(id).isKilled()) {
        nodes.start(id);
      }
    }
    // A node that was elected in its pause takes the lead only now.
    nodes.settle();
    String leader = any();
    int before = keepers.answered();
    elect(leader);
    String problem = "";
    for (int second = 0; second < 90; second++) {
      cluster.clock().sleep(Duration.ofSeconds(1));
      if (keepers.isStopped()) {
        try {
          keepers.rebuild(nodes.archive(any()));
          elect(leader);
        } catch (IOException e) {
          problem = e.toString();
        }
      } else if (keepers.answered() > before + 3
          && !nodes.archive(leader).isUnderReplicated(keepers.head())) {
        return;
      }
    }
    throw new AssertionError("the archive has not healed: " + keepers + problem);
  }

  private void elect(String id) {
    LogArchive archive = nodes.archive(id);
    cluster.node(id).tasks().once("leading", () -> keepers.lead(archive));
  }

  private String any() {
    return ids.get(random.nextInt(ids.size()));
  }
}
