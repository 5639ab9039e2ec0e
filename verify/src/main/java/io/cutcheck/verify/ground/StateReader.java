package io.cutcheck.verify.ground;

import static io.cutcheck.verify.ground.LoopVariable.AT_CUT;
import static io.cutcheck.verify.ground.LoopVariable.numberOf;
import static io.cutcheck.verify.ground.LoopVariable.processOf;

import io.cutcheck.verify.column.StepTable;
import io.cutcheck.verify.column.ValueTest;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Axis;
import io.cutcheck.verify.formula.JoinFormula.Before;
import io.cutcheck.verify.formula.JoinFormula.Position;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.formula.KeyLookup;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.formula.StatePath;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.order.PastCursor;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.StepFunctions;
import io.cutcheck.verify.term.TermBuilder;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/** The terms for what a query can read of a state: variables, maps, its place and its order. */
final class StateReader {
  /** An entry with no more steps is quicker to make again than to keep. */
  private static final int SHORT_ENTRY = 16;

  private final HappenedBefore order;
  private final Run run;
  private final Grounding grounding;
  private final TermBuilder terms;
  private final StepFunctions pieces = new StepFunctions();
  private final Map<StepTable, Int2ObjectMap<GroundTerm>> longSeries = new HashMap<>();
  private final Map<StepTable, Int2ObjectMap<GroundTerm>> shortened = new HashMap<>();
  private final Long2ObjectMap<GroundTerm> clocks = new Long2ObjectOpenHashMap<>();

  private final Int2ObjectMap<GroundTerm> numberByProcess = new Int2ObjectOpenHashMap<>();

  // 0, 1, 2 and so on, which all processes share as the states and values of their numbers.
  private int[] numbers;
  private long[] longNumbers;

  StateReader(HappenedBefore order, Grounding grounding) {
    this.order = order;
    this.run = order.run();
    this.grounding = grounding;
    this.terms = grounding.terms;
  }

  /** Gives the state, packed as in a {@link LoopVariable}. */
  LongSupplier state(StatePath path) {
    LoopVariable variable = grounding.variable(path.name());
    LongSupplier start =
        switch (path.source()) {
          case SENDER -> () -> after(run.send((int) variable.member));
          case RECEIVER -> () -> receiver((int) variable.member);
          default -> () -> variable.member;
        };
    return path.back() == 0
        ? start
        : () -> {
          long state = start.getAsLong();
          return state
              - (numberOf(state) < 0 ? path.back() : Math.min(path.back(), numberOf(state)));
        };
  }

  private long after(int event) {
    return LoopVariable.state(run.processOf(event), run.number(event));
  }

  /** A lost message is never among those received, so only its destination matters. */
  private long receiver(int message) {
    int event = run.receive(message);
    return event == Run.LOST ? LoopVariable.state(run.destination(message), 0) : after(event);
  }

  Template read(Read read, Set<Name> scope) {
    LongSupplier path = state(read.state());
    var known = longSeries.computeIfAbsent(read.table(), _ -> new Int2ObjectOpenHashMap<>());
    var knownAtCut = shortened.computeIfAbsent(read.table(), _ -> new Int2ObjectOpenHashMap<>());
    boolean isWhole = grounding.cuts.isWhole();
    LongFunction<GroundTerm> entry =
        key -> {
          long state = path.getAsLong();
          int process = processOf(state);
          int series = seriesOf(read.table(), (int) key, process);
          if (series < 0) {
            return Constant.ZERO;
          }
          return isWhole || numberOf(state) != AT_CUT
              ? at(state, whole(read.table(), series, process, known))
              : atCuts(read.table(), series, process, knownAtCut);
        };
    if (read.key() instanceof JoinFormula.Apply(KeyLookup lookup, JoinFormula text, _, _)) {
      Template key = grounding.compile(text, scope);
      LongFunction<GroundTerm> entryOfText = it -> entry.apply(lookup.applyAsLong(it));
      var held = new HeldValues(read.table(), lookup, grounding.meter);
      return () -> {
        GroundTerm selector = key.term();
        return selector instanceof Local it
            ? byValue(it, held.atProcess(it, processOf(path.getAsLong())), entryOfText)
            : byValue(selector, lookup, entryOfText);
      };
    }
    Template number = grounding.compile(read.key(), scope);
    return () -> entry.apply(number.term().min());
  }

  private static int seriesOf(StepTable table, int key, int process) {
    return key < 0
        ? key
        : Arrays.binarySearch(
            table.processes, table.firstSeries[key], table.firstSeries[key + 1], (char) process);
  }

  /** Only the steps that the cuts can be in. */
  private GroundTerm atCuts(
      StepTable table, int series, int process, Int2ObjectMap<GroundTerm> known) {
    GroundTerm term = known.get(series);
    if (term != null) {
      return term;
    }
    int origin = table.origins[process];
    int first = table.firstStep[series];
    int end = table.firstStep[series + 1];
    int next =
        Math.abs(
            Arrays.binarySearch(table.states, first, end, origin + grounding.cuts.lower()[process])
                + 1);
    pieces.add(0, next == first ? 0 : table.values[next - 1]);
    for (; next < end && table.states[next] - origin <= grounding.cuts.upper()[process]; next++) {
      pieces.add(table.states[next] - origin, table.values[next]);
    }
    term = pieces.build(process);
    if (term instanceof Local it) {
      terms.made(it.pieces());
      known.put(series, term);
    }
    return term;
  }

  private GroundTerm whole(
      StepTable table, int series, int process, Int2ObjectMap<GroundTerm> known) {
    int first = table.firstStep[series];
    int end = table.firstStep[series + 1];
    boolean isKept = end - first > SHORT_ENTRY || table.isVariable();
    GroundTerm term = isKept ? known.get(series) : null;
    if (term == null) {
      term =
          StepFunctions.ofSteps(
              process, table.states, table.origins[process], table.values, first, end);
      if (isKept) {
        terms.made(table.isVariable() ? 0 : end - first);
        known.put(series, term);
      }
    }
    return term;
  }

  Template position(Position position) {
    LongSupplier path = state(position.state());
    return position.axis() == Axis.PROCESS
        ? () -> new Constant(processOf(path.getAsLong()))
        : () -> number(path.getAsLong());
  }

  private GroundTerm number(long state) {
    if (numberOf(state) >= 0) {
      return new Constant(numberOf(state));
    }
    if (numbers == null) {
      int longest = IntStream.of(run.fullCut()).max().orElse(0);
      numbers = IntStream.rangeClosed(0, longest).toArray();
      longNumbers = IntStream.of(numbers).asLongStream().toArray();
    }
    int process = processOf(state);
    return at(
        state,
        numberByProcess.computeIfAbsent(
            process, _ -> Local.of(process, numbers, longNumbers, 0, run.length(process))));
  }

  Template before(Before before) {
    LongSupplier earlier = state(before.earlier());
    LongSupplier later = state(before.later());
    return () -> isBefore(earlier.getAsLong(), later.getAsLong());
  }

  private GroundTerm isBefore(long a, long b) {
    if (processOf(a) == processOf(b)) {
      return terms.not(terms.atLeast(number(a), number(b)));
    }
    GroundTerm clock =
        clocks.computeIfAbsent(
            LoopVariable.state(processOf(b), processOf(a)), _ -> clock(processOf(b), processOf(a)));
    return terms.and(terms.atLeast(number(b), 1), terms.atLeast(at(b, clock), number(a)));
  }

  private GroundTerm clock(int process, int other) {
    PastCursor past = new PastCursor(order, process, grounding.meter);
    terms.made(run.length(process));
    for (int state = 1; state <= run.length(process); state++) {
      past.advanceTo(state);
      pieces.change(state, past.count(other));
    }
    return pieces.build(process);
  }

  /** The function is a test, unless the operand is the same at every cut. */
  GroundTerm apply(LongUnaryOperator function, GroundTerm operand) {
    return operand instanceof Constant it
        ? new Constant(function.applyAsLong(it.value()))
        : byValue(operand, function, value -> new Constant(function.applyAsLong(value)));
  }

  /**
   * The term that is, at each cut, what {@code termFor} gives for the selector's value there.
   *
   * @param test a lookup of keys, or a test for some listed values. Any other value must give 0
   */
  private GroundTerm byValue(
      GroundTerm selector, LongUnaryOperator test, LongFunction<GroundTerm> termFor) {
    if (selector instanceof Constant it) {
      return termFor.apply(it.value());
    }
    long[] values =
        selector instanceof Local it
            ? HeldValues.of(it)
            : HeldValues.ascending(
                test instanceof KeyLookup keys
                    ? keys.support().toArray()
                    : ((ValueTest) test).only().toLongArray());
    return byValue(selector, values, termFor);
  }

  /** The values ascend, and any other that the selector has must give 0. */
  private GroundTerm byValue(GroundTerm selector, long[] values, LongFunction<GroundTerm> termFor) {
    grounding.meter.charge(values.length);
    Long2ObjectMap<GroundTerm> results = new Long2ObjectLinkedOpenHashMap<>();
    results.defaultReturnValue(Constant.ZERO);
    for (long value : values) {
      GroundTerm result = termFor.apply(value);
      if (!(result instanceof Constant it && it.value() == 0)) {
        results.put(value, result);
      }
    }
    terms.made(results.size());
    if (results.isEmpty()) {
      return Constant.ZERO;
    } else if (selector instanceof Local it
        && results.values().stream().allMatch(result -> StepFunctions.canCombine(it, result))) {
      terms.made(it.pieces());
      return pieces.select(it, results::get);
    }
    List<GroundTerm> cases = new ArrayList<>(List.of(Constant.ZERO));
    for (long value : results.keySet().toLongArray()) {
      GroundTerm matches = terms.equal(selector, new Constant(value));
      cases.add(terms.choice(matches, results.get(value), Constant.ZERO));
    }
    return cases.stream().allMatch(GroundTerm::isBoolean)
        ? terms.extreme(true, cases)
        : terms.sum(0, cases.stream().map(it -> new Part(1, it)).toList());
  }

  /** Reads a function of the process's state at the cut in the given state instead. */
  GroundTerm at(long state, GroundTerm function) {
    if (numberOf(state) == AT_CUT || !(function instanceof Local local)) {
      return function;
    }
    if (numberOf(state) >= 0) {
      return new Constant(local.valueAt(numberOf(state)));
    }
    int back = AT_CUT - numberOf(state);
    terms.made(local.pieces());
    pieces.add(0, local.values()[local.first()]);
    int lastStart = run.length(local.process()) - back;
    for (int piece = local.first(); local.end(piece) <= lastStart; piece++) {
      pieces.add(local.end(piece) + back, local.values()[piece + 1]);
    }
    return pieces.build(local.process());
  }
}
