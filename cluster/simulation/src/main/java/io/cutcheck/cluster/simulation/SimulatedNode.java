package io.cutcheck.cluster.simulation;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Membership;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadFactory;

/** One process of a simulated node, from its start until it is killed. A restart is a new one. */
public final class SimulatedNode {
  public static final Duration SESSION_TIMEOUT = Duration.ofSeconds(6);

  private final String id;
  private final VirtualTimeScheduler scheduler;
  private final ThreadFactory threads;
  private final OrderedThreads taskThreads;
  private final BackgroundTasks tasks;
  private final SimulatedSession session;
  private final Peers peers;
  private final Catalog catalog;
  private final List<Runnable> heldSteps = new ArrayList<>();
  private final List<PeerEndpoint> endpoints = new ArrayList<>();
  private boolean paused;
  private boolean killed;

  SimulatedNode(Member member, SimulatedCluster cluster) {
    id = member.id();
    scheduler = cluster.scheduler();
    threads =
        VirtualTimeScheduler.threadsRunBy(step -> scheduler.execute(() -> run(step)))
            .uncaughtExceptionHandler(cluster::reportBug)
            .factory();
    taskThreads = new OrderedThreads(threads);
    tasks = new BackgroundTasks(scheduler, taskThreads, cluster.random());
    session = new SimulatedSession(member, this, cluster);
    peers = new Peers(session, cluster.network().transportOf(this), tasks);
    catalog = new SimulatedCatalog(this, cluster);
    endpoints.add(PeerEndpoint.post("/peer/knock", _ -> null));
    session.renew();
  }

  public String id() {
    return id;
  }

  public BackgroundTasks tasks() {
    return tasks;
  }

  /** Makes threads of this process, which stop while it is paused. */
  public ThreadFactory threads() {
    return threads;
  }

  public Peers peers() {
    return peers;
  }

  /** Its link to {@link SimulatedCluster#keepers}. */
  public Catalog catalog() {
    return catalog;
  }

  public Membership membership() {
    return session;
  }

  /** Answers these calls from now on. */
  public void serve(List<PeerEndpoint> more) {
    endpoints.addAll(more);
  }

  /** Runs the work in this process and waits for it. It fails if the node is killed meanwhile. */
  public <T> T call(Callable<T> work) throws IOException, InterruptedException {
    try {
      return tasks.submit(work).get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      if (killed) {
        throw new Unavailable(id + " was killed", e);
      }
      throw new IllegalStateException("work on " + id + " failed", e.getCause());
    }
  }

  /** Stops all its threads, as SIGSTOP does. Its session ends if that lasts. */
  public void pause() {
    paused = !killed;
    session.lapse();
  }

  public void resume() {
    paused = false;
    heldSteps.forEach(step -> scheduler.execute(() -> run(step)));
    heldSteps.clear();
    session.renew();
  }

  /** From now on nothing that it does reaches the catalog or a peer. Returns when it has ended. */
  public void kill() throws InterruptedException {
    killed = true;
    session.lapse();
    taskThreads.interruptAll();
    tasks.close();
    resume();
    scheduler.sleep(Duration.ofNanos(1));
  }

  /** Ends the process and, at once, its session, as a node does that is stopped in good order. */
  public void leave() throws InterruptedException {
    kill();
    session.expire();
  }

  public boolean isKilled() {
    return killed;
  }

  public boolean isRunning() {
    return !killed && !paused;
  }

  List<PeerEndpoint> endpoints() {
    return endpoints;
  }

  /** Runs a step of this process now, or when it is resumed. */
  void run(Runnable step) {
    if (paused) {
      heldSteps.add(step);
    } else {
      step.run();
    }
  }
}
