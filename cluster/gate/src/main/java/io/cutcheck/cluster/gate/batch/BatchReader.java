package io.cutcheck.cluster.gate.batch;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.Rejection;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.gate.GateProblem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * Reads a batch's members, page by page. A large batch may change meanwhile. Each member is seen
 * whole and rejections are read both first and last, so no problem that it had all along is missed.
 */
public final class BatchReader {
  private static final int MOST_AT_ONCE = 2;
  private static final int SMALLEST_PAGE = 64;

  /** Sorts after every character of a name. */
  private static final char AFTER_ANY_NAME = 0x7f;

  private static final Duration LONGEST_WAIT = Duration.ofSeconds(20);

  /**
   * What a batch has besides its members.
   *
   * @param kept those of the runs that are only listed, since pins have kept them
   * @param logs a hash of all its members' logs, or null
   * @param steady whether all pages were of one state
   */
  public record Rest(
      BatchRow row,
      int members,
      String logs,
      Set<String> kept,
      List<Rejection> rejections,
      List<Long> millis,
      boolean inDoubt,
      boolean steady) {}

  /** Work that holds something of each run of a batch. */
  public interface Counting<T> {
    T count() throws Unavailable;
  }

  private final Catalog catalog;
  private final Clock clock;
  private final Semaphore turns = new Semaphore(MOST_AT_ONCE, true);

  public BatchReader(Catalog catalog, Clock clock) {
    this.catalog = catalog;
    this.clock = clock;
  }

  /** The suite may be null. This is the barrier that the call's other reads come after. */
  public BatchHead.Find.Found find(String batch, String suite) throws Unavailable {
    BatchHead.Find.Found found = catalog.read(new BatchHead.Find(batch, suite));
    if (found.head() == null) {
      throw GateProblem.notFound("batch " + batch);
    }
    if (suite != null && found.version() == null) {
      throw GateProblem.notFound("suite " + suite);
    }
    return found;
  }

  /** Only a few may count at once. */
  public <T> T inTurn(Counting<T> counting) throws Unavailable, InterruptedException {
    if (!clock.await(LONGEST_WAIT, turns::tryAcquire)) {
      throw new Unavailable("this node is making too many digests");
    }
    try {
      return counting.count();
    } finally {
      turns.release();
    }
  }

  /** Gives each member to the consumer. The version may be null. */
  public Rest read(
      BatchRow batch, String version, ReadMembers.Detail detail, Consumer<ReadMembers.Run> each)
      throws Unavailable {
    return read(batch, version, detail, Integer.MAX_VALUE, each);
  }

  /** The same, but it may stop once it has given so many that have not expired. */
  public Rest read(
      BatchRow batch,
      String version,
      ReadMembers.Detail detail,
      int enough,
      Consumer<ReadMembers.Run> each)
      throws Unavailable {
    int stored = 0;
    var rejections = new TreeMap<String, Rejection>();
    var kept = new TreeSet<String>();
    ReadMembers.Page first = null;
    int members = 0;
    Long logs = 0L;

    for (String after = null; ; ) {
      ReadMembers.Page page =
          catalog.readRecent(
              new ReadMembers(
                  batch.name(),
                  batch.id(),
                  version,
                  detail,
                  after,
                  Math.max(enough, SMALLEST_PAGE),
                  false,
                  null));
      first = first == null ? page : first;
      rejectionsFrom(page, enough)
          .forEach(rejection -> rejections.put(rejection.name(), rejection));
      logs = logs == null || page.logs() == null ? null : Long.valueOf(logs + page.logs());
      List<ReadMembers.Run> runs = page.runs().unpacked();
      runs.forEach(each);
      kept.addAll(page.kept());
      members += runs.size();
      stored += (int) runs.stream().filter(run -> !run.expired()).count();
      if (page.last() || stored >= enough) {
        return new Rest(
            page.batch(),
            members,
            logs == null ? null : Long.toHexString(logs),
            kept,
            List.copyOf(rejections.values()),
            page.millis(),
            first.inDoubt() || page.inDoubt(),
            first.batch().changed() == page.batch().changed());
      }
      after = runs.getLast().name();
    }
  }

  /** It looks at the first member, and at the first after each prefix. */
  public boolean hasOnlyRunsOf(BatchRow batch, Prefixes prefixes) throws Unavailable {
    for (String after = null; ; ) {
      var one =
          new ReadMembers(
              batch.name(), batch.id(), null, ReadMembers.Detail.STATUSES, after, 1, false, null);
      List<ReadMembers.Run> next = catalog.readRecent(one).runs().unpacked();
      if (next.isEmpty() || !prefixes.cover(next.getFirst().name())) {
        return next.isEmpty();
      }
      String name = next.getFirst().name();
      after =
          prefixes.all().stream().filter(name::startsWith).findFirst().orElseThrow()
              + AFTER_ANY_NAME;
    }
  }

  /** Those that the page has and all that follow them, or at least so many. */
  List<Rejection> rejectionsFrom(ReadMembers.Page page, int enough) throws Unavailable {
    BatchRow batch = page.batch();
    var all = new ArrayList<>(page.rejections());
    for (int last = all.size();
        last == ReadMembers.MOST_REJECTIONS
            && all.size() < Math.min(enough, batch.counts().rejected()); ) {
      String after = all.getLast().name();
      ReadMembers.Page more =
          catalog.readRecent(
              new ReadMembers(
                  batch.name(),
                  batch.id(),
                  null,
                  ReadMembers.Detail.STATUSES,
                  null,
                  1,
                  false,
                  after));
      if (more.logs() == null) {
        throw new Unavailable("a node that is yet to be upgraded can't list so many rejections");
      }
      all.addAll(more.rejections());
      last = more.rejections().size();
    }
    return all;
  }
}
