package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/**
 * The nodes that had runs when this version first opened an older one's catalog, and have not been
 * upgraded since. If they are down, neither the {@link Roster} nor a repaired record names them.
 */
public final class OlderHolderTable {
  /**
   * @param since the {@link ClusterClock} when they were listed
   */
  public record Listed(List<String> nodes, long since) {}

  private final Catalog catalog;

  OlderHolderTable(Catalog catalog) {
    this.catalog = catalog;
  }

  public Listed read() throws Unavailable {
    return parse(catalog.znodes().read(CatalogPaths.OLDER_HOLDERS));
  }

  public void remove(Collection<String> nodes) throws Unavailable {
    catalog
        .znodes()
        .update(
            CatalogPaths.OLDER_HOLDERS,
            OlderHolderTable::parse,
            old ->
                new Listed(
                    old.nodes().stream().filter(node -> !nodes.contains(node)).toList(),
                    old.since()));
  }

  /** Does nothing unless the catalog is still laid out as an older version's. */
  public void listIfNobodyHas() throws Unavailable {
    if (catalog.znodes().read(CatalogPaths.DELETING).isPresent()
        || catalog.znodes().read(CatalogPaths.OLDER_HOLDERS).isPresent()) {
      return;
    }
    var nodes = new TreeSet<String>();
    RunTable runs = catalog.runs();
    for (var scan = runs.scan(runs.names()); scan.next() instanceof RunEntry run; ) {
      if (run.exists()) {
        nodes.addAll(run.record().replicas());
      }
    }
    var listed = new Listed(List.copyOf(nodes), catalog.clock().now());
    catalog.znodes().commit(catalog.znodes().create(CatalogPaths.OLDER_HOLDERS, listed));
  }

  private static Listed parse(Optional<Znode> found) {
    return found.map(znode -> znode.as(Listed.class)).orElse(new Listed(List.of(), 0));
  }
}
