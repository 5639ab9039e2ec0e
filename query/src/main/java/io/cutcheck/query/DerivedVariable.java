package io.cutcheck.query;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One {@code [derive.NAME]}, parsed. Its expressions read the state {@link #EVENT}. The generators
 * yield the values of a {@link Tabular.Row}: a key and its value, or a key.
 *
 * @param type its type, and for a map that of its keys
 * @param initial a literal
 * @param step present exactly for a plain variable
 */
public record DerivedVariable(
    String name,
    UnsetType type,
    Expr initial,
    Optional<Expr> step,
    Optional<Expr.Aggregate> put,
    Optional<Expr.Aggregate> remove,
    Span span) {
  public static final String EVENT = "e";

  /** The domain of {@link #EVENT}. */
  public static Expr.Domain events(Span span) {
    return new Expr.Domain.EventStates(EVENT, Glob.ALL, span);
  }

  public List<Expr> rules() {
    return Stream.of(step, remove, put).<Expr>flatMap(Optional::stream).toList();
  }

  /** The variables and maps that an expression reads, of the states that pass the test. */
  static Set<String> readBy(Expr expr, Predicate<Expr.StateRef> test) {
    Set<String> names = new LinkedHashSet<>();
    for (Expr part : expr.descendants().toList()) {
      part.column().filter(_ -> Lists.any(part.states(), test)).ifPresent(names::add);
      for (Expr.Clause clause :
          part instanceof Expr.Aggregate it ? it.clauses() : List.<Expr.Clause>of()) {
        if (clause.domain() instanceof Expr.Domain.AllKeys keys) {
          names.add(keys.map());
        } else if (clause.domain() instanceof Expr.Domain.PresentKeys keys
            && test.test(keys.map().state())) {
          names.add(keys.map().map());
        }
      }
    }
    return names;
  }
}
