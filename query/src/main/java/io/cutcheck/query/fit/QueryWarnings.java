package io.cutcheck.query.fit;

import static java.util.Comparator.comparingInt;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Json;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Mail;
import io.cutcheck.query.Query;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Span;
import io.cutcheck.query.SpellingHint;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.UnsetParameters;
import io.cutcheck.query.fit.UnsetReads.Reached;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Finds the signs that a valid query does not say what was meant: a string, key or label that never
 * occurs, a filter that never selects, something that is read where it has no value, and timestamps
 * that lose their fractions.
 */
final class QueryWarnings {
  private static final int MOST_WARNINGS = 20;

  /** Each read is held against all the conditions around it, which is quadratic in a long query. */
  private static final int MOST_GUARDS = 2_000_000;

  private static final String IF_MEANT =
      "; check the glob and the filters, or list it under unset if a healthy run may be so";

  private final Query query;
  private final RunSchema schema;
  private final Trace trace;
  private final boolean imported;
  private final IntervalEvaluator evaluator;
  private final OccurringStrings strings;
  private final UnsetReads unsetReads;
  private final EmptyReads emptyReads;
  private final SafePoint safePoint;
  private final Doubts doubts;
  private final Set<String> found = new LinkedHashSet<>();
  private final Set<String> missingStrings = new HashSet<>();

  /** The names and values that {@code unset} declares through a parameter. */
  private final Set<String> byParameter;

  private long guardsSeen;

  /**
   * A place in the query.
   *
   * @param filters the parts of the filters of all the aggregates around it
   * @param compared whether a comparison, min or max takes the value from here
   */
  private record Position(
      ScopedName scope, List<Guard> filters, Position outer, List<Guard> guards, boolean compared) {
    Position within(List<Guard> more, boolean nowCompared) {
      return new Position(scope, filters, this, more, nowCompared);
    }

    List<Guard> allGuards() {
      List<Guard> all = new ArrayList<>();
      for (Position at = this; at != null; at = at.outer) {
        all.addAll(at.guards);
      }
      return all;
    }
  }

  private QueryWarnings(
      Query query,
      RunSchema schema,
      IntervalEvaluator evaluator,
      Decider engine,
      SafePoint safePoint) {
    this.query = query;
    this.schema = schema;
    this.trace = schema.trace();
    this.imported = trace.variables().containsKey(Trace.INFERRED_MESSAGES);
    this.safePoint = safePoint;
    this.byParameter = UnsetParameters.strings(query, schema.unset());
    this.evaluator = evaluator;
    this.doubts = new Doubts(query, schema, engine);
    this.strings = new OccurringStrings(schema, trace);
    this.unsetReads = new UnsetReads(schema, trace, evaluator);
    this.emptyReads = new EmptyReads(schema, trace, evaluator);
  }

  static List<String> about(
      Query query,
      RunSchema schema,
      IntervalEvaluator evaluator,
      Decider engine,
      SafePoint safePoint) {
    QueryWarnings warnings = new QueryWarnings(query, schema, evaluator, engine, safePoint);
    warnings.visit(query.predicate(), new Position(null, List.of(), null, List.of(), false));
    List<String> found = List.copyOf(warnings.found);
    return Lists.concat(
        found.subList(0, Math.min(found.size(), MOST_WARNINGS)), warnings.doubts.warnings());
  }

  private void visit(Expr expr, Position place) {
    if (found.size() >= MOST_WARNINGS) {
      return;
    }
    safePoint.reach();
    switch (expr) {
      case Expr.VariableOf read when !schema.isAbsent(read) -> checkIsSet(read, place);
      case Expr.FieldOf read -> checkIsCarried(read, place);
      case Expr.MapSize size -> checkIsHad(size.map(), place);
      case Expr.StateProperty read when read.property() == Expr.Property.TS -> checkRounding();
      case Expr.MapEntry entry -> visitKey(entry.map(), entry.key(), place);
      case Expr.HasKey has -> visitKey(has.map(), has.key(), place);
      case Expr.And _, Expr.Or _ -> visitOperands(expr.children(), expr instanceof Expr.And, place);
      case Expr.Conditional(Expr condition, Expr then, Expr otherwise, _) -> {
        Guard taken = new Guard(condition, true, place.scope());
        Guard passed = new Guard(condition, false, place.scope());
        visit(then, place.within(List.of(taken), place.compared()));
        visit(condition, place);
        visit(otherwise, place.within(List.of(passed), place.compared()));
      }
      case Expr.Aggregate aggregate -> visitAggregate(aggregate, place);
      case Expr.Comparison(Relation relation, Expr left, Expr right, _) -> {
        if (relation == Relation.EQUAL || relation == Relation.NOT_EQUAL) {
          checkLiterals(left, RunSchema.branches(right), place.scope());
          checkLiterals(right, RunSchema.branches(left), place.scope());
        }
        visitChildren(expr, place.within(List.of(), true));
      }
      case Expr.InList membership -> {
        checkLiterals(membership.value(), membership.literals(), place.scope());
        visitChildren(expr, place.within(List.of(), true));
      }
      case Expr.Extreme _ -> visitChildren(expr, place.within(List.of(), true));
      case Tabular form -> {
        TabularDoubts.about(form, place.scope(), query, schema, doubts);
        visitChildren(expr, place.within(List.of(), false));
      }
      default -> visitChildren(expr, place);
    }
  }

  private void visitChildren(Expr expr, Position place) {
    expr.children().forEach(child -> visit(child, place));
  }

  /**
   * An operand matters only where the others have not settled the result. Later operands count too,
   * unless they read integers: two doubtful reads must not excuse each other.
   */
  private void visitOperands(List<Expr> operands, boolean truth, Position place) {
    List<Guard> all = Lists.map(operands, one -> new Guard(one, truth, place.scope()));
    List<Guard> plain = Lists.filter(all, guard -> !readsInteger(guard.condition()));
    Position guarded = place.within(plain, false);
    for (int index = 0; index < operands.size(); index++) {
      visit(operands.get(index), guarded.within(all.subList(0, index), false));
    }
  }

  private boolean readsInteger(Expr expr) {
    return expr instanceof Expr.VariableOf read
        ? schema.variableType(read.variable()) == ValueType.INTEGER
        : Lists.any(expr.children(), this::readsInteger);
  }

  private void visitAggregate(Expr.Aggregate aggregate, Position outer) {
    List<ScopedName> scopes = new ArrayList<>();
    List<Guard> filters = new ArrayList<>(outer.filters());
    for (Expr.Clause clause : aggregate.clauses()) {
      ScopedName scope =
          ScopedName.enter(clause.domain(), scopes.isEmpty() ? outer.scope() : scopes.getLast());
      scopes.add(scope);
      clause.filter().ifPresent(filter -> filters.addAll(new Guard(filter, true, scope).parts()));
    }
    Position place = new Position(outer.scope(), filters, outer, List.of(), false);
    boolean absent = false;
    for (Expr.Clause clause : aggregate.clauses()) {
      if (clause.domain() instanceof Domain.PresentKeys keys) {
        checkIsHad(keys.map(), place);
      }
      if (imported && clause.domain() instanceof Domain.MessageSet messages) {
        found.add(
            "this run was imported, and its messages only stand for known order: real ones may be"
                + " missing, so an answer about "
                + query.quote(messages.span())
                + " can't be trusted");
      }
      absent |= schema.isAbsent(clause.domain());
      ScopedName scope = scopes.removeFirst();
      place = new Position(scope, filters, place, List.of(), false);
      if (clause.filter().orElse(null) instanceof Expr condition) {
        Guard filter = new Guard(condition, true, scope);
        visit(condition, place);
        Optional<Expr> written = Mail.of(clause).map(Mail::filter).orElse(clause.filter());
        if (!absent && written.isPresent()) {
          checkSelects(new Guard(written.get(), true, scope));
        }
        place = place.within(List.of(filter), false);
      }
    }
    // In a sum, a process that never sets the variable adds nothing, which is what was meant.
    boolean extreme = aggregate.fold() == Fold.MIN || aggregate.fold() == Fold.MAX;
    visit(aggregate.body(), place.within(List.of(), extreme));
  }

  /** The condition, in which each test of what the run may lack comes out in the guard's favour. */
  private Expr withoutExcused(Guard guard) {
    Expr condition = guard.condition();
    if (condition instanceof Expr.And
        || condition instanceof Expr.Or
        || condition instanceof Expr.Not) {
      boolean truth = guard.truth() != condition instanceof Expr.Not;
      return condition.mapChildren(part -> withoutExcused(new Guard(part, truth, guard.scope())));
    }
    boolean excused =
        condition.contains(it -> schema.isAbsent(it) || isOptional(it))
            || guard.reads().keySet().stream().anyMatch(name -> schema.isAbsent(name.domain));
    return excused ? new Expr.BooleanLiteral(guard.truth(), condition.span()) : condition;
  }

  /** Whether a quiet run may lack this name or value, wholly or in part. */
  private boolean mayLack(String text) {
    return byParameter.contains(text) || schema.unseen().contains(text);
  }

  private boolean isOptional(Expr expr) {
    return switch (expr) {
      case Expr.StringLiteral literal -> mayLack(literal.value());
      case Expr.InList list -> Lists.any(list.literals(), this::isOptional);
      default -> expr.column().filter(this::mayLack).isPresent();
    };
  }

  private void checkSelects(Guard filter) {
    Domain domain = filter.scope().domain;
    boolean empty =
        domain instanceof Domain.ProcessPairs
            ? schema.processes(domain).length < 2
            : !solver(List.of()).anySubject(filter.scope(), _ -> true);
    Guard judged = new Guard(withoutExcused(filter), true, filter.scope());
    if (empty && !judged.equals(filter)) {
      return;
    }
    List<Guard> parts = judged.parts();
    evaluator.setHasty(true);
    boolean selects = !empty && maySelect(parts);
    evaluator.setHasty(false);
    if (selects && evaluator.isExhausted()) {
      if (doubts.areSeenTogether(parts, filter.scope())) {
        return;
      }
      // The search ignores causality, so it may yet find what the engine has not.
      selects = maySelect(parts);
    }
    if (selects && !evaluator.isExhausted()) {
      return;
    }
    String subject = "the filter " + query.quote(filter.condition().span());
    String warning = subject + " never selects anything in this run";
    if (selects) {
      String undecided = notWorkedOut(subject + " ever selects anything");
      doubts.add(parts, filter.scope(), false, warning, undecided);
    } else {
      found.add(warning);
    }
  }

  /** The parts on each set of names come first: if those fail, that spares the search of more. */
  private boolean maySelect(List<Guard> parts) {
    Map<Set<ScopedName>, List<Guard>> byNames = new LinkedHashMap<>();
    for (Guard part : parts) {
      byNames.computeIfAbsent(part.reads().keySet(), _ -> new ArrayList<>()).add(part);
    }
    var groups = new ArrayList<>(byNames.entrySet());
    groups.sort(comparingInt(group -> group.getKey().size()));
    return Lists.all(groups, group -> solver(group.getValue()).maySatisfy())
        && (groups.size() == 1 || solver(parts).maySatisfy());
  }

  /** Silence would say that all is well. */
  static String notWorkedOut(String question) {
    return "it is too much work to find out whether "
        + question
        + " in this run; simplify the query, or split it";
  }

  private void visitKey(Expr.MapRef map, Expr key, Position place) {
    checkIsHad(map, place);
    RunSchema.branches(key).forEach(branch -> checkKey(map.map(), branch));
    visit(key, place.within(List.of(), false));
  }

  private void checkKey(String map, Expr key) {
    String literal =
        switch (key) {
          case Expr.StringLiteral string -> string.value();
          case Expr.IntegerLiteral integer -> Long.toString(integer.value());
          default -> null;
        };
    if (literal != null && !mayLack(literal) && !strings.hasKey(trace.maps().get(map), literal)) {
      found.add(Json.quote(map) + " never has the key " + Json.quote(literal) + " in this run");
    }
  }

  private void checkLiterals(Expr subject, List<Expr> others, ScopedName scope) {
    for (Expr other : others) {
      if (found.size() >= MOST_WARNINGS) {
        return;
      }
      if (subject instanceof Expr.KeyName key) {
        checkKey(scope.find(key.name()).map(), other);
      } else if (other instanceof Expr.StringLiteral(String value, _)
          && !(subject instanceof Expr.StringLiteral)
          && !mayLack(value)
          && !strings.mayBe(subject, value, scope)
          && missingStrings.add(query.quote(subject.span()) + Json.quote(value))) {
        String hint = SpellingHint.among(value, strings.sample(subject, scope));
        found.add(
            query.quote(subject.span()) + " is never " + Json.quote(value) + " in this run" + hint);
      }
    }
  }

  private void checkRounding() {
    int event = trace.timestamps().firstFractional();
    if (event >= 0) {
      found.add(
          "ts() rounds down, and the ts at %s has a fraction; log time in a smaller unit"
              .formatted(LeastSkew.placeOf(event, trace)));
    }
  }

  private void checkIsSet(Expr.VariableOf read, Position place) {
    String name = read.variable();
    ValueType type = schema.variableType(name);
    boolean isComparedNumber = place.compared() && type == ValueType.INTEGER;
    Reached never =
        isComparedNumber
            ? unsetReads.neverSet(read, place.scope(), () -> guardsAt(place))
            : Reached.surely(new BitSet());
    warnOfUnset(
        never,
        read,
        place,
        where ->
            "%s reads as 0 for %s, where %s is never set; leave such processes out, or log it in init"
                .formatted(query.quote(read.span()), where, Json.quote(name)));
    if (never.processes().isEmpty() || !never.unjudged().isEmpty()) {
      checkIsHad(read.state(), name, read.span(), place);
    }
    // A log of our own format says what init leaves out: the type's zero. An import can't know.
    if (imported) {
      String zero = type == ValueType.STRING ? "\"\"" : type == ValueType.INTEGER ? "0" : "false";
      warnOfUnset(
          unsetReads.setLate(read, !isComparedNumber, place.scope(), () -> guardsAt(place)),
          read,
          place,
          where ->
              "%s has no value on %s until an event sets it, and reads as %s; give one with \"import ... --init %s=VALUE\""
                  .formatted(Json.quote(name), where, zero, name));
    }
  }

  /** Empty once there have been too many, which the verdict then says. */
  private Optional<List<Guard>> guardsAt(Position place) {
    if (guardsSeen > MOST_GUARDS) {
      found.add(notWorkedOut("everything that is read has a value"));
      return Optional.empty();
    }
    List<Guard> guards = Lists.flatMap(place.allGuards(), guard -> guard.parts());
    guardsSeen += guards.size();
    return Optional.of(guards);
  }

  private void warnOfUnset(
      Reached reached, Expr read, Position place, UnaryOperator<String> warning) {
    if (reached.processes().isEmpty()) {
      return;
    }
    String where = some(reached.processes());
    if (reached.unjudged().isEmpty()) {
      found.add(warning.apply(where));
      return;
    }
    String ifHeld =
        warning.apply(reached.processes().cardinality() == 1 ? where : "some of " + where);
    String undecided = notWorkedOut(query.quote(read.span()) + " is read where it has no value");
    doubts.add(reached.unjudged(), place.scope(), true, ifHeld, undecided);
  }

  private void checkIsHad(Expr.MapRef map, Position place) {
    checkIsHad(map.state(), map.map(), map.span(), place);
  }

  private void checkIsHad(Expr.StateRef state, String name, Span read, Position place) {
    if (isSure(emptyReads.isEmpty(state, name, place.scope(), place.filters()), read)) {
      found.add(
          "%s is read only on processes that never have %s, unlike %s%s"
              .formatted(
                  query.quote(read), Json.quote(name), some(emptyReads.owners(name)), IF_MEANT));
    }
  }

  /** As {@link MisnamedMaps} does for maps, among the messages that the filters select. */
  private void refuseIfMisnamed(Expr.FieldOf read, Position place) {
    Set<String> unread = new LinkedHashSet<>(trace.fields().keySet());
    query.predicate().descendants().forEach(it -> it.column().ifPresent(unread::remove));
    if (emptyReads
            .firstCarried(List.copyOf(unread), read, place.scope(), place.filters())
            .orElse(null)
        instanceof String other) {
      throw new QueryError(
          "no field %s in this run, and these messages have %s; if that is the one, set the parameter to it, and otherwise log %1$s on them"
              .formatted(Json.quote(read.field()), Json.quote(other)),
          read.span());
    }
  }

  private void checkIsCarried(Expr.FieldOf read, Position place) {
    if (byParameter.contains(read.field()) && schema.isAbsent(read)) {
      refuseIfMisnamed(read, place);
    }
    if (isSure(emptyReads.isEmpty(read, place.scope(), place.filters()), read.span())) {
      found.add(
          "%s is read only on messages that never have %s%s"
              .formatted(query.quote(read.span()), Json.quote(read.field()), IF_MEANT));
    }
  }

  private boolean isSure(ValueBounds empty, Span read) {
    if (!empty.isExact()) {
      found.add(notWorkedOut(query.quote(read) + " is ever read on something that has it"));
    }
    return empty.equals(ValueBounds.TRUE);
  }

  private String some(BitSet processes) {
    int others = processes.cardinality() - 1;
    return trace.processNames().get(processes.nextSetBit(0))
        + (others == 0 ? "" : " and " + others + " more");
  }

  private GuardSolver solver(List<Guard> guards) {
    return new GuardSolver(guards, schema, evaluator);
  }
}
