package io.cutcheck.previous.catalog;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;

/**
 * Lets a rebuild finish the deletion of a batch whose {@linkplain BatchDeletionTable record} the
 * catalog has lost. One note says what is to go, before anything does, and another that it is done.
 *
 * <p>The first is a {@link Note.Kind#BATCH_CLEARED} too, so that older nodes keep it. Its ids mean
 * nothing to them: {@link #BEGUN}, the id of its end, and one for each run and rejection in the
 * very state in which it is to go. Those of the batch's start and bindings are inverted, and so
 * negative.
 */
public final class BatchDeletionNotes {
  public static final long BEGUN = SharedRecords.idOf("deletion begun", "");
  private static final String CUT_OFF = "unfinished-deletion";
  private static final int MOST_PIN_CHANGES = 16;

  private final Catalog catalog;

  BatchDeletionNotes(Catalog catalog) {
    this.catalog = catalog;
  }

  /**
   * Returns once the decision would survive the catalog. What later calls keep is not to go.
   *
   * @param isMixed whether an older version may be about, whose uploads leave no token
   */
  public void begin(String batch, List<String> members, CallArrival call, boolean isMixed)
      throws Unavailable {
    if (members.isEmpty()) {
      return;
    }
    var ids = new ArrayList<>(List.of(BEGUN, endOf(call)));
    var kept = new ArrayList<Long>();
    // The marks are read last, since a call leaves them together with its change.
    for (var names :
        members.stream().gather(Gatherers.windowFixed(RunTable.READS_AT_ONCE)).toList()) {
      List<RunEntry> runs = catalog.runs().readAll(names);
      List<CallIntent> steps =
          names.stream().map(name -> CallIntent.removeFromBatch(batch, name, true)).toList();
      Set<String> later = catalog.marks().leftSince(call, steps);
      for (int i = 0; i < runs.size(); i++) {
        RunEntry run = runs.get(i);
        if (run.exists() && steps.get(i).yieldsTo().stream().noneMatch(later::contains)) {
          ids.add(isMixed && run.record().acks() == null ? doubtful(idOf(run)) : idOf(run));
        } else if (run.exists()) {
          kept.add(doubtful(idOf(run)));
        }
      }
    }
    List<Long> rejections = rejectionsOf(batch);
    var own = new ArrayList<Long>();
    BiConsumer<String, String> add = (key, value) -> own.add(SharedRecords.idOf(key, value));
    catalog.batches().starts(List.of(batch)).forEach(add);
    catalog.bindings().of(batch).forEach(add);
    if (catalog.marks().leftSince(call, List.of(CallIntent.deleteBatch(batch))).isEmpty()) {
      ids.addAll(kept); // No client has begun the batch again, so it must not pass by these.
      rejections.forEach(rejection -> ids.add(idOf(rejection)));
      own.forEach(id -> ids.add(~id));
    }
    Long mark = new OlderVersions(catalog.znodes()).mark();
    store(new Note(Note.Kind.BATCH_CLEARED, batch, ids, null, null, null, null, mark));
  }

  /** After this, no rebuild takes the deletion up. */
  public void end(String batch, CallArrival call) throws Unavailable {
    store(Note.of(Note.Kind.BATCH_CLEARED, batch, List.of(endOf(call))));
  }

  /**
   * The notes to store for those that have not ended, if an older version has been seen since they
   * began. The catalog that knows of that may be lost or restored.
   *
   * @param notes the batch's {@link Note.Kind#BATCH_CLEARED}
   */
  public List<Note> doubtsAbout(List<Note> notes) throws Unavailable {
    var doubts = new ArrayList<Note>();
    for (Note note : unfinished(notes)) {
      if (new OlderVersions(catalog.znodes()).mayFollow(note)) {
        doubts.add(Note.of(note.kind(), note.name(), List.of(doubtOf(note))));
      }
    }
    return doubts;
  }

  /** Whether the note begins a deletion that this very catalog has decided, and not yet ended. */
  public boolean isUnderWay(Note note) throws Unavailable {
    return note.beginsDeletion()
        && catalog.batchDeletions().read(note.name()).orElse(null) instanceof CallArrival call
        && note.ids().get(1) == endOf(call);
  }

  /** A restored catalog must not go on with one that has ended, and hit what has come since. */
  void dropIfEnded(String batch, List<Long> cleared) throws Unavailable {
    if (catalog.batchDeletions().read(batch).orElse(null) instanceof CallArrival call
        && cleared.contains(endOf(call))) {
      catalog.batchDeletions().end(batch, call);
    }
  }

  /**
   * Comes before the batch gets the rejections of these copies back. One that a restore has lost is
   * later than any decision which the catalog has kept, so its upload's mark comes back first.
   *
   * @param skipped the ids of those that will not come back
   */
  void yieldToLost(String batch, List<SharedRecords> copies, Set<Long> skipped) throws Unavailable {
    if (copies.stream().anyMatch(copy -> !copy.rejected().getOrDefault(batch, List.of()).isEmpty())
        && catalog.batchDeletions().read(batch).orElse(null) instanceof CallArrival call
        && catalog.marks().isOfEarlierEra(call)) {
      var names = new HashSet<>(catalog.batches().names(batch, _ -> true));
      var ids = new HashSet<>(rejectionsOf(batch));
      for (SharedRecords copy : copies) {
        if (catalog.batches().uncleared(batch, copy, skipped).stream()
            .anyMatch(one -> !names.contains(one.run()) || !ids.containsAll(one.ids()))) {
          catalog.marks().noteUploadAfter(call, batch);
          return;
        }
      }
    }
  }

  /**
   * Comes before a rebuild changes anything. Until its end, nobody is shown what it will finish.
   */
  public void hideUnfinished(String batch, List<Note> notes) throws Unavailable {
    for (Note note : unfinished(notes)) {
      catalog.missing().noteUnfinished(Note.of(note.kind(), batch, note.ids().subList(0, 2)));
    }
  }

  private static List<Note> unfinished(List<Note> notes) {
    return notes.stream()
        .filter(Note::beginsDeletion)
        .filter(note -> notes.stream().noneMatch(end -> end.ids().equals(note.ids().subList(1, 2))))
        .toList();
  }

  /**
   * Does the rest of those that have begun and not ended.
   *
   * @param notes the batch's {@link Note.Kind#BATCH_CLEARED}. The catalog has got those back, and
   *     all manifests
   */
  public void finish(String batch, List<Note> notes, NoteArchive.Logs logs) throws IOException {
    for (Note note : notes) {
      if (note.beginsDeletion()
          && !catalog.tombstones().clearedOf(batch).contains(note.ids().get(1))) {
        finish(note, logs);
      }
    }
  }

  private void finish(Note begun, NoteArchive.Logs logs) throws IOException {
    String batch = begun.name();
    var going = new HashSet<>(begun.ids());
    boolean isDoubted = catalog.tombstones().clearedOf(batch).contains(doubtOf(begun));
    for (String run : catalog.batches().runs(batch)) {
      remove(run, begun, going, isDoubted, logs);
    }
    List<Long> rejections =
        rejectionsOf(batch).stream().filter(id -> going.contains(idOf(id))).toList();
    catalog.tombstones().clearOf(batch, rejections);
    catalog.batches().removeRejections(batch, Set.copyOf(rejections));
    List<Long> own = begun.ids().stream().filter(id -> id < 0).map(id -> ~id).toList();
    if (catalog.batches().read(batch).filter(it -> it.runs() + it.rejected() > 0).isEmpty()) {
      catalog.notes().clearBatch(batch, own);
    }
  }

  /** As a recalled deletion, which spares a later copy on a node that is down. */
  private void remove(
      String name, Note begun, Set<Long> going, boolean isDoubted, NoteArchive.Logs logs)
      throws IOException {
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      RunEntry run = catalog.runs().read(name);
      RunRecord record = run.record();
      if (!run.exists() || !record.batches().contains(begun.name())) {
        return;
      }
      boolean isNamed = going.contains(idOf(run));
      boolean isInDoubt =
          isNamed
              ? isDoubted || new OlderVersions(catalog.znodes()).mayFollow(begun)
              : going.contains(doubtful(idOf(run))) || wasToGo(run, begun.name(), going);
      boolean isShared = record.batches().size() > 1;
      if (isInDoubt && (isShared || !record.annotations().pinned())) {
        listAsCutOff(begun.name());
      }
      if (!isNamed || isInDoubt) {
        return;
      }
      if (!isShared) {
        if (!record.annotations().pinned()) {
          var with = IndirectDeletion.of(record, false);
          Long mark = begun.olderVersions();
          var note =
              new Note(Note.Kind.RUN_DELETED, name, record.calls(), null, null, null, with, mark);
          catalog.notes().deleteRun(name, List.of(note), logs);
          if (record.acks() == null && !catalog.runs().read(name).exists()) {
            // Its manifests have another clock than the one that the note has seen.
            catalog.tombstones().recallForAllWithoutTokens(name, record.nonce());
          }
        }
        return;
      }
      if (catalog.change(run).put(record.without(begun.name())).withoutNotice().commit()) {
        return;
      }
    }
    throw Catalog.contended(name);
  }

  /** Whether it may only have been kept by a call that was not an upload into this batch. */
  private static boolean wasToGo(RunEntry run, String batch, Set<Long> going) {
    RunRecord record = run.record();
    Long joining = record.joining(batch);
    if (joining == null && record.acks() != null && record.origin() != record.nonce()) {
      return true; // Nothing tells the state in which an older version had left it.
    }
    long changes = record.annotations().pinChanges();
    List<Long> calls = record.identities();
    // The latest come first. What it was before it last joined the batch does not count.
    for (long call : joining == null ? calls : calls.subList(0, calls.indexOf(joining) + 1)) {
      for (long pins = changes; pins >= Math.max(0, changes - MOST_PIN_CHANGES); pins--) {
        long id = idOf(run.name(), call, pins);
        if (going.contains(id) || going.contains(doubtful(id))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Runs may have been uploaded again, so they stay. Half a batch must not pass. */
  private void listAsCutOff(String batch) throws Unavailable {
    if (catalog.batches().entries(batch).stream().noneMatch(one -> CUT_OFF.equals(one.run()))) {
      catalog.batches().reject(batch, cutOff()); // No note: each rebuild finds the same.
    }
  }

  /**
   * For a deletion that has spared runs, under its guard. Nothing shows that a client has meant
   * them for this batch, so it must not pass.
   */
  public void leaveUnfinished(String batch, CallArrival call) throws Unavailable {
    if (!catalog.batches().runs(batch).isEmpty()) {
      catalog.batches().rejectAndCopy(batch, cutOff());
      catalog.marks().noteUploadAfter(call, batch);
    }
  }

  /**
   * The same for one that has stood still until its marks were forgotten. Its guard refuses all,
   * and nothing shows whether a client has begun the batch again.
   */
  public void leaveIfOutdated(String batch, CallArrival call) throws Unavailable {
    if (catalog.marks().mayHaveForgotten(call)
        && catalog.batchDeletions().read(batch).filter(call::equals).isPresent()
        && !catalog.batches().runs(batch, call).isEmpty()) {
      catalog.batches().rejectAndCopy(batch, cutOff());
    }
  }

  private BatchTable.Rejected cutOff() throws Unavailable {
    ObjectNode problem = JsonNodeFactory.instance.objectNode().put("code", "lost");
    problem.put("message", "the batch's deletion was cut off, and it lacks runs; delete it again");
    return new BatchTable.Rejected(CUT_OFF, problem, catalog.clock().now());
  }

  private List<Long> rejectionsOf(String batch) throws Unavailable {
    return catalog.batches().entries(batch).stream().flatMap(one -> one.ids().stream()).toList();
  }

  private void store(Note note) throws Unavailable {
    catalog.notes().store(note, List.of());
  }

  private static long endOf(CallArrival call) {
    return SharedRecords.idOf("deletion ended", call.nonce() + " " + call.position());
  }

  private static long doubtOf(Note begun) {
    return SharedRecords.idOf("deletion doubted", Long.toString(begun.ids().get(1)));
  }

  private static long doubtful(long idOfRun) {
    return SharedRecords.idOf("perhaps going", Long.toString(idOfRun));
  }

  /** Without the clock, which a rebuild sets anew. */
  private static long idOf(RunEntry run) {
    RunRecord record = run.record().withClock(0);
    return idOf(run.name(), record.lastCall(), record.annotations().pinChanges());
  }

  private static long idOf(String run, long lastCall, long pinChanges) {
    return SharedRecords.idOf("going run", run + " " + lastCall + " " + pinChanges);
  }

  private static long idOf(long rejection) {
    return SharedRecords.idOf("going rejection", Long.toString(rejection));
  }
}
