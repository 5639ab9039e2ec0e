package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Chooses the next node for a job, among those that the store names for the job's run. */
public record OwnerSelector(
    Peers peers, Function<FileRow, List<String>> nodesFor, RandomGenerator random) {
  /** The live ones but this, the trusted first. */
  List<String> others(FileRow logs, String node) {
    return peers.live(shuffled(nodesFor.apply(logs))).stream()
        .map(Member::id)
        .filter(id -> !id.equals(node))
        .toList();
  }

  /** The node to try a job that this one could not do. Itself if there is no other. */
  String next(FileRow logs, String node) {
    return others(logs, node).stream().findFirst().orElse(node);
  }

  /**
   * The same for a job whose result could not be stored. The run's replicas may be cut off from
   * each other and not from the rest, so the job goes from one of them to an outsider, and back.
   */
  String ableToStore(FileRow logs, String node) {
    List<String> usual = nodesFor.apply(logs);
    return peers.sample(usual.size() + 1).stream()
        .map(Member::id)
        .filter(other -> usual.contains(node) && !usual.contains(other))
        .findFirst()
        .orElseGet(() -> next(logs, node));
  }

  private List<String> shuffled(List<String> nodes) {
    var copy = new ArrayList<>(nodes);
    Collections.shuffle(copy, random);
    return copy;
  }
}
