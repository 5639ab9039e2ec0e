package io.cutcheck.previous.reports;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cutcheck.previous.catalog.BatchTable.Rejected;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckEntry;
import io.cutcheck.previous.catalog.CheckRecord;
import io.cutcheck.previous.catalog.ExpiredRuns;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.jobs.RetryPolicy;
import io.cutcheck.previous.jobs.StatusLetters;
import io.cutcheck.previous.jobs.VerdictPublisher;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.view.digest.BatchDigest;
import io.cutcheck.view.digest.BatchDigest.Kind;
import io.cutcheck.view.digest.DigestAccumulator;
import io.cutcheck.view.digest.RunTraits;
import io.cutcheck.view.digest.VerdictSummary;
import io.cutcheck.view.issues.Subjects;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/**
 * Makes a batch's {@link BatchDigest}. Its counts come from the catalog alone. Only the grouping
 * needs reports, so those of troubled runs are opened while there is time, and remembered for next
 * time.
 */
public final class DigestBuilder {
  private static final int MOST_AT_ONCE = 2;
  private static final int OPENED_AT_ONCE = 4;
  private static final long MOST_TAG_BYTES = Runtime.getRuntime().maxMemory() / 32;
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(20);
  private static final long CACHED_BYTES = 48 << 20;

  /** What a report's verdicts are grouped by, where they have anything, and its first warning. */
  private record Keys(Map<Integer, VerdictSummary> verdicts, String warning) {
    static final Keys UNREAD = new Keys(Map.of(), "see the report");

    Optional<VerdictSummary> of(int index) {
      return Optional.ofNullable(verdicts.get(index));
    }

    int bytes() {
      return 400
          + verdicts.values().stream()
              .mapToInt(verdict -> 256 + 8 * verdict.leadUp().size() + verdict.key().length())
              .sum();
    }
  }

  /** Work that reads a whole batch. */
  interface Counting<T> {
    T count() throws Unavailable;
  }

  private record Run(String name, CheckRecord record, Keys keys) {}

  private final Catalog catalog;
  private final Clock clock;
  private final VerdictPublisher publisher;
  private final Semaphore making = new Semaphore(MOST_AT_ONCE, true);
  private final Cache<Blob, Keys> cache =
      Caffeine.newBuilder()
          .maximumWeight(CACHED_BYTES)
          .<Blob, Keys>weigher((_, keys) -> keys.bytes())
          .expireAfterAccess(Duration.ofHours(1))
          .executor(Runnable::run)
          .build();

  public DigestBuilder(Catalog catalog, VerdictPublisher publisher, Clock clock) {
    this.clock = clock;
    this.catalog = catalog;
    this.publisher = publisher;
  }

  /**
   * Opens reports for at most {@code patience}, and names {@code limit} runs in each group. With a
   * limit of 0 it reads no sizes or tags.
   */
  public DigestAccumulator accumulate(String batch, NamedSuite named, int limit, Duration patience)
      throws Unavailable, InterruptedException {
    DigestAccumulator accumulator =
        inTurn(() -> accumulate(BatchChecks.read(catalog, batch, named), limit, patience));
    List<Predicate<String>> passing =
        named.suite().questions().stream().map(DigestBuilder::passing).toList();
    if (catalog.batches().expired().mayHaveFailed(batch, named.storedName(), passing)) {
      accumulator.addWithout(
          Kind.UNCHECKED,
          "runs that did not pass have expired; upload them again",
          ExpiredRuns.NAME);
    }
    return accumulator;
  }

  private static Predicate<String> passing(Question question) {
    return letter -> question.expect().isMetBy(StatusLetters.status(letter, 0));
  }

  /** Counting holds a record of each run, so only a few may do it at once. */
  <T> T inTurn(Counting<T> counting) throws Unavailable, InterruptedException {
    if (!clock.await(LONGEST_WAIT, making::tryAcquire)) {
      throw new Unavailable("this node is making too many digests");
    }
    try {
      return counting.count();
    } finally {
      making.release();
    }
  }

  /** The caller is {@linkplain #inTurn in its turn}. */
  DigestAccumulator accumulate(BatchChecks batch, int limit, Duration patience) throws Unavailable {
    Suite suite = batch.suite().suite();
    List<String> runs = batch.runs();
    List<Optional<CheckEntry>> checks = batch.checks();
    Map<String, RunTraits> traits = limit == 0 ? Map.of() : traits(runs);
    long deadline = clock.nanoTime() + patience.toNanos();
    DigestAccumulator accumulator = new DigestAccumulator(suite, limit);
    checks.stream()
        .flatMap(Optional::stream)
        .gather(Gatherers.mapConcurrent(OPENED_AT_ONCE, check -> read(check, suite, deadline)))
        .forEachOrdered(
            run ->
                add(
                    run,
                    traits.getOrDefault(run.name(), RunTraits.named(run.name())),
                    batch,
                    accumulator));
    IntStream.range(0, runs.size())
        .filter(at -> checks.get(at).isEmpty())
        .forEach(
            at -> accumulator.addWithout(Kind.UNCHECKED, "not asked this suite", runs.get(at)));
    for (Rejected rejected : batch.rejected()) {
      accumulator.addWithout(Kind.REJECTED, inWords(rejected), rejected.run());
    }
    return accumulator;
  }

  private Map<String, RunTraits> traits(List<String> runs) throws Unavailable {
    Map<String, RunTraits> traits = new HashMap<>();
    long tagBytes = 0;
    for (var scan = catalog.runs().scan(runs); scan.next() instanceof RunEntry run; ) {
      if (run.exists()) {
        tagBytes += run.record().annotations().tagBytes();
        if (tagBytes > MOST_TAG_BYTES) {
          throw new Unavailable(
              "the tags of this batch's runs are too long for this node's heap; ask a node with"
                  + " more");
        }
        List<String> tags =
            run.record().annotations().tags().entrySet().stream()
                .map(tag -> tag.getKey() + "=" + tag.getValue())
                .toList();
        traits.put(run.name(), new RunTraits(run.name(), run.record().events(), tags));
      }
    }
    return traits;
  }

  private static String inWords(Rejected rejected) {
    var problem = rejected.problem();
    String line = problem.has("line") ? ":" + problem.get("line").asText() : "";
    String place = problem.has("file") ? problem.get("file").asText() + line + ": " : "";
    return place + problem.path("message").asText() + " (" + problem.path("code").asText() + ")";
  }

  private static void add(
      Run run, RunTraits traits, BatchChecks batch, DigestAccumulator accumulator) {
    List<String> repeated = batch.warnings().get(run.name());
    String warning =
        repeated != null
            ? repeated.getFirst()
            : run.record().warned() ? run.keys().warning() : null;
    accumulator.add(traits, notes(run.record(), batch.suite().suite(), run.keys()), warning);
    accumulator.addPeaks(run.name(), run.record().peaks());
    if (RetryPolicy.isSetAside(run.record().claim())) {
      accumulator.notice(Kind.UNCHECKED, "set aside, because its job keeps failing", run.name());
    }
  }

  private static List<VerdictSummary> notes(CheckRecord record, Suite suite, Keys keys) {
    String letters = record.statuses();
    return IntStream.range(0, suite.questions().size())
        .mapToObj(
            at ->
                new VerdictSummary(
                    StatusLetters.status(letters, at),
                    StatusLetters.warned(letters, at),
                    record.partlyConfirmed().contains(at),
                    StatusLetters.status(letters, at) == Status.CANCELLED
                        ? "cancelled"
                        : keys.of(at).map(VerdictSummary::key).orElse(null),
                    keys.of(at).map(VerdictSummary::leadUp).orElse(List.of()),
                    keys.of(at).map(VerdictSummary::subjects).orElse(Subjects.NONE)))
        .toList();
  }

  private Run read(CheckEntry check, Suite suite, long deadline) {
    CheckRecord record = check.record();
    List<VerdictSummary> notes = notes(record, suite, Keys.UNREAD);
    boolean troubled =
        record.warned()
            || IntStream.range(0, notes.size())
                .anyMatch(
                    at -> notes.get(at).problemKind(suite.questions().get(at).expect()) != null);
    Keys keys = troubled && record.file() != null ? cache.getIfPresent(record.file()) : Keys.UNREAD;
    if (keys == null) {
      keys = deadline - clock.nanoTime() > 0 ? open(check) : Keys.UNREAD;
    }
    return new Run(check.id().run(), record, keys);
  }

  private Keys open(CheckEntry check) {
    try {
      RunEntry run = catalog.runs().read(check.id().run());
      if (!run.exists()) {
        return Keys.UNREAD;
      }
      Report report = publisher.stored(run, check).orElseThrow();
      Map<Integer, VerdictSummary> verdicts = new HashMap<>();
      for (int at = 0; at < report.verdicts().size(); at++) {
        verdicts.put(at, VerdictSummary.of(report.verdicts().get(at)));
      }
      verdicts.values().removeIf(verdict -> verdict.key().isEmpty());
      Keys keys = new Keys(Map.copyOf(verdicts), report.warnings().stream().findFirst().orElse(""));
      cache.put(check.record().file(), keys);
      return keys;
    } catch (IOException | RuntimeException e) {
      // Its statuses are the catalog's, so the run still counts as it should.
      LoggerFactory.getLogger(DigestBuilder.class).debug("{} stays ungrouped", check.id(), e);
      return Keys.UNREAD;
    }
  }
}
