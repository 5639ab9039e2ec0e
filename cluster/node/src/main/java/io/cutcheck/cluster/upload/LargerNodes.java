package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.cluster.NodeLimits;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.trace.Limits;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;

/**
 * The nodes that might take a run which this one can't. No client repeats a rejected upload, so a
 * run is too large only if it is for every node, also for those that are down.
 */
public final class LargerNodes {
  /** Where a node tells its limits to a peer that finds none in the catalog. */
  public static final String PATH = "/peer/limits";

  private static final int MOST_FAILURES = 4;
  private static final Duration ONCE_ANNOUNCED = Duration.ofDays(1);
  private static final Duration POLL = Duration.ofMillis(200);

  /** Has a peer validate the upload and store it. */
  interface Sender {
    UploadReceipt sendTo(Member peer) throws IOException, InterruptedException;
  }

  private final Catalog catalog;
  private final Peers peers;
  private final NodeLimits own;
  private volatile boolean announced;

  LargerNodes(Catalog catalog, Peers peers, Limits limits) {
    this.catalog = catalog;
    this.peers = peers;
    own =
        new NodeLimits(
            limits.lineBytes(),
            limits.processes(),
            limits.events(),
            limits.logBytes(),
            limits.memoryBytes());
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

  /** The cluster's answer to what a peer has rejected, for a node that may not look for itself. */
  UploadReceipt askAny(UploadReceipt rejection, Sender sender)
      throws IOException, InterruptedException {
    SortedMap<String, NodeLimits> others = others();
    if (!(largest(others, Set.of()).orElse(null) instanceof Member peer)) {
      return rejection;
    }
    UploadReceipt receipt = sender.sendTo(peer);
    return receipt.isTooLarge() ? appeal(others.get(peer.id()), receipt, sender) : receipt;
  }

  /**
   * The cluster's answer to an upload that this node has found too large.
   *
   * @throws Unavailable if a node that might take it can't do so now
   */
  UploadReceipt appeal(UploadReceipt rejection, Sender sender)
      throws IOException, InterruptedException {
    return appeal(own, rejection, sender);
  }

  private UploadReceipt appeal(NodeLimits exceeded, UploadReceipt rejection, Sender sender)
      throws IOException, InterruptedException {
    SortedMap<String, NodeLimits> hopeful = others();
    var failed = new HashSet<String>();
    UploadReceipt receipt = rejection;
    keepThoseBeyond(exceeded, receipt, hopeful);
    while (failed.size() < MOST_FAILURES
        && largest(hopeful, failed).orElse(null) instanceof Member peer) {
      try {
        receipt = sender.sendTo(peer);
      } catch (IOException e) {
        WaitingClient.require();
        failed.add(peer.id());
        continue;
      }
      keepThoseBeyond(hopeful.get(peer.id()), receipt, hopeful);
    }
    if (!hopeful.isEmpty()) {
      throw new Unavailable(
          ("this run is too large for this node. %1$s has higher limits, and is away or busy."
                  + " If it is gone for good, run \"cutcheck cluster drain --server URL %1$s\"")
              .formatted(String.join(" ", hopeful.keySet().stream().limit(5).toList())));
    }
    return receipt;
  }

  /** Keeps the nodes that might do better than one with these limits, which gave this answer. */
  private static void keepThoseBeyond(
      NodeLimits limits, UploadReceipt receipt, Map<String, NodeLimits> nodes) {
    nodes
        .values()
        .removeIf(
            other ->
                receipt.lacksMemory()
                    ? !other.hasMoreMemoryThan(limits)
                    : !receipt.isTooLarge() || !other.allowsMoreThan(limits));
  }

  /** Those that take runs, or would if they were there. */
  private SortedMap<String, NodeLimits> others() throws IOException {
    SortedMap<String, NodeLimits> all = catalog.read(new NodeLimits.OfAll());
    for (Member peer : peers.workers()) {
      if (!all.containsKey(peer.id()) && !peers.isSelf(peer.id())) {
        all.put(peer.id(), peers.get(peer, PATH, NodeLimits.class, Peers.POLL_TIMEOUT));
      }
    }
    Set<String> workers = peers.workers().stream().map(Member::id).collect(Collectors.toSet());
    all.keySet().removeAll(peers.draining());
    all.keySet()
        .removeIf(
            node -> peers.isSelf(node) || peers.find(node).isPresent() && !workers.contains(node));
    return all;
  }

  /** Of equal members, each node prefers another. */
  private Optional<Member> largest(Map<String, NodeLimits> nodes, Set<String> failed) {
    return Peers.rank(peers.self().id(), peers.live(List.copyOf(nodes.keySet()))).stream()
        .filter(peer -> !failed.contains(peer.id()))
        .max(
            Comparator.<Member, Boolean>comparing(peer -> peers.trusts(peer.id()))
                .thenComparingLong(peer -> nodes.get(peer.id()).memoryBytes()));
  }
}
