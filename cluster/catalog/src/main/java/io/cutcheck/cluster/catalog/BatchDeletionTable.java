package io.cutcheck.cluster.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.util.List;
import java.util.Optional;

/**
 * The deletions of batches that are decided and not yet done. A batch has too many runs for one
 * transaction, so one record decides. From then on nobody is shown the batch, and any node may
 * delete the rest, on behalf of the very same call.
 */
public final class BatchDeletionTable {
  private final Znodes znodes;

  BatchDeletionTable(Znodes znodes) {
    this.znodes = znodes;
  }

  /** Under the call's guard. It replaces an unfinished one, all of whose runs it is meant for. */
  public void decide(String batch, CallArrival call) throws Unavailable {
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      if (znodes.commit(znodes.create(path(batch), call))
          || znodes.commit(znodes.set(path(batch), call, -1))) {
        return;
      }
    }
    throw Catalog.contended(batch);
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
