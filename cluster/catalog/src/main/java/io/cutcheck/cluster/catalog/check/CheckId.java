package io.cutcheck.cluster.catalog.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.common.Sha256;

/**
 * Names a check for good: no other logs ever have its run's id.
 *
 * @param name a version's exact name, or a marked key, which no suite's name can equal
 */
public record CheckId(long runId, String run, String name) {
  private static final String AD_HOC = "+";
  private static final int KEY_DIGITS = 32;

  /** The name of the ad-hoc query with this key. */
  public static String adHocName(String key) {
    return AD_HOC + key;
  }

  /** The same question always has the same key. */
  public static String keyOf(String question) {
    return Sha256.of(question.getBytes(UTF_8)).hash().substring(0, KEY_DIGITS);
  }

  public boolean isAdHoc() {
    return name.startsWith(AD_HOC);
  }

  public boolean isSuite() {
    return !isAdHoc();
  }

  /** The name without its mark. */
  public String key() {
    return isAdHoc() ? name.substring(1) : name;
  }

  @Override
  public String toString() {
    return run + "," + name;
  }
}
