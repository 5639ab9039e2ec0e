package io.cutcheck.detect.plan;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Applies the table's rules to the goals of one question, in order, and records what they did. */
final class RuleDriver {
  /** A rule that found nothing in fewer steps, and had no subgoals, is left out of the tree. */
  private static final long LEAST_STEPS_SHOWN = 100_000;

  /** A rule that is being applied, with what its subgoals have come to. */
  private static final class Frame {
    final List<PlanNode> children = new ArrayList<>(0);
    final Set<RuleEntry<?>> refutedBy = new LinkedHashSet<>(0);
    Set<RuleEntry<?>> lastFoundBy = Set.of();
    Class<?> lastFound;

    /**
     * A refutation rests on all refuted subgoals, and any other conclusion on the last of its kind.
     */
    Set<RuleEntry<?>> methodsBehind(Conclusion conclusion) {
      boolean refutation =
          conclusion instanceof Conclusion.Refuted
              || conclusion instanceof Conclusion.Avoided avoided
                  && avoided.neverTrue().isPresent();
      if (lastFound == conclusion.getClass()) {
        return lastFoundBy;
      }
      return refutation ? refutedBy : Set.of();
    }

    void subgoalEnded(Conclusion conclusion, Set<RuleEntry<?>> methods) {
      if (conclusion instanceof Conclusion.Refuted) {
        refutedBy.addAll(methods);
      } else {
        lastFound = conclusion.getClass();
        lastFoundBy = methods;
      }
    }
  }

  private final List<RuleEntry<?>> table;
  private final Meter meter;
  private Frame current = new Frame();

  RuleDriver(List<RuleEntry<?>> table, Meter meter) {
    this.table = table;
    this.meter = meter;
  }

  Conclusion solve(Goal goal, PlanningContext context) {
    for (RuleEntry<?> entry : table) {
      if (entry.goalType() == goal.getClass()) {
        Optional<Conclusion> conclusion = apply(entry, goal, context);
        if (conclusion.isPresent()) {
          return conclusion.get();
        }
      }
    }
    return goal.undecided();
  }

  Plan planFor(Conclusion conclusion) {
    return new Plan(conclusion, List.copyOf(current.methodsBehind(conclusion)), current.children);
  }

  private Optional<Conclusion> apply(RuleEntry<?> entry, Goal goal, PlanningContext context) {
    Frame parent = current;
    Frame frame = new Frame();
    long before = meter.used();
    String result = "stopped at a limit";
    boolean applied = true;
    current = frame;
    try {
      Optional<Conclusion> conclusion = entry.applyTo(goal, context);
      applied = conclusion.isPresent();
      result = applied ? PlanNode.resultOf(conclusion.get()) : "no answer";
      if (applied) {
        Set<RuleEntry<?>> behind = frame.methodsBehind(conclusion.get());
        Set<RuleEntry<?>> methods =
            new LinkedHashSet<>(entry.isMethod() || behind.isEmpty() ? Set.of(entry) : Set.of());
        methods.addAll(behind);
        parent.subgoalEnded(conclusion.get(), methods);
      }
      return conclusion;
    } catch (OutOfSteps outOfSteps) {
      if (context.meter().remaining() == 0) {
        throw outOfSteps;
      }
      // Only the share that the rule gave itself has run out, so the next rule still has its turn.
      return Optional.empty();
    } finally {
      current = parent;
      long steps = meter.used() - before;
      if (applied || steps >= LEAST_STEPS_SHOWN || !frame.children.isEmpty()) {
        new PlanNode(entry, result, steps, frame.children).addTo(parent.children);
      }
    }
  }
}
