package io.cutcheck.verify.join;

import io.cutcheck.query.Lists;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Axis;
import io.cutcheck.verify.formula.JoinFormula.Before;
import io.cutcheck.verify.formula.JoinFormula.Operation;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.JoinFormula.Position;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.formula.StatePath;
import io.cutcheck.verify.order.CutInterval;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * What the conjuncts that an {@link Access} makes ready are used for. All are in terms of its
 * table.
 *
 * @param own those about the table alone, which its rows are filtered by
 * @param keys the table's sides of the equalities that it is hashed by
 * @param probes their other sides
 * @param settled the mask of the conjuncts that the scan or a match of those settles
 * @param onZones those that are tested on summaries
 * @param withAggregates the conjuncts that have some, in the terms of the block
 * @param isLast whether no name of the nest is left to bind
 */
record TableSpec(
    Access access,
    List<Conjunct> own,
    List<JoinFormula> keys,
    List<JoinFormula> probes,
    int settled,
    List<Conjunct> onZones,
    List<JoinFormula> withAggregates,
    boolean isLast) {
  static TableSpec of(LoopNest nest, Access access, List<Conjunct> ready, boolean isLast) {
    List<Conjunct> conjuncts = new ArrayList<>();
    access.links().forEach(link -> conjuncts.add(new Conjunct(link, 0)));
    for (Conjunct it : ready) {
      conjuncts.add(
          new Conjunct(access.inTable().apply(it.formula()), access.proves() ? it.bit() : 0));
    }
    List<Conjunct> own = new ArrayList<>();
    List<JoinFormula> keys = new ArrayList<>();
    List<JoinFormula> probes = new ArrayList<>();
    List<Conjunct> onZones = new ArrayList<>();
    int settled = 0;
    for (Conjunct conjunct : conjuncts) {
      JoinFormula formula = conjunct.formula();
      int side = hashedSide(formula, nest, access.names());
      if (formula.equals(access.given())) {
        settled |= conjunct.bit();
      } else if (side >= 0) {
        keys.add(formula.operands().get(side));
        probes.add(formula.operands().get(1 - side));
        settled |= conjunct.bit();
      } else if (!formula.hasAggregate()) {
        boolean isOwn = access.names().containsAll(formula.names());
        if (isOwn) {
          own.add(conjunct);
        }
        if (!isOwn || conjunct.bit() != 0) {
          onZones.add(conjunct);
        }
      }
    }
    access.guards().forEach(guard -> onZones.add(new Conjunct(guard, 0)));
    access.names().stream()
        .filter(
            name ->
                nest.isOutermost()
                    || name instanceof Name.States it && it.isCurrent() && nest.canSplit(it))
        .flatMap(name -> Presence.of(name).stream())
        .forEach(present -> onZones.add(new Conjunct(present, 0)));
    List<JoinFormula> dear =
        Lists.filter(Lists.map(ready, Conjunct::formula), JoinFormula::hasAggregate);
    return new TableSpec(access, own, keys, probes, settled, onZones, dear, isLast);
  }

  /**
   * Those of the next step's tests that compare its name with one from before this step, if this
   * step's name alone gives its bucket. A zone of this table can be dropped for them.
   */
  List<Conjunct> testsAhead(TableSpec next) {
    List<Name> both = Lists.concat(access.names(), next.access.names());
    if (both.size() != 2
        || next.probes.isEmpty()
        || !Lists.all(next.probes, it -> access.names().containsAll(it.names()))) {
      return List.of();
    }
    return next.onZones.stream()
        .map(Conjunct::formula)
        .filter(it -> !it.readsCut() && !both.containsAll(it.names()))
        .map(it -> new Conjunct(it, 0))
        .toList();
  }

  /** Which side of an equality reads the table alone, while the other does not read it; or -1. */
  private static int hashedSide(JoinFormula formula, LoopNest nest, List<Name> table) {
    if (!(formula instanceof Operation(Operator operator, List<JoinFormula> sides))
        || operator != Operator.EQUAL
        || formula.contains(it -> it instanceof Aggregate || it instanceof Before)) {
      return -1;
    }
    for (int side = 0; side < 2; side++) {
      Set<Name> own = sides.get(side).names();
      Set<Name> other = sides.get(1 - side).names();
      if (!own.isEmpty()
          && table.containsAll(own)
          && !other.isEmpty()
          && Collections.disjoint(other, table)
          && !sides.get(side).contains(part -> variesInRow(part, nest))) {
        return side;
      }
    }
    return -1;
  }

  /** Whether the part may change within a range of states that can't be cut. */
  private static boolean variesInRow(JoinFormula part, LoopNest nest) {
    StatePath term =
        switch (part) {
          case Read it -> it.state();
          case Position it when it.axis() == Axis.STATE -> it.state();
          default -> null;
        };
    CutInterval box = nest.context.box;
    return term != null
        && term.name() instanceof Name.States name
        && !nest.canSplit(name)
        && !(name.isCurrent() && Arrays.equals(box.lower(), box.upper()))
        && !(part instanceof Read read && read.table().isSteadyOn(name.processes()));
  }
}
