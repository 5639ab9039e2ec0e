package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.util.List;

/**
 * Hears of this node's own writes, so that the store can keep its copies of the records current.
 */
public interface CatalogListener {
  /** The run's own record may have changed. The writer waits for this, and fails if it does. */
  void recordChanged(String run) throws Unavailable;

  /** The run's checks or replicas may have changed. It must not block. */
  void checksChanged(String run);

  /** The same after a write that got no answer, and that this node's reads may not show yet. */
  void mayHaveChanged(String run);

  /**
   * A call is about to be answered. The writer waits until its note is stored, and fails if it
   * can't be.
   *
   * @param near the nodes that have or had the run
   */
  void noted(Note note, List<String> near) throws Unavailable;

  /**
   * A suite, an issue or a binding may have changed. The writer waits for this, and fails if it
   * does.
   *
   * @param change the suite or issue; bindings are not in it, since they don't last
   */
  void sharedChanged(SharedRecords change) throws Unavailable;

  /**
   * A version of a suite is about to be chosen. Puts back the texts that the catalog has lost, as
   * far as a copy can be reached.
   */
  void recallSuites() throws Unavailable;

  /** A member of an older version was seen, and the catalog says so. */
  void olderVersionSeen();

  /** A suite was added or a binding removed. It must not block. */
  void suitesChanged();
}
