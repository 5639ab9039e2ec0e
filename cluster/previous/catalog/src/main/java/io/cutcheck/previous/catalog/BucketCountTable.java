package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** The catalog's half of a count that the cluster also keeps in its bucket. */
public final class BucketCountTable {
  /**
   * @param begun the highest number that this catalog may have put into the bucket
   * @param done the highest that it has
   * @param needed a copy of the bucket that lacks this number lacks something acknowledged
   */
  public record Count(long begun, long done, long needed) {}

  private final Znodes znodes;
  private final String path;

  BucketCountTable(Znodes znodes, String path) {
    this.znodes = znodes;
    this.path = path;
  }

  public Count read() throws Unavailable {
    return parse(znodes.read(path));
  }

  /** Writes nothing unless the change makes a difference. Returns the result. */
  public Count update(UnaryOperator<Count> change) throws Unavailable {
    return znodes.update(path, BucketCountTable::parse, change);
  }

  private static Count parse(Optional<Znode> znode) {
    return znode.map(found -> found.as(Count.class)).orElse(new Count(0, 0, 0));
  }
}
