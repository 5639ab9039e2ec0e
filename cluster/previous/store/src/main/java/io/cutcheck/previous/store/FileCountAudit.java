package io.cutcheck.previous.store;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the other replicas of this node's runs how many files of each they have. That finds a node
 * which came back with an empty disk during an outage of the whole cluster, when nobody saw it
 * join. It costs the catalog nothing.
 */
final class FileCountAudit {
  static final String PATH = "/peer/census";

  private static final Logger LOG = LoggerFactory.getLogger(FileCountAudit.class);
  private static final int RUNS_AT_ONCE = 5000;
  private static final Duration SILENCE = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final Peers peers;
  private final Clock clock;
  private final RepairQueue repairs;
  private final Map<String, List<String>> runsByReplica = new HashMap<>();
  private final Map<String, Integer> filesHere = new HashMap<>();

  FileCountAudit(Peers peers, RepairQueue repairs, Clock clock) {
    this.clock = clock;
    this.peers = peers;
    this.repairs = repairs;
  }

  void expect(String run, int files, List<String> replicas) {
    filesHere.put(run, files);
    replicas.stream()
        .filter(replica -> !peers.isSelf(replica))
        .forEach(
            replica -> runsByReplica.computeIfAbsent(replica, _ -> new ArrayList<>()).add(run));
  }

  /** Puts the runs of which some replica has too few files in the repair queue. */
  void take() throws InterruptedException {
    for (Member replica : peers.live(List.copyOf(runsByReplica.keySet()))) {
      try {
        ask(replica, runsByReplica.get(replica.id()));
      } catch (IOException e) {
        LOG.debug("{} is left out of this count of files", replica.id(), e);
      }
      clock.sleep(PAUSE);
    }
  }

  /**
   * Those of the nodes that have as many of the run's files as any other. This waits for no disk
   * and no throttle, and a node that does not answer has none.
   */
  static List<String> withAllFiles(
      Peers peers, LocalReplicas disk, String run, List<String> nodes) {
    var files = new LinkedHashMap<String, Integer>();
    for (Member node : peers.live(nodes)) {
      try {
        if (peers.isSelf(node.id())) {
          files.put(node.id(), disk.readableFiles(run));
        } else if (peers.trusts(node.id())) {
          files.put(node.id(), peers.post(node, PATH, List.of(run), int[].class, SILENCE)[0]);
        }
      } catch (IOException e) {
        LOG.debug("{} is left out of the count of {}", node.id(), run, e);
      }
    }
    int most = files.values().stream().reduce(1, Math::max);
    return files.keySet().stream().filter(node -> files.get(node) == most).toList();
  }

  private void ask(Member replica, List<String> runs) throws IOException {
    for (List<String> some : runs.stream().gather(Gatherers.windowFixed(RUNS_AT_ONCE)).toList()) {
      int[] files = peers.post(replica, PATH, some, int[].class, SILENCE);
      for (int i = 0; i < some.size(); i++) {
        if (files[i] < filesHere.get(some.get(i))) {
          repairs.lacking(some.get(i));
        }
      }
    }
  }
}
