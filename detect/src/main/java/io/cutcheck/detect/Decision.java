package io.cutcheck.detect;

import io.cutcheck.query.Schedule;
import java.util.function.Supplier;

/** What detection found out, before the independent checker has seen it. */
public sealed interface Decision {
  /** The name of the method that answered. */
  String method();

  record Held(String method, int[] witness) implements Decision {}

  /** {@code coverage} says in words how the whole space was covered. */
  record NeverHeld(String method, String coverage) implements Decision {}

  /** A schedule is large and seldom wanted, so it is made on request. */
  record Avoidable(String method, Supplier<Schedule> schedule) implements Decision {}

  record Incomplete(String method, String coverage, long suggestedBudget) implements Decision {}
}
