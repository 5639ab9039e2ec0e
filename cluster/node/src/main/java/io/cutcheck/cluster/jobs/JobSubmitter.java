package io.cutcheck.cluster.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.CheckRecord;
import io.cutcheck.cluster.catalog.JobClaim;
import io.cutcheck.cluster.catalog.Lane;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.catalog.RunTransaction;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Peers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Records new jobs on stored runs. Asking for one that exists changes nothing. */
public final class JobSubmitter {
  public static final int MAX_QUESTION_BYTES = 64 << 10;

  private static final int RUNS_AT_ONCE = 200;
  private static final int MOST_CHECKS_A_RUN = 10_000;
  private static final int WAIT_SECONDS = 6;
  private static final int MOST_JOBS_A_NODE = 100_000;
  private static final int MOST_AD_HOC_JOBS_A_NODE = 256;

  /** Questions live in every keeper's heap, and a read-only token may ask them. */
  private static final int SHORT_QUESTION = 1 << 10;

  private static final int MOST_IN_LONG_QUESTIONS_A_RUN = 2 << 20;

  private final Catalog catalog;
  private final OwnerSelector owners;
  private final long querySpaceBytes;

  /** Questions that this node is adding, and that the owner's queue may not show yet. */
  private final Map<String, Integer> underWayByOwner = new ConcurrentHashMap<>();

  /** The limits are read before a question is added, so only a few may be between the two. */
  private final Semaphore longQuestions = new Semaphore(4, true);

  JobSubmitter(Catalog catalog, Peers peers, long querySpaceBytes) {
    this.querySpaceBytes = querySpaceBytes;
    this.catalog = catalog;
    this.owners = new OwnerSelector(peers);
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
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      List<RunEntry> runs = catalog.runs().readAll(names);
      List<Optional<CheckEntry>> checks = catalog.checks().readAll(ids);
      var changes = new ArrayList<RunTransaction>();
      String owner = null;
      for (int i = 0; i < names.size(); i++) {
        if (runs.get(i).exists() && checks.get(i).isEmpty()) {
          owner = owners.leastUsed(runs.get(i), counts);
          var record = CheckRecord.pending(null, new JobClaim(owner, Lane.BACKGROUND, 0, null));
          changes.add(catalog.change(runs.get(i)).add(ids.get(i), record));
        }
      }
      if (owner != null && catalog.queues().length(owner) >= MOST_JOBS_A_NODE) {
        throw new Unavailable("too many checks are waiting already");
      }
      if (RunTransaction.commitTogether(changes)) {
        return (int) runs.stream().filter(RunEntry::exists).count();
      }
    }
    throw Catalog.contended("these runs");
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
    if (!longQuestions.tryAcquire(WAIT_SECONDS, TimeUnit.SECONDS)) {
      throw new Unavailable("this node is being asked too many long questions at once");
    }
    try {
      return add(name, question);
    } finally {
      longQuestions.release();
    }
  }

  private Optional<CheckId> add(String name, String question) throws Unavailable {
    CheckId id = CheckId.adHoc(name, Sha256.of(question.getBytes(UTF_8)).hash().substring(0, 32));
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      RunEntry run = catalog.runs().read(name);
      if (!run.exists()) {
        return Optional.empty();
      }
      if (catalog.checks().read(id).isPresent()) {
        return Optional.of(id);
      }
      String owner = owners.usual(run);
      if (catalog.checks().count(name) >= MOST_CHECKS_A_RUN) {
        throw new Unavailable(name + " has been asked " + MOST_CHECKS_A_RUN + " questions");
      }
      if (isLong(question)
          && inLongQuestions(name) + question.length() > MOST_IN_LONG_QUESTIONS_A_RUN) {
        throw new Unavailable(name + " has been asked too many long questions; use a suite");
      }
      requireSpace(question);
      if (enqueue(run, id, question, owner)) {
        return Optional.of(id);
      }
    }
    throw Catalog.contended(name);
  }

  private boolean enqueue(RunEntry run, CheckId id, String question, String owner)
      throws Unavailable {
    int underWay = underWayByOwner.merge(owner, 1, Integer::sum);
    try {
      if (catalog.queues().length(owner, Lane.AD_HOC) + underWay > MOST_AD_HOC_JOBS_A_NODE) {
        throw new Unavailable("too many ad-hoc queries are waiting already");
      }
      var record = CheckRecord.pending(question, new JobClaim(owner, Lane.AD_HOC, 0, null));
      return catalog.change(run).add(id, record).commit();
    } finally {
      underWayByOwner.merge(owner, -1, Integer::sum);
    }
  }

  /** Long questions get only the first half, so that a few thousand can't shut out the rest. */
  private void requireSpace(String question) throws Unavailable {
    if (catalog.asked().bytes() >= (isLong(question) ? querySpaceBytes / 2 : querySpaceBytes)) {
      throw new Unavailable(
          "the cluster has no space for more %sad-hoc queries until runs expire or are deleted;"
                  .formatted(isLong(question) ? "long " : "")
              + " use a suite, or raise the nodes' --query-space");
    }
  }

  private static boolean isLong(String question) {
    return question.getBytes(UTF_8).length > SHORT_QUESTION;
  }

  private long inLongQuestions(String run) throws Unavailable {
    return catalog.checks().of(run).stream()
        .flatMap(check -> Stream.ofNullable(check.record().question()))
        .mapToLong(String::length)
        .filter(length -> length > SHORT_QUESTION)
        .sum();
  }
}
