package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.ConjunctiveQuery;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.interval.ScalarNode;
import io.cutcheck.detect.order.CutBounds;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.Modality;
import io.cutcheck.query.meter.OutOfSteps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** One run of a {@link ConjunctiveQuery} over the cuts of a context. */
public final class JoinExecution {
  private static final int STEPS_AN_EVENT_FOR_EARLIER = 12;

  private static final int LEAST_STEPS_FOR_EARLIER = 1 << 20;

  private final Modality modality;
  private final JoinContext context;
  private List<BoundName> order = List.of();
  private int[] neededStates;
  private int[] allowedStates;
  private boolean complete;

  public JoinExecution(ConjunctiveQuery query, Modality modality, JoinContext context) {
    this.modality = modality;
    this.context = context;
    try {
      pipelineOf(query).run();
      complete = true;
    } catch (JoinAbandoned | OutOfSteps _) {
      complete = false;
    }
  }

  /** How long the search for an earlier match may go on after the first. */
  public static long stepsForEarlierMatch(EventOrder order) {
    return LEAST_STEPS_FOR_EARLIER + (long) STEPS_AN_EVENT_FOR_EARLIER * order.events().count();
  }

  /** Whether every case was covered, so that finding no match refutes the query. */
  public boolean isComplete() {
    return complete;
  }

  /** For the earliest match found, states whose closure is the least cut that shows it. */
  public Optional<int[]> match() {
    return Optional.ofNullable(neededStates);
  }

  /** The greatest states that the match allows. */
  public int[] allowedStates() {
    return allowedStates;
  }

  /** The names in the order in which they were bound. */
  public List<BoundName> order() {
    return order;
  }

  private Stage pipelineOf(ConjunctiveQuery query) {
    Set<BoundName> named = query.namedProcesses();
    ScalarCompiler scope =
        new ScalarCompiler(context, Map.of(), 0).with(named, 0).with(query.names(), 0);
    named.forEach(name -> scope.cursorOf(name).moveTo(name.processes()[0]));
    List<Scalar> conditions = new ArrayList<>();
    for (Scalar condition : query.conditions()) {
      ScalarNode closed = ScalarNode.fixed(0, 1);
      if (named.containsAll(Scalars.freeNames(condition))) {
        closed = scope.compile(condition);
        closed.evaluate();
      }
      if (closed.isFalse()) {
        return () -> false;
      }
      if (!closed.isTrue()) {
        conditions.add(condition);
      }
    }
    PipelineBuilder builder =
        new PipelineBuilder(
            scope,
            query.names(),
            conditions,
            conditions,
            _ -> {
              throw new JoinAbandoned();
            });
    order = builder.order();
    return builder.endingIn(
        new BranchAndBound(scope, builder.remainingConditions(), modality, this::keepMatch));
  }

  private boolean keepMatch() {
    CutBounds bounds = context.bounds();
    neededStates = bounds.neededStates();
    allowedStates = bounds.allowedStates();
    bounds.allowOnlyEarlierCases();
    context.steps().charge(neededStates.length);
    context.steps().stopWithin(stepsForEarlierMatch(context.order()));
    return !bounds.allowsAnyCase();
  }
}
