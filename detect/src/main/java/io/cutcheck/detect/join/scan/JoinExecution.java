package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.ConjunctiveQuery;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.algebra.Stability;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Modality;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.proof.JoinPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** One run of a {@link ConjunctiveQuery} over the cuts of a context. */
public final class JoinExecution {
  private final JoinContext context;
  private final Scope scope;
  private final Matches matches;
  private final ConjunctiveQuery query;

  public JoinExecution(ConjunctiveQuery query, JoinContext context, long stepsForEarlierMatch) {
    this.query = query;
    this.context = context;
    context.timeMatters &=
        !Stability.staysTrue(query) || Scalars.hasAggregate(Scalars.and(query.conditions()));
    this.scope =
        Scope.of(
            context,
            Stream.concat(query.namedProcesses().stream(), query.names().stream()).toList());
    this.matches = new Matches(scope, query.names(), stepsForEarlierMatch);
  }

  /** For {@code definitely}, every schedule must also pass through a match. */
  public JoinResult run(Modality modality) {
    JoinResult otherwise;
    try {
      coverAllCases(modality);
      otherwise = new JoinResult.NoMatch(new JoinPlan(context.loops, context.clusters.clusters()));
    } catch (JoinAbandoned | OutOfSteps _) {
      otherwise = new JoinResult.Unfinished();
    }
    return matches.earliest().orElse(otherwise);
  }

  private void coverAllCases(Modality modality) {
    Set<BoundName> named = query.namedProcesses();
    Batch start = firstCase(named, scope);
    List<Scalar> conditions = new ArrayList<>();
    for (Scalar condition : query.conditions()) {
      if (!named.containsAll(Scalars.freeNames(condition))) {
        conditions.add(condition);
        continue;
      }
      Filter test = new Filter(scope, List.of(condition));
      if (!test.apply(start)) {
        return;
      }
      if (test.sure[0] == 0) {
        conditions.add(condition);
      }
    }
    List<Scalar> all =
        context.fixedMessages.isEmpty()
            ? SenderBounds.addedTo(conditions, query.names(), context.columns)
            : conditions;
    Pipeline pipeline = new Pipeline(scope, query.names(), all, all);
    pipeline.asJoin(matches, lastStage(pipeline.remainingConditions(), modality)).push(start);
  }

  /** One row, in which each process that the query names may be in any of its states. */
  static Batch firstCase(Set<BoundName> named, Scope scope) {
    JoinContext context = scope.context;
    Batch batch = new Batch();
    batch.setSize(1);
    for (BoundName name : named) {
      int slot = scope.slotOf(name);
      int process = name.processes()[0];
      batch.column(slot)[0] = process;
      batch.column(slot + 1)[0] = context.bounds.least(process);
      batch.column(slot + 2)[0] = context.bounds.greatest(process);
      batch.addWindow(slot);
    }
    return batch;
  }

  /** Splitting a range more finely than need be could make an unavoidable case avoidable. */
  private Stage lastStage(List<Scalar> conditions, Modality modality) {
    List<Scalar> cheap = Lists.filter(conditions, it -> !Scalars.hasAggregate(it));
    Narrowing narrowing = new Narrowing(scope, cheap, matches);
    Stage onlyUnavoidable =
        batch -> {
          narrowing.push(batch);
          matches.dropAvoidableCases(batch);
        };
    boolean possibly = modality == Modality.POSSIBLY;
    Filter filter = new Filter(scope, conditions);
    return new Halving(
        scope,
        new Halving.Goal(
            possibly ? narrowing : onlyUnavoidable,
            filter,
            true,
            List.of(),
            possibly ? Halving.PARTS : 2),
        (batch, rows, count) -> {
          for (int i = 0; i < count; i++) {
            matches.offer(batch, rows[i]);
          }
        });
  }
}
