package io.cutcheck.detect.graph;

import io.cutcheck.detect.history.KeyHistory;
import io.cutcheck.detect.history.KeySearch;
import io.cutcheck.detect.history.ScheduleSearch;
import io.cutcheck.detect.history.SearchResult;
import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.detect.order.CutSchedules;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Reachability;
import io.cutcheck.detect.search.Budget;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.proof.Derivation;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Decides {@code not linearizable} for any keys, by searching their orders.
 *
 * <p>A key passes in some schedule exactly if it has an order in which no operation follows one
 * whose call its answer is before. So {@code definitely} is one search. For {@code possibly}, one
 * order does for all schedules if each call in it is before the answers of all later operations, as
 * where a logged server takes them in turn. Failing that, it tries the harsh schedules, and then
 * all.
 */
final class OrderSolver {
  static final String METHOD = "orders";
  static final String SUMMARY = "searches the orders of each key's operations";

  /** The steps for which a first search may get no further. Each round has four times as many. */
  static final long FIRST_PATIENCE = 100_000;

  private final OperationTable table;
  private final GraphContext context;
  private final EventOrder order;
  private final Meter meter;
  private final HarshSchedules harsh;

  /** The keys that have not passed yet. */
  private final BitSet open;

  /** The rows of all that have, each key's in its order. */
  private final IntArrayList linearization = new IntArrayList();

  /**
   * @param schedule of all events; null if it fails in all
   */
  private record Failure(int key, KeySearch search, int[] schedule) {}

  private OrderSolver(OperationTable table, BitSet keys, GraphContext context, Meter meter) {
    this.table = table;
    this.context = context;
    this.order = context.order();
    this.meter = meter;
    this.harsh = new HarshSchedules(table, order);
    this.open = (BitSet) keys.clone();
  }

  /**
   * @param writes the order of the other keys, which pass
   */
  static WholeQueryAnswer decide(
      Modality modality, OperationTable table, BitSet keys, long[] writes, GraphContext context) {
    long free = Budget.freeSteps(context.trace());
    Meter meter =
        context
            .meter()
            .forOtherThread(free + Math.min(context.budget().remaining(), Long.MAX_VALUE - free));
    OrderSolver solver = new OrderSolver(table, keys, context, meter);
    try {
      boolean possibly = modality == Modality.POSSIBLY;
      return (possibly ? solver.inSomeSchedule() : solver.inEverySchedule())
          .map(solver::fails)
          .orElseGet(() -> solver.passes(possibly, writes));
    } finally {
      context.budget().chargeSearch(Math.max(0, meter.used() - free));
    }
  }

  private KeyHistories histories(BitSet keys) {
    return new KeyHistories(table, keys, order, meter);
  }

  private Optional<Failure> inEverySchedule() {
    passQuickly(histories(open).inALenientSchedule());
    return open.isEmpty()
        ? Optional.empty()
        : firstFailure(histories(open).inEverySchedule()::of, open, meter, this::keep);
  }

  private Optional<Failure> inSomeSchedule() {
    Optional<KeyHistories> forAll = withAnswersOfAnySchedule();
    forAll.ifPresent(this::passQuickly);
    Optional<Failure> failure = inHarshSchedule(0);
    if (failure.isEmpty() && forAll.isPresent()) {
      passWithinAShare(forAll.get());
    }
    for (int number = 1; number < HarshSchedules.COUNT && failure.isEmpty(); number++) {
      failure = inHarshSchedule(number);
    }
    Reachability reach = context.reachability(meter);
    for (int key = open.nextSetBit(0);
        key >= 0 && failure.isEmpty();
        key = open.nextSetBit(key + 1)) {
      BitSet alone = new BitSet();
      alone.set(key);
      failure =
          new ScheduleSearch(
                  table.rows,
                  table.rowsOf(key),
                  table::processOf,
                  (event, other) -> GraphContext.isNoLater(reach, order.events(), event, other),
                  meter)
              .failingStart()
              .map(start -> in(harsh.startingWith(start), alone, meter).orElseThrow());
    }
    return failure;
  }

  /** Nothing, where the clients are too little ordered. Then one schedule may still fail. */
  private Optional<KeyHistories> withAnswersOfAnySchedule() {
    try {
      return Optional.of(
          new KeyHistories(table, open, order, meter.share(meter.remaining() / 2)).inAnySchedule());
    } catch (TooManyRows | OutOfSteps _) {
      return Optional.empty();
    }
  }

  private void passQuickly(KeyHistories histories) {
    for (int key = open.nextSetBit(0); key >= 0; key = open.nextSetBit(key + 1)) {
      KeySearch search = new KeySearch(histories.of(key));
      if (search.passesQuickly(FIRST_PATIENCE, meter)) {
        keep(search);
        open.clear(key);
      }
    }
  }

  /** The keys that have no order for all schedules, or none that is found in time, stay open. */
  private void passWithinAShare(KeyHistories forAll) {
    Meter share = meter.share(meter.remaining() / 2);
    BitSet left = (BitSet) open.clone();
    try {
      while (!left.isEmpty()) {
        firstFailure(
                forAll::of,
                left,
                share,
                search -> {
                  keep(search);
                  open.clear(table.rows.key(search.order()[0]));
                })
            .ifPresent(it -> left.clear(it.key));
      }
    } catch (OutOfSteps _) {
      meter.charge(0);
    }
  }

  private Optional<Failure> inHarshSchedule(int number) {
    if (open.isEmpty()) {
      return Optional.empty();
    }
    meter.charge(8L * order.events().count());
    int[] schedule = harsh.get(number, open);
    try {
      return in(
          schedule,
          (BitSet) open.clone(),
          meter.share(meter.remaining() / (number == 0 ? 2 : HarshSchedules.COUNT)));
    } catch (OutOfSteps _) {
      return Optional.empty();
    }
  }

  private Optional<Failure> in(int[] schedule, BitSet keys, Meter share) {
    meter.charge(
        (long) ScheduleHistories.STEPS_PER_EVENT * (schedule.length + table.sorted.length));
    return firstFailure(new ScheduleHistories(table, schedule)::of, keys, share, _ -> {})
        .map(it -> new Failure(it.key, it.search, schedule));
  }

  /**
   * Searches in rounds, so that no hard key hides one that fails. Those that pass leave the set.
   */
  private static Optional<Failure> firstFailure(
      IntFunction<KeyHistory> histories, BitSet keys, Meter share, Consumer<KeySearch> passed) {
    Map<Integer, KeySearch> stalled = new LinkedHashMap<>();
    for (long patience = FIRST_PATIENCE;
        !keys.isEmpty();
        patience = 4 * Math.min(patience, Long.MAX_VALUE / 4)) {
      for (int key = keys.nextSetBit(0); key >= 0; key = keys.nextSetBit(key + 1)) {
        KeySearch search = stalled.computeIfAbsent(key, it -> new KeySearch(histories.apply(it)));
        SearchResult found = search.search(patience, share);
        if (found == SearchResult.FAILS) {
          return Optional.of(new Failure(key, search, null));
        } else if (found == SearchResult.PASSES) {
          passed.accept(stalled.remove(key));
          keys.clear(key);
        }
      }
    }
    return Optional.empty();
  }

  private void keep(KeySearch search) {
    linearization.addElements(linearization.size(), search.order());
  }

  private WholeQueryAnswer passes(boolean possibly, long[] writes) {
    int[] places = table.places();
    return new WholeQueryAnswer(
        possibly
            ? new Outcome.NeverHeld(METHOD, "all schedules: " + METHOD + " " + SUMMARY)
            : new Outcome.Avoidable(METHOD, Optional.empty()),
        Optional.of(
            new Derivation.OperationOrders(
                writes, KeyedMarks.mapped(linearization.toIntArray(), row -> places[row]))));
  }

  private WholeQueryAnswer fails(Failure failure) {
    List<String> processes = context.trace().processNames();
    Outcome.Witness witness =
        Outcome.Witness.of(processes, Arrays.copyOf(order.greatest(), processes.size()))
            .withKey(table.keyName(failure.key))
            .withSchedule(
                Optional.ofNullable(failure.schedule)
                    .map(
                        events ->
                            CutSchedules.withoutTicks(order.schedule(events), processes.size()))
                    .map(turns -> new Outcome.NamedSchedule(processes, turns)));
    KeySearch.Refutation found = failure.search.refutation();
    int[] places = table.places();
    return new WholeQueryAnswer(
        new Outcome.Held(METHOD, witness),
        Optional.of(
            new Derivation.OrdersSearched(
                found.repeating(),
                found.anchor() < 0 ? -1 : places[found.anchor()],
                KeyedMarks.mapped(found.excerpt(), row -> places[row]))),
        List.of(),
        List.of(),
        Optional.of(new KeyFailure.NoOrder(found.deadEnd())));
  }
}
