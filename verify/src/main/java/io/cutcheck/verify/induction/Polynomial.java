package io.cutcheck.verify.induction;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.order.Precedence;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.sums.EventWeightsBuilder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.Map;

/**
 * A function of the cut, as a polynomial in variables that are 1 where the cut has an event and
 * otherwise 0. If one event needs another, the product of the two is just the first. Products of
 * concurrent events are independent, so the function is linear exactly if those cancel.
 */
final class Polynomial {
  final EventWeightsBuilder linear;

  private final Precedence order;
  private final Run run;
  private final Meter meter;

  /** By a product of several events, its factor. None is 0. */
  private Map<IntList, Long> products = new HashMap<>();

  Polynomial(Precedence order, Meter meter) {
    this.order = order;
    this.run = order.order.run();
    this.meter = meter;
    this.linear = new EventWeightsBuilder(run, meter);
  }

  /** The events ascend. The list is not kept. */
  void add(IntList events, long factor) {
    if (events.size() == 1) {
      linear.add(events.getInt(0), factor);
      return;
    }
    meter.charge(40);
    products.merge(
        new IntArrayList(events), factor, (a, b) -> Math.addExact(a, b) == 0 ? null : a + b);
    if (products.size() > CheckerLimits.scaled(CheckerLimits.MOST_PRODUCTS, run)) {
      throw new CheckerLimitReached("a sum has too many products");
    }
  }

  /** Most products have cancelled by now. Only for the others is the order asked. */
  boolean isLinear() {
    Map<IntList, Long> given = products;
    products = new HashMap<>();
    for (Map.Entry<IntList, Long> product : given.entrySet()) {
      IntList latest = new IntArrayList(product.getKey());
      latest.removeIf(event -> product.getKey().intStream().anyMatch(it -> follows(it, event)));
      add(latest, product.getValue());
    }
    return products.isEmpty();
  }

  private boolean follows(int later, int event) {
    meter.charge(20);
    return later != event
        && order.needs(
            run.processOf(later), run.number(later), run.processOf(event), run.number(event));
  }
}
