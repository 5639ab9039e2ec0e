package io.cutcheck.view.digest;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * What the gate says of a batch and a suite.
 *
 * @param line the line whose next night it is, or null
 * @param base the line with which it is only compared, or null
 * @param excusedBy whose failures are old: "line", "base" or "since"; null if nobody's
 * @param news how many of its issues are alarming
 * @param doubted whether {@code --strict} fails on it: for a warning, or a verdict that is
 *     confirmed only in part
 * @param whole whether it is neither short nor in doubt after a forced rebuild
 */
public record Judgement(
    BatchState state,
    String line,
    String base,
    String excusedBy,
    int news,
    boolean doubted,
    boolean whole) {
  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public int exit() {
    return state.exit();
  }

  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public String message() {
    return state.inWords() + (doubted && exit() == 0 ? "; with --strict it exits with 2" : "");
  }
}
