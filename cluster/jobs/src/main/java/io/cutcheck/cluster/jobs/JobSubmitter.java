package io.cutcheck.cluster.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.catalog.AdHocQuota;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.CheckRecord;
import io.cutcheck.cluster.catalog.JobClaim;
import io.cutcheck.cluster.catalog.JobOrigin;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.catalog.RunTable;
import io.cutcheck.cluster.catalog.RunTransaction;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Records new jobs on stored runs. Asking for one that exists only resumes what was cancelled, and
 * retries what failed.
 */
public final class JobSubmitter {
  public static final int MAX_QUESTION_BYTES = 64 << 10;

  private static final int RUNS_AT_ONCE = RunTable.READS_AT_ONCE;
  private static final int MOST_CHECKS_A_RUN = 10_000;
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(6);
  private static final int MOST_JOBS_A_NODE = 100_000;
  private static final int MOST_AD_HOC_JOBS_A_NODE = 256;

  /** Questions live in every ZooKeeper server's heap, and a read-only token may ask them. */
  private static final int SHORT_QUESTION = 1 << 10;

  private static final int MOST_IN_LONG_QUESTIONS_A_RUN = 2 << 20;

  /** More than the short questions take that can be under way at once. */
  private static final int NEARLY_FULL_BYTES = 16 << 20;

  private final Catalog catalog;
  private final SuiteCache suites;
  private final OwnerSelector owners;
  private final long querySpaceBytes;
  private final Clock clock;

  /** Questions that this node is adding, and that the owner's queue may not show yet. */
  private final Map<String, Integer> underWayByOwner = new ConcurrentHashMap<>();

  /** Long questions take turns in the catalog, so a second at once would only lose its race. */
  private final Semaphore longQuestions = new Semaphore(1, true);

  public JobSubmitter(Catalog catalog, OwnerSelector owners, long querySpaceBytes, Clock clock) {
    this(catalog, new SuiteCache(catalog), owners, querySpaceBytes, clock);
  }

  public JobSubmitter(
      Catalog catalog, SuiteCache suites, OwnerSelector owners, long querySpaceBytes, Clock clock) {
    this.suites = suites;
    this.clock = clock;
    this.querySpaceBytes = querySpaceBytes;
    this.catalog = catalog;
    this.owners = owners;
  }

  /** Has each of these runs checked against the suite. Returns how many of them exist. */
  public int check(List<String> runs, String suite) throws Unavailable {
    var counts = new HashMap<String, Integer>();
    int found = 0;
    for (List<String> some : runs.stream().gather(Gatherers.windowFixed(RUNS_AT_ONCE)).toList()) {
      found += check(some, suite, counts);
    }
    return found;
  }

  private int check(List<String> names, String suite, Map<String, Integer> counts)
      throws Unavailable {
    List<CheckId> ids = names.stream().map(run -> new CheckId(run, suite)).toList();
    catalog.missing().requireTurnsOf(ids);
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      List<RunEntry> runs = catalog.runs().readAll(names);
      List<Optional<CheckEntry>> checks = catalog.checks().readAll(ids);
      var changes = new ArrayList<RunTransaction>();
      String owner = null;
      for (int i = 0; i < names.size(); i++) {
        if (runs.get(i).exists() && needsJob(checks.get(i))) {
          owner = owners.leastUsed(runs.get(i), counts);
          var claim = new JobClaim(owner, JobOrigin.BACKGROUND, 0, null);
          changes.add(withJob(catalog.change(runs.get(i)), ids.get(i), checks.get(i), null, claim));
        }
      }
      if (owner != null && catalog.queues().length(owner) >= MOST_JOBS_A_NODE) {
        throw new Unavailable("too many checks are waiting already");
      }
      if (RunTransaction.commitTogether(changes)) {
        // Also where it was asked already, by a call that may have failed at this very point.
        catalog
            .archive()
            .awaitManifests(
                IntStream.range(0, names.size())
                    .filter(i -> checks.get(i).filter(check -> check.record().isFinal()).isEmpty())
                    .mapToObj(names::get)
                    .toList());
        return (int) runs.stream().filter(RunEntry::exists).count();
      }
    }
    throw Catalog.contended("these runs");
  }

  /**
   * Adds the check of a stored run to a transaction on that run, unless it is under way or done.
   *
   * @param mayResume says whether the check may be resumed, if it is cancelled
   * @return whether it resumes the check
   */
  public boolean addCheck(
      RunTransaction change, RunEntry run, String suite, Predicate<CheckEntry> mayResume)
      throws Unavailable {
    var id = new CheckId(run.name(), suite);
    catalog.missing().requireTurnsOf(List.of(id));
    Optional<CheckEntry> check = catalog.checks().read(id);
    if (needsJob(check) && check.map(mayResume::test).orElse(true)) {
      withJob(
          change,
          id,
          check,
          null,
          new JobClaim(owners.leastUsed(run, new HashMap<>()), JobOrigin.BACKGROUND, 0, null));
      return check.isPresent();
    }
    return false;
  }

  /** Adds the check against a suite that the run does not have yet, with room for its verdicts. */
  public RunTransaction addNew(RunTransaction change, CheckId id, JobClaim claim)
      throws Unavailable {
    return change.add(id, CheckRecord.pending(null, claim), suites.bytesOfVerdicts(id.name()));
  }

  private static boolean needsJob(Optional<CheckEntry> check) {
    return check.isEmpty() || check.get().record().isResumable();
  }

  private RunTransaction withJob(
      RunTransaction change,
      CheckId id,
      Optional<CheckEntry> check,
      String question,
      JobClaim claim)
      throws Unavailable {
    if (check.isEmpty()) {
      return id.isSuite()
          ? addNew(change, id, claim)
          : change.add(id, CheckRecord.pending(question, claim));
    }
    CheckRecord old = check.get().record();
    return change.update(
        check.get(),
        old.withStatuses(StatusLetters.reopened(old.statuses())).with(claim),
        id.isSuite() ? suites.bytesOfVerdicts(id.name()) : 0);
  }

  /**
   * Asks one question of a run, ahead of batch work. The same question has the same id.
   *
   * @param question a valid suite of one query
   * @return empty if there is no such run
   */
  public Optional<CheckId> ask(String name, String question)
      throws Unavailable, InterruptedException {
    if (!isLong(question)) {
      return add(name, question);
    }
    if (!clock.await(LONGEST_WAIT, longQuestions::tryAcquire)) {
      throw new Unavailable("this node is being asked too many long questions at once");
    }
    try {
      return add(name, question);
    } finally {
      longQuestions.release();
    }
  }

  public static CheckId idOf(String run, String question) {
    return CheckId.adHoc(run, Sha256.of(question.getBytes(UTF_8)).hash().substring(0, 32));
  }

  private Optional<CheckId> add(String name, String question) throws Unavailable {
    CheckId id = idOf(name, question);
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      RunEntry run = catalog.runs().read(name);
      if (!run.exists()) {
        return Optional.empty();
      }
      Optional<CheckEntry> check = catalog.checks().read(id);
      if (!needsJob(check)) {
        awaitCopy(run, id, check, question);
        return Optional.of(id);
      }
      RunTransaction change = catalog.change(run);
      if (check.isEmpty()) {
        requireRoom(change, run, question);
      }
      if (enqueue(change, run, id, check, question)) {
        awaitCopy(run, id, check, question);
        return Optional.of(id);
      }
    }
    throw Catalog.contended(name);
  }

  /** Also if it was asked already, by a call that may have failed at this very point. */
  private void awaitCopy(RunEntry run, CheckId id, Optional<CheckEntry> before, String question)
      throws Unavailable {
    CheckRecord old = before.map(CheckEntry::record).orElse(null);
    if (old != null && old.isFinal()) {
      return;
    }
    if (old == null || !old.isResumable() && Integer.valueOf(0).equals(old.turns())) {
      catalog.notes().awaitQuery(run, id, question);
    } else {
      catalog.archive().awaitManifests(List.of(run.name())); // A note can't tell of a resumption.
    }
  }

  /** Short questions that are far from any limit don't wait for each other. */
  private void requireRoom(RunTransaction change, RunEntry entry, String question)
      throws Unavailable {
    long room = catalog.room().forQueries();
    long far =
        Math.min(querySpaceBytes - NEARLY_FULL_BYTES, Math.max(room - NEARLY_FULL_BYTES, room / 2));
    if (!isLong(question)
        && entry.checks() < MOST_CHECKS_A_RUN / 2
        && catalog.asked().bytes() < far) {
      return;
    }
    catalog.asked().takeTurn(change);
    String run = entry.name();
    if (catalog.checks().count(run) >= MOST_CHECKS_A_RUN) {
      throw new Unavailable(run + " has been asked " + MOST_CHECKS_A_RUN + " questions");
    }
    if (isLong(question)
        && inLongQuestions(run) + AdHocQuota.storedBytes(question) > MOST_IN_LONG_QUESTIONS_A_RUN) {
      throw new Unavailable(run + " has been asked too many long questions; use a suite");
    }
    requireSpace(question, Math.min(querySpaceBytes, room));
  }

  private boolean enqueue(
      RunTransaction change, RunEntry run, CheckId id, Optional<CheckEntry> check, String question)
      throws Unavailable {
    String owner = owners.usual(run);
    int underWay = underWayByOwner.merge(owner, 1, Integer::sum);
    try {
      if (catalog.queues().length(owner, JobOrigin.AD_HOC) + underWay > MOST_AD_HOC_JOBS_A_NODE) {
        throw new Unavailable("too many ad-hoc queries are waiting already");
      }
      var claim = new JobClaim(owner, JobOrigin.AD_HOC, 0, null);
      return withJob(change, id, check, question, claim).commit();
    } finally {
      underWayByOwner.merge(owner, -1, Integer::sum);
    }
  }

  /** Long questions get only the first half, so that a few thousand can't shut out the rest. */
  private void requireSpace(String question, long space) throws Unavailable {
    if (catalog.asked().bytes() >= (isLong(question) ? space / 2 : space)) {
      throw new Unavailable(
          "the cluster has no space for more %sad-hoc queries until runs expire or are deleted;"
                  .formatted(isLong(question) ? "long " : "")
              + " use a suite, or raise "
              + (space < querySpaceBytes
                  ? "the ZooKeeper servers' heaps"
                  : "the nodes' --query-space"));
    }
  }

  private static boolean isLong(String question) {
    return AdHocQuota.storedBytes(question) > SHORT_QUESTION;
  }

  private long inLongQuestions(String run) throws Unavailable {
    return catalog.checks().of(run).stream()
        .flatMap(check -> Stream.ofNullable(check.record().question()))
        .mapToLong(AdHocQuota::storedBytes)
        .filter(length -> length > SHORT_QUESTION)
        .sum();
  }
}
