package io.cutcheck.previous.store;

import io.cutcheck.cluster.common.Clock;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The runs that this node has to check or repair, each with the time when that is due. It also
 * remembers with which nodes each run is shared, so that a node's arrival or departure concerns
 * only those who share runs with it. Nothing here needs to survive a restart.
 *
 * <p>Ordinary repairs are {@linkplain RepairThrottle throttled}, and may take minutes between them.
 * So runs that are down to one copy have a lane of their own, and so have reviews, which free the
 * space of deleted runs. A replica that is a member may yet lack the files, so a run joins the
 * ordinary lane only after its copies have been counted.
 */
final class RepairQueue {
  /** Long enough for the write that noticed the lack to be in the catalog. */
  private static final Duration SOON = Duration.ofSeconds(1);

  private final Predicate<List<String>> areLastCopy;
  private final Map<String, List<String>> peersByRun = new HashMap<>();
  private final Set<String> lacking = new HashSet<>();
  private final DueRuns lastCopies;
  private final DueRuns uncounted;
  private final DueRuns repairs;
  private final DueRuns reviews;

  /** {@code areLastCopy} says whether a run is down to one copy if no other nodes have it. */
  RepairQueue(Clock clock, Predicate<List<String>> areLastCopy) {
    this.areLastCopy = areLastCopy;
    uncounted = new DueRuns(clock);
    lastCopies = new DueRuns(clock);
    repairs = new DueRuns(clock);
    reviews = new DueRuns(clock);
  }

  /** The catalog's word on who holds the run. */
  synchronized void heldBy(String run, List<String> replicas) {
    peersByRun.put(run, replicas.stream().map(String::intern).toList());
  }

  /** Nodes that may come to hold the run. */
  synchronized void sharedWith(String run, Collection<String> nodes) {
    var known = peersByRun.getOrDefault(run, List.of());
    heldBy(run, Stream.concat(known.stream(), nodes.stream()).distinct().toList());
  }

  synchronized void forget(String run) {
    peersByRun.remove(run);
    lacking.remove(run);
  }

  /** The run may have fewer copies than it should. */
  synchronized void lacking(String run) {
    lacking(run, SOON);
  }

  synchronized void lacking(String run, Duration delay) {
    lacking.add(run);
    laneOf(run).schedule(run, delay);
  }

  synchronized void whole(String run) {
    lacking.remove(run);
  }

  synchronized boolean isLacking(String run) {
    return lacking.contains(run);
  }

  synchronized List<String> lackingRuns() {
    return List.copyOf(lacking);
  }

  /** It may have come with an old or empty disk, and it may be the spare that others lacked. */
  synchronized void joined(String node) {
    List.copyOf(lacking).forEach(run -> lacking(run, Duration.ZERO));
    sharedRuns(node).forEach(run -> lacking(run, Duration.ZERO));
  }

  /** Has those runs repaired for whose holders the test is true. */
  synchronized void lackingIf(Predicate<List<String>> test) {
    peersByRun.forEach(
        (run, nodes) -> {
          if (test.test(nodes)) {
            lacking(run, Duration.ZERO);
          }
        });
  }

  synchronized List<String> holders(String run) {
    return peersByRun.getOrDefault(run, List.of());
  }

  /** Takes a run from {@link #uncounted} to its lane. */
  void counted(String run, List<String> withFiles) {
    (areLastCopy.test(withFiles) ? lastCopies : repairs).schedule(run, Duration.ZERO);
  }

  synchronized void left(String node, Duration grace) {
    sharedRuns(node)
        .forEach(
            run -> lacking(run, lacking.contains(run) || isLastCopy(run) ? Duration.ZERO : grace));
  }

  private List<String> sharedRuns(String node) {
    return peersByRun.entrySet().stream()
        .filter(entry -> entry.getValue().contains(node))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Has the run looked at, though no copy is known to be missing. */
  void schedule(String run, Duration delay) {
    reviews.schedule(run, delay);
  }

  synchronized void retry(String run, Duration delay) {
    (lacking.contains(run) ? laneOf(run) : reviews).schedule(run, delay);
  }

  DueRuns lastCopies() {
    return lastCopies;
  }

  DueRuns uncounted() {
    return uncounted;
  }

  DueRuns repairs() {
    return repairs;
  }

  DueRuns reviews() {
    return reviews;
  }

  private DueRuns laneOf(String run) {
    return isLastCopy(run) ? lastCopies : uncounted;
  }

  private boolean isLastCopy(String run) {
    return peersByRun.containsKey(run) && areLastCopy.test(peersByRun.get(run));
  }
}
