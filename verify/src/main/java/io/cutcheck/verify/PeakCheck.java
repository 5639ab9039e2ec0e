package io.cutcheck.verify;

import io.cutcheck.query.BoundWitness;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Query;
import io.cutcheck.query.Question;
import io.cutcheck.query.Tolerance;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.proof.Binding;
import io.cutcheck.query.proof.Proof;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Checks what a verdict says of a {@code highest}, {@code lowest} or {@code finally}, as claims
 * about cuts.
 */
record PeakCheck(Verifier verifier, Question peak) {
  private static final String AT_LEAST = "at_least";
  private static final String AT_MOST = "at_most";
  private static final List<String> BOUNDS = List.of(AT_LEAST, AT_MOST);

  /** Whether it claims something of a peak, though it may be incomplete. */
  static boolean hasBounds(Verdict verdict) {
    return BOUNDS.stream().anyMatch(verdict.details()::containsKey);
  }

  /** Whether all that the two verdicts say of one peak can be true. */
  static boolean agree(Verdict one, Verdict other) {
    return Math.max(end(one, AT_LEAST, Long.MIN_VALUE), end(other, AT_LEAST, Long.MIN_VALUE))
        <= Math.min(end(one, AT_MOST, Long.MAX_VALUE), end(other, AT_MOST, Long.MAX_VALUE));
  }

  private static long end(Verdict verdict, String key, long unbounded) {
    return bound(verdict, key)
        .orElse(verdict.outcome() instanceof Outcome.Measured it ? it.value() : unbounded);
  }

  /**
   * The value that a measured peak claims never to pass. Empty if its bounds don't allow that
   * status.
   */
  private Optional<Long> limitOf(Verdict verdict, long value) {
    Optional<Tolerance> tolerance = Tolerance.in(verdict).filter(it -> !it.isNone());
    if (tolerance.isEmpty()) {
      return Optional.of(value).filter(_ -> !hasBounds(verdict));
    }
    boolean highest = peak.query().modality() == Modality.HIGHEST;
    return bound(verdict, highest ? AT_MOST : AT_LEAST)
        .filter(_ -> bound(verdict, highest ? AT_LEAST : AT_MOST).equals(Optional.of(value)))
        .filter(
            limit ->
                (highest ? limit >= value : limit <= value)
                    && tolerance.get().allows(value, limit));
  }

  private static Optional<Long> bound(Verdict verdict, String key) {
    try {
      return Optional.ofNullable(verdict.details().get(key)).map(it -> Long.valueOf(it.toJson()));
    } catch (NumberFormatException _) {
      return Optional.empty();
    }
  }

  Finding of(Verdict verdict, Optional<Proof> proof, List<Binding> hints) {
    if (peak.query().modality() == Modality.FINALLY) {
      return atTheEnd(verdict);
    }
    if (verdict.outcome() instanceof Outcome.Measured it) {
      return limitOf(verdict, it.value())
          .map(limit -> measured(it, limit, proof, hints))
          .orElse(Finding.refused("it is measured, but has the bounds of an incomplete peak"));
    }
    return bounds(verdict, proof, hints);
  }

  private Finding atTheEnd(Verdict verdict) {
    if (!(verdict.outcome() instanceof Outcome.Measured it) || hasBounds(verdict)) {
      return Finding.refused("a \"finally\" has no bounds");
    }
    Finding reached = isTrueAt(peak.query().reaching(it.value()), it.witness(), List.of());
    if (reached.level() != Finding.Level.IN_FULL) {
      return about("that it is " + it.value(), reached);
    }
    return Arrays.equals(VerdictCheck.cutOf(it.witness(), verifier.run()), verifier.run().fullCut())
        ? Finding.inFull("it is " + it.value() + " at the full cut")
        : Finding.refused("its witness is not the full cut");
  }

  /**
   * A peak is two claims: its value is reached at the witness, and its limit is passed at no cut.
   */
  private Finding measured(
      Outcome.Measured outcome, long limit, Optional<Proof> proof, List<Binding> hints) {
    Finding neverPassed = neverPassed(limit, proof);
    boolean isExact = limit == outcome.value();
    Finding reached =
        isTrueAt(
            neverPassed.level() == Finding.Level.IN_FULL && isExact
                ? peak.query().reachingItsLimit(outcome.value())
                : peak.query().reaching(outcome.value()),
            outcome.witness(),
            hints);
    if (reached.level() != Finding.Level.IN_FULL) {
      return about("that it reaches " + outcome.value(), reached);
    }
    return neverPassed.level() == Finding.Level.IN_FULL
        ? Finding.inFull(
            "it is %s at its witness, and beyond %s at no cut"
                .formatted(outcome.value(), isExact ? "that" : limit))
        : about("that it never passes " + limit, neverPassed);
  }

  private Finding isTrueAt(Query claim, Outcome.Witness witness, List<Binding> hints) {
    return verifier.verify(
        peak.withQuery(claim), new Outcome.Held("", witness), Optional.empty(), hints);
  }

  /** A bound of an incomplete peak that comes without evidence is tried unaided. */
  private Finding bounds(Verdict verdict, Optional<Proof> proof, List<Binding> hints) {
    boolean highest = peak.query().modality() == Modality.HIGHEST;
    List<String> notes = new ArrayList<>(List.of("it is " + verdict.status().word()));
    for (String key : BOUNDS.stream().filter(verdict.details()::containsKey).toList()) {
      Long bound = bound(verdict, key).orElse(null);
      if (bound == null) {
        return Finding.refused(key + " is no integer");
      }
      Optional<Boolean> isTrue;
      if (key.equals(AT_LEAST) != highest) {
        isTrue = isShown(neverPassed(bound, proof));
      } else if (verdict.details().get(BoundWitness.KEY) instanceof BoundWitness(var cut)) {
        isTrue = isShown(isTrueAt(peak.query().reachingItsLimit(bound), cut, hints));
      } else {
        isTrue = isReached(bound, highest);
      }
      if (!isTrue.orElse(true)) {
        return Finding.refused(key + " = " + bound + " is false, or its evidence is");
      }
      notes.add(key + " = " + bound + (isTrue.isPresent() ? " is true" : " is taken on trust"));
    }
    return Finding.unconfirmed(String.join("; ", notes));
  }

  /** With no proof to fault, a refusal means a cut beyond the value before it. */
  private Optional<Boolean> isReached(long value, boolean highest) {
    return value == (highest ? Long.MIN_VALUE : Long.MAX_VALUE)
        ? Optional.of(true)
        : isShown(neverPassed(highest ? value - 1 : value + 1, Optional.empty())).map(it -> !it);
  }

  /** Empty if the checker can't tell. */
  private static Optional<Boolean> isShown(Finding claim) {
    return claim.isOpen() ? Optional.empty() : Optional.of(!claim.isRefused());
  }

  private Finding neverPassed(long value, Optional<Proof> proof) {
    return verifier.verify(
        peak.withQuery(peak.query().passing(value)),
        new Outcome.NeverHeld("", ""),
        proof,
        List.of());
  }

  private static Finding about(String claim, Finding finding) {
    return new Finding(finding.level(), claim + ": " + finding.note());
  }
}
