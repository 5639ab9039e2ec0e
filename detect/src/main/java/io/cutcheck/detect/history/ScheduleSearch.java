package io.cutcheck.detect.history;

import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Tries all schedules for one in which a key fails. The worst ones put each call off until an
 * answer needs it, so a schedule is an order of the events that answer. It goes through their cuts
 * level by level, each with the sets of <em>guesses</em> that schedules bring there: a state, and
 * the operations that have taken effect before their answers. A set that includes another can fail
 * no sooner, and is dropped. Cost: exponential in how many answers are concurrent.
 */
public final class ScheduleSearch {
  private static final int STEPS_PER_GUESS = 60;
  private static final int MOST_GUESSES = 1 << 20;

  /** The order of the run's events. */
  public interface EventRelation {
    boolean isNoLater(int event, int other);
  }

  private record Guess(long state, IntList early) {}

  /** The events of a schedule so far, the last first. */
  private record Trail(int event, Trail before) {}

  private record Arrival(Set<Guess> guesses, Trail trail) {}

  /** By chain, how many calls it has; and the operations that are called and not answered. */
  private record Cut(int[] called, IntList open, List<Arrival> arrivals) {}

  private final Operations all;
  private final int[] rows;
  private final Machine machine;
  private final EventRelation order;
  private final Meter meter;

  // A chain for each process: the events at which it answers, and the operations that it calls.
  private final List<int[]> answers;
  private final List<int[]> calls;
  private int kept;

  public ScheduleSearch(
      Operations all, int[] rows, IntUnaryOperator processOf, EventRelation order, Meter meter) {
    this.all = all;
    this.rows = rows;
    this.machine = all.machine(rows);
    this.order = order;
    this.meter = meter;
    this.answers =
        chains(
            IntStream.of(rows).filter(all::isAnswered).map(all::answer).distinct(),
            it -> it,
            processOf);
    this.calls =
        chains(
            IntStream.range(0, rows.length)
                .filter(it -> all.isAnswered(rows[it]) || !machine.onlyLooks(it)),
            it -> all.call(rows[it]),
            processOf);
  }

  private static List<int[]> chains(
      IntStream members, IntUnaryOperator eventOf, IntUnaryOperator processOf) {
    return members
        .boxed()
        .sorted(Comparator.comparingInt(eventOf::applyAsInt))
        .collect(
            Collectors.groupingBy(
                it -> processOf.applyAsInt(eventOf.applyAsInt(it)),
                LinkedHashMap::new,
                Collectors.toList()))
        .values()
        .stream()
        .map(chain -> new IntArrayList(chain).toIntArray())
        .toList();
  }

  /** The first answers of a schedule in which the key fails, if there is one. */
  public Optional<int[]> failingStart() {
    var first = new Arrival(Set.of(new Guess(machine.start(), IntList.of())), null);
    Map<IntList, Cut> level =
        Map.of(
            IntList.of(new int[answers.size()]),
            new Cut(new int[calls.size()], IntList.of(), List.of(first)));
    while (!level.isEmpty()) {
      Map<IntList, Cut> higher = new LinkedHashMap<>();
      kept = 0;
      for (Map.Entry<IntList, Cut> entry : level.entrySet()) {
        for (int chain = 0; chain < answers.size(); chain++) {
          Trail failure =
              isEnabled(entry.getKey(), chain)
                  ? pass(entry.getKey(), entry.getValue(), chain, higher)
                  : null;
          if (failure != null) {
            return Optional.of(eventsOf(failure));
          }
        }
      }
      level = higher;
    }
    return Optional.empty();
  }

  private boolean isEnabled(IntList done, int chain) {
    if (done.getInt(chain) == answers.get(chain).length) {
      return false;
    }
    int event = answers.get(chain)[done.getInt(chain)];
    for (int other = 0; other < answers.size(); other++) {
      int[] events = answers.get(other);
      if (other != chain
          && done.getInt(other) < events.length
          && isNoLater(events[done.getInt(other)], event)) {
        return false;
      }
    }
    return true;
  }

  private boolean isNoLater(int event, int other) {
    meter.charge(8);
    return event < 0 || order.isNoLater(event, other);
  }

  /** Takes the chain's next answer. Returns null unless that leaves some schedule no guess. */
  private Trail pass(IntList done, Cut cut, int chain, Map<IntList, Cut> higher) {
    int event = answers.get(chain)[done.getInt(chain)];
    int[] called = cut.called.clone();
    IntArrayList open = new IntArrayList(cut.open);
    IntArrayList calledHere = new IntArrayList();
    for (int at = 0; at < called.length; at++) {
      int[] operations = calls.get(at);
      for (;
          called[at] < operations.length
              && isNoLater(all.call(rows[operations[called[at]]]), event);
          called[at]++) {
        int operation = operations[called[at]];
        (all.call(rows[operation]) == event ? calledHere : open).add(operation);
      }
    }
    IntList due = IntArrayList.toList(open.intStream().filter(it -> all.answer(rows[it]) == event));
    IntList stillOpen = new IntArrayList(open);
    stillOpen.removeAll(due);
    stillOpen.addAll(calledHere);
    IntList further = new IntArrayList(done);
    further.set(chain, done.getInt(chain) + 1);
    List<Arrival> rivals =
        higher.computeIfAbsent(further, _ -> new Cut(called, stillOpen, new ArrayList<>()))
            .arrivals;
    for (Arrival arrival : cut.arrivals) {
      Set<Guess> guesses = answered(arrival.guesses, open, due);
      Trail trail = new Trail(event, arrival.trail);
      if (guesses.isEmpty()) {
        return trail;
      }
      meter.charge(STEPS_PER_GUESS + 4L * rivals.size() * guesses.size());
      if (rivals.stream().noneMatch(it -> guesses.containsAll(it.guesses))) {
        rivals.removeIf(it -> it.guesses.containsAll(guesses));
        rivals.add(new Arrival(guesses, trail));
        kept += guesses.size() + called.length / 16;
      }
    }
    return null;
  }

  /** The guesses that take all the due operations, and stop with the last of them. */
  private Set<Guess> answered(Set<Guess> before, IntList open, IntList due) {
    Set<Guess> seen = new LinkedHashSet<>();
    Set<Guess> after = new LinkedHashSet<>();
    Deque<Guess> waiting = new ArrayDeque<>(before);
    while (!waiting.isEmpty()) {
      Guess guess = withLookers(waiting.remove(), open);
      meter.charge(
          STEPS_PER_GUESS
              + (long) open.size() * (4 + guess.early.size() + machine.cost(guess.state)));
      if (kept + seen.size() + waiting.size() > MOST_GUESSES) {
        throw new SearchTooLarge();
      } else if (!seen.add(guess)) {
        continue;
      } else if (guess.early.containsAll(due)) {
        IntList early = new IntArrayList(guess.early);
        early.removeAll(due);
        after.add(new Guess(guess.state, early));
        continue;
      }
      for (int operation : open) {
        long next =
            guess.early.contains(operation)
                ? Machine.REFUSED
                : machine.after(guess.state, operation);
        if (next != Machine.REFUSED && (next != guess.state || all.isAnswered(rows[operation]))) {
          waiting.add(new Guess(next, with(guess.early, operation)));
        }
      }
    }
    return after;
  }

  private Guess withLookers(Guess guess, IntList open) {
    IntList early = guess.early;
    for (int operation : open) {
      if (machine.onlyLooks(operation)
          && !early.contains(operation)
          && machine.after(guess.state, operation) != Machine.REFUSED) {
        early = with(early, operation);
      }
    }
    return new Guess(guess.state, early);
  }

  private static IntList with(IntList sorted, int more) {
    IntList longer = new IntArrayList(sorted);
    longer.add(more);
    longer.sort(null);
    return longer;
  }

  private static int[] eventsOf(Trail last) {
    Deque<Integer> events = new ArrayDeque<>();
    for (Trail at = last; at != null; at = at.before) {
      events.push(at.event);
    }
    return new IntArrayList(events).toIntArray();
  }
}
