package io.cutcheck.detect;

import io.cutcheck.query.Schedule;
import io.cutcheck.query.proof.Binding;
import io.cutcheck.query.proof.Derivation;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The engine's answer to a query, before the independent checker has confirmed it. */
public sealed interface Decision {
  /** The names of the rules that answered, joined by "+". */
  String method();

  /** The steps that prove it, where a witness or a schedule is not the whole evidence. */
  default Optional<Derivation> derivation() {
    return Optional.empty();
  }

  /**
   * There is a derivation exactly for {@code definitely}. The tuple spares the checker a search.
   */
  record Held(String method, int[] witness, Optional<Derivation> derivation, List<Binding> tuple)
      implements Decision {
    public Held(String method, int[] witness) {
      this(method, witness, Optional.empty(), List.of());
    }
  }

  /** {@code coverage} says in words how the whole space was covered. */
  record NeverHeld(String method, String coverage, Derivation refutation) implements Decision {
    @Override
    public Optional<Derivation> derivation() {
      return Optional.of(refutation);
    }
  }

  /**
   * A schedule is large and seldom wanted, so it is made on request. There is a derivation if the
   * predicate is never true.
   */
  record Avoidable(String method, Supplier<Schedule> schedule, Optional<Derivation> derivation)
      implements Decision {
    public Avoidable(String method, Supplier<Schedule> schedule) {
      this(method, schedule, Optional.empty());
    }
  }

  record Incomplete(String method, String coverage, long suggestedBudget) implements Decision {}
}
