package io.cutcheck.cluster.catalog;

import io.cutcheck.cluster.common.Unavailable;

/**
 * Hears of this node's own writes, so that the store can keep its copies of the records current.
 */
public interface CatalogListener {
  /** The run's own record may have changed. The writer waits for this, and fails if it does. */
  void recordChanged(String run) throws Unavailable;

  /** The run's checks or replicas may have changed. It must not block. */
  void checksChanged(String run);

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

  /** A suite was added or a binding removed. It must not block. */
  void suitesChanged();
}
