package io.cutcheck.detect.induction;

import io.cutcheck.detect.formula.EventChanges;
import io.cutcheck.detect.order.Reachability;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;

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

  /** Likewise those of two events, in the halves of a long, until they are reduced. */
  private Long2LongOpenHashMap pairs = new Long2LongOpenHashMap();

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
    } else if (factors.size() == 2) {
      int one = factors.getInt(0);
      int other = factors.getInt(1);
      long pair = (long) Math.min(one, other) << Integer.SIZE | Math.max(one, other);
      if (pairs.addTo(pair, amount) == -amount) {
        pairs.remove(pair);
      }
    } else {
      addProduct(factors, amount);
    }
  }

  private void addProduct(IntList factors, long amount) {
    int[] sorted = factors.toIntArray();
    Arrays.sort(sorted);
    IntList key = IntArrayList.wrap(sorted);
    if (products.addTo(key, amount) == -amount) {
      products.removeLong(key);
    }
  }

  int productCount() {
    return products.size() + pairs.size();
  }

  /** Makes room for the products of so many more addends. False if there are too many already. */
  boolean makeRoom(int addends) {
    mostProducts += (long) PRODUCTS_PER_ADDEND * addends;
    return productCount() <= mostProducts;
  }

  /** Just after {@link #reduce}. */
  void forEachProduct(ObjLongConsumer<IntList> action) {
    products.object2LongEntrySet().forEach(it -> action.accept(it.getKey(), it.getLongValue()));
  }

  /** Drops from each term the events that precede another. Most have cancelled before this asks. */
  void reduce() {
    for (var pair : pairs.long2LongEntrySet()) {
      long both = pair.getLongKey();
      addProduct(IntList.of((int) (both >> Integer.SIZE), (int) both), pair.getLongValue());
    }
    pairs = new Long2LongOpenHashMap();
    var unreduced = products;
    products = new Object2LongLinkedOpenHashMap<>();
    unreduced.forEach(
        (factors, amount) -> {
          IntList latest = new IntArrayList(factors);
          latest.removeIf((int event) -> precedesOneOf(event, factors));
          if (latest.size() == 1) {
            linear.add(latest.getInt(0), amount);
          } else {
            addProduct(latest, amount);
          }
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
    pairs = new Long2LongOpenHashMap();
    products = new Object2LongLinkedOpenHashMap<>();
    return new EventInduction.Terms(linear.drain(), kept);
  }
}
