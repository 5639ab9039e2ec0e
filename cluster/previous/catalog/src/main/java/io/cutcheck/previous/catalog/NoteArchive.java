package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Hands {@link Note}s to the store, and makes their calls again in a catalog that lacks them. */
public final class NoteArchive {
  /**
   * A note that is not stored yet. The deletion's own transaction writes it, since nothing else
   * would tell a repeated call what is left to do.
   *
   * @param near the nodes that had the run
   */
  record Owed(Note note, List<String> near) {}

  /** A store, as far as it can say whether it still has a run's logs. */
  public interface Logs {
    boolean areStored(RunEntry run) throws IOException;
  }

  private final Catalog catalog;
  private final Znodes znodes;

  NoteArchive(Catalog catalog) {
    this.catalog = catalog;
    this.znodes = catalog.znodes();
  }

  /** The step of a transaction that deletes the run for a client. */
  static ZnodeOp owe(Znodes znodes, RunEntry run, List<Long> lostCalls, IndirectDeletion withBatch)
      throws Unavailable {
    RunRecord record = run.record();
    String path = CatalogPaths.deleting(run.name() + "," + record.identity());
    List<Long> seen =
        Stream.concat(record.calls().stream(), lostCalls.stream()).distinct().toList();
    Long mark = new OlderVersions(znodes).mark();
    var note = new Note(Note.Kind.RUN_DELETED, run.name(), seen, null, null, null, withBatch, mark);
    var owed = new Owed(note, record.replicas());
    return znodes.read(path).isEmpty() ? znodes.create(path, owed) : znodes.set(path, owed, -1);
  }

  public BatchDeletionNotes ofBatchDeletions() {
    return new BatchDeletionNotes(catalog);
  }

  /** Returns once the deletions of this name would survive the catalog. */
  public void awaitDeletionsOf(String run) throws Unavailable {
    storeOwed(run + ",");
  }

  /** The same for all names. */
  public void awaitDeletions() throws Unavailable {
    storeOwed("");
  }

  private void storeOwed(String prefix) throws Unavailable {
    for (String key : znodes.children(CatalogPaths.DELETING)) {
      String path = CatalogPaths.deleting(key);
      if (key.startsWith(prefix) && znodes.read(path).orElse(null) instanceof Znode found) {
        Owed owed = found.as(Owed.class);
        store(owed.note(), owed.near());
        // That undoes nothing, so no call's guard has a say.
        znodes.tree().commit(List.of(znodes.delete(path, -1)));
      }
    }
  }

  /**
   * Returns once the query would survive the catalog. The manifest follows in the background, since
   * writing it takes the longer the more queries the run has.
   */
  public void awaitQuery(RunEntry run, CheckId id, String question) throws Unavailable {
    List<Long> nonce = List.of(run.record().nonce());
    store(
        new Note(Note.Kind.QUERY, run.name(), nonce, id.key(), question, null, null, null),
        run.record().replicas());
  }

  void store(Note note, List<String> near) throws Unavailable {
    for (CatalogListener listener : catalog.listeners()) {
      listener.noted(note, near);
    }
  }

  /**
   * Makes the calls again, as far as the catalog lacks them.
   *
   * @param notes all of this kind and name
   * @param owner the node that gets the queries' jobs
   */
  public void restore(Note.Kind kind, String name, List<Note> notes, String owner)
      throws IOException {
    List<Long> ids =
        notes.stream()
            .filter(note -> !note.beginsDeletion())
            .flatMap(note -> note.ids().stream())
            .toList();
    switch (kind) {
      case RUN_DELETED -> deleteRun(name, notes, _ -> true);
      case BATCH_CLEARED -> {
        ofBatchDeletions().dropIfEnded(name, ids);
        clearBatch(name, ids);
      }
      case QUERY -> {
        for (Note note : notes) {
          ask(note, owner);
        }
      }
      case REJECTION -> restoreRejections(name, notes);
      case DELETION_DOUBTED -> catalog.tombstones().recallDoubts(name, ids);
    }
  }

  /**
   * The note to store if the catalog has lost this deletion, and an older version may acknowledge
   * the run again. Without it, that would be forgotten with this catalog.
   */
  public Optional<Note> doubtAbout(Note deletion) throws Unavailable {
    RunEntry run = catalog.runs().read(deletion.name());
    return run.exists()
            && hits(List.of(deletion), run.record())
            && new OlderVersions(znodes).mayFollow(deletion)
        ? Optional.of(Note.of(Note.Kind.DELETION_DOUBTED, run.name(), List.of(deletion.doubt())))
        : Optional.empty();
  }

  /** The ids of the rejections that the batch has, or has had. */
  public Set<Long> knownRejections(String batch) throws Unavailable {
    var ids = new HashSet<Long>();
    catalog.batches().entries(batch).forEach(entry -> ids.addAll(entry.ids()));
    ids.addAll(catalog.tombstones().rejectionsOf(batch));
    return ids;
  }

  /**
   * @param notes those that the batch may lack, and those that it has cleared
   */
  public void restoreRejections(String batch, List<Note> notes) throws Unavailable {
    Set<Long> cleared = catalog.tombstones().clearedOf(batch);
    List<Long> gone = withEarlier(cleared, notes);
    if (gone.size() > cleared.size()) {
      catalog.tombstones().clearOf(batch, gone);
    }
    var skipped = new HashSet<>(gone);
    skipped.addAll(catalog.tombstones().rejectionsOf(batch));
    ofBatchDeletions().yieldToLost(batch, notes.stream().map(Note::rejection).toList(), skipped);
    for (Note note : notes) {
      catalog.batches().restore(batch, note.rejection(), skipped);
      if (note.olderVersions() != null && !skipped.containsAll(note.ids())) {
        catalog.tombstones().addRejection(batch, note.ids());
      }
    }
    // One of them may have been cleared just now.
    catalog.catchUp();
    Set<Long> since = catalog.tombstones().clearedOf(batch);
    if (!since.equals(cleared)) {
      catalog.batches().removeRejections(batch, since);
    }
  }

  /**
   * A rejection recalls only its latest ids. Their notes name the earlier ones, which went with
   * them. Those come first.
   */
  private static List<Long> withEarlier(Set<Long> cleared, List<Note> notes) {
    var earlier = new HashMap<Long, List<Long>>();
    notes.stream()
        .filter(note -> !note.ids().isEmpty())
        .forEach(note -> earlier.put(note.ids().getFirst(), note.ids()));
    var all = new ArrayList<>(cleared.stream().sorted().toList());
    var seen = new HashSet<>(cleared);
    for (int i = 0; i < all.size(); i++) {
      earlier.getOrDefault(all.get(i), List.of()).stream().filter(seen::add).forEach(all::add);
    }
    return all.reversed();
  }

  /** Whether one of these deletions, made again, would take the record out of the catalog. */
  public static boolean hits(List<Note> deletions, RunRecord record) {
    return deletions.stream()
        .filter(note -> note.ids().contains(record.lastCall()))
        .anyMatch(note -> note.withBatch() == null || !note.withBatch().spares(record));
  }

  /**
   * Makes these deletions again. If an older version may have acknowledged the run since, it stays,
   * unless its logs are gone: that version would have stored them again.
   */
  public void deleteRun(String name, List<Note> notes, Logs logs) throws IOException {
    var sure = new ArrayList<Note>();
    var doubted = new ArrayList<Long>();
    for (Note note : notes) {
      if (catalog.tombstones().isDoubted(note)) {
        doubted.addAll(note.ids());
      } else if (!new OlderVersions(znodes).mayFollow(note)) {
        sure.add(note);
      }
    }
    sure.forEach(note -> doubted.removeAll(note.ids()));
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      RunEntry run = catalog.runs().read(name);
      boolean isHit = run.exists() && hits(notes, run.record());
      boolean isInDoubt = isHit && !hits(sure, run.record());
      if (isInDoubt && logs.areStored(run)) {
        RunRecord kept = run.record().reborn(catalog.random());
        catalog.change(run).put(kept).commit();
        continue;
      }
      var spared = new ArrayList<Long>();
      if (isInDoubt) {
        spared.add(run.record().lastCall());
      } else if (!run.exists() || Collections.disjoint(doubted, run.record().identities())) {
        spared.addAll(doubted); // The record that the older version had was lost with its catalog.
      }
      catalog.tombstones().recall(name, notes, sure.size() < notes.size(), spared);
      if (!isHit || catalog.runs().deleteAgain(run)) {
        return;
      }
    }
    throw Catalog.contended(name);
  }

  void clearBatch(String batch, List<Long> ids) throws IOException {
    catalog.batches().beforeClearing(batch, ids);
    catalog.tombstones().clearOf(batch, ids);
    catalog.batches().removeRejections(batch, new HashSet<>(ids));
    // A deletion that is under way must find the batch, to name its start and its bindings.
    if (catalog.batchDeletions().read(batch).isEmpty() && catalog.batches().removeIfEmpty(batch)) {
      // As a client's deletion, so that an upload which has read a binding yields to it.
      catalog
          .marks()
          .guarded(
              catalog.marks().arrival(0),
              CallIntent.deleteBatch(batch),
              () -> {
                catalog.bindings().remove(batch);
                return null;
              });
    }
  }

  private void ask(Note note, String owner) throws Unavailable {
    CheckId id = CheckId.adHoc(note.name(), note.check());
    var job = CheckRecord.pending(note.question(), new JobClaim(owner, JobOrigin.AD_HOC, 0, null));
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      RunEntry run = catalog.runs().read(note.name());
      Optional<CheckEntry> check = catalog.checks().read(id);
      if (!run.exists()
          || !run.record().identities().containsAll(note.ids())
          || check.isPresent()
          || catalog.change(run).add(id, job).withoutNotice().commit()) {
        return;
      }
    }
    throw Catalog.contended(id);
  }
}
