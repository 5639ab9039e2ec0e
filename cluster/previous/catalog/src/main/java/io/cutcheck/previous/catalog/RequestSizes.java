package io.cutcheck.previous.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Divides work into requests whose sizes, and those of whose answers, don't grow with what is
 * stored. ZooKeeper answers one that is too large by closing the node's only connection.
 */
public final class RequestSizes {
  private static final int READS_AT_ONCE = 200;
  private static final int BYTES_AT_ONCE = 256 << 10;

  /** An operation's header, lengths, version, permissions and namespace. */
  private static final int OPERATION_BYTES = 64;

  private RequestSizes() {}

  /**
   * The paths in order, with at most one record in each request. Any record fits one answer, since
   * it has fitted the request that wrote it.
   */
  public static List<List<String>> reads(List<String> paths) {
    var requests = new ArrayList<List<String>>();
    boolean hasRecord = false;
    for (String path : paths) {
      boolean isRecord = !CatalogPaths.isIndex(path);
      if (requests.isEmpty()
          || requests.getLast().size() == READS_AT_ONCE
          || hasRecord && isRecord) {
        requests.add(new ArrayList<>());
        hasRecord = false;
      }
      requests.getLast().add(path);
      hasRecord |= isRecord;
    }
    return requests;
  }

  /** No less than the request for this transaction takes. */
  public static long of(List<ZnodeOp> operations) {
    long bytes = 0;
    for (ZnodeOp op : operations) {
      bytes += OPERATION_BYTES + op.path().getBytes(UTF_8).length;
      bytes += op.data() == null ? 0 : op.data().length;
    }
    return bytes;
  }

  /** The changes in order, in groups that fit a request. A large one is alone in its group. */
  static <T> List<List<T>> writes(List<T> changes, ToLongFunction<T> size) {
    var groups = new ArrayList<List<T>>();
    long bytes = 0;
    for (T change : changes) {
      long more = size.applyAsLong(change);
      if (groups.isEmpty() || bytes + more > BYTES_AT_ONCE) {
        groups.add(new ArrayList<>());
        bytes = 0;
      }
      groups.getLast().add(change);
      bytes += more;
    }
    return groups;
  }
}
