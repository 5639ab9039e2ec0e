package io.cutcheck.cluster.store.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.RunManifest;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.RecordCodec;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;

/**
 * The keys of the manifests, notes and issues, in objects that are found without a listing. A key
 * proves nothing by itself. But if a get finds its object and a later listing does not, the listing
 * is wrong.
 *
 * <p>Each node has a few <em>heads</em> that only it writes, so no conditional put is needed. The
 * latest has its latest keys, and names <em>pages</em> with the earlier ones, which never change. A
 * head whose put may still land is left for another, so that the put sets nothing back. One more
 * object names the nodes. A key that is too many only costs a get.
 */
final class ManifestIndex {
  static final int KEYS_A_PAGE = 100;
  private static final String NODES = "index/nodes";
  private static final String HEADS = "index/heads/";
  private static final String PAGES = "index/pages/";
  private static final String SINCE = "index/since";
  private static final int READS = 3;
  private static final int HEADS_A_NODE = 4;
  private static final Duration TEND_EVERY = Duration.ofMinutes(1);
  private static final Duration LONG_GONE = Duration.ofHours(1);

  /** A put that hangs holds up the next for so long. */
  private static final Duration LONGEST_TURN = Duration.ofSeconds(2);

  private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);

  /** A head after so many changes, or with no pages a page. */
  record Part(List<String> keys, List<String> pages, long changes) {
    static final Part EMPTY = new Part(List.of(), List.of(), 0);
  }

  /** Takes some of the keys. */
  interface KeyVisitor {
    void visit(List<String> keys) throws IOException;
  }

  private final Catalog catalog;
  private final Peers peers;
  private final BucketLayout layout;
  private final String self;
  private final Set<String> keys = new LinkedHashSet<>();
  private final Set<String> pages = new LinkedHashSet<>();
  private final Semaphore turn = new Semaphore(1);
  private final AtomicLong stored = new AtomicLong();
  private final AtomicInteger unweeded = new AtomicInteger();

  /** The heads with no put under way, the safest first. */
  private final BlockingDeque<String> idle = new LinkedBlockingDeque<>();

  private long changes;
  private volatile String lastPut;
  private volatile Long joinedInSession;

  ManifestIndex(Catalog catalog, Peers peers, BucketLayout layout) {
    this.catalog = catalog;
    this.peers = peers;
    this.layout = layout;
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
    for (String node : nodes()) {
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
      if (!members.contains(node) && object.modified().isBefore(longAgo)) {
        adopt(object.key());
      }
    }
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

  private void adopt(String key) throws IOException {
    if (read(key, Part.class).orElse(null) instanceof Part head) {
      visit(head, some -> addNew(existing(some)));
      for (String page : head.pages()) {
        layout.bucket().delete(PAGES + page);
      }
      layout.bucket().delete(key);
    }
  }

  /** Mends what late puts have undone, and reads two old keys again for each new one. */
  private void tend() throws IOException {
    enrolIfMissing();
    Part found = part(lastPut);
    Part own = snapshot();
    if (!found.keys().containsAll(own.keys()) || !found.pages().containsAll(own.pages())) {
      store(change(() -> {}));
    }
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

  private void addNew(List<String> more) throws IOException {
    add(more);
    unweeded.addAndGet(more.size());
  }

  private void add(List<String> more) throws IOException {
    if (more.isEmpty()) {
      return;
    }
    List<String> added = new ArrayList<>();
    try {
      store(change(() -> more.stream().filter(keys::add).forEach(added::add)));
    } catch (IOException e) {
      change(() -> added.forEach(keys::remove)); // Or they would pile up while puts fail.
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
      List<String> latest = snapshot().keys();
      if (latest.size() >= KEYS_A_PAGE) {
        String page = "%016x".formatted(layout.tasks().random().nextLong());
        layout.bucket().put(PAGES + page, RecordCodec.encode(new Part(latest, List.of(), 0)));
        change(
            () -> {
              pages.add(page);
              latest.forEach(keys::remove);
            });
      }
      putHead(change);
    } finally {
      if (inTurn) {
        turn.release();
      }
    }
  }

  private void putHead(long change) throws IOException {
    if (!(await(LONGEST_WAIT, idle::pollFirst) instanceof String head)) {
      throw new Unavailable(layout.bucket().location() + " does not answer");
    }
    long start = layout.tasks().clock().nanoTime();
    boolean isSettled = false;
    try {
      if (stored.get() < change) {
        Part now = snapshot();
        layout.bucket().put(head, RecordCodec.encode(now));
        lastPut = head;
        stored.accumulateAndGet(now.changes(), Math::max);
      }
      // A slow one may have been sent twice.
      isSettled = layout.tasks().clock().since(start).compareTo(LONGEST_TURN) < 0;
    } finally {
      if (isSettled) {
        idle.addFirst(head);
      } else {
        idle.addLast(head);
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
    List<Part> heads = partsOf(self);
    Part found = union(heads);
    int latest = heads.stream().map(Part::changes).toList().indexOf(found.changes());
    change(
        () -> {
          keys.addAll(found.keys());
          pages.addAll(found.pages());
          changes = Math.max(changes, found.changes());
          if (joinedInSession == null) {
            // An earlier process may have been putting its latest head, or the one after it.
            int first = found.changes() == 0 ? 0 : latest + 2;
            for (int i = 0; i < HEADS_A_NODE; i++) {
              idle.add(keyOf(self, (first + i) % HEADS_A_NODE));
            }
          }
          joinedInSession = session;
        });
  }

  private void enrolIfMissing() throws IOException {
    if (!nodes().contains(self)) {
      enrol(Set.of());
    }
  }

  private List<Part> partsOf(String node) throws IOException {
    var heads = new ArrayList<Part>();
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
    return new Part(List.copyOf(keys), List.copyOf(pages), changes);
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

  /** One wrong answer must not pass for its absence, and a damaged one must stop nothing. */
  private <T> Optional<T> read(String key, Class<T> type) throws IOException {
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
