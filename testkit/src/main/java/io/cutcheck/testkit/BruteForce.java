package io.cutcheck.testkit;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Expr;
import io.cutcheck.query.GraphNode;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Query;
import io.cutcheck.query.Question;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.Status;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.UnsetType;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The reference implementation of the query semantics: it visits every consistent cut. For small
 * lattices only.
 */
public final class BruteForce {
  private static final int MOST_CUTS = 2_000_000;

  private final Trace trace;
  private final Events events;
  private final ClockSkew skew;
  private final Map<String, UnsetType> unset;
  private final Map<Integer, int[]> pasts = new ConcurrentHashMap<>();
  private List<int[]> cuts;

  public BruteForce(Trace trace) {
    this(trace, ClockSkew.UNBOUNDED);
  }

  public BruteForce(Trace trace, ClockSkew skew) {
    this(trace, skew, Map.of());
  }

  /**
   * With the question's skew and derived variables, and the types that it gives to names that the
   * run lacks.
   */
  public BruteForce(Trace trace, Question question) {
    this(ReferenceDerivation.of(trace, question), question.skew(), question.unset());
  }

  private BruteForce(Trace trace, ClockSkew skew, Map<String, UnsetType> unset) {
    this.unset = unset;
    this.trace = trace;
    this.events = trace.events();
    this.skew = skew;
  }

  /** Whether any schedule keeps to the bound on skew. If not, every query is invalid. */
  public boolean hasSchedule() {
    return Arrays.equals(cuts().getLast(), events.fullCut());
  }

  /** Every consistent cut, smaller ones first. */
  public List<int[]> cuts() {
    if (cuts == null) {
      cuts = List.copyOf(reachable(_ -> true));
    }
    return cuts;
  }

  public boolean isConsistent(int[] cut) {
    if (cut.length != events.processCount()) {
      return false;
    }
    for (int process = 0; process < cut.length; process++) {
      if (cut[process] < 0 || cut[process] > events.countOf(process)) {
        return false;
      }
    }
    Messages messages = trace.messages();
    for (int message = 0; message < messages.count(); message++) {
      int receive = messages.receiveEvent(message);
      if (receive != Messages.LOST
          && events.isIn(receive, cut)
          && !events.isIn(messages.sendEvent(message), cut)) {
        return false;
      }
    }
    return !skew.isBounded() || eventsOutside(cut, latestTimeIn(cut)).findAny().isEmpty();
  }

  private Optional<BigDecimal> latestTimeIn(int[] cut) {
    return IntStream.range(0, events.count())
        .filter(event -> trace.timestamps().has(event) && events.isIn(event, cut))
        .mapToObj(trace.timestamps()::exact)
        .max(Comparator.naturalOrder());
  }

  /** The events that the cut lacks, although by the clocks they precede this time. */
  private IntStream eventsOutside(int[] cut, Optional<BigDecimal> time) {
    if (!skew.isBounded() || time.isEmpty()) {
      return IntStream.empty();
    }
    BigDecimal limit = time.get().subtract(skew.bound().orElseThrow());
    return IntStream.range(0, events.count())
        .filter(event -> trace.timestamps().has(event) && !events.isIn(event, cut))
        .filter(event -> trace.timestamps().exact(event).compareTo(limit) < 0);
  }

  /** The least consistent cut that has the event. */
  private int[] pastOf(int event) {
    Messages messages = trace.messages();
    int[] cut = new int[events.processCount()];
    for (int[] missing = {event}; missing.length > 0; ) {
      for (int needed : missing) {
        int process = events.processOf(needed);
        cut[process] = Math.max(cut[process], events.numberOf(needed));
      }
      IntStream sends =
          IntStream.range(0, messages.count())
              .filter(m -> messages.receiveEvent(m) != Messages.LOST)
              .filter(m -> events.isIn(messages.receiveEvent(m), cut))
              .map(messages::sendEvent)
              .filter(send -> !events.isIn(send, cut));
      missing = IntStream.concat(sends, eventsOutside(cut, latestTimeIn(cut))).toArray();
    }
    return cut;
  }

  /** Whether the query's predicate is true at the cut. This works on a run of any size. */
  public boolean isTrue(Query query, int[] cut) {
    return evaluatorAt(cut).isTrue(query.predicate());
  }

  private ReferenceEvaluator evaluatorAt(int[] cut) {
    return new ReferenceEvaluator(
        trace, unset, cut, event -> pasts.computeIfAbsent(event, this::pastOf));
  }

  /** Whether the cut is consistent and the predicate is true at it. */
  public boolean isWitness(Query query, int[] cut) {
    return isConsistent(cut) && isTrue(query, cut);
  }

  /** The value of a {@code highest}, a {@code lowest} or a {@code finally}. */
  public long peak(Query query) {
    if (query.modality() == Modality.FINALLY) {
      return evaluatorAt(events.fullCut()).value(query.predicate());
    }
    LongStream values = cuts().stream().mapToLong(cut -> evaluatorAt(cut).value(query.predicate()));
    return (query.modality() == Modality.HIGHEST ? values.max() : values.min()).orElseThrow();
  }

  public Status status(Query query) {
    if (!hasSchedule()) {
      return Status.INVALID;
    }

    if (query.predicate() instanceof Tabular.NotLinearizable form) {
      return ReferenceRegister.of(form, evaluatorAt(events.fullCut()))
          .map(registers -> statusOf(registers.values(), query.modality()))
          .orElse(Status.INVALID);
    }
    if (query.modality() == Modality.POSSIBLY) {
      return cuts().stream().anyMatch(cut -> isTrue(query, cut)) ? Status.HELD : Status.NEVER_HELD;
    }
    int[] full = events.fullCut();
    return conditionsOf(query).stream()
            .anyMatch(
                isTrue ->
                    reachable(isTrue.negate()).stream().anyMatch(cut -> Arrays.equals(cut, full)))
        ? Status.AVOIDABLE
        : Status.HELD;
  }

  private Status statusOf(Collection<ReferenceRegister> registers, Modality modality) {
    Stream<Set<Boolean>> outcomes = registers.stream().map(it -> it.outcomes(cuts()));
    if (modality == Modality.POSSIBLY) {
      return outcomes.anyMatch(it -> it.contains(false)) ? Status.HELD : Status.NEVER_HELD;
    }
    return outcomes.anyMatch(it -> !it.contains(true)) ? Status.HELD : Status.AVOIDABLE;
  }

  /** The predicate; or for a leading {@code for}, that of each binding. */
  private List<Predicate<int[]>> conditionsOf(Query query) {
    if (!(query.predicate() instanceof Tabular.ForEach(Expr.Aggregate each, _))) {
      return List.of(cut -> isTrue(query, cut));
    }
    return evaluatorAt(events.fullCut()).bindings(each.clauses(), null).stream()
        .<Predicate<int[]>>map(
            binding ->
                cut ->
                    evaluatorAt(cut)
                        .truth(each.body(), evaluatorAt(cut).moved(binding, each.clauses())))
        .toList();
  }

  /**
   * Whether this is a schedule of the run, and the predicate is false all along it; after a {@code
   * for}, for some binding.
   */
  public boolean avoids(Query query, Schedule schedule) {
    return cutsOf(schedule)
        .filter(
            cuts ->
                conditionsOf(query).stream().anyMatch(isTrue -> cuts.stream().noneMatch(isTrue)))
        .isPresent();
  }

  /**
   * Whether the key of a valid {@code not linearizable} fails in this schedule of the run, or
   * without one in all.
   */
  public boolean fails(Query query, GraphNode key, Optional<Schedule> schedule) {
    ReferenceRegister register =
        ReferenceRegister.of(
                (Tabular.NotLinearizable) query.predicate(), evaluatorAt(events.fullCut()))
            .orElseThrow()
            .get(key);
    return register != null
        && schedule
            .map(it -> cutsOf(it).filter(cuts -> !register.passes(cuts)).isPresent())
            .orElseGet(() -> !register.outcomes(cuts()).contains(true));
  }

  /** The cuts that it passes, or nothing if it is no schedule of the run. */
  public Optional<List<int[]>> cutsOf(Schedule schedule) {
    List<int[]> passed = new ArrayList<>(List.of(new int[events.processCount()]));
    for (int turn = 0; turn < schedule.turns(); turn++) {
      for (int step = 0; step < schedule.length(turn); step++) {
        passed.add(passed.getLast().clone());
        passed.getLast()[schedule.process(turn)]++;
      }
    }
    return Optional.of(passed)
        .filter(
            _ ->
                passed.stream().allMatch(this::isConsistent)
                    && Arrays.equals(passed.getLast(), events.fullCut()));
  }

  /** The cuts that a schedule can reach through allowed cuts alone, breadth first. */
  private List<int[]> reachable(Predicate<int[]> allowed) {
    List<int[]> found = new ArrayList<>();
    Set<IntArrayList> seen = new HashSet<>();
    int[] empty = new int[events.processCount()];
    if (allowed.test(empty)) {
      found.add(empty);
    }
    for (int next = 0; next < found.size(); next++) {
      for (int process = 0; process < empty.length; process++) {
        int[] cut = found.get(next).clone();
        cut[process]++;
        if (isConsistent(cut) && seen.add(IntArrayList.wrap(cut)) && allowed.test(cut)) {
          found.add(cut);
        }
      }
      if (found.size() > MOST_CUTS) {
        throw new IllegalStateException("more than " + MOST_CUTS + " cuts: take a smaller run");
      }
    }
    return found;
  }
}
