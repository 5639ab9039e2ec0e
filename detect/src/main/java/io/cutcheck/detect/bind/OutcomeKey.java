package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.Term;
import java.util.List;

/**
 * Hash keys for what the body of an aggregate comes to. Small outcomes are the same if they are
 * equal; large ones only if they are one object, since comparing them would cost too much.
 */
final class OutcomeKey {
  private record Identity(Object object) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Identity identity && identity.object == object;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(object);
    }
  }

  private OutcomeKey() {}

  /** The outcome is a formula, a term, or an option of the two. */
  static Object of(Object outcome) {
    return switch (outcome) {
      case Formula.Truth _, Formula.Local _, Term.Constant _ -> outcome;
      case Term.Option(Formula guard, Term value) -> List.of(of(guard), of(value));
      default -> new Identity(outcome);
    };
  }
}
