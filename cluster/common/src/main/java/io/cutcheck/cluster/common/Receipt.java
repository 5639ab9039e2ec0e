package io.cutcheck.cluster.common;

import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names a state of a cluster's catalog that has a client's write. A history that lacks it has gone
 * back.
 *
 * @param term the random number of the leader's term that made this position. A history that has
 *     gone back and reached the position again has done so in another term
 */
public record Receipt(long cluster, long position, long term) {
  /** So many may come with one call. */
  public static final int MOST_A_CALL = 16;

  private static final Pattern FORM =
      Pattern.compile("([0-9a-f]{16})\\.([1-9][0-9]{0,17})\\.([0-9a-f]{16})");

  public static Optional<Receipt> parse(String text) {
    Matcher parts = FORM.matcher(text);
    return parts.matches()
        ? Optional.of(
            new Receipt(
                HexFormat.fromHexDigitsToLong(parts.group(1)),
                Long.parseLong(parts.group(2)),
                HexFormat.fromHexDigitsToLong(parts.group(3))))
        : Optional.empty();
  }

  public String clusterId() {
    return HexFormat.of().toHexDigits(cluster);
  }

  /** Whether it is plain to see that every history which has this one has the other. */
  public boolean covers(Receipt other) {
    return cluster == other.cluster && term == other.term && position >= other.position;
  }

  @Override
  public String toString() {
    return clusterId() + "." + position + "." + HexFormat.of().toHexDigits(term);
  }
}
