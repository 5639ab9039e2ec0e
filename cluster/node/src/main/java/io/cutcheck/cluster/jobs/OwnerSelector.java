package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Chooses which of a run's holders gets a job on it. Work goes to the data. */
final class OwnerSelector {
  private final Peers peers;

  OwnerSelector(Peers peers) {
    this.peers = peers;
  }

  /** Always the same one while it lives, so that a second question finds the trace in memory. */
  String usual(RunEntry run) {
    return candidates(run).getFirst();
  }

  /** The one that has got the fewest so far, by the counts, which this raises. */
  String leastUsed(RunEntry run, Map<String, Integer> counts) {
    var candidates = new ArrayList<>(candidates(run));
    Collections.shuffle(candidates);
    String owner =
        Collections.min(candidates, Comparator.comparing(n -> counts.getOrDefault(n, 0)));
    counts.merge(owner, 1, Integer::sum);
    return owner;
  }

  /** Any live one but this. */
  Optional<String> other(RunEntry run, String node) {
    var holders = new ArrayList<>(run.record().replicas());
    holders.remove(node);
    Collections.shuffle(holders);
    return peers.live(holders).stream().map(Member::id).findFirst();
  }

  /** With none alive the job is recorded all the same, and waits for one to return. */
  private List<String> candidates(RunEntry run) {
    List<String> live = peers.live(run.record().replicas()).stream().map(Member::id).toList();
    List<String> trusted = live.stream().filter(peers::trusts).toList();
    return !trusted.isEmpty() ? trusted : !live.isEmpty() ? live : run.record().replicas();
  }
}
