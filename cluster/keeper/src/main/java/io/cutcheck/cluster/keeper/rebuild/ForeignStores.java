package io.cutcheck.cluster.keeper.rebuild;

import io.cutcheck.cluster.keeper.rpc.LogCall;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;

/**
 * The members whose disks have the runs of another catalog.
 *
 * @param ids those of the other catalogs' stores
 */
public record ForeignStores(List<String> nodes, List<String> ids) {
  /** The store id is that of the catalog at hand, and empty for a blank one. */
  public static ForeignStores among(Map<String, LogCall.KnownPositions> shown, String storeId) {
    var nodes = new TreeSet<String>();
    var ids = new TreeSet<String>();
    shown.forEach(
        (node, its) -> {
          for (String id : its.storeIds()) {
            if (!id.equals(storeId)) {
              nodes.add(node);
              ids.add(id);
            }
          }
        });
    return new ForeignStores(List.copyOf(nodes), List.copyOf(ids));
  }

  static boolean anyHas(Map<String, LogCall.KnownPositions> shown, String storeId) {
    return shown.values().stream().anyMatch(its -> its.storeIds().contains(storeId));
  }

  /** For an operator. Empty if there are none. */
  public Optional<String> inWords() {
    return nodes.isEmpty()
        ? Optional.empty()
        : Optional.of(nodes + " hold the runs of another catalog");
  }
}
