package io.cutcheck.previous.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * For each batch, the version that a suite's bare name had when it was first used there. So an edit
 * in the middle of a night does not split the night between two sets of questions.
 *
 * <p>The exact name of a version is bound too, to itself. So the bindings also say which versions
 * were asked of the batch, and which were only asked of another that has some of the same runs.
 *
 * <p>A further entry says that a batch was asked a version of only some of its runs, and that one
 * of the others got it later, through another batch. Another says from when on later batches have
 * asked a version of its runs, which nothing else tells once those batches are deleted. A third,
 * which only older nodes write, says that the batch has since been asked it as a whole.
 *
 * <p>A deletion names a binding by its name and version, which a later batch's may have too. So
 * that one has a <i>receipt</i>: the same entry again, whose key ends in the time of the last
 * deletion. Older nodes copy, delete and name it like any other.
 *
 * <p>A name is bound before the upload that uses it is stored, and so before its batch exists.
 */
public final class SuiteBindingTable {
  /**
   * @param stored the version's name in the {@link SuiteTable}
   * @param clock the {@link ClusterClock} when it was bound
   * @param restored whether a rebuild has made it, so that its znode does not tell when that was
   */
  private record Binding(
      String stored, long clock, @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean restored) {}

  private static final String SEPARATOR = ",";

  /** Follows a version's stored name. No suite can have such a name. */
  private static final String IN_PART = "+part";

  private static final String BY_LATER = "+later";

  private static final String OF_ALL = "+all";

  private static final Pattern RECEIPT = Pattern.compile("(.+)\\+([0-9]{1,18})");

  private final Znodes znodes;
  private final TombstoneTable tombstones;
  private final ClusterClock clock;
  private final List<CatalogListener> listeners;

  SuiteBindingTable(Znodes znodes, ClusterClock clock, List<CatalogListener> listeners) {
    this.tombstones = new TombstoneTable(znodes, clock);
    this.znodes = znodes;
    this.clock = clock;
    this.listeners = listeners;
  }

  public Optional<String> read(String batch, String suite) throws Unavailable {
    return find(batch + SEPARATOR + suite).map(Binding::stored);
  }

  /** The same, but without a deleted batch's binding that a rebuild has yet to remove. */
  public Optional<String> current(String batch, String suite) throws Unavailable {
    String key = batch + SEPARATOR + suite;
    Optional<Znode> found = znodes.read(path(key));
    return found.isPresent() && isLeftOver(key, found.get())
        ? byReceipt(key)
        : found.map(znode -> znode.as(Binding.class).stored());
  }

  /** The versions to which any of these names is bound, each with the transaction that did it. */
  public Map<String, Long> boundSince(String batch, List<String> suites) throws Unavailable {
    var since = new HashMap<String, Long>();
    znodes.readAll(suites.stream().map(suite -> path(batch + SEPARATOR + suite)).toList()).stream()
        .flatMap(Optional::stream)
        .forEach(
            znode -> since.merge(znode.as(Binding.class).stored(), znode.created(), Math::max));
    return since;
  }

  /** Binds the name unless it is bound already. Returns the version that holds. */
  public String bind(String batch, String suite, String stored) throws Unavailable {
    String key = batch + SEPARATOR + suite;
    create(key, stored);
    if (znodes.read(path(key)).orElse(null) instanceof Znode found && isLeftOver(key, found)) {
      replace(key, found, byReceipt(key).orElse(stored));
    }
    String bound = current(batch, suite).orElseThrow(() -> Catalog.contended(batch));
    var entries = new TreeMap<>(Map.of(key, bound));
    if (tombstones.lastClearedMillis(batch).orElse(null) instanceof Long millis) {
      createReceipt(key + "+" + millis, bound);
      entries.put(key + "+" + millis, bound);
    }
    for (CatalogListener listener : listeners) {
      listener.sharedChanged(SharedRecords.ofBindings(entries));
    }
    return bound;
  }

  private void createReceipt(String key, String stored) throws Unavailable {
    create(key, stored);
    tombstones.addRejection(batchOf(key), List.of(SharedRecords.idOf(key, stored)));
  }

  /** Those of a copy's receipts in these batches that are not known to have been removed. */
  public SortedMap<String, String> validReceipts(
      SortedMap<String, String> copy, Set<String> batches) throws Unavailable {
    var valid = new TreeMap<String, String>();
    for (var entry : copy.entrySet()) {
      if (batches.contains(batchOf(entry.getKey()))
          && isValidReceipt(entry.getKey(), entry.getValue())) {
        valid.put(entry.getKey(), entry.getValue());
      }
    }
    return valid;
  }

  private boolean isValidReceipt(String key, String stored) throws Unavailable {
    Matcher receipt = RECEIPT.matcher(key);
    if (!receipt.matches()) {
      return false;
    }
    String batch = batchOf(key);
    long id = SharedRecords.idOf(key, stored);
    // A deletion can't name one that a restore has lost, so then the time must tell.
    return find(key).isPresent()
        ? !tombstones.clearedOf(batch).contains(id)
        : !tombstones.rejectionsOf(batch).contains(id)
            && !tombstones.wasBatchDeletedAfter(batch, Long.parseLong(receipt.group(2)));
  }

  public boolean wasAskedInPart(String batch, String stored) throws Unavailable {
    return current(batch, stored + IN_PART).isPresent();
  }

  public void noteAskedInPart(String batch, String stored) throws Unavailable {
    if (!wasAskedInPart(batch, stored)) {
      bind(batch, stored + IN_PART, stored);
    }
  }

  public void noteAskedByLater(String batch, String stored) throws Unavailable {
    if (current(batch, stored + BY_LATER).isEmpty()) {
      bind(batch, stored + BY_LATER, stored);
    }
  }

  /** A transaction before which no later batch has asked this of its runs, or the largest value. */
  long askedByLaterSince(String batch, String stored) throws Unavailable {
    return znodes
        .read(path(batch + SEPARATOR + stored + BY_LATER))
        .map(found -> found.as(Binding.class).restored() ? 0 : found.created())
        .orElse(Long.MAX_VALUE);
  }

  /** A transaction such that the batch has asked this of all runs that joined it before, or 0. */
  public long askedOfAllAt(String batch, String stored) throws Unavailable {
    String key = batch + SEPARATOR + stored + OF_ALL;
    Znode found = znodes.read(path(key)).orElse(null);
    return found == null || isLeftOver(key, found) || found.as(Binding.class).restored()
        ? 0
        : found.created();
  }

  /** Whether the batch has bound a name to this version. */
  boolean isBound(String batch, String stored) throws Unavailable {
    return !to(Set.of(stored), List.of(batch)).isEmpty();
  }

  /** The batch's own, as they are {@linkplain #export exported}. */
  SortedMap<String, String> of(String batch) throws Unavailable {
    var all = new TreeMap<String, String>();
    for (String key : keys()) {
      if (batchOf(key).equals(batch)) {
        find(key).ifPresent(binding -> all.put(key, binding.stored()));
      }
    }
    return all;
  }

  /** Those that bind a name to one of these versions in one of these batches, in the same form. */
  SortedMap<String, String> to(Set<String> versions, List<String> batches) throws Unavailable {
    var keys = new TreeSet<String>();
    batches.forEach(batch -> versions.forEach(stored -> keys.addAll(keysOf(batch, stored))));
    SortedMap<String, String> bound = withoutLeftOvers(List.copyOf(keys));
    bound.values().retainAll(versions);
    return bound;
  }

  private static List<String> keysOf(String batch, String stored) {
    String exact = stored.contains("@") ? stored : stored + "@v1";
    return List.of(batch + SEPARATOR + bare(stored), batch + SEPARATOR + exact);
  }

  /** A copy that is made during a rebuild must not show those beside the later batch's start. */
  private SortedMap<String, String> withoutLeftOvers(List<String> keys) throws Unavailable {
    var found = znodes.readAll(keys.stream().map(SuiteBindingTable::path).toList()).iterator();
    var batches =
        znodes
            .readAll(keys.stream().map(key -> CatalogPaths.batch(batchOf(key))).toList())
            .iterator();
    var bound = new TreeMap<String, String>();
    for (String key : keys) {
      long redated = redatedAt(batches.next());
      if (found.next().orElse(null) instanceof Znode znode && !isLeftOver(key, znode, redated)) {
        bound.put(key, znode.as(Binding.class).stored());
      }
    }
    return bound;
  }

  /** Adds those of a manifest's that are of this batch, and that it lacks. */
  void restore(String batch, String started, SortedMap<String, String> saved) throws Unavailable {
    for (var binding : saved.entrySet()) {
      if (batchOf(binding.getKey()).equals(batch)) {
        restore(binding.getKey(), binding.getValue(), binding.getKey(), started);
      }
    }
  }

  /**
   * Adds a binding, unless a deletion has named it and its batch's start, if only a moment ago.
   *
   * @param shownBy the key of the entry that the copy has: its own, or its receipt's
   * @param started null if the copy does not say
   */
  private void restore(String key, String stored, String shownBy, String started)
      throws Unavailable {
    var ids = new ArrayList<>(List.of(SharedRecords.idOf(shownBy, stored)));
    if (started != null) {
      ids.add(SharedRecords.idOf(batchOf(key), started));
    }
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      if (find(key).isPresent()
          || !(tombstones.unlessCleared(batchOf(key), ids).orElse(null)
              instanceof List<ZnodeOp> conditions)) {
        return;
      }
      var operations = new ArrayList<>(conditions);
      operations.add(znodes.create(path(key), new Binding(stored, clock.now(), true)));
      if (znodes.commit(operations)) {
        listeners.forEach(CatalogListener::suitesChanged);
        return;
      }
    }
    throw Catalog.contended(batchOf(key));
  }

  private static String bare(String stored) {
    return stored.replaceFirst("@v[0-9]+$", "");
  }

  /** Forgets the batch's bindings, so that a later batch of its name starts afresh. */
  public void remove(String batch) throws Unavailable {
    for (String key : keys()) {
      if (batchOf(key).equals(batch)) {
        delete(key);
      }
    }
  }

  /** Forgets the bindings from before that time whose batch does not exist. */
  public void expire(long before) throws IOException {
    for (String key : keys()) {
      if (znodes.read(CatalogPaths.batch(batchOf(key))).isEmpty()
          && find(key).filter(binding -> binding.clock() < before).isPresent()) {
        // As a deletion of the batch, so that an upload which has read the binding yields to it.
        var marks = new MarkTable(znodes);
        marks.guarded(
            marks.arrival(0),
            CallIntent.deleteBatch(batchOf(key)),
            () -> {
              delete(key);
              return null;
            });
      }
    }
  }

  /** Every binding, in the form that {@link #restore} takes. */
  SortedMap<String, String> export() throws Unavailable {
    return withoutLeftOvers(keys());
  }

  /**
   * Overwrites nothing. It leaves out batches that don't exist, since a copy may outlast its batch,
   * and must not choose the questions for the next of that name.
   */
  void restore(SharedRecords copy) throws Unavailable {
    for (var binding : copy.bindings().entrySet()) {
      String key = binding.getKey();
      if (znodes.read(CatalogPaths.batch(batchOf(key))).isEmpty()) {
        continue;
      }
      Matcher receipt = RECEIPT.matcher(key);
      if (!receipt.matches()) {
        restore(key, binding.getValue(), key, copy.started().get(batchOf(key)));
      } else if (isValidReceipt(key, binding.getValue())) {
        createReceipt(key, binding.getValue());
        restore(receipt.group(1), binding.getValue(), key, null);
      }
    }
  }

  /**
   * Adds the bare names that the copy shows to be bound in the very batches that the catalog has.
   * The catalog may be sound and the copy stale, so all that is in doubt waits for a rebuild.
   */
  void recall(SharedRecords copy, Catalog catalog) throws Unavailable {
    Set<String> known = Set.copyOf(keys());
    for (var entry : copy.bindings().entrySet()) {
      Matcher receipt = RECEIPT.matcher(entry.getKey());
      String key = receipt.matches() ? receipt.group(1) : entry.getKey();
      String batch = batchOf(key);
      if (!known.contains(key)
          && key.equals(batch + SEPARATOR + bare(entry.getValue()))
          && copy.started().get(batch) instanceof String started
          && started.equals(catalog.batches().starts(List.of(batch)).get(batch))
          && isOfPresentBatch(entry.getKey(), key, copy)
          && catalog.suites().read(entry.getValue()).isPresent()) {
        restore(SharedRecords.ofBindings(new TreeMap<>(Map.of(entry.getKey(), entry.getValue()))));
      }
    }
  }

  /** Whether the entry was made after the last deletion that the catalog or the copy knows of. */
  private boolean isOfPresentBatch(String entry, String key, SharedRecords copy)
      throws Unavailable {
    Optional<Long> cleared = tombstones.lastClearedMillis(batchOf(key));
    return entry.equals(cleared.map(millis -> key + "+" + millis).orElse(key))
        && copy.bindings().keySet().stream()
            .map(RECEIPT::matcher)
            .filter(receipt -> receipt.matches() && receipt.group(1).equals(key))
            .allMatch(receipt -> Long.parseLong(receipt.group(2)) <= cleared.orElse(-1L));
  }

  /**
   * Where a deletion has named the batch's binding, a later batch's manifest is as good as a
   * receipt.
   */
  void vouch(String batch, RunManifest manifest, Set<Long> cleared) throws Unavailable {
    var keys = new TreeSet<String>();
    manifest.suites().keySet().forEach(stored -> keys.addAll(keysOf(batch, stored)));
    for (String key : keys) {
      Znode found = znodes.read(path(key)).orElse(null);
      String known = found == null ? null : found.as(Binding.class).stored();
      if (known != null
          && cleared.contains(SharedRecords.idOf(key, known))
          && shownBy(manifest, key, known).orElse(null) instanceof String stored) {
        boolean isLeftOver = isLeftOver(key, found);
        if (isLeftOver || stored.equals(known)) {
          createReceipt(key + "+" + tombstones.lastClearedMillis(batch).orElse(0L), stored);
        }
        if (isLeftOver) {
          replace(key, found, stored);
        }
      }
    }
  }

  /** An older manifest has no bindings, so then what its run was asked must do. */
  private static Optional<String> shownBy(RunManifest manifest, String key, String known) {
    if (manifest.bindings().containsKey(key) || manifest.askedBefore() != null) {
      return Optional.ofNullable(manifest.bindings().get(key));
    }
    return manifest.suites().containsKey(known)
        ? Optional.of(known)
        : manifest.suites().keySet().stream()
            .filter(stored -> keysOf(batchOf(key), stored).contains(key))
            .findFirst();
  }

  /**
   * A restore may bring back a deleted batch, and a rebuild then makes a later one of its name of
   * it. Whether the entry is from before that, and the deletion has named it.
   */
  private boolean isLeftOver(String key, Znode found) throws Unavailable {
    return isLeftOver(key, found, redatedAt(batchOf(key)));
  }

  private boolean isLeftOver(String key, Znode found, long redatedAt) throws Unavailable {
    long id = SharedRecords.idOf(key, found.as(Binding.class).stored());
    return found.changed() < redatedAt && tombstones.clearedOf(batchOf(key)).contains(id);
  }

  /** From now on it is the later batch's own. */
  private void replace(String key, Znode found, String stored) throws Unavailable {
    var binding = new Binding(stored, clock.now(), true);
    if (znodes.commit(znodes.set(path(key), binding, found.version()))) {
      listeners.forEach(CatalogListener::suitesChanged);
    }
  }

  /** The transaction in which a rebuild last gave the batch a start, or met its deletion; or 0. */
  private long redatedAt(String batch) throws Unavailable {
    return redatedAt(znodes.read(CatalogPaths.batch(batch)));
  }

  private static long redatedAt(Optional<Znode> batch) {
    return batch.filter(found -> found.version() > 0).map(Znode::changed).orElse(0L);
  }

  /**
   * Frees the names that a deleted batch had bound, if a rebuild has made a later one of it. That
   * one may have bound them too, which its receipts show.
   */
  void removeCleared(String batch, Catalog catalog) throws IOException {
    if (redatedAt(batch) == 0) {
      return;
    }
    for (String key : of(batch).keySet()) {
      // If uploads keep overtaking this, they may have used the binding, and it stays.
      for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
        try {
          removeIfCleared(key, catalog);
          break;
        } catch (IOException e) {
          if (!MarkTable.isTooLate(e)) {
            throw e;
          }
        }
      }
    }
  }

  private void removeIfCleared(String key, Catalog catalog) throws IOException {
    String batch = batchOf(key);
    catalog.catchUp();
    CallArrival arrival = catalog.marks().arrival(0);
    Znode found = znodes.read(path(key)).orElse(null);
    if (found == null || !isLeftOver(key, found)) {
      return;
    }
    if (byReceipt(key).orElse(null) instanceof String stored) {
      replace(key, found, stored);
    } else if (catalog.batches().hasOutlivedItsDeletion(batch)) {
      replace(key, found, found.as(Binding.class).stored());
    } else if (catalog
        .marks()
        .guarded(
            arrival,
            // So that an upload which has read the binding yields to it.
            CallIntent.deleteBatch(batch),
            () -> znodes.commit(znodes.delete(path(key), found.version())))) {
      listeners.forEach(CatalogListener::suitesChanged);
    }
  }

  /** The version that the earliest valid receipt of this binding has. */
  private Optional<String> byReceipt(String key) throws Unavailable {
    for (var entry : of(batchOf(key)).entrySet()) {
      Matcher receipt = RECEIPT.matcher(entry.getKey());
      if (receipt.matches()
          && receipt.group(1).equals(key)
          && isValidReceipt(entry.getKey(), entry.getValue())) {
        return Optional.of(entry.getValue());
      }
    }
    return Optional.empty();
  }

  private void create(String key, String stored) throws Unavailable {
    if (znodes.commit(znodes.create(path(key), new Binding(stored, clock.now(), false)))) {
      listeners.forEach(CatalogListener::suitesChanged);
    }
  }

  /** It stays if an upload has begun the batch anew meanwhile. */
  private void delete(String key) throws Unavailable {
    var operations = new ArrayList<>(znodes.expectNone(CatalogPaths.batch(batchOf(key))));
    operations.add(znodes.delete(path(key), -1));
    if (znodes.commit(operations)) {
      listeners.forEach(CatalogListener::suitesChanged);
    }
  }

  private Optional<Binding> find(String key) throws Unavailable {
    return znodes.read(path(key)).map(znode -> znode.as(Binding.class));
  }

  private List<String> keys() throws Unavailable {
    return znodes.children(CatalogPaths.BINDINGS);
  }

  static String batchOf(String key) {
    return key.split(SEPARATOR)[0];
  }

  private static String path(String key) {
    return CatalogPaths.BINDINGS + "/" + key;
  }
}
