package io.cutcheck.detect.graph;

import io.cutcheck.detect.order.CutSchedules;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.WriteId;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * Decides {@code not linearizable}, for registers whose values are unique. It first tries one
 * schedule, which needs no clocks, and then all schedules. Cost: the messages times the processes,
 * and the concurrent pairs of a call and an answer on one key.
 */
final class RegisterSolver {
  static final String METHOD = "registers";
  private static final String SUMMARY =
      "orders the values of each key, and compares each answer with the calls that could come on"
          + " either side of it";
  private static final int STEPS_PER_MARK = 40;

  private final GraphContext context;
  private final EventOrder order;
  private final boolean possibly;
  private final OperationLog log;
  private final ValueBlocks blocks;

  /** The blocks of all keys so far, each key's in its order. */
  private final IntArrayList linearization = new IntArrayList();

  private record Conflict(int key, IntList pairs) {}

  RegisterSolver(Modality modality, OperationLog log, GraphContext context) {
    this.context = context;
    this.order = context.order();
    this.log = log;
    this.possibly = modality == Modality.POSSIBLY;
    this.blocks = new ValueBlocks(log);
  }

  /** The method, for {@code explain}. */
  static String summary() {
    return METHOD + ": " + SUMMARY;
  }

  WholeQueryAnswer decide() {
    if (blocks.chain().orElse(null) instanceof ValueBlocks.Fault(int key, Anomaly anomaly)) {
      return fails(key, anomaly, List.of());
    }
    context.meter().charge((long) STEPS_PER_MARK * (log.values() + log.answers.size()));
    Marks askers =
        possibly ? Marks.answers(blocks, order.ranks()) : Marks.calls(blocks, order.ranks());
    Marks calls = possibly ? Marks.calls(blocks, askers.latestTimes(order, false)) : askers;
    Marks answers = possibly ? askers : Marks.answers(blocks, askers.latestTimes(order, true));
    MarksInPast past = new MarksInPast(possibly ? calls : answers, askers, !possibly, order);
    Optional<Conflict> conflict = conflict(calls, answers, past);
    if (conflict.isPresent() != possibly) {
      past.findMissing(context.meter());
      conflict = conflict(calls, answers, past);
    }
    return conflict.map(this::fails).orElseGet(this::passes);
  }

  private Optional<Conflict> conflict(Marks calls, Marks answers, MarksInPast past) {
    BiFunction<Integer, IntArrayList, IntList> search =
        possibly
            ? new SomeScheduleFails(blocks, calls, answers, past, context.meter())::conflict
            : new EveryScheduleFails(blocks, calls, answers, past, context.meter())::conflict;
    linearization.clear();
    for (int key = 0; key < log.zeros.size(); key++) {
      IntList pairs = search.apply(key, linearization);
      if (!pairs.isEmpty()) {
        return Optional.of(new Conflict(key, pairs));
      }
    }
    return Optional.empty();
  }

  private WholeQueryAnswer passes() {
    long[] ofKey =
        IntStream.range(0, log.zeros.size())
            .mapToLong(key -> WriteId.ofKey(log.keyName(key)))
            .toArray();
    long[] writes =
        linearization
            .intStream()
            .mapToLong(value -> WriteId.of(ofKey[log.keyOfValue.getInt(value)], log.text(value)))
            .toArray();
    return new WholeQueryAnswer(
        possibly
            ? new Outcome.NeverHeld(METHOD, "all schedules: " + METHOD + " " + SUMMARY)
            : new Outcome.Avoidable(METHOD, Optional.empty()),
        Optional.of(new Derivation.Linearization(writes)));
  }

  private WholeQueryAnswer fails(Conflict conflict) {
    List<Anomaly.Access> pairs = conflict.pairs.intStream().mapToObj(log::describe).toList();
    return fails(conflict.key, new Anomaly(Anomaly.Kind.OUT_OF_ORDER, pairs), pairs);
  }

  private WholeQueryAnswer fails(int key, Anomaly anomaly, List<Anomaly.Access> pairs) {
    int[] answers =
        IntStream.range(0, pairs.size() / 2).map(at -> pairs.get(2 * at).answer()).toArray();
    int[] calls =
        IntStream.range(0, pairs.size() / 2).map(at -> pairs.get(2 * at + 1).call()).toArray();
    List<String> processes = context.trace().processNames();
    Outcome.Witness witness =
        Outcome.Witness.of(processes, Arrays.copyOf(order.greatest(), processes.size()))
            .withKey(log.keyName(key));
    if (possibly) {
      // Each answer comes as early as it can, and so before its call.
      int[][] stages =
          IntStream.rangeClosed(1, answers.length)
              .mapToObj(count -> order.leastCutWith(Arrays.copyOf(answers, count)))
              .toArray(int[][]::new);
      witness = witness.withSchedule(Optional.of(CutSchedules.through(context.trace(), stages)));
    }
    return new WholeQueryAnswer(
        new Outcome.Held(METHOD, witness),
        possibly ? Optional.empty() : Optional.of(new Derivation.AnsweredBefore(answers, calls)),
        List.of(),
        List.of(),
        Optional.of(anomaly));
  }
}
