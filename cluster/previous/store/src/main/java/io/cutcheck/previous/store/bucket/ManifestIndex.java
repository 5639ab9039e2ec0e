package io.cutcheck.previous.store.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.previous.store.RecordCodec;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;

/**
 * The keys of the manifests, notes and issues, in objects that are found without a listing. A key
 * proves nothing by itself. But if a get finds its object and a later listing does not, the listing
 * is wrong.
 *
 * <p>Each node has a <em>head</em> that only it writes, so no conditional put is needed. That has
 * its latest keys, and names <em>pages</em> with the earlier ones, which never change. Each of the
 * {@link HeadVersions} has a key of its own, so a late put sets nothing back. One more object names
 * the nodes, and since a late put can set that back, so does the {@link NodeRegister}. A key that
 * is too many only costs a get.
 */
final class ManifestIndex {
  static final int KEYS_A_PAGE = 100;
  static final int READS = 3;
  private static final String NODES = "index/nodes";
  private static final String PAGES = "index/pages/";
  private static final String ADOPTED = "index/adopted/";
  private static final String SINCE = "index/since";
  private static final Object SHARED = new Object();

  /** An earlier version wrote so many heads of each node there, in turn. */
  private static final String HEADS = "index/heads/";

  private static final int HEADS_A_NODE = 4;
  private static final Duration TEND_EVERY = Duration.ofMinutes(1);
  private static final Duration LONG_GONE = Duration.ofHours(1);

  /** A put that hangs holds up the next for so long. */
  private static final Duration LONGEST_TURN = Duration.ofSeconds(2);

  /** A head after so many changes, or with no pages a page. */
  record Part(List<String> keys, List<String> pages, long changes) {
    static final Part EMPTY = new Part(List.of(), List.of(), 0);
  }

  /**
   * What each put of that number sends.
   *
   * @param isOwn whether no earlier process can have sent another head under it
   */
  private record Version(long number, Part head, boolean isOwn) {}

  /** Takes some of the keys. */
  interface KeyVisitor {
    void visit(List<String> keys) throws IOException;
  }

  private final Catalog catalog;
  private final Peers peers;
  private final BucketLayout layout;
  private final HeadVersions versions;
  private final NodeRegister register;
  private final String self;

  /** Each with the one call that has asked for it, or else {@link #SHARED}. */
  private final Map<String, Object> keys = new LinkedHashMap<>();

  private final Set<String> pages = new LinkedHashSet<>();
  private final Semaphore turn = new Semaphore(1);
  private final AtomicLong stored = new AtomicLong();
  private final AtomicInteger unweeded = new AtomicInteger();

  private long changes;

  /** The highest number that is known to be stored. */
  private long latest;

  /** How often {@link #join} has set that. A slower one must not undo it. */
  private long renumberings;

  private long firstOwn;
  private Version pending;
  private long tended;
  private volatile Version lastPut;
  private volatile Long joinedInSession;

  ManifestIndex(Catalog catalog, Peers peers, BucketLayout layout) {
    this.catalog = catalog;
    this.peers = peers;
    this.layout = layout;
    versions = new HeadVersions(layout);
    register = new NodeRegister(layout);
    self = headOf(peers.self().id());
  }

  void start(BucketOwnership ownership) {
    layout
        .tasks()
        .repeat(
            "the index",
            TEND_EVERY,
            () -> {
              if (ownership.isOwned() && stored.get() > 0) {
                tend();
              }
            });
  }

  /** Returns once the manifest is stored, and can be found. */
  void put(RunManifest manifest) throws IOException {
    addNew(List.of(layout.putManifest(manifest)));
  }

  /** The same for a note or an issue. */
  void put(String key, byte[] bytes) throws IOException {
    layout.bucket().put(key, bytes);
    addNew(List.of(key));
  }

  /** Some keys may come twice, and many are of objects that have gone. */
  void forEach(KeyVisitor visitor) throws IOException {
    Set<String> all = nodes();
    all.addAll(register.all());
    for (String node : all) {
      visit(union(partsOf(node)), visitor);
    }
  }

  /** Those of notes and issues. */
  NavigableSet<String> otherKeys() throws IOException {
    var others = new TreeSet<String>();
    forEach(some -> some.stream().filter(key -> !BucketLayout.isOfRun(key)).forEach(others::add));
    return others;
  }

  /** A coordinator's share: what older versions have stored, and the heads of nodes long gone. */
  void sweep() throws IOException {
    long since = catalog.missing().unmixedSince();
    if (since < catalog.clock().now() - 2 * TEND_EVERY.toMillis()
        && !read(SINCE, Long.class).equals(Optional.of(since))) {
      addListed();
      layout.bucket().put(SINCE, RecordCodec.encode(since));
    }
    Instant longAgo = layout.tasks().clock().now().minus(LONG_GONE);
    Set<String> members = members();
    var gone = new TreeSet<>(nodes());
    gone.removeAll(members);
    for (Bucket.ObjectInfo object : layout.checkedList(HEADS)) {
      String node = object.key().substring(HEADS.length()).split("-", 2)[0];
      if (!members.contains(node) && object.modified().isBefore(longAgo) && adopt(object.key())) {
        layout.bucket().delete(object.key());
      }
    }
    var versioned = new TreeSet<String>();
    for (Bucket.ObjectInfo object : layout.checkedList(HeadVersions.FOLDER)) {
      versioned.add(object.key().substring(HeadVersions.FOLDER.length()).split("-", 2)[0]);
    }
    versioned.removeAll(members);
    for (String node : versioned) {
      adoptVersions(node, longAgo);
    }
    gone.removeAll(versioned);
    for (String node : List.copyOf(gone)) {
      if (!partsOf(node).stream().allMatch(Part.EMPTY::equals)) {
        gone.remove(node);
      }
    }
    if (!gone.isEmpty()) {
      enrol(gone);
    }
  }

  private void addListed() throws IOException {
    var some = new ArrayList<String>();
    layout.forEachRun(
        (_, objects) -> {
          objects.stream().filter(it -> it.isManifest()).forEach(it -> some.add(it.key()));
          if (some.size() >= KEYS_A_PAGE) {
            addNew(some);
            some.clear();
          }
        });
    for (String folder : List.of(BucketNotes.NOTES, BucketLayout.ISSUES)) {
      layout.checkedList(folder).forEach(object -> some.add(object.key()));
    }
    for (List<String> page : some.stream().gather(Gatherers.windowFixed(KEYS_A_PAGE)).toList()) {
      addNew(page);
    }
  }

  private boolean adopt(String key) throws IOException {
    if (read(key, Part.class).orElse(null) instanceof Part head) {
      visit(head, some -> addNew(existing(some)));
      for (String page : head.pages()) {
        layout.bucket().delete(PAGES + page);
      }
      return true;
    }
    return false;
  }

  /**
   * The versions that the search comes by stay. The node may return at any time, and goes on from
   * them, so that no late deletion can hit a number that it needs.
   */
  private void adoptVersions(String node, Instant longAgo) throws IOException {
    NavigableMap<Long, Instant> listed = versions.listed(node);
    if (!listed.isEmpty()
        && listed.lastEntry().getValue().isBefore(longAgo)
        && !read(ADOPTED + node, Long.class).equals(Optional.of(listed.lastKey()))
        && versions.latest(node) <= listed.lastKey()
        && adopt(HeadVersions.keyOf(node, listed.lastKey()))) {
      versions.prune(node, listed.lastKey(), longAgo);
      layout.bucket().put(ADOPTED + node, RecordCodec.encode(listed.lastKey()));
    }
  }

  /** Mends what others have undone, and reads two old keys again for each new one. */
  private void tend() throws IOException {
    enrolIfMissing();
    Version last = lastPut;
    String key = HeadVersions.keyOf(self, last.number());
    if (!part(key).equals(last.head()) || last.number() != tended && isMislaid(last)) {
      join();
      store(change(() -> {}));
    }
    tended = last.number();
    Part own = snapshot();
    versions.prune(self, lastPut.number(), layout.tasks().clock().now().minus(LONG_GONE));
    for (String page : own.pages()) {
      if (unweeded.get() < KEYS_A_PAGE / 2) {
        break;
      }
      List<String> old = part(PAGES + page).keys();
      add(existing(old));
      store(change(() -> pages.remove(page)));
      layout.bucket().delete(PAGES + page);
      unweeded.addAndGet(-old.size() / 2);
    }
  }

  /** Whether readers find an older one, or one that this process has not put. */
  private boolean isMislaid(Version last) throws IOException {
    long found = versions.latest(self);
    return found < last.number() || found > highestSent();
  }

  private synchronized long highestSent() {
    return pending == null ? latest : pending.number();
  }

  private void addNew(List<String> more) throws IOException {
    add(more);
    unweeded.addAndGet(more.size());
  }

  private void add(List<String> more) throws IOException {
    if (more.isEmpty()) {
      return;
    }
    var call = new Object();
    try {
      store(change(() -> more.forEach(key -> keys.merge(key, call, (_, _) -> SHARED))));
    } catch (IOException e) {
      // Or they would pile up while puts fail.
      change(() -> more.forEach(key -> keys.remove(key, call)));
      throw e;
    }
  }

  /** Returns once a head with that change is stored. Those who wait share a put. */
  private void store(long change) throws IOException {
    boolean inTurn = await(LONGEST_TURN, turn::tryAcquire);
    try {
      if (stored.get() >= change) {
        return;
      }
      if (!Objects.equals(joinedInSession, catalog.session())) {
        join();
      }
      List<String> recent = snapshot().keys();
      if (recent.size() >= KEYS_A_PAGE) {
        String page = "%016x".formatted(layout.tasks().random().nextLong());
        layout.bucket().put(PAGES + page, RecordCodec.encode(new Part(recent, List.of(), 0)));
        change(
            () -> {
              pages.add(page);
              recent.forEach(keys::remove);
            });
      }
      while (stored.get() < change) {
        Version next = nextVersion();
        layout
            .bucket()
            .put(HeadVersions.keyOf(self, next.number()), RecordCodec.encode(next.head()));
        confirm(next);
      }
    } finally {
      if (inTurn) {
        turn.release();
      }
    }
  }

  /** One whose put has failed, or hangs, is sent again as it was. */
  private synchronized Version nextVersion() {
    if (pending == null) {
      pending = new Version(latest + 1, snapshot(), latest + 1 >= firstOwn);
    }
    return pending;
  }

  private synchronized void confirm(Version put) {
    if (put.equals(pending)) {
      pending = null;
      latest = put.number();
      if (put.isOwn()) {
        lastPut = put;
        stored.set(put.head().changes());
      }
    }
  }

  private <T> T await(Duration limit, Clock.TimedWait<T> wait) throws Unavailable {
    try {
      return layout.tasks().clock().await(limit, wait);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("the call was interrupted", e);
    }
  }

  /** Takes in what has been stored under this node's name. */
  private void join() throws IOException {
    long session = catalog.session();
    enrolIfMissing();
    long known;
    long renumbered;
    synchronized (this) {
      known = latest;
      renumbered = renumberings;
    }
    long number = versions.latest(self);
    Part found = union(partsOf(self, number));
    change(
        () -> {
          found.keys().forEach(key -> keys.put(key, SHARED));
          pages.addAll(found.pages());
          if (renumberings == renumbered && (number < known || number > highestSent())) {
            renumberings++;
            latest = number;
            pending = null;
          }
          firstOwn = latest + 2; // An earlier process may have been putting the next.
          joinedInSession = session;
        });
  }

  private void enrolIfMissing() throws IOException {
    if (!nodes().contains(self)) {
      enrol(Set.of());
    }
    register.enrol(self, members());
  }

  private List<Part> partsOf(String node) throws IOException {
    return partsOf(node, versions.latest(node));
  }

  private List<Part> partsOf(String node, long version) throws IOException {
    var heads = new ArrayList<Part>();
    Optional<Part> found = Optional.empty();
    // It is known to be there, and the next is made from it, so it gets more tries.
    for (int round = 0; version > 0 && round < READS && found.isEmpty(); round++) {
      found = read(HeadVersions.keyOf(node, version), Part.class);
    }
    found.ifPresent(heads::add);
    for (int number = 0; number < HEADS_A_NODE; number++) {
      heads.add(part(keyOf(node, number)));
    }
    return heads;
  }

  private static String keyOf(String node, int number) {
    return HEADS + node + "-" + number;
  }

  private static Part union(List<Part> heads) {
    return new Part(
        heads.stream().flatMap(head -> head.keys().stream()).distinct().toList(),
        heads.stream().flatMap(head -> head.pages().stream()).distinct().toList(),
        heads.stream().mapToLong(Part::changes).max().orElse(0));
  }

  /** With all members, so that those who do this at once don't take each other off. */
  private void enrol(Set<String> gone) throws IOException {
    Set<String> all = nodes();
    all.removeAll(gone);
    all.addAll(members());
    layout.bucket().put(NODES, RecordCodec.encode(all));
  }

  private synchronized long change(Runnable change) {
    change.run();
    changes++;
    return changes;
  }

  private synchronized Part snapshot() {
    return new Part(List.copyOf(keys.keySet()), List.copyOf(pages), changes);
  }

  private void visit(Part head, KeyVisitor visitor) throws IOException {
    visitor.visit(head.keys());
    for (String page : head.pages()) {
      visitor.visit(part(PAGES + page).keys());
    }
  }

  private List<String> existing(Collection<String> some) throws IOException {
    var found = new ArrayList<String>();
    for (String key : some) {
      if (layout.bucket().get(key, _ -> true).isPresent()) {
        found.add(key);
      }
    }
    return found;
  }

  private Set<String> members() {
    var all = new TreeSet<>(List.of(self));
    peers.all().forEach(node -> all.add(headOf(node.id())));
    return all;
  }

  private Set<String> nodes() throws IOException {
    return new TreeSet<>(read(NODES, String[].class).map(List::of).orElse(List.of()));
  }

  private Part part(String key) throws IOException {
    return read(key, Part.class).orElse(Part.EMPTY);
  }

  private <T> Optional<T> read(String key, Class<T> type) throws IOException {
    return read(layout, key, type);
  }

  /** One wrong answer must not pass for its absence, and a damaged one must stop nothing. */
  static <T> Optional<T> read(BucketLayout layout, String key, Class<T> type) throws IOException {
    Optional<T> found = Optional.empty();
    for (int attempt = 0; attempt < READS && found.isEmpty(); attempt++) {
      found =
          layout.bucket().get(key, in -> RecordCodec.decode(in.readAllBytes(), type).orElse(null));
    }
    return found;
  }

  private static String headOf(String node) {
    return Sha256.of(node.getBytes(UTF_8)).hash().substring(0, 16);
  }
}
