package io.cutcheck.detect.linear;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Implications;
import io.cutcheck.detect.order.MovingCut;
import io.cutcheck.query.meter.Meter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The parts of a conjunction, sorted into regular, linear, post-linear and other ones. */
public final class ClassifiedConjuncts {
  private static final int STEPS_PER_PROCESS = 16;

  private final EventOrder order;
  private final List<StepFunction> locals = new ArrayList<>();
  private final List<InFlightSum> quiet = new ArrayList<>();

  private final List<LinearConstraint> linear = new ArrayList<>();
  private final List<LinearConstraint> postLinear = new ArrayList<>();
  private final List<Formula> irregular = new ArrayList<>();
  private final List<LinearConstraint> pairs = new ArrayList<>();
  private final List<Formula> beyondPairs = new ArrayList<>();

  public ClassifiedConjuncts(List<Formula> parts, EventOrder order, Linearizer linearizer) {
    this.order = order;
    for (Formula part : parts) {
      if (part instanceof Formula.Local(StepFunction holds)) {
        locals.add(holds);
      } else if (InFlightSum.noneIn(part) != null) {
        quiet.add(InFlightSum.noneIn(part));
      } else {
        addSum(part, linearizer.of(part).orElse(null));
      }
    }
  }

  private void addSum(Formula part, LinearConstraint sum) {

    irregular.add(part);
    if (sum != null && sum.parts().size() == 2) {
      pairs.add(sum);
    } else {
      beyondPairs.add(part);
    }
    if (sum != null && StateElimination.accepts(sum, true)) {
      linear.add(sum);
    } else if (sum != null && StateElimination.accepts(sum, false)) {
      postLinear.add(sum);
    }
  }

  public boolean hasRegularParts() {
    return !locals.isEmpty() || !quiet.isEmpty();
  }

  public boolean hasLinearParts() {
    return hasRegularParts() || !linear.isEmpty();
  }

  public boolean hasPostLinearParts() {
    return !postLinear.isEmpty();
  }

  /** What is left to decide on the {@link #slice}. */
  public List<Formula> irregularParts() {
    return irregular;
  }

  /** The same without the comparisons of two processes, which the slice mostly sees to. */
  public List<Formula> partsBeyondPairs() {
    return beyondPairs;
  }

  /** The least cut at which the regular and linear parts hold. */
  public Optional<int[]> leastCut(Meter meter) {
    return firstCut(true, linear, meter);
  }

  /** The greatest cut at which the regular and post-linear parts hold. */
  public Optional<int[]> greatestCut(Meter meter) {
    return firstCut(false, postLinear, meter);
  }

  /** The cuts from the given one on at which the regular parts hold. */
  public Optional<EventOrder> slice(int[] least) {
    Implications implications = quietEdges();
    locals.forEach(holds -> SliceEdges.addLocal(holds, order.events(), implications));

    pairs.forEach(pair -> SliceEdges.addPair(pair, order.events(), implications));
    for (int process = 0; process < least.length; process++) {
      implications.atLeast(process, least[process]);
    }
    return order.slice(implications);
  }

  /** It costs the events that it passes, which are few if the processes keep to themselves. */
  private Optional<int[]> firstCut(boolean rising, List<LinearConstraint> sums, Meter meter) {
    List<LinearConstraint> rules = new ArrayList<>();
    locals.forEach(holds -> rules.add(new LinearConstraint(List.of(holds), 1, false)));

    rules.addAll(sums);
    MovingCut frontier = order.frontier(rising, quietEdges());
    int[] start = rising ? order.least() : order.greatest();
    Optional<int[]> cut = StateElimination.firstCut(frontier, start.length, rules);
    long steps = 0;
    for (int process = 0; process < start.length; process++) {
      steps += STEPS_PER_PROCESS + Math.abs(frontier.state(process) - start[process]);
    }
    meter.charge(quiet.isEmpty() ? steps : steps + order.openCount());
    return cut;
  }

  private Implications quietEdges() {
    Implications implications = new Implications(order.events());
    quiet.forEach(flight -> SliceEdges.addQuiet(flight, order.trace(), implications));
    return implications;
  }
}
