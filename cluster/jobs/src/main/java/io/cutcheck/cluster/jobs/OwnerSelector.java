package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;

/** Chooses the node for a job, among those that the store names for the job's run. */
public record OwnerSelector(
    Peers peers, Function<RunEntry, List<String>> nodesFor, RandomGenerator random) {
  /** Always the same one while it lives, so that a second question finds the trace in memory. */
  String usual(RunEntry run) {
    return candidates(run).getFirst();
  }

  /** The one that has got the least work so far, by the counts, which this raises. */
  String leastUsed(RunEntry run, Map<String, Integer> counts) {
    List<String> nodes = candidates(run);
    ToIntFunction<String> jobs = node -> counts.getOrDefault(node, 0);
    String owner = Collections.min(shuffled(nodes), Comparator.comparingInt(jobs));
    counts.merge(owner, 1, Integer::sum);
    return owner;
  }

  /** The live ones but this, the trusted first. */
  List<String> others(RunEntry run, String node) {
    return peers.live(shuffled(nodesFor.apply(run))).stream()
        .map(Member::id)
        .filter(id -> !id.equals(node))
        .toList();
  }

  /** The node to try a job that this one could not do. Itself if there is no other. */
  String next(RunEntry run, String node) {
    return others(run, node).stream().findFirst().orElse(node);
  }

  /**
   * The same for a job whose result could not be stored. The run's replicas may be cut off from
   * each other and not from the rest, so the job goes from one of them to an outsider, and back.
   */
  String ableToStore(RunEntry run, String node) {
    List<String> usual = nodesFor.apply(run);
    return peers.sample(usual.size() + 1).stream()
        .map(Member::id)
        .filter(other -> usual.contains(node) && !usual.contains(other))
        .findFirst()
        .orElseGet(() -> next(run, node));
  }

  /** With none alive the job is recorded all the same, and waits for one to return. */
  private List<String> candidates(RunEntry run) {
    List<String> all = nodesFor.apply(run);
    List<String> live = peers.live(all).stream().map(Member::id).toList();
    List<String> trusted = live.stream().filter(peers::trusts).toList();
    return !trusted.isEmpty() ? trusted : !live.isEmpty() ? live : all;
  }

  private List<String> shuffled(List<String> nodes) {
    var copy = new ArrayList<>(nodes);
    Collections.shuffle(copy, random);
    return copy;
  }
}
