package io.cutcheck.previous.http;

import io.cutcheck.previous.coordination.Coordination;
import io.cutcheck.previous.scheduling.Scheduler;
import io.cutcheck.previous.scheduling.StageTimes;
import io.cutcheck.previous.services.NodeServices;
import io.cutcheck.previous.store.RunStore;
import io.cutcheck.previous.store.StoreStatus;
import java.util.List;

/**
 * What a node says of itself.
 *
 * @param warm whether it has warmed up, and takes its full share of uploads
 * @param leader whether its ZooKeeper server leads the ensemble
 * @param jobs its checks, waiting or running
 * @param lacking how many of its runs may have too few copies; {@code lackingRuns} names some
 * @param damaged how many bad copies it has found on its disk since it started
 * @param setAside how many acknowledged runs it has that the catalog has lost track of
 * @param zookeeperAddress of its ZooKeeper server, or empty if it has none; null from version 1.0
 * @param stages where its last uploads have spent their time; null from version 1.0
 */
public record NodeStatus(
    boolean ready,
    boolean warm,
    boolean leader,
    int cores,
    double cpuSeconds,
    int jobs,
    int running,
    int waiting,
    List<String> searches,
    int runs,
    long bytes,
    long freeBytes,
    int lacking,
    List<String> lackingRuns,
    long damaged,
    int setAside,
    String zookeeperAddress,
    List<StageTimes.Recent> stages) {
  static final int MOST_NAMED = 100;

  public static NodeStatus of(
      boolean ready, Coordination coordination, RunStore store, NodeServices jobs) {
    Scheduler.Load load = jobs.scheduler().load();
    StoreStatus stored = store.status();
    List<String> lacking = stored.underReplicated();
    return new NodeStatus(
        ready,
        jobs.warmUp().isDone(),
        coordination.leadsEnsemble(),
        jobs.scheduler().cores(),
        ProcessHandle.current().info().totalCpuDuration().map(t -> t.toMillis() / 1e3).orElse(0.0),
        jobs.dispatcher().jobs(),
        load.running(),
        load.waiting(),
        jobs.executor().longJobs(),
        stored.runs(),
        stored.bytes(),
        stored.freeBytes(),
        lacking.size(),
        lacking.stream().limit(MOST_NAMED).toList(),
        stored.damaged(),
        stored.setAside(),
        coordination.serverAddress().map(Object::toString).orElse(""),
        jobs.stages().recent());
  }
}
