package io.cutcheck.cluster.catalog.file;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.node.DrainList;
import java.util.ArrayList;
import java.util.List;

/**
 * Adds a replica to a file, takes one away, or both. It answers false, and lets the newcomer's copy
 * go, unless the file's row is still the one that the caller has seen.
 *
 * @param newcomer a node that has confirmed the file, or null
 * @param stamp with which it has confirmed it
 * @param displaced the replica that goes, or null
 */
public record MoveCopy(FileRow seen, String newcomer, long stamp, String displaced)
    implements Command<Boolean> {
  @Override
  public Boolean apply(Transaction tx) {
    List<String> newcomers = newcomer == null ? List.of() : List.of(newcomer);
    if (FileTable.FILES.get(tx, seen.name()).filter(seen::equals).isEmpty()
        || DrainList.read(tx).nodes().stream().anyMatch(newcomers::contains)) {
      new DiscardCopies(seen.name(), seen.blob(), newcomers).apply(tx);
      return false;
    }
    var replicas = new ArrayList<>(seen.replicas());
    replicas.remove(displaced);
    if (newcomer != null) {
      FileTable.requireFresh(tx, stamp);
      replicas.remove(newcomer);
      replicas.add(newcomer);
    }
    if (replicas.isEmpty()) {
      throw new IllegalArgumentException(seen.name() + " would have no replica");
    }
    FileTable.put(tx, new FileRow(seen.name(), seen.blob(), replicas));
    return true;
  }
}
