package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.check.ChangeClaims;
import io.cutcheck.cluster.catalog.check.ChangeClaims.Change;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckTable;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.JobExecutor.Activity;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.scheduling.WorkClass;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongPredicate;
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

  /** A cluster in which no job has been seen for so long is watched, and not polled. */
  private static final Duration QUIET_AFTER = Duration.ofSeconds(10);

  private static final Duration PAUSE_WHILE_QUIET = Duration.ofSeconds(30);

  private static final int SAMPLED_QUEUES = 16;
  private static final int MOST_QUEUES = 128;

  /** Few, so that a slow thief holds up little, and thieves seldom want the same job. */
  private static final int JOBS_A_CORE = 8;

  private static final int CANDIDATES_A_CORE = 3 * JOBS_A_CORE;

  private final Catalog catalog;
  private final Peers peers;
  private final BackgroundTasks tasks;
  private final BiPredicate<WorkClass, Long> hasRoom;
  private final Function<FileRow, List<String>> nodesFor;
  private final int cores;
  private boolean lookEverywhere = true;
  private long busyAtNanos;
  private long idleAtNanos;
  private long sawAJobAtNanos;
  private boolean afterBurst;
  private long lookedAtLoneJobAtNanos;
  private JobRecord loneJob;

  /**
   * @param hasRoom as {@link io.cutcheck.cluster.scheduling.Scheduler#hasRoomFor}
   * @param nodesFor as {@link io.cutcheck.cluster.store.RunStore#nodesFor}
   */
  public JobStealer(
      Catalog catalog,
      Peers peers,
      BackgroundTasks tasks,
      BiPredicate<WorkClass, Long> hasRoom,
      Function<FileRow, List<String>> nodesFor,
      int cores) {
    this.catalog = catalog;
    this.peers = peers;
    this.tasks = tasks;
    this.hasRoom = hasRoom;
    this.nodesFor = nodesFor;
    this.cores = cores;
    this.busyAtNanos = tasks.clock().nanoTime();
    this.idleAtNanos = busyAtNanos;
    this.sawAJobAtNanos = busyAtNanos;
    this.lookedAtLoneJobAtNanos = busyAtNanos;
  }

  /**
   * @param idle whether this node has a core to spare, and is fit to use it
   */
  public void start(BooleanSupplier idle) {
    tasks.repeat("stealing jobs", SHORTEST_PAUSE, () -> stealIfIdle(idle));
  }

  private void stealIfIdle(BooleanSupplier idle) throws Unavailable, InterruptedException {
    if (!peers.isWorker() || !idle.getAsBoolean()) {
      busyAtNanos = tasks.clock().nanoTime();
      sawAJobAtNanos = busyAtNanos;
      afterBurst = tasks.clock().hasElapsed(A_BURST, idleAtNanos);
      return;
    }
    idleAtNanos = tasks.clock().nanoTime();
    // A node that has just joined, or has just found work, is likely to find more.
    List<Member> others =
        lookEverywhere && !peers.isLarge()
            ? peers.all()
            : peers.sample(lookEverywhere ? MOST_QUEUES : SAMPLED_QUEUES);
    List<String> nodes = others.stream().map(Member::id).filter(id -> !peers.isSelf(id)).toList();
    boolean quiet = tasks.clock().hasElapsed(QUIET_AFTER, sawAJobAtNanos);
    List<Long> lengths = quiet ? awaitAJob(nodes) : lengths(nodes);
    if (quiet && !idle.getAsBoolean()) {
      return;
    }
    lookEverywhere = stealFromLongQueue(nodes, lengths);
    if (!lookEverywhere) {
      lookAtLoneJob(nodes, lengths);
      tasks.clock().sleep(peers.pace(PAUSE_A_NODE.multipliedBy(peers.all().size())));
    }
  }

  /** In a large cluster some queue always changes, and nearly never one of these. */
  private List<Long> awaitAJob(List<String> nodes) throws Unavailable, InterruptedException {
    if (peers.isLarge()) {
      tasks.clock().sleep(peers.pace(SHORTEST_PAUSE));
      return lengths(nodes);
    }
    var changed = new Semaphore(0);
    try (var _ = catalog.watch(CheckTable.JOBS.key(), changed::release)) {
      List<String> all = peers.all().stream().map(Member::id).toList();
      if (lengths(all).stream().anyMatch(length -> length > 0)
          || tasks.clock().<Boolean>await(PAUSE_WHILE_QUIET, changed::tryAcquire)) {
        sawAJobAtNanos = tasks.clock().nanoTime();
      }
    }
    idleAtNanos = tasks.clock().nanoTime();
    return lengths(nodes);
  }

  /**
   * A node's only job may wait for memory behind other work. It is taken if two looks in a row find
   * it in line and unchanged, since at one it may be just about to start.
   */
  private void lookAtLoneJob(List<String> nodes, List<Long> lengths) throws Unavailable {
    Duration pause =
        loneJob == null ? peers.slowPace(LOOK_AT_LONE_JOBS_EVERY) : LOOK_AT_LONE_JOBS_EVERY;
    if (!tasks.clock().hasElapsed(pause, lookedAtLoneJobAtNanos)) {
      return;
    }
    lookedAtLoneJobAtNanos = tasks.clock().nanoTime();
    JobRecord before = loneJob;
    loneJob = null;
    Optional<String> victim =
        before == null
            ? anyOf(lengths, length -> length == 1).map(nodes::get)
            : Optional.of(before.claim().owner());
    Member owner = victim.filter(peers::trusts).flatMap(peers::find).orElse(null);
    if (owner == null) {
      return;
    }
    for (JobRecord job : movable(owner.id(), 1)) {
      if (hasRoomFor(job, false) && activities(owner, List.of(job)).contains(Activity.IN_LINE)) {
        if (before == null || !job.check().equals(before.check())) {
          loneJob = job;
        } else {
          take(List.of(claim(job, job.claim())), owner.id());
        }
      }
    }
  }

  /** Robs one of those whose queue is at least half as long as the longest. */
  private boolean stealFromLongQueue(List<String> nodes, List<Long> lengths) throws Unavailable {
    long longest = lengths.stream().max(Long::compare).orElse(0L);
    if (longest > 0) {
      sawAJobAtNanos = tasks.clock().nanoTime();
    }
    long enough = Math.max(2, longest / 2);
    Optional<Integer> victim = anyOf(lengths, length -> length >= enough);
    return victim.isPresent() && stealFrom(nodes.get(victim.get()), lengths.get(victim.get()));
  }

  private List<Long> lengths(List<String> nodes) throws Unavailable {
    return nodes.isEmpty() ? List.of() : catalog.readRecent(new QueueQueries.Lengths(nodes));
  }

  /** The place of one that will do. */
  private Optional<Integer> anyOf(List<Long> lengths, LongPredicate willDo) {
    int[] places =
        IntStream.range(0, lengths.size()).filter(at -> willDo.test(lengths.get(at))).toArray();
    return places.length == 0
        ? Optional.empty()
        : Optional.of(places[tasks.random().nextInt(places.length)]);
  }

  /** Whether it had jobs to spare. Another thief may have got them. */
  private boolean stealFrom(String victim, long length) throws Unavailable {
    boolean sparesFreshUploads =
        length <= 2
            && !afterBurst
            && !tasks.clock().hasElapsed(IDLE_BEFORE_READING_AGAIN, busyAtNanos);
    List<JobRecord> candidates =
        movable(victim, CANDIDATES_A_CORE * cores).stream()
            .filter(job -> hasRoomFor(job, false))
            .filter(job -> !(sparesFreshUploads && wasJustUploaded(job.claim())))
            .toList();
    List<Change> moves = claimUnstarted(candidates, length / 2);
    if (moves.isEmpty()) {
      moves = claimStalled(candidates, victim);
    }
    if (!moves.isEmpty()) {
      take(moves, victim);
    }
    return !moves.isEmpty();
  }

  private static boolean wasJustUploaded(JobClaim claim) {
    return claim.origin() == JobOrigin.UPLOAD && claim.attempts() == 0 && !claim.moved();
  }

  private void take(List<Change> moves, String victim) throws Unavailable {
    List<CheckId> taken = catalog.execute(new ChangeClaims(moves));
    if (!taken.isEmpty()) {
      LOG.info("took {} waiting jobs from {}: {}", taken.size(), victim, taken);
    }
  }

  private List<Change> claimUnstarted(List<JobRecord> candidates, long fairShare) {
    List<JobRecord> waiting = candidates.stream().filter(job -> job.claim().waits()).toList();
    // Somebody waits for an urgent job, so none may queue up again behind another.
    boolean urgent = waiting.stream().anyMatch(job -> job.claim().origin() != JobOrigin.BACKGROUND);
    return waiting.stream()
        .limit(Math.min(fairShare, urgent ? cores : JOBS_A_CORE * cores))
        .map(job -> claim(job, job.claim()))
        .toList();
  }

  /** Only the owner knows which started jobs have no core. One is taken, since it may lose work. */
  private List<Change> claimStalled(List<JobRecord> candidates, String victim) {
    Optional<Member> owner = peers.find(victim).filter(node -> peers.trusts(node.id()));
    if (candidates.isEmpty() || owner.isEmpty()) {
      return List.of();
    }
    List<Activity> activities = activities(owner.get(), candidates);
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
  private boolean hasRoomFor(JobRecord job, boolean knownToBeLong) {
    long memory = TraceLoader.memoryToCheck(job.run());
    boolean mayBeLong = knownToBeLong || job.claim().lostSeconds() > 0;
    return hasRoom.test(QueuedJob.classFor(job.claim().origin()), memory)
        && (!mayBeLong || hasRoom.test(WorkClass.LONG, memory));
  }

  /** None if the owner does not answer. */
  private List<Activity> activities(Member owner, List<JobRecord> jobs) {
    List<CheckId> ids = jobs.stream().map(JobRecord::id).toList();
    try {
      return List.of(peers.post(owner, ACTIVITY_PATH, ids, Activity[].class, ASK_TIMEOUT));
    } catch (IOException e) {
      LOG.debug("{} does not say what its jobs are doing: {}", owner.id(), e.getMessage());
      return List.of();
    }
  }

  /** The most urgent first, and then those that are cheap to read here. */
  private List<JobRecord> movable(String owner, int most) throws Unavailable {
    return catalog
        .readRecent(
            new QueueQueries.Movable(owner, tasks.random().nextLong(), most, peers.self().id()))
        .stream()
        .sorted(
            Comparator.comparing((JobRecord job) -> job.claim().origin())
                .thenComparing(job -> !nodesFor.apply(job.logs()).contains(peers.self().id())))
        .toList();
  }

  private Change claim(JobRecord job, JobClaim claim) {
    return job.changeTo(claim.movedTo(peers.self().id()));
  }
}
