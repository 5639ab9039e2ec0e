package io.cutcheck.previous.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.common.Unavailable;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Named groups of runs, each with the uploads that were meant for it and were rejected. The
 * warnings of a repeated upload lie among those, under the name of its run. So they last as long,
 * and an older node keeps them too, but takes them for a rejection that is mended.
 */
public final class BatchTable {
  private static final int MAX_REJECTED = 25_000;
  private static final int MOST_IDS = 32;

  /** So few that those of a whole batch fit a znode. */
  private static final long ID_BITS = (1L << 48) - 1;

  /** Stands for all that a batch has no room for. No run can have this name, and so mend it. */
  private static final String FURTHER = "further+uploads";

  /** A batch at a glance. */
  public record Batch(String name, String created, int runs, int rejected) {}

  /**
   * An upload that was refused, with the first of its problems.
   *
   * @param ids a random one for each time that it was, the latest first. Older versions give none,
   *     and clients see none
   */
  public record Rejected(
      String run,
      JsonNode problem,
      long clock,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Long> ids) {
    public Rejected {
      ids = ids == null ? List.of() : List.copyOf(ids);
    }

    public Rejected(String run, JsonNode problem, long clock) {
      this(run, problem, clock, List.of());
    }

    /** Whether whoever has cleared these has seen each time that it was refused. */
    boolean isAmong(Set<Long> cleared) {
      return !ids.isEmpty() && cleared.containsAll(ids);
    }

    /**
     * Stands for one without ids, in the batch that began then.
     *
     * @param mark of the {@link OlderVersions}, which could refuse the run again
     */
    private long idIn(String start, Long mark) {
      return SharedRecords.idOf(run, start + " " + mark);
    }

    /** The same for a batch that goes. It outlasts any change of the mark. */
    private long exactIdIn(String start) {
      return SharedRecords.idOf(run, start + " " + clock + " " + problem);
    }

    private boolean isLaterThan(Rejected other) {
      return !other.ids.isEmpty() && ids.indexOf(other.ids.getFirst()) > 0;
    }

    /** One without ids gets none, or it would be cleared with the other. */
    Rejected after(Rejected earlier) {
      Stream<Long> all = Stream.concat(ids.stream(), earlier.ids.stream());
      return ids.isEmpty() ? this : with(all.distinct().limit(MOST_IDS).toList());
    }

    private Rejected with(List<Long> others) {
      return new Rejected(run, problem, clock, others);
    }

    /** For one that was accepted, with warnings that the stored run may lack. */
    public static Rejected ofWarnings(String run, List<String> warnings, long clock) {
      ObjectNode problem = JsonNodeFactory.instance.objectNode().put("code", "warned");
      warnings.forEach(problem.put("message", warnings.getFirst()).putArray("warnings")::add);
      return new Rejected(run, problem, clock);
    }

    private List<String> warnings() {
      return problem.path("warnings").valueStream().map(JsonNode::asText).toList();
    }
  }

  /**
   * A batch's runs, sorted, with the rejected uploads that those don't mend.
   *
   * @param warnings for each of the runs that came again with warnings, those
   */
  public record Contents(
      List<String> runs, List<Rejected> rejected, Map<String, List<String>> warnings) {}

  private final Znodes znodes;
  private final TombstoneTable tombstones;
  private final List<CatalogListener> listeners;
  private final RandomGenerator random;
  private final BatchOrder order;

  BatchTable(
      Znodes znodes,
      TombstoneTable tombstones,
      List<CatalogListener> listeners,
      RandomGenerator random) {
    this.random = random;
    this.tombstones = tombstones;
    this.listeners = listeners;
    this.znodes = znodes;
    this.order = new BatchOrder(znodes);
  }

  /** The newest first. */
  public List<Batch> list() throws Unavailable {
    var batches = new ArrayList<Batch>();
    var roots = new TreeMap<String, Znode>();
    for (String name : names()) {
      List<Znode> found = znodesOf(name);
      if (!found.isEmpty()) {
        Batch all = batchOf(name, found);
        int unseen = all.rejected() > 0 && znodes.read(ExpiredRuns.path(name)).isPresent() ? 1 : 0;
        batches.add(new Batch(name, all.created(), all.runs(), all.rejected() - unseen));
        roots.put(name, found.getFirst());
      }
    }
    Map<String, Instant> times = order.of(roots);
    batches.sort(Comparator.comparing((Batch batch) -> times.get(batch.name())).reversed());
    return batches;
  }

  /** Times by which those of these that exist are in the order in which they began. */
  Map<String, Instant> order(List<String> batches) throws Unavailable {
    return order.of(roots(batches));
  }

  /** What {@link RunManifest#batchesFollow} is to say of these. */
  SortedMap<String, List<String>> follows(List<String> batches) throws Unavailable {
    return batches.isEmpty() ? new TreeMap<>() : order.follows(roots(batches), this);
  }

  void restoreFollows(String batch, RunManifest manifest) throws Unavailable {
    if (manifest.batchesFollow().get(batch) instanceof List<String> follows) {
      order.restore(batch, manifest.batchStarts().get(batch), follows);
    }
  }

  public List<String> names() throws Unavailable {
    return znodes.children(CatalogPaths.BATCHES);
  }

  public Optional<Batch> read(String name) throws Unavailable {
    return Optional.of(znodesOf(name)).filter(it -> !it.isEmpty()).map(it -> batchOf(name, it));
  }

  private List<Znode> znodesOf(String name) throws Unavailable {
    return znodes.readAll(paths(name)).stream().flatMap(Optional::stream).toList();
  }

  private static Batch batchOf(String name, List<Znode> found) {
    int runs = found.stream().skip(2).mapToInt(shard -> shard.children()).sum();
    return new Batch(name, startOf(found.getFirst()), runs, found.get(1).children());
  }

  /** When each of these began, if it exists. */
  SortedMap<String, String> starts(List<String> batches) throws Unavailable {
    var starts = new TreeMap<String, String>();
    roots(batches).forEach((name, root) -> starts.put(name, startOf(root)));
    return starts;
  }

  SortedMap<String, Znode> roots(List<String> batches) throws Unavailable {
    var roots = new TreeMap<String, Znode>();
    var found = znodes.readAll(batches.stream().map(CatalogPaths::batch).toList()).iterator();
    batches.forEach(name -> found.next().ifPresent(root -> roots.put(name, root)));
    return roots;
  }

  static String startOf(Znode batch) {
    return batch.data().length > 0
        ? batch.as(String.class)
        : Instant.ofEpochMilli(batch.createdMillis()).toString();
  }

  /**
   * Within a session, it changes whenever the batch gains or loses a run or a rejection, even if
   * another of the same name takes its place.
   */
  public long membersVersion(String batch) throws Unavailable {
    return znodes.readAll(paths(batch)).stream()
        .flatMap(Optional::stream)
        .mapToLong(Znode::childrenChanged)
        .max()
        .orElse(-1);
  }

  /** The runs' names, sorted. */
  public List<String> runs(String batch) throws Unavailable {
    return znodes.children(CatalogPaths.batchShards(batch)).stream().sorted().toList();
  }

  /** Those of them that had joined when the call arrived: it is not meant for the others. */
  public List<String> runs(String batch, CallArrival arrival) throws Unavailable {
    List<String> runs = runs(batch);
    List<Optional<Znode>> members = members(batch, runs);
    return IntStream.range(0, runs.size())
        .filter(i -> members.get(i).filter(it -> it.created() <= arrival.latest()).isPresent())
        .mapToObj(runs::get)
        .toList();
  }

  /**
   * Fails if a rebuild has given the batch a run since the call arrived, which would pass for one
   * that has joined later. The caller has found the batch whole, so no other is on its way.
   */
  public void requireNoneBackSince(String batch, CallArrival arrival) throws Unavailable {
    if (members(batch, runs(batch)).stream()
        .flatMap(Optional::stream)
        .anyMatch(
            member -> member.created() > arrival.latest() && Joining.of(member).isRestored())) {
      throw MarkTable.tooLate(
          "a rebuild has given runs back to batch %s while this call was under way; repeat it"
              .formatted(batch));
    }
  }

  private List<Optional<Znode>> members(String batch, List<String> runs) throws Unavailable {
    return znodes.readAll(runs.stream().map(run -> CatalogPaths.member(batch, run)).toList());
  }

  /**
   * Remembers a rejection, so that the run is not silently missing in the morning. Returns it as it
   * is stored.
   */
  public Rejected reject(String batch, Rejected rejected) throws Unavailable {
    long id = random.nextLong() & ID_BITS;
    return put(batch, rejected.with(List.of(id)), true);
  }

  /** The same, and waits for a copy outside the catalog, so that a rebuilt batch does not pass. */
  public void rejectAndCopy(String batch, Rejected rejected) throws Unavailable {
    Rejected stored = reject(batch, rejected);
    tombstones.addRejection(batch, stored.ids());
    var copy = SharedRecords.ofRejection(batch, stored, starts(List.of(batch)));
    Long mark = new OlderVersions(znodes).mark();
    store(new Note(Note.Kind.REJECTION, batch, stored.ids(), null, null, copy, null, mark));
  }

  /**
   * Lists a run whose logs are lost among the rejections, so that the batch does not pass until it
   * comes again. Returns whether that is new.
   */
  boolean listAsLost(String batch, RunManifest run, long clock) throws Unavailable {
    long id = SharedRecords.idOf("lost", Long.toString(run.record().nonce()));
    boolean isKnown =
        tombstones.clearedOf(batch).contains(id)
            || rejections(batch, List.of(run.run())).stream()
                .anyMatch(found -> found.as(Rejected.class).ids().contains(id));
    if (!isKnown) {
      ObjectNode problem = JsonNodeFactory.instance.objectNode().put("code", "lost");
      problem.put("message", "it was stored, but a rebuild found no sound logs; upload them again");
      createIfAbsent(batch, run.batchStarts().get(batch));
      put(batch, new Rejected(run.run(), problem, clock, List.of(id)), true);
    }
    return !isKnown;
  }

  private static Rejected further(long clock) {
    String message = "the batch has no room to list over %d uploads; use another batch";
    ObjectNode problem = JsonNodeFactory.instance.objectNode().put("code", "too_large");
    return new Rejected(FURTHER, problem.put("message", message.formatted(MAX_REJECTED)), clock);
  }

  /**
   * Adds the batch's rejections that only the copy has, and that were not cleared. Their retention
   * starts anew.
   */
  void restore(String batch, SharedRecords copy, Set<Long> cleared) throws Unavailable {
    long now = ClusterClock.read(znodes).as(Long.class);
    Map<Boolean, List<Rejected>> byKind =
        uncleared(batch, copy, cleared).stream()
            .collect(Collectors.partitioningBy(saved -> ExpiredRuns.NAME.equals(saved.run())));
    List<Rejected> lacking = byKind.get(false);
    for (Rejected saved : lacking) {
      put(batch, new Rejected(saved.run(), saved.problem(), now, saved.ids()), false);
    }
    if (copy.started().containsKey(batch) && !lacking.isEmpty()) {
      restoreStart(batch, copy.started().get(batch));
    }
    for (Rejected saved : byKind.get(true)) {
      expired().restore(batch, saved, copy.started().get(batch), tombstones.clearedOf(batch));
    }
  }

  /** The batch's rejections in the copy, but for those that these ids name. */
  List<Rejected> uncleared(String batch, SharedRecords copy, Set<Long> cleared) throws Unavailable {
    String start = copy.started().get(batch);
    Long mark = new OlderVersions(znodes).mark();
    return copy.rejected().getOrDefault(batch, List.of()).stream()
        .filter(
            saved ->
                saved.ids().isEmpty()
                    ? !cleared.contains(saved.exactIdIn(start))
                        && !cleared.contains(saved.idIn(start, mark))
                    : !saved.isAmong(cleared))
        .toList();
  }

  /** Of two under one name the later stays, with the ids of both. */
  private Rejected put(String batch, Rejected rejected, boolean isNew) throws Unavailable {
    String parent = CatalogPaths.rejected(batch);
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      createIfAbsent(batch);
      boolean isFull =
          znodes.countChildren(parent) >= MAX_REJECTED
              && znodes.read(parent + "/" + rejected.run()).isEmpty();
      Rejected entry = isFull ? further(rejected.clock()).with(rejected.ids()) : rejected;
      String path = parent + "/" + entry.run();
      Znode found = znodes.read(path).orElse(null);
      if (found == null) {
        if (znodes.commit(
            List.of(znodes.create(path, entry), znodes.set(CatalogPaths.BATCHES, null, -1)))) {
          return entry;
        }
        continue;
      }
      Rejected old = found.as(Rejected.class);
      Rejected both = isNew || entry.isLaterThan(old) ? entry.after(old) : old.after(entry);
      var change = new ArrayList<>(List.of(znodes.set(path, both, found.version())));
      if (both.warnings().isEmpty() != old.warnings().isEmpty()) {
        // The batch's counts change, and only a child that comes or goes moves its membersVersion.
        change.addAll(znodes.expectNone(parent + "/+"));
      }
      if (isFull || both.equals(old) || znodes.commit(change)) {
        return isFull ? old : both;
      }
    }
    throw Catalog.contended(batch);
  }

  /**
   * An upload joins the batch, and then removes the rejection that it mends. So the rejections are
   * read before the runs too, or both could be missed.
   */
  public Contents contents(String batch) throws Unavailable {
    List<Rejected> earlier = rejected(batch, List.of());
    List<String> runs = runs(batch);
    var rejected = new TreeMap<String, Rejected>();
    earlier.forEach(one -> rejected.put(one.run(), one));
    rejected.keySet().removeIf(isMended(runs));
    rejected(batch, runs).forEach(one -> rejected.put(one.run(), one));
    return new Contents(runs, List.copyOf(rejected.values()), warnings(batch, runs));
  }

  /** The rejected uploads, without those that were mended and are among these members. */
  public List<Rejected> rejected(String batch, List<String> members) throws Unavailable {
    return entries(batch, isMended(members).negate()).stream()
        .filter(entry -> entry.warnings().isEmpty())
        .map(entry -> entry.with(List.of()))
        .toList();
  }

  /** For each of these members that came again with warnings, those. */
  public Map<String, List<String>> warnings(String batch, List<String> members) throws Unavailable {
    var warnings = new TreeMap<String, List<String>>();
    entries(batch, isMended(members)).forEach(entry -> warnings.put(entry.run(), entry.warnings()));
    warnings.values().removeIf(List::isEmpty);
    return warnings;
  }

  /** All its rejections, mended or not, and its warnings. */
  List<Rejected> entries(String batch) throws Unavailable {
    return entries(batch, _ -> true);
  }

  private List<Rejected> entries(String batch, Predicate<String> wanted) throws Unavailable {
    return rejections(batch, names(batch, wanted)).stream()
        .map(znode -> znode.as(Rejected.class))
        .toList();
  }

  /** Those that its rejections and warnings go by. */
  public List<String> names(String batch, Predicate<String> wanted) throws Unavailable {
    return znodes.children(CatalogPaths.rejected(batch)).stream().filter(wanted).sorted().toList();
  }

  private static Predicate<String> isMended(List<String> members) {
    return new HashSet<>(members)::contains;
  }

  private List<Znode> rejections(String batch, List<String> names) throws Unavailable {
    String parent = CatalogPaths.rejected(batch);
    return znodes.readAll(names.stream().map(run -> parent + "/" + run).toList()).stream()
        .flatMap(Optional::stream)
        .toList();
  }

  public ExpiredRuns expired() {
    return new ExpiredRuns(znodes, listeners);
  }

  public boolean has(String batch, String run) throws Unavailable {
    return znodes.read(CatalogPaths.member(batch, run)).isPresent();
  }

  /** Mended ones count too. */
  public boolean hasRejections(String batch) throws Unavailable {
    return znodes.countChildren(CatalogPaths.rejected(batch)) > 0;
  }

  /** Of the rejections that the batch has under these names. */
  public Map<String, Integer> rejectionVersions(String batch, List<String> names)
      throws Unavailable {
    var versions = new TreeMap<String, Integer>();
    for (String name : names) {
      znodes
          .read(CatalogPaths.rejected(batch) + "/" + name)
          .ifPresent(found -> versions.put(name, found.version()));
    }
    return versions;
  }

  /**
   * Those of them that the batch had when the call arrived: it is not meant to mend the others.
   *
   * @throws Unavailable if the call may have waited, and one of them came in that time
   */
  public Map<String, Integer> rejectedBefore(
      CallArrival call, String batch, Map<String, Integer> versions) throws Unavailable {
    var earlier = new TreeMap<String, Integer>();
    for (Znode found : rejections(batch, List.copyOf(versions.keySet()))) {
      String name = found.as(Rejected.class).run();
      if (found.changed() <= call.earliest()) {
        earlier.put(name, versions.get(name));
      } else if (found.changed() <= call.latest()) {
        throw CallGuard.overtaken("rejected " + name);
      }
    }
    return earlier;
  }

  /**
   * The same as {@link #rejectionVersions} for the warnings of a run that it no longer has, which
   * are not those of the next.
   */
  public Map<String, Integer> versionOfOldWarnings(String batch, String run) throws Unavailable {
    Znode found = znodes.read(CatalogPaths.rejected(batch) + "/" + run).orElse(null);
    return found == null || found.as(Rejected.class).warnings().isEmpty() || has(batch, run)
        ? Map.of()
        : Map.of(run, found.version());
  }

  /** Forgets each, unless it has happened again since it had that version. */
  public void forgetRejections(String batch, Map<String, Integer> versions) throws Unavailable {
    List<Znode> mended =
        rejections(batch, List.copyOf(versions.keySet())).stream()
            .filter(found -> versions.get(found.as(Rejected.class).run()) == found.version())
            .toList();
    if (!mended.isEmpty()) {
      clear(batch, mended, List.of());
    }
  }

  /**
   * Deletes its rejections, and then the batch if it has no runs.
   *
   * @param bindings those that go with it then
   */
  void delete(String batch, Map<String, String> bindings) throws Unavailable {
    tombstones.addBatch(batch);
    var ids = new ArrayList<Long>();
    if (read(batch).filter(found -> found.runs() == 0).orElse(null) instanceof Batch going) {
      ids.add(SharedRecords.idOf(batch, going.created()));
      bindings.forEach((key, version) -> ids.add(SharedRecords.idOf(key, version)));
    }
    clear(batch, rejections(batch, znodes.children(CatalogPaths.rejected(batch))), ids);
    removeIfEmpty(batch);
  }

  /**
   * They go last, so that a call which is repeated finds them again if their note was not stored.
   */
  private void clear(String batch, List<Znode> found, List<Long> more) throws Unavailable {
    List<Rejected> all = found.stream().map(one -> one.as(Rejected.class)).toList();
    var ids = new ArrayList<>(madeUpIds(batch, all, !more.isEmpty()));
    all.forEach(one -> ids.addAll(one.ids()));
    ids.addAll(more);
    tombstones.clearOf(batch, ids);
    store(Note.of(Note.Kind.BATCH_CLEARED, batch, ids));
    remove(batch, found);
  }

  /** For those that have none, or may have replaced one that had none and is still in a copy. */
  private List<Long> madeUpIds(String batch, List<Rejected> cleared, boolean goes)
      throws Unavailable {
    String start = starts(List.of(batch)).get(batch);
    Long mark = new OlderVersions(znodes).mark();
    var ids = new ArrayList<Long>();
    for (Rejected one : cleared) {
      if (start != null && (one.ids().isEmpty() || goes && mark != null)) {
        ids.add(one.idIn(start, mark));
        if (goes) {
          ids.add(one.exactIdIn(start));
        }
      }
    }
    return ids.subList(0, Math.min(ids.size(), MAX_REJECTED));
  }

  /** Those that were cleared in a history which the catalog has lost. */
  void removeRejections(String batch, Set<Long> cleared) throws Unavailable {
    String start = starts(List.of(batch)).get(batch);
    Long mark = new OlderVersions(znodes).mark();
    // In a batch that has stayed, one without ids may have come again since the mark last changed.
    boolean isDeleted = cleared.contains(SharedRecords.idOf(batch, start));
    Predicate<Rejected> isCleared =
        one ->
            one.ids().isEmpty()
                ? isDeleted && cleared.contains(one.idIn(start, mark))
                : one.isAmong(cleared);
    remove(
        batch,
        rejections(batch, znodes.children(CatalogPaths.rejected(batch))).stream()
            .filter(found -> isCleared.test(found.as(Rejected.class)))
            .toList());
  }

  private void remove(String batch, List<Znode> found) throws Unavailable {
    for (Znode one : found) {
      String path = CatalogPaths.rejected(batch) + "/" + one.as(Rejected.class).run();
      znodes.commit(znodes.delete(path, one.version()));
    }
  }

  private void store(Note note) throws Unavailable {
    for (CatalogListener listener : listeners) {
      listener.noted(note, List.of());
    }
  }

  /**
   * Forgets the rejections from before that time, and then the batch if nothing is left of it. What
   * keeps a batch from passing stays for as long as it has runs that could.
   */
  public void expire(String batch, long clock) throws Unavailable {
    List<String> names = names(batch, _ -> true);
    // Each new entry changes this version. Its own would be that of an old one under its name.
    int fence = names.isEmpty() ? 0 : znodes.read(CatalogPaths.BATCHES).orElseThrow().version();
    List<Znode> old =
        rejections(batch, names).stream()
            .filter(found -> found.as(Rejected.class).clock() < clock)
            .toList();
    List<String> runs = old.isEmpty() ? List.of() : runs(batch);
    Predicate<String> isMember = isMended(runs);
    for (Znode found : old) {
      Rejected rejected = found.as(Rejected.class);
      boolean isShown = rejected.warnings().isEmpty() != isMember.test(rejected.run());
      boolean isOfExpired = ExpiredRuns.NAME.equals(rejected.run());
      if (runs.isEmpty() && isOfExpired) {
        tombstones.clearOf(batch, rejected.ids()); // Or a stale copy would bring the batch back.
      }
      if (runs.isEmpty() || !isShown && !isOfExpired) {
        String path = CatalogPaths.rejected(batch) + "/" + rejected.run();
        znodes.commit(
            List.of(
                znodes.expect(CatalogPaths.BATCHES, fence), znodes.delete(path, found.version())));
      }
    }
    if (read(batch).orElse(null) instanceof Batch going && removeIfEmpty(batch)) {
      // Or a rebuild would give a later batch of its name this one's place among the nights.
      List<Long> start = List.of(SharedRecords.idOf(batch, going.created()));
      tombstones.clearOf(batch, start);
      if (isTooYoungToExpire(going, clock)) {
        store(Note.of(Note.Kind.BATCH_CLEARED, batch, start)); // As its runs' deletions have.
      } else {
        // No deletion: a restored catalog that has the batch keeps it until its runs expire again.
        List<Long> end = List.of(ExpiredRuns.idOfEnd(batch, going.created()));
        store(Note.of(Note.Kind.BATCH_CLEARED, batch, end));
      }
    }
  }

  private boolean isTooYoungToExpire(Batch batch, long cutoff) throws Unavailable {
    Znode now = ClusterClock.read(znodes);
    long age = now.modifiedMillis() - Instant.parse(batch.created()).toEpochMilli();
    return now.as(Long.class) - age > cutoff;
  }

  /** Whether it was there, and has gone. */
  boolean removeIfEmpty(String batch) throws Unavailable {
    return read(batch).filter(found -> found.runs() + found.rejected() == 0).isPresent()
        && znodes.commit(paths(batch).reversed().stream().map(p -> znodes.delete(p, -1)).toList());
  }

  /**
   * Gives a batch that a rebuild has made anew the time at which it really began. That is the
   * earliest that any copy has, unless that one is of a deleted batch of its name.
   */
  void restoreStart(String name, String started) throws Unavailable {
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      Znode batch = znodes.read(CatalogPaths.batch(name)).orElse(null);
      if (batch == null
          || !isBetter(name, started, startOf(batch))
          || znodes.commit(znodes.set(CatalogPaths.batch(name), started, batch.version()))) {
        return;
      }
    }
    throw Catalog.contended(name);
  }

  /**
   * Comes before the catalog recalls these ids. If they are the news that this very batch was
   * deleted, it writes the start anew, which marks the bindings from before as left over.
   */
  void beforeClearing(String name, List<Long> ids) throws Unavailable {
    if (znodes.read(CatalogPaths.batch(name)).orElse(null) instanceof Znode batch) {
      long id = SharedRecords.idOf(name, startOf(batch));
      if (ids.contains(id) && !tombstones.clearedOf(name).contains(id)) {
        // If this fails, somebody else has just written it.
        znodes.commit(znodes.set(CatalogPaths.batch(name), startOf(batch), batch.version()));
      }
    }
  }

  /** Whether a deletion has named its start, as when an upload has overtaken that. */
  boolean hasOutlivedItsDeletion(String name) throws Unavailable {
    String started = starts(List.of(name)).get(name);
    return started != null
        && tombstones.clearedOf(name).contains(SharedRecords.idOf(name, started));
  }

  private boolean isBetter(String name, String saved, String known) throws Unavailable {
    if (saved.equals(known)) {
      return false;
    }
    Set<Long> cleared = tombstones.clearedOf(name);
    boolean isDeleted = cleared.contains(SharedRecords.idOf(name, known));
    return isDeleted == cleared.contains(SharedRecords.idOf(name, saved))
        ? Instant.parse(saved).isBefore(Instant.parse(known))
        : isDeleted;
  }

  /** Whether it was absent. */
  boolean createIfAbsent(String batch) throws Unavailable {
    return createIfAbsent(batch, null);
  }

  /**
   * @param started null if it begins now
   */
  boolean createIfAbsent(String batch, String started) throws Unavailable {
    if (znodes.read(CatalogPaths.batch(batch)).isPresent()) {
      return false;
    }
    List<ZnodeOp> operations =
        paths(batch).stream()
            .map(
                path ->
                    znodes.create(path, path.equals(CatalogPaths.batch(batch)) ? started : null))
            .toList();
    znodes.commit(operations);
    return true;
  }

  private static List<String> paths(String batch) {
    var paths = new ArrayList<>(List.of(CatalogPaths.batch(batch), CatalogPaths.rejected(batch)));
    paths.addAll(CatalogPaths.batchShards(batch));
    return paths;
  }
}
