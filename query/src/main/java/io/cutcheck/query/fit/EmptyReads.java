package io.cutcheck.query.fit;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Lists;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Finds a variable, map or field that is read only on processes or messages that never have it,
 * which is what a wrong glob or a wrong kind of message leads to. It goes by the domain of the name
 * that is read, and by the filters that depend on that name alone.
 */
final class EmptyReads {
  /** A column, read through a name. The kind tells a field from the sender's or receiver's. */
  private record ColumnRead(ScopedName chooser, Class<?> kind, String column) {}

  private final RunSchema schema;
  private final Trace trace;
  private final IntervalEvaluator evaluator;

  /** All the reads in one aggregate share its list of filters, and so their answers. */
  private final Map<List<Guard>, Map<ColumnRead, ValueBounds>> known = new IdentityHashMap<>();

  EmptyReads(RunSchema schema, Trace trace, IntervalEvaluator evaluator) {
    this.schema = schema;
    this.trace = trace;
    this.evaluator = evaluator;
  }

  /** The processes that have a variable or map of the run. */
  BitSet owners(String name) {
    Variable variable = trace.variables().get(name);
    MapVariable map = trace.maps().get(name);
    BitSet owners = new BitSet();
    for (int p = 0; p < trace.processNames().size(); p++) {
      owners.set(p, map != null ? map.isNamedBy(p) : variable.first(p) < variable.first(p + 1));
    }
    return owners;
  }

  /**
   * Whether the state is only ever that of a process without this variable or map. It is "maybe"
   * only in a query so large that it uses up the allowance.
   */
  ValueBounds isEmpty(StateRef state, String name, ScopedName scope, List<Guard> filters) {
    if (schema.isDeclaredUnset(name)) {
      return ValueBounds.FALSE;
    }
    BitSet owners = owners(name);
    int[] candidates = schema.processes(state, scope);
    int lacking = 0;
    for (int process : candidates) {
      lacking += owners.get(process) ? 0 : 1;
    }
    ScopedName.Origin origin = ScopedName.origin(state, scope);
    ScopedName chooser = origin.chooser();
    if (chooser == null || lacking == 0) {
      return ValueBounds.of(lacking == candidates.length);
    }
    return selectsOnlyOthers(
        new ColumnRead(chooser, origin.reference().getClass(), name),
        filters,
        () -> owners.get(ScopedName.process(state, scope, trace)));
  }

  /** Whether the message is only ever one without this field. */
  ValueBounds isEmpty(Expr.FieldOf read, ScopedName scope, List<Guard> filters) {
    Field field = trace.fields().get(read.field());
    ScopedName message = scope.find(read.message());
    return schema.isDeclaredUnset(read.field())
        ? ValueBounds.FALSE
        : selectsOnlyOthers(
            new ColumnRead(message, read.getClass(), read.field()),
            filters,
            () -> field.isOn(message.subject));
  }

  /** The first of some fields that is on a message which filters select for this read. */
  Optional<String> firstCarried(
      List<String> fields, Expr.FieldOf read, ScopedName scope, List<Guard> filters) {
    ScopedName message = scope.find(read.message());
    List<Guard> own = filtersOn(message, read.field(), filters);
    GuardSolver solver = new GuardSolver(own, schema, evaluator);
    return fields.stream()
        .filter(
            name ->
                !own.isEmpty()
                    && solver.maySelect(
                        message, () -> trace.fields().get(name).isOn(message.subject))
                    && !evaluator.isExhausted())
        .findFirst();
  }

  private static List<Guard> filtersOn(ScopedName chooser, String column, List<Guard> filters) {
    return Lists.filter(
        filters, part -> dependsOnlyOn(chooser, part) && !reads(part.condition(), column));
  }

  private ValueBounds selectsOnlyOthers(
      ColumnRead read, List<Guard> filters, BooleanSupplier hasColumn) {
    return known
        .computeIfAbsent(filters, _ -> new HashMap<>())
        .computeIfAbsent(
            read, _ -> selectsOnlyOthers(read.chooser(), read.column(), filters, hasColumn));
  }

  /** Filters that select nothing at all have a warning of their own. */
  private ValueBounds selectsOnlyOthers(
      ScopedName chooser, String column, List<Guard> filters, BooleanSupplier hasColumn) {
    List<Guard> own = filtersOn(chooser, column, filters);
    ValueBounds found = passesOnlyOthers(chooser, own, hasColumn);
    // Filters on a state and on its history make pairs of states. Those on the one name never do.
    return found.isExact()
        ? found
        : passesOnlyOthers(chooser, Lists.filter(own, part -> part.reads().size() == 1), hasColumn);
  }

  private ValueBounds passesOnlyOthers(
      ScopedName chooser, List<Guard> filters, BooleanSupplier hasColumn) {
    GuardSolver solver = new GuardSolver(filters, schema, evaluator);
    boolean empty = !solver.maySelect(chooser, hasColumn) && solver.maySelect(chooser, () -> true);
    return evaluator.isExhausted() ? ValueBounds.MAYBE : ValueBounds.of(empty);
  }

  /** A state of the name's history is of the same process, and so counts as that name. */
  private static boolean dependsOnlyOn(ScopedName chooser, Guard filter) {
    var names = filter.reads().keySet();
    return names.contains(chooser)
        && names.stream()
            .allMatch(name -> name == chooser || name.domain instanceof Expr.Domain.StateHistory);
  }

  /** A filter reads its own columns on everything, even if it keeps only those without them. */
  private static boolean reads(Expr expr, String column) {
    return expr.contains(it -> it.column().equals(Optional.of(column)));
  }
}
