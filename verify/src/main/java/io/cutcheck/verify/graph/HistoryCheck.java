package io.cutcheck.verify.graph;

import io.cutcheck.query.GraphNode;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.verify.history.Invocation;
import io.cutcheck.verify.history.KeyCheck;
import io.cutcheck.verify.history.QueueSemantics;
import io.cutcheck.verify.history.Semantics;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.run.Run;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Settles claims about a {@code not linearizable}. All but {@link #isValid} need it to be valid. A
 * register with unique values goes to the {@link RegisterCheck}, without its {@code differs}; a key
 * that has anything else goes to a {@link KeyCheck}, or has its order replayed.
 */
public final class HistoryCheck {
  private final Tabular.NotLinearizable form;
  private final CheckScope scope;
  private final Run run;
  private final Invocations history;

  private record Order(Run run, CheckScope.EventOrdering events, IntToLongFunction places)
      implements KeyCheck.Ordering {
    static Order ofSchedule(Run run, IntToLongFunction places) {
      return new Order(
          run, (event, other) -> places.applyAsLong(event) <= places.applyAsLong(other), places);
    }

    @Override
    public boolean isNoLater(int event, int other) {
      return place(event) <= place(other) && events.isNoLater(event, other);
    }

    @Override
    public long place(int event) {
      return places.applyAsLong(event);
    }

    @Override
    public int processOf(int time) {
      return time < 0 ? ~time : run.processOf(time);
    }
  }

  public HistoryCheck(Tabular.NotLinearizable form, CheckScope scope) {
    this.form = form;
    this.scope = scope;
    this.run = scope.run();
    this.history = new Invocations(new OperationRows(form, scope), scope);
  }

  /** Whether the operations keep to the rules of the form. */
  public boolean isValid() {
    return history.isValid();
  }

  /** Exact, whatever the derivation. */
  public boolean passesInEverySchedule(Optional<Derivation> derivation) {
    if (!history.uniqueKeys.isEmpty() && !registers().passesInEverySchedule(derivation)) {
      return false;
    }
    BitSet open = (BitSet) history.otherKeys.clone();
    if (!open.isEmpty()) {
      OrderReplay replay = replay(derivation);
      if (!replay.explained.isEmpty() && !replay.inversions().anyPossible((_, _) -> true)) {
        open.andNot(replay.explained);
      }
    }
    Order order = ofRun();
    return open.stream().noneMatch(key -> check(key, order).failsInSomeSchedule());
  }

  /** Whether the derivation's order shows that each key passes in some schedule. */
  public boolean isShownToPassInSome(Optional<Derivation> derivation) {
    if (!history.uniqueKeys.isEmpty() && !registers().isShownToPassInSome(derivation)) {
      return false;
    } else if (history.otherKeys.isEmpty()) {
      return true;
    }
    OrderReplay replay = replay(derivation);
    return replay.explained.equals(history.otherKeys) && !replay.inversions().anyIsCertain();
  }

  /** Whether the key fails in this faultless schedule, or without one in any. */
  public boolean failsInSome(
      GraphNode name, Optional<Schedule> schedule, Optional<Derivation> derivation) {
    int key = history.key(name);
    if (key == Invocations.NO_KEY) {
      return false;
    } else if (history.uniqueKeys.get(key) && registers().failsInSome(key, schedule)) {
      return true;
    } else if (!history.otherKeys.get(key)) {
      return false;
    } else if (schedule.isPresent()) {
      int[] places = OneScheduleCheck.placesIn(schedule.get(), run);
      return hasNoOrder(key, Order.ofSchedule(run, event -> places[event]), derivation);
    }
    Order order = ofRun();
    return hasNoOrder(key, Order.ofSchedule(run, order.places), derivation)
        || check(key, order).failsInSomeSchedule();
  }

  /** Whether the key fails in every schedule. With unique values, the derivation must show that. */
  public boolean isShownToFailInAll(GraphNode name, Optional<Derivation> derivation) {
    int key = history.key(name);
    return key != Invocations.NO_KEY
        && (history.uniqueKeys.get(key) && registers().isShownToFailInAll(key, derivation)
            || history.otherKeys.get(key) && hasNoOrder(key, ofRun(), derivation));
  }

  private boolean hasNoOrder(int key, Order order, Optional<Derivation> derivation) {
    KeyCheck check = check(key, order);
    if (derivation.orElse(null) instanceof Derivation.OrdersSearched hint) {
      List<Invocation> excerpt =
          QueueSemantics.excerpt(history.byKey.get(key), named(key, hint.excerpt()));
      if (excerpt.isEmpty()
          ? check.hasNoOrder(hint.repeating(), named(key, hint.anchor()).stream().findFirst())
          : check(excerpt, order).hasNoOrder()) {
        return true;
      }
    }
    return check.hasNoOrder();
  }

  /** Those at these places that are of the key. */
  private List<Invocation> named(int key, int... places) {
    return IntStream.of(places)
        .filter(it -> it >= 0 && it < history.all.size())
        .mapToObj(history.all::get)
        .filter(it -> it.key() == key)
        .toList();
  }

  private RegisterCheck registers() {
    return new RegisterCheck(history, scope);
  }

  private OrderReplay replay(Optional<Derivation> derivation) {
    int[] order =
        derivation.orElse(null) instanceof Derivation.OperationOrders it
            ? it.operations()
            : new int[0];
    return new OrderReplay(form, history, order, scope);
  }

  private KeyCheck check(int key, Order order) {
    return check(history.byKey.get(key), order);
  }

  private KeyCheck check(List<Invocation> operations, Order order) {
    return new KeyCheck(
        operations, Semantics.of(form, operations, run, scope.meter()), order, scope.meter());
  }

  /** Its places are a schedule: by the last tick in an event's past, and then by the messages. */
  private Order ofRun() {
    HappenedBefore order = scope.order();
    return new Order(
        run,
        scope.ordering(),
        event -> (long) order.lastTickBefore(event) << Integer.SIZE | run.rank(event));
  }
}
