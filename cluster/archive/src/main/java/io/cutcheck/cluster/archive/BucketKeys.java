package io.cutcheck.cluster.archive;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where the archive's objects are in a bucket.
 *
 * <pre>
 * generations/G                  the cluster and the random name; it ends generation G - 1
 * snapshots/G/N                  the generation's Nth pointer
 * log/G/POSITION                 a block
 * rows/CLUSTER/POSITION-SHA256   a snapshot
 * spares/POSITION-SHA256         a second copy of a block whose slot a late put may take
 * </pre>
 *
 * The first two count from 1 and are never deleted, so gets alone find the newest. Numbers are
 * padded, so that a listing is in their order.
 */
final class BucketKeys {

  static final String LOG = "log/";
  static final String SPARES = "spares/";

  /** Where the store keeps the runs' files, beside the archive. */
  static final String RUNS = "runs/";

  private static final Pattern BLOCK = Pattern.compile("log/([0-9]{6,18})/([0-9]{18})");
  private static final Pattern RUN_FILE = Pattern.compile(RUNS + "[^/]+/[0-9a-f]{64}-[0-9a-f.-]+");
  private static final Pattern ROWS = Pattern.compile("([0-9]{18})-[0-9a-f]{64}");

  /** The place of a block. */
  record Slot(long generation, long position) {}

  private BucketKeys() {}

  private static String numbered(String prefix, long number) {
    return prefix + String.format(Locale.ROOT, "%06d", number);
  }

  static String generation(long number) {
    return numbered("generations/", number);
  }

  static String pointer(long generation, long number) {
    return numbered(numbered("snapshots/", generation) + "/", number);
  }

  static String block(long generation, long position) {
    return numbered(LOG, generation) + String.format(Locale.ROOT, "/%018d", position);
  }

  static Optional<Slot> slotOf(String key) {
    Matcher parts = BLOCK.matcher(key);
    return parts.matches()
        ? Optional.of(new Slot(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2))))
        : Optional.empty();
  }

  static boolean isFileOfRun(String key) {
    return RUN_FILE.matcher(key).matches();
  }

  static String rows(long cluster) {
    return String.format(Locale.ROOT, "rows/%016x/", cluster);
  }

  static String rows(Snapshot snapshot) {
    return rows(snapshot.at().cluster()) + byHash(snapshot.at(), snapshot.file().hash());
  }

  static String spare(BlockId block) {
    return SPARES + byHash(block, block.hash());
  }

  private static String byHash(BlockId at, String hash) {
    return String.format(Locale.ROOT, "%018d-%s", at.position(), hash);
  }

  /** Whether the key is that of an earlier snapshot or spare, under this prefix. */
  static boolean isBefore(String prefix, String key, BlockId id) {
    Matcher parts = ROWS.matcher(key.startsWith(prefix) ? key.substring(prefix.length()) : "");
    return parts.matches() && Long.parseLong(parts.group(1)) < id.position();
  }
}
