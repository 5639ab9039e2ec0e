package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * How soon some nodes could finish a first check that has lost its owner. Such a run is late
 * already, and an idle or a fast machine gains far more than it costs to fetch the run.
 */
public final class SuccessorBids {
  /** Asks a node for its backlog with one more run, which it refuses to give if it takes none. */
  public static final String PATH = "/peer/backlog/with-one-more";

  private static final int ASKED = 12;

  private record Bid(String node, Long backlog) {}

  private final List<Bid> bids;

  private SuccessorBids(List<Bid> bids) {
    this.bids = new ArrayList<>(bids);
  }

  static SuccessorBids collect(Peers peers, String formerOwner) throws InterruptedException {
    var asked = new ArrayList<>(peers.sample(ASKED));
    asked.add(peers.self());
    asked.removeIf(node -> node.id().equals(formerOwner));
    return new SuccessorBids(
        peers.poll(asked, node -> ask(peers, node)).stream()
            .filter(bid -> bid.backlog() != null)
            .toList());
  }

  private static Bid ask(Peers peers, Member node) {
    try {
      return new Bid(node.id(), peers.get(node, PATH, Long.class, Peers.POLL_TIMEOUT));
    } catch (IOException e) {
      return new Bid(node.id(), null);
    }
  }

  /** The best that is left. Each node is given one job. */
  Optional<String> take() {
    Optional<Bid> best = bids.stream().min(Comparator.comparing(Bid::backlog));
    best.ifPresent(bids::remove);
    return best.map(Bid::node);
  }
}
