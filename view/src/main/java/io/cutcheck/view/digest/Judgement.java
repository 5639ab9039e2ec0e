package io.cutcheck.view.digest;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/**
 * What the gate says of a batch and a suite.
 *
 * @param line the line whose next night it is, or null
 * @param base the line with which it is only compared, or null
 * @param excusedBy whose failures are old: "line", "base" or "since"; null if nobody's
 * @param noNights whether that is a line which had no earlier night of the suite
 * @param news how many of its issues are alarming
 * @param doubted whether {@code --strict} fails on it: for a warning, or a verdict that is
 *     confirmed only in part
 * @param whole whether it neither lacks a run nor is in doubt after a forced rebuild
 */
public record Judgement(
    BatchState state,
    String line,
    String base,
    String excusedBy,
    boolean noNights,
    int news,
    boolean doubted,
    boolean whole,
    Source source) {

  /** Whose answer it is. */
  public enum Source {
    /** The batch's standing. */
    RECORDED(""),
    /**
     * For one caller, whose token only reads, who has named another batch, or who was overtaken.
     */
    UNRECORDED("This answer is not recorded, and is no part of the batch's standing."),
    PREVIEW("No gate's answer is recorded, so this is what a gate would say now."),
    EXPLORATORY(
        "This suite was only asked, and never gated. It is no part of the batch's standing.");

    private final String remark;

    Source(String remark) {
      this.remark = remark;
    }

    String remark() {
      return remark;
    }

    @JsonValue
    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Judgement as(BatchState other, Source from) {
    return new Judgement(other, line, base, excusedBy, noNights, news, doubted, whole, from);
  }

  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public int exit() {
    return state.exit();
  }

  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public String message() {
    return state.inWords() + (doubted && exit() == 0 ? "; with --strict it exits with 2" : "");
  }

  /** Sentences that every view puts beside it. May be empty. */
  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public String remark() {
    if (!noNights || source == Source.EXPLORATORY) {
      return source.remark();
    }
    return "That line has no earlier night of this suite, so no failure is old%s %s"
        .formatted(base == null ? "." : ". Is its name right?", source.remark())
        .strip();
  }
}
