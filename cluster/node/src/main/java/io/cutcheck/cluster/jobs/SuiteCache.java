package io.cutcheck.cluster.jobs;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import io.cutcheck.query.SuiteReader;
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

  /** The name is a suite's, or else the text of an ad-hoc query, which no name can equal. */
  private record Key(long session, String name) {}

  private record Parsed(Suite suite, int weight) {}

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
    var key = new Key(catalog.session(), name);
    Parsed parsed = cache.getIfPresent(key);
    if (parsed == null) {
      catalog.catchUp();
      Optional<String> text = catalog.suites().read(name).filter(stored -> !stored.isEmpty());
      if (text.isEmpty()) {
        return Optional.empty();
      }
      parsing.lock();
      try {
        parsed = cache.get(key, _ -> parse(text.get()));
      } finally {
        parsing.unlock();
      }
    }
    return Optional.of(parsed.suite());
  }

  /** What a check asks. */
  public Suite of(CheckEntry check) throws Unavailable {
    return check.id().isSuite()
        ? suite(check.id().name()).orElseThrow()
        : cache.get(new Key(0, check.record().question()), key -> parse(key.name())).suite();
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
