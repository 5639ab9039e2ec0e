package io.cutcheck.cluster.jobs;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.job.JobInputs;
import io.cutcheck.cluster.catalog.job.JobRequest;
import io.cutcheck.cluster.catalog.suite.SuiteRow;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import io.cutcheck.query.SuiteReader;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** The parsed suites, by the hashes of their texts, since ids and names recur after a restore. */
public final class SuiteCache {
  /** In characters of written text. The heaviest suite fits. */
  private static final int CACHED_WEIGHT = 5 << 19;

  /** A large heap keeps more of a suite. If it were not cached, each check would hold a copy. */
  private static final int MOST_WEIGHT = 9 << 18;

  /** For the suites that readers' calls have. Only two heavy ones may take the last quarter. */
  private static final int LENT_WEIGHT = 2 * CACHED_WEIGHT;

  private static final int HEAVY_FROM = CACHED_WEIGHT / 16;
  private static final long BYTES_A_WEIGHT = 20;

  /** A version's id, exact name and hash, or else only the text of an ad-hoc query, as the name. */
  private record SuiteKey(long id, String name, String hash) {}

  /** The version that an exact name is, or that a bare one means. */
  public record FindVersion(String name) implements Query<Optional<SuiteRow>> {
    @Override
    public Optional<SuiteRow> read(Rows rows) {
      return SuiteTable.resolve(rows, name);
    }
  }

  /** The text of a version, unless a rebuild has dropped it. */
  public record ReadText(long id, String version) implements Query<Optional<String>>, JobRequest {
    @Override
    public boolean isAbout(CheckId granted) {
      return version.equals(granted.name());
    }

    @Override
    public Optional<String> read(Rows rows) {
      return SuiteTable.resolve(rows, version)
          .filter(row -> row.id() == id)
          .flatMap(_ -> SuiteTable.text(rows, version));
    }
  }

  private record Parsed(Suite suite, long wholeWeight) {
    int weight() {
      return (int) Math.min(wholeWeight, MOST_WEIGHT);
    }

    boolean isHeavy() {
      return wholeWeight >= HEAVY_FROM;
    }
  }

  private record Loan(Parsed parsed, int calls) {}

  private final Map<SuiteKey, Loan> lent = new HashMap<>();
  private long lentWeight;

  private final Catalog catalog;
  private final Cache<SuiteKey, Parsed> cache =
      Caffeine.newBuilder()
          .softValues()
          .maximumWeight(CACHED_WEIGHT)
          .<SuiteKey, Parsed>weigher((_, parsed) -> parsed.weight())
          .executor(Runnable::run)
          .build();

  /** Parsing takes heap that no permit covers, so suites take turns. */
  private final Lock parsing = new ReentrantLock(true);

  public SuiteCache(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Parses a suite that a client has sent. */
  public Suite parseNew(String text) throws SuiteError {
    parsing.lock();
    try {
      return Suite.parse(text);
    } finally {
      parsing.unlock();
    }
  }

  /** The version with this exact name. Empty only if no node has acknowledged one. */
  public Optional<Suite> suite(String version) throws Unavailable {
    Optional<SuiteRow> row = catalog.readRecent(new FindVersion(version));
    row = row.isPresent() ? row : catalog.read(new FindVersion(version));
    return row.isEmpty() ? Optional.empty() : Optional.of(of(row.get()));
  }

  public Suite of(SuiteRow version) throws Unavailable {
    return parsed(new SuiteKey(version.id(), version.version(), version.hash())).suite();
  }

  /** What a check asks. */
  public Suite of(CheckRow check) throws Unavailable {
    String name = check.id().name();
    return check.id().isSuite()
        ? suite(name).orElseThrow(() -> gone(name))
        : cache.get(new SuiteKey(0, check.question(), null), key -> parse(key.name())).suite();
  }

  /** The same, with no call to the catalog once it is parsed. */
  Suite of(JobRecord job) throws Unavailable {
    return job.id().isSuite() ? parsed(keyOf(job)).suite() : of(job.check());
  }

  /** The heap that a job's questions take, if they are a suite's. */
  long heapOf(JobRecord job) throws Unavailable {
    return job.id().isSuite() ? BYTES_A_WEIGHT * parsed(keyOf(job)).wholeWeight() : 0;
  }

  private static SuiteKey keyOf(JobRecord job) {
    return new SuiteKey(job.suiteId(), job.id().name(), job.inputs().questions());
  }

  /** The record, with the inputs that its result must name. */
  JobRecord withInputs(JobRecord job) throws Unavailable {
    if (job.inputs() != null) {
      return job;
    }
    String text =
        job.id().isAdHoc()
            ? job.check().question()
            : textOf(new SuiteKey(job.suiteId(), job.id().name(), null));
    return job.with(new JobInputs(job.run().facts().tar(), SuiteRow.hashOf(text)));
  }

  private String textOf(SuiteKey key) throws Unavailable {
    return catalog
        .readRecent(new ReadText(key.id(), key.name()))
        .filter(text -> key.hash() == null || key.hash().equals(SuiteRow.hashOf(text)))
        .orElseThrow(() -> gone(key.name()));
  }

  private Parsed parsed(SuiteKey key) throws Unavailable {
    Parsed parsed = lentOut(key).orElseGet(() -> cache.getIfPresent(key));
    if (parsed == null) {
      String text = textOf(key);
      parsing.lock();
      try {
        parsed = lentOut(key).orElseGet(() -> cache.get(key, _ -> parse(text)));
      } finally {
        parsing.unlock();
      }
    }
    return SuiteLoans.CURRENT.isBound() ? lend(key, parsed) : parsed;
  }

  private static Unavailable gone(String version) {
    return new Unavailable("a rebuild of the catalog has dropped the suite " + version);
  }

  private synchronized Optional<Parsed> lentOut(SuiteKey key) {
    return Optional.ofNullable(lent.get(key)).map(Loan::parsed);
  }

  /** All calls share one copy. */
  private synchronized Parsed lend(SuiteKey key, Parsed parsed) throws Unavailable {
    Loan loan = lent.getOrDefault(key, new Loan(parsed, 0));
    if (loan.calls() == 0) {
      // A digest needs two at once: tonight's, and one of an earlier night.
      boolean leavesRoom =
          parsed.isHeavy()
              && lent.values().stream().filter(it -> it.parsed().isHeavy()).count() > 1;
      if (lentWeight + parsed.weight() > (leavesRoom ? LENT_WEIGHT / 4 * 3 : LENT_WEIGHT)) {
        throw new Unavailable("this node is reading the checks of too many large suites");
      }
      lentWeight += parsed.weight();
    }
    if (SuiteLoans.CURRENT.get().add(key, () -> giveBack(key))) {
      lent.put(key, new Loan(loan.parsed(), loan.calls() + 1));
    }
    return loan.parsed();
  }

  private synchronized void giveBack(SuiteKey key) {
    Loan loan = lent.remove(key);
    if (loan.calls() > 1) {
      lent.put(key, new Loan(loan.parsed(), loan.calls() - 1));
    } else {
      lentWeight -= loan.parsed().weight();
    }
  }

  private static Parsed parse(String text) {
    try {
      return parse(text, SuiteReader.ofStored());
    } catch (SuiteError beyondLimits) {
      try {
        return parse(text, SuiteReader.beyondLimits());
      } catch (SuiteError e) {
        throw new IllegalStateException("a stored suite no longer parses: " + e.getMessage(), e);
      }
    }
  }

  private static Parsed parse(String text, SuiteReader reader) throws SuiteError {
    Suite suite = reader.read(text, null);
    return new Parsed(suite, reader.weight());
  }
}
