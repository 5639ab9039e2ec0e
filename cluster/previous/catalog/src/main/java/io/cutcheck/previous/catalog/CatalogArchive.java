package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Copies records out of the catalog, and back into one that lacks them. It overwrites nothing. */
public final class CatalogArchive {
  /** Of the longest ad-hoc queries, so many fit one transaction. */
  private static final int CHECKS_AT_ONCE = 10;

  private static final int MANIFESTS_AT_ONCE = 32;
  private static final int READS_AT_ONCE = 16;

  private final Catalog catalog;

  CatalogArchive(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Empty if there is no such run. */
  public Optional<RunManifest> manifest(String name) throws Unavailable {
    RunEntry run = catalog.runs().read(name);
    if (!run.exists()) {
      return Optional.empty();
    }
    var checks = new TreeMap<String, CheckRecord>();
    var suites = new TreeMap<String, String>();
    List<CheckEntry> entries = catalog.checks().of(name);
    for (CheckEntry check : entries) {
      String key = check.id().name();
      if (check.id().isSuite()) {
        catalog.suites().read(key).ifPresent(text -> suites.put(key, text));
      }
      if (check.id().isSuite() || check.id().isAdHoc()) {
        checks.put(key, ownedBy("", check.record()));
      }
    }
    TombstoneTable.Tombstone deleted = catalog.tombstones().read(name);
    // The checks that were read must not be those of a later run of the same name.
    RunEntry again = catalog.runs().read(name);
    if (again.exists() && again.record().nonce() != run.record().nonce()) {
      throw Catalog.contended(name);
    }
    return again.exists()
        ? Optional.of(
            new RunManifest(
                name,
                again.record(),
                checks,
                suites,
                deleted.nonces(),
                entries.size(),
                catalog.id(),
                catalog.batches().starts(again.record().batches()),
                deleted.indirect().stream().filter(IndirectDeletion::expired).toList(),
                catalog.bindings().to(suites.keySet(), again.record().batches()),
                CheckTiming.askedBefore(catalog, again),
                again.created(),
                catalog.batches().follows(again.record().batches())))
        : Optional.empty();
  }

  /** Returns once the store has the manifests of these runs as they are now. */
  public void awaitManifests(List<String> runs) throws Unavailable {
    try {
      runs.stream()
          .distinct()
          .gather(Gatherers.mapConcurrent(MANIFESTS_AT_ONCE, this::awaitManifest))
          .toList();
    } catch (UncheckedIOException e) {
      throw new Unavailable(e.getCause().getMessage(), e.getCause());
    }
  }

  /** The same for the runs that a deletion has taken out of the batch. It reads all records. */
  public void awaitManifestsOfThoseThatLeft(String batch) throws Unavailable {
    var left = new ArrayList<String>();
    RunTable.Scan all = catalog.runs().scan(catalog.runs().names());
    for (RunEntry run = all.next(); run != null; run = all.next()) {
      if (run.exists() && run.record().annotations().leftBatches().contains(batch)) {
        left.add(run.name());
      }
    }
    awaitManifests(left);
  }

  private String awaitManifest(String run) {
    try {
      for (CatalogListener listener : catalog.listeners()) {
        listener.recordChanged(run);
      }
      return run;
    } catch (Unavailable e) {
      throw new UncheckedIOException(e);
    }
  }

  public SharedRecords sharedRecords() throws Unavailable {
    var shared =
        new SharedRecords(
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>(),
            catalog.issues().export(),
            new TreeMap<>());
    readEach(catalog.suites().names(), catalog.suites()::read)
        .forEach((suite, found) -> found.ifPresent(text -> shared.suites().put(suite, text)));
    List<String> batches = catalog.batches().names();
    readEach(
            batches,
            batch -> Map.entry(catalog.batches().entries(batch), catalog.batches().read(batch)))
        .forEach(
            (batch, read) -> {
              shared.rejected().put(batch, read.getKey());
              read.getValue().ifPresent(found -> shared.started().put(batch, found.created()));
            });
    // Last, since a start vouches for the bindings beside it, and none may be an earlier batch's.
    shared.bindings().putAll(catalog.bindings().export());
    return shared;
  }

  private interface Reader<T> {
    T read(String name) throws Unavailable;
  }

  /** Several at once, since a node that starts waits for all. */
  private static <T> Map<String, T> readEach(List<String> names, Reader<T> reader)
      throws Unavailable {
    try {
      return names.stream()
          .gather(Gatherers.mapConcurrent(READS_AT_ONCE, name -> readOne(name, reader)))
          .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    } catch (UncheckedIOException e) {
      throw new Unavailable(e.getCause().getMessage(), e.getCause());
    }
  }

  private static <T> Map.Entry<String, T> readOne(String name, Reader<T> reader) {
    try {
      return Map.entry(name, reader.read(name));
    } catch (Unavailable e) {
      throw new UncheckedIOException(e);
    }
  }

  public void restore(SharedRecords copy) throws Unavailable {
    SharedRecords shared = copy;
    var batches = new TreeSet<>(copy.started().keySet());
    batches.addAll(copy.batches());
    for (String batch : batches) {
      shared = shared.withoutCleared(batch, catalog.tombstones().clearedOf(batch));
    }
    restoreSuites(shared.suites());

    catalog.issues().restore(shared.issues());
    for (String batch : shared.rejected().keySet()) {
      Set<Long> skipped = catalog.tombstones().rejectionsOf(batch);
      catalog.notes().ofBatchDeletions().yieldToLost(batch, List.of(copy), skipped);
      catalog.batches().restore(batch, copy, skipped);
    }
    catalog.bindings().restore(shared);
    for (var batch : shared.started().entrySet()) {
      long end = ExpiredRuns.idOfEnd(batch.getKey(), batch.getValue());
      if (!catalog.tombstones().clearedOf(batch.getKey()).contains(end)) {
        catalog.batches().restoreStart(batch.getKey(), batch.getValue());
      }
    }
  }

  /**
   * Gives the run's batches the times at which they began, and their bindings. That comes before
   * the run is added, so that no manifest is ever written with the time of the rebuild.
   */
  public void restoreStarts(RunManifest manifest) throws Unavailable {
    RunEntry run = catalog.runs().read(manifest.run());
    for (var batch : manifest.batchStarts().entrySet()) {
      if (!run.exists() || !run.record().hasJoined(batch.getKey())) {
        catalog.batches().createIfAbsent(batch.getKey(), batch.getValue());
      } else if (!run.record().batches().contains(batch.getKey())) {
        continue; // It was deleted, and a batch of its name is a later one.
      }
      catalog.batches().restoreStart(batch.getKey(), batch.getValue());
      catalog.batches().restoreFollows(batch.getKey(), manifest);
      Set<Long> cleared = catalog.tombstones().clearedOf(batch.getKey());
      if (!cleared.contains(SharedRecords.idOf(batch.getKey(), batch.getValue()))) {
        if (!cleared.isEmpty()) {
          catalog.bindings().vouch(batch.getKey(), manifest, cleared);
        }
        catalog.bindings().restore(batch.getKey(), batch.getValue(), manifest.bindings());
      }
    }
  }

  /**
   * For a manifest that a rebuild could not bring back, keeps the run's batches from passing
   * without it. Returns those in which that is new, or empty if there is nothing to report.
   *
   * @param mayBeLongGone whether it may have expired or been deleted, with no trace of that left.
   *     Then only batches that exist hear of it
   */
  public Optional<List<String>> listAsLost(RunManifest manifest, boolean mayBeLongGone)
      throws Unavailable {
    catalog.catchUp();
    RunEntry run = catalog.runs().read(manifest.run());
    if (catalog.tombstones().contains(manifest)
        || catalog.tombstones().mayContain(manifest)
        || run.exists() && !run.record().trace().equals(manifest.record().trace())) {
      return Optional.empty();
    }
    var listed = new ArrayList<String>();
    for (String batch : manifest.record().batches()) {
      if (!(run.exists() && run.record().hasJoined(batch))
          && (!mayBeLongGone || catalog.batches().read(batch).isPresent())
          && catalog.batches().listAsLost(batch, manifest, catalog.clock().now())) {
        listed.add(batch);
      }
    }
    boolean hasNoBatch = !run.exists() && manifest.record().batches().isEmpty();
    return !listed.isEmpty() || hasNoBatch && !mayBeLongGone
        ? Optional.of(listed)
        : Optional.empty();
  }

  /** Once all runs are back: no batch keeps the bindings of a deleted one of its name. */
  public void removeClearedBindings() throws IOException {
    catalog.catchUp();
    for (String batch : catalog.batches().names()) {
      catalog.bindings().removeCleared(batch, catalog);
    }
  }

  /** Puts back what says which text a bare name means, and the issues. That needs no rebuild. */
  public void recall(SharedRecords copy) throws Unavailable {
    // A binding needs its version, and must be there before a later edit is.
    catalog.bindings().recall(copy, catalog);
    restoreSuites(copy.suites());
    catalog.bindings().recall(copy, catalog);
    catalog.issues().revise(copy.issues());
  }

  /** Returns the names under which the catalog has another text. */
  public Set<String> restoreSuites(Map<String, String> suites) throws Unavailable {
    var different = new TreeSet<String>();
    for (var suite : suites.entrySet()) {
      if (!catalog.suites().read(suite.getKey()).equals(Optional.of(suite.getValue()))
          && catalog.suites().create(suite.getKey(), suite.getValue())
              == SuiteTable.Outcome.DIFFERENT) {
        different.add(suite.getKey());
      }
    }
    return different;
  }

  /**
   * A transaction that adds some of what the manifest has and the catalog lacks, or empty if
   * nothing is lacking. The run must be absent, or have the manifest's trace.
   *
   * @param skipped checks to leave out, because their suite's name means something else now
   * @param owner the node that gets the unfinished jobs
   */
  public Optional<RunTransaction> restoreSome(
      RunEntry run, RunManifest manifest, Set<String> skipped, String owner) throws Unavailable {
    // The manifest may have read another clock than this one, so retention starts anew.
    long clock = catalog.clock().now();
    RunRecord record = run.exists() ? run.record() : manifest.record();
    if (!run.exists() || manifest.deletedBefore().contains(record.nonce())) {
      record = catalog.tombstones().revived(run.name(), record, catalog.random());
    }
    record = run.exists() ? record : record.withClock(clock);
    var merger = new RecordMerger(record, manifest.record());
    boolean renews =
        run.exists() && (lacksRenewal(record, manifest) || merger.lacksAcknowledgement());
    record = renews ? merger.merged(clock).renewed(clock, null) : merger.merged(clock);
    if (run.exists()) {
      recallUpload(run, manifest);
    }
    boolean grows = !run.exists() || !record.equals(run.record());
    Map<String, List<String>> order = Objects.requireNonNullElse(manifest.askedBefore(), Map.of());
    RunTransaction change = catalog.change(run).put(record, order).withoutNotice();
    List<CheckId> ids =
        manifest.checks().keySet().stream()
            .filter(name -> !skipped.contains(name))
            .map(name -> new CheckId(run.name(), name))
            .toList();
    Map<CheckId, CheckEntry> known =
        catalog.checks().of(run.name()).stream()
            .collect(Collectors.toMap(CheckEntry::id, check -> check));
    List<CheckId> lacking =
        ids.stream()
            .filter(id -> isBehind(known.get(id), manifest.checks().get(id.name())))
            .limit(CHECKS_AT_ONCE)
            .toList();
    for (CheckId id : lacking) {
      CheckRecord saved = ownedBy(owner, manifest.checks().get(id.name()));
      if (known.containsKey(id)) {
        change.update(known.get(id), saved.restoredOver(known.get(id).record()));
      } else {
        change.add(id, saved);
      }
    }
    return grows || !lacking.isEmpty() ? Optional.of(change) : Optional.empty();
  }

  /** Before the record gets the call back, since nothing shows then that it was lost. */
  private void recallUpload(RunEntry run, RunManifest saved) throws Unavailable {
    RunRecord known = run.record();
    if (!saved.callsThatAreLostIn(known).isEmpty()
        && (lacksRenewal(known, saved)
            || new RecordMerger(known, saved.record()).lacksAcknowledgement())) {
      catalog.marks().recallUpload(run);
    }
  }

  /** An older manifest does not say whose clock it has read, so any other reading may be later. */
  private boolean lacksRenewal(RunRecord known, RunManifest saved) throws Unavailable {
    return saved.catalog() == null
        ? saved.record().clock() != known.clock()
        : saved.record().clock() > known.clock() || !saved.catalog().equals(catalog.id());
  }

  /**
   * Starts the run's retention anew if the manifest may know of an acknowledgement that is lost.
   */
  public void restoreRenewal(RunManifest saved) throws Unavailable {
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      catalog.catchUp();
      RunEntry run = catalog.runs().read(saved.run());
      if (!run.exists() || !run.record().trace().equals(saved.record().trace())) {
        return;
      }
      recallUpload(run, saved);
      // Tags and batches wait for a rebuild, and so do the tokens that tell their order.
      var merger = new RecordMerger(run.record(), saved.record());
      boolean lacksToken = merger.lacksOnlyAcknowledgement();
      RunRecord record =
          lacksToken ? merger.known().with(merger.acknowledgements()) : merger.known();
      record = record.renewed(catalog.clock().now(), null);
      // If only the clocks show a lost batch, they stay. An expiry spares such a copy.
      if (!lacksToken && !lacksRenewal(run.record(), saved)
          || merger.lacksBatch() && !saved.hasBatchThatIsLostIn(record)
          || catalog.change(run).put(record).withoutNotice().commit()) {
        return;
      }
    }
    throw Catalog.contended(saved.run());
  }

  /** Pins the run if the manifest has a later pin than the catalog. */
  public void restorePin(RunManifest saved) throws Unavailable {
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      catalog.catchUp();
      RunEntry run = catalog.runs().read(saved.run());
      if (!run.exists()
          || !saved.hasPinThatIsLostIn(run.record())
          || catalog.tombstones().contains(saved)) {
        return;
      }
      int before = saved.record().annotations().pinChanges() - 1;
      RunRecord known = new RecordMerger(run.record(), saved.record()).known();
      RunRecord pinned = known.with(known.annotations().withPinned(true, before));
      if (catalog.change(run).put(pinned).withoutNotice().commit()) {
        return;
      }
    }
    throw Catalog.contended(saved.run());
  }

  static boolean isBehind(CheckEntry known, CheckRecord saved) {
    return known == null
        || saved.hasTurnedSince(known.record())
        || known.record().finalVerdicts() < saved.finalVerdicts() && !known.record().isFinal();
  }

  private static CheckRecord ownedBy(String owner, CheckRecord check) {
    return check.finished()
        ? check
        : check.with(check.claim().movedTo(owner).withAttempts(0, null));
  }
}
