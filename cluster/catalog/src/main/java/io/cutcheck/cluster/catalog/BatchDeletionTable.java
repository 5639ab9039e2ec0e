package io.cutcheck.cluster.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.common.Unavailable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The deletions of batches that are decided and not yet done. A batch has too many runs for one
 * transaction, so one record decides. From then on nobody is shown the batch, and any node may
 * delete the rest, on behalf of the very same call.
 */
public final class BatchDeletionTable {
  /** In a decision, the least {@link RunRecord#clock} that shows a later upload. */
  private static final String LATER_FROM = "laterFrom";

  private final Znodes znodes;

  BatchDeletionTable(Znodes znodes) {
    this.znodes = znodes;
  }

  /** The same where all nodes are of this version. */
  public void decide(String batch, CallArrival call) throws Unavailable {
    decide(batch, call, false);
  }

  /**
   * Under the call's guard. It replaces an unfinished one, all of whose runs it is meant for.
   *
   * @param isMixed whether an older version may be about. Such a node writes nothing for a repeated
   *     upload unless the clock has moved, so the decision moves it
   */
  public void decide(String batch, CallArrival call, boolean isMixed) throws Unavailable {
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      Znode clock = ClusterClock.read(znodes);
      long next = clock.as(Long.class) + ClusterClock.STEP;
      Znode old = znodes.read(path(batch)).orElse(null);
      // A call that was sent before that decision is not meant for what has come since either.
      boolean isAsOld = old != null && old.changed() > call.earliest();
      ObjectNode record = CatalogJson.MAPPER.valueToTree(call);
      record.put(LATER_FROM, isAsOld ? Math.min(next, laterFrom(old)) : next);
      var change = new ArrayList<ZnodeOp>();
      change.add(
          old == null ? znodes.create(path(batch), record) : znodes.set(path(batch), record, -1));
      if (isMixed) {
        change.add(znodes.set(CatalogPaths.CLOCK, next, clock.version()));
      }
      if (znodes.commit(change)) {
        return;
      }
    }
    throw Catalog.contended(batch);
  }

  /**
   * Tells the records that an older version, which leaves no mark, may have acknowledged again
   * since the decision. Once that has ended, any of such a version's may be among them.
   */
  public Predicate<RunRecord> renewedByOlderVersion(String batch) throws Unavailable {
    long from = znodes.read(path(batch)).map(BatchDeletionTable::laterFrom).orElse(Long.MIN_VALUE);
    return run -> run.acks() == null && run.clock() >= from;
  }

  private static long laterFrom(Znode decision) {
    return decision.as(JsonNode.class).path(LATER_FROM).asLong(Long.MAX_VALUE);
  }

  /** Takes this call's deletion off the list. That undoes nothing, so no guard has a say. */
  public void end(String batch, CallArrival call) throws Unavailable {
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      // Versions start again with each new record, but the list's own moves with each that ends.
      int list = znodes.read(CatalogPaths.BATCH_DELETIONS).map(Znode::version).orElse(-1);
      Znode record = znodes.read(path(batch)).orElse(null);
      if (record == null
          || record.as(CallArrival.class).nonce() != call.nonce()
          || znodes
              .tree()
              .commit(
                  List.of(
                      znodes.set(CatalogPaths.BATCH_DELETIONS, null, list),
                      znodes.delete(path(batch), record.version())))) {
        return;
      }
    }
    throw Catalog.contended(batch);
  }

  public List<String> batches() throws Unavailable {
    return znodes.children(CatalogPaths.BATCH_DELETIONS);
  }

  public Optional<CallArrival> read(String batch) throws Unavailable {
    return znodes.read(path(batch)).map(record -> record.as(CallArrival.class));
  }

  /** The condition that this call's deletion is still on the list, if it is now. */
  Optional<ZnodeOp> stillHas(CallArrival call) throws Unavailable {
    for (String batch : batches()) {
      if (read(batch).filter(call::equals).isPresent()) {
        return Optional.of(znodes.expect(path(batch), -1));
      }
    }
    return Optional.empty();
  }

  /** Fails while the batch is being deleted. The result is for {@link #requireNoneSince}. */
  public long requireNone(String batch) throws Unavailable {
    long last = lastStep(batch);
    if (read(batch).isPresent()) {
      throw beingDeleted(batch);
    }
    return last;
  }

  public void requireNoneSince(String batch, long last) throws Unavailable {
    if (lastStep(batch) > last) {
      throw beingDeleted(batch);
    }
  }

  /** Each transaction of a deletion leaves this mark. */
  public long lastStep(String batch) throws Unavailable {
    return znodes
        .read(CatalogPaths.mark(CallIntent.deletionOfBatch(batch)))
        .map(Znode::changed)
        .orElse(0L);
  }

  private static Unavailable beingDeleted(String batch) {
    return new Unavailable("batch " + batch + " is being deleted; ask again when that is done");
  }

  private static String path(String batch) {
    return CatalogPaths.BATCH_DELETIONS + "/" + batch;
  }
}
