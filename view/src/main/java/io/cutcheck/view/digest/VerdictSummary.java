package io.cutcheck.view.digest;

import io.cutcheck.check.Certification;
import io.cutcheck.check.Reason;
import io.cutcheck.query.Cause;
import io.cutcheck.query.Expectation;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.view.digest.BatchDigest.Kind;
import io.cutcheck.view.issues.Subjects;
import io.cutcheck.view.text.Truncation;
import java.util.List;
import java.util.Optional;

/**
 * What a digest needs of a verdict.
 *
 * @param key what a verdict that needs attention is grouped by; null if it is not yet read
 * @param leadUp the sorts of event on the way to its failure, each once
 * @param furtherKeys its other causes in the same run
 */
public record VerdictSummary(
    Status status,
    boolean warned,
    boolean partlyConfirmed,
    String key,
    List<String> leadUp,
    Subjects subjects,
    List<String> furtherKeys) {
  static final int LONGEST_KEY = 200;

  /** Of a verdict whose reason is not known. */
  public VerdictSummary(
      Status status, boolean warned, boolean partlyConfirmed, String key, List<String> leadUp) {
    this(status, warned, partlyConfirmed, key, leadUp, Subjects.NONE, List.of());
  }

  public static VerdictSummary of(Verdict verdict) {
    String warning = verdict.warnings().isEmpty() ? "" : verdict.warnings().getFirst();
    Optional<Reason> reason = Reason.in(verdict);
    String key =
        switch (verdict.outcome()) {
          case Outcome.Invalid invalid -> invalid.message().lines().findFirst().orElse("");
          case Outcome.Incomplete _ -> "the budget ran out";
          case Outcome.Cancelled _ -> "cancelled";
          case Outcome.Failed failed -> failed.message();
          case Outcome _ when !verdict.isUnexpected() -> warning;
          case Outcome _ when verdict.text(Cause.DETAIL).orElse(null) instanceof String it -> it;
          case Outcome.Avoidable _ -> "some schedule avoids it";
          case Outcome.NeverHeld _ -> "false at every consistent cut";
          default -> reason.map(Reason::key).orElse("held");
        };
    // Thousands of runs have the same few texts, and a node keeps them all.
    return new VerdictSummary(
        verdict.status(),
        !warning.isEmpty(),
        Certification.isPartial(verdict),
        Truncation.truncate(key, LONGEST_KEY).intern(),
        reason.stream()
            .flatMap(found -> found.leadUp().stream())
            .map(event -> Truncation.truncate(event.description(), LONGEST_KEY).intern())
            .distinct()
            .toList(),
        reason.map(Subjects::of).orElse(Subjects.NONE),
        furtherKeysOf(verdict));
  }

  static List<String> furtherKeysOf(Verdict verdict) {
    return verdict.texts(Cause.FURTHER).stream()
        .map(it -> Truncation.truncate(it, LONGEST_KEY).intern())
        .toList();
  }

  /** Null if the verdict needs no attention, or is still running. */
  public Kind problemKind(Expectation expect) {
    return switch (status) {
      case RUNNING -> null;
      case FAILED -> Kind.ERROR;
      case INVALID -> Kind.INVALID;
      case INCOMPLETE, CANCELLED -> Kind.INCOMPLETE;
      default -> !expect.isMetBy(status) ? Kind.FAILED : warned ? Kind.WARNED : null;
    };
  }
}
