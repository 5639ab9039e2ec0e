package io.cutcheck.cluster.queue;

import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.JobRecord;
import io.cutcheck.cluster.peer.LeaderRoute;
import io.cutcheck.cluster.simulation.RowFixtures;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleSupplier;
import org.assertj.core.util.introspection.FieldSupport;

/**
 * The real queue on three nodes that check nothing, and {@link ModelWorker}s that call it through
 * the real loop.
 */
final class SimulatedFarm {
  static final List<String> KEEPERS = List.of("k0", "k1", "k2");
  private static final long LARGE = 200;

  private record Open(double seconds, long sentAtNanos, String batch) {}

  record Done(String batch, double seconds, double sentAt, double doneAt) {}

  final Map<String, ModelWorker> workers = new LinkedHashMap<>();
  final List<Done> done = new ArrayList<>();

  /** A job is here for each time that it was done in full. */
  final List<CheckId> finished = new ArrayList<>();

  /** The same for each time that a machine began it. */
  final List<CheckId> begun = new ArrayList<>();

  /** The jobs by the leader's own number for their first lease. Only one term's are comparable. */
  final SortedMap<Long, CheckId> granted = new TreeMap<>();

  final RowFixtures rows;
  private final SimulatedCluster cluster;
  private final Clock clock;
  private final long startNanos;
  private final Map<String, QueueRelay> relays = new HashMap<>();
  private final Map<CheckId, Open> sent = new HashMap<>();
  private final Set<CheckId> everGranted = new HashSet<>();

  SimulatedFarm(SimulatedCluster cluster, int count) throws IOException, InterruptedException {
    this(cluster, KEEPERS, count);
  }

  /** It has no nodes at all, until the caller starts some. */
  SimulatedFarm(SimulatedCluster cluster) throws IOException, InterruptedException {
    this(cluster, List.of(), 0);
  }

  private SimulatedFarm(SimulatedCluster cluster, List<String> keepers, int count)
      throws IOException, InterruptedException {
    this.cluster = cluster;
    clock = cluster.clock();
    rows = new RowFixtures(cluster.keepers().catalog());
    rows.addSuite("suite", "[p]\nquery = 'possibly true'\n[q]\nquery = 'possibly false'", 2);
    for (String keeper : keepers) {
      start(keeper);
    }
    for (int i = 0; i < count; i++) {
      start("w" + i);
    }
    sleep(2);
    startNanos = clock.nanoTime();
  }

  void start(String id) throws InterruptedException {
    start(id, Long.MAX_VALUE);
  }

  void start(String id, long memoryBytes) throws InterruptedException {
    start(id, new Capacity(Capacity.Kind.WORKER, 1, memoryBytes, false));
  }

  void start(String id, Capacity capacity) throws InterruptedException {
    SimulatedNode node = cluster.start(id, "");
    if (KEEPERS.contains(id)) {
      LeaderRoute route = cluster.leadership().routeOf(node);
      var relay = new QueueRelay(node.catalog(), node.peers(), route, bytes -> bytes, node.tasks());
      node.serve(relay.endpoints());
      relay.start();
      relays.put(id, relay);
      return;
    }
    var worker = new ModelWorker(this, node.tasks());
    var turn = new AtomicInteger(workers.size());
    workers.put(id, worker);
    new LeaseLoop(
            id,
            (call, limit) -> exchange(turn, call, limit),
            worker,
            worker,
            worker::isSlow,
            node.tasks())
        .start(() -> Optional.of(capacity));
  }

  /** It keeps to one node until that fails. */
  private Grant exchange(AtomicInteger turn, WorkCall call, Duration limit)
      throws IOException, InterruptedException {
    int at = turn.get();
    String keeper = KEEPERS.get(at % KEEPERS.size());
    QueueRelay relay = relays.get(keeper);
    var answer = new ArrayBlockingQueue<Optional<Grant>>(1);
    cluster.node(keeper).tasks().once("a call", () -> answer.add(attempt(relay, call, limit)));
    Optional<Grant> grant =
        cluster.node(keeper).isKilled() ? Optional.empty() : clock.await(limit, answer::poll);
    if (grant == null || grant.isEmpty()) {
      turn.compareAndSet(at, at + 1);
      throw new Unavailable("no answer");
    }
    return grant.get();
  }

  private static Optional<Grant> attempt(QueueRelay relay, WorkCall call, Duration limit) {
    try {
      return Optional.of(relay.exchange(call, limit));
    } catch (Unavailable | InterruptedException e) {
      return Optional.empty();
    }
  }

  /** Grants reach the machines over different links, so only the leader knows their order. */
  void noteGrant(CheckId job) {
    cluster
        .leadership()
        .leader()
        .map(leader -> relays.get(leader.id()))
        .filter(QueueRelay::leads)
        .map(relay -> FieldSupport.EXTRACTION.fieldValue("desk.queue", LeaseQueue.class, relay))
        .flatMap(queue -> queue.leaseOf(job))
        .filter(_ -> everGranted.add(job))
        .ifPresent(lease -> granted.put(lease.number, job));
  }

  void replaceLeader() {
    cluster.leadership().elect(cluster.node("k1"));
  }

  /** The other keepers end its session, as late as {@code SilentLeaderTest} allows them. */
  void killLeader() throws InterruptedException {
    cluster.node("k0").kill();
    cluster
        .node("k1")
        .tasks()
        .once(
            "deposing the leader",
            () -> {
              sleep(0.9);
              replaceLeader();
            });
  }

  /** One of under a second is small. */
  CheckId send(String batch, double seconds) {
    return send(batch, seconds, 0);
  }

  CheckId send(String batch, double seconds, long readingBytes) {
    return send(batch, seconds, readingBytes, List.of());
  }

  CheckId send(String batch, double seconds, long readingBytes, List<String> replicas) {
    RunRow run = rows.addRun("r" + sent.size(), replicas);
    var facts = new RunFacts(run.facts().tar(), 1, 1, seconds < 1 ? 1 : LARGE, true, readingBytes);
    rows.catalog().commit(tx -> RunTable.put(tx, run, run.withLogs(run.logs(), facts)));
    var claim = new JobClaim(JobOrigin.UPLOAD, batch, 0, null, 0, rows.catalog().position() + 1);
    CheckId id = rows.assign(run.name(), "suite", claim);
    sent.put(id, new Open(seconds, clock.nanoTime(), batch));
    return id;
  }

  /** Jobs that others have made never end. */
  double secondsOf(CheckId job) {
    return sent.containsKey(job) ? sent.get(job).seconds : Double.MAX_VALUE;
  }

  /** At random moments, for so many seconds. */
  void offer(double jobsASecond, DoubleSupplier seconds, double during)
      throws InterruptedException {
    for (double end = now() + during; now() < end; ) {
      sleep(cluster.random().nextExponential() / jobsASecond);
      send("night", seconds.getAsDouble());
    }
  }

  /** Fails if a job is never done. */
  void finish() throws InterruptedException {
    for (double end = now() + 3600; done.size() < sent.size(); sleep(1)) {
      if (now() > end) {
        throw new AssertionError(sent.size() - done.size() + " jobs are left");
      }
    }
  }

  void sleep(double seconds) throws InterruptedException {
    clock.sleep(Duration.ofNanos((long) (seconds * 1e9)));
  }

  double now() {
    return (clock.nanoTime() - startNanos) / 1e9;
  }

  void publish(JobRecord job) {
    finished.add(job.id());
    if (rows.check(job.id()).hasJob()) {
      rows.update(job.id(), check -> check.with((JobClaim) null));
      Open was = sent.get(job.id());
      done.add(new Done(was.batch, was.seconds, (was.sentAtNanos - startNanos) / 1e9, now()));
    }
  }

  /** The running workers that have it. */
  List<String> holdersOf(CheckId job) {
    return workers.keySet().stream()
        .filter(id -> cluster.node(id).isRunning())
        .filter(id -> workers.get(id).held().stream().anyMatch(it -> it.check().equals(job)))
        .toList();
  }
}
