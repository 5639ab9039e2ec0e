package io.cutcheck.verify.induction;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.order.Precedence;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.sums.EventWeightsBuilder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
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

  /** By a product of two events, the less in the high half, its factor. None is 0. */
  private Long2LongOpenHashMap pairs = new Long2LongOpenHashMap();

  /** The same for more events, which ascend. */
  private Map<IntList, Long> products = new HashMap<>();

  Polynomial(Precedence order, Meter meter) {
    this.order = order;
    this.run = order.order.run();
    this.meter = meter;
    this.linear = new EventWeightsBuilder(run, meter);
  }

  /** The events may come in any order, and several on one process. The list is not kept. */
  void add(IntList given, long factor) {
    IntList events = given.size() == 1 ? given : lastOfEachProcess(given);
    if (events.size() == 1) {
      linear.add(events.getInt(0), factor);
      return;
    }
    meter.charge(events.size() == 2 ? 10 : 40);
    if (events.size() == 2) {
      long pair = (long) events.getInt(0) << Integer.SIZE | events.getInt(1);
      if (Math.addExact(pairs.addTo(pair, factor), factor) == 0) {
        pairs.remove(pair);
      }
    } else {
      products.merge(events, factor, (a, b) -> Math.addExact(a, b) == 0 ? null : a + b);
    }

    if (pairs.size() + products.size() > CheckerLimits.scaled(CheckerLimits.MOST_PRODUCTS, run)) {

      throw new CheckerLimitReached("a sum has too many products");
    }
  }

  private IntList lastOfEachProcess(IntList given) {
    int[] events = given.toIntArray();
    IntArrays.quickSort(events);
    int count = 0;
    for (int event : events) {
      count -= count > 0 && run.processOf(events[count - 1]) == run.processOf(event) ? 1 : 0;
      events[count++] = event;
    }
    return IntArrayList.wrap(events, count);
  }

  /** Most products have cancelled by now. Only for the others is the order asked. */
  boolean isLinear() {
    Map<IntList, Long> given = products;
    Long2LongMap givenPairs = pairs;
    products = new HashMap<>();
    pairs = new Long2LongOpenHashMap(givenPairs.size());
    for (Long2LongMap.Entry pair : givenPairs.long2LongEntrySet()) {
      addLatest(
          IntList.of((int) (pair.getLongKey() >> Integer.SIZE), (int) pair.getLongKey()),
          pair.getLongValue());
    }
    given.forEach(this::addLatest);
    return pairs.isEmpty() && products.isEmpty();
  }

  private void addLatest(IntList events, long factor) {
    IntList latest = new IntArrayList(events);
    latest.removeIf(event -> events.intStream().anyMatch(it -> follows(it, event)));
    add(latest, factor);
  }

  private boolean follows(int later, int event) {
    meter.charge(20);
    return later != event
        && order.needs(
            run.processOf(later), run.number(later), run.processOf(event), run.number(event));
  }
}
