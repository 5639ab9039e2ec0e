package io.cutcheck.detect.plan;

import java.util.Optional;

/**
 * One way to decide a kind of goal. A rule has no state. It may solve subgoals through its context,
 * must charge its work to the context's meter, and must give the same conclusion every time.
 */
@FunctionalInterface
public interface Rule<G extends Goal> {
  /**
   * Any conclusion ends the work on this goal, an {@link Conclusion.Open} one too.
   *
   * @return empty to pass the goal on to the next rule
   */
  Optional<Conclusion> apply(G goal, PlanningContext context);
}
