package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.CheckRecord;
import io.cutcheck.cluster.catalog.JobClaim;
import io.cutcheck.cluster.catalog.JobOrigin;
import io.cutcheck.cluster.catalog.QueueTable.Queued;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.catalog.RunTransaction;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.JobExecutor.Activity;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Transport;
import io.cutcheck.cluster.scheduling.WorkClass;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes waiting jobs from other nodes' queues when this node has a core to spare. It prefers runs
 * of which the store says that this node reads them cheaply; any other it fetches. A claim guards
 * nothing, so a job that its owner starts in the same moment is at worst done twice.
 *
 * <p>Jobs that were never started go first. But faults can also leave a node with many that were,
 * and for which it has no cores. Those go on from their checkpoints on the thief.
 */
public final class JobStealer {
  /** Asks a node for the {@link Activity} of each of some jobs. */
  public static final String ACTIVITY_PATH = "/peer/jobs/activity";

  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(2);
  private static final Logger LOG = LoggerFactory.getLogger(JobStealer.class);
  private static final Duration SHORTEST_PAUSE = Duration.ofMillis(200);

  /** So the idle nodes of a cluster of any size make at most 100 reads a second between them. */
  private static final Duration PAUSE_A_NODE = Duration.ofMillis(10);

  /**
   * A first check that is next in line has its trace in its owner's memory, and a thief would have
   * to read the run again. In a busy night the thief gets an upload of its own before it could
   * have.
   */
  private static final Duration IDLE_BEFORE_READING_AGAIN = Duration.ofSeconds(4);

  /**
   * A thief that has been busy for so long comes out of a burst, and that check is late already.
   */
  private static final Duration A_BURST = Duration.ofMinutes(1);

  private static final Duration LOOK_AT_LONE_JOBS_EVERY = Duration.ofSeconds(4);

  private static final int SAMPLED_QUEUES = 16;

  /** Few, so that a slow thief holds up little, and thieves seldom want the same job. */
  private static final int JOBS_A_CORE = 8;

  private static final int CANDIDATES_A_CORE = 3 * JOBS_A_CORE;

  private record Candidate(RunEntry run, CheckEntry check) {
    JobClaim claim() {
      return check.record().claim();
    }

    boolean wasJustUploaded() {
      return origin() == JobOrigin.UPLOAD && claim().attempts() == 0 && !claim().moved();
    }

    JobOrigin origin() {
      return claim().origin();
    }
  }

  private record Move(CheckId job, RunTransaction change) {}

  private final Catalog catalog;
  private final Peers peers;
  private final BackgroundTasks tasks;
  private final BooleanSupplier idle;
  private final BiPredicate<WorkClass, Long> hasRoom;
  private final Function<RunEntry, List<String>> nodesFor;
  private final int cores;
  private boolean lookEverywhere = true;
  private long busyAtNanos;
  private long idleAtNanos;
  private boolean afterBurst;
  private long lookedAtLoneJobAtNanos;
  private CheckEntry loneJob;

  /**
   * @param idle whether this node has a core to spare, and is fit to use it
   * @param hasRoom as {@link io.cutcheck.cluster.scheduling.Scheduler#hasRoomFor}
   * @param nodesFor as {@link io.cutcheck.cluster.store.RunStore#nodesFor}
   */
  public JobStealer(
      Catalog catalog,
      Peers peers,
      BackgroundTasks tasks,
      BooleanSupplier idle,
      BiPredicate<WorkClass, Long> hasRoom,
      Function<RunEntry, List<String>> nodesFor,
      int cores) {
    this.catalog = catalog;
    this.peers = peers;
    this.tasks = tasks;
    this.idle = idle;
    this.hasRoom = hasRoom;
    this.nodesFor = nodesFor;
    this.cores = cores;
    this.busyAtNanos = tasks.clock().nanoTime();
    this.idleAtNanos = busyAtNanos;
    this.lookedAtLoneJobAtNanos = busyAtNanos;
  }

  public void start() {
    tasks.repeat("stealing jobs", SHORTEST_PAUSE, this::stealIfIdle);
  }

  private void stealIfIdle() throws Unavailable, InterruptedException {
    if (!peers.isWorker() || !idle.getAsBoolean()) {
      busyAtNanos = tasks.clock().nanoTime();
      afterBurst = tasks.clock().hasElapsed(A_BURST, idleAtNanos);
      return;
    }
    idleAtNanos = tasks.clock().nanoTime();
    // A node that has just joined, or has just found work, is likely to find more.
    List<Member> others = lookEverywhere ? peers.all() : peers.sample(SAMPLED_QUEUES);
    List<String> nodes = others.stream().map(Member::id).filter(id -> !peers.isSelf(id)).toList();
    Optional<String> victim = withLongQueue(nodes);
    lookEverywhere = victim.isPresent() && stealFrom(victim.get());
    if (!lookEverywhere) {
      lookAtLoneJob(nodes);
      tasks.clock().sleep(PAUSE_A_NODE.multipliedBy(peers.all().size()));
    }
  }

  /**
   * A node's only job may wait for memory behind other work. It is taken if two looks in a row find
   * it in line and unchanged, since at one it may be just about to start.
   */
  private void lookAtLoneJob(List<String> nodes) throws Unavailable {
    if (!tasks.clock().hasElapsed(LOOK_AT_LONE_JOBS_EVERY, lookedAtLoneJobAtNanos)) {
      return;
    }
    lookedAtLoneJobAtNanos = tasks.clock().nanoTime();
    CheckEntry before = loneJob;
    loneJob = null;
    Optional<String> victim =
        before == null ? withOneJob(nodes) : Optional.of(before.record().claim().owner());
    Member owner = victim.filter(peers::trusts).flatMap(peers::find).orElse(null);
    if (owner == null) {
      return;
    }
    List<CheckId> ids = catalog.queues().of(owner.id()).stream().limit(1).map(Queued::id).toList();
    for (Candidate job : movableAmong(ids, owner.id())) {
      if (hasRoomFor(job, false) && isInLine(owner, job)) {
        if (!job.check().equals(before)) {
          loneJob = job.check();
        } else if (claim(job, job.claim()).change().commit()) {
          LOG.info("took the one waiting job of {}: {}", owner.id(), ids);
          peers.tell(owner, JobCanceller.REVIEW_PATH);
        }
      }
    }
  }

  /** Version 1.0 does not say, and never starts a job whose suite it can't read. */
  private boolean isInLine(Member owner, Candidate job) {
    List<Activity> ifUntold = job.claim().waits() ? List.of(Activity.IN_LINE) : List.of();
    return activities(owner, List.of(job.check().id()), ifUntold).contains(Activity.IN_LINE);
  }

  private Optional<String> withOneJob(List<String> nodes) throws Unavailable {
    List<Integer> lengths = catalog.queues().lengths(nodes);
    return anyOf(nodes, at -> lengths.get(at) == 1);
  }

  /** One of those whose queue is at least half as long as the longest. */
  private Optional<String> withLongQueue(List<String> nodes) throws Unavailable {
    List<Integer> lengths = catalog.queues().lengths(nodes);
    int enough = Math.max(2, lengths.stream().max(Integer::compare).orElse(0) / 2);
    return anyOf(nodes, at -> lengths.get(at) >= enough);
  }

  private Optional<String> anyOf(List<String> nodes, IntPredicate atPlace) {
    int[] candidates = IntStream.range(0, nodes.size()).filter(atPlace).toArray();
    return candidates.length == 0
        ? Optional.empty()
        : Optional.of(nodes.get(candidates[tasks.random().nextInt(candidates.length)]));
  }

  /** Whether it had jobs to spare. Another thief may have got them. */
  private boolean stealFrom(String victim) throws Unavailable {
    var queue = new ArrayList<>(catalog.queues().of(victim));
    Collections.shuffle(queue, tasks.random());
    queue.sort(Comparator.comparing(Queued::origin));
    List<Candidate> candidates =
        movableAmong(
            queue.stream().limit(CANDIDATES_A_CORE * cores).map(Queued::id).toList(), victim);
    candidates = candidates.stream().filter(job -> hasRoomFor(job, false)).toList();
    if (queue.size() <= 2
        && !afterBurst
        && !tasks.clock().hasElapsed(IDLE_BEFORE_READING_AGAIN, busyAtNanos)) {
      candidates = candidates.stream().filter(job -> !job.wasJustUploaded()).toList();
    }
    List<Move> moves = claimUnstarted(candidates, queue.size() / 2);
    if (moves.isEmpty()) {
      moves = claimStalled(candidates, victim);
    }
    if (!moves.isEmpty()
        && RunTransaction.commitTogether(moves.stream().map(Move::change).toList())) {
      List<CheckId> ids = moves.stream().map(Move::job).toList();
      LOG.info("took {} waiting jobs from {}: {}", ids.size(), victim, ids);
      peers.find(victim).ifPresent(node -> peers.tell(node, JobCanceller.REVIEW_PATH));
    }
    return !moves.isEmpty();
  }

  private List<Move> claimUnstarted(List<Candidate> candidates, int fairShare) {
    List<Candidate> waiting = candidates.stream().filter(job -> job.claim().waits()).toList();
    // Somebody waits for an urgent job, so none may queue up again behind another.
    boolean urgent = waiting.stream().anyMatch(job -> job.origin() != JobOrigin.BACKGROUND);
    return waiting.stream()
        .limit(Math.min(fairShare, urgent ? cores : JOBS_A_CORE * cores))
        .map(job -> claim(job, job.claim()))
        .toList();
  }

  /** Only the owner knows which started jobs have no core. One is taken, since it may lose work. */
  private List<Move> claimStalled(List<Candidate> candidates, String victim) {
    Optional<Member> owner = peers.find(victim).filter(node -> peers.trusts(node.id()));
    if (candidates.isEmpty() || owner.isEmpty()) {
      return List.of();
    }
    List<CheckId> ids = candidates.stream().map(job -> job.check().id()).toList();
    List<Activity> activities = activities(owner.get(), ids, List.of());
    int inLine = activities.indexOf(Activity.IN_LINE);
    int paused = activities.indexOf(Activity.PAUSED);
    if (inLine >= 0) {
      return List.of(claim(candidates.get(inLine), candidates.get(inLine).claim()));
    }
    return paused < 0 || !hasRoomFor(candidates.get(paused), true)
        ? List.of()
        : List.of(
            claim(candidates.get(paused), RetryPolicy.excused(candidates.get(paused).claim())));
  }

  /** A job that had to wait here too, or that put out another, would only be stolen again. */
  private boolean hasRoomFor(Candidate job, boolean knownToBeLong) {
    long memory = TraceLoader.memoryToCheck(job.run().record());
    boolean mayBeLong = knownToBeLong || job.claim().lostSeconds() > 0;
    return hasRoom.test(QueuedJob.classFor(job.origin()), memory)
        && (!mayBeLong || hasRoom.test(WorkClass.LONG, memory));
  }

  /** None if the owner does not answer. */
  private List<Activity> activities(Member owner, List<CheckId> ids, List<Activity> ifUntold) {
    try {
      return List.of(peers.post(owner, ACTIVITY_PATH, ids, Activity[].class, ASK_TIMEOUT));
    } catch (IOException e) {
      LOG.debug("{} does not say what its jobs are doing: {}", owner.id(), e.getMessage());
      return Transport.ErrorReply.isUnknownCall(e) ? ifUntold : List.of();
    }
  }

  /** The most urgent first, and then those that are cheap to read here. */
  private List<Candidate> movableAmong(List<CheckId> ids, String owner) throws Unavailable {
    List<RunEntry> runs = catalog.runs().readAll(ids.stream().map(CheckId::run).toList());
    List<Optional<CheckEntry>> checks = catalog.checks().readAll(ids);
    var movable = new ArrayList<Candidate>();
    for (int i = 0; i < ids.size(); i++) {
      if (runs.get(i).exists()
          && checks.get(i).orElse(null) instanceof CheckEntry check
          && isMovable(check.record(), owner)) {
        movable.add(new Candidate(runs.get(i), check));
      }
    }
    movable.sort(
        Comparator.comparing(Candidate::origin)
            .thenComparing(job -> !nodesFor.apply(job.run()).contains(peers.self().id())));
    return movable;
  }

  private Move claim(Candidate job, JobClaim claim) {
    CheckRecord moved = job.check().record().with(claim.movedTo(peers.self().id()));
    return new Move(job.check().id(), catalog.change(job.run()).update(job.check(), moved));
  }

  /**
   * A job that is set aside waits on purpose, and one that has failed was sent to its owner so that
   * it is tried on another node.
   */
  private static boolean isMovable(CheckRecord check, String owner) {
    return !check.finished()
        && check.claim().owner().equals(owner)
        && check.claim().failure() == null
        && !RetryPolicy.isSetAside(check.claim());
  }
}
