package io.cutcheck.cluster.jobs;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import java.util.Optional;

/**
 * The parsed suites. A suite never changes, unless the catalog is restored, so a node reads it once
 * a session.
 */
public final class SuiteCache {
  private static final int CACHED_CHARACTERS = 2 << 20;

  private record Key(long session, String name) {}

  private record Parsed(Suite suite, int characters) {}

  private final Catalog catalog;
  private final Cache<Key, Parsed> cache =
      Caffeine.newBuilder()
          .maximumWeight(CACHED_CHARACTERS)
          .<Key, Parsed>weigher((_, parsed) -> parsed.characters())
          .build();

  public SuiteCache(Catalog catalog) {
    this.catalog = catalog;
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
      parsed = new Parsed(parse(text.get()), text.get().length());
      cache.put(key, parsed);
    }
    return Optional.of(parsed.suite());
  }

  /** What a check asks. */
  public Suite of(CheckEntry check) throws Unavailable {
    return check.id().isSuite()
        ? suite(check.id().name()).orElseThrow()
        : parse(check.record().question());
  }

  private static Suite parse(String text) {
    try {
      return Suite.parse(text);
    } catch (SuiteError e) {
      throw new IllegalStateException("a stored suite no longer parses: " + e.getMessage(), e);
    }
  }
}
