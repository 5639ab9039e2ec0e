package io.cutcheck.query.fit;

import static io.cutcheck.trace.ValueType.BOOLEAN;
import static io.cutcheck.trace.ValueType.INTEGER;
import static io.cutcheck.trace.ValueType.STRING;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Glob;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.UnsetType;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * The variables, maps, fields and processes of one run, and the types that they give to a query.
 */
public final class RunSchema {
  private final Trace trace;
  private final Map<String, UnsetType> unset;
  private final Set<String> unseen;
  private final Map<Glob, int[]> matches = new HashMap<>();

  /** {@code unset} has the types of the names that the run is allowed to lack. */
  public RunSchema(Trace trace, Map<String, UnsetType> unset) {
    this(trace, unset, Set.of());
  }

  /** {@code unseen} has the strings that it is allowed to lack. */
  RunSchema(Trace trace, Map<String, UnsetType> unset, Set<String> unseen) {
    this.unseen = unseen;
    this.trace = trace;
    this.unset = unset;
  }

  /**
   * The type of an expression of a query that fits the run. It is null only where it would come
   * from a name that is neither in the run nor declared.
   *
   * @param domains gives the domain of each bound name in scope
   */
  public ValueType typeOf(Expr expr, Function<String, Domain> domains) {
    return switch (expr) {
      case Expr.IntegerLiteral _, Expr.MapSize _, Tabular.Statistic _ -> INTEGER;
      case Expr.Arithmetic _, Expr.Negate _, Expr.Abs _, Expr.Extreme _ -> INTEGER;
      case Expr.BooleanLiteral _, Expr.Not _, Expr.And _, Expr.Or _, Expr.Ended _ -> BOOLEAN;
      case Expr.Comparison _, Expr.InList _, Expr.HasKey _ -> BOOLEAN;
      case Expr.Before _, Expr.SameState _, Expr.SameMessage _, Tabular _ -> BOOLEAN;
      case Expr.StringLiteral _, Expr.NameOf _ -> STRING;
      case Expr.VariableOf read -> variableType(read.variable());
      case Expr.FieldOf read -> fieldType(read.field());
      case Expr.MapEntry read -> valueType(read.map().map());
      case Expr.KeyName key -> keyType(mapOf(domains.apply(key.name())));
      case Expr.StateProperty read -> read.property() == Expr.Property.LABEL ? STRING : INTEGER;
      case Expr.EnvelopeOf read ->
          switch (read.part()) {
            case SRC, DST -> STRING;
            case LOST -> BOOLEAN;
            case DELIVERIES -> INTEGER;
          };
      case Expr.Conditional choice -> typeOf(choice.then(), domains);
      case Expr.Aggregate aggregate ->
          aggregate.fold() == Fold.ALL || aggregate.fold() == Fold.ANY ? BOOLEAN : INTEGER;
    };
  }

  ValueType typeIn(ScopedName scope, Expr expr) {
    return typeOf(expr, name -> scope.find(name).domain);
  }

  /** The processes whose names match, in ascending order. The array is shared: only read it. */
  public int[] matching(Glob glob) {
    return matches.computeIfAbsent(glob, _ -> glob.placesIn(trace.processNames()));
  }

  /** The map that a domain of keys draws from. */
  public static String mapOf(Domain keys) {
    return keys instanceof Domain.PresentKeys present
        ? present.map().map()
        : ((Domain.AllKeys) keys).map();
  }

  Trace trace() {
    return trace;
  }

  Map<String, UnsetType> unset() {
    return unset;
  }

  Set<String> unseen() {
    return unseen;
  }

  ValueType variableType(String name) {
    if (trace.variables().containsKey(name)) {
      return trace.variables().get(name).type();
    }
    return trace.maps().containsKey(name) ? null : declaredPlain(name);
  }

  ValueType fieldType(String name) {
    return trace.fields().containsKey(name) ? trace.fields().get(name).type() : declaredPlain(name);
  }

  ValueType valueType(String map) {
    UnsetType type = mapType(map);
    return type == null ? null : type.value();
  }

  ValueType keyType(String map) {
    UnsetType type = mapType(map);
    return type == null ? null : type.key();
  }

  private UnsetType mapType(String name) {
    MapVariable map = trace.maps().get(name);
    if (map != null) {
      return new UnsetType(map.type(), map.hasIntegerKeys() ? INTEGER : STRING);
    }
    UnsetType declared = trace.variables().containsKey(name) ? null : unset.get(name);
    return declared != null && declared.hasKeys() ? declared : null;
  }

  private ValueType declaredPlain(String name) {
    UnsetType type = unset.get(name);
    return type == null || type.hasKeys() ? null : type.value();
  }

  boolean isDeclaredUnset(String name) {
    return unset.containsKey(name);
  }

  /** Whether the expression itself reads something that the run lacks, as its suite allows. */
  boolean isAbsent(Expr expr) {
    return switch (expr) {
      case Expr.VariableOf read -> !trace.variables().containsKey(read.variable());
      case Expr.FieldOf read -> !trace.fields().containsKey(read.field());
      default -> expr.column().filter(map -> !trace.maps().containsKey(map)).isPresent();
    };
  }

  /** Whether the domain is the keys of a map that the run lacks, as its suite allows. */
  boolean isAbsent(Domain domain) {
    return (domain instanceof Domain.PresentKeys || domain instanceof Domain.AllKeys)
        && !trace.maps().containsKey(mapOf(domain));
  }

  /** The processes that a domain's glob selects; all of them for a domain that has none. */
  int[] processes(Domain domain) {
    return matching(
        switch (domain) {
          case Domain.Processes processes -> processes.glob();
          case Domain.ProcessPairs pairs -> pairs.glob();
          case Domain.EventStates events -> events.glob();
          default -> Glob.ALL;
        });
  }

  /** The processes whose states the reference may stand for. */
  int[] processes(StateRef reference, ScopedName scope) {
    ScopedName.Origin origin = ScopedName.origin(reference, scope);
    return origin.reference() instanceof StateRef.Named named
        ? new int[] {trace.processNamed(named.process())}
        : processes(origin.chooser().domain);
  }

  /** The values that an expression chooses among: itself, unless it is a conditional. */
  static List<Expr> branches(Expr expr) {
    return expr instanceof Expr.Conditional choice
        ? Lists.flatMap(List.of(choice.then(), choice.otherwise()), branch -> branches(branch))
        : List.of(expr);
  }
}
