package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.node.NodeLimits;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.RunValidator;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The nodes that might take a run which this one can't. No client repeats a rejected upload, so a
 * run is too large only if it is for every node, also for those that are down.
 */
public final class LargerNodes {

  private static final Duration ONCE_ANNOUNCED = Duration.ofDays(1);
  private static final Duration POLL = Duration.ofMillis(200);

  /** Reads something of an upload. */
  interface Reading<T> {
    T within(Limits limits) throws RejectedRun, IOException, InterruptedException;
  }

  private record OfWorkers() implements Query<SortedMap<String, NodeLimits>> {
    @Override
    public SortedMap<String, NodeLimits> read(Rows rows) {
      return NodeLimits.ofWorkers(rows);
    }
  }

  private final Catalog catalog;
  private final Peers peers;
  private final NodeLimits own;
  private volatile boolean announced;

  public LargerNodes(Catalog catalog, Peers peers, Limits limits) {
    this.catalog = catalog;
    this.peers = peers;
    own = RunValidator.limits(limits);
  }

  public NodeLimits own() {
    return own;
  }

  /** Tells the catalog this node's limits, unless that would found a blank cluster. */
  public void announce() throws Unavailable {
    if (catalog.barrier() > 0) {
      catalog.execute(new NodeLimits.Announce(peers.self().id(), own));
      announced = true;
    }
  }

  public void announceOnceFounded(BackgroundTasks tasks) {
    tasks.repeat(
        "limits",
        POLL,
        () -> {
          if (!announced && catalog.position() > 0) {
            announce();
          }
          if (announced) {
            tasks.clock().sleep(ONCE_ANNOUNCED);
          }
        });
  }

  /** Fails if another node takes a tar of this length, which this one does not even receive. */
  public void requireNoneTakes(long tarBytes) throws IOException {
    for (var other : others().entrySet()) {
      if (other.getValue().logBytes() >= tarBytes) {
        throw new Unavailable(
            "this node's --max-log-bytes is %d, and that of %s is %d; send the run there"
                .formatted(own.logBytes(), other.getKey(), other.getValue().logBytes()));
      }
    }
  }

  /**
   * Within this node's limits or, if those are too low, the highest counts that any node allows.
   */
  <T> T read(Reading<T> reading) throws RejectedRun, IOException, InterruptedException {
    try {
      return reading.within(RunValidator.limits(own));
    } catch (RejectedRun e) {
      if (e.problems().stream().noneMatch(it -> it.code() == Problem.Code.TOO_LARGE)) {
        throw e;
      }
      NodeLimits highest = others().values().stream().reduce(own, NodeLimits::withCountsOf);
      if (highest.equals(own)) {
        throw e;
      }
      return reading.within(RunValidator.limits(highest));
    }
  }

  /** Fails if another node has more memory, for logs that this one has too little to read. */
  void requireNoneHasMoreMemory() throws Unavailable {
    for (var other : others().entrySet()) {
      if (other.getValue().hasMoreMemoryThan(own)) {
        throw new Unavailable("this run is too large for this node; send it to " + other.getKey());
      }
    }
  }

  /** The answer of a node that is up and has so much memory. Empty if there is none. */
  <T> Optional<T> ask(long memoryBytes, String path, Object question, Class<T> answer)
      throws IOException {
    SortedMap<String, NodeLimits> able = others();
    able.values().removeIf(it -> it.memoryBytes() < memoryBytes);
    List<Member> live =
        peers.trustedFirst(Peers.rank(peers.self().id(), peers.live(List.copyOf(able.keySet()))));
    return live.isEmpty()
        ? Optional.empty()
        : Optional.of(
            peers.post(live.getFirst(), path, question, answer, WaitingClient.patienceLeft()));
  }

  private SortedMap<String, NodeLimits> others() throws Unavailable {
    var all = new TreeMap<>(catalog.read(new OfWorkers()));
    all.remove(peers.self().id());
    return all;
  }
}
