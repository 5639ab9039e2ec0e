package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.RunEntry;
import java.io.IOException;

/**
 * What a run's stored manifests know, which outlives a restore of the catalog.
 *
 * @param mayExceedCatalog whether one has more than the catalog, or could not be read
 * @param pinChanges the most changes of the pin that one has counted
 */
public record StoredKnowledge(boolean mayExceedCatalog, int pinChanges) {
  static final StoredKnowledge NONE = new StoredKnowledge(false, 0);
  public static final StoredKnowledge UNREAD = new StoredKnowledge(true, 0);

  /** A store, as far as it can be asked for that. */
  public interface Source {
    StoredKnowledge knowledgeOf(RunEntry run) throws IOException;
  }

  StoredKnowledge and(StoredKnowledge other) {
    return new StoredKnowledge(
        mayExceedCatalog || other.mayExceedCatalog, Math.max(pinChanges, other.pinChanges));
  }
}
