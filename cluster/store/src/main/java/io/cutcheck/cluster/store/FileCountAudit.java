package io.cutcheck.cluster.store;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the other holders of this node's runs how many files of each they have. After an outage of
 * all, nobody has seen the node with the empty disk join, and the records show nothing amiss. This
 * costs the catalog nothing.
 */
final class FileCountAudit {
  private static final Logger LOG = LoggerFactory.getLogger(FileCountAudit.class);
  private static final int RUNS_AT_ONCE = 5000;
  private static final Duration SILENCE = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final Peers peers;
  private final Clock clock;
  private final RepairQueue backlog;
  private final Map<String, List<String>> runsByHolder = new HashMap<>();
  private final Map<String, Integer> filesHere = new HashMap<>();

  FileCountAudit(Peers peers, RepairQueue backlog, Clock clock) {
    this.clock = clock;
    this.peers = peers;
    this.backlog = backlog;
  }

  void expect(String run, int files, List<String> holders) {
    filesHere.put(run, files);
    holders.stream()
        .filter(holder -> !peers.isSelf(holder))
        .forEach(holder -> runsByHolder.computeIfAbsent(holder, _ -> new ArrayList<>()).add(run));
  }

  /** Puts the runs of which some holder has too few files on the backlog. */
  void take() throws InterruptedException {
    for (Member holder : peers.live(List.copyOf(runsByHolder.keySet()))) {
      try {
        ask(holder, runsByHolder.get(holder.id()));
      } catch (IOException e) {
        LOG.debug("{} is left out of this census", holder.id(), e);
      }
      clock.sleep(PAUSE);
    }
  }

  private void ask(Member holder, List<String> runs) throws IOException {
    for (List<String> some : runs.stream().gather(Gatherers.windowFixed(RUNS_AT_ONCE)).toList()) {
      int[] files = peers.post(holder, "/peer/census", some, int[].class, SILENCE);
      for (int i = 0; i < some.size(); i++) {
        if (files[i] < filesHere.get(some.get(i))) {
          backlog.lacking(some.get(i));
        }
      }
    }
  }
}
