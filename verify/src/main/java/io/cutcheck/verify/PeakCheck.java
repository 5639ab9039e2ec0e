package io.cutcheck.verify;

import io.cutcheck.query.Modality;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.proof.Binding;
import io.cutcheck.query.proof.Proof;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Checks what a verdict says of a {@code highest} or {@code lowest}, as claims about cuts. */
record PeakCheck(Verifier verifier, Question peak) {
  private static final String AT_LEAST = "at_least";
  private static final String AT_MOST = "at_most";
  private static final List<String> BOUNDS = List.of(AT_LEAST, AT_MOST);

  /** Whether it claims something of a peak, though it may be incomplete. */
  static boolean hasBounds(Verdict verdict) {
    return BOUNDS.stream().anyMatch(verdict.details()::containsKey);
  }

  /** Whether the value is within its bounds, which are integers. */
  static boolean allows(Verdict verdict, long value) {
    return verdict.text(AT_LEAST).map(Long::parseLong).orElse(value) <= value
        && verdict.text(AT_MOST).map(Long::parseLong).orElse(value) >= value;
  }

  Finding of(Verdict verdict, Optional<Proof> proof, List<Binding> hints) {
    if (verdict.outcome() instanceof Outcome.Measured it) {
      return hasBounds(verdict)
          ? Finding.refused("it is measured, but has the bounds of an incomplete peak")
          : measured(it, proof, hints);
    }
    return bounds(verdict);
  }

  /** A peak is two claims: its value is reached at the witness, and is passed at no cut. */
  private Finding measured(Outcome.Measured outcome, Optional<Proof> proof, List<Binding> hints) {
    Finding neverPassed = neverPassed(outcome.value(), proof);
    Finding reached =
        verifier.verify(
            peak.withQuery(
                neverPassed.level() == Finding.Level.IN_FULL
                    ? peak.query().reachingItsLimit(outcome.value())
                    : peak.query().reaching(outcome.value())),
            new Outcome.Held(outcome.method(), outcome.witness()),
            Optional.empty(),
            hints);
    if (reached.level() != Finding.Level.IN_FULL) {
      return about("that it reaches " + outcome.value(), reached);
    }

    return neverPassed.level() == Finding.Level.IN_FULL
        ? Finding.inFull("it is " + outcome.value() + " at its witness, and beyond that at no cut")
        : about("that it never passes " + outcome.value(), neverPassed);
  }

  /** The bounds of an incomplete peak come without evidence, so the checker tries them unaided. */
  private Finding bounds(Verdict verdict) {
    boolean highest = peak.query().modality() == Modality.HIGHEST;
    List<String> notes = new ArrayList<>(List.of("it is " + verdict.status().word()));
    for (String key : BOUNDS.stream().filter(verdict.details()::containsKey).toList()) {
      long bound;
      try {
        bound = Long.parseLong(verdict.text(key).orElse(""));
      } catch (NumberFormatException _) {
        return Finding.refused(key + " is no integer");
      }
      Optional<Boolean> isTrue =
          key.equals(AT_LEAST) == highest
              ? isReached(bound, highest)
              : isPassed(bound).map(passed -> !passed);
      if (!isTrue.orElse(true)) {
        return Finding.refused(key + " = " + bound + " is false");
      }
      notes.add(key + " = " + bound + (isTrue.isPresent() ? " is true" : " is taken on trust"));
    }
    return Finding.unconfirmed(String.join("; ", notes));
  }

  private Optional<Boolean> isReached(long value, boolean highest) {
    return value == (highest ? Long.MIN_VALUE : Long.MAX_VALUE)
        ? Optional.of(true)
        : isPassed(highest ? value - 1 : value + 1);
  }

  /** Empty if the checker can't tell. With no proof to fault, a refusal means a cut beyond it. */
  private Optional<Boolean> isPassed(long value) {
    Finding never = neverPassed(value, Optional.empty());
    return never.isOpen() ? Optional.empty() : Optional.of(never.isRefused());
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
