package io.cutcheck.cluster.jobs;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One version of a suite. The catalog keeps each as a suite of its own, which never changes. */
public record SuiteVersion(String suite, int number) {
  private static final Pattern EXACT = Pattern.compile("(.+)@v([1-9][0-9]{0,8})");

  /** The version that a name such as {@code nightly@v2} stands for. Empty for a bare name. */
  public static Optional<SuiteVersion> parse(String name) {
    Matcher parts = EXACT.matcher(name);
    return parts.matches()
        ? Optional.of(new SuiteVersion(parts.group(1), Integer.parseInt(parts.group(2))))
        : Optional.empty();
  }

  public static SuiteVersion ofStoredName(String name) {
    return parse(name).orElse(new SuiteVersion(name, 1));
  }

  /** Its name in the catalog, where the first version has the bare name. */
  public String storedName() {
    return number == 1 ? suite : exactName();
  }

  /** The name that stands for this version, whatever versions follow. */
  public String exactName() {
    return suite + "@v" + number;
  }
}
