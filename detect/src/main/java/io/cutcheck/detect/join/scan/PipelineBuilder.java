package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.interval.ScalarNode;
import io.cutcheck.detect.join.interval.SplitCandidates;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Builds the stages of a nested-loop join with indexes. After each name come the conditions that it
 * makes complete. Conditions with aggregates are dear, and are left to the last stage.
 */
final class PipelineBuilder {
  private final ScalarCompiler scope;
  private final List<AccessPath> paths;
  private final List<Scalar> conditions;
  private final List<Scalar.OfEntry> neededEntries;
  private final Predicate<SplitCandidates> unresolved;
  private final Map<Scalar.OfEntry, EntrySelection> selections = new HashMap<>();

  /**
   * @param needed is 0 for all members that don't count
   * @param unresolved as for {@link ProbeResolver}
   */
  PipelineBuilder(
      ScalarCompiler scope,
      List<BoundName> names,
      List<Scalar> conditions,
      List<Scalar> needed,
      Predicate<SplitCandidates> unresolved) {
    this.scope = scope;
    this.unresolved = unresolved;
    this.neededEntries = new ArrayList<>();
    needed.stream()
        .flatMap(scalar -> Scalars.requiredEntries(scalar).stream())
        .filter(
            entry ->
                neededEntries.stream().noneMatch(entry::isSameEntry)
                    && !Scalars.hasAggregate(entry))
        .forEachOrdered(neededEntries::add);
    this.paths = new JoinOrder(scope, names, conditions, neededEntries).choose();
    neededEntries.forEach(
        entry ->
            selections.put(entry, new EntrySelection(entry, conditions, scope.context().steps())));
    this.conditions = conditions.stream().filter(condition -> !isGuaranteed(condition)).toList();
  }

  private boolean isGuaranteed(Scalar condition) {
    return paths.stream()
            .anyMatch(path -> path instanceof AccessPath.Rows rows && rows.guarantees(condition))
        || neededEntries.stream()
            .anyMatch(entry -> isScanned(entry) && selections.get(entry).readsOnlyEntry(condition));
  }

  /** Only the join itself may narrow a current state, and an aggregate only its own past states. */
  private boolean isScanned(Scalar.OfEntry entry) {
    BoundName name = entry.state().name();
    return scope.isOutermost()
        ? name.isState() && positionOf(entry) >= 0
        : name.sort() == BoundName.Sort.PAST_STATE && order().contains(name);
  }

  /** The names in the order in which they are bound. */
  List<BoundName> order() {
    return paths.stream().map(AccessPath::name).toList();
  }

  /** The conditions that the last stage must test: the cheap ones first. */
  List<Scalar> remainingConditions() {
    return conditions.stream().sorted(Comparator.comparing(Scalars::hasAggregate)).toList();
  }

  Stage endingIn(Stage last) {
    Stage stage = last;
    for (int position = paths.size() - 1; position >= 0; position--) {
      Map<Boolean, List<Scalar>> byEntries =
          completedAt(position).stream()
              .collect(Collectors.partitioningBy(PipelineBuilder::readsEntry));
      // The last stage of an aggregate tests everything anyway.
      boolean filters = scope.isOutermost() || position < paths.size() - 1;
      stage = entryScans(position, filters ? filter(byEntries.get(true), stage) : stage);
      stage = scan(position, filters ? filter(byEntries.get(false), stage) : stage);
    }
    return stage;
  }

  /** The position of the last name that the scalar needs, or -1 if it needs only outer ones. */
  private int positionOf(Scalar scalar) {
    return Scalars.freeNames(scalar).stream().mapToInt(order()::indexOf).max().orElse(-1);
  }

  private List<Scalar> completedAt(int position) {
    return knownAt(position).stream()
        .filter(condition -> positionOf(condition) == position)
        .toList();
  }

  private static boolean readsEntry(Scalar condition) {
    return Scalars.parts(condition).anyMatch(Scalar.OfEntry.class::isInstance);
  }

  private Stage filter(List<Scalar> tests, Stage next) {
    if (tests.isEmpty()) {
      return next;
    }
    ScalarNode[] nodes = scope.compile(tests).toArray(ScalarNode[]::new);
    int[] costs = tests.stream().mapToInt(test -> ScalarCompiler.costOf(List.of(test))).toArray();
    StepAccount steps = scope.context().steps();
    return () -> {
      for (int i = 0; i < nodes.length; i++) {
        steps.charge(costs[i]);
        nodes[i].evaluate();
        if (nodes[i].isFalse()) {
          return false;
        }
      }
      return next.run();
    };
  }

  private Stage entryScans(int position, Stage next) {
    Stage stage = next;
    for (Scalar.OfEntry entry : neededEntries.reversed()) {
      if (positionOf(entry) == position && isScanned(entry)) {
        ScalarNode key = scope.compile(entry.key());
        List<Scalar> known =
            knownAt(position).stream()
                .filter(condition -> Scalars.freeNames(condition).contains(entry.state().name()))
                .toList();
        Optional<UnaryOperator<Stage>> filtered =
            known.isEmpty() ? Optional.empty() : Optional.of(half -> filter(known, half));
        stage =
            resolving(
                List.of(key),
                position - 1,
                new EntryScan(scope, selections.get(entry), key, filtered, stage));
      }
    }
    return stage;
  }

  private Stage scan(int position, Stage next) {
    return switch (paths.get(position)) {
      case AccessPath.EveryKey(BoundName name) -> KeyScans.everyKey(scope, name, next);
      case AccessPath.KeysOfState path -> KeyScans.keysOfState(scope, path, next);
      case AccessPath.EqualKey path -> {
        ScalarNode value = scope.compile(path.value());
        yield resolving(List.of(value), position - 1, KeyScans.equalKey(scope, path, value, next));
      }
      case AccessPath.KeysWithValue path -> {
        ScalarNode value = scope.compile(path.value());
        yield resolving(List.of(value), position - 1, new KeyByValueScan(scope, path, value, next));
      }
      case AccessPath.Rows path -> tableScan(path, position, next);
    };
  }

  private Stage tableScan(AccessPath.Rows path, int position, Stage next) {
    List<ScalarNode> probes =
        scope.compile(path.links().stream().map(AccessPath.Link::probe).toList());
    Optional<TableScan.NeededKey> neededKey = path.neededEntry().map(this::compile);

    Stage scan =
        new TableScan(
            scope,
            path,
            probes,
            neededKey.orElse(null),
            new ZoneFilter(scope, path.name(), completedAt(position)),
            next);
    return resolving(
        Stream.concat(probes.stream(), neededKey.map(TableScan.NeededKey::value).stream()).toList(),
        position - 1,
        scan);
  }

  private TableScan.NeededKey compile(AccessPath.NeededEntry needed) {
    Scalar.OfEntry entry = needed.entry();
    EntrySelection selection =
        selections.computeIfAbsent(
            entry, _ -> new EntrySelection(entry, List.of(), scope.context().steps()));
    return new TableScan.NeededKey(
        selection,
        scope.historyOf(entry),
        scope.compile(entry.key()),
        scope.compile(needed.unless()));
  }

  private List<Scalar> knownAt(int position) {
    return conditions.stream()
        .filter(condition -> positionOf(condition) <= position && !Scalars.hasAggregate(condition))
        .toList();
  }

  private Stage resolving(List<ScalarNode> probes, int lastBound, Stage next) {
    List<Scalar> known = knownAt(lastBound);
    return probes.isEmpty()
        ? next
        : new ProbeResolver(scope, probes, stage -> filter(known, stage), unresolved, next);
  }
}
