package io.cutcheck.verify.ground;

import io.cutcheck.verify.formula.Block;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Fold;
import io.cutcheck.verify.formula.JoinFormula.Position;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.StepFunctions;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A sum over events, or over a history, whose addend depends on that one state alone. The addend is
 * then a function of the process's state, and the sum is its running total.
 */
final class RunningTotal implements Template {
  /** The conjuncts with which a history starts: it is on one process, and ends at one state. */
  private static final int BOUNDING_CONJUNCTS = 2;

  private final Grounding grounding;
  private final Name.States name;
  private final Template[] tests;
  private final Template value;

  /** The state whose history it is; null for events. */
  private final LongSupplier source;

  private final Int2ObjectMap<GroundTerm> totals = new Int2ObjectOpenHashMap<>();

  static boolean suits(Aggregate aggregate) {
    if (aggregate.fold() != Fold.SUM
        || aggregate.members().names().size() != 1
        || !(aggregate.members().names().getFirst() instanceof Name.States name)
        || name.isCurrent()) {
      return false;
    }
    return aggregate.operands().stream()
        .skip(name.tense() == Name.Tense.HISTORY ? BOUNDING_CONJUNCTS : 0)
        .allMatch(it -> !it.hasAggregate() && Set.of(name).containsAll(it.names()));
  }

  /** The same aggregate, with its last name in a sum of its own if that is a running total. */
  static Aggregate innermost(Aggregate aggregate) {
    List<Name> names = aggregate.members().names();
    Map<Boolean, List<JoinFormula>> byUse =
        aggregate.members().conjuncts().stream()
            .collect(Collectors.partitioningBy(it -> it.names().contains(names.getLast())));
    var inner =
        new Aggregate(
            aggregate.fold(),
            new Block(List.of(names.getLast()), byUse.get(true)),
            aggregate.value());
    return suits(inner)
        ? new Aggregate(
            Fold.SUM, new Block(names.subList(0, names.size() - 1), byUse.get(false)), inner)
        : aggregate;
  }

  RunningTotal(Grounding grounding, Aggregate aggregate) {
    this.grounding = grounding;
    this.name = (Name.States) aggregate.members().names().getFirst();
    List<JoinFormula> conjuncts = aggregate.members().conjuncts();
    boolean isHistory = name.tense() == Name.Tense.HISTORY;
    this.source =
        isHistory
            ? grounding.states.state(((Position) conjuncts.getFirst().operands().getLast()).state())
            : null;
    this.tests =
        grounding.compileAll(
            conjuncts.subList(isHistory ? BOUNDING_CONJUNCTS : 0, conjuncts.size()), Set.of(name));
    this.value = grounding.compile(aggregate.value(), Set.of(name));
  }

  @Override
  public GroundTerm term() {
    if (source != null) {
      long state = source.getAsLong();
      return grounding.states.at(
          state, totals.computeIfAbsent(LoopVariable.processOf(state), (int p) -> total(p, 0)));
    }
    return grounding.terms.sum(
        0, IntStream.of(name.processes()).mapToObj(p -> new Part(1, total(p, 1))).toList());
  }

  private GroundTerm total(int process, int firstState) {
    grounding.variable(name).member = LoopVariable.state(process, LoopVariable.AT_CUT);
    GroundTerm addend =
        grounding.terms.choice(grounding.all(Constant.ONE, tests), value.term(), Constant.ZERO);
    int length = grounding.columns.run().length(process);
    grounding.terms.made(length);
    StepFunctions pieces = new StepFunctions();
    long total = 0;
    for (int state = firstState; state <= length; state++) {
      total = Math.addExact(total, addend instanceof Local it ? it.valueAt(state) : addend.min());
      pieces.change(state, total);
    }
    return pieces.build(process);
  }
}
