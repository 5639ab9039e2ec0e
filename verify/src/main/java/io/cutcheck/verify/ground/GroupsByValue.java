package io.cutcheck.verify.ground;

import io.cutcheck.query.Lists;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.column.StepTable;
import io.cutcheck.verify.formula.Block;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Fold;
import io.cutcheck.verify.formula.JoinFormula.Operation;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.formula.NameMatch;
import io.cutcheck.verify.formula.StatePath;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.term.GroundTerm;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Writes out an {@code any} over processes value by value, where its one conjunct with a total
 * reads only one variable of the process. That conjunct is then asked of any state with the same
 * value.
 */
final class GroupsByValue {
  private static final int FEW_PROCESSES = 8;

  private GroupsByValue() {}

  /** The aggregate reads no name of an outer loop. Nothing if it has another shape. */
  static Optional<Template> of(Grounding grounding, Aggregate any) {
    Block members = any.members();
    List<JoinFormula> totals = Lists.filter(members.conjuncts(), JoinFormula::hasAggregate);
    if (any.fold() != Fold.ANY
        || members.names().size() != 1
        || totals.size() != 1
        || !(members.names().getFirst() instanceof Name.States name
            && name.isCurrent()
            && name.processes().length > FEW_PROCESSES)) {
      return Optional.empty();
    }
    List<JoinFormula> reads = FreeNames.reads(name, totals.stream());
    if (reads.size() != 1
        || !(reads.getFirst() instanceof Read read
            && read.table().isVariable()
            && read.state().equals(StatePath.of(name)))
        || read.table().isSteadyOn(name.processes())
        || !totals.getFirst().contains(it -> isTotalOfEquals(it, read))) {
      return Optional.empty();
    }
    Collection<Long> samples = samples(read.table(), name.processes(), grounding.meter);
    if (samples.size() > CheckerLimits.GROUPED_VALUES) {
      return Optional.empty();
    }
    Name sample = new Name.States(~name.number(), null, Name.Tense.HISTORY, name.processes());
    var toSample = new NameMatch(Map.of(name, sample));
    List<JoinFormula> own =
        Lists.concat(
            List.of(JoinFormula.of(Operator.EQUAL, read, toSample.in(read))),
            Lists.filter(members.conjuncts(), it -> !it.hasAggregate()));
    var ofValue =
        new Block(
            List.of(sample),
            List.of(
                toSample.in(totals.getFirst()), JoinFormula.any(new Block(List.of(name), own))));
    grounding.names.enter((Aggregate) JoinFormula.any(ofValue));
    Template[] conjuncts = grounding.compileAll(ofValue.conjuncts(), Set.of(sample));
    return Optional.of(
        () -> {
          List<GroundTerm> cases = new ArrayList<>();
          for (long state : samples) {
            grounding.variable(sample).member = state;
            cases.add(grounding.all(GroundTerm.Constant.ONE, conjuncts));
          }
          return grounding.terms.extreme(true, cases);
        });
  }

  private static boolean isTotalOfEquals(JoinFormula formula, Read read) {
    return formula instanceof Aggregate it
        && it.fold() == Fold.SUM
        && it.members().names().getFirst() instanceof Name.States member
        && member.isCurrent()
        && Lists.any(
            it.members().conjuncts(),
            link ->
                link instanceof Operation(Operator operator, List<JoinFormula> sides)
                    && operator == Operator.EQUAL
                    && sides.contains(read)
                    && Lists.all(sides, side -> side instanceof Read own && !own.isEntry()));
  }

  /** A state for each value, or for more values than are allowed. */
  private static Collection<Long> samples(StepTable table, int[] processes, Meter meter) {
    meter.charge(table.steps());
    Map<Long, Long> states = new LinkedHashMap<>();
    for (int process : processes) {
      for (int step = table.firstStep[process];
          step < table.firstStep[process + 1] && states.size() <= CheckerLimits.GROUPED_VALUES;
          step++) {
        states.putIfAbsent(table.values[step], LoopVariable.state(process, table.states[step]));
      }
    }
    return states.values();
  }
}
