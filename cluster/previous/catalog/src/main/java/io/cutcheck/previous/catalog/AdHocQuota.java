package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/**
 * Measures how much of a ZooKeeper server's heap the ad-hoc queries of all runs take. Each query
 * has an entry under its size class, made and removed with its check. ZooKeeper counts the entries,
 * so writers don't contend for one sum.
 */
public final class AdHocQuota {
  static final List<Integer> SIZES = List.of(256, 1 << 10, 4 << 10, 16 << 10, 64 << 10);

  /** Two znodes, and the rest of the check's record. */
  private static final int OVERHEAD_BYTES = 1 << 10;

  private final Znodes znodes;

  AdHocQuota(Znodes znodes) {
    this.znodes = znodes;
  }

  public long bytes() throws Unavailable {
    List<Optional<Znode>> classes = znodes.readAll(CatalogPaths.askedClasses());
    long bytes = 0;
    for (int i = 0; i < SIZES.size(); i++) {
      long count = classes.get(i).map(znode -> znode.children()).orElse(0);
      bytes += count * (SIZES.get(i) + OVERHEAD_BYTES);
    }
    return bytes;
  }

  /** The question's length in its record. */
  public static int storedBytes(String question) {
    return CatalogJson.toBytes(question).length - "\"\"".length();
  }

  /**
   * Has the change fail if another takes its turn first, so that what is counted after this call
   * still holds when the change commits.
   */
  public void takeTurn(RunTransaction change) throws Unavailable {
    Znode turn =
        znodes
            .read(CatalogPaths.ASKED)
            .orElseThrow(() -> new Unavailable("the catalog is not laid out"));
    change.include(znodes.set(CatalogPaths.ASKED, null, turn.version()));
  }

  static int sizeOf(String question) {
    int bytes = question.getBytes(StandardCharsets.UTF_8).length;
    return SIZES.stream().filter(size -> size >= bytes).findFirst().orElse(SIZES.getLast());
  }
}
