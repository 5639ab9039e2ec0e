package io.cutcheck.cluster.store;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.NameRule;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * A file's name, {@code runs/RUN/HASH-STAMP.RANDOM}, which is also its path under a node's {@code
 * store} folder, or its key in a bucket. The run only makes files easy to find for people, and
 * keeps them on the same nodes. The hash lets a copy be checked without the catalog.
 *
 * <p>What versions before 3.0 stored is called {@code runs/RUN/HASH}. In a bucket, that begins the
 * keys of its copies.
 */
public record FileName(String run, String leaf) implements Comparable<FileName> {
  public static final String RUNS = "runs";

  private static final int HASH_DIGITS = 64;
  private static final Pattern LEAF = Pattern.compile("[0-9a-f]{64}(-[0-9]{1,18}\\.[0-9a-f]{12})?");

  public FileName {
    if (!isValid(run, leaf)) {
      throw new IllegalArgumentException("not a file's name: " + run + "/" + leaf);
    }
  }

  public static FileName create(String run, Blob file, long stamp, RandomGenerator random) {
    String unique = "%012x".formatted(random.nextLong() >>> 16);
    return new FileName(run, file.hash() + "-" + stamp + "." + unique);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static FileName parse(String name) {
    return tryParse(name)
        .orElseThrow(() -> new IllegalArgumentException("not a file's name: " + name));
  }

  /** Empty for anything that somebody else has put there. */
  public static Optional<FileName> tryParse(String name) {
    String[] parts = name.split("/", -1);
    return parts.length == 3 && RUNS.equals(parts[0]) ? of(parts[1], parts[2]) : Optional.empty();
  }

  public static Optional<FileName> of(String run, String leaf) {
    return isValid(run, leaf) ? Optional.of(new FileName(run, leaf)) : Optional.empty();
  }

  private static boolean isValid(String run, String leaf) {
    return NameRule.isValid(run) && LEAF.matcher(leaf).matches();
  }

  /** The same folder and stamp, for other bytes. */
  public FileName withContent(Blob file) {
    return new FileName(run, file.hash() + leaf.substring(HASH_DIGITS));
  }

  public String hash() {
    return leaf.substring(0, HASH_DIGITS);
  }

  public boolean hasOlderForm() {
    return leaf.length() == HASH_DIGITS;
  }

  /** The position that its writer knew. */
  public long stamp() {
    return hasOlderForm() ? 0 : Long.parseLong(leaf, HASH_DIGITS + 1, leaf.indexOf('.'), 10);
  }

  @Override
  public int compareTo(FileName other) {
    return run.equals(other.run) ? leaf.compareTo(other.leaf) : run.compareTo(other.run);
  }

  @JsonValue
  @Override
  public String toString() {
    return RUNS + "/" + run + "/" + leaf;
  }
}
