package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.ScalarOperator;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.algebra.StateTerm;
import io.cutcheck.query.Lists;
import io.cutcheck.trace.MapVariable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Makes the {@link AccessPath}s of one nest of loops, and keeps their tables.
 *
 * <p>A table of holders has names for a state and a key. Where the entry's key is an expression, or
 * its state is bound already, the table gets a stand-in name for that. The conditions are restated
 * for the stand-in, and a link ties it to the real thing.
 */
final class AccessPaths {
  /** A table, with the nest's conditions in its terms. */
  private record Source(Table table, List<Scalar> restated) {}

  private record HoldersOf(Scalar.OfEntry entry, boolean knownState) {}

  private final Scope scope;
  private final List<Scalar> conditions;
  private final boolean counts;
  private final Map<Object, Source> sources = new HashMap<>();

  /** {@code counts} is whether it would matter if a member were found twice. */
  AccessPaths(Scope scope, List<Scalar> conditions, boolean counts) {
    this.scope = scope;
    this.conditions = conditions;
    this.counts = counts;
  }

  AccessPath toMembers(BoundName name, List<BoundName> unbound) {
    Source source =
        sources.computeIfAbsent(
            name,
            _ -> {
              TableBuilder builder = new TableBuilder(scope.context, List.of(name), conditions);
              return new Source(
                  builder.members(isCounted(name), sidesOf(conditions, Set.of(name))), conditions);
            });
    return path(source, List.of(name), Optional.empty(), List.of(), unbound);
  }

  /** Nothing if that would bind no name, or the entry needs one that it can't bind. */
  Optional<AccessPath> toHolders(Scalar.OfEntry entry, List<BoundName> unbound) {
    BoundName state = entry.state().name();
    boolean knownState = !unbound.contains(state);
    boolean knownKey = JoinOrder.isKnown(entry.key(), unbound);
    if (knownState && knownKey
        || !knownState && state.isMessage()
        || !knownKey && !(entry.key() instanceof Scalar.OfKey)) {
      return Optional.empty();
    }
    Source source =
        sources.computeIfAbsent(new HoldersOf(entry, knownState), _ -> holders(entry, knownState));
    Table table = source.table();
    List<BoundName> binds = new ArrayList<>();
    List<AccessPath.Link> links = new ArrayList<>();
    if (knownState) {
      StateTerm own = StateTerm.of(table.member());
      links.add(
          new AccessPath.Link(
              Optional.empty(), Scalars.nameOf(own), Scalars.nameOf(entry.state())));
    } else {
      binds.add(state);
    }
    if (knownKey) {
      MapVariable map = table.key().map();
      Scalar own = new Scalar.KeyNumber(map, new Scalar.OfKey(table.key(), true), true);
      Scalar probe =
          entry.key() instanceof Scalar.OfKey
              ? own
              : new Scalar.KeyNumber(map, entry.key(), entry.keyIsText());
      links.addFirst(new AccessPath.Link(Optional.empty(), own, probe));
    } else {
      binds.add(table.key());
    }
    return Optional.of(path(source, binds, Optional.of(entry), links, unbound));
  }

  private Source holders(Scalar.OfEntry entry, boolean knownState) {
    BoundName real = entry.state().name();
    StateTerm state = knownState ? StateTerm.of(real.standIn()) : entry.state();
    BoundName key =
        entry.key() instanceof Scalar.OfKey(BoundName name, _)
            ? name
            : BoundName.standIn(entry.map());
    Scalar ownKey = new Scalar.OfKey(key, entry.keyIsText());
    List<Scalar> restated = Lists.map(conditions, it -> Scalars.restated(it, entry, state, ownKey));
    Table table =
        new TableBuilder(scope.context, List.of(state.name(), key), restated)
            .holders(
                new Scalar.OfEntry(state, entry.map(), ownKey, entry.keyIsText(), false),
                knownState ? counts : isCounted(real),
                sidesOf(restated, Set.of(real, key)));
    return new Source(table, restated);
  }

  /** An aggregate must meet each process once, and takes its range from the case. */
  private boolean isCounted(BoundName name) {
    return !scope.isOutermost() && name.sort() == BoundName.Sort.CURRENT_STATE;
  }

  /** The sides of the equalities whose other side reads more than these names. */
  private List<Scalar> sidesOf(List<Scalar> restated, Set<BoundName> names) {
    List<Scalar> sides = new ArrayList<>();
    for (int i = 0; i < conditions.size(); i++) {
      for (int side = 0; side < 2 && Scalars.isEquality(conditions.get(i)); side++) {
        if (!names.containsAll(Scalars.freeNames(conditions.get(i).operands().get(1 - side)))) {
          sides.add(restated.get(i).operands().get(side));
        }
      }
    }
    return sides;
  }

  private AccessPath path(
      Source source,
      List<BoundName> binds,
      Optional<Scalar.OfEntry> entry,
      List<AccessPath.Link> implied,
      List<BoundName> unbound) {
    Table table = source.table();
    boolean standsIn = table.member() != null && !binds.contains(table.member());
    boolean givesRange = !standsIn && !table.hasOneRowEach();
    List<BoundName> stillUnbound = Lists.filter(unbound, it -> !binds.contains(it));
    List<AccessPath.Link> links = new ArrayList<>(implied);
    List<Scalar> zoneTests = new ArrayList<>();
    List<Scalar> aggregateTests = new ArrayList<>();
    Set<Scalar> guaranteed = new HashSet<>();
    for (int i = 0; i < conditions.size(); i++) {
      Scalar condition = conditions.get(i);
      Scalar restated = source.restated().get(i);
      if (JoinOrder.isKnown(condition, unbound) || !JoinOrder.isKnown(condition, stillUnbound)) {
        continue;
      }
      Optional<AccessPath.Link> link = linkOf(condition, restated, table, unbound);
      link.ifPresent(links::add);
      if (link.isPresent()
          ? givesRange || table.compile(link.get().own()).isExact()
          : givesRange && table.meets(restated)) {
        guaranteed.add(condition);
      } else if (Scalars.hasAggregate(condition)) {
        aggregateTests.add(condition);
      } else if (link.isEmpty() && !table.meets(restated)) {
        zoneTests.add(restated);
      }
    }
    if (standsIn) {
      Scalar own = Scalars.seqOf(StateTerm.of(table.member()));
      zoneTests.add(
          Scalars.apply(ScalarOperator.EQUAL, own, Scalars.seqOf(entry.orElseThrow().state())));
    }
    return new AccessPath(
        table, binds, links, zoneTests, aggregateTests, guaranteed, Optional.empty());
  }

  private static Optional<AccessPath.Link> linkOf(
      Scalar condition, Scalar restated, Table table, List<BoundName> unbound) {
    for (int side = 0; side < 2 && Scalars.isEquality(condition); side++) {
      Scalar own = restated.operands().get(side);
      Scalar probe = condition.operands().get(1 - side);
      if (!Scalars.freeNames(probe).isEmpty()
          && JoinOrder.isKnown(probe, unbound)
          && table.hasSingleValues(own)
          && isWorthHashing(table, own)) {
        return Optional.of(new AccessPath.Link(Optional.of(condition), own, probe));
      }
    }
    return Optional.empty();
  }

  /**
   * An aggregate that is hashed on a changing value has no bounds until the value to look up is
   * single. That is a loss if most processes have the same values anyway.
   */
  private static boolean isWorthHashing(Table table, Scalar side) {
    return !table.hasOneRowEach()
        || table.key().isKey()
        || table.compile(side).isExact()
        || 2 * table.expectedBucket(List.of(side)) < table.member().processes().length;
  }
}
