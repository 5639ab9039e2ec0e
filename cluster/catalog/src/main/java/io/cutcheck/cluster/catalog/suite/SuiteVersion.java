package io.cutcheck.cluster.catalog.suite;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.common.Sha256;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of one version of a suite. Edits are numbered, as in {@code nightly@v2}. A draft is
 * named after its text, as in {@code nightly@draft-1f0c9a33b2e4}. Rows use only such exact names.
 *
 * @param label what follows the {@code @}
 */
public record SuiteVersion(String suite, String label) {
  private static final String DRAFT = "draft-";
  private static final int HASH_DIGITS = 12;
  private static final Pattern EXACT =
      Pattern.compile("(.+)@(v[1-9][0-9]{0,8}|" + DRAFT + "[0-9a-f]{" + HASH_DIGITS + "})");

  public static SuiteVersion numbered(String suite, int number) {
    return new SuiteVersion(suite, "v" + number);
  }

  public static SuiteVersion draft(String suite, String text) {
    return new SuiteVersion(
        suite, DRAFT + Sha256.of(text.getBytes(UTF_8)).hash().substring(0, HASH_DIGITS));
  }

  /** The version that a name such as {@code nightly@v2} stands for. Empty for a bare name. */
  public static Optional<SuiteVersion> parse(String name) {
    Matcher parts = EXACT.matcher(name);
    return parts.matches()
        ? Optional.of(new SuiteVersion(parts.group(1), parts.group(2)))
        : Optional.empty();
  }

  /** The suite's name, without the version that this one may have. */
  public static String bareName(String name) {
    return parse(name).map(SuiteVersion::suite).orElse(name);
  }

  public boolean isDraft() {
    return label.startsWith(DRAFT);
  }

  /** Zero for a draft. */
  public int number() {
    return isDraft() ? 0 : Integer.parseInt(label.substring(1));
  }

  public String exactName() {
    return suite + "@" + label;
  }
}
