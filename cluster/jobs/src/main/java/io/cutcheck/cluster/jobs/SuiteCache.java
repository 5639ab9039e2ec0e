package io.cutcheck.cluster.jobs;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import io.cutcheck.query.SuiteReader;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The parsed suites. A suite never changes, unless the catalog is restored, so a node reads it once
 * a session.
 */
public final class SuiteCache {
  /** As {@link SuiteReader#parts} counts them, in a suite that is new. */
  private static final int MOST_PARTS = 500_000;

  private static final int CHARACTERS_A_PART = 3;
  private static final int EXPANDED_A_CHARACTER = 16;

  /** In characters of written text. The heaviest new suite fits. */
  private static final int CACHED_WEIGHT = 5 << 19;

  /** An older suite may be heavier. If it were not kept, each check would hold a copy. */
  private static final int MOST_WEIGHT = 9 << 18;

  /** For the suites that readers' calls have. Only two heavy ones may take the last quarter. */
  private static final int LENT_WEIGHT = 2 * CACHED_WEIGHT;

  private static final int HEAVY_FROM = CACHED_WEIGHT / 16;
  private static final long BYTES_A_WEIGHT = 20;

  /** The name is a suite's, or else the text of an ad-hoc query, which no name can equal. */
  private record Key(long session, String name) {}

  private record Parsed(Suite suite, int weight) {
    boolean isHeavy() {
      return weight >= HEAVY_FROM;
    }
  }

  private record Loan(Parsed parsed, int calls) {}

  private final Map<Key, Loan> lent = new HashMap<>();
  private long lentWeight;

  private final Catalog catalog;
  private final Cache<Key, Parsed> cache =
      Caffeine.newBuilder()
          .softValues()
          .maximumWeight(CACHED_WEIGHT)
          .<Key, Parsed>weigher((_, parsed) -> parsed.weight())
          .executor(Runnable::run)
          .build();

  /** Parsing takes heap that no permit covers, so suites take turns. */
  private final Lock parsing = new ReentrantLock(true);

  public SuiteCache(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Parses a suite that a client has sent, unless it would take too much of the heap. */
  public Suite parseNew(String text) throws SuiteError {
    parsing.lock();
    try {
      return new SuiteReader(Suite.Overrides.NONE, MOST_PARTS).read(text, null);
    } finally {
      parsing.unlock();
    }
  }

  /** Empty only if no node has acknowledged a suite under this {@link SuiteVersion#storedName}. */
  public Optional<Suite> suite(String name) throws Unavailable {
    return parsed(name).map(Parsed::suite);
  }

  /** The heap that a check's questions take, if they are a suite's. */
  long heapOf(CheckId check) throws Unavailable {
    return check.isSuite() ? BYTES_A_WEIGHT * parsed(check.name()).orElseThrow().weight() : 0;
  }

  /**
   * The most that the verdicts of this suite add to a check's record: a letter, a place, a peak.
   */
  int bytesOfVerdicts(String name) throws Unavailable {
    return suite(name).stream()
        .flatMap(suite -> suite.questions().stream())
        .mapToInt(question -> question.query().modality().isPeak() ? 36 : 7)
        .sum();
  }

  private Optional<Parsed> parsed(String name) throws Unavailable {
    var key = new Key(catalog.session(), name);
    Parsed parsed = lentOut(key).orElseGet(() -> cache.getIfPresent(key));
    if (parsed == null) {
      catalog.catchUp();
      Optional<String> text = catalog.suites().read(name).filter(stored -> !stored.isEmpty());
      if (text.isEmpty()) {
        return Optional.empty();
      }
      parsing.lock();
      try {
        parsed = lentOut(key).orElseGet(() -> cache.get(key, _ -> parse(text.get())));
      } finally {
        parsing.unlock();
      }
    }
    return Optional.of(SuiteLoans.CURRENT.isBound() ? lend(key, parsed) : parsed);
  }

  private synchronized Optional<Parsed> lentOut(Key key) {
    return Optional.ofNullable(lent.get(key)).map(Loan::parsed);
  }

  /** All calls share one copy. */
  private synchronized Parsed lend(Key key, Parsed parsed) throws Unavailable {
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

  private synchronized void giveBack(Key key) {
    Loan loan = lent.remove(key);
    if (loan.calls() > 1) {
      lent.put(key, new Loan(loan.parsed(), loan.calls() - 1));
    } else {
      lentWeight -= loan.parsed().weight();
    }
  }

  /** What a check asks. */
  public Suite of(CheckEntry check) throws Unavailable {
    return check.id().isSuite()
        ? suite(check.id().name()).orElseThrow()
        : cache.get(new Key(0, check.record().question()), key -> parse(key.name())).suite();
  }

  /** Whether this text may be stored as a suite. */
  public static boolean parses(String text) {
    try {
      SuiteReader.ofStored().read(text, null);
      return true;
    } catch (SuiteError no) {
      return false;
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
    int expanded = suite.questions().stream().mapToInt(q -> q.query().text().length()).sum();
    long weight =
        text.length() + CHARACTERS_A_PART * reader.parts() + expanded / EXPANDED_A_CHARACTER;
    return new Parsed(suite, (int) Math.min(weight, MOST_WEIGHT));
  }
}
