package io.cutcheck.detect.search;

import io.cutcheck.detect.search.ledger.SearchedRange;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;

/**
 * A search's connection to the workers that run its units, used from that search's thread alone.
 * Whatever a session does, in what order it runs units and which checkpoints it keeps, changes only
 * the time that the search takes.
 */
public interface WorkerSession extends AutoCloseable {
  /** The state of a search after so many steps. It serves any budget of at least that many. */
  record Checkpoint(long steps, byte[] state) {}

  /** For a search that this machine passes over on its way to the one that it helps with. */
  WorkerSession PASSED_OVER =
      new WorkerSession() {
        @Override
        public Supplier<byte[]> submit(byte[] unit) {
          throw new CancellationException("this search is passed over");
        }

        @Override
        public boolean isForAnotherTask() {
          return true;
        }
      };

  /**
   * Has the unit run; the result waits for its outcome. The search waits in the order in which it
   * submits, and has a few hundred units out at most.
   */
  Supplier<byte[]> submit(byte[] unit);

  /**
   * Whether this machine has come only to help with another search of the same question. This one
   * should then give up at once.
   */
  default boolean isForAnotherTask() {
    return false;
  }

  /** The state of this very question at an earlier checkpoint, within the budget. */
  default Optional<byte[]> checkpoint(long budget) {
    return Optional.empty();
  }

  /** That state can't be read. The search starts afresh, and its checkpoints replace that one. */
  default void refuseCheckpoint() {}

  /** Called often. A checkpoint can be had during the call, unless it would be too large. */
  default void passed(
      Supplier<SearchProgress> progress, Supplier<Optional<Checkpoint>> checkpoint) {}

  /** A unit's result has arrived, and says that this range of the space has no witness. */
  default void searched(SearchedRange range) {}

  /** The search has concluded that no cut is a witness. */
  default void exhausted() {}

  /** The budget has run out, and a larger one could go on from here. */
  default void suspend(Supplier<Optional<Checkpoint>> checkpoint) {}

  /** No outcome is wanted any more. */
  @Override
  default void close() {}
}
