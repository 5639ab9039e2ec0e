package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.MissingRuns;
import io.cutcheck.cluster.catalog.Roster;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides when this disk is held against the catalog: before the node serves in a new session,
 * after it has connected again, and when another node has found a loss. From then on nobody answers
 * until so many disks have been compared that none of the others can know more.
 */
final class CatalogComparison {
  private static final String PATH = "/peer/compare";
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  /** Notes in {@link MissingRuns} what the disk has beyond the catalog. */
  interface Search {
    void findLosses() throws IOException;
  }

  private record Occasion(long session, long connection, long requests) {}

  private final Catalog catalog;
  private final Peers peers;
  private final ClusterTerms terms;
  private final Search search;
  private final AtomicLong requests = new AtomicLong();
  private volatile Occasion last;

  CatalogComparison(Catalog catalog, Peers peers, ClusterTerms terms, Search search) {
    this.catalog = catalog;
    this.peers = peers;
    this.terms = terms;
    this.search = search;
  }

  /** Called once, after the first {@link #compare}. */
  void start(BackgroundTasks tasks) {
    tasks.repeat("comparison", LOOK_EVERY, this::compareIfDue);
  }

  PeerEndpoint endpoint() {
    return PeerEndpoint.post(PATH, _ -> requests.incrementAndGet());
  }

  void compare() throws IOException {
    Occasion now = occasion();
    search.findLosses();
    Roster roster = catalog.roster().read();
    if (catalog.missing().hearFrom(peers.self().id(), roster, terms.copies())) {
      peers.all().stream()
          .filter(node -> !peers.isSelf(node.id()))
          .forEach(node -> peers.tell(node, PATH));
    }
    last = now;
  }

  /** In a new session the disk must first be bound, and that compares it. */
  private void compareIfDue() throws IOException {
    Occasion now = occasion();
    if (now.session() == last.session() && !now.equals(last)) {
      compare();
    }
  }

  private Occasion occasion() {
    return new Occasion(catalog.session(), catalog.connection(), requests.get());
  }
}
