package io.cutcheck.cluster.migration;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.migration.OldTree.Znode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * What the tree says of a batch as a whole.
 *
 * @param deletion null unless its deletion was decided, and is not done
 * @param bindings the exact version of each name that was used in it, bare or exact
 */
record OldBatch(String name, Instant start, Deletion deletion, Map<String, String> bindings) {
  /** The call was sent between these two transactions, and is meant for what there was then. */
  record Deletion(long earliest, long latest) {}

  /** The oldest first. One began after all that the tree had then, unless a rebuild dates it. */
  static SequencedMap<String, OldBatch> readAll(OldTree tree, OldSuites suites) {
    var roots = new ArrayList<>(tree.children("/batches").toList());
    roots.sort(Comparator.comparingLong(root -> root.stat().getCzxid()));
    var places = new TreeMap<String, Instant>();
    Instant latest = Instant.MIN;
    for (Znode root : roots) {
      Instant start = OldCatalog.startOf(root);
      Instant place = start.isAfter(latest) || root.data().length > 0 ? start : latest.plusNanos(1);
      places.put(root.name(), place);
      latest = place.isAfter(latest) ? place : latest;
    }
    roots.sort(Comparator.comparing(root -> places.get(root.name())));
    var all = new LinkedHashMap<String, OldBatch>();
    Set<String> going = new HashSet<>(tree.names("/batch-deletions"));
    for (Znode root : roots) {
      String name = root.name();
      Deletion deletion =
          going.contains(name)
              ? tree.read("/batch-deletions/" + name, Deletion.class).orElse(null)
              : null;
      all.put(name, new OldBatch(name, OldCatalog.startOf(root), deletion, new TreeMap<>()));
    }
    // A key with a plus is a remark on another.
    tree.children("/bindings")
        .filter(binding -> !binding.name().contains("+"))
        .forEach(
            binding -> {
              List<String> key = List.of(binding.name().split(","));
              if (all.get(key.getFirst()) instanceof OldBatch batch) {
                String stored = binding.as(JsonNode.class).path("stored").asText();
                batch.bindings.put(key.getLast(), suites.version(stored).exactName());
              }
            });
    return all;
  }

  /** Whether its deletion is meant for what that transaction has written. */
  boolean deletes(long transaction) {
    return deletion != null && transaction <= deletion.latest;
  }
}
