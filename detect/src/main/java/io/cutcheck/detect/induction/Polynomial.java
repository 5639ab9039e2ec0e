package io.cutcheck.detect.induction;

import io.cutcheck.detect.formula.EventChanges;
import io.cutcheck.detect.order.Reachability;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;

/**
 * A function of cuts, as a sum of <em>terms</em>. Each is an amount that counts where the cut has
 * all of some events. Once no event of a term precedes another, two polynomials are equal at all
 * consistent cuts only if they have the same terms (Möbius inversion). One instance serves many
 * sums in turn.
 */
final class Polynomial {
  // So many products may wait for the addends that cancel them, and so many more for each addend.
  private static final int FREE_PRODUCTS = 100_000;
  private static final int PRODUCTS_PER_ADDEND = 4;

  private final Events events;
  private final Reachability reachability;

  /** The terms of one event. */
  final EventChanges linear;

  /** The terms of several events, which ascend. No amount is 0. */
  private Object2LongLinkedOpenHashMap<IntList> products = new Object2LongLinkedOpenHashMap<>();

  private long mostProducts = FREE_PRODUCTS;

  Polynomial(Events events, Reachability reachability) {
    this.events = events;
    this.reachability = reachability;
    this.linear = new EventChanges(events);
  }

  /** The events are copied. */
  void add(IntList factors, long amount) {
    if (factors.size() == 1) {
      linear.add(factors.getInt(0), amount);
      return;
    }
    int[] sorted = factors.toIntArray();
    Arrays.sort(sorted);
    IntList key = IntArrayList.wrap(sorted);
    if (products.addTo(key, amount) == -amount) {
      products.removeLong(key);
    }
  }

  int productCount() {
    return products.size();
  }

  /** Makes room for the products of so many more addends. False if there are too many already. */
  boolean makeRoom(int addends) {
    mostProducts += (long) PRODUCTS_PER_ADDEND * addends;
    return products.size() <= mostProducts;
  }

  void forEachProduct(BiConsumer<IntList, Long> action) {
    products.forEach(action);
  }

  /** Drops from each term the events that precede another. Most have cancelled before this asks. */
  void reduce() {
    var unreduced = products;
    products = new Object2LongLinkedOpenHashMap<>();
    unreduced.forEach(
        (factors, amount) -> {
          IntList latest = new IntArrayList(factors);
          latest.removeIf((int event) -> precedesOneOf(event, factors));
          add(latest, amount);
        });
  }

  private boolean precedesOneOf(int event, IntList others) {
    for (int at = 0; at < others.size(); at++) {
      int other = others.getInt(at);
      if (reachability.isBefore(
          events.processOf(event),
          events.numberOf(event),
          events.processOf(other),
          events.numberOf(other))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the terms, less the products that have an unwanted event, and leaves none at all. */
  EventInduction.Terms drain(IntPredicate wanted) {
    List<IntList> kept =
        products.keySet().stream().filter(it -> it.intStream().allMatch(wanted)).toList();
    mostProducts = FREE_PRODUCTS;
    products = new Object2LongLinkedOpenHashMap<>();
    return new EventInduction.Terms(linear.drain(), kept);
  }
}
