package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.catalog.RunRecord;
import java.io.IOException;
import java.util.random.RandomGenerator;

/**
 * What a run's stored manifests know, which outlives a restore of the catalog.
 *
 * @param mayExceedCatalog whether one has more than the catalog, or could not be read
 * @param pinChanges the most changes of the pin that one may have counted
 * @param deleted whether one is of a later run of this name, which says that this run was deleted
 */
public record StoredKnowledge(boolean mayExceedCatalog, int pinChanges, boolean deleted) {
  static final StoredKnowledge NONE = new StoredKnowledge(false, 0, false);

  /** How many changes of a pin a restore is taken to have lost, if nobody can say. */
  private static final int UNSEEN_CHANGES = 1000;

  /** A store, as far as it can be asked for that. */
  public interface Source {
    StoredKnowledge knowledgeOf(RunEntry run) throws IOException;
  }

  /** What has to be assumed of manifests that can't be read just now. */
  public static StoredKnowledge unread(RunEntry run) {
    int counted = run.record().annotations().pinChanges();
    return new StoredKnowledge(
        true, Math.min(counted, Integer.MAX_VALUE / 2) + UNSEEN_CHANGES, false);
  }

  /**
   * The record under which the run is to be acknowledged again. A rebuild carries out the deletions
   * that a restore has lost, so a run that one of those names begins anew.
   */
  public RunRecord acknowledgeable(RunRecord run, RandomGenerator random) {
    return deleted ? run.withNonce(random.nextLong()) : run;
  }

  StoredKnowledge and(StoredKnowledge other) {
    return new StoredKnowledge(
        mayExceedCatalog || other.mayExceedCatalog,
        Math.max(pinChanges, other.pinChanges),
        deleted || other.deleted);
  }
}
