package io.cutcheck.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Looks at the disks and the bucket after every block, and between blocks, for a copy that is gone
 * though the catalog names it. A disk that was replaced counts as having what it had.
 */
final class NamedCopies {
  private record Copy(Path store, String file) {}

  private final SimulatedStores stores;
  private final List<String> violations = new ArrayList<>();
  private Map<String, FileRow> named = Map.of();
  private Set<Copy> present = Set.of();
  private boolean watching = true;

  NamedCopies(SimulatedCluster cluster, SimulatedStores stores) {
    this.stores = stores;
    stores.catalog().watch(FileTable.FILES.key(), this::look);
    cluster.clients().repeat("looking at the disks", Duration.ofMillis(250), this::look);
    look();
  }

  /** Ends the watch. */
  void assertNoneWasRemoved() {
    look();
    watching = false;
    assertThat(violations).as("named copies that were gone").isEmpty();
  }

  private void look() {
    if (!watching || !violations.isEmpty() || !stores.isOpen()) {
      return;
    }
    var rows = new HashMap<String, FileRow>();
    var copies = new HashSet<Copy>();
    for (FileRow file : stores.files()) {
      rows.put(file.name(), file);
      if (stores.medium() == Medium.BUCKET) {
        require(stores.bucket().objects().containsKey(file.name()), file + " is not in the bucket");
      } else {
        lookAtDisks(file, copies);
      }
    }
    named = rows;
    present = copies;
  }

  private void lookAtDisks(FileRow file, Set<Copy> copies) {
    FileRow before = named.get(file.name());
    if (before == null) {
      long had = file.replicas().stream().filter(node -> hadIt(node, file)).count();
      require(had >= 2, file + " was named with " + had + " copies");
    }
    for (String node : file.replicas()) {
      if (before != null && !before.replicas().contains(node)) {
        require(hadIt(node, file), file + " was moved to " + node + ", which lacks it");
      }
      var copy = new Copy(stores.folderOf(node), file.name());
      if (Files.exists(copy.store().resolve(file.name()))) {
        copies.add(copy);
      } else {
        require(!present.contains(copy), file + " was removed from " + node);
      }
    }
  }

  private boolean hadIt(String node, FileRow file) {
    return stores.foldersOf(node).stream().anyMatch(it -> Files.exists(it.resolve(file.name())));
  }

  private void require(boolean holds, String violation) {
    if (!holds) {
      violations.add(violation);
    }
  }
}
