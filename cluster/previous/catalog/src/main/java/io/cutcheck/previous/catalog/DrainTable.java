package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * The nodes that an operator wants to take away. They get no new runs, and hand over those that
 * they have.
 */
public final class DrainTable {
  private final Znodes znodes;

  DrainTable(Znodes znodes) {
    this.znodes = znodes;
  }

  public Set<String> nodes() throws Unavailable {
    return parse(znodes.read(CatalogPaths.DRAINING));
  }

  /** Also reports the next change; see {@link ZnodeTree#readAndWatch}. */
  public Set<String> nodesAndWatch(Consumer<String> listener) throws Unavailable {
    return parse(znodes.tree().readAndWatch(CatalogPaths.DRAINING, listener));
  }

  /**
   * Raises every fence in the same step. So a writer that chose replicas by the earlier list can't
   * commit.
   */
  public void update(UnaryOperator<Set<String>> change) throws Unavailable {
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      Znode old =
          znodes
              .read(CatalogPaths.DRAINING)
              .orElseThrow(() -> new Unavailable("the catalog is not laid out"));
      var operations = new ArrayList<ZnodeOp>();
      operations.add(
          znodes.set(CatalogPaths.DRAINING, change.apply(parse(Optional.of(old))), old.version()));
      CatalogPaths.runShards().forEach(shard -> operations.add(znodes.set(shard, null, -1)));
      if (znodes.commit(operations)) {
        return;
      }
    }
    throw Catalog.contended("the list of draining nodes");
  }

  private static Set<String> parse(Optional<Znode> znode) {
    return znode
        .filter(found -> found.data().length > 0)
        .map(found -> new TreeSet<>(List.of(found.as(String[].class))))
        .orElseGet(TreeSet::new);
  }
}
