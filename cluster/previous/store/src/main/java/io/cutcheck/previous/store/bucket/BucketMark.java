package io.cutcheck.previous.store.bucket;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.store.ForeignCatalog;
import io.cutcheck.previous.store.RecordCodec;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Optional;

/**
 * Tells the cluster's bucket from one of the same name at another service. The endpoint can't,
 * since it may rightly differ between nodes. A node puts an object with a random name, and then the
 * catalog records that name; the first to be recorded holds.
 */
final class BucketMark {
  private final Catalog catalog;
  private final BucketLayout layout;
  private volatile String found;

  BucketMark(Catalog catalog, BucketLayout layout) {
    this.catalog = catalog;
    this.layout = layout;
  }

  /** Whether this node has found the mark that the catalog has now. */
  boolean isFound() throws Unavailable {
    return catalog.bucketMark().filter(mark -> mark.equals(found)).isPresent();
  }

  /** Whether the bucket has the catalog's mark, or the catalog has none. */
  boolean isPresent() throws IOException {
    try {
      check(false);
      return true;
    } catch (ForeignCatalog another) {
      return false;
    }
  }

  /**
   * Returns the catalog's mark, and fails if this can't be the cluster's bucket.
   *
   * @param unused whether nobody has ever claimed it
   */
  Optional<String> check(boolean unused) throws IOException {
    catalog.catchUp();
    Optional<String> mark = catalog.bucketMark();
    // An older version's catalog has no mark.
    if (mark.isPresent()
        ? !layout.read(BucketLayout.MARKS + mark.get(), String.class).equals(mark)
        : unused && catalog.runs().count() > 0) {
      found = null;
      throw new ForeignCatalog(
          "the %s that this node reaches lacks the mark of this cluster's bucket, so it is another"
                  .formatted(layout.bucket().location())
              + " service's, or not all objects were copied there. Correct this node's"
              + " --store-endpoint. Only if the cluster's bucket is lost for good, rebuild with"
              + " --force");
    }
    found = mark.orElse(null);
    return mark;
  }

  /** Marks the bucket anew. If another node is first, this one must find that node's mark. */
  void replace(Optional<String> old) throws IOException {
    String mark = HexFormat.of().toHexDigits(layout.tasks().random().nextLong());
    layout.bucket().put(BucketLayout.MARKS + mark, RecordCodec.encode(mark));
    catalog.markBucket(mark, old);
    check(false);
    if (catalog.bucketMark().equals(old)) {
      throw Catalog.contended("the bucket's mark");
    }
  }
}
