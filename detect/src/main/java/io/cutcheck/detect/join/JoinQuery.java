package io.cutcheck.detect.join;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.ConjunctiveQuery;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.ScalarTranslator;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.algebra.Stability;
import io.cutcheck.detect.join.algebra.StringCodes;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A predicate that fits a run, as the alternatives that a {@link JoinSolver} works on. */
public final class JoinQuery {
  private static final int MOST_EXPANDED_PARTS = 10 * EngineLimits.JOIN_PARTS;

  /** An equality that leaves larger groups of processes than this does little for a join. */
  private static final int LARGEST_GROUP = 16;

  /** A variable changes often if one event in so many sets it. */
  private static final int OFTEN = 100;

  private final Trace trace;
  private final StringCodes codes;
  private final List<ConjunctiveQuery> alternatives;

  private JoinQuery(Trace trace, StringCodes codes, List<ConjunctiveQuery> alternatives) {
    this.trace = trace;
    this.codes = codes;
    this.alternatives = alternatives;
  }

  /** Nothing, if the predicate is too long. */
  public static Optional<JoinQuery> of(Expr predicate, Trace trace) {
    if (isTooLong(predicate)) {
      return Optional.empty();
    }
    StringCodes codes = new StringCodes(trace);
    Scalar scalar = ScalarTranslator.translate(predicate, trace, codes);
    return Optional.of(new JoinQuery(trace, codes, ConjunctiveQuery.alternativesOf(scalar)));
  }

  /**
   * Whether a join is likely to do better than writing the predicate out. That is so when it is
   * about one cut, or about single keys, events or messages, or when equalities tie its processes
   * into small groups. Aggregates over a whole channel or a whole map are better kept up to date
   * event by event, as the written-out form does.
   */
  public boolean suitsJoin() {
    return Lists.any(alternatives, this::suitsJoin);
  }

  /** Whether it may have to split cuts to settle an aggregate, which can take exponential time. */
  public boolean splitsForAggregates() {
    return alternatives.stream()
        .anyMatch(
            it ->
                !Stability.staysTrue(it)
                    && !it.conditions().contains(new Scalar.AtFullCut())
                    && it.conditions().stream().anyMatch(Scalars::hasAggregate));
  }

  /** Whether an aggregate is over messages in flight or a whole map, whose members come and go. */
  public boolean hasPassingMembers() {
    return Lists.any(
        alternatives,
        query ->
            query.contains(
                part ->
                    readsWholeMap(part)
                        || part instanceof Scalar.Reduce it
                            && Lists.any(
                                it.names(),
                                name -> name.sort() == BoundName.Sort.IN_FLIGHT_MESSAGE)));
  }

  /** Whether it looks for nothing but processes. */
  public boolean bindsOnlyProcesses() {
    return Lists.all(
        alternatives,
        query -> Lists.all(query.names(), name -> name.sort() == BoundName.Sort.CURRENT_STATE));
  }

  /**
   * Whether each key of two processes would meet each of the many values that a variable of theirs
   * shares.
   */
  public boolean comparesMapsAtEqualCounters() {
    return Lists.any(
        alternatives,
        query ->
            Lists.any(query.names(), BoundName::isKey)
                && Lists.any(
                    query.conditions(),
                    it ->
                        ConjunctiveQuery.isLink(it)
                            && Lists.all(it.operands(), this::changesOften)));
  }

  private boolean changesOften(Scalar side) {
    return side instanceof Scalar.OfState read
        && read.attribute() == Scalar.StateAttribute.VARIABLE
        && read.state().name().sort() == BoundName.Sort.CURRENT_STATE
        && trace.variables().get(read.variable()).first(trace.processNames().size())
            > trace.events().count() / OFTEN;
  }

  /** At most how many cases it has once it is written out. */
  public double mostCases() {
    return alternatives.stream()
        .mapToDouble(
            it -> it.names().stream().mapToDouble(this::membersOf).reduce(1, (a, b) -> a * b))
        .sum();
  }

  private double membersOf(BoundName name) {
    return switch (name.sort()) {
      case CURRENT_STATE -> name.processes().length;
      case KEY -> name.map().keyCount();
      default -> trace.events().count();
    };
  }

  /** A weaker query, if this has totals over the whole run beside other conditions. */
  public Optional<JoinQuery> withoutTotals(boolean evenSimpleOnes) {
    return Optional.of(Lists.flatMap(alternatives, it -> it.withoutTotals(evenSimpleOnes)))
        .filter(weaker -> !weaker.equals(alternatives))
        .map(weaker -> new JoinQuery(trace, codes, weaker));
  }

  /** Whether it relates two processes that it looks for, or reads a few and local conditions. */
  public boolean isAboutPairs() {
    return Lists.any(alternatives, JoinQuery::isAboutPairs);
  }

  private static boolean isAboutPairs(ConjunctiveQuery query) {
    return Lists.any(
            query.conditions(),
            it -> Scalars.freeNames(it).stream().filter(query.names()::contains).count() > 1)
        || (query.names().size() > 1 || query.names().size() + query.namedProcesses().size() == 2)
            && Lists.all(query.conditions(), it -> Scalars.ignoresCut(it) || isOfAll(it));
  }

  /** Whether it is a condition that each of some processes must meet alone. */
  private static boolean isOfAll(Scalar condition) {
    return Scalars.not(condition) instanceof Scalar.Reduce exception
        && ConjunctiveQuery.isOfOneProcess(exception);
  }

  /** Whether it looks for a process, and compares that with others but with nothing else. */
  public boolean onlyComparesProcesses() {
    return Lists.any(alternatives, JoinQuery::comparesWithOthers)
        && alternatives.stream()
            .flatMap(ConjunctiveQuery::parts)
            .flatMap(
                it -> it instanceof Scalar.Reduce reduce ? reduce.names().stream() : Stream.of())
            .allMatch(name -> name.sort() == BoundName.Sort.CURRENT_STATE);
  }

  private static boolean comparesWithOthers(ConjunctiveQuery query) {
    return !query.names().isEmpty()
        && (!query.namedProcesses().isEmpty()
            || query
                .parts()
                .anyMatch(it -> it instanceof Scalar.Reduce && !Scalars.freeNames(it).isEmpty()));
  }

  /** Whether it has {@code before}, whose meaning would change on any order but the run's. */
  public boolean readsOrder() {
    return alternatives.stream()
        .flatMap(ConjunctiveQuery::parts)
        .anyMatch(Scalar.HappensBefore.class::isInstance);
  }

  StringCodes codes() {
    return codes;
  }

  List<ConjunctiveQuery> alternatives() {
    return alternatives;
  }

  private boolean suitsJoin(ConjunctiveQuery query) {
    if (query.conditions().contains(new Scalar.AtFullCut())) {
      return true;
    }
    if (query.names().isEmpty()
        || query.contains(part -> readsWholeChannels(part) || readsWholeMap(part))) {
      return false;
    }
    return Lists.any(query.names(), name -> name.sort() != BoundName.Sort.CURRENT_STATE)
        || Lists.any(query.conditions(), this::isSelectiveLink)
        || query.contains(
            part ->
                part instanceof Scalar.Reduce it
                    && Lists.any(it.conditions(), this::isSelectiveLink))
        || query.contains(
            part -> part instanceof Scalar.OfEntry || part instanceof Scalar.HappensBefore);
  }

  private boolean isSelectiveLink(Scalar condition) {
    return ConjunctiveQuery.isLink(condition)
        && Lists.none(condition.operands(), this::hasFewValues);
  }

  private boolean hasFewValues(Scalar side) {
    if (!(side instanceof Scalar.OfState read)
        || read.attribute() != Scalar.StateAttribute.VARIABLE) {
      return false;
    }
    Variable variable = trace.variables().get(read.variable());
    int processes = trace.processNames().size();
    int enough = read.state().name().processes().length / LARGEST_GROUP;
    LongSet values = new LongOpenHashSet();
    for (int at = 0; at < variable.first(processes) && values.size() < enough; at++) {
      values.add(variable.value(at));
    }
    return values.size() < enough;
  }

  /** An aggregate over messages that no equality narrows beyond their sender and receiver. */
  private static boolean readsWholeChannels(Scalar part) {
    return part instanceof Scalar.Reduce reduce
        && Lists.any(reduce.names(), BoundName::isMessage)
        && reduce.conditions().stream()
            .filter(ConjunctiveQuery::isLink)
            .allMatch(ConjunctiveQuery::comparesProcess)
        && !isWindow(reduce);
  }

  /** Whether it compares its members with outer values, so that each of those selects others. */
  private static boolean isWindow(Scalar.Reduce reduce) {
    return reduce.conditions().stream()
        .filter(it -> !ConjunctiveQuery.isLink(it))
        .filter(
            it ->
                Lists.none(reduce.names(), BoundName::isKey)
                    || reduce.names().size() == 1
                        && !Scalars.hasAggregate(it)
                        && Scalars.parts(it).anyMatch(Scalar.OfState.class::isInstance))
        .map(Scalars::freeNames)
        .anyMatch(
            read ->
                !reduce.names().containsAll(read) && !Collections.disjoint(reduce.names(), read));
  }

  /** An aggregate over keys that no equality narrows to one. */
  private static boolean readsWholeMap(Scalar part) {
    return part instanceof Scalar.Reduce reduce
        && Lists.any(reduce.names(), BoundName::isKey)
        && !isWindow(reduce)
        && reduce.conditions().stream()
            .filter(ConjunctiveQuery::isLink)
            .flatMap(link -> link.operands().stream())
            .noneMatch(
                side -> side instanceof Scalar.OfKey key && reduce.names().contains(key.key()));
  }

  static boolean isTooLong(Expr predicate) {
    Length length = Length.of(predicate);
    return length.parts() > EngineLimits.JOIN_PARTS
        || length.names() > EngineLimits.JOIN_NAMES
        || length.expanded() > MOST_EXPANDED_PARTS;
  }

  /** A join repeats the left side of {@code in} for each literal, which multiplies when nested. */
  private record Length(int parts, int names, double expanded) {
    static Length of(Expr expr) {
      int literals = expr instanceof Expr.InList list ? list.literals().size() : 0;
      int parts = 1 + literals;
      int names = expr instanceof Expr.Aggregate it ? it.clauses().size() : 0;
      double inside = 0;
      for (Expr child : expr.children()) {
        Length length = of(child);
        parts += length.parts;
        names += length.names;
        inside += length.expanded;
      }
      return new Length(parts, names, 1 + inside * (expr instanceof Expr.InList ? literals : 1));
    }
  }
}
