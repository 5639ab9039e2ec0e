package io.cutcheck.view.digest;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * How a batch stands against one suite. The gate's exit code, the digest, the page and the JUnit
 * file all follow from this. Where several apply, the one declared last wins.
 */
public enum BatchState {
  PASSED(0, "it passes"),
  WARNED(0, "it passes, with warnings"),
  EXCUSED(0, "it has failures, but only old or muted ones"),
  RUNNING(3, "verdicts are still to come"),
  SHORT(3, "it is short of runs"),
  INCOMPLETE(3, "not every run is decided"),
  OUTDATED(3, "it has changed since its gate, and must be gated again"),
  UNANSWERED(3, "an earlier version gated it and kept no answer, so it must be gated again"),
  DOUBTED(2, "--strict fails on a warning, or on a verdict that is confirmed only in part"),
  INVALID(2, "it has a rejected run, an invalid query or no run at all"),
  FAILED(1, "it has a failure that nothing excuses"),
  ERROR(4, "cutcheck itself failed on a question");

  private final int exit;
  private final String inWords;

  BatchState(int exit, String inWords) {
    this.exit = exit;
    this.inWords = inWords;
  }

  /**
   * @param unexcused whether any of the failures that are grouped is neither old nor muted
   */
  public static BatchState of(BatchDigest digest, boolean isShort, boolean unexcused) {
    var states = EnumSet.of(digest.runs() > 0 ? PASSED : isShort ? SHORT : INVALID);
    states.add(digest.running() > 0 ? RUNNING : PASSED);
    states.add(isShort ? SHORT : PASSED);
    boolean unreached = digest.queries().stream().anyMatch(BatchDigest.Row::unreached);
    states.add(unexcused || unreached ? FAILED : PASSED);
    Stream.concat(
            digest.notices().stream(),
            digest.queries().stream().flatMap(row -> row.groups().stream()))
        .forEach(group -> states.add(of(group)));
    return states.stream().max(Comparator.naturalOrder()).orElseThrow();
  }

  /** Whatever lacks a verdict, or a fingerprint, may hide a new failure. */
  private static BatchState of(BatchDigest.Group group) {
    return switch (BatchDigest.Kind.valueOf(group.kind().toUpperCase(Locale.ROOT))) {
      case FAILED -> group.key().equals(RunGroups.UNREAD) ? INCOMPLETE : EXCUSED;
      case ERROR -> ERROR;
      case REJECTED, INVALID -> INVALID;
      case INCOMPLETE, UNCHECKED -> INCOMPLETE;
      case WARNED -> WARNED;
    };
  }

  /** As {@code --strict} has it, if there is a doubt. */
  public BatchState doubted() {
    return compareTo(DOUBTED) < 0 ? DOUBTED : this;
  }

  /** Whether no gate has said this: it stands in for an answer that is missing. */
  public boolean needsGate() {
    return this == OUTDATED || this == UNANSWERED;
  }

  /** That of {@code --fail-on-new}. */
  public int exit() {
    return exit;
  }

  /** A clause about the batch. */
  public String inWords() {
    return inWords;
  }

  @JsonValue
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
