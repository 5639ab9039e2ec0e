package io.cutcheck.cluster.http;

import io.cutcheck.cluster.checking.JobServices;
import io.cutcheck.cluster.coordination.Coordination;
import io.cutcheck.cluster.keeper.LogStatus;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.scheduling.StageTimes;
import io.cutcheck.cluster.store.StoreStatus;
import java.util.List;

/**
 * What a node says of itself.
 *
 * @param warm whether it has warmed up, and takes its full share of uploads
 * @param leader whether its ZooKeeper server leads the ensemble
 * @param catalogLeader whether it writes the catalog's blocks
 * @param position the last of those that it has heard of
 * @param archiveLacking whether it knows that the catalog's archive lacks a copy
 * @param jobs its checks, waiting or running
 * @param lacking how many of its runs may have too few copies; {@code lackingRuns} names some
 * @param counting whether it may find more of those, since nodes have just come or gone
 * @param damaged how many bad copies it has found on its disk since it started
 * @param setAside how many runs it has files of that the catalog does not name
 * @param zookeeperAddress of its ZooKeeper server, or empty if it has none
 * @param stages where its last uploads have spent their time
 */
public record NodeStatus(
    boolean ready,
    boolean warm,
    boolean leader,
    boolean catalogLeader,
    long position,
    boolean archiveLacking,
    int cores,
    double cpuSeconds,
    int jobs,
    int running,
    int waiting,
    List<String> searches,
    int runs,
    long files,
    long bytes,
    long freeBytes,
    int lacking,
    List<String> lackingRuns,
    boolean counting,
    long damaged,
    int setAside,
    String zookeeperAddress,
    List<StageTimes.Recent> stages) {
  static final int MOST_NAMED = 100;

  public static NodeStatus of(
      boolean ready,
      Coordination coordination,
      LogStatus log,
      StoreStatus stored,
      JobServices jobs) {
    Scheduler.Load load = jobs.scheduler().load();
    List<String> lacking = stored.underReplicated();
    return new NodeStatus(
        ready,
        jobs.warmUp().isDone(),
        coordination.leadsEnsemble(),
        log.leading(),
        log.position(),
        log.underReplicated() || log.catchingUp(),
        jobs.scheduler().cores(),
        ProcessHandle.current().info().totalCpuDuration().map(t -> t.toMillis() / 1e3).orElse(0.0),
        jobs.dispatcher().jobs(),
        load.running(),
        load.waiting(),
        jobs.executor().longJobs(),
        stored.runs(),
        stored.files(),
        stored.bytes(),
        stored.freeBytes(),
        lacking.size(),
        lacking.stream().limit(MOST_NAMED).toList(),
        stored.counting(),
        stored.damaged(),
        stored.setAside(),
        coordination.serverAddress().map(Object::toString).orElse(""),
        jobs.stages().recent());
  }
}
