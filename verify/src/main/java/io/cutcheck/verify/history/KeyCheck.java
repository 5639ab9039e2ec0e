package io.cutcheck.verify.history;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation.Repeats;
import io.cutcheck.verify.history.Explanations.Explanation;
import io.cutcheck.verify.limits.CheckerLimitReached;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/** Goes through one key's answers with all the {@link Explanations} that they leave. */
public final class KeyCheck {
  /** An order of events: the run's, or that of one schedule. */
  public interface Ordering {
    /** Whether one event is another, or is before it. */
    boolean isNoLater(int event, int other);

    /** A number that is greater for each later event. */
    long place(int event);

    /** Of an event, or of the complement of a process. */
    int processOf(int time);
  }

  /** What the schedules that come to one set of answers have open, and their explanations. */
  private record Stage(int[] called, OpenOperations open, List<Set<Explanation>> schedules) {}

  /** It must take the answered operation out of the open ones. */
  private interface AnswerTest {
    boolean passes(OpenOperations open, int answered);
  }

  private final List<Invocation> operations;
  private final Semantics semantics;
  private final Ordering order;
  private final Meter meter;
  private final Map<Object, Integer> firstOfKind = new HashMap<>();

  public KeyCheck(List<Invocation> operations, Semantics semantics, Ordering order, Meter meter) {
    this.operations = operations;
    this.semantics = semantics;
    this.order = order;
    this.meter = meter;
  }

  /** Whether no linearization keeps to the order. */
  public boolean hasNoOrder() {
    boolean hasSpare = operations.stream().anyMatch(it -> !it.isAnswered());
    return hasSpare && hasNoOrder(Repeats.UNANSWERED, Optional.empty())
        || hasNoOrder(Repeats.NONE, Optional.empty());
  }

  /**
   * Whether there is none even on easier terms. What follows the anchor in a linearization starts
   * in the state that it leaves, has all that is called after its answer, and nothing that is
   * answered before its call.
   */
  public boolean hasNoOrder(Repeats repeating, Optional<Invocation> anchor) {
    Optional<Object> start =
        anchor.isEmpty()
            ? Optional.of(semantics.initial())
            : anchor.filter(Invocation::isAnswered).flatMap(semantics::onlyOutcome);
    if (start.isEmpty() || repeating != Repeats.NONE && !semantics.isBounded()) {
      return false;
    }
    BitSet optional = new BitSet();
    if (repeating == Repeats.ALL) {
      var states = new ReachableStates(operations, semantics, start.get(), optional::get, meter);
      return !follows(anchor, optional, states::survives);
    }
    Explanations explanations =
        new Explanations(
            operations, semantics, repeating == Repeats.UNANSWERED, optional::get, meter);
    var left = new AtomicReference<>(Set.of(Explanation.startingIn(start.get())));
    return !follows(
        anchor,
        optional,
        (open, due) -> !left.updateAndGet(it -> explanations.surviving(it, open, due)).isEmpty());
  }

  /**
   * Whether the test passes each answer in turn.
   *
   * @param optional gets the operations that may precede the anchor, as they are called
   */
  private boolean follows(Optional<Invocation> anchor, BitSet optional, AnswerTest test) {
    IntList counted =
        IntArrayList.toList(
            relevant()
                .filter(
                    it ->
                        anchor.isEmpty()
                            || !operations.get(it).equals(anchor.get())
                                && !precedes(operations.get(it), anchor.get())));
    List<IntList> calls = byProcess(counted.intStream(), true);
    int[] called = new int[calls.size()];
    OpenOperations open = new OpenOperations();
    IntList answered =
        IntArrayList.toList(counted.intStream().filter(it -> operations.get(it).isAnswered()));
    answered.sort(
        (one, other) ->
            Long.compare(
                order.place(operations.get(one).answer()),
                order.place(operations.get(other).answer())));
    for (int due : answered) {
      IntList fresh = new IntArrayList();
      for (int chain = 0; chain < called.length; chain++) {
        IntList own = calls.get(chain);
        while (called[chain] < own.size()
            && !precedes(operations.get(due), operations.get(own.getInt(called[chain])))) {
          fresh.add(own.getInt(called[chain]++));
        }
      }
      fresh.intStream().filter(it -> operations.get(it).isAnswered()).forEach(open.awaited::add);
      for (int operation : fresh) {
        optional.set(
            operation, anchor.isPresent() && !precedes(anchor.get(), operations.get(operation)));
        admit(operation, open);
      }
      if (!test.passes(open, due)) {
        return false;
      }
    }
    return true;
  }

  private void admit(int operation, OpenOperations open) {
    Invocation later = operations.get(operation);
    IntList earlier = new IntArrayList();
    for (int other : open.awaited) {
      if (precedes(operations.get(other), later)) {
        earlier.add(other);
      }
    }
    if (!earlier.isEmpty()) {
      open.earlier.put(operation, earlier);
    }
    if (!later.isAnswered()) {
      // The complement keeps one that has to wait apart from all of its kind.
      open.spare.mergeInt(
          firstOfKind.computeIfAbsent(
              earlier.isEmpty() ? semantics.kindOf(later) : ~operation, _ -> operation),
          1,
          Integer::sum);
    }
  }

  private boolean precedes(Invocation first, Invocation second) {
    meter.charge(2);
    return first.isAnswered()
        && second.call() >= 0
        && order.isNoLater(first.answer(), second.call());
  }

  private IntStream relevant() {
    meter.charge(20L * operations.size());
    firstOfKind.clear();
    return IntStream.range(0, operations.size())
        .filter(it -> operations.get(it).isAnswered() || !semantics.isReadOnly(operations.get(it)));
  }

  /** Each list is in the order of its process. */
  private List<IntList> byProcess(IntStream some, boolean byCall) {
    Map<Integer, IntList> chains = new LinkedHashMap<>();
    some.boxed()
        .sorted(Comparator.comparingInt(it -> timeOf(it, byCall)))
        .forEach(
            it ->
                chains
                    .computeIfAbsent(order.processOf(timeOf(it, byCall)), _ -> new IntArrayList())
                    .add((int) it));
    return List.copyOf(chains.values());
  }

  private int timeOf(int operation, boolean byCall) {
    return byCall ? operations.get(operation).call() : operations.get(operation).answer();
  }

  /**
   * Whether it fails in some schedule. A schedule that has the same order of answers and later
   * calls allows no more, so each call is put off until an answer has it in its past.
   */
  public boolean failsInSomeSchedule() {
    List<IntList> calls = byProcess(relevant(), true);
    List<IntList> answers =
        byProcess(relevant().filter(it -> operations.get(it).isAnswered()), false);
    Explanations explanations = new Explanations(operations, semantics, false, _ -> false, meter);
    Stage first =
        new Stage(
            new int[calls.size()],
            new OpenOperations(),
            List.of(Set.of(Explanation.startingIn(semantics.initial()))));
    // Each set of answers leads only to larger ones, so the smallest has all its schedules.
    var stages =
        new TreeMap<IntList, Stage>(
            Comparator.<IntList>comparingInt(it -> it.intStream().sum())
                .thenComparing(Comparator.naturalOrder()));
    stages.put(IntList.of(new int[answers.size()]), first);
    while (!stages.isEmpty()) {
      Map.Entry<IntList, Stage> least = stages.pollFirstEntry();
      int[] next =
          IntStream.range(0, answers.size())
              .map(chain -> nextAnswer(answers.get(chain), least.getKey().getInt(chain)))
              .toArray();
      for (int chain = 0; chain < next.length; chain++) {
        int event = next[chain];
        meter.charge(8L * next.length);
        if (event < 0
            || IntStream.of(next)
                .anyMatch(it -> it >= 0 && it != event && order.isNoLater(it, event))) {
          continue;
        }
        IntList done = new IntArrayList(least.getKey());
        while (nextAnswer(answers.get(chain), done.getInt(chain)) == event) {
          done.set(chain, done.getInt(chain) + 1);
        }
        Stage after = past(event, least.getValue(), calls, explanations);
        if (after.schedules.contains(Set.<Explanation>of())) {
          return true;
        }
        stages.merge(done, after, this::merged);
        if (stages.size() * (64L + calls.size()) > 16L * Explanations.MOST_AT_ONCE) {
          throw new CheckerLimitReached("a key has too many schedules for the checker");
        }
      }
    }
    return false;
  }

  private int nextAnswer(IntList chain, int done) {
    return done < chain.size() ? operations.get(chain.getInt(done)).answer() : -1;
  }

  private Stage past(int event, Stage stage, List<IntList> calls, Explanations explanations) {
    int[] called = stage.called.clone();
    OpenOperations open = stage.open.copy();
    call(event, false, calls, called, open);
    List<Set<Explanation>> schedules = new ArrayList<>(stage.schedules);
    for (int due :
        open.awaited.intStream().filter(it -> operations.get(it).answer() == event).toArray()) {
      schedules.replaceAll(it -> explanations.surviving(it, open.copy(), due));
      open.answer(due);
    }
    call(event, true, calls, called, open);
    return new Stage(called, open, schedules);
  }

  /** Opens the operations that are called before an event, or also at it. */
  private void call(
      int event, boolean orAt, List<IntList> calls, int[] called, OpenOperations open) {
    meter.charge(8L * called.length + open.spare.size());
    for (int chain = 0; chain < called.length; chain++) {
      for (; called[chain] < calls.get(chain).size(); called[chain]++) {
        int operation = calls.get(chain).getInt(called[chain]);
        Invocation next = operations.get(operation);
        if (next.call() == event
            ? !orAt
            : next.call() >= 0 && !order.isNoLater(next.call(), event)) {
          break;
        } else if (next.isAnswered()) {
          open.awaited.add(operation);
        } else {
          open.spare.mergeInt(
              firstOfKind.computeIfAbsent(semantics.kindOf(next), _ -> operation), 1, Integer::sum);
        }
      }
    }
  }

  /** A schedule that has all the explanations of another can't fail before that does. */
  private Stage merged(Stage one, Stage other) {
    List<Set<Explanation>> least = new ArrayList<>(one.schedules);
    for (Set<Explanation> candidate : other.schedules) {
      meter.charge(4L * least.size() * candidate.size());
      if (least.stream().noneMatch(candidate::containsAll)) {
        least.removeIf(it -> it.containsAll(candidate));
        least.add(candidate);
      }
    }
    return new Stage(one.called, one.open, least);
  }
}
