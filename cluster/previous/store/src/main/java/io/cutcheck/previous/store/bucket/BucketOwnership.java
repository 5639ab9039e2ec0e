package io.cutcheck.previous.store.bucket;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.previous.store.ForeignCatalog;
import io.cutcheck.previous.store.RecordCodec;
import io.cutcheck.previous.store.bucket.HeartbeatMonitor.Heartbeat;
import io.cutcheck.previous.store.bucket.HeartbeatMonitor.Observation;
import io.cutcheck.previous.store.bucket.HeartbeatMonitor.Pulse;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a bucket to one cluster. Two clusters share no ZooKeeper, so the bucket itself names its
 * owner, and the owner's nodes write a heartbeat there. A rebuild takes the bucket over only from
 * an owner that is silent.
 *
 * <p>The heartbeat only guards against an operator's mistake, since a silent owner may be alive.
 * What keeps runs safe is an order, in which no clock has a part. A successor names itself and then
 * lists the runs. An owner writes a manifest, or lists what it will delete, and then {@linkplain
 * #require reads the name}. So the successor finds every run that was acknowledged, and nothing
 * that it writes is deleted.
 *
 * <p>Copies have the names of their originals. A {@link BucketProof} and a {@link BucketCounter}
 * tell them apart.
 */
final class BucketOwnership {
  private static final Logger LOG = LoggerFactory.getLogger(BucketOwnership.class);
  private static final Duration BEAT_EVERY = Duration.ofSeconds(2);
  private static final int STEADY_BEATS = 5;
  private static final Duration STEADY_WITHIN = Duration.ofSeconds(11);
  private static final Duration LATEST_PUT = Duration.ofSeconds(30);
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  /** Besides the coordinators, about so many nodes beat each time, in a cluster of any size. */
  private static final int RANDOM_BEATERS = 3;

  /** Follows the owner's id while its catalog is incomplete, and its nodes must not serve. */
  private static final String REBUILDING = " (rebuilding)";

  /** The owner, when this was the number of the latest claim. */
  private record Holding(String name, long number) {}

  private final Catalog catalog;
  private final Peers peers;
  private final BucketLayout layout;
  private final BackgroundTasks tasks;
  private final HeartbeatMonitor monitor;
  private final OwnerName name;
  private final BucketMark mark;
  private final BucketCounter counter;

  /** Counts what is acknowledged while the other stands still, since that can be lost too. */
  private final BucketCounter interim;

  private final SharedRounds raises;
  private final BucketProof proof;
  private final String location;

  /** The catalog's id when it was last read, so that the heartbeat outlasts ZooKeeper's outages. */
  private volatile String catalogId;

  private volatile boolean owned;
  private volatile boolean displaced;
  private volatile boolean unreachable;
  private volatile Holding holding;
  private volatile boolean behind;
  private volatile boolean recovering;

  /** The count as this node left it at its last turn. */
  private long countAtLastTurn;

  BucketOwnership(Catalog catalog, Peers peers, BucketLayout layout) {
    this.catalog = catalog;
    this.peers = peers;
    this.layout = layout;
    tasks = layout.tasks();
    monitor = new HeartbeatMonitor(layout);
    name = new OwnerName(layout);
    mark = new BucketMark(catalog, layout);
    counter = new BucketCounter(catalog, catalog.bucketCount(), layout, BucketLayout.COUNTS);
    interim =
        new BucketCounter(catalog, catalog.interimCount(), layout, BucketLayout.INTERIM_COUNTS);
    raises = new SharedRounds(tasks, BucketCounter.SHARED_FOR, this::raise);
    proof = new BucketProof(peers, layout, mark, counter);
    location = layout.bucket().location();
  }

  void startHeartbeat() {
    tasks.repeat("bucket heartbeat", BEAT_EVERY, this::beatInTurn);
  }

  /**
   * @param retention after so long without a rival, a catalog that is behind needs no rebuild
   * @param changed hears when the catalog has fallen behind, or is so no longer
   * @param whileBehind is called every few seconds
   */
  void startCounting(Supplier<Duration> retention, Runnable changed, Runnable whileBehind) {
    tasks.repeat(
        "bucket count",
        BEAT_EVERY,
        () -> {
          boolean was = behind;
          if (was) {
            whileBehind.run();
          }
          countInTurn(retention.get());
          if (behind != was) {
            changed.run();
          }
        });
  }

  PeerEndpoint endpoint() {
    return proof.endpoint();
  }

  /**
   * Claims a bucket that has no owner.
   *
   * @throws ForeignCatalog if it has another, with the advice that fits
   */
  void bind() throws IOException {
    String id = readCatalogId();
    Optional<String> written = name.written();
    Optional<String> claimed = name.resolve(written, id);
    String owner = claimed.orElse(id);
    if (!owner.equals(id)) {
      owned = false;
    }
    Optional<String> marked = checkBucket(claimed.isEmpty());
    if (owner.equals(id + REBUILDING)) {
      throw new ForeignCatalog(
          "the catalog is being rebuilt from "
              + location
              + ". If that was cut short, run \"cutcheck cluster rebuild --server URL\" again");
    }
    if (!owner.equals(id)) {
      displaced = layout.read(BucketLayout.heartbeatOf(id), Heartbeat.class).isPresent();
      throw refusal(monitor.look(withoutRebuilding(owner)).pulse());
    }
    BucketCounter.Watch watch = counter.look();
    behind = watch != null;
    if (behind && !watch.showsNoRival()) {
      owned = false;
      throw counter.refusal(watch);
    }
    if (behind) {
      catalog.missing().beginSurvey(watch.count());
    }
    boolean first = prove(marked);
    if (interim.look() != null) {
      noteInterimLoss();
    }
    if (!written.equals(Optional.of(id))) {
      nameOwner(id, id);
    }
    if (first) {
      counter.advance(); // A copy that was taken while the cluster was stopped is behind now.
    }
    owned = true;
    displaced = false;
  }

  /** Returns the catalog's mark, and fails if the bucket lacks that or is an old copy. */
  private Optional<String> checkBucket(boolean unused) throws IOException {
    try {
      Optional<String> marked = mark.check(unused);
      requireCurrentBucket();
      return marked;
    } catch (ForeignCatalog e) {
      owned = false;
      proof.set(false);
      throw e;
    }
  }

  private void requireCurrentBucket() throws IOException {
    counter.requireCurrentBucket();
    if (interim.done() > 0) {
      interim.requireCurrentBucket();
    }
  }

  private void raise() throws IOException, InterruptedException {
    if (!counter.raise() && !interim.raise()) {
      noteInterimLoss();
      if (!interim.raise()) {
        throw new Unavailable("another cluster is using " + location);
      }
    }
  }

  private void noteInterimLoss() throws IOException {
    catalog.missing().repeatSurvey();
    interim.catchUp();
  }

  /** Returns whether no other node was in service. */
  private boolean prove(Optional<String> marked) throws IOException {
    boolean first = !proof.isGiven() && !proof.askOthers() || marked.isEmpty();
    if (first) {
      mark.replace(marked);
      requireCurrentBucket(); // One that could not be asked may have written until now.
    }
    proof.set(true);
    return first;
  }

  /** Asks the bucket. Call it after writing what is to be acknowledged, and before deleting. */
  void require() throws IOException {
    String id = readCatalogId();
    if (!proof.isGiven() || !hasMark() || !readOwner(id, true).equals(id)) {
      owned = false;
      throw new Unavailable(location + " belongs to another catalog than this cluster's");
    }
  }

  /**
   * The same, for what is about to be acknowledged.
   *
   * @param session the one before the writes. The catalog of another may have lost the call
   */
  void requireAfterWriting(long session) throws IOException {
    raises.await();
    if (catalog.session() != session) {
      throw new Unavailable("this node has lost its ZooKeeper session");
    }
    require();
  }

  /** The same, for what nobody waits for. */
  void requireAfterUpdating() throws IOException {
    counter.noteWrite();
    require();
  }

  /**
   * Whether the catalog may destroy what it has no use for. One that is behind may not: its
   * deletions and its fences are unknown to the cluster that may have the later state.
   */
  boolean mayDestroy() throws IOException {
    return counter.isLevel();
  }

  /** If not, this catalog has had each run that was ever acknowledged in the bucket. */
  boolean mayHaveLostRuns() throws Unavailable {
    return mayHaveLostRequests() || interim.done() > 0;
  }

  /** A mark that has been replaced since this node proved its bucket is proof enough. */
  private boolean hasMark() throws IOException {
    return mark.isFound() || mark.isPresent() && mark.isFound();
  }

  /** Costs no request. Peers pass uploads to any member, also to one that is not ready. */
  void requireLastKnown() throws Unavailable {
    if (!owned) {
      throw new Unavailable("as far as this node knows, " + location + " is not its cluster's");
    }
  }

  /** Whether the bucket was this cluster's when it was last asked. */
  boolean isOwned() {
    return owned;
  }

  /** Whether the bucket has seen a later state of the catalog, when it was last asked. */
  boolean isBehind() {
    return behind;
  }

  /** Whether the latest rebuild on this node began with a catalog that was behind, or new. */
  boolean isRecovering() {
    return recovering;
  }

  /** Whether a request of a lost state of the catalog may still be on its way. */
  boolean mayHaveLostRequests() throws Unavailable {
    return behind || catalog.wasRebuilt();
  }

  /** Whether it once was, and another cluster has taken it over. */
  boolean isDisplaced() {
    return displaced;
  }

  /** Whether this node's latest heartbeat failed. */
  boolean isUnreachable() {
    return unreachable;
  }

  /**
   * Shuts any other owner out, once that has been silent for long enough.
   *
   * @throws ForeignCatalog if it is alive
   */
  void beginRebuild(boolean force) throws IOException, InterruptedException {
    String id = readCatalogId();
    Optional<String> claimed = name.resolve(name.written(), id);
    Optional<String> marked = force ? catalog.bucketMark() : checkBucket(claimed.isEmpty());
    recovering = counter.awaitStillness() || !claimed.equals(Optional.of(id));
    String owner = withoutRebuilding(claimed.orElse(id));
    if (!owner.equals(id)) {
      if (awaitSilence(owner).filter(last -> !last.readsNotes()).isPresent()) {
        catalog.olderVersions().see(tasks.random().nextLong());
      }
      LOG.warn("{} is taken over from the catalog {}, whose cluster is silent", location, owner);
    }
    if (recovering) {
      catalog.addPredecessor(owner);
    }
    if (force && !isSoundBucket()) {
      mark.replace(marked);
      counter.catchUp();
      interim.catchUp();
      proof.set(true);
    } else {
      awaitProof(marked);
    }
    // A takeover that was cut short may have claimed the name, and not written it.
    if (!owner.equals(id) || claimed.equals(Optional.of(id + REBUILDING))) {
      nameOwner(id + REBUILDING, owner);
    }
  }

  void finishRebuild() throws IOException {
    String id = readCatalogId();
    String owner = name.resolve(name.written(), id).orElse(id);
    if (!withoutRebuilding(owner).equals(id)) {
      throw refusal(Pulse.BEATING);
    }
    if (!owner.equals(id)) {
      nameOwner(id, id);
    }
    if (counter.look() instanceof BucketCounter.Watch watch) {
      if (!watch.showsNoRival()) {
        throw counter.refusal(watch);
      }
      counter.catchUp();
    }
    bind();
  }

  private boolean isSoundBucket() throws IOException {
    try {
      checkBucket(false);
      return true;
    } catch (ForeignCatalog another) {
      return false;
    }
  }

  /** Nodes that were destroyed with the catalog's may be members for some seconds more. */
  private void awaitProof(Optional<String> marked) throws IOException, InterruptedException {
    long start = tasks.clock().nanoTime();
    while (true) {
      try {
        prove(marked);
        return;
      } catch (Unavailable e) {
        if (tasks.clock().hasElapsed(HeartbeatMonitor.LONGEST_SILENCE, start)) {
          throw e;
        }
        tasks.clock().sleep(LOOK_EVERY);
      }
    }
  }

  private void countInTurn(Duration retention) throws IOException {
    if (!owned || !isInTurn()) {
      return;
    }
    long done = counter.done();
    boolean first = peers.coordinators().stream().limit(1).anyMatch(n -> peers.isSelf(n.id()));
    boolean raised = done > countAtLastTurn;
    countAtLastTurn = done;
    if (raised && !first && !behind) {
      return; // The others only stand in for the first.
    }
    if (!hasMark()) {
      owned = false;
    } else if (counter.advance() instanceof BucketCounter.Watch watch) {
      behind = true;
      if (!watch.showsNoRival()) {
        owned = false;
      } else if (watch.still().compareTo(retention.plus(HeartbeatMonitor.LONGEST_SILENCE)) > 0) {
        catalog.addPredecessor(catalog.id());
        counter.catchUp();
      }
    } else {
      behind = false;
      countAtLastTurn = counter.done();
    }
  }

  private boolean isInTurn() {
    return peers.isCoordinator()
        || tasks.random().nextInt(1 + peers.all().size()) <= RANDOM_BEATERS;
  }

  /** Returns its last heartbeat. A few may be late puts, so those only cost time. */
  private Optional<Heartbeat> awaitSilence(String owner) throws IOException, InterruptedException {
    long start = tasks.clock().nanoTime();
    var beats = new ArrayDeque<Long>();
    Observation last = monitor.look(owner);
    for (Observation seen = last; seen.pulse() != Pulse.SILENT; seen = monitor.look(owner)) {
      if (!seen.heartbeat().equals(last.heartbeat())) {
        beats.add(seen.sinceNanos());
        beats.removeIf(at -> tasks.clock().hasElapsed(STEADY_WITHIN, at));
        if (beats.size() >= STEADY_BEATS || tasks.clock().hasElapsed(LATEST_PUT, start)) {
          throw new ForeignCatalog(
              refusal(Pulse.BEATING).getMessage()
                  + seen.heartbeat()
                      .map(beat -> ". One of its nodes is " + beat.node())
                      .orElse(""));
        }
      } else if (seen.sinceNanos() != last.sinceNanos()) {
        throw new Unavailable(location + " is too slow to tell whether its owner is alive");
      }
      last = seen;
      tasks.clock().sleep(LOOK_EVERY);
    }
    return last.heartbeat();
  }

  private void beatInTurn() throws IOException {
    if (catalogId instanceof String id && (isInTurn() || unreachable)) {
      try {
        if (withoutRebuilding(readOwner(id, false)).equals(id)) {
          beat(id);
        }
        unreachable = false;
      } catch (IOException e) {
        if (!unreachable) {
          LOG.warn("the object store is failing: {}", e.getMessage());
        }
        unreachable = true;
        throw e;
      }
    }
  }

  private void beat(String id) throws IOException {
    var heartbeat = new Heartbeat(peers.self().id(), tasks.random().nextLong(), true);
    layout.bucket().put(BucketLayout.heartbeatOf(id), RecordCodec.encode(heartbeat));
  }

  /** With a first heartbeat, by which this cluster can tell later that the bucket was its own. */
  private void nameOwner(String owner, String replaced) throws IOException {
    String id = withoutRebuilding(owner);
    name.claim(owner, id, old -> List.of(id, replaced).contains(withoutRebuilding(old)));
    beat(id);
  }

  /**
   * An empty text if there is none. Only {@link #bind} makes the bucket this node's again.
   *
   * @param surely whether to doubt this catalog's own name, which a late put may have brought back
   */
  private String readOwner(String id, boolean surely) throws IOException {
    Optional<String> written = name.written();
    if (written.equals(Optional.of(id))
        && (!surely
            || holding instanceof Holding own
                && own.name().equals(id)
                && !name.isOutbid(own.number()))) {
      return id;
    }
    long latest = name.latest();
    String owner = name.resolve(written, id).orElse("");
    holding = new Holding(owner, latest);
    if (!owner.equals(id)) {
      owned = false;
    }
    if (withoutRebuilding(owner).equals(id) && !written.equals(Optional.of(owner))) {
      name.write(owner); // A late put has brought an earlier name back.
    }
    return owner;
  }

  private String readCatalogId() throws Unavailable {
    String id = catalog.id();
    catalogId = id;
    return id;
  }

  private static String withoutRebuilding(String owner) {
    return owner.replace(REBUILDING, "");
  }

  /** Nobody is told to rebuild before the owner is known to be silent. */
  private ForeignCatalog refusal(Pulse pulse) {
    String facts =
        displaced
            ? "another cluster has taken over %s, so this one has stopped acknowledging and deleting. "
                .formatted(location)
            : "%s holds the files of another catalog than the one in ZooKeeper. Nothing is removed. "
                .formatted(location);
    String advice =
        switch (pulse) {
          case UNKNOWN ->
              "This node is watching for %d s whether that catalog's cluster is alive"
                  .formatted(HeartbeatMonitor.LONGEST_SILENCE.toSeconds());
          case BEATING ->
              "Right now another cluster is using it. Give each cluster its own --store, or stop"
                  + " all nodes of the one that has no business there";
          case SILENT ->
              "That catalog's cluster is silent. If it is gone for good, as when the ZooKeeper"
                  + " servers' folders were lost, run \"cutcheck cluster rebuild --server URL\"."
                  + " If it is only stopped, don't: give this cluster its own --store";
        };
    return new ForeignCatalog(facts + advice);
  }
}
