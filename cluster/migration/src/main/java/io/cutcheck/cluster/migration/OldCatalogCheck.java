package io.cutcheck.cluster.migration;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.migration.OldRecords.Annotations;
import io.cutcheck.cluster.migration.OldRecords.Check;
import io.cutcheck.cluster.migration.OldRecords.Issue;
import io.cutcheck.cluster.migration.OldRecords.Manifest;
import io.cutcheck.cluster.migration.OldRecords.Note;
import io.cutcheck.cluster.migration.OldRecords.Rejection;
import io.cutcheck.cluster.migration.OldRecords.Run;
import io.cutcheck.cluster.migration.OldRecords.Shared;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Holds the old tree against what a disk or the bucket has stored, and refuses if it knows less.
 * The store may know less than the tree, as the disk of a node that was down does. Whatever this
 * refuses, the old version's rebuild mends.
 */
final class OldCatalogCheck {
  /** How many of each a run's record recalls. Beyond that, it can't tell what it has seen. */
  private static final int MOST_TOKENS = 64;

  private static final int MOST_LEFT_BATCHES = 100;
  private static final int REJECTION_SHARDS = 8;

  private final OldCatalog catalog;
  private final String id;
  private final List<String> predecessors;
  private final long clock;

  /** The tree may have forgotten a deletion from before this reading of its clock. */
  private final long horizon;

  /** By {@code RUN,NONCE}, with whether a rebuild has given it up. */
  private final JsonNode missing;

  private final Map<String, Set<Long>> rejections = new ConcurrentHashMap<>();

  /** The retention is this node's flag. It counts only if the tree records none. */
  OldCatalogCheck(OldCatalog catalog, String id, Duration retention) {
    this.catalog = catalog;
    this.id = id;
    predecessors = catalog.predecessors();
    clock = catalog.clock();
    horizon =
        clock - catalog.promised("retentionMillis").max(Long::compare).orElse(retention.toMillis());
    missing = catalog.json("/missing").path("runs");
  }

  boolean succeeds(String other) {
    return id.equals(other) || predecessors.contains(other);
  }

  void requireKnown(Manifest saved) {
    Run copy = saved.record();
    String name = saved.run();
    if (saved.catalog() != null
            && predecessors.contains(saved.catalog())
            && !id.equals(saved.catalog())
        || missing.path(name + "," + copy.nonce()).path("givenUp").asBoolean()) {
      return; // A rebuild has dealt with it.
    }
    Run known = catalog.run(name).orElse(null);
    if (known == null || !known.calls().contains(copy.nonce())) {
      if (copy.clock() < horizon || wasDeleted(name, copy)) {
        return;
      }
      require(known != null && known.trace().equals(copy.trace()), "the run " + name);
    }
    require(hasAsMuch(known, copy), "a pin, tag or batch of the run " + name);
    saved
        .checks()
        .forEach(
            (check, state) ->
                require(
                    hasAsMuch(name, check, state),
                    "the latest state of the check " + check + " of the run " + name));
  }

  /** A deletion by batch or by expiry does not count if it knew nothing of a pin. */
  private boolean wasDeleted(String name, Run copy) {
    var made = catalog.tombstone(name);
    List<Long> recalled = catalog.tombstone("seen," + name).nonces();
    long last = copy.calls().getFirst();
    boolean spared =
        copy.said().pinned()
            && made.indirect().stream()
                .map(OldRecords.Indirect::seen)
                .anyMatch(
                    it ->
                        it.nonce() == copy.nonce()
                            && it.said().pinChanges() <= copy.said().pinChanges());
    return made.nonces().contains(copy.nonce()) && !spared
        || recalled.contains(last)
        || recalled.contains(OldJson.idOf("with batch", last));
  }

  private static boolean hasAsMuch(Run known, Run copy) {
    Annotations ours = known.said();
    Annotations theirs = copy.said();
    var joined = new HashSet<>(known.batches());
    joined.addAll(ours.leftBatches());
    boolean comparable =
        known.acks() != null
            && copy.acks() != null
            && known.calls().size() < MOST_TOKENS
            && originOf(known) == originOf(copy);
    return (!comparable || known.calls().contains(copy.calls().getFirst()))
        && ours.pinChanges() >= theirs.pinChanges()
        && (ours.pinned() || !theirs.pinned() || ours.pinChanges() > theirs.pinChanges())
        && ours.tags().keySet().containsAll(theirs.tags().keySet())
        && (ours.leftBatches().size() >= MOST_LEFT_BATCHES
            || joined.containsAll(copy.batches()) && joined.containsAll(theirs.leftBatches()));
  }

  private static long originOf(Run run) {
    return Objects.requireNonNullElse(run.acks().origin(), run.nonce());
  }

  private boolean hasAsMuch(String run, String check, Check saved) {
    return catalog
        .tree()
        .read(OldCatalog.runPath(run) + "/" + check, Check.class)
        .filter(
            known ->
                known.isFinal()
                    || known.finalVerdicts() >= saved.finalVerdicts()
                        && (known.turns() == null
                            || saved.turns() == null
                            || known.turns() >= saved.turns()))
        .isPresent();
  }

  /** The key ends in {@code CATALOG.CLOCK.HASH}. */
  void requireKnown(String key, Note note) {
    String name = note.name();
    String[] parts =
        key.substring(Math.max(key.lastIndexOf('/'), key.lastIndexOf(',')) + 1).split("\\.");
    boolean recent = id.equals(parts[0]) && Long.parseLong(parts[1]) >= horizon;
    switch (note.kind()) {
      case "RUN_DELETED" ->
          require(
              catalog
                  .run(name)
                  .filter(run -> note.ids().contains(run.calls().getFirst()))
                  .isEmpty(),
              "the deletion of the run " + name);
      case "QUERY" ->
          require(
              catalog.run(name).filter(run -> run.calls().containsAll(note.ids())).isEmpty()
                  || catalog
                      .tree()
                      .read(OldCatalog.runPath(name) + "/+" + note.check())
                      .isPresent(),
              "a query of the run " + name);
      case "REJECTION" ->
          require(
              !recent
                  || OldCatalog.EXPIRED_RUNS.equals(
                      note.rejection().path("rejected").path(name).path(0).path("run").asText())
                  || note.ids().isEmpty()
                  || rejections
                      .computeIfAbsent(name, this::rejectionsOf)
                      .contains(note.ids().getFirst()),
              "a rejection in the batch " + name);
      case "BATCH_CLEARED" ->
          require(!recent || isCleared(name, note.ids()), "a deletion in the batch " + name);
      default -> {}
    }
  }

  /** The ids of all that the batch has, or has had. */
  private Set<Long> rejectionsOf(String batch) {
    var ids = new HashSet<>(catalog.tombstone("seen,batch," + batch).nonces());
    ids.addAll(presentRejections(batch));
    IntStream.range(0, REJECTION_SHARDS)
        .forEach(
            shard -> ids.addAll(catalog.tombstone("rejected," + shard + "," + batch).nonces()));
    return ids;
  }

  private List<Long> presentRejections(String batch) {
    return catalog
        .tree()
        .children(OldCatalog.rejectedPath(batch))
        .flatMap(entry -> entry.as(Rejection.class).ids().stream())
        .toList();
  }

  /** Whether the batch's start and rejections are none of those that a deletion has named. */
  private boolean isCleared(String batch, List<Long> ids) {
    var root = catalog.batch(batch);
    if (root.isEmpty() || catalog.tree().read("/batch-deletions/" + batch).isPresent()) {
      return true;
    }
    var present = new HashSet<>(presentRejections(batch));
    present.add(OldJson.idOf(batch, OldCatalog.startOf(root.get())));
    catalog.tombstone("seen,batch," + batch).nonces().forEach(present::remove);
    return Collections.disjoint(present, ids);
  }

  void requireKnown(Shared saved) {
    saved
        .suites()
        .forEach(
            (name, text) ->
                require(
                    catalog.tree().read("/suites/" + name, String.class).isPresent(),
                    "the suite " + name));
    saved
        .issues()
        .forEach(
            (key, issue) ->
                require(
                    issue.changed()
                        <= catalog
                            .tree()
                            .read("/issues/" + key, Issue.class)
                            .map(Issue::changed)
                            .orElse(0L),
                    "a change to the issue " + key));
    saved
        .rejected()
        .forEach(
            (batch, all) ->
                all.forEach(
                    it -> require(!isLost(batch, it), "a rejection in the batch " + batch)));
  }

  /** Only for those of versions before 2.1, which have neither ids nor notes. */
  private boolean isLost(String batch, Rejection saved) {
    return saved.ids().isEmpty()
        && saved.clock() >= horizon
        && catalog.tree().read(OldCatalog.rejectedPath(batch) + "/" + saved.run()).isEmpty()
        && catalog.member(batch, saved.run()).isEmpty()
        && (saved.clock() > clock || catalog.batch(batch).isPresent());
  }

  private static void require(boolean known, String what) {
    if (!known) {
      throw UpgradeRefused.unsound("it lacks " + what + ", as after a restore");
    }
  }
}
