package io.cutcheck.view.digest;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Locale;

/**
 * By how much a batch is short.
 *
 * @param runs how many it has, the rejected ones included
 * @param expected the size that it has declared, or else that of its line's largest recent night
 * @param deleted whether the batch is gone, but for as many pinned runs as are expected
 * @param stopped whether its sender has given up on it, as {@code --max-failures} does
 */
public record Shortfall(
    int runs,
    int expected,
    boolean declared,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean deleted,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean stopped) {
  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public String message() {
    if (stopped) {
      return "it was stopped early, as by --max-failures, and never passes";
    }
    if (deleted) {
      return "it was deleted, and the runs that pins have kept count in no batch";
    }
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
