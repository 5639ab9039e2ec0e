package io.cutcheck.detect.join.algebra;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.query.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * "There are members for these names that meet all these conditions": what one join answers. A
 * condition may have aggregates of its own.
 */
public record ConjunctiveQuery(List<BoundName> names, List<Scalar> conditions) {
  /** Queries of which, at each cut, some is true just if the predicate is. */
  public static List<ConjunctiveQuery> alternativesOf(Scalar predicate) {
    List<ConjunctiveQuery> found = new ArrayList<>();
    for (Scalar alternative : Scalars.operandsOf(ScalarOperator.OR, predicate)) {
      expand(List.of(), List.of(alternative), EngineLimits.JOIN_ALTERNATIVES, found);
    }
    return found;
  }

  private static void expand(
      List<BoundName> names,
      List<Scalar> conditions,
      int mostAlternatives,
      List<ConjunctiveQuery> found) {
    if (!(Scalars.exists(names, conditions) instanceof Scalar.Reduce flat)) {
      return;
    }
    List<Scalar> paired = Lists.map(flat.conditions(), TwoMembers::restated);
    if (!paired.equals(flat.conditions())
        && Scalars.exists(flat.names(), paired) instanceof Scalar.Reduce wider) {
      // The two new names come first, since they seldom meet.
      expand(wider.names().reversed(), wider.conditions(), mostAlternatives, found);
      return;
    }
    for (Scalar condition : flat.conditions()) {
      List<Scalar> options = Scalars.operandsOf(ScalarOperator.OR, condition);
      // With more names, an aggregate beside it would be evaluated again for each of their members.
      boolean multiplies =
          Scalars.hasAggregate(condition)
              && Lists.any(
                  flat.conditions(),
                  it ->
                      !it.equals(condition)
                          && Scalars.hasAggregate(it)
                          && !Collections.disjoint(Scalars.freeNames(it), flat.names()));
      if (options.size() > 1
          && !multiplies
          && options.size() <= mostAlternatives
          && (Lists.any(options, option -> helpsJoin(option, flat.names()))
              || Lists.all(options, ConjunctiveQuery::needsKey))) {
        for (Scalar option : options) {
          List<Scalar> chosen =
              Lists.map(flat.conditions(), it -> it.equals(condition) ? option : it);
          expand(flat.names(), chosen, mostAlternatives / options.size(), found);
        }
        return;
      }
    }
    found.add(new ConjunctiveQuery(flat.names(), flat.conditions()));
  }

  /**
   * Whether one side of an {@code or} links two names, or binds more that have to do with those
   * bound, and so is better alone.
   */
  private static boolean helpsJoin(Scalar option, List<BoundName> names) {
    return Lists.any(
        Scalars.operandsOf(ScalarOperator.AND, option),
        part ->
            isLink(part)
                || part instanceof Scalar.Reduce
                    && (names.isEmpty() || !Scalars.freeNames(part).isEmpty()));
  }

  /** Then the holders of a map's keys can be listed for each side of an {@code or}. */
  private static boolean needsKey(Scalar option) {
    return Lists.any(Scalars.requiredEntries(option), it -> it.key() instanceof Scalar.OfKey);
  }

  /** Whether this is an equality between the values of different names. */
  public static boolean isLink(Scalar condition) {
    if (!(condition instanceof Scalar.Apply(ScalarOperator operator, List<Scalar> sides))
        || operator != ScalarOperator.EQUAL) {
      return false;
    }
    Set<BoundName> left = Scalars.freeNames(sides.getFirst());
    Set<BoundName> right = Scalars.freeNames(sides.getLast());
    return !left.isEmpty() && !right.isEmpty() && Collections.disjoint(left, right);
  }

  /** Whether a side of a link is the name of a process. */
  public static boolean comparesProcess(Scalar link) {
    return Lists.any(
        link.operands(),
        side ->
            side instanceof Scalar.OfState read && read.attribute() == Scalar.StateAttribute.NAME);
  }

  /** The processes that the conditions name with {@code proc("n1")}. */
  public Set<BoundName> namedProcesses() {
    Set<BoundName> free = Scalars.freeNames(Scalars.and(conditions));
    names.forEach(free::remove);
    return free;
  }

  /**
   * Weaker queries, without the conditions on sums, extremes, messages or pairs that read none of
   * its names. A count that must be above 0 still needs some member.
   *
   * @param evenSimpleOnes whether {@code ended}, and conditions that all processes must meet, go
   *     too
   */
  public List<ConjunctiveQuery> withoutTotals(boolean evenSimpleOnes) {
    List<Scalar> weaker =
        Lists.map(
            conditions,
            it -> isTotal(it, evenSimpleOnes) ? ScalarComparisons.memberNeededBy(it) : it);
    return weaker.equals(conditions)
        ? List.of(this)
        : alternativesOf(Scalars.exists(names, weaker));
  }

  private boolean isTotal(Scalar condition, boolean evenSimpleOnes) {
    return Collections.disjoint(names, Scalars.freeNames(condition))
        && (evenSimpleOnes && !Scalars.ignoresCut(condition)
            || Scalars.not(condition) instanceof Scalar.AtFullCut
            || Scalars.contains(
                condition, part -> part instanceof Scalar.Reduce it && !isOfOneProcess(it)));
  }

  /** Whether it only asks for some process that meets a condition of its own. */
  public static boolean isOfOneProcess(Scalar.Reduce reduce) {
    BoundName name = reduce.names().getFirst();
    return reduce.reduction() == Scalar.Reduction.EXISTS
        && reduce.names().size() == 1
        && name.sort() == BoundName.Sort.CURRENT_STATE
        && Lists.all(reduce.conditions(), it -> Scalars.readsOnly(it, name));
  }

  /** Whether one of its {@link #parts} passes the test. */
  public boolean contains(Predicate<Scalar> test) {
    return Lists.any(conditions, it -> Scalars.contains(it, test));
  }

  /** The conditions, and all that is inside them. */
  public Stream<Scalar> parts() {
    return conditions.stream().flatMap(Scalars::parts);
  }
}
