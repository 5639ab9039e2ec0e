package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Simulated nodes, each with an archive on a disk that outlasts its process. */
final class DiskNodes {
  final Map<String, String> zones = new TreeMap<>();
  final Map<String, TestDisk> disks = new TreeMap<>();

  /** These answer with an error, before their archives hear of the call. */
  final Set<String> busy = new TreeSet<>();

  private final Map<String, LogArchive> archives = new TreeMap<>();
  private final SimulatedCluster cluster;

  DiskNodes(SimulatedCluster cluster, String... nodes) throws IOException, InterruptedException {
    this.cluster = cluster;

    for (String node : nodes) {
      start(node);
    }
  }

  LogArchive archive(String node) {
    return archives.get(node);
  }

  /** Nodes whose names begin with the same letter share a machine. */
  LogArchive start(String id) throws IOException, InterruptedException {
    SimulatedNode node = cluster.start(id, zones.getOrDefault(id, ""), id.substring(0, 1));
    TestDisk disk = disks.computeIfAbsent(id, _ -> TestDisk.blank());
    LogArchive archive = DiskArchive.open(disk.folder(), node.peers(), node.tasks());
    node.serve(archive.endpoints().stream().map(it -> unlessBusy(id, it)).toList());
    archives.put(id, archive);
    settle();
    return archive;
  }

  private PeerEndpoint unlessBusy(String id, PeerEndpoint endpoint) {
    return new PeerEndpoint(
        endpoint.method(),
        endpoint.pattern(),
        call -> {
          if (busy.contains(id)) {
            throw new Unavailable("this node is busy");
          }
          return endpoint.handler().handle(call);
        });
  }

  LogArchive startWith(String id, TestDisk disk) throws IOException, InterruptedException {
    cluster.node(id).kill();
    disks.put(id, disk);
    return start(id);
  }

  void stop(String... nodes) throws InterruptedException {
    for (String node : nodes) {
      cluster.node(node).leave();
    }
    settle();
  }

  /** Lets the calls that are under way end. */
  void settle() throws InterruptedException {
    cluster.clock().sleep(Duration.ofMillis(200));
  }

  /** Writes a block every second, until every holder has all that it needs. */
  void heal(ScriptedLeader leader) throws IOException, InterruptedException {
    for (int second = 0; second < 120; second++) {
      leader.write(1);
      cluster.clock().sleep(Duration.ofSeconds(1));
      if (second > 0 && !leader.archive.isUnderReplicated(leader.head)) {
        return;
      }
    }
    throw new AssertionError("the archive stays under-replicated on " + leader.head.home());
  }
}
