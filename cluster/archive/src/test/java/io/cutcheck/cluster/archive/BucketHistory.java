package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.archive.ModelKeepers.Bug;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.simulation.MemoryBucket;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Rounds of faults on three keepers and a bucket whose writes fail, repeat, and land up to a minute
 * late. Paused leaders sleep through rebuilds. The head goes back only where the bucket honours
 * conditions: elsewhere a late put can then break the chain, and the rebuild needs force.
 */
final class BucketHistory {
  private static final int ROUNDS = 6;
  private static final List<String> IDS = List.of("a", "b", "c");

  private final SimulatedCluster cluster;
  private final RandomGenerator random;

  private final boolean honours;
  private final MemoryBucket bucket;
  private final Map<String, LogArchive> archives = new TreeMap<>();
  private final ModelKeepers keepers;
  private boolean faulty;

  BucketHistory(SimulatedCluster cluster, Bug bug) throws Exception {
    this.cluster = cluster;

    random = cluster.random();
    honours = random.nextBoolean();
    bucket = new MemoryBucket(honours);
    for (String id : IDS) {
      start(id);
    }
    keepers = new ModelKeepers(cluster, bug, archives.get("a"));
  }

  void play() throws Exception {
    for (int round = 0; round < ROUNDS; round++) {
      faulty = true;
      String leader = any();
      elect(leader);
      for (int step = 0; step < 5; step++) {
        switch (random.nextInt(4)) {
          case 0 -> start(any());
          case 1 -> cluster.node(any()).pause();
          case 2 -> cluster.node(any()).resume();
          default -> elect(any());
        }
        cluster.clock().sleep(Duration.ofMillis(random.nextInt(4000)));
      }
      if (honours && random.nextBoolean()) {
        for (String id : IDS) {
          cluster.node(id).kill();
        }
        keepers.rollBack();
        for (String id : IDS) {
          start(id);
        }
      } else if (random.nextBoolean()) {
        IDS.forEach(id -> cluster.node(id).pause());
        keepers.loseHead();
      }
      faulty = false;
      recover();
    }
    keepers.loseHead();
    recover();
  }

  private void recover() throws Exception {
    LogArchive leader = start("d");
    elect("d");
    int before = keepers.answered();
    String problem = "";
    for (int second = 0; second < 90; second++) {
      cluster.clock().sleep(Duration.ofSeconds(1));
      if (keepers.isStopped()) {
        try {
          keepers.rebuild(leader);
          elect("d");
        } catch (IOException e) {
          problem = e.toString();
        }
      } else if (keepers.answered() > before + 3) {
        IDS.forEach(id -> cluster.node(id).resume());
        cluster.clock().sleep(Duration.ofSeconds(1));
        return;
      }
    }
    throw new AssertionError("the cluster does not serve again: " + keepers + problem);
  }

  private LogArchive start(String id) throws IOException, InterruptedException {
    SimulatedNode node = cluster.start(id, "");
    var way = bucket.through((verb, _, effect) -> pass(node, verb, effect));
    var archive = new BucketArchive(way, TestDisk.blank().folder(), node.tasks());
    archives.put(id, archive);
    return archive;
  }

  private void pass(SimulatedNode node, String verb, Runnable effect)
      throws IOException, InterruptedException {
    cluster.clock().sleep(Duration.ofMillis(random.nextInt(1, 50)));
    boolean writes = verb.equals("PUT") || verb.equals("DELETE");
    if (faulty && writes && random.nextInt(8) == 0) {
      Duration delay = Duration.ofMillis(random.nextInt(60_000));
      cluster
          .clients()
          .once(
              "a late request",
              () -> {
                cluster.clock().sleep(delay);
                effect.run();
              });
      if (random.nextBoolean()) {
        throw new Unavailable("the request timed out");
      }
    }
    if (node.isKilled() || faulty && random.nextInt(100) == 0) {
      throw new Unavailable("the bucket does not answer");
    }
  }

  private void elect(String id) {
    LogArchive archive = archives.get(id);
    cluster.node(id).tasks().once("leading", () -> keepers.lead(archive));
  }

  private String any() {
    return IDS.get(random.nextInt(IDS.size()));
  }
}
