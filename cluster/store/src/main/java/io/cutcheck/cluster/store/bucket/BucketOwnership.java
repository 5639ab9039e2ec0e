package io.cutcheck.cluster.store.bucket;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.ForeignCatalog;
import io.cutcheck.cluster.store.RecordCodec;
import io.cutcheck.cluster.store.bucket.HeartbeatMonitor.Heartbeat;
import io.cutcheck.cluster.store.bucket.HeartbeatMonitor.Observation;
import io.cutcheck.cluster.store.bucket.HeartbeatMonitor.Pulse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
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
 */
final class BucketOwnership {
  private static final Logger LOG = LoggerFactory.getLogger(BucketOwnership.class);
  private static final Duration BEAT_EVERY = Duration.ofSeconds(2);
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  /** Besides the coordinators, about so many nodes beat each time, in a cluster of any size. */
  private static final int RANDOM_BEATERS = 3;

  /** Follows the owner's id while its catalog is incomplete, and its nodes must not serve. */
  private static final String REBUILDING = " (rebuilding)";

  private final Catalog catalog;
  private final Peers peers;
  private final BucketLayout layout;
  private final BackgroundTasks tasks;
  private final HeartbeatMonitor monitor;
  private final OwnerName name;
  private final BucketMark mark;
  private final String location;

  /** The catalog's id when it was last read, so that the heartbeat outlasts ZooKeeper's outages. */
  private volatile String catalogId;

  private volatile boolean owned;
  private volatile boolean displaced;
  private volatile boolean unreachable;

  BucketOwnership(Catalog catalog, Peers peers, BucketLayout layout) {
    this.catalog = catalog;
    this.peers = peers;
    this.layout = layout;
    tasks = layout.tasks();
    monitor = new HeartbeatMonitor(layout);
    name = new OwnerName(layout);
    mark = new BucketMark(catalog, layout);
    location = layout.bucket().location();
  }

  void startHeartbeat() {
    tasks.repeat("bucket heartbeat", BEAT_EVERY, this::beatInTurn);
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
    try {
      mark.check(claimed.isEmpty());
    } catch (ForeignCatalog e) {
      owned = false;
      throw e;
    }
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
    mark.set(false);
    if (!written.equals(Optional.of(id))) {
      nameOwner(id, id);
    }
    owned = true;
    displaced = false;
  }

  /** Asks the bucket. Call it after writing what is to be acknowledged, and before deleting. */
  void require() throws IOException {
    String id = readCatalogId();
    if (!mark.isFound() || !readOwner(id).equals(id)) {
      owned = false;
      throw new Unavailable(location + " belongs to another catalog than this cluster's");
    }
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
    if (!force) {
      mark.check(claimed.isEmpty());
    }
    String owner = withoutRebuilding(claimed.orElse(id));
    if (!owner.equals(id)) {
      awaitSilence(owner);
      LOG.warn("{} is taken over from the catalog {}, whose cluster is silent", location, owner);
    }
    mark.set(force && !mark.isPresent());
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
    bind();
  }

  private void awaitSilence(String owner) throws IOException, InterruptedException {
    Observation first = monitor.look(owner);
    for (Observation seen = first; seen.pulse() != Pulse.SILENT; seen = monitor.look(owner)) {
      if (!seen.heartbeat().equals(first.heartbeat())) {
        throw new ForeignCatalog(
            refusal(Pulse.BEATING).getMessage()
                + seen.heartbeat().map(beat -> ". One of its nodes is " + beat.node()).orElse(""));
      }
      if (seen.sinceNanos() != first.sinceNanos()) {
        throw new Unavailable(location + " is too slow to tell whether its owner is alive");
      }
      tasks.clock().sleep(LOOK_EVERY);
    }
  }

  private void beatInTurn() throws IOException {
    boolean inTurn =
        peers.isCoordinator() || tasks.random().nextInt(1 + peers.all().size()) <= RANDOM_BEATERS;
    if (catalogId instanceof String id && (inTurn || unreachable)) {
      try {
        if (withoutRebuilding(readOwner(id)).equals(id)) {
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
    var heartbeat = new Heartbeat(peers.self().id(), tasks.random().nextLong());
    layout.bucket().put(BucketLayout.heartbeatOf(id), RecordCodec.encode(heartbeat));
  }

  /** With a first heartbeat, by which this cluster can tell later that the bucket was its own. */
  private void nameOwner(String owner, String replaced) throws IOException {
    String id = withoutRebuilding(owner);
    name.claim(owner, id, old -> List.of(id, replaced).contains(withoutRebuilding(old)));
    beat(id);
  }

  /** An empty text if there is none. Only {@link #bind} makes the bucket this node's again. */
  private String readOwner(String id) throws IOException {
    Optional<String> written = name.written();
    if (written.equals(Optional.of(id))) {
      return id;
    }
    String owner = name.resolve(written, id).orElse("");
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
