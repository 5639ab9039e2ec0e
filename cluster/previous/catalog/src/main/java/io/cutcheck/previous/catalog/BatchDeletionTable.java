package io.cutcheck.previous.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.common.Unavailable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * The deletions of batches that are decided and not yet done. A batch has too many runs for one
 * transaction, so one record decides. From then on nobody is shown the batch, and any node may
 * delete the rest, on behalf of the very same call.
 */
public final class BatchDeletionTable {
  /** In a decision, the least {@link RunRecord#clock} that shows a later upload. */
  private static final String LATER_FROM = "laterFrom";

  /** Whether an older version may have been about then. */
  private static final String MIXED = "mixed";

  /** The mark of the {@link OlderVersions} then. */
  private static final String OLDER_VERSIONS = "olderVersions";

  /** Tells the runs that an older version, which leaves no mark, may have acknowledged again. */
  public interface Renewals {
    boolean mayInclude(RunRecord run) throws Unavailable;
  }

  private final Catalog catalog;
  private final Znodes znodes;

  BatchDeletionTable(Catalog catalog) {
    this.catalog = catalog;
    this.znodes = catalog.znodes();
  }

  /** The same where all nodes are of this version. */
  public void decide(String batch, CallArrival call) throws Unavailable {
    decide(batch, call, false);
  }

  /**
   * Under the call's guard. It replaces an unfinished one, all of whose runs it is meant for.
   *
   * <p>An older version may join at any time, and writes nothing for a repeated upload unless the
   * clock is past the run's. So the decision moves it there.
   *
   * @param isMixed whether such a version may be about already
   */
  public void decide(String batch, CallArrival call, boolean isMixed) throws Unavailable {
    long next = readingPast(batch);
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      Znode old = znodes.read(path(batch)).orElse(null);
      ObjectNode record = CatalogJson.MAPPER.valueToTree(call);
      record.put(LATER_FROM, next).put(MIXED, isMixed);
      record.put(OLDER_VERSIONS, catalog.olderVersions().mark());
      // A call that was sent before that decision is not meant for what has come since either.
      if (old != null && old.changed() > call.earliest()) {
        record.put(LATER_FROM, Math.min(next, laterFrom(old)));
        record.put(MIXED, isMixed || hasMetOlderVersion(old));
      }
      var change = new ArrayList<ZnodeOp>();
      change.add(
          old == null ? znodes.create(path(batch), record) : znodes.set(path(batch), record, -1));
      change.addAll(catalog.clock().reaching(next));
      if (znodes.commit(change)) {
        return;
      }
    }
    throw Catalog.contended(batch);
  }

  /** The clock's present reading, unless one of the batch's runs has that already. */
  private long readingPast(String batch) throws Unavailable {
    long now = catalog.clock().now();
    long past = now;
    RunTable.Scan runs = catalog.runs().scan(catalog.batches().runs(batch));
    for (RunEntry run = runs.next(); run != null; run = runs.next()) {
      if (run.exists()) {
        past = Math.max(past, Math.min(run.record().clock(), now + ClusterClock.STEP - 1) + 1);
      }
    }
    return past;
  }

  /**
   * Those since the decision. Once that has ended, any record of such a version may be among them.
   *
   * <p>A call through this version can hide one. If it comes second, the record's tokens have
   * another origin. If it comes first, the older node has nothing to write, and only its presence
   * shows.
   */
  public Renewals renewals(String batch, BooleanSupplier mayHaveOlderNodes) throws Unavailable {
    Znode decision = znodes.read(path(batch)).orElse(null);
    long from = decision == null ? Long.MIN_VALUE : laterFrom(decision);
    return run ->
        run.clock() >= from
            && (run.acks() == null
                || decision != null
                    && (run.origin() != run.nonce()
                        || mayHaveOlderNodes.getAsBoolean()
                        || hasMetOlderVersion(decision)));
  }

  private boolean hasMetOlderVersion(Znode decision) throws Unavailable {
    JsonNode then = decision.as(JsonNode.class);
    return then.path(MIXED).asBoolean()
        || catalog.olderVersions().mark() instanceof Long mark
            && mark != then.path(OLDER_VERSIONS).asLong();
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
    return read(znodes, batch);
  }

  static Optional<CallArrival> read(Znodes znodes, String batch) throws Unavailable {
    return znodes.read(path(batch)).map(record -> record.as(CallArrival.class));
  }

  /** The condition that this call's deletion is still on the list, if it is now. */
  static Optional<ZnodeOp> stillHas(Znodes znodes, CallArrival call) throws Unavailable {
    for (String batch : znodes.children(CatalogPaths.BATCH_DELETIONS)) {
      if (read(znodes, batch).filter(call::equals).isPresent()) {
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
