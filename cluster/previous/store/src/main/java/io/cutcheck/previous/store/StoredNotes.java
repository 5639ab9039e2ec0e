package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CatalogJson;
import io.cutcheck.previous.catalog.Note;
import io.cutcheck.previous.catalog.NoteArchive;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/**
 * The {@link Note}s on one disk or in the bucket, under the keys {@code
 * KIND/NAME/CATALOG.CLOCK.HASH}. Each stays for the retention time, as a tombstone does, and that
 * of a deletion for {@link AbsentDisks} too. The key says since when, and its hash begins with the
 * note's first id, so that few have to be read.
 */
public record StoredNotes(Shelf shelf) {
  private static final int LISTINGS = 4;
  private static final int READS = 3;
  private static final int AT_ONCE = 500;
  private static final int HASH_DIGITS = 40;
  private static final int ID_DIGITS = 16;
  private static final Pattern KEY =
      Pattern.compile(
          "([a-z_]+)/(%s)/([0-9a-f-]{36})\\.([0-9]{1,18})\\.[0-9a-f]{%d}"
              .formatted(NameRule.RULE, HASH_DIGITS));

  /** Where they lie. */
  public interface Shelf {
    /** Returns once it is durable. */
    void put(String key, Note note) throws IOException;

    /** Sorted. */
    List<String> keys(String prefix) throws IOException;

    /** Empty if it has gone. */
    Optional<Note> read(String key) throws IOException;

    void delete(String key) throws IOException;
  }

  /** A note, with the catalog and the reading of its clock from which its time counts. */
  public record Dated(Note note, String catalog, long clock) {
    public static Dated now(Note note, Catalog catalog) throws Unavailable {
      return new Dated(note, catalog.id(), catalog.clock().now());
    }

    String key() {
      String hash =
          Sha256.of(CatalogJson.toBytes(note)).hash().substring(0, HASH_DIGITS - ID_DIGITS);
      long id = note.ids().isEmpty() ? 0 : note.ids().getFirst();
      return "%s%s/%s.%s.%016x%s"
          .formatted(prefix(note.kind()), note.name(), catalog, clock, id, hash);
    }
  }

  private record Listed(String key, String name, String catalog, long clock) {
    long id() {
      return HexFormat.fromHexDigitsToLong(hashOf(key), 0, ID_DIGITS);
    }
  }

  /** Whether a note may have this key. Whatever else somebody has put there is left alone. */
  public static boolean isKey(String key) {
    return KEY.matcher(key).matches();
  }

  public void add(Dated dated) throws IOException {
    String key = dated.key();
    if (!isKey(key)) {
      throw new Unavailable(key + " is not the key of a note");
    }
    shelf.put(key, dated.note());
  }

  /** The runs or batches that have a note of this kind. */
  List<String> names(Note.Kind kind) throws IOException {
    return list(prefix(kind)).stream().map(Listed::name).distinct().toList();
  }

  /** One that is listed and not found may have been dated anew, so they are listed again. */
  List<Note> of(Note.Kind kind, String name) throws IOException {
    for (int attempt = 0; attempt < LISTINGS; attempt++) {
      List<Listed> listed = list(prefix(kind) + name + "/");
      var notes = new ArrayList<Note>();
      for (Listed entry : listed) {
        shelf
            .read(entry.key())
            .filter(note -> note.kind() == kind && note.name().equals(name))
            .ifPresent(notes::add);
      }
      if (notes.size() == listed.size()) {
        return notes;
      }
    }
    throw new Unavailable("the store lists notes on " + name + " that it does not have");
  }

  /** Whether the run was deleted in a history that the catalog has lost. */
  public StoredKnowledge knowledgeOf(RunEntry run) throws IOException {
    boolean deleted =
        run.exists()
            && of(Note.Kind.RUN_DELETED, run.name()).stream()
                .anyMatch(note -> note.ids().contains(run.record().nonce()));
    return new StoredKnowledge(false, 0, deleted);
  }

  /**
   * Removes those whose time is up, the queries of deleted runs, and all but the last of equals.
   */
  public void sweep(Catalog catalog, RetentionPolicy retention) throws IOException {
    sweep(catalog, retention, AbsentDisks.NONE);
  }

  void sweep(Catalog catalog, RetentionPolicy retention, AbsentDisks absent) throws IOException {
    for (Note.Kind kind : Note.Kind.values()) {
      List<Listed> listed = list(prefix(kind));
      if (!listed.isEmpty()) {
        catalog.catchUp();
        List<Listed> owed = owedTo(absent, listed, kind, catalog, retention);
        var rest = new ArrayList<>(listed);
        rest.removeAll(new HashSet<>(owed));
        if (kind == Note.Kind.DELETION_DOUBTED) {
          var deleted = new HashSet<>(names(Note.Kind.RUN_DELETED));
          rest.removeIf(doubt -> deleted.contains(doubt.name())); // It must outlast the deletion.
        }
        sweep(rest, kind, catalog, retention);
        if (absent.backSince() instanceof Long since && kind == Note.Kind.RUN_DELETED) {
          // Earlier ones stay for other disks, and there may be years of them.
          renewTombstones(
              owed.stream().filter(note -> !retention.isOver(note.clock(), since)).toList(),
              catalog);
        }
      }
    }
  }

  /** The deletions whose time is up, and which stay for those disks. */
  private static List<Listed> owedTo(
      AbsentDisks absent,
      List<Listed> listed,
      Note.Kind kind,
      Catalog catalog,
      RetentionPolicy retention)
      throws Unavailable {
    if (!absent.any() || kind != Note.Kind.RUN_DELETED && kind != Note.Kind.BATCH_CLEARED) {
      return List.of();
    }
    String id = catalog.id();
    long now = catalog.clock().now();
    List<Listed> over =
        listed.stream()
            .filter(entry -> entry.catalog().equals(id) && retention.isOver(entry.clock(), now))
            .sorted(Comparator.comparingLong(Listed::clock).reversed())
            .toList();
    return IntStream.range(0, over.size())
        .filter(at -> at < AbsentDisks.MOST_LATER || over.get(at).clock() <= absent.allUntil())
        .mapToObj(over::get)
        .toList();
  }

  /** A record that a note would hit is of a restored catalog, and a matter for its rebuild. */
  private void renewTombstones(List<Listed> deletions, Catalog catalog) throws IOException {
    for (String name : deletions.stream().map(Listed::name).distinct().toList()) {
      List<Note> notes = of(Note.Kind.RUN_DELETED, name);
      RunEntry run = catalog.runs().read(name);
      if (!run.exists() || !NoteArchive.hits(notes, run.record())) {
        catalog.notes().restore(Note.Kind.RUN_DELETED, name, notes, null);
      }
    }
  }

  private void sweep(
      List<Listed> listed, Note.Kind kind, Catalog catalog, RetentionPolicy retention)
      throws IOException {
    String id = catalog.id();
    long now = catalog.clock().now();
    String run = null;
    List<Long> deleted = List.of();
    var latest = new HashMap<String, Long>();
    listed.stream()
        .filter(entry -> entry.catalog().equals(id) && entry.clock() <= now)
        .forEach(entry -> latest.merge(hashOf(entry.key()), entry.clock(), Math::max));
    for (Listed entry : listed) {
      if (kind == Note.Kind.QUERY && !entry.name().equals(run)) {
        run = entry.name();
        deleted = catalog.tombstones().nonces(run);
      }
      if (!entry.catalog().equals(id) || entry.clock() > now) {
        // Another clock's reading says nothing, so its time starts anew.
        if (readIfSound(entry).orElse(null) instanceof Note note) {
          add(new Dated(note, id, now));
          shelf.delete(entry.key());
        }
      } else if (retention.isOver(entry.clock(), now)
          || deleted.contains(entry.id())
          || entry.clock() < latest.get(hashOf(entry.key()))) {
        shelf.delete(entry.key());
      }
    }
  }

  /**
   * Gives batches the rejections that the catalog has lost by going back in time. That can only
   * keep one from passing, so it need not wait for a rebuild.
   */
  public void restoreRejections(Catalog catalog, RetentionPolicy retention) throws IOException {
    List<Listed> listed = list(prefix(Note.Kind.REJECTION));
    if (listed.isEmpty()) {
      return;
    }
    catalog.catchUp();
    String id = catalog.id();
    long now = catalog.clock().now();
    var batches = new HashSet<>(catalog.batches().names());
    long unmixed = catalog.missing().unmixedSince(); // Older versions delete a batch unrecorded.
    var byBatch =
        listed.stream()
            .filter(entry -> entry.catalog().equals(id))
            .filter(entry -> !retention.isOver(entry.clock(), now))
            .collect(Collectors.groupingBy(Listed::name, TreeMap::new, Collectors.toList()));
    for (var batch : byBatch.entrySet()) {
      Set<Long> known = catalog.notes().knownRejections(batch.getKey());
      var notes = new ArrayList<Note>();
      var lacking = batch.getValue().stream().filter(entry -> !known.contains(entry.id())).toList();
      for (Listed entry : lacking) {
        boolean isSure = batches.contains(entry.name()) || entry.clock() >= unmixed;
        // A note with a mark has had a receipt, which such a deletion would have left.
        readIfSound(entry)
            .filter(note -> isSure || note.olderVersions() != null)
            .ifPresent(notes::add);
      }
      if (!notes.isEmpty()) {
        // Those that were cleared tell which earlier ones went with them.
        Set<Long> cleared = catalog.tombstones().clearedOf(batch.getKey());
        batch.getValue().stream()
            .filter(entry -> cleared.contains(entry.id()))
            .forEach(entry -> readIfSound(entry).ifPresent(notes::add));
        catalog.notes().restoreRejections(batch.getKey(), notes);
      }
    }
  }

  /** Notes the deletions and queries that the catalog lacks. */
  public void noteLostCalls(Catalog catalog, RetentionPolicy retention) throws IOException {
    for (Listed entry : list(prefix(Note.Kind.DELETION_DOUBTED))) {
      if (catalog.runs().read(entry.name()).exists()) {
        Note.Kind kind = Note.Kind.DELETION_DOUBTED;
        catalog.notes().restore(kind, entry.name(), readOrRedated(kind, entry), null);
      }
    }
    for (Note.Kind kind :
        List.of(Note.Kind.RUN_DELETED, Note.Kind.BATCH_CLEARED, Note.Kind.QUERY)) {
      var listed = new ArrayList<>(list(prefix(kind)));
      if (kind == Note.Kind.BATCH_CLEARED) {
        // A batch may outlast its deletion, through a later upload, and the tombstone does not.
        String id = catalog.id();
        long now = catalog.clock().now();
        listed.removeIf(
            entry -> entry.catalog().equals(id) && retention.isOver(entry.clock(), now));
      }
      for (List<Listed> some : listed.stream().gather(Gatherers.windowFixed(AT_ONCE)).toList()) {
        List<Note> notes = ofExistingRuns(kind, some, catalog);
        catalog.missing().noteCalls(notes);
        if (kind == Note.Kind.RUN_DELETED) {
          doubt(notes, catalog);
        }
      }
    }
  }

  /** A full disk must not keep its node from serving, and others have these deletions too. */
  private void doubt(List<Note> deletions, Catalog catalog) throws Unavailable {
    for (Note deletion : deletions) {
      if (catalog.notes().doubtAbout(deletion).orElse(null) instanceof Note doubt) {
        Dated dated = Dated.now(doubt, catalog);
        try {
          addIfLacking(dated);
        } catch (IOException e) {
          LoggerFactory.getLogger(StoredNotes.class)
              .warn("can't store the note {}: {}", dated.key(), e.getMessage());
        }
      }
    }
  }

  private void addIfLacking(Dated dated) throws IOException {
    if (!lacking(List.of(dated.key())).isEmpty()) {
      add(dated);
    }
  }

  /** Stores a doubt about each unfinished deletion of these, if an older version has come since. */
  void doubtDeletionsOf(List<String> batches, Catalog catalog) throws IOException {
    Note.Kind kind = Note.Kind.BATCH_CLEARED;
    for (String batch : batches) {
      var notes = new ArrayList<Note>();
      for (Listed entry : list(prefix(kind) + batch + "/")) {
        notes.addAll(readOrRedated(kind, entry));
      }
      for (Note doubt : catalog.notes().ofBatchDeletions().doubtsAbout(notes)) {
        addIfLacking(Dated.now(doubt, catalog));
      }
    }
  }

  /** Stores a doubt about each deletion that the catalog has lost, if an older version has that. */
  void doubtLostDeletions(Catalog catalog) throws IOException {
    List<Listed> listed = list(prefix(Note.Kind.RUN_DELETED));
    for (List<Listed> some : listed.stream().gather(Gatherers.windowFixed(AT_ONCE)).toList()) {
      doubt(ofExistingRuns(Note.Kind.RUN_DELETED, some, catalog), catalog);
    }
    var batches = new ArrayList<>(names(Note.Kind.BATCH_CLEARED));
    batches.retainAll(new HashSet<>(catalog.batches().names()));
    doubtDeletionsOf(batches, catalog);
  }

  /** Those of batches, and of the runs that the catalog has. */
  private List<Note> ofExistingRuns(Note.Kind kind, List<Listed> some, Catalog catalog)
      throws IOException {
    catalog.catchUp();
    List<RunEntry> runs = catalog.runs().readAll(some.stream().map(Listed::name).toList());
    var notes = new ArrayList<Note>();
    for (int i = 0; i < some.size(); i++) {
      if (kind == Note.Kind.BATCH_CLEARED || runs.get(i).exists()) {
        notes.addAll(readOrRedated(kind, some.get(i)));
      }
    }
    return notes;
  }

  /** After a restore, a sweep dates the very notes anew that the catalog lacks. */
  private List<Note> readOrRedated(Note.Kind kind, Listed entry) throws IOException {
    if (readIfSound(entry).orElse(null) instanceof Note note) {
      return List.of(note);
    }
    return list(prefix(kind) + entry.name() + "/").stream()
        .filter(other -> !other.equals(entry) && hashOf(other.key()).equals(hashOf(entry.key())))
        .flatMap(other -> readIfSound(other).stream())
        .toList();
  }

  /** One that is damaged must not hold up a node for good. A rebuild reports it. */
  private Optional<Note> readIfSound(Listed entry) {
    for (int attempt = 0; attempt < READS; attempt++) {
      try {
        return shelf.read(entry.key());
      } catch (IOException e) {
        LoggerFactory.getLogger(StoredNotes.class)
            .warn("can't read the note {}: {}", entry.key(), e.getMessage());
      }
    }
    return Optional.empty();
  }

  Set<String> keys() throws IOException {
    return Set.copyOf(shelf.keys(""));
  }

  /**
   * Whether one has come besides these that was not made since this reading of the catalog's clock.
   * One that is ahead of that clock is from before a restore.
   */
  boolean hasGainedEarlier(Set<String> known, Catalog catalog, String id, long since)
      throws IOException {
    List<Listed> gained = list("").stream().filter(entry -> !known.contains(entry.key())).toList();
    if (gained.stream().anyMatch(entry -> entry.clock() <= since || !entry.catalog().equals(id))) {
      return true;
    }
    if (gained.isEmpty()) {
      return false;
    }
    catalog.catchUp();
    long now = catalog.clock().now();
    return gained.stream().anyMatch(entry -> entry.clock() > now);
  }

  /** For each name that has notes, their keys. */
  SortedMap<String, List<String>> keysByName() throws IOException {
    var keys = new TreeMap<String, List<String>>();
    list("")
        .forEach(
            entry -> keys.computeIfAbsent(entry.name(), _ -> new ArrayList<>()).add(entry.key()));
    return keys;
  }

  /** Empty if it has gone. */
  Optional<Dated> read(String key) throws IOException {
    Matcher parts = KEY.matcher(key);
    return parts.matches()
        ? shelf
            .read(key)
            .map(note -> new Dated(note, parts.group(3), Long.parseLong(parts.group(4))))
        : Optional.empty();
  }

  /** Those of another node's keys whose notes are not here, under any date. */
  List<String> lacking(List<String> keys) throws IOException {
    var held = new HashMap<String, Set<String>>();
    var lacking = new ArrayList<String>();
    for (String key : keys.stream().filter(StoredNotes::isKey).toList()) {
      String folder = key.substring(0, key.lastIndexOf('/') + 1);
      if (!held.containsKey(folder)) {
        held.put(
            folder,
            shelf.keys(folder).stream().map(StoredNotes::hashOf).collect(Collectors.toSet()));
      }
      if (!held.get(folder).contains(hashOf(key))) {
        lacking.add(key);
      }
    }
    return lacking;
  }

  private static String hashOf(String key) {
    return key.substring(key.length() - HASH_DIGITS);
  }

  /** Removes all of one kind. */
  void forget(Note.Kind kind) throws IOException {
    for (Listed entry : list(prefix(kind))) {
      shelf.delete(entry.key());
    }
  }

  private List<Listed> list(String prefix) throws IOException {
    return shelf.keys(prefix).stream()
        .map(KEY::matcher)
        .filter(Matcher::matches)
        .map(
            key ->
                new Listed(key.group(), key.group(2), key.group(3), Long.parseLong(key.group(4))))
        .toList();
  }

  private static String prefix(Note.Kind kind) {
    return kind.name().toLowerCase(Locale.ROOT) + "/";
  }
}
