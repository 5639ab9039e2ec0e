package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.Roster;
import io.cutcheck.previous.catalog.Roster.Loss;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This disk's copy of the {@link Roster}, which it keeps in step with the catalog's.
 *
 * <p>If the disk is of another catalog, and the present one looks like the successor of that, the
 * node records a loss there. Then no node serves until a rebuild, not even a blank one. A disk that
 * has strayed into another cluster closes it only if that has never stored a run, and only while it
 * is there.
 */
final class RosterCopy {
  private static final Logger LOG = LoggerFactory.getLogger(RosterCopy.class);
  private static final Duration LOOK_AGAIN = Duration.ofMinutes(1);
  private static final Duration PAUSE_A_NODE = Duration.ofMillis(10);
  private static final Duration WAIT_FOR_MEMBERS = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(100);
  private static final String UNTOLD_PATH = "/peer/untold";

  /**
   * The file. It names its node, since a folder may be given to one of another name.
   *
   * @param olderVersions the catalog's mark of those, or null
   */
  record Saved(String catalog, String node, Roster roster, Long olderVersions) {}

  private final Catalog catalog;
  private final Peers peers;
  private final LocalReplicas disk;
  private final SetAsideFolder setAside;
  private final ClusterTerms terms;
  private final Path file;
  private final BackgroundTasks tasks;
  private final Semaphore changes = new Semaphore(0);
  private final Consumer<String> watcher = _ -> changes.release();
  private final AtomicBoolean following = new AtomicBoolean();
  private final ReentrantLock lock = new ReentrantLock();
  private volatile boolean used;
  private volatile int fewestCopies;
  private volatile Loss loss;
  private volatile Long toldInSession;

  RosterCopy(
      Catalog catalog, Peers peers, NodeDisk disk, ClusterTerms terms, BackgroundTasks tasks) {
    this.setAside = disk.setAside();
    this.terms = terms;
    this.catalog = catalog;
    this.peers = peers;
    this.disk = disk.replicas();
    this.file = disk.sharedRecords().resolveSibling("roster");
    this.tasks = tasks;
  }

  /** Exchanges what the two know, now and after each change. */
  void follow() throws IOException {
    catalog.catchUp();
    exchange(false);
    if (!following.getAndSet(true)) {
      peers.onChange(watcher, watcher);
      tasks.repeat("the roster", Duration.ofMillis(20), this::keepCurrent);
    }
  }

  /**
   * A catalog that has never stored a run may have taken a lost one's place, and any member's disk
   * may be the one that shows it. So each must have enrolled, or else say that it has nothing to
   * tell.
   */
  void awaitMembers() throws IOException {
    if (used || loss != null || catalog.runs().count() > 0) {
      return;
    }
    long start = tasks.clock().nanoTime();
    try {
      while (!unheardMembers().isEmpty() && !tasks.clock().hasElapsed(WAIT_FOR_MEMBERS, start)) {
        tasks.clock().sleep(POLL);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("the node is stopping", e);
    }
    for (Member member : unheardMembers()) {
      if (mayHaveUntoldRuns(member)) {
        throw new ForeignCatalog(
            "the catalog has never stored a run, and the member %s has not said yet whether its disk has any. If that lasts, see that node's log, or stop it"
                .formatted(member.id()));
      }
    }
    follow();
  }

  /**
   * Whether a disk with another catalog's mark is this cluster's all the same: that catalog is the
   * lost one, whose rebuild is not finished, or has only stood in for this one for a while.
   */
  boolean showsSameCluster() throws IOException {
    catalog.catchUp();
    Optional<Saved> copy = saved();
    var ids = new ArrayList<>(disk.catalogIds());
    copy.ifPresent(found -> ids.add(found.catalog()));
    if (copy.filter(RosterCopy::missesRuns).isPresent()
        && !catalog.succeeds(copy.get().catalog())) {
      testify(copy); // This disk may be the first to show the loss.
    }
    // In this order, since a rebuild names its predecessor before it takes the loss away.
    return catalog.roster().read().loss() instanceof Loss known && ids.contains(known.catalog())
        || !disk.isForeignTo(catalog)
        || copy.isPresent() && catalog.succeeds(copy.get().catalog());
  }

  PeerEndpoint endpoint() {
    return PeerEndpoint.post(
        UNTOLD_PATH,
        _ ->
            !Objects.equals(toldInSession, catalog.session())
                && (disk.runCount() > 0 || saved().filter(RosterCopy::missesRuns).isPresent()));
  }

  private List<Member> unheardMembers() throws Unavailable {
    Roster now = catalog.roster().read();
    return now.used() || isUnmended(now.loss())
        ? List.of()
        : peers.all().stream()
            .filter(node -> !peers.isSelf(node.id()) && !now.nodes().containsKey(node.id()))
            .toList();
  }

  private boolean mayHaveUntoldRuns(Member member) {
    try {
      return peers.post(member, UNTOLD_PATH, "", Boolean.class, Peers.POLL_TIMEOUT);
    } catch (IOException e) {
      return !Transport.ErrorReply.isUnknownCall(e); // An older version will never tell.
    }
  }

  /** A hint that the node has a run now. */
  void noteRun() {
    if (!used || terms.copies() < fewestCopies) {
      changes.release();
    }
  }

  /** A hint that a drain has begun or ended. */
  void noteDrain() {
    changes.release();
  }

  boolean awaitsRebuild() {
    return loss != null;
  }

  void requireNoLoss() throws ForeignCatalog {
    if (loss instanceof Loss known) {
      throw new ForeignCatalog(
          "the disk of "
              + known.witness()
              + " is of another catalog, which had runs that the one in ZooKeeper lacks. Nothing is"
              + " removed. If the ZooKeeper servers' folders were lost, start all nodes and run"
              + " \"cutcheck cluster rebuild --server URL\""
              + (known.session() == null
                  ? ""
                  : ". If that node has joined the wrong cluster, stop it"));
    }
  }

  /** A rebuild takes this disk for the cluster's, so the nodes that it knows of count too. */
  void contribute() throws IOException {
    exchange(true);
  }

  /** Tells a new catalog whether an older version may have had the lost one after a deletion. */
  void recallOlderVersions() throws IOException {
    if (disk.runCount() == 0 || !disk.isForeignTo(catalog)) {
      return;
    }
    if (!(saved().orElse(null) instanceof Saved copy)) {
      catalog.olderVersions().see(tasks.random().nextLong()); // Such a version had it to the end.
    } else if (copy.olderVersions() != null) {
      catalog.olderVersions().recall(copy.olderVersions(), tasks.random().nextLong());
    }
  }

  /** Declares that the catalog has got back what the lost one had. */
  void finishRebuild() throws IOException {
    if (saved().filter(copy -> copy.roster().used()).orElse(null) instanceof Saved copy) {
      succeed(copy.catalog());
    }
    if (catalog.roster().read().loss() instanceof Loss known) {
      succeed(known.catalog());
    }
    catalog.roster().update(all -> all.with(null));
    exchange(false);
  }

  private void succeed(String id) throws Unavailable {
    if (!catalog.succeeds(id)) {
      catalog.addPredecessor(id);
    }
  }

  private void keepCurrent() throws IOException, InterruptedException {
    changes.drainPermits();
    catalog.roster().readAndWatch(watcher);
    try {
      exchange(false);
    } catch (IOException e) {
      tasks.clock().sleep(Duration.ofSeconds(1));
      throw e;
    }
    tasks.clock().sleep(PAUSE_A_NODE.multipliedBy(peers.all().size()));
    tasks.clock().<Boolean>await(LOOK_AGAIN, changes::tryAcquire);
  }

  private void exchange(boolean rebuilding) throws IOException {
    lock.lock();
    try {
      long session = catalog.session();
      String id = catalog.id();
      Optional<Saved> copy = saved();
      boolean foreignRuns = disk.runCount() > 0 && disk.isForeignTo(catalog);
      boolean own = copy.isPresent() && catalog.succeeds(copy.get().catalog());
      boolean stranger = foreignRuns || !own && copy.filter(RosterCopy::missesRuns).isPresent();
      if (stranger) {
        testify(own ? Optional.empty() : copy);
      }
      if (copy.isPresent() && (own || stranger && rebuilding)) {
        catalog.roster().update(all -> all.merging(inherited(copy.get())));
      }
      Roster roster =
          foreignRuns ? catalog.roster().read() : raiseCopies(enrol(own ? copy : Optional.empty()));
      fewestCopies = roster.fewestCopies(peers.self().id(), terms.copies());
      used = roster.used();
      loss = isUnmended(roster.loss()) ? roster.loss() : null;
      toldInSession = session;
      Long olderVersions = catalog.olderVersions().mark();
      // Until the rebuild, the copy stays that of the lost catalog, which may yet come back.
      if (loss == null && !foreignRuns && session == catalog.session()) {
        save(new Saved(id, peers.self().id(), roster, olderVersions));
      }
    } finally {
      lock.unlock();
    }
  }

  /** One that was drained has no more to do with its cluster. */
  private static boolean missesRuns(Saved copy) {
    return copy.roster().used() && !copy.roster().is(copy.node(), Roster.Standing.RELEASED);
  }

  /** What the folder's former node held is this one's now. */
  private Roster inherited(Saved copy) {
    return peers.isSelf(copy.node()) || peers.find(copy.node()).isPresent()
        ? copy.roster()
        : copy.roster().releasing(List.of(copy.node()));
  }

  /** Records a loss, unless this catalog is in use by other nodes than the disk's own was. */
  private void testify(Optional<Saved> copy) throws IOException {
    Roster now = catalog.roster().read();
    if (catalog.wasRebuilt()) {
      return;
    }
    boolean unused = !now.used() && catalog.runs().count() == 0;
    Member self = peers.self();
    if (copy.isPresent() && hasSameNodes(copy.get().roster(), now, unused)) {
      var lasting = new Loss(copy.get().catalog(), self.id(), null);
      catalog
          .roster()
          .update(
              all ->
                  all.merging(inherited(copy.get()))
                      .with(
                          all.loss() == null || all.loss().session() != null
                              ? lasting
                              : all.loss()));
    } else if (unused && !isUnmended(now.loss())) {
      String lost = copy.isPresent() ? copy.get().catalog() : foreignId();
      var passing = new Loss(lost, self.id(), self.incarnation());
      catalog
          .roster()
          .update(all -> Objects.equals(all.loss(), now.loss()) ? all.with(passing) : all);
    }
  }

  /** Blank nodes may have taken some uploads before any that remembers had joined. */
  private boolean hasSameNodes(Roster former, Roster now, boolean unused) {
    List<String> enrolled = now.holders(_ -> true);
    List<String> shared = now.holders(node -> former.hasHolder(node, now.nodes().get(node).url()));
    return 2 * shared.size() > enrolled.size() && !shared.equals(List.of(peers.self().id()))
        || unused
            && peers.all().stream()
                .filter(node -> !peers.isSelf(node.id()))
                .anyMatch(node -> former.hasHolder(node.id(), node.url().toString()));
  }

  private String foreignId() throws IOException {
    for (String id : disk.catalogIds()) {
      if (!catalog.succeeds(id)) {
        return id;
      }
    }
    throw new Unavailable("the catalog has just been rebuilt");
  }

  private boolean isUnmended(Loss sign) throws Unavailable {
    return sign != null
        && !catalog.succeeds(sign.catalog())
        && (sign.session() == null
            || peers
                .find(sign.witness())
                .filter(n -> n.incarnation() == sign.session())
                .isPresent());
  }

  private Roster enrol(Optional<Saved> copy) throws Unavailable {
    Member self = peers.self();
    boolean draining = catalog.draining().nodes().contains(self.id());
    int wanted = terms.copies();
    // The folder may have been another node's.
    int most = copy.map(it -> it.roster().fewestCopies(it.node(), wanted)).orElse(wanted);
    return catalog
        .roster()
        .update(
            all ->
                (draining && all.nodes().containsKey(self.id())
                        ? all
                        : all.enrolling(self.id(), self.url().toString(), self.hostName()))
                    .usedIf(disk.runCount() > 0)
                    .withFewestCopies(
                        self.id(),
                        all.fewestCopies(
                            self.id(), all.copies().containsKey(self.id()) ? wanted : most)));
  }

  /** After more copies are wanted, says so once each run on this disk has a larger majority. */
  private Roster raiseCopies(Roster roster) throws Unavailable {
    String self = peers.self().id();
    int reached = terms.copies();
    int told = roster.fewestCopies(self, reached);
    if (reached / 2 == told / 2 || isUnmended(roster.loss())) {
      return roster;
    }
    for (var scan = catalog.runs().scan(disk.runs()); scan.next() instanceof RunEntry run; ) {
      reached = Math.min(reached, run.exists() ? run.record().replicas().size() : 0);
      if (reached / 2 <= told / 2) {
        return roster;
      }
    }
    int fewest = reached;
    // Last, or a run that is being set aside could be missed.
    return setAside.acknowledgedRuns() > 0
        ? roster
        : catalog.roster().update(all -> all.withFewestCopies(self, fewest));
  }

  private Optional<Saved> saved() throws IOException {
    return DurableFiles.read(file, Saved.class);
  }

  /** A full disk keeps no node from serving, and the other nodes have copies too. */
  private void save(Saved copy) {
    try {
      if (!saved().equals(Optional.of(copy))) {
        DurableFiles.write(file, copy);
      }
    } catch (IOException e) {
      LOG.warn("can't write {}: {}", file, e.toString());
    }
  }
}
