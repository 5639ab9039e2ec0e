package io.cutcheck.detect.plan;

import java.util.Optional;

/**
 * A line of the table of rules.
 *
 * @param name what reports and {@code explain} call the rule
 * @param summary what it does, as a sentence without its subject
 * @param isMethod whether a verdict's {@code method} names it; a rule that only takes goals apart
 *     is named only if no other is
 */
public record RuleEntry<G extends Goal>(
    Class<G> goalType, String name, Rule<G> rule, String summary, boolean isMethod) {
  public static <G extends Goal> RuleEntry<G> method(
      Class<G> goalType, String name, Rule<G> rule, String summary) {
    return new RuleEntry<>(goalType, name, rule, summary, true);
  }

  public static <G extends Goal> RuleEntry<G> step(
      Class<G> goalType, String name, Rule<G> rule, String summary) {
    return new RuleEntry<>(goalType, name, rule, summary, false);
  }

  Optional<Conclusion> applyTo(Goal goal, PlanningContext context) {
    return rule.apply(goalType.cast(goal), context);
  }
}
