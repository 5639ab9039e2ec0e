package io.cutcheck.detect.plan;

import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.Query;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Takes a query as far as a table of rules goes. A plan depends on the run, the query and the
 * meter's limit alone: what is kept from one query to the next saves time and changes nothing. Safe
 * to share between threads.
 */
public final class Planner {
  private final EventOrder order;
  private final List<RuleEntry<?>> table;
  private final Map<Class<?>, Object> shared = new ConcurrentHashMap<>();

  public Planner(EventOrder whole, List<RuleEntry<?>> table) {
    this.order = whole;
    this.table = table;
  }

  public Plan plan(Query query, Meter meter) {
    RuleDriver driver = new RuleDriver(table, meter);
    Goal goal = new SymbolicGoal(query.modality(), query.predicate(), order);
    try {
      return driver.planFor(new PlanningContext(order, driver, shared, meter).solve(goal));
    } catch (OutOfSteps _) {
      return driver.planFor(goal.undecided());
    }
  }
}
