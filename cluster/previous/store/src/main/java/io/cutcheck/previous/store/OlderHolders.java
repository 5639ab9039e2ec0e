package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.OlderHolderTable;
import io.cutcheck.previous.catalog.Roster;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The nodes of the {@link OlderHolderTable}. They obey every tombstone, whatever their manifests
 * know. So a run expires or goes with its batch only once too few of them are unheard to have taken
 * a pin that a restore has lost.
 */
record OlderHolders(
    Catalog catalog,
    Peers peers,
    ClusterTerms terms,
    RetentionPolicy retention,
    ManifestReplicator manifests) {
  /** What they know of the run. They need not be its replicas: repair may have replaced them. */
  StoredKnowledge hear(RunEntry run) throws Unavailable {
    OlderHolderTable.Listed listed = catalog.olderHolders().read();
    StoredKnowledge all = StoredKnowledge.NONE;
    // Those that are gone for good must not fill the disks.
    if (listed.nodes().isEmpty()
        || retention.isOver(
            Math.max(listed.since(), catalog.missing().unmixedSince()), catalog.clock().now())) {
      return all;
    }
    Roster roster = catalog.roster().read();
    var unheard = new ArrayList<>(listed.nodes());
    unheard.removeAll(catalog.draining().nodes());
    for (Member node : peers.trustedFirst(peers.live(unheard))) {
      if (mayKnowAlone(unheard, roster)
          && manifests.ask(node, run, Peers.POLL_TIMEOUT).orElse(null)
              instanceof StoredKnowledge theirs) {
        all = all.and(theirs);
        unheard.remove(node.id());
      }
    }
    if (mayKnowAlone(unheard, roster)) {
      throw new Unavailable(
          "%s may be of an older version, and know of a pin of %s. Upgrade them, or start them and run \"cutcheck cluster rebuild\". With --force that gives them up"
              .formatted(String.join(", ", unheard), run.name()));
    }
    return all;
  }

  /** All that is to be known before the run expires. */
  StoredKnowledge beforeExpiry(RunEntry run) throws IOException {
    try {
      return hear(run).and(manifests.knowledgeOf(run));
    } catch (Unavailable unheard) {
      return StoredKnowledge.unread(run);
    }
  }

  private boolean mayKnowAlone(List<String> nodes, Roster roster) {
    return roster.nodes().keySet().containsAll(nodes)
        ? roster.mayHaveOnlyCopies(roster.holders(nodes::contains), terms.copies())
        : nodes.size() > terms.copies() / 2;
  }
}
