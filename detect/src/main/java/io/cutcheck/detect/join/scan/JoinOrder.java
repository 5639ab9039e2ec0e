package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.ConjunctiveQuery;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.query.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Chooses the {@link AccessPath}s of one nest of loops, and their order. From each possible first
 * one it goes on greedily to the path that pairs a case with the fewest rows. It keeps the order
 * that is expected to make the fewest tuples.
 */
final class JoinOrder {
  private static final int MOST_STARTS = 8;

  /** Hashing a row costs as much as making so many tuples. */
  private static final int COST_OF_HASHING = 2;

  /** A question looks for what should not happen, so few tuples differ where it compares them. */
  private static final double SHARE_THAT_DISAGREES = 0.05;

  /** Nothing is known of it. This only favours the order that can test an aggregate early. */
  private static final double SHARE_THAT_PASSES_AGGREGATES = 0.5;

  private final Scope scope;
  private final List<BoundName> names;
  private final List<Scalar> conditions;
  private final AccessPaths paths;
  private final int costOfHashing;

  /** The entries without whose key no member counts. */
  private final List<Scalar.OfEntry> neededEntries;

  private final List<Scalar.OfEntry> otherEntries;

  JoinOrder(Scope scope, List<BoundName> names, List<Scalar> conditions, List<Scalar> needed) {
    // An aggregate hashes a table once, but makes its tuples for many rows.
    this.costOfHashing = scope.isOutermost() ? COST_OF_HASHING : 0;
    this.scope = scope;
    this.names = names;
    this.conditions = conditions;
    this.paths = new AccessPaths(scope, conditions, needed.size() > conditions.size());
    this.neededEntries = distinct(Lists.flatMap(needed, Scalars::requiredEntries));
    // An absent key fails most equalities, and passes most disagreements.
    List<Scalar> plain = new ArrayList<>(Lists.filter(conditions, it -> !Scalars.hasAggregate(it)));
    plain.sort(
        Comparator.comparingInt(it -> Scalars.isEquality(it) ? 0 : isDisagreement(it) ? 2 : 1));
    this.otherEntries = distinct(Lists.flatMap(plain, Scalars::entries));
  }

  private static List<Scalar.OfEntry> distinct(List<Scalar.OfEntry> entries) {
    List<Scalar.OfEntry> found = new ArrayList<>();
    for (Scalar.OfEntry entry : entries) {
      if (Lists.none(found, entry::isSameEntry) && !Scalars.hasAggregate(entry)) {
        found.add(entry);
      }
    }
    return found;
  }

  List<AccessPath> choose() {
    List<AccessPath> starts = candidates(names);
    List<AccessPath> best = List.of();
    double least = 0;
    for (int at = 0; at < Math.min(MOST_STARTS, starts.size()); at++) {
      List<AccessPath> order = startingWith(starts.get(at));
      double cost = starts.size() == 1 ? 0 : cost(order);
      if (at == 0 || cost < least) {
        best = order;
        least = cost;
      }
    }
    return best;
  }

  private List<AccessPath> startingWith(AccessPath first) {
    List<BoundName> unbound = new ArrayList<>(names);
    List<AccessPath> chosen = new ArrayList<>(List.of(first));
    unbound.removeAll(first.binds());
    while (!unbound.isEmpty()) {
      chosen.add(
          Collections.min(candidates(unbound), Comparator.comparingDouble(AccessPath::fanOut)));
      unbound.removeAll(chosen.getLast().binds());
    }
    return chosen;
  }

  private double cost(List<AccessPath> order) {
    double tuples = 1;
    double total = 0;
    for (int place = 0; place < order.size(); place++) {
      AccessPath path = order.get(place);
      tuples = Math.min(tuples * path.fanOut(), tuples + PieceFilter.cost(scope, path));
      total += tuples + (path.links().isEmpty() ? 0 : costOfHashing * path.table().size());
      tuples *= Lists.any(path.zoneTests(), JoinOrder::isDisagreement) ? SHARE_THAT_DISAGREES : 1;
      if (!EarlyAggregates.after(place, order, conditions).isEmpty()) {
        tuples *= SHARE_THAT_PASSES_AGGREGATES;
      }
    }
    return total;
  }

  private static boolean isDisagreement(Scalar test) {
    Scalar agreement = Scalars.not(test);
    return Scalars.isEquality(agreement)
        && !ConjunctiveQuery.comparesProcess(agreement)
        && Lists.none(agreement.operands(), Scalar.Literal.class::isInstance);
  }

  /** A name's whole domain is considered only if its equalities may do better than a map's keys. */
  private List<AccessPath> candidates(List<BoundName> unbound) {
    List<AccessPath> found = new ArrayList<>();
    for (Scalar.OfEntry entry : neededEntries) {
      paths.toHolders(entry, unbound).ifPresent(found::add);
    }
    List<AccessPath> byKeys = List.copyOf(found);
    for (BoundName name : unbound) {
      List<Scalar> equalities = equalitiesOf(name, unbound);
      if (Lists.none(byKeys, path -> path.binds().contains(name) && hashes(path, equalities))) {
        AccessPath members = paths.toMembers(name, unbound);
        found.add(members);
        otherEntries.stream()
            .filter(entry -> entry.state().name() == name && isKnown(entry.key(), unbound))
            .filter(entry -> Lists.none(neededEntries, entry::isSameEntry))
            .flatMap(entry -> mostlyByHolders(entry, members, unbound).stream())
            .findFirst()
            .ifPresent(found::add);
      }
    }
    return found;
  }

  private List<Scalar> equalitiesOf(BoundName name, List<BoundName> unbound) {
    return Lists.filter(
        conditions,
        it ->
            ConjunctiveQuery.isLink(it)
                && Lists.any(it.operands(), side -> Scalars.readsOnly(side, name))
                && Lists.any(it.operands(), side -> isKnown(side, unbound)));
  }

  private static boolean hashes(AccessPath path, List<Scalar> equalities) {
    return Lists.all(
        equalities,
        it -> Lists.any(path.links(), link -> link.condition().equals(Optional.of(it))));
  }

  /** The key's holders are enough for a case in which a process without the key can't match. */
  private Optional<AccessPath> mostlyByHolders(
      Scalar.OfEntry entry, AccessPath members, List<BoundName> unbound) {
    Scalar matchesWithout =
        Scalars.and(
            conditions.stream()
                .filter(it -> !isKnown(it, unbound) && !Scalars.hasAggregate(it))
                .map(it -> Scalars.withoutEntry(it, entry))
                .filter(it -> isKnown(it, unbound))
                .toList());
    return matchesWithout.equals(Scalar.Literal.TRUE)
        ? Optional.empty()
        : paths.toHolders(entry, unbound).map(path -> path.unless(matchesWithout, members));
  }

  static boolean isKnown(Scalar scalar, List<BoundName> unbound) {
    return Collections.disjoint(Scalars.freeNames(scalar), unbound);
  }
}
