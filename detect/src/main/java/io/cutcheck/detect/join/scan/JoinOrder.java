package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.ConjunctiveQuery;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.ScalarOperator;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.trace.MapVariable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses the order in which to bind names, and each one's {@link AccessPath}. From each possible
 * first name it goes on greedily to the name that is best reached from those bound. It keeps the
 * order with the fewest cross products, and of those the one that is expected to make the fewest
 * tuples.
 */
final class JoinOrder {
  private static final int UNCONNECTED = 3;
  private static final int MOST_STARTS = 8;

  private final ScalarCompiler scope;
  private final List<BoundName> names;
  private final List<Scalar> conditions;
  private final List<Scalar> links;
  private final List<Scalar.OfEntry> entries;
  private final List<Scalar.OfEntry> neededEntries;
  private final Map<BoundName, RowTable> tables = new HashMap<>();

  /** {@code neededEntries} are those whose key a match must have. */
  JoinOrder(
      ScalarCompiler scope,
      List<BoundName> names,
      List<Scalar> conditions,
      List<Scalar.OfEntry> neededEntries) {
    this.scope = scope;
    this.names = names;
    this.links = conditions.stream().filter(ConjunctiveQuery::isLink).toList();
    this.neededEntries = neededEntries;
    this.conditions = conditions;
    this.entries =
        Stream.concat(
                neededEntries.stream(),
                conditions.stream()
                    .flatMap(Scalars::parts)
                    .filter(Scalar.OfEntry.class::isInstance)
                    .map(Scalar.OfEntry.class::cast))
            .distinct()
            .toList();
    for (BoundName name : names) {
      if (name.isMessage()) {
        tables.put(name, new MessageTable(scope.context(), name, conditions));
      } else if (name.isState()) {
        boolean counted = !scope.isOutermost() && name.sort() == BoundName.Sort.CURRENT_STATE;
        boolean keyed = entries.stream().anyMatch(entry -> isKeyedBy(entry, name));
        tables.put(name, new StateTable(scope.context(), name, conditions, counted || keyed));
      }
    }
  }

  /** Whether the entry is of this name's map, at a key that comes from other names. */
  private static boolean isKeyedBy(Scalar.OfEntry entry, BoundName name) {
    Set<BoundName> keyNames = Scalars.freeNames(entry.key());
    return entry.state().name() == name && !keyNames.isEmpty() && !keyNames.contains(name);
  }

  List<AccessPath> choose() {
    return names.stream()
        .limit(MOST_STARTS)
        .map(this::startingWith)
        .min(
            Comparator.<List<AccessPath>>comparingLong(
                    paths -> paths.stream().filter(path -> difficulty(path) >= UNCONNECTED).count())
                .thenComparingDouble(this::expectedTuples))
        .orElse(List.of());
  }

  private List<AccessPath> startingWith(BoundName first) {
    List<BoundName> unbound = new ArrayList<>(names);
    List<AccessPath> paths = new ArrayList<>(List.of(pathTo(first, unbound)));
    unbound.remove(first);
    while (!unbound.isEmpty()) {
      AccessPath best =
          unbound.stream()
              .map(name -> pathTo(name, unbound))
              .min(Comparator.comparingInt(JoinOrder::difficulty).thenComparingDouble(this::fanOut))
              .orElseThrow();
      paths.add(best);
      unbound.remove(best.name());
    }
    return paths;
  }

  /** A process's keys come straight after it, before other names multiply the times it is met. */
  private static int difficulty(AccessPath path) {
    return switch (path) {
      case AccessPath.EqualKey _, AccessPath.KeysWithValue _ -> 0;
      case AccessPath.KeysOfState _ -> 1;
      case AccessPath.Rows rows ->
          rows.links().isEmpty() && rows.neededEntry().isEmpty() ? UNCONNECTED : 2;
      case AccessPath.EveryKey _ -> UNCONNECTED + 1;
    };
  }

  private double expectedTuples(List<AccessPath> paths) {
    double tuples = 1;
    double total = 0;
    for (AccessPath path : paths) {
      tuples *= fanOut(path);
      total += tuples;
    }
    return total;
  }

  /** About how many members the path gives each time. */
  private double fanOut(AccessPath path) {
    MapVariable map = path.name().map();
    return switch (path) {
      case AccessPath.EqualKey _, AccessPath.KeysWithValue _ -> 1;
      case AccessPath.EveryKey _ -> map.keyCount();
      case AccessPath.KeysOfState it ->
          (double) map.changeCount() / it.state().name().processes().length;
      case AccessPath.Rows rows ->
          Math.min(
              rows.table().expectedBucket(rows.links().stream().map(AccessPath.Link::own).toList()),
              rows.neededEntry()
                  .map(it -> (double) it.entry().map().changeCount() / it.entry().map().keyCount())
                  .orElse(Double.MAX_VALUE));
    };
  }

  private AccessPath pathTo(BoundName name, List<BoundName> unbound) {
    Predicate<BoundName> isBound = it -> !unbound.contains(it) && scope.cursorOf(it) != null;
    Predicate<Scalar> isKnown = scalar -> Scalars.freeNames(scalar).stream().allMatch(isBound);
    List<AccessPath.Link> usable = new ArrayList<>();
    for (Scalar link : links) {
      for (int side = 0; side < 2; side++) {
        Scalar own = link.operands().get(side);
        Scalar probe = link.operands().get(1 - side);
        if (isKnown.test(probe)
            && (name.isKey() ? isKey(own, name) : tables.get(name).canIndex(own))) {
          usable.add(new AccessPath.Link(link, own, probe));
        }
      }
    }
    if (!name.isKey()) {
      Optional<AccessPath.NeededEntry> needed =
          entries.stream()
              .filter(
                  entry -> name.isState() && isKeyedBy(entry, name) && isKnown.test(entry.key()))
              .map(
                  entry ->
                      new AccessPath.NeededEntry(
                          entry,
                          neededEntries.contains(entry)
                              ? Scalar.Literal.FALSE
                              : Scalars.and(
                                  conditions.stream()
                                      .filter(
                                          condition ->
                                              Scalars.freeNames(condition).contains(name)
                                                  && !Scalars.hasAggregate(condition))
                                      .map(condition -> Scalars.withoutEntry(condition, entry))
                                      .filter(isKnown)
                                      .toList())))
              .filter(
                  entry ->
                      !entry.unless().equals(Scalar.Literal.TRUE)
                          && !Scalars.hasAggregate(entry.entry()))
              .findFirst();
      return new AccessPath.Rows(tables.get(name), usable, needed);
    }
    if (!usable.isEmpty()) {
      AccessPath.Link link = usable.getFirst();
      return new AccessPath.EqualKey(name, link.probe(), ((Scalar.OfKey) link.own()).asText());
    }
    List<Scalar.OfEntry> present =
        neededEntries.stream()
            .filter(
                entry ->
                    entry.map() == name.map()
                        && isKey(entry.key(), name)
                        && isBound.test(entry.state().name()))
            .toList();
    return present.stream()
        .flatMap(
            entry ->
                knownValues(entry, isKnown)
                    .<AccessPath>map(
                        value -> new AccessPath.KeysWithValue(name, entry.state(), value)))
        .findFirst()
        .or(
            () ->
                present.stream()
                    .findFirst()
                    .map(entry -> new AccessPath.KeysOfState(name, entry.state())))
        .orElse(new AccessPath.EveryKey(name));
  }

  /** What the conditions equate the entry's value with, among the values of other names. */
  private Stream<Scalar> knownValues(Scalar.OfEntry entry, Predicate<Scalar> isKnown) {
    return conditions.stream()
        .filter(it -> it instanceof Scalar.Apply apply && apply.operator() == ScalarOperator.EQUAL)
        .filter(
            it ->
                it.operands().stream()
                    .anyMatch(
                        side ->
                            side instanceof Scalar.OfEntry read
                                && !read.presence()
                                && read.isSameEntry(entry)))
        .flatMap(it -> it.operands().stream())
        .filter(side -> isKnown.test(side) && !Scalars.freeNames(side).isEmpty());
  }

  private static boolean isKey(Scalar scalar, BoundName name) {
    return scalar instanceof Scalar.OfKey read && read.key() == name;
  }
}
