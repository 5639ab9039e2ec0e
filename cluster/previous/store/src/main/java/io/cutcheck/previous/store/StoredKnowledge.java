package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunRecord;
import java.io.IOException;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * What a run's stored manifests know, which outlives a restore of the catalog.
 *
 * @param mayExceedCatalog whether one has more than the catalog, or could not be read
 * @param pinChanges the most changes of the pin that one may have counted
 * @param deleted whether a note, or the manifest of a later run of this name, says that this run
 *     was deleted
 * @param pinLost whether one has a pin of this very run that the catalog has lost
 * @param batchLost the same, for a batch that it has joined
 * @param lostCalls the tokens of this very run's lost acknowledgements, for its deletion to name
 */
public record StoredKnowledge(
    boolean mayExceedCatalog,
    int pinChanges,
    boolean deleted,
    boolean pinLost,
    boolean batchLost,
    List<Long> lostCalls) {
  public static final StoredKnowledge NONE = new StoredKnowledge(false, 0, false);

  /** How many changes of a pin a restore is taken to have lost, if nobody can say. */
  private static final int UNSEEN_CHANGES = 1000;

  public StoredKnowledge {
    lostCalls = lostCalls == null ? List.of() : List.copyOf(lostCalls);
  }

  StoredKnowledge(boolean mayExceedCatalog, int pinChanges, boolean deleted) {
    this(mayExceedCatalog, pinChanges, deleted, false, false, List.of());
  }

  /** The record with its pin set or taken off, later than any change that a restore has lost. */
  public RunRecord withPin(RunRecord run, boolean pinned, RandomGenerator random) {
    RunRecord record = pinned ? acknowledgeable(run, random) : run;
    return record.withPinned(pinned, pinChanges);
  }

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
   * The record under which the run is to be acknowledged again. Its new token spares it from the
   * deletions that a rebuild recalls. A catalog that has such a deletion may come back too, so a
   * run that is known to be named by one also gets a new nonce.
   */
  public RunRecord acknowledgeable(RunRecord run, RandomGenerator random) {
    RunRecord record = run.acknowledged(random.nextLong());
    return deleted ? record.withNonce(random.nextLong()) : record;
  }

  public StoredKnowledge and(StoredKnowledge other) {
    return new StoredKnowledge(
        mayExceedCatalog || other.mayExceedCatalog,
        Math.max(pinChanges, other.pinChanges),
        deleted || other.deleted,
        pinLost || other.pinLost,
        batchLost || other.batchLost,
        Stream.concat(lostCalls.stream(), other.lostCalls.stream()).distinct().toList());
  }
}
