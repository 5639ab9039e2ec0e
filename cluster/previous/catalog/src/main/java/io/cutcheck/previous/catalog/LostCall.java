package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Something that the store knows of a run or a batch which the catalog has too, but in an earlier
 * state. It holds enough to tell at any time whether the catalog still lacks it.
 *
 * @param name of the run or the batch
 * @param deletion a note that a run was deleted, or a batch or its rejections cleared; or null
 * @param record a later record, with another pin, tag or batch; or null
 * @param check a check or query that was asked, cancelled, resumed or decided; or null
 */
record LostCall(String name, Note deletion, RunRecord record, SavedCheck check) {
  /** The nonce is the run's. */
  record SavedCheck(long nonce, String name, CheckRecord state) {}

  /** What this manifest of a run that the catalog has knows beyond that. */
  static List<LostCall> in(RunManifest saved, Catalog catalog) throws Unavailable {
    RunEntry run = catalog.runs().read(saved.run());
    if (!run.exists() || !run.record().identities().contains(saved.record().nonce())) {
      return List.of();
    }
    var calls = new ArrayList<LostCall>();
    calls.add(new LostCall(run.name(), null, saved.record().withReplicas(List.of()), null));
    List<CheckId> ids =
        saved.checks().keySet().stream().map(name -> new CheckId(run.name(), name)).toList();
    List<Optional<CheckEntry>> known = catalog.checks().readAll(ids);
    for (int i = 0; i < ids.size(); i++) {
      CheckRecord state = saved.checks().get(ids.get(i).name());
      if (isAhead(state, known.get(i))) {
        calls.add(of(ids.get(i), saved.record().nonce(), state));
      }
    }
    return lacking(calls, catalog);
  }

  /** The same for a note. Rejections are not among them, since those are put back at once. */
  static List<LostCall> in(Note note, Catalog catalog) throws Unavailable {
    List<LostCall> calls =
        switch (note.kind()) {
          case RUN_DELETED -> List.of(new LostCall(note.name(), note, null, null));
          case BATCH_CLEARED -> {
            Note left = Note.of(note.kind(), note.name(), uncleared(note, catalog));
            yield List.of(new LostCall(note.name(), left, null, null));
          }
          case QUERY -> {
            CheckId id = CheckId.adHoc(note.name(), note.check());
            yield List.of(of(id, note.ids().getFirst(), CheckRecord.pending(null, null)));
          }
          default -> List.of();
        };
    return lacking(calls, catalog);
  }

  private static LostCall of(CheckId id, long nonce, CheckRecord state) {
    return new LostCall(id.run(), null, null, new SavedCheck(nonce, id.name(), state.outline()));
  }

  private static List<LostCall> lacking(List<LostCall> calls, Catalog catalog) throws Unavailable {
    var lacking = new ArrayList<LostCall>();
    for (LostCall call : calls) {
      if (call.isLackingIn(catalog)) {
        lacking.add(call);
      }
    }
    return lacking;
  }

  boolean isLackingIn(Catalog catalog) throws Unavailable {
    if (beginsDeletion()) {
      return !catalog.tombstones().clearedOf(name).contains(deletion.ids().get(1));
    }
    if (clearsBatch()) {
      return !uncleared(deletion, catalog).isEmpty();
    }
    RunEntry run = catalog.runs().read(name);
    if (!run.exists()) {
      return false;
    }
    RunRecord known = run.record();
    if (deletesRun()) {
      return NoteArchive.hits(List.of(deletion), known);
    }
    if (record != null) {
      return known.identities().contains(record.nonce())
          && !catalog.tombstones().contains(name, record)
          && changes(known);
    }
    // The check is gone too if the run is being deleted just now.
    return known.identities().contains(check.nonce())
        && isAhead(check.state(), catalog.checks().read(new CheckId(name, check.name())))
        && catalog.runs().isStill(run);
  }

  /**
   * Whether its record has a lost upload to that batch, of a run which the batch's deletion would
   * leave in another, or would not see since it had left. Nothing would show that the deletion came
   * later.
   */
  boolean wouldRejoin(String batch, Catalog catalog) throws Unavailable {
    return record.batches().contains(batch)
        && catalog.runs().read(name).record() instanceof RunRecord known
        && known.identities().contains(record.nonce())
        && (known.batches().contains(batch)
            ? repeatsSharedJoining(batch, known)
            : merged(known).batches().contains(batch))
        && !catalog.tombstones().contains(name, record);
  }

  /**
   * Whether the run has left all its other batches, for which that one's deletion would keep it.
   */
  boolean leavesOnly(String batch, Catalog catalog) throws Unavailable {
    return catalog.runs().read(name).record() instanceof RunRecord known
        && known.batches().contains(batch)
        && known.batches().size() > 1
        && merged(known).batches().equals(List.of(batch))
        && isLackingIn(catalog);
  }

  private boolean repeatsSharedJoining(String batch, RunRecord known) {
    return record.joining(batch) instanceof Long joining
        && !joining.equals(known.joining(batch))
        && !known.identities().contains(joining)
        && Stream.concat(known.batches().stream(), record.batches().stream()).distinct().count()
            > 1;
  }

  /** Whether it only hides a batch from the start of a rebuild until its end. */
  boolean beginsDeletion() {
    return deletion != null && deletion.beginsDeletion();
  }

  boolean deletesRun() {
    return deletion != null && deletion.kind() == Note.Kind.RUN_DELETED;
  }

  boolean clearsBatch() {
    return deletion != null && !deletesRun();
  }

  boolean concernsRun(String run) {
    return !clearsBatch() && name.equals(run);
  }

  boolean concernsAny(Set<CheckId> ids) {
    return check != null && ids.contains(new CheckId(name, check.name()));
  }

  /** Whether a rebuild might cancel or resume the check, whatever has been asked since. */
  boolean turnsCheck() {
    return check != null && check.state().turns() instanceof Integer turns && turns > 0;
  }

  /** Those that would be shown otherwise if the catalog had it. */
  List<String> batches(Catalog catalog) throws Unavailable {
    if (clearsBatch()) {
      return List.of(name);
    }
    RunEntry run = catalog.runs().read(name);
    if (!run.exists() || check != null && !new CheckId(name, check.name()).isSuite()) {
      return List.of();
    }
    RunRecord known = run.record();
    if (record == null) {
      return known.batches();
    }
    RunRecord merged = merged(known);
    boolean sameTags = merged.annotations().tags().equals(known.annotations().tags());
    return Stream.concat(known.batches().stream(), merged.batches().stream())
        .filter(
            batch ->
                !sameTags || known.batches().contains(batch) != merged.batches().contains(batch))
        .toList();
  }

  /** For a message. */
  String description() {
    if (deletion != null) {
      return deletesRun() ? "the deletion of the run " + name : "a deletion in the batch " + name;
    }
    return (record != null ? "a pin, tag or batch" : "the state of a check or query")
        + " of the run "
        + name;
  }

  private boolean changes(RunRecord known) {
    RunRecord merged = merged(known);
    return merged.annotations().pinned() != known.annotations().pinned()
        || !merged.annotations().tags().equals(known.annotations().tags())
        || !Set.copyOf(merged.batches()).equals(Set.copyOf(known.batches()));
  }

  private RunRecord merged(RunRecord known) {
    return new RecordMerger(known, record).merged(0);
  }

  private static boolean isAhead(CheckRecord saved, Optional<CheckEntry> known) {
    return CatalogArchive.isBehind(known.orElse(null), saved)
        || saved.hasMoreTurnsThan(known.orElseThrow().record());
  }

  /** Those of the note's ids that still stand for the batch, or for one of its rejections. */
  private static List<Long> uncleared(Note note, Catalog catalog) throws Unavailable {
    String batch = note.name();
    var ids = new ArrayList<Long>();
    if (catalog.batches().read(batch).orElse(null) instanceof BatchTable.Batch found) {
      ids.add(SharedRecords.idOf(batch, found.created()));
      catalog.batches().entries(batch).forEach(entry -> ids.addAll(entry.ids()));
      ids.retainAll(Set.copyOf(note.ids()));
      ids.removeAll(catalog.tombstones().clearedOf(batch));
    }
    return ids;
  }
}
