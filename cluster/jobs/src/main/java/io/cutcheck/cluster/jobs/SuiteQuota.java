package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.AdHocQuota;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.SuiteTable;
import io.cutcheck.cluster.common.Unavailable;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Bounds the suites' texts, which stay in the heap of every ZooKeeper server for good. */
final class SuiteQuota {
  /** A znode with its name, beside its data. */
  private static final int BYTES_A_TEXT = 1 << 10;

  /** Escapes can double a text. */
  private static final long LARGEST_TEXT = BYTES_A_TEXT + 2L * SuiteTable.MAX_BYTES;

  private final Catalog catalog;
  private final long spaceBytes;

  /** A stored text never changes, so each is read once. */
  private final Map<String, Integer> bytesByName = new ConcurrentHashMap<>();

  SuiteQuota(Catalog catalog, long spaceBytes) {
    this.catalog = catalog;
    this.spaceBytes = spaceBytes;
  }

  /** A text that is stored already needs none, nor does the empty one that deletes a suite. */
  void requireRoom(String name, String text, int textsStored) throws Unavailable {
    SuiteTable suites = catalog.suites();
    long mostBytes = Math.min(spaceBytes, catalog.room().forSuites());
    if (text.isEmpty()
        || (textsStored + 1) * LARGEST_TEXT <= mostBytes
        || suites.read(name).isPresent()) {
      return;
    }
    long bytes = sizeOf(text);
    for (String stored : suites.names()) {
      if (!bytesByName.containsKey(stored)) {
        Optional<String> found = suites.read(stored);
        bytesByName.put(stored, sizeOf(found.orElse("")));
      }
      bytes += bytesByName.get(stored);
    }
    if (bytes > mostBytes) {
      throw new Unavailable(
          "with %s, the suites' texts would take more than %d bytes; use a stored suite, or raise the nodes' --query-space and their heaps, of which the texts get about a twentieth"
              .formatted(name, mostBytes));
    }
  }

  private static int sizeOf(String text) {
    return BYTES_A_TEXT + AdHocQuota.storedBytes(text);
  }
}
