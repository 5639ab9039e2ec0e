package io.cutcheck.cluster.store.repair;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.catalog.node.CancelDrain;
import io.cutcheck.cluster.catalog.node.NodeRow;
import io.cutcheck.cluster.catalog.node.StartDrain;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.FilePage;
import io.cutcheck.cluster.store.StoreView;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;

/**
 * Starts and cancels drains. Repair then moves the files.
 *
 * @param servers how many embedded ZooKeeper servers there are, up or down
 */
public record Drains(Catalog catalog, Peers peers, IntSupplier servers) {
  /** The drain can't be had. The message says why. */
  public static final class Refused extends Exception {
    private final boolean unknownNode;

    Refused(String message, boolean unknownNode) {
      super(message);
      this.unknownNode = unknownNode;
    }

    /** If not, it conflicts with the state of the cluster. */
    public boolean isOfUnknownNode() {
      return unknownNode;
    }
  }

  /** Those of these nodes that have ever joined. */
  public record ReadKnown(List<String> nodes) implements Query<List<String>> {
    @Override
    public List<String> read(Rows rows) {
      return nodes.stream().filter(node -> NodeRow.TABLE.has(rows, node)).toList();
    }
  }

  /** Those of these nodes that are not known to have left without a ZooKeeper server. */
  public record ReadKeepers(List<String> nodes) implements Query<List<String>> {
    @Override
    public List<String> read(Rows rows) {
      return nodes.stream().filter(node -> NodeRow.mayRunZooKeeper(rows, node)).toList();
    }
  }

  /**
   * A node that is down is given up for good.
   *
   * @param copies how many members must stay
   */
  public void start(Call call, List<String> nodes, int copies) throws Unavailable, Refused {
    StoreView view = catalog.read(new StoreView.Read(0, null));
    var known = new HashSet<>(catalog.readRecent(new ReadKnown(nodes)));
    known.addAll(view.drain().nodes());

    known.addAll(catalog.readRecent(new FilePage.ReadHolders()));
    List<Member> members = peers.all();
    List<String> ids = members.stream().map(Member::id).toList();
    List<String> down = nodes.stream().filter(node -> !ids.contains(node)).toList();
    for (String node : down) {
      if (!known.contains(node)) {
        throw new Refused("member " + node + "; /v1/cluster lists their ids", true);
      }
    }
    for (Member member : members) {
      if (member.runsZooKeeper() && nodes.contains(member.id())) {
        throw new Refused(
            member.id()
                + " runs a ZooKeeper server; hand that over first, with --replace-keeper on another"
                + " node",
            false);
      }
    }
    // A keeper's machine is the cluster's for as long as its server is.
    if (copies > 1
        && Terms.DISKS.equals(view.terms().location())
        && !view.layout().isSpannedBy(members)
        && keepersAmong(down) instanceof List<String> keepers
        && !keepers.isEmpty()) {
      throw new Refused(
          "only one machine or zone is left, and %s ran a ZooKeeper server in another. Start that again, or first replace it, with --replace-keeper on another node"
              .formatted(String.join(", ", keepers)),
          false);
    }
    int mustStay = Math.max(1, copies);
    if (!catalog.execute(new StartDrain(call, nodes, down, ids, mustStay))) {
      long staying = ids.stream().filter(id -> !nodes.contains(id) && !view.drains(id)).count();
      throw new Refused(
          "only " + staying + " nodes would stay, and " + mustStay + " are needed", false);
    }
  }

  /** Without a list, for all nodes. */
  public void cancel(Call call, Optional<List<String>> nodes) throws Unavailable {
    catalog.execute(new CancelDrain(call, nodes.orElse(null)));
  }

  /** None may go while it runs a ZooKeeper server, or its disk has what others' rows count on. */
  public DrainStatus status() throws Unavailable {
    DrainStatus files = catalog.read(new DrainStatus.Read());
    if (!files.mayGo()) {
      return files;
    }
    boolean onDisks =
        Terms.DISKS.equals(catalog.readRecent(new StoreView.Read(0, null)).terms().location());
    List<String> draining = List.copyOf(files.nodes().keySet());
    List<String> unconfirmed =
        peers.live(draining).stream()
            .filter(node -> onDisks && mayHaveSpareCopies(node))
            .map(Member::id)
            .toList();
    return files.heldBy(keepersAmong(draining), unconfirmed, false);
  }

  /** A keeper whose server is down has been replaced once members run all the servers. */
  private List<String> keepersAmong(List<String> nodes) throws Unavailable {
    List<String> running =
        peers.all().stream().filter(Member::runsZooKeeper).map(Member::id).distinct().toList();
    List<String> stopped =
        running.size() >= servers.getAsInt()
            ? List.of()
            : catalog.readRecent(new ReadKeepers(nodes));
    return nodes.stream().filter(node -> running.contains(node) || stopped.contains(node)).toList();
  }

  private boolean mayHaveSpareCopies(Member node) {
    try {
      return peers.get(node, DiskSweeper.SPARES, Boolean.class, Peers.POLL_TIMEOUT);
    } catch (IOException silent) {
      return true;
    }
  }
}
