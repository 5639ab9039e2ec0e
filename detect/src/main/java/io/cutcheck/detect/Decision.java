package io.cutcheck.detect;

import io.cutcheck.query.Schedule;
import io.cutcheck.query.proof.Proof;
import java.util.function.Supplier;

/** What detection found out, before the independent checker has seen it. */
public sealed interface Decision {
  /** The name of the method that answered. */
  String method();

  /** The proof matters only for {@code definitely}. Proofs are made on request. */
  record Held(String method, int[] witness, Supplier<Proof> proof) implements Decision {
    public Held(String method, int[] witness) {
      this(method, witness, () -> Proof.UNAIDED);
    }
  }

  /** {@code coverage} says in words how the whole space was covered. */
  record NeverHeld(String method, String coverage, Supplier<Proof> proof) implements Decision {
    public NeverHeld(String method, String coverage) {
      this(method, coverage, () -> Proof.UNAIDED);
    }
  }

  /** A schedule is large and seldom wanted, so it is made on request. */
  record Avoidable(String method, Supplier<Schedule> schedule) implements Decision {}

  record Incomplete(String method, String coverage, long suggestedBudget) implements Decision {}
}
