package io.cutcheck.view.digest;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Locale;

/**
 * By how much a batch is short.
 *
 * @param expected the size that it has declared, or else that of its line's largest recent night
 */
public record Shortfall(int runs, int expected, boolean declared) {
  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public String message() {
    return String.format(
        Locale.ROOT,
        declared
            ? "it has %,d of the %,d runs that it declared"
            : "it has %,d runs, and a recent night of its line had %,d; if that is meant, declare"
                + " its size with --runs",
        runs,
        expected);
  }
}
