package io.cutcheck.detect.linear;

import io.cutcheck.detect.formula.Flight;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.Linear;
import io.cutcheck.detect.formula.Linears;
import io.cutcheck.detect.formula.Steps;
import io.cutcheck.detect.order.Implications;
import io.cutcheck.detect.order.Order;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The parts of a conjunction, sorted into regular, linear, post-linear and other ones. */
public final class Conjunction {
  private final Order order;
  private final List<Steps> locals = new ArrayList<>();
  private final List<Flight> quiet = new ArrayList<>();
  private final List<Linear> chases = new ArrayList<>();
  private final List<Linear> linear = new ArrayList<>();
  private final List<Linear> postLinear = new ArrayList<>();
  private final List<Formula> irregular = new ArrayList<>();

  public Conjunction(List<Formula> parts, Order order, Linears linears) {
    this.order = order;
    for (Formula part : parts) {
      if (part instanceof Formula.Local(Steps holds)) {
        locals.add(holds);
      } else if (Flight.noneIn(part) != null) {
        quiet.add(Flight.noneIn(part));
      } else {
        addSum(part, linears.of(part).filter(sum -> !sum.exact()).orElse(null));
      }
    }
  }

  private void addSum(Formula part, Linear sum) {
    if (sum != null && Regular.isChase(sum)) {
      chases.add(sum);
      return;
    }
    irregular.add(part);
    if (sum != null && Elimination.accepts(sum, true)) {
      linear.add(sum);
    } else if (sum != null && Elimination.accepts(sum, false)) {
      postLinear.add(sum);
    }
  }

  public boolean hasRegularParts() {
    return !locals.isEmpty() || !quiet.isEmpty() || !chases.isEmpty();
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

  /** The least cut at which the regular and linear parts hold. */
  public Optional<int[]> leastCut() {
    return firstCut(true, linear);
  }

  /** The greatest cut at which the regular and post-linear parts hold. */
  public Optional<int[]> greatestCut() {
    return firstCut(false, postLinear);
  }

  /** The cuts from the given one on at which the regular parts hold. */
  public Optional<Order> slice(int[] least) {
    Implications implications = quietEdges();
    locals.forEach(holds -> Regular.addLocal(holds, order.events(), implications));
    chases.forEach(chase -> Regular.addChase(chase, order.events(), implications));
    for (int process = 0; process < least.length; process++) {
      implications.atLeast(process, least[process]);
    }
    return order.slice(implications);
  }

  private Optional<int[]> firstCut(boolean rising, List<Linear> sums) {
    List<Linear> rules = new ArrayList<>();
    locals.forEach(holds -> rules.add(new Linear(List.of(holds), 1, false)));
    rules.addAll(chases);
    rules.addAll(sums);
    return Elimination.firstCut(
        order.frontier(rising, quietEdges()), order.events().processCount(), rules);
  }

  private Implications quietEdges() {
    Implications implications = new Implications(order.events());
    quiet.forEach(flight -> Regular.addQuiet(flight, order.trace(), implications));
    return implications;
  }
}
