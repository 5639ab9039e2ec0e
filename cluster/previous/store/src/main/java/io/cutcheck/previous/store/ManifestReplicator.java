package io.cutcheck.previous.store;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.previous.catalog.SharedRecords;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;

/**
 * Puts a run's manifest on its replicas. One that misses it catches up in its anti-entropy scan.
 */
final class ManifestReplicator implements ManifestUpdater.Destination {
  static final String PATH = "/peer/manifests";
  static final String KNOWLEDGE_PATH = "/peer/knowledge/";
  static final String SHARED_PATH = "/peer/shared-records";
  static final String RECALL_PATH = "/peer/recall-suites";

  /** How a replica has answered. */
  private enum Outcome {
    STORED,
    /** It has nothing of the run, or is of version 1.0, which keeps no manifests. */
    KEEPS_NONE,
    FAILED
  }

  private record Answer(Member replica, Outcome outcome) {}

  /** Has a node store the shared records, and says whether it has. */
  private interface Copier {
    boolean copyTo(Member node, Duration patience) throws IOException;
  }

  private static final Duration SILENCE = Duration.ofSeconds(10);
  private static final int MOST_FAILURES = 6;

  /** At first briefly, so that a paused node holds up no caller while another would do. */
  private static final List<Duration> BRIEFLY_FIRST = List.of(Peers.POLL_TIMEOUT, SILENCE);

  private final Catalog catalog;
  private final Peers peers;
  private final NodeDisk disk;
  private final GarbageCollector collector;
  private final SharedRecordsMerger merger;
  private final ClusterTerms terms;
  private final BackgroundTasks tasks;
  private final ReentrantLock sharedLock = new ReentrantLock();

  /** For each node, this one's session in which it has last put its suites back. */
  private final Map<String, Long> recalledInSession = new ConcurrentHashMap<>();

  private final ReentrantLock notesLock = new ReentrantLock();
  private List<Member> notesRepairedFor = List.of();

  private final ReentrantLock refreshLock = new ReentrantLock();
  private final AtomicLong refreshesAsked = new AtomicLong();
  private long refreshesDone;

  ManifestReplicator(
      Catalog catalog,
      Peers peers,
      NodeDisk disk,
      GarbageCollector collector,
      RetentionPolicy retention,
      ClusterTerms terms,
      BackgroundTasks tasks) {
    this.terms = terms;
    merger = new SharedRecordsMerger(catalog, retention);
    this.catalog = catalog;
    this.peers = peers;
    this.disk = disk;
    this.collector = collector;
    this.tasks = tasks;
  }

  /**
   * Returns once a majority of the replicas have it, on two machines and in two zones, as far as
   * those that are members and keep manifests allow.
   */
  @Override
  public void write(RunManifest manifest) throws IOException, InterruptedException {
    var able = new ArrayList<>(peers.live(manifest.record().replicas()));
    able.removeIf(replica -> peers.isSelf(replica.id()));
    var answers = new LinkedBlockingQueue<Answer>();
    for (Member replica : able) {
      tasks.once("a manifest", () -> answers.add(new Answer(replica, send(replica, manifest))));
    }
    int open = able.size();
    var stored = new ArrayList<Member>();
    if (accept(manifest)) {
      stored.add(peers.self());
      able.add(peers.self());
    }
    int majority = manifest.record().replicas().size() / 2 + 1;
    while (stored.size() < Math.min(majority, able.size())
        || majority > 1 && !Spread.survivesOneLoss(stored, able)) {
      Answer answer = open-- > 0 ? tasks.clock().await(SILENCE, answers::poll) : null;
      if (answer == null) {
        throw new Unavailable("too few of its replicas have stored it");
      }
      if (answer.outcome() == Outcome.STORED) {
        stored.add(answer.replica());
      } else if (answer.outcome() == Outcome.KEEPS_NONE) {
        able.remove(answer.replica());
      }
    }
  }

  private Outcome send(Member replica, RunManifest manifest) {
    try {
      return peers.post(replica, PATH, manifest, Boolean.class, SILENCE)
          ? Outcome.STORED
          : Outcome.KEEPS_NONE;
    } catch (IOException e) {
      return Transport.ErrorReply.isUnknownCall(e) ? Outcome.KEEPS_NONE : Outcome.FAILED;
    }
  }

  /** Stores it on this node, and says so, unless this node has nothing of the run. */
  boolean accept(RunManifest manifest) throws IOException {
    String run = manifest.run();
    if (terms.hasVersionOne()) {
      noteHad(run);
    }
    ReentrantLock lock = disk.manifests().lock(run);
    lock.lock();
    try {
      if (disk.replicas().stamp(run) < 0) {
        return false;
      }
      if (!disk.manifests().replaceIfCovered(manifest)) {
        // Most likely it was overtaken on its way. If not, the run was deleted or the catalog
        // restored.
        catalog.catchUp();
        Optional<RunManifest> current = catalog.archive().manifest(run);
        if (current.isEmpty() || !disk.manifests().replaceIfCovered(current.get())) {
          collector.collect(run, false);
        }
      }
      return true;
    } finally {
      lock.unlock();
    }
  }

  /** Version 1.0 deletes without a tombstone. This only spares a rebuild a needless report. */
  private void noteHad(String run) {
    try {
      catalog.tombstones().addHad(catalog.runs().read(run));
    } catch (Unavailable e) {
      LoggerFactory.getLogger(ManifestReplicator.class).debug("{} has left no sign", run, e);
    }
  }

  /** What the manifests on this node and on the run's live replicas know. */
  StoredKnowledge knowledgeOf(RunEntry run) throws IOException {
    StoredKnowledge all = ownKnowledgeOf(run.name());
    List<String> replicas = run.record().replicas();
    if (peers.live(replicas).size() < replicas.size()) {
      // One that is gone for good must not keep the run from expiring.
      all = all.and(new StoredKnowledge(false, StoredKnowledge.unread(run).pinChanges(), false));
    }
    for (Member replica : peers.live(run.record().replicas())) {
      if (!peers.isSelf(replica.id())) {
        all = all.and(knowledgeOf(run, replica));
      }
    }
    return all;
  }

  private StoredKnowledge knowledgeOf(RunEntry run, Member replica) {
    try {
      // A silent replica must not hold up a scan once for each run.
      return peers.trusts(replica.id())
          ? peers.post(
              replica, KNOWLEDGE_PATH + run.name(), "", StoredKnowledge.class, Peers.POLL_TIMEOUT)
          : StoredKnowledge.unread(run);
    } catch (IOException silentOrOlder) {
      return StoredKnowledge.unread(run);
    }
  }

  /**
   * What this node and a majority of the run's replicas know, which is all that was acknowledged.
   * Those that are down are not waited for, since they may be gone for good.
   */
  StoredKnowledge knowledgeOfMajority(RunEntry run) throws IOException {
    StoredKnowledge all = ownKnowledgeOf(run.name());
    var silent = new ArrayList<>(peers.trustedFirst(peers.live(run.record().replicas())));
    int spare = Math.max(0, silent.size() - run.record().replicas().size() / 2 - 1);
    silent.removeIf(replica -> peers.isSelf(replica.id()));
    for (Duration patience : List.of(Peers.POLL_TIMEOUT, Peers.POLL_TIMEOUT.multipliedBy(5))) {
      for (Member replica : List.copyOf(silent)) {
        if (silent.size() > spare
            && ask(replica, run, patience).orElse(null) instanceof StoredKnowledge theirs) {
          all = all.and(theirs);
          silent.remove(replica);
        }
      }
    }
    if (silent.size() > spare) {
      throw new Unavailable(
          "too few replicas of "
              + run.name()
              + " say whether it is pinned. If nodes of an older version have set runs aside, run"
              + " \"cutcheck cluster rebuild\" or upgrade them");
    }
    return all;
  }

  /** Empty if it is silent, or of an older version and may know more than the catalog. */
  Optional<StoredKnowledge> ask(Member replica, RunEntry run, Duration patience) {
    try {
      return Optional.of(
          peers.post(replica, KNOWLEDGE_PATH + run.name(), "", StoredKnowledge.class, patience));
    } catch (IOException e) {
      return Transport.ErrorReply.isUnknownCall(e) && knowsNoMore(replica, run, patience)
          ? Optional.of(StoredKnowledge.NONE)
          : Optional.empty();
    }
  }

  /**
   * An older version obeys every tombstone, and does not say what it knows. But if it is sent a
   * manifest that has less than its own, it sets the run aside, and it tells how many are.
   */
  private boolean knowsNoMore(Member replica, RunEntry run, Duration patience) {
    try {
      if (catalog.archive().manifest(run.name()).orElse(null) instanceof RunManifest manifest) {
        peers.post(replica, PATH, manifest, Boolean.class, patience);
      }
      JsonNode status = peers.get(replica, "/peer/status", JsonNode.class, patience);
      return status.path("set_aside").asInt() == 0;
    } catch (IOException e) {
      return Transport.ErrorReply.isUnknownCall(e); // Version 1.0 keeps no manifests.
    }
  }

  StoredKnowledge ownKnowledgeOf(String run) throws IOException {
    return collector.knowledgeOf(run);
  }

  /** Brings this node's manifest of the run up to date. */
  void refresh(String run) throws IOException {
    if (catalog.archive().manifest(run).orElse(null) instanceof RunManifest manifest) {
      accept(manifest);
    }
  }

  @Override
  public void write(SharedRecords shared) throws IOException {
    store(shared);
  }

  @Override
  public void write(StoredNotes.Dated note, List<String> near)
      throws IOException, InterruptedException {
    new NoteReplicator(peers, disk.notes(), tasks).write(note, near);
  }

  @Override
  public StoredNotes notes() {
    return disk.notes();
  }

  /**
   * Replaces the copies of notes that have left with a node or a disk, if any may have. False if
   * another thread is doing that.
   */
  boolean repairNotes() throws IOException {
    if (!notesLock.tryLock()) {
      return false;
    }
    try {
      List<Member> workers = peers.workers();
      if (!workers.equals(notesRepairedFor) && disk.replicas().belongsTo(catalog)) {
        new NoteReplicator(peers, disk.notes(), tasks).handOver(workers);
        notesRepairedFor = workers;
      }
      return true;
    } finally {
      notesLock.unlock();
    }
  }

  /** The same for a node that has just joined in this session. False if it is to ask again. */
  boolean repairNotesFor(long session) throws IOException {
    return peers.all().stream().anyMatch(node -> node.incarnation() == session) && repairNotes();
  }

  /**
   * Returns once the nodes that stay have the shared records, and this node's notes if it is
   * draining.
   */
  void handOver() throws IOException {
    catalog.catchUp();
    Set<String> draining = catalog.draining().nodes();
    if (draining.isEmpty() || !disk.replicas().belongsTo(catalog)) {
      return;
    }
    List<Member> staying =
        peers.workers().stream().filter(node -> !draining.contains(node.id())).toList();
    if (draining.contains(peers.self().id())) {
      new NoteReplicator(peers, disk.notes(), tasks).handOver(staying);
    }
    renewShared(staying, BRIEFLY_FIRST);
  }

  /**
   * Renews the shared records for a node that starts. Patiently first: a peer that is given up goes
   * on with its export, and on a busy cluster each next one would be given up too.
   */
  void renewSharedAtStart() throws IOException {
    renewShared(peers.workers(), BRIEFLY_FIRST.reversed());
  }

  /**
   * Has two of these nodes, which lie apart, store the catalog's shared records. No record says who
   * had a copy. The first are preferred, since coordinators keep one anyway.
   */
  private void renewShared(List<Member> nodes, List<Duration> patiences) throws IOException {
    if (!catalog.suites().names().isEmpty() || !catalog.batches().names().isEmpty()) {
      spread(
          new ArrayList<>(),
          nodes,
          patiences,
          (node, patience) ->
              peers.isSelf(node.id())
                  ? refreshShared()
                  : peers.post(node, SHARED_PATH, "", Boolean.class, patience));
    }
  }

  List<String> lackingNotes(List<String> keys) throws IOException {
    return disk.notes().lacking(keys);
  }

  /** Stores it on this node, and says so. */
  boolean accept(StoredNotes.Dated note) throws IOException {
    disk.notes().add(note);
    return true;
  }

  /** False if this node's files belong to another catalog. */
  private boolean store(SharedRecords shared) throws IOException {
    boolean ours = disk.replicas().belongsTo(catalog);
    if (ours) {
      sharedLock.lock();
      try {
        Path file = disk.sharedRecords();
        DurableFiles.write(
            file, merger.merge(shared, DurableFiles.read(file, SharedRecords.class)));
      } finally {
        sharedLock.unlock();
      }
    }
    return ours;
  }

  /** Adds one change to this node's copy, and says so, unless that belongs to another catalog. */
  boolean addShared(SharedRecords change) throws IOException {
    if (!disk.replicas().belongsTo(catalog)) {
      return false;
    }
    sharedLock.lock();
    try {
      Path file = disk.sharedRecords();
      Optional<SharedRecords> earlier = DurableFiles.read(file, SharedRecords.class);
      DurableFiles.write(file, earlier.map(copy -> copy.with(change)).orElse(change));
      return true;
    } finally {
      sharedLock.unlock();
    }
  }

  /**
   * This node and one more add the change to their copies. Reading all the shared records from the
   * catalog takes too long to wait for, so the nodes that have a copy do that every minute. A peer
   * of version 2.0 ignores the change, and reads them all.
   */
  @Override
  public void replicate(SharedRecords change) throws IOException {
    var copies = new ArrayList<Member>();
    // A draining node may be destroyed at any time.
    List<Member> staying = peers.workers().isEmpty() ? peers.all() : peers.workers();
    if (addShared(change) && (peers.isWorker() || peers.workers().isEmpty())) {
      copies.add(peers.self());
    }
    spread(
        copies,
        staying,
        BRIEFLY_FIRST,
        (node, patience) ->
            !peers.isSelf(node.id())
                && peers.post(node, SHARED_PATH + "?change=1", change, Boolean.class, patience));
  }

  /** Adds to the copies until they would survive any one of those nodes' machines. */
  private void spread(
      List<Member> copies, List<Member> nodes, List<Duration> patiences, Copier copier)
      throws Unavailable {
    var able = new ArrayList<>(nodes);
    BooleanSupplier enough =
        () -> copies.size() >= Math.min(2, able.size()) && Spread.survivesOneLoss(copies, able);
    for (Duration patience : patiences) {
      var untried = new ArrayList<>(able);
      untried.removeAll(copies);
      // Older versions decline at once, so any number of them is passed over.
      int failures = 0;
      while (!enough.getAsBoolean() && !untried.isEmpty() && failures < MOST_FAILURES) {
        Member peer = Spread.farthest(copies, peers.trustedFirst(untried));
        untried.remove(peer);
        try {
          if (copier.copyTo(peer, patience)) {
            copies.add(peer);
          }
        } catch (IOException e) {
          if (Transport.ErrorReply.isUnknownCall(e)) {
            able.remove(peer);
          } else {
            failures++;
          }
          LoggerFactory.getLogger(ManifestReplicator.class)
              .debug("{} stored no copy", peer.id(), e);
        }
      }
    }
    if (!enough.getAsBoolean()) {
      throw new Unavailable("too few nodes, or only those of one machine or zone, have stored one");
    }
  }

  /**
   * Stores the catalog's shared records on this node, and says so. Many nodes may start at once, so
   * one reading serves all who have asked before it began.
   */
  boolean refreshShared() throws IOException {
    long ticket = refreshesAsked.incrementAndGet();
    refreshLock.lock();
    try {
      if (refreshesDone < ticket) {
        long asked = refreshesAsked.get();
        catalog.catchUp();
        refreshesDone = store(catalog.archive().sharedRecords()) ? asked : refreshesDone;
      }
      return refreshesDone >= ticket;
    } finally {
      refreshLock.unlock();
    }
  }

  /**
   * In a large cluster only the coordinators are asked. A silent node holds up no edit for long.
   */
  @Override
  public void recallSuites() throws IOException {
    Long session = catalog.session();
    var unasked = new ArrayList<>(peers.isLarge() ? peers.coordinators() : peers.all());
    unasked.removeIf(node -> peers.isSelf(node.id()) || !peers.trusts(node.id()));
    unasked.add(peers.self());
    unasked.removeIf(node -> session.equals(recalledInSession.get(node.id())));
    for (Member node : unasked) {
      try {
        if (peers.isSelf(node.id())) {
          recallOwnSuites();
        } else {
          peers.post(node, RECALL_PATH, "", Boolean.class, Peers.POLL_TIMEOUT);
        }
      } catch (IOException e) {
        if (!Transport.ErrorReply.isUnknownCall(e)) {
          continue; // The next call asks it again.
        }
      }
      catalog.catchUp();
      recalledInSession.put(node.id(), session);
    }
  }

  /** Adds the suites of this node's copy to the catalog, and says so, unless that is another's. */
  boolean recallOwnSuites() throws IOException {
    Optional<SharedRecords> copy = DurableFiles.read(disk.sharedRecords(), SharedRecords.class);
    catalog.catchUp();
    if (copy.isEmpty() || !disk.replicas().belongsTo(catalog)) {
      return false;
    }
    catalog.archive().recall(copy.get());
    return true;
  }

  @Override
  public boolean keepsSharedRecords() {
    return peers.isCoordinator() || Files.exists(disk.sharedRecords());
  }
}
