package io.cutcheck.previous.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * What the stored manifests show that the catalog has lost by going back in time. Until a rebuild,
 * no batch is shown without such a run, and its name goes to no other logs. An entry counts only
 * while the catalog really lacks what it says, so a stale one refuses nothing. The same goes for
 * each {@link LostCall} on a run or a batch that it still has: nothing is shown that would deny it.
 */
public final class MissingRuns {
  private static final int MOST_BYTES = 256 << 10;
  private static final String CURE =
      ", as after a restore. Start all nodes and run \"cutcheck cluster rebuild --server URL\"";

  /**
   * @param noted the {@link ClusterClock} then, or the run's own reading if that is later
   * @param cancelled true if a check of it was, and otherwise null
   * @param givenUp whether a rebuild has ended without it, and has said so
   * @param merged the nonces of the other first uploads that a rebuild has merged into it
   */
  record Entry(
      long nonce,
      String logs,
      List<String> batches,
      List<String> suites,
      Boolean cancelled,
      long noted,
      boolean givenUp,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Long> merged) {
    Entry {
      merged = merged == null ? List.of() : List.copyOf(merged);
    }

    Entry giveUp() {
      return new Entry(nonce, logs, batches, suites, cancelled, noted, true, merged);
    }

    Stream<Long> uploads() {
      return Stream.concat(Stream.of(nonce), merged.stream());
    }
  }

  /** Dated and given up as an {@link Entry} is. */
  record NotedCall(LostCall call, long noted, boolean givenUp) {}

  /**
   * @param runs under {@code NAME,NONCE}, since several lost runs may have had one name
   * @param overflowed the clock when there was no room for an entry, or null
   * @param surveyed the bucket's count as of which it was read through; negative while it is read
   * @param mixedUntil the clock when a node of an older version was last seen, or null
   * @param tombstonesLeft whether all such nodes that were seen at that reading leave tombstones
   * @param unheard null until a disk has shown a loss. Then the holders whose disks have not been
   *     compared since, or none once those are too few to know more than the others
   */
  record Known(
      SortedMap<String, Entry> runs,
      Long overflowed,
      long surveyed,
      Long mixedUntil,
      boolean tombstonesLeft,
      List<NotedCall> calls,
      List<String> unheard) {
    Known {
      calls = calls == null ? List.of() : List.copyOf(calls);
    }

    Known with(SortedMap<String, Entry> entries, Long overflow) {
      return new Known(entries, overflow, surveyed, mixedUntil, tombstonesLeft, calls, unheard);
    }

    Known withSurvey(long count) {
      return new Known(runs, overflowed, count, mixedUntil, tombstonesLeft, calls, unheard);
    }

    Known withMixed(long now, boolean leaveTombstones) {
      if (mixedUntil != null && mixedUntil > now) {
        return this;
      }
      boolean all = leaveTombstones && (tombstonesLeft || mixedUntil == null || mixedUntil < now);
      return new Known(runs, overflowed, surveyed, now, all, calls, unheard);
    }

    /** Version 2.0 may have a shorter retention, but forgets no tombstone within one tick. */
    long deletionsKnownSince() {
      long step = tombstonesLeft ? 0 : ClusterClock.STEP;
      return mixedUntil == null ? Long.MIN_VALUE : mixedUntil + step;
    }

    Known withCalls(List<NotedCall> lost) {
      return new Known(runs, overflowed, surveyed, mixedUntil, tombstonesLeft, lost, unheard);
    }

    Known withUnheard(List<String> nodes) {
      return new Known(runs, overflowed, surveyed, mixedUntil, tombstonesLeft, calls, nodes);
    }

    List<Entry> entriesOf(String run) {
      return runs.entrySet().stream()
          .filter(entry -> nameIn(entry.getKey()).equals(run))
          .map(Map.Entry::getValue)
          .toList();
    }

    boolean awaitsNodes() {
      return unheard != null && !unheard.isEmpty();
    }

    List<LostCall> openCalls(Predicate<LostCall> which) {
      return calls.stream().filter(c -> !c.givenUp()).map(NotedCall::call).filter(which).toList();
    }
  }

  private final Catalog catalog;
  private final Znodes znodes;

  MissingRuns(Catalog catalog) {
    this.catalog = catalog;
    znodes = catalog.znodes();
  }

  /**
   * Records whatever these manifests have beyond the catalog.
   *
   * @param retention for so long the catalog remembers a deletion
   */
  public void note(Collection<RunManifest> stored, Duration retention) throws Unavailable {
    if (stored.isEmpty()) {
      return;
    }
    catalog.catchUp();
    long now = catalog.clock().now();
    long keptSince = now - retention.toMillis();
    long knownSince = read().deletionsKnownSince();
    var found = new TreeMap<String, Entry>();
    var calls = new ArrayList<LostCall>();
    var starts = new HashSet<String>();
    for (RunManifest manifest : stored) {
      if (!isOfThisCatalog(manifest)) {
        continue;
      }
      restoreRepeat(manifest);
      Entry entry = entryOf(manifest, now);
      boolean lacking = lacks(manifest.run(), entry, _ -> true);
      List<LostCall> lost = LostCall.in(manifest, catalog);
      if ((lacking || !lost.isEmpty())
          && !catalog.tombstones().contains(manifest)
          && !isFurtherBehindThanRecalled(manifest)) {
        calls.addAll(lost);
        if (lacking && !mayHaveBeenDeleted(manifest, keptSince, knownSince)) {
          found.merge(manifest.run() + "," + entry.nonce(), entry, MissingRuns::joined);
          starts.addAll(manifest.batchStarts().values());
        }
      }
    }
    new BatchOrder(znodes).noteMissed(starts);
    add(found, calls, now);
  }

  /**
   * The same for the deletions and queries of these notes. The caller has caught up since it listed
   * them.
   */
  public void noteCalls(Collection<Note> stored) throws Unavailable {
    // Nearly all are of queries that are there, which one request shows.
    List<CheckId> queries =
        stored.stream().filter(note -> note.check() != null).map(MissingRuns::queryOf).toList();
    var asked = new HashSet<CheckId>();
    catalog.checks().readAll(queries).forEach(check -> check.ifPresent(c -> asked.add(c.id())));
    var calls = new ArrayList<LostCall>();
    for (Note note : stored) {
      if (note.check() == null || !asked.contains(queryOf(note))) {
        calls.addAll(LostCall.in(note, catalog));
      }
    }
    add(new TreeMap<>(), calls, catalog.clock().now());
  }

  /** A lost upload that changed nothing is no {@link LostCall}, but could undo a deletion. */
  private void restoreRepeat(RunManifest saved) throws Unavailable {
    RunRecord copy = saved.record();
    if (copy.batches().stream().anyMatch(batch -> copy.joining(batch) != null)
        && catalog.runs().read(saved.run()).record() instanceof RunRecord known
        && new RecordMerger(known, copy).lacksOnlyAcknowledgement()
        && !catalog.tombstones().contains(saved)) {
      catalog.archive().restoreRenewal(saved);
    }
  }

  /** Hides the batch of a deletion that has begun, until a rebuild has finished that. */
  void noteUnfinished(Note begun) throws Unavailable {
    var call = new LostCall(begun.name(), begun, null, null);
    if (call.isLackingIn(catalog)) {
      add(new TreeMap<>(), List.of(call), catalog.clock().now());
    }
  }

  /**
   * Says that this node's disk has been compared. Returns whether the others must be asked to do
   * that again, since it is the first to show a loss.
   */
  public boolean hearFrom(String node, Roster roster, int copies) throws Unavailable {
    Known before = read();
    boolean first = before.unheard() == null && lacksAnything(before);
    Known after =
        update(
            known -> {
              if (known.unheard() == null && !first) {
                return known;
              }
              List<String> left =
                  roster.holders(
                      other ->
                          !other.equals(node)
                              && (known.unheard() == null || known.unheard().contains(other)));
              return known.withUnheard(roster.mayHaveOnlyCopies(left, copies) ? left : List.of());
            });
    return first && after.awaitsNodes();
  }

  private boolean lacksAnything(Known known) throws Unavailable {
    for (var run : known.runs().entrySet()) {
      if (!run.getValue().givenUp() && lacks(nameIn(run.getKey()), run.getValue(), _ -> true)) {
        return true;
      }
    }
    for (LostCall call : known.openCalls(_ -> true)) {
      if (call.isLackingIn(catalog)) {
        return true;
      }
    }
    return false;
  }

  private static String nameIn(String key) {
    return key.split(",")[0];
  }

  private static CheckId queryOf(Note note) {
    return CheckId.adHoc(note.name(), note.check());
  }

  private Entry entryOf(RunManifest manifest, long now) throws Unavailable {
    RunRecord record = manifest.record();
    // If a tombstone has its nonce and does not hit it, that must not end the entry either.
    boolean isSpared = catalog.tombstones().read(manifest.run()).spares(record);
    return new Entry(
        isSpared ? ~record.nonce() : record.nonce(),
        record.trace().hash(),
        record.batches(),
        manifest.checks().keySet().stream().filter(NameRule::isValid).toList(),
        manifest.checks().values().stream().anyMatch(CheckRecord::hasCancelledVerdicts)
            ? true
            : null,
        Math.max(now, record.clock()),
        false,
        record.mergedUploads());
  }

  private void add(SortedMap<String, Entry> runs, List<LostCall> calls, long now)
      throws Unavailable {
    if (!runs.isEmpty() || !calls.isEmpty()) {
      update(known -> with(with(known, runs, now), calls, now));
    }
  }

  /** Says that a node of an older version is about, which may be 1.0. */
  public void noteOlderVersion() throws Unavailable {
    noteOlderVersion(false);
  }

  /** Version 1.0 deletes without a tombstone, and 2.0 leaves one. */
  public void noteOlderVersion(boolean leavesTombstones) throws Unavailable {
    new OlderVersions(znodes).see(catalog.random().nextLong());
    long now = catalog.clock().now();
    update(known -> known.withMixed(now, leavesTombstones));
    catalog.listeners().forEach(CatalogListener::olderVersionSeen);
  }

  /**
   * Says that one was here a moment ago, perhaps before a restore, and has deleted nothing since.
   */
  public void noteDepartedVersion() throws Unavailable {
    new OlderVersions(znodes).see(catalog.random().nextLong());
    catalog.listeners().forEach(CatalogListener::olderVersionSeen);
  }

  /** From this reading of the clock on, no older version has had a part in deletions. */
  public long unmixedSince() throws Unavailable {
    return read().mixedUntil() instanceof Long mixed ? mixed + 1 : Long.MIN_VALUE;
  }

  /** Says that the bucket is ahead, and that nobody knows yet by what. */
  public void beginSurvey(long count) throws Unavailable {
    update(known -> Math.abs(known.surveyed()) >= count ? known : known.withSurvey(-count));
  }

  /** The same, for a loss that has left the bucket's count as it was. */
  public void repeatSurvey() throws Unavailable {
    update(known -> known.withSurvey(-Math.max(1, Math.abs(known.surveyed()))));
  }

  /** The same, if a ZooKeeper server has left word that it has given up another tree. */
  public void surveyIfATreeGaveWay() throws Unavailable {
    if (znodes.read(CatalogPaths.GAVE_WAY).isPresent()) {
      repeatSurvey();
      znodes.commit(znodes.delete(CatalogPaths.GAVE_WAY, -1));
    }
  }

  public boolean awaitsSurvey() throws Unavailable {
    return read().surveyed() < 0;
  }

  public void endSurvey() throws Unavailable {
    update(known -> known.withSurvey(Math.abs(known.surveyed())));
  }

  /** Fails until the survey has brought back the suites that listings leave out. */
  public void requireSurveyed() throws Unavailable {
    requireSurveyed(read());
  }

  /** Fails while nodes that may know of further losses have not been heard. */
  public void requireHeard() throws Unavailable {
    requireHeard(read());
  }

  /** Fails if the batch lacks a run or a check. */
  public void requireAllRunsOf(String batch) throws Unavailable {
    Known known = complete();
    requireRuns(known, batch::equals);
    if (known.runs().values().stream().anyMatch(entry -> !entry.givenUp())) {
      // A lost run's logs may have been uploaded anew, into a batch that it was never in.
      for (String run : catalog.batches().runs(batch)) {
        requireCurrent(known, catalog.runs().read(run));
      }
    }
  }

  /**
   * Also fails if a rebuild would take a lost upload for one that came after the deletion, or if a
   * run would stay for a batch that it has left.
   */
  public void requireDeletable(String batch) throws Unavailable {
    requireAllRunsOf(batch);
    for (LostCall call : read().openCalls(call -> call.record() != null)) {
      if (call.wouldRejoin(batch, catalog)) {
        throw new Unavailable(
            "the catalog lacks an upload of " + call.name() + " to the batch " + batch + CURE);
      }
      if (call.leavesOnly(batch, catalog)) {
        throw new Unavailable(
            "the catalog lacks the deletion of another batch of the run " + call.name() + CURE);
      }
    }
  }

  /**
   * {@link RunRecord#uploadedAgain}, with tags that are later than those of the run's lost calls
   * and lost first uploads, whatever the clocks say.
   */
  public RunRecord uploadedAgain(
      String run, RunRecord confirmed, long millis, String batch, Map<String, String> tags)
      throws Unavailable {
    if (tags.isEmpty()) {
      return confirmed.uploadedAgain(catalog.clock().now(), millis, batch, tags);
    }
    Known known = read();
    List<Long> lost =
        Stream.concat(
                known.entriesOf(run).stream()
                    .filter(entry -> !entry.givenUp())
                    .flatMap(Entry::uploads),
                known.openCalls(call -> call.concernsRun(run) && call.record() != null).stream()
                    .flatMap(call -> call.record().mergedUploads().stream()))
            .filter(nonce -> nonce != confirmed.nonce())
            .toList();
    return confirmed
        .uploadedAgain(catalog.clock().now(), timeOfTags(known, run, millis), batch, tags)
        .repeatedAfter(lost);
  }

  private static long timeOfTags(Known known, String run, long millis) {
    return known.calls().stream()
        .map(NotedCall::call)
        .filter(call -> call.concernsRun(run) && call.record() != null)
        .flatMap(call -> Stream.ofNullable(call.record().acks()))
        .flatMap(acks -> acks.times().values().stream())
        .map(time -> time + 1)
        .reduce(millis, Math::max);
  }

  /** Fails if it lacks anything else too: a deletion, a verdict, a cancellation. */
  public void requireWholeBatch(String batch) throws Unavailable {
    requireWhole(batch::equals);
  }

  /** The same, for all batches. */
  public void requireWholeBatches() throws Unavailable {
    requireWhole(_ -> true);
  }

  /** Fails if the catalog lacks any run, or anything that a list of them shows. */
  public void requireAllRuns() throws Unavailable {
    Known known = complete();
    for (var run : known.runs().entrySet()) {
      require(nameIn(run.getKey()), run.getValue(), _ -> true);
    }
    requireCalls(known, call -> call.check() == null && !call.clearsBatch());
  }

  /** Fails if the catalog lacks anything at all of this run. */
  public void requireWholeRun(String run) throws Unavailable {
    Known known = complete();
    for (Entry entry : known.entriesOf(run)) {
      require(run, entry, _ -> true);
    }
    requireCalls(known, call -> call.concernsRun(run));
  }

  /** Fails if it has lost one of these checks or queries, or a later state of one. */
  public void requireChecks(Collection<CheckId> ids) throws Unavailable {
    Set<CheckId> wanted = new HashSet<>(ids);
    requireCalls(complete(), call -> call.concernsAny(wanted));
  }

  /** Fails if a rebuild might undo a cancellation or resumption of one that is made now. */
  public void requireTurnsOf(Collection<CheckId> ids) throws Unavailable {
    Set<CheckId> wanted = new HashSet<>(ids);
    requireCalls(complete(), call -> call.turnsCheck() && call.concernsAny(wanted));
  }

  /** Makes a lost deletion of the run again, so that an upload finds its name free. */
  public void repeatDeletion(String run) throws IOException {
    Known known = complete();
    for (LostCall call : known.openCalls(call -> call.deletesRun() && call.concernsRun(run))) {
      if (call.isLackingIn(catalog)) {
        // A lost pin or upload may spare the run, which only a rebuild can settle.
        requireCalls(known, other -> other.record() != null && other.concernsRun(run));
        catalog.notes().restore(Note.Kind.RUN_DELETED, run, List.of(call.deletion()), null);
      }
    }
  }

  /** Fails if the catalog has lost a run of this name, or a check of it. */
  public void requireNotLost(String run) throws Unavailable {
    requireNoOtherLogs(run, null);
  }

  /**
   * Fails if it has lost one with other logs than those of this hash, or one whose cancellation a
   * rebuild would give to the new run's check. Returns the nonces of the lost runs with these logs,
   * for {@link RunRecord#following}.
   */
  public List<Long> requireNoOtherLogs(String run, String logs) throws Unavailable {
    var lost = new ArrayList<Long>();
    for (Entry entry : complete().entriesOf(run)) {
      if (!entry.logs().equals(logs) || entry.cancelled() != null) {
        require(run, entry, _ -> false);
      } else if (!entry.givenUp()) {
        entry.uploads().forEach(lost::add);
      }
    }
    return lost;
  }

  /** Fails if the name stands for a lost run, and not for this entry, which need not exist. */
  public void requireCurrent(RunEntry run) throws Unavailable {
    requireCurrent(complete(), run);
  }

  /** The same, and also if its deletion was lost. */
  public void requireUndeleted(RunEntry run) throws Unavailable {
    Known known = complete();
    requireCurrent(known, run);
    requireCalls(known, call -> call.deletesRun() && call.concernsRun(run.name()));
  }

  private void requireCurrent(Known known, RunEntry run) throws Unavailable {
    for (Entry entry : known.entriesOf(run.name())) {
      if (!isOf(entry, run)) {
        require(run.name(), entry, _ -> false);
      }
    }
  }

  private void requireCalls(Known known, Predicate<LostCall> which) throws Unavailable {
    for (LostCall call : known.openCalls(which)) {
      require(call);
    }
  }

  private void require(LostCall call) throws Unavailable {
    if (call.isLackingIn(catalog)) {
      throw new Unavailable("the catalog lacks " + call.description() + CURE);
    }
  }

  private void require(String run, Entry entry, Predicate<String> batches) throws Unavailable {
    if (!entry.givenUp() && lacks(run, entry, batches)) {
      throw new Unavailable("the catalog lacks records of the acknowledged run " + run + CURE);
    }
  }

  /** A rebuild has brought back all that it could. */
  public void giveUp() throws Unavailable {
    Set<String> mended = mended(Long.MIN_VALUE);
    Set<LostCall> made = madeAgain(Long.MIN_VALUE);
    update(
        known -> {
          var left = new TreeMap<>(known.runs());
          left.keySet().removeAll(mended);
          left.replaceAll((_, entry) -> entry.giveUp());
          List<NotedCall> calls =
              without(known.calls(), made).stream()
                  .filter(lost -> !lost.call().beginsDeletion())
                  .map(lost -> new NotedCall(lost.call(), lost.noted(), true))
                  .toList();
          return known
              .with(left, null)
              .withCalls(calls)
              .withUnheard(null)
              .withSurvey(Math.abs(known.surveyed()));
        });
  }

  /**
   * Forgets what is back or deleted, and what was noted before that time, and would expire. What
   * was given up of a run that is still there stays, or it would be missed anew.
   */
  public void expire(long before) throws Unavailable {
    Set<String> mended = mended(before);
    Set<LostCall> made = madeAgain(before);
    update(
        known -> {
          var left = new TreeMap<>(known.runs());
          left.keySet().removeAll(mended);
          boolean over = known.overflowed() == null || known.overflowed() < before;
          List<NotedCall> calls = without(known.calls(), made);
          boolean whole = over && left.isEmpty() && calls.isEmpty() && !known.awaitsNodes();
          return known
              .with(left, over ? null : known.overflowed())
              .withCalls(calls)
              .withUnheard(whole ? null : known.unheard());
        });
  }

  private Set<LostCall> madeAgain(long notedBefore) throws Unavailable {
    var calls = new HashSet<LostCall>();
    for (NotedCall lost : read().calls()) {
      if (lost.noted() < notedBefore && !lost.givenUp() || !lost.call().isLackingIn(catalog)) {
        calls.add(lost.call());
      }
    }
    return calls;
  }

  private static List<NotedCall> without(List<NotedCall> calls, Set<LostCall> gone) {
    return calls.stream().filter(lost -> !gone.contains(lost.call())).toList();
  }

  private Set<String> mended(long notedBefore) throws Unavailable {
    var names = new HashSet<String>();
    for (var run : read().runs().entrySet()) {
      String name = nameIn(run.getKey());
      Entry entry = run.getValue();
      if (entry.noted() < notedBefore
              && !(entry.givenUp() && isOf(entry, catalog.runs().read(name)))
          || !lacks(name, entry, _ -> true)) {
        names.add(run.getKey());
      }
    }
    return names;
  }

  private void requireWhole(Predicate<String> batches) throws Unavailable {
    Known known = complete();
    requireRuns(known, batches);
    for (LostCall call : known.openCalls(_ -> true)) {
      if (call.batches(catalog).stream().anyMatch(batches)) {
        require(call);
      }
    }
  }

  private void requireRuns(Known known, Predicate<String> batches) throws Unavailable {
    for (var run : known.runs().entrySet()) {
      Entry entry = run.getValue();
      if (!entry.givenUp()
          && batchesOf(nameIn(run.getKey()), entry).filter(batches).findFirst().orElse(null)
              instanceof String batch
          && lacks(nameIn(run.getKey()), entry, batches)) {
        throw new Unavailable(
            "the catalog lacks records of the run "
                + nameIn(run.getKey())
                + " of the batch "
                + batch
                + CURE);
      }
    }
  }

  /** Its own, and those of another run that stands in its place. */
  private Stream<String> batchesOf(String name, Entry entry) throws Unavailable {
    RunEntry run = catalog.runs().read(name);
    return run.exists() && !isOf(entry, run)
        ? Stream.concat(entry.batches().stream(), run.record().batches().stream())
        : entry.batches().stream();
  }

  /** Fails unless the entries name all that is known to be lost. */
  private Known complete() throws Unavailable {
    Known known = read();
    if (known.overflowed() != null) {
      throw new Unavailable("the catalog lacks many acknowledged runs" + CURE);
    }
    requireSurveyed(known);
    requireHeard(known);
    return known;
  }

  private static void requireSurveyed(Known known) throws Unavailable {
    if (known.surveyed() < 0) {
      throw new Unavailable("the catalog is older than the bucket, and may lack runs" + CURE);
    }
  }

  private static void requireHeard(Known known) throws Unavailable {
    if (known.awaitsNodes()) {
      throw new Unavailable(
          "the catalog has lost records, and may lack more that only %s know of%s"
              .formatted(known.unheard().stream().limit(10).toList(), CURE));
    }
  }

  /** The same logs may have been uploaded anew, and then lack the lost run's pin and verdicts. */
  private static boolean isOf(Entry entry, RunEntry run) {
    return run.exists()
        && run.record().trace().hash().equals(entry.logs())
        && Stream.of(entry.nonce(), ~entry.nonce()).anyMatch(run.record().identities()::contains);
  }

  private boolean lacks(String name, Entry entry, Predicate<String> batches) throws Unavailable {
    RunEntry run = catalog.runs().read(name);
    boolean whole =
        isOf(entry, run)
            && entry.batches().stream().filter(batches).allMatch(run.record()::hasJoined)
            && catalog.checks().suitesOf(name).containsAll(entry.suites());
    return !whole && !catalog.tombstones().nonces(name).contains(entry.nonce());
  }

  /** What a lost catalog had is a matter for the rebuild that replaced it. */
  private boolean isOfThisCatalog(RunManifest manifest) throws Unavailable {
    return manifest.catalog() == null
        ? !catalog.wasRebuilt()
        : manifest.catalog().equals(catalog.id());
  }

  /** Whether the catalog would no longer know, as for an old disk in a sound cluster. */
  private boolean mayHaveBeenDeleted(RunManifest manifest, long keptSince, long knownSince)
      throws Unavailable {
    RunEntry run = catalog.runs().read(manifest.run());
    return (!run.exists() || run.record().nonce() != manifest.record().nonce())
        && (manifest.record().clock() < keptSince
            || manifest.record().clock() < knownSince && !catalog.runs().isFromBefore(manifest)
            || catalog.tombstones().nonces(manifest.run()).size() >= TombstoneTable.MOST_NONCES);
  }

  /** Whether the run has left so many batches since that it no longer knows this copy's. */
  private boolean isFurtherBehindThanRecalled(RunManifest manifest) throws Unavailable {
    RunEntry run = catalog.runs().read(manifest.run());
    return Stream.concat(
            run.exists() ? Stream.of(run.record()) : Stream.empty(),
            catalog.tombstones().read(run.name()).indirect().stream().map(IndirectDeletion::seen))
        .anyMatch(
            last ->
                last.nonce() == manifest.record().nonce()
                    && last.clock() > manifest.record().clock()
                    && !last.annotations().canRecallMoreBatches());
  }

  private static Known with(Known known, SortedMap<String, Entry> found, long now) {
    var all = new TreeMap<>(known.runs());
    long bytes = CatalogJson.toBytes(known).length;
    for (var run : found.entrySet()) {
      Entry old = all.get(run.getKey());
      Entry entry = old == null ? run.getValue() : joined(old, run.getValue());
      if (!entry.equals(old)) {
        bytes += run.getKey().length() + CatalogJson.toBytes(entry).length;
        if (bytes > MOST_BYTES) {
          return known.with(all, now);
        }
        all.put(run.getKey(), entry);
      }
    }
    return known.with(all, known.overflowed());
  }

  private static Known with(Known known, List<LostCall> found, long now) {
    var all = new ArrayList<>(known.calls());
    var seen = new HashSet<>(all.stream().map(NotedCall::call).toList());
    long bytes = CatalogJson.toBytes(known).length;
    for (LostCall call : found) {
      if (seen.add(call)) {
        var lost = new NotedCall(call, now, false);
        bytes += CatalogJson.toBytes(lost).length;
        if (bytes > MOST_BYTES) {
          return known.withCalls(all).with(known.runs(), now);
        }
        all.add(lost);
      }
    }
    return known.withCalls(all);
  }

  /** What two copies of one run know. */
  private static Entry joined(Entry old, Entry next) {
    if (old.batches().containsAll(next.batches())
        && old.suites().containsAll(next.suites())
        && (old.cancelled() != null || next.cancelled() == null)) {
      return old.merged().containsAll(next.merged())
          ? old
          : new Entry(
              old.nonce(),
              old.logs(),
              old.batches(),
              old.suites(),
              old.cancelled(),
              old.noted(),
              old.givenUp(),
              union(old.merged(), next.merged()));
    }
    return new Entry(
        old.nonce(),
        old.logs(),
        union(old.batches(), next.batches()),
        union(old.suites(), next.suites()),
        old.cancelled() == null ? next.cancelled() : old.cancelled(),
        next.noted(),
        false,
        union(old.merged(), next.merged()));
  }

  private static <T> List<T> union(List<T> some, List<T> more) {
    return Stream.concat(some.stream(), more.stream()).distinct().toList();
  }

  private Known read() throws Unavailable {
    return parse(znodes.read(CatalogPaths.MISSING));
  }

  private Known update(UnaryOperator<Known> change) throws Unavailable {
    return znodes.update(CatalogPaths.MISSING, MissingRuns::parse, change);
  }

  private static Known parse(Optional<Znode> znode) {
    return znode
        .map(found -> found.as(Known.class))
        .orElse(new Known(new TreeMap<>(), null, 0, null, false, null, null));
  }
}
