package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.algebra.StateTerm;
import io.cutcheck.detect.join.interval.ScalarNode;
import io.cutcheck.detect.join.interval.SplitCandidates;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Remembers an inner aggregate by the values that it reads of outer names, so that all the rows of
 * a hot key don't each go through the same members. That is right only where there is a single cut.
 */
final class AggregateCache extends ScalarNode {
  private static final long WORTH_KEEPING = 400;
  private static final int MOST_RESULTS = 1 << 18;

  private final ScalarNode aggregate;
  private final List<ScalarNode> arguments;
  private final StepAccount steps;
  private final Map<LongArrayList, Long> results = new HashMap<>();
  private final LongArrayList key = new LongArrayList();

  private AggregateCache(ScalarNode aggregate, List<ScalarNode> arguments, StepAccount steps) {
    this.aggregate = aggregate;
    this.arguments = arguments;
    this.steps = steps;
  }

  static ScalarNode around(ScalarNode aggregate, Scalar.Reduce reduce, ScalarCompiler outer) {
    if (!outer.context().bounds().isSingleCut()) {
      return aggregate;
    }
    Set<Scalar> arguments = new LinkedHashSet<>();
    collectArguments(reduce, Scalars.freeNames(reduce), arguments);
    return new AggregateCache(
        aggregate, outer.compile(List.copyOf(arguments)), outer.context().steps());
  }

  /** The largest parts that read only outer names, and each outer state that the rest reads. */
  private static void collectArguments(Scalar scalar, Set<BoundName> outer, Set<Scalar> found) {
    Set<BoundName> names = Scalars.freeNames(scalar);
    if (Collections.disjoint(names, outer)) {
      return;
    }
    if (outer.containsAll(names) && !Scalars.hasAggregate(scalar)) {
      found.add(scalar);
      return;
    }
    for (StateTerm state : scalar.states()) {
      if (outer.contains(state.name())) {
        found.add(new Scalar.OfState(state, Scalar.StateAttribute.NAME, null));
        found.add(new Scalar.OfState(state, Scalar.StateAttribute.SEQ, null));
      }
    }
    scalar.operands().forEach(operand -> collectArguments(operand, outer, found));
  }

  @Override
  public void evaluate() {
    Long known = !results.isEmpty() && loadKey() ? results.get(key) : null;
    if (known != null) {
      set(known);
      return;
    }
    long before = steps.used();
    aggregate.evaluate();
    set(aggregate.min(), aggregate.max());
    if (isPoint()
        && steps.used() - before > WORTH_KEEPING
        && results.size() < MOST_RESULTS
        && loadKey()) {
      results.put(key.clone(), min());
    }
  }

  private boolean loadKey() {
    key.clear();
    for (ScalarNode argument : arguments) {
      argument.evaluate();
      if (!argument.isPoint()) {
        return false;
      }
      key.add(argument.min());
    }
    return true;
  }

  @Override
  protected void propose(SplitCandidates candidates) {
    aggregate.proposeSplits(candidates);
  }
}
