package io.cutcheck.cluster.simulation;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.peer.Member;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** One seeded history of a cluster. A scenario starts nodes, gives them work and injects faults. */
public final class SimulatedCluster {
  /** A history that lasts longer has a wait that never ends. */
  private static final Duration LONGEST_HISTORY = Duration.ofDays(2);

  /** The test itself. It runs in virtual time, and no fault befalls it. */
  public interface Scenario {
    void play(SimulatedCluster cluster) throws Exception;
  }

  private final Random random;
  private final VirtualTimeScheduler scheduler;
  private final SimulatedZooKeeper zooKeeper;
  private final SimulatedKeepers keepers = new SimulatedKeepers();
  private final SimulatedLeadership leadership;
  private final SimulatedNetwork network = new SimulatedNetwork(this);
  private final SortedMap<String, SimulatedNode> nodes = new TreeMap<>();
  private final OrderedThreads clientThreads;
  private final BackgroundTasks clients;
  private final AtomicReference<Throwable> firstBug;

  private SimulatedCluster(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    scheduler = new VirtualTimeScheduler(random);
    zooKeeper = new SimulatedZooKeeper();
    leadership = new SimulatedLeadership(scheduler);
    firstBug = new AtomicReference<>();
    clientThreads =
        new OrderedThreads(
            VirtualTimeScheduler.threadsRunBy(scheduler::execute)
                .uncaughtExceptionHandler(this::reportBug)
                .factory());
    clients = new BackgroundTasks(scheduler, clientThreads, random);
  }

  private SimulatedCluster(SimulatedCluster sameHistory) {
    random = sameHistory.random;
    scheduler = sameHistory.scheduler;
    zooKeeper = new SimulatedZooKeeper();
    leadership = new SimulatedLeadership(scheduler);
    firstBug = sameHistory.firstBug;
    clientThreads = sameHistory.clientThreads;
    clients = sameHistory.clients;
  }

  /**
   * Plays so many histories, one after the other: side by side they would wait for each other in
   * libraries' locks, and no longer repeat. Any other test can hold such a lock too, while virtual
   * time runs on, so a test class that plays histories must be {@code @Isolated}. {@code -Dseed}
   * sets the first seed, and {@code -Dhistories} their number. CI shares the seeds of a class that
   * is tagged "sliced" among {@code -Dslices} JVMs.
   */
  public static void playMany(int histories, Scenario scenario) {
    long first = Long.getLong("seed", 0);
    LongStream.range(first, first + Integer.getInteger("histories", histories))
        .filter(
            seed ->
                Math.floorMod(seed, Integer.getInteger("slices", 1))
                    == Integer.getInteger("slice", 0))
        .forEach(seed -> play(seed, scenario));
  }

  /** Fails, naming the seed, if the scenario throws or a background task has a bug. */
  public static void play(long seed, Scenario scenario) {
    var cluster = new SimulatedCluster(seed);
    try {
      cluster.play(scenario);
    } catch (ExecutionException e) {
      cluster.reportBug(null, e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      cluster.reportBug(null, e);
    }
    if (cluster.firstBug.get() instanceof Throwable bug) {
      throw new AssertionError(
          "repeat this history with -Dseed=" + seed + " -Dhistories=1: " + bug, bug);
    }
  }

  private void play(Scenario scenario) throws ExecutionException, InterruptedException {
    Future<?> story =
        clients.submit(
            () -> {
              try {
                scenario.play(this);
                return null;
              } finally {
                for (SimulatedNode node : nodes()) {
                  node.kill();
                }
              }
            });
    scheduler.runUntil(() -> story.isDone() || scheduler.hasElapsed(LONGEST_HISTORY, 0));
    if (!story.isDone()) {
      reportBug(null, new AssertionError("the scenario did not end in " + LONGEST_HISTORY));
    }
    clientThreads.interruptAll();
    clients.close();
    var ended = new AtomicBoolean();
    scheduler.after(Duration.ofSeconds(1), () -> ended.set(true));
    scheduler.runUntil(ended::get);
    if (story.isDone()) {
      story.get();
    }
  }

  /**
   * A second cluster in the same history, with a ZooKeeper, a catalog and a network of its own. The
   * scenario kills its nodes.
   */
  public SimulatedCluster another() {
    return new SimulatedCluster(this);
  }

  /** Starts a process, after killing any earlier one of that node. It has a session at once. */
  public SimulatedNode start(String id, String zone) throws InterruptedException {
    return start(id, zone, id);
  }

  /** The same, on a machine that other nodes may share: HOST, or KERNEL/HOST. */
  public SimulatedNode start(String id, String zone, String machine) throws InterruptedException {
    int slash = machine.indexOf('/');
    String kernel = machine.substring(0, Math.max(0, slash));
    String host = machine.substring(slash + 1);
    return start(
        new Member(
            id, 0, URI.create("http://" + host), zone, false, kernel, slash < 0 ? "" : host));
  }

  /** The same, for a node that announces itself so. */
  public SimulatedNode start(Member member) throws InterruptedException {
    String id = member.id();
    if (nodes.containsKey(id)) {
      nodes.get(id).kill();
    }
    nodes.put(id, new SimulatedNode(member, this));
    return nodes.get(id);
  }

  /** The node's latest process, which may have been killed. */
  public SimulatedNode node(String id) {
    return nodes.get(id);
  }

  public List<SimulatedNode> nodes() {
    return List.copyOf(nodes.values());
  }

  /** For the scenario's own concurrent work, such as its clients. */
  public BackgroundTasks clients() {
    return clients;
  }

  public Clock clock() {
    return scheduler;
  }

  public RandomGenerator random() {
    return random;
  }

  public SimulatedNetwork network() {
    return network;
  }

  public SimulatedZooKeeper zooKeeper() {
    return zooKeeper;
  }

  public SimulatedLeadership leadership() {
    return leadership;
  }

  public SimulatedKeepers keepers() {
    return keepers;
  }

  VirtualTimeScheduler scheduler() {
    return scheduler;
  }

  void reportBug(Thread thread, Throwable failure) {
    firstBug.compareAndSet(
        null,
        thread == null
            ? failure
            : new AssertionError(thread.getName() + " failed: " + failure, failure));
  }
}
