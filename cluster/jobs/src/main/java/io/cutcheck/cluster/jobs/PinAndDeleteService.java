package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.BatchDeletionTable.Renewals;
import io.cutcheck.cluster.catalog.CallArrival;
import io.cutcheck.cluster.catalog.CallIntent;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.MarkTable;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.catalog.RunRecord;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.cluster.store.StoredKnowledge;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Pins runs, and deletes whole batches. The caller has caught up with the catalog. */
public record PinAndDeleteService(Catalog catalog, RunStore store) {
  private static final int RUNS_AT_ONCE = 16;

  /**
   * What became of a batch's runs.
   *
   * @param inOtherBatches how many have only left this batch
   * @param pinned those that stay, and keep the batch in being
   */
  public record BatchDeletion(int deleted, int inOtherBatches, List<String> pinned) {}

  private enum Fate {
    DELETED,
    LEFT,
    PINNED,
    KEPT_BY_A_LATER_CALL,
    KEPT_BY_AN_OLDER_NODE
  }

  /** False if there is no such run. */
  public boolean setPinned(String name, boolean pinned) throws IOException, InterruptedException {
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      RunEntry run = catalog.runs().read(name);
      if (!run.exists() || catalog.change(run).put(store.preparePin(run, pinned)).commit()) {
        return run.exists();
      }
    }
    throw Catalog.contended(name);
  }

  /**
   * Runs that have joined since the call arrived stay, and begin the batch anew. So do those that a
   * later call has stored again. The caller holds the call's guard.
   */
  public BatchDeletion deleteBatch(String batch, CallArrival arrival) throws IOException {
    catalog.missing().requireDeletable(batch); // The rebuild would bring the rest back.
    catalog.batches().requireNoneBackSince(batch, arrival);
    store.requireLastingDeletions();
    catalog.batchDeletions().decide(batch, arrival, store.mayHaveOlderNodes());
    return carryOut(batch, arrival, false);
  }

  /** Does what is left of a deletion that is decided. Several nodes may, at the same time. */
  BatchDeletion finishDeletion(String batch, CallArrival arrival) throws IOException {
    return carryOut(batch, arrival, true);
  }

  private BatchDeletion carryOut(String batch, CallArrival arrival, boolean isTakenOver)
      throws IOException {
    Renewals renewals = catalog.batchDeletions().renewals(batch, store::mayHaveOlderNodes);
    List<String> runs = catalog.batches().runs(batch, arrival);
    catalog.notes().ofBatchDeletions().begin(batch, runs, arrival, store.mayHaveOlderNodes());
    var overtaken = new AtomicReference<IOException>();
    List<Fate> fates;
    try {
      fates =
          runs.stream()
              .gather(
                  Gatherers.mapConcurrent(
                      RUNS_AT_ONCE,
                      run ->
                          unlessLate(
                              () -> removeOrRelease(run, batch, arrival, renewals), overtaken)))
              .toList();
      if (isTakenOver) {
        // A run leaves before its manifest says so, and no rebuild takes it out after the end.
        catalog.archive().awaitManifestsOfThoseThatLeft(batch);
      }
      unlessLate(() -> removeRest(batch, arrival, fates), overtaken);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    if (overtaken.get() != null) {
      catalog.notes().ofBatchDeletions().leaveIfOutdated(batch, arrival);
    }
    catalog.notes().ofBatchDeletions().end(batch, arrival);
    catalog.batchDeletions().end(batch, arrival);
    if (overtaken.get() != null) {
      throw overtaken.get();
    }
    if (fates.contains(Fate.KEPT_BY_AN_OLDER_NODE)) {
      throw new Unavailable(
          "a node of an older version may have stored run %s again while this call was under way; repeat it if you still mean it"
              .formatted(runs.get(fates.indexOf(Fate.KEPT_BY_AN_OLDER_NODE))));
    }
    return new BatchDeletion(
        Collections.frequency(fates, Fate.DELETED),
        Collections.frequency(fates, Fate.LEFT),
        IntStream.range(0, runs.size())
            .filter(at -> fates.get(at) == Fate.PINNED)
            .mapToObj(runs::get)
            .toList());
  }

  /** A later call keeps what it has touched, and no more, or the batch would stay half deleted. */
  private static Fate unlessLate(
      MarkTable.Work<Fate, IOException> step, AtomicReference<IOException> overtaken) {
    try {
      return step.run();
    } catch (IOException e) {
      if (!MarkTable.isTooLate(e)) {
        throw new UncheckedIOException(e);
      }
      overtaken.set(e);
      return Fate.KEPT_BY_A_LATER_CALL;
    }
  }

  /**
   * All that the batch has besides its runs. If it has had to keep some, it must not pass by them.
   * Nothing is done to one that a client has begun again.
   */
  private Fate removeRest(String batch, CallArrival arrival, List<Fate> fates) throws IOException {
    // An earlier attempt may have deleted runs, and failed before their notes were stored.
    catalog.notes().awaitDeletions();
    boolean isUnfinished =
        fates.contains(Fate.KEPT_BY_AN_OLDER_NODE)
            || fates.contains(Fate.KEPT_BY_A_LATER_CALL)
                && !catalog.batches().runs(batch).isEmpty();
    return catalog
        .marks()
        .guarded(
            arrival,
            isUnfinished ? CallIntent.leaveUnfinished(batch) : CallIntent.clearBatch(batch),
            () -> {
              if (isUnfinished) {
                catalog.notes().ofBatchDeletions().leaveUnfinished(batch, arrival);
                return Fate.KEPT_BY_A_LATER_CALL;
              }
              catalog.deleteBatch(batch);
              return Fate.DELETED;
            });
  }

  /** A run that another batch has leaves this one, unless a later call may have meant this one. */
  private Fate removeOrRelease(String name, String batch, CallArrival arrival, Renewals renewals)
      throws IOException {
    try {
      return remove(name, batch, arrival, renewals);
    } catch (IOException e) {
      // A restore may have lost the mark of an upload into this batch.
      if (!MarkTable.isTooLate(e) || catalog.marks().isOfEarlierEra(arrival)) {
        throw e;
      }
      var release = CallIntent.releaseFromBatch(batch, name);
      for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
        RunEntry run = catalog.runs().read(name);
        if (!run.exists() || !run.record().batches().contains(batch)) {
          return run.exists() ? Fate.LEFT : Fate.DELETED;
        }
        if (run.record().batches().size() == 1) {
          throw e; // The later call may have been refused, or have pinned it.
        }
        if (renewals.mayInclude(run.record())) {
          return Fate.KEPT_BY_AN_OLDER_NODE;
        }
        var change = catalog.change(run).put(run.record().without(batch));
        if (catalog.marks().guarded(arrival, release, change::commit)) {
          return Fate.LEFT;
        }
      }
      throw Catalog.contended(name);
    }
  }

  /**
   * Each change is conditional on the record, so a run that is pinned or shared meanwhile stays.
   */
  private Fate remove(String name, String batch, CallArrival arrival, Renewals renewals)
      throws IOException {
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      RunEntry run = catalog.runs().read(name);
      if (!run.exists()) {
        return Fate.DELETED;
      }
      RunRecord record = run.record();
      if (!record.batches().contains(batch)) {
        return Fate.LEFT;
      }
      boolean isShared = record.batches().size() > 1;
      if (!isShared && record.annotations().pinned()) {
        return Fate.PINNED;
      }
      if (renewals.mayInclude(record)) {
        return Fate.KEPT_BY_AN_OLDER_NODE;
      }
      // A restored catalog may have lost the pin or the batch that keeps the run.
      StoredKnowledge stored =
          isShared && !catalog.marks().isOfEarlierEra(arrival)
              ? StoredKnowledge.NONE
              : store.prepareDeletion(run);
      if (!stored.lostCalls().isEmpty()) {
        catalog.marks().recallUpload(run);
      }
      if (isShared || stored.batchLost()) {
        var leaving = CallIntent.removeFromBatch(batch, name, false);
        if (catalog
            .marks()
            .guarded(arrival, leaving, catalog.change(run).put(record.without(batch))::commit)) {
          return Fate.LEFT;
        }
      } else if (stored.pinLost()) {
        return Fate.PINNED;
      } else if (catalog
          .marks()
          .guarded(
              arrival,
              CallIntent.removeFromBatch(batch, name, true),
              () -> catalog.runs().deleteForClient(run, stored.lostCalls()))) {
        try {
          catalog.notes().awaitDeletionsOf(name);
        } finally {
          store.collectGarbage(run);
        }
        return Fate.DELETED;
      }
    }
    throw Catalog.contended(name);
  }
}
