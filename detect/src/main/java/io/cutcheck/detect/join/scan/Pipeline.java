package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.algebra.Stability;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.Node;
import io.cutcheck.query.Lists;
import io.cutcheck.query.proof.JoinPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * Builds the stages of one nest of loops: a {@link Probe} for each {@link AccessPath}, and after it
 * the conditions that it makes complete. Those with aggregates are dear, and are left to the last
 * stage, unless {@link EarlyAggregates} finds that dearer.
 */
final class Pipeline {
  private static final Stage NOTHING = _ -> {};

  private final Scope scope;
  private final List<BoundName> names;
  private final List<AccessPath> paths;
  private final List<Scalar> conditions;

  /** How many have reached the last stage. */
  private long finishedTuples;

  /** Each of {@code needed} is 0 for all members that don't count. */
  Pipeline(Scope scope, List<BoundName> names, List<Scalar> conditions, List<Scalar> needed) {
    this.scope = scope;
    this.names = names;
    this.paths = new JoinOrder(scope, names, conditions, needed).choose();
    List<JoinPlan.Name> written = new ArrayList<>();
    for (BoundName name : Lists.flatMap(paths, AccessPath::binds)) {
      name.asWritten().ifPresent(written::add);
    }
    if (!written.isEmpty()) {
      scope.context.loops.add(written);
    }
    this.conditions =
        Lists.filter(
            conditions, condition -> Lists.none(paths, path -> path.guarantees(condition)));
  }

  /** About how many tuples the probes make of each row. */
  double expectedTuples() {
    double tuples = 1;
    for (AccessPath path : paths) {
      tuples *= path.fanOut();
    }
    return tuples;
  }

  /** Whether it has one name, whose members stay in the cut, and a zone sees all its conditions. */
  boolean isDecidedByZones() {
    AccessPath path = paths.getFirst();
    return names.size() == 1
        && !names.getFirst().isKey()
        && Stability.onlyAccumulate(names)
        && path.table().names().equals(names)
        && path.zoneTests().containsAll(conditions);
  }

  /** The conditions that the last stage must test. */
  List<Scalar> remainingConditions() {
    return scope.isOutermost() ? inexact(conditions) : conditions;
  }

  private List<Scalar> inexact(List<Scalar> some) {
    return Lists.filter(some, it -> !isExact(it));
  }

  /** Whether its first test, as soon as its names are bound, decides it for good. */
  private boolean isExact(Scalar condition) {
    return !Collections.disjoint(names, Scalars.freeNames(condition))
        && Scalars.ignoresCut(condition)
        && !Scalars.contains(condition, it -> !Lists.all(it.states(), scope::isSingle));
  }

  /** The stages of the join itself. The order is asked only about cases that pass without it. */
  Stage asJoin(Matches matches, Stage last) {
    Stage stage = counting(last);
    Stage following = null;
    for (int place = paths.size() - 1; place >= 0; place--) {
      if (place < paths.size() - 1) {
        stage = aggregatesAfter(place, stage);
        Narrowing after = new Narrowing(scope, inexact(knownAfter(place)), matches);
        stage = then(place == 0 ? after::withoutOrder : after, stage);
      }
      Narrowing narrowing = new Narrowing(scope, List.of(), matches);
      Filter ofRanges = new Filter(scope, inexact(completedBy(place)));
      stage =
          then(
              narrowing::byMessages,
              place == paths.size() - 1
                  ? then(ofRanges::applyIfUseful, stage)
                  : ofRanges.before(stage));
      for (BoundName name : paths.get(place).binds()) {
        if (name.isMessage()
            && !scope.context.bounds.isSingleCut()
            && !scope.context.fixedMessages.contains(name)) {
          stage = then(new MessageWindows(scope, name), stage);
        }
      }
      stage = new Filter(scope, Lists.filter(completedBy(place), this::isExact)).before(stage);
      stage =
          place == 0 && paths.getFirst().links().isEmpty()
              ? scan(following, stage)
              : probe(place, Nest.OUTERMOST, Optional.of(narrowing), stage);
      following = stage;
    }
    return stage;
  }

  /** A join's first table meets a single case once, and needs no index. */
  private Stage scan(Stage second, Stage next) {
    Table table = paths.getFirst().table();
    Pairing pairing = new Pairing(scope, paths.getFirst(), next);
    return start -> {
      IntPredicate wanted =
          second instanceof Probe probe && paths.get(1).isSelfJoinOf(table)
              ? probe.rowsThatMayMatch(table)
              : null;
      if (wanted == null) {
        pairing.addAll(start);
        return;
      }
      for (int row = 0; row < table.size(); row++) {
        if (wanted.test(row)) {
          pairing.add(start, 0, row);
        }
      }
      pairing.flush(start);
    };
  }

  Stage asAggregate(Nest nest, Stage last) {
    Stage stage = counting(last);
    for (int place = paths.size() - 1; place >= 0; place--) {
      if (place < paths.size() - 1) {
        stage = new Filter(scope, completedBy(place)).before(aggregatesAfter(place, stage));
      }
      boolean ownsRange =
          paths.subList(0, place).stream()
              .flatMap(path -> path.binds().stream())
              .anyMatch(name -> name.sort() == BoundName.Sort.PAST_STATE);
      stage = probe(place, nest, Optional.of(NOTHING).filter(_ -> ownsRange), stage);
    }
    return stage;
  }

  private Stage counting(Stage last) {
    return batch -> {
      finishedTuples += batch.size();
      last.push(batch);
    };
  }

  private Stage aggregatesAfter(int place, Stage next) {
    List<Scalar> ready = EarlyAggregates.after(place, paths, conditions);
    return ready.isEmpty() ? next : new EarlyAggregates(scope, ready, () -> finishedTuples, next);
  }

  /** There is a narrowing if the nest can split a case until the values to look up are single. */
  private Stage probe(int place, Nest nest, Optional<Stage> narrowing, Stage next) {
    Function<AccessPath, Probe> compile =
        path -> {
          Optional<Lookahead> lookahead =
              place + 1 < paths.size()
                  ? Lookahead.of(path, paths.get(place + 1))
                  : Optional.empty();
          Probe probe = new Probe(scope, nest, path, lookahead, next);
          narrowing.ifPresent(it -> probe.splitKeys(it, knownAfter(place - 1)));
          return probe;
        };
    AccessPath path = paths.get(place);
    Probe probe = compile.apply(path);
    return path.fallback()
        .map(it -> either(scope.compile(it.when()), compile.apply(it.path()), probe))
        .orElse(probe);
  }

  /** Sends the rows in which the test may be true one way, and the rest the other. */
  private static Stage either(Node test, Stage ifPossible, Stage ifFalse) {
    Batch part = new Batch();
    int[] rows = new int[Batch.CAPACITY];
    return batch -> {
      test.evaluate(batch);
      for (int possible = 0; possible <= 1; possible++) {
        int count = 0;
        for (int row = 0; row < batch.size(); row++) {
          rows[count] = row;
          count += test.high[row] == possible ? 1 : 0;
        }
        if (count > 0) {
          part.copy(batch, rows, count);
          (possible == 1 ? ifPossible : ifFalse).push(part);
        }
      }
    };
  }

  private static Stage then(Stage first, Stage next) {
    return batch -> {
      first.push(batch);
      if (batch.size() > 0) {
        next.push(batch);
      }
    };
  }

  /** The conditions without aggregates whose names are all bound after the path at this place. */
  private List<Scalar> knownAfter(int place) {
    List<BoundName> unbound = new ArrayList<>(names);
    paths.subList(0, place + 1).forEach(path -> unbound.removeAll(path.binds()));
    return Lists.filter(
        Lists.filter(conditions, it -> !Scalars.hasAggregate(it)),
        it -> Collections.disjoint(Scalars.freeNames(it), unbound));
  }

  private List<Scalar> completedBy(int place) {
    List<Scalar> earlier = knownAfter(place - 1);
    return Lists.filter(knownAfter(place), it -> !earlier.contains(it));
  }
}
