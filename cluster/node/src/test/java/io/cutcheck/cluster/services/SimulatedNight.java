package io.cutcheck.cluster.services;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.jobs.HeldJob;
import io.cutcheck.cluster.services.SimulatedProcessor.Times;
import io.cutcheck.cluster.services.SimulatedWorker.Machine;
import io.cutcheck.cluster.simulation.RowFixtures;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.cutcheck.cluster.upload.UploadReceipt;
import io.cutcheck.query.Report;
import io.cutcheck.query.Status;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Whole nodes in the simulated cluster, and a client that uploads runs and waits for their reports.
 * The times are about those of a payments run on a real one-core machine.
 */
final class SimulatedNight implements AutoCloseable {
  static final String SUITE = "nightly";
  static final Times PAYMENTS = new Times(Duration.ofMillis(2500), Duration.ofMillis(600));
  static final int PAYMENTS_QUESTIONS = 10;

  /** What it takes of a core to send a whole run, and as much to receive it. */
  private static final Duration COPYING = Duration.ofMillis(500);

  /** The default of --repair-rate, in runs of 70 MiB a second. */
  private static final double REPAIR_RATE = 12 / 70.0;

  private static final double LEAST_SLOWNESS = 0.8;
  static final double MOST_SLOWNESS = 1.6;
  private static final Duration CLIENT_LOOKS_EVERY = Duration.ofMillis(100);
  private static final Duration CLIENT_LEAVES_AFTER = Duration.ofSeconds(3);
  private static final Duration PROCESS_START = Duration.ofSeconds(6);

  private interface Call<T> {
    T on(SimulatedWorker worker) throws IOException, InterruptedException;
  }

  private record Upload(long dueNanos, Future<Duration> waited) {}

  private final SimulatedCluster cluster;
  private final Clock clock;
  private final Times times;
  private final Machine machine;
  private final FileSystem disks = Jimfs.newFileSystem(Configuration.unix());
  private final SortedMap<String, SimulatedWorker> workers = new TreeMap<>();
  private final Map<String, Double> slowness = new TreeMap<>();
  private final List<Upload> uploads = new ArrayList<>();
  private final byte[] tar;
  private int turn;

  /** Starts warm nodes, named n0, n1 and so on. */
  SimulatedNight(SimulatedCluster cluster, int nodes, Times times, int questions)
      throws IOException, InterruptedException, RejectedRun {
    this(cluster, nodes, Machine.USUAL, times, questions);
  }

  SimulatedNight(SimulatedCluster cluster, int nodes, Machine machine, Times times, int questions)
      throws IOException, InterruptedException, RejectedRun {
    this(cluster, nodes, machine, times, questions, Map.of());
  }

  /** The seed chooses how slow the other nodes are. */
  SimulatedNight(
      SimulatedCluster cluster,
      int nodes,
      Machine machine,
      Times times,
      int questions,
      Map<String, Double> slowNodes)
      throws IOException, InterruptedException, RejectedRun {
    slowness.putAll(slowNodes);
    this.cluster = cluster;
    this.machine = machine;
    this.clock = cluster.clock();
    this.times = times;
    this.tar = sampleRun();
    cluster.keepers().recordMembersOf(cluster.zooKeeper());
    cluster.network().chargeTransfers(this::copy);
    for (int i = 0; i < nodes; i++) {
      start("n" + i).processor().warm();
    }
    rows().addSuite(SUITE, suiteOf(questions), questions);
  }

  /** Its file is padded to be much larger than a report, as a real one is. */
  private static byte[] sampleRun() throws IOException, RejectedRun {
    String log = "{\"set\":{\"x\":1,\"padding\":\"%s\"}}\n".formatted("-".repeat(50_000));
    var tar = new ByteArrayOutputStream();
    Traces.writeTar(
        RunSource.ofLogs(
            "sample", Map.of("p.jsonl", log, "manifest.json", "{\"processes\":{\"p\":1}}")),
        tar);
    return tar.toByteArray();
  }

  private static String suiteOf(int questions) {
    return IntStream.rangeClosed(1, questions)
        .mapToObj(i -> "[q%d]\nquery = 'possibly sum(p.x for p in procs) > %d'\n".formatted(i, i))
        .collect(Collectors.joining());
  }

  private void copy(SimulatedNode from, SimulatedNode to, int bytes) throws InterruptedException {
    Duration time = COPYING.multipliedBy(bytes).dividedBy(tar.length);
    Duration sending = worker(from.id()).processor().copy(time);
    Duration receiving = worker(to.id()).processor().copy(time);
    clock.sleep(sending.compareTo(receiving) > 0 ? sending : receiving);
  }

  /** Starts a cold process, on the node's old disk if it has one. */
  SimulatedWorker start(String id) throws IOException, InterruptedException {
    return start(id, machine);
  }

  SimulatedWorker start(String id, Machine other) throws IOException, InterruptedException {
    SimulatedWorker worker = startUnready(id, other);
    worker.catchUp();
    return worker;
  }

  /** The same for a process that becomes a member, and gets no further. */
  SimulatedWorker startUnready(String id) throws IOException, InterruptedException {
    return startUnready(id, machine);
  }

  private SimulatedWorker startUnready(String id, Machine other)
      throws IOException, InterruptedException {
    SimulatedNode node = cluster.start(id, "");
    slowness.putIfAbsent(id, cluster.random().nextDouble(LEAST_SLOWNESS, MOST_SLOWNESS));
    var worker =
        new SimulatedWorker(
            node,
            cluster.leadership().routeOf(node),
            new SimulatedProcessor(node, times, slowness.get(id)),
            other,
            disks.getPath("/" + id),
            (long) (REPAIR_RATE * tar.length));
    workers.put(id, worker);
    worker.jobs().standBy();
    return worker;
  }

  /** One step of the documented rolling restart. */
  void restart(String id) throws IOException, InterruptedException {
    worker(id).stop();
    clock.sleep(PROCESS_START);
    SimulatedWorker fresh = start(id);
    while (!fresh.jobs().warmUp().isDone()) {
      clock.sleep(CLIENT_LOOKS_EVERY);
    }
  }

  /** Stores so many runs that are not checked, one after the other on each node. */
  void store(int runs) throws InterruptedException, ExecutionException {
    int atOnce = workers.size();
    for (int first = 0; first < runs; first += atOnce) {
      var stored = new ArrayList<Future<Void>>();
      for (int i = first; i < Math.min(runs, first + atOnce); i++) {
        String run = "stored-" + i;
        stored.add(cluster.clients().submit(() -> send(w -> w.upload(run, null, tar, COPYING))));
      }
      for (Future<Void> done : stored) {
        done.get();
      }
    }
  }

  /** Sends one node a run that is not checked, in the background. It may be refused. */
  Future<Void> storeOn(String id, String run) {
    return worker(id).node().tasks().submit(() -> worker(id).upload(run, null, tar, COPYING));
  }

  /** The same at once, with that node's answer. */
  UploadReceipt answerOf(String id, String run) throws IOException, InterruptedException {
    return answerOf(id, run, () -> false);
  }

  UploadReceipt answerOf(String id, String run, BooleanSupplier clientHasGone)
      throws IOException, InterruptedException {
    return worker(id).node().call(() -> worker(id).answer(run, null, tar, COPYING, clientHasGone));
  }

  /** The jobs that this node means to finish. */
  List<CheckId> jobsOf(String id) {
    return worker(id).jobs().dispatcher().held().stream().map(HeldJob::check).toList();
  }

  /** Waits until one of the running nodes computes the job, and returns it. */
  String awaitHolder(CheckId job) throws InterruptedException {
    while (true) {
      for (SimulatedWorker worker : workers.values()) {
        if (worker.node().isRunning() && worker.jobs().executor().progress(job).isPresent()) {
          return worker.node().id();
        }
      }
      clock.sleep(CLIENT_LOOKS_EVERY);
    }
  }

  /** Queues the check of a stored run. */
  CheckId assign(String run, JobClaim claim) {
    return rows().assign(run, SUITE, claim);
  }

  /** Whether all these checks end within the time. */
  boolean endWithin(Duration limit, List<CheckId> ids) throws InterruptedException {
    for (long start = clock.nanoTime(); !clock.hasElapsed(limit, start); ) {
      clock.sleep(Duration.ofSeconds(1));
      if (ids.stream().noneMatch(id -> rows().check(id).hasJob())) {
        return true;
      }
    }
    return false;
  }

  /** Uploads a run at every such interval, in the background, until the result is cancelled. */
  Future<Void> uploadEvery(Duration interval) {
    return cluster
        .clients()
        .submit(
            () -> {
              while (true) {
                upload();
                clock.sleep(interval);
              }
            });
  }

  /** Uploads a run in the background, and waits for its report there. */
  void upload() {
    String run = "run-" + uploads.size();
    long due = clock.nanoTime();
    uploads.add(new Upload(due, cluster.clients().submit(() -> decide(run, due))));
  }

  private Duration decide(String run, long dueNanos) throws InterruptedException {
    send(worker -> worker.upload(run, SUITE, tar, COPYING));
    Report report = send(worker -> worker.awaitReport(run, SUITE));
    assertThat(report.verdicts()).allMatch(verdict -> verdict.status() == Status.NEVER_HELD);
    return clock.since(dueNanos);
  }

  /** Waits for the runs that were due in this period, and returns the longest of their waits. */
  Duration longestWait(long fromNanos, long toNanos)
      throws InterruptedException, ExecutionException {
    var waits = new ArrayList<Duration>();
    for (Upload upload : List.copyOf(uploads)) {
      if (fromNanos <= upload.dueNanos() && upload.dueNanos() <= toNanos) {
        waits.add(upload.waited().get());
      }
    }
    return waits.stream().max(Duration::compareTo).orElseThrow();
  }

  /** As the real client does: the ready nodes in turn, until one answers. */
  private <T> T send(Call<T> call) throws InterruptedException {
    while (true) {
      SimulatedWorker worker = List.copyOf(workers.values()).get(turn++ % workers.size());
      if (worker.isReady()) {
        Future<T> answer = worker.node().tasks().submit(() -> call.on(worker));
        for (long heardAt = clock.nanoTime();
            !answer.isDone() && !clock.hasElapsed(CLIENT_LEAVES_AFTER, heardAt);
            clock.sleep(CLIENT_LOOKS_EVERY)) {
          heardAt = worker.node().isRunning() ? clock.nanoTime() : heardAt;
        }
        if (answer.state() == Future.State.SUCCESS) {
          return answer.resultNow();
        }
        if (answer.state() == Future.State.FAILED && !worker.node().isKilled()) {
          assertThat(answer.exceptionNow()).isInstanceOf(IOException.class);
        }
      }
      clock.sleep(CLIENT_LOOKS_EVERY);
    }
  }

  SimulatedWorker worker(String id) {
    return workers.get(id);
  }

  /** The catalog itself. */
  RowFixtures rows() {
    return new RowFixtures(cluster.keepers().catalog());
  }

  @Override
  public void close() throws IOException {
    try {
      for (SimulatedNode node : cluster.nodes()) {
        node.kill();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    disks.close();
  }
}
