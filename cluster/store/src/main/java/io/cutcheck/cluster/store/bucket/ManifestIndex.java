package io.cutcheck.cluster.store.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.RunManifest;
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
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The keys of the manifests, in objects that are found without a listing. A key proves nothing by
 * itself. But if a get finds its manifest and a later listing does not, the listing is wrong.
 *
 * <p>Each node has a <em>head</em> that only it writes, so no conditional put is needed. That has
 * its latest keys, and names <em>pages</em> with the earlier ones, which never change. One more
 * object names the heads. A key that is too many, as after a late put, only costs a get.
 */
final class ManifestIndex {
  static final int KEYS_A_PAGE = 100;
  private static final String NODES = "index/nodes";
  private static final String HEADS = "index/heads/";
  private static final String PAGES = "index/pages/";
  private static final String SINCE = "index/since";
  private static final int READS = 3;
  private static final Duration TEND_EVERY = Duration.ofMinutes(1);
  private static final Duration LONG_GONE = Duration.ofHours(1);

  /** A put that hangs holds up the next for so long. */
  private static final Duration LONGEST_TURN = Duration.ofSeconds(2);

  /** A head, or with no pages a page. */
  record Part(List<String> keys, List<String> pages) {
    static final Part EMPTY = new Part(List.of(), List.of());
  }

  /** Takes some of the keys. */
  interface KeyVisitor {
    void visit(List<String> keys) throws IOException;
  }

  /** The head, after so many changes. */
  private record Snapshot(Part head, long changes) {}

  private final Catalog catalog;
  private final Peers peers;
  private final BucketLayout layout;
  private final String self;
  private final Set<String> keys = new LinkedHashSet<>();
  private final Set<String> pages = new LinkedHashSet<>();
  private final Semaphore turn = new Semaphore(1);
  private final AtomicLong stored = new AtomicLong();
  private final AtomicInteger unweeded = new AtomicInteger();
  private long changes;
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

  /** Some keys may come twice, and many are of manifests that have gone. */
  void forEach(KeyVisitor visitor) throws IOException {
    for (String node : nodes()) {
      visit(part(HEADS + node), visitor);
    }
  }

  /** A coordinator's share: the manifests of older versions, and the heads of nodes long gone. */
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
      String node = object.key().substring(HEADS.length());
      if (!members.contains(node) && object.modified().isBefore(longAgo)) {
        adopt(object.key());
      }
    }
    for (String node : List.copyOf(gone)) {
      if (read(HEADS + node, Part.class).isPresent()) {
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
    addNew(some);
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
    Part found = join();
    Part own = snapshot().head();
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
    boolean inTurn = awaitTurn();
    try {
      if (stored.get() >= change) {
        return;
      }
      if (!Objects.equals(joinedInSession, catalog.session())) {
        join();
      }
      List<String> latest = snapshot().head().keys();
      if (latest.size() >= KEYS_A_PAGE) {
        String page = "%016x".formatted(layout.tasks().random().nextLong());
        layout.bucket().put(PAGES + page, RecordCodec.encode(new Part(latest, List.of())));
        change(
            () -> {
              pages.add(page);
              latest.forEach(keys::remove);
            });
      }
      if (!putHead()) {
        putHead();
      }
    } finally {
      if (inTurn) {
        turn.release();
      }
    }
  }

  /** False if it may have replaced a later one. */
  private boolean putHead() throws IOException {
    Snapshot now = snapshot();
    layout.bucket().put(HEADS + self, RecordCodec.encode(now.head()));
    return stored.getAndAccumulate(now.changes(), Math::max) <= now.changes();
  }

  private boolean awaitTurn() throws Unavailable {
    try {
      return layout.tasks().clock().<Boolean>await(LONGEST_TURN, turn::tryAcquire);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("the call was interrupted", e);
    }
  }

  /** Takes in what has been stored under this node's name, and returns that. */
  private Part join() throws IOException {
    long session = catalog.session();
    if (!nodes().contains(self)) {
      enrol(Set.of());
    }
    Part found = part(HEADS + self);
    change(
        () -> {
          keys.addAll(found.keys());
          pages.addAll(found.pages());
        });
    joinedInSession = session;
    return found;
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

  private synchronized Snapshot snapshot() {
    return new Snapshot(new Part(List.copyOf(keys), List.copyOf(pages)), changes);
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
