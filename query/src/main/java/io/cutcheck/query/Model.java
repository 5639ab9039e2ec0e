package io.cutcheck.query;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What a key of a {@code not linearizable} is, by a suite's own rules. Its expressions have only
 * literals, operators and {@link Expr.KeyName}s, which name its variables and a step's arguments.
 *
 * @param initial by variable, a literal
 */
public record Model(String name, List<String> variables, List<Expr> initial, List<Step> steps) {
  /** How the error starts by which a search says that it has met this. */
  public static final String OVERFLOW = "a value of the model leaves 64 bits";

  /**
   * One kind of operation. It must find its condition true, and makes all its changes at once.
   *
   * @param name as a query spells it: "lock.acquire"
   * @param changes by variable, its new value
   */
  public record Step(
      String name, List<String> arguments, Expr condition, Map<String, Expr> changes) {}

  public Optional<Step> step(String fullName) {
    return steps.stream().filter(it -> it.name.equals(fullName)).findFirst();
  }

  /** Whether it calculates, and so may have endlessly many states, or leave 64 bits. */
  public boolean hasArithmetic() {
    return steps.stream()
        .flatMap(
            it -> Lists.concat(List.of(it.condition), List.copyOf(it.changes.values())).stream())
        .flatMap(Expr::descendants)
        .anyMatch(
            it ->
                it instanceof Expr.Arithmetic
                    || it instanceof Expr.Negate
                    || it instanceof Expr.Abs);
  }
}
