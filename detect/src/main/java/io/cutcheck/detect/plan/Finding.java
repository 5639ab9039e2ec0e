package io.cutcheck.detect.plan;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.order.EventOrder;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;

/** What the fast methods can say about whether a formula is true at some cut. */
sealed interface Finding {
  record Witness(Set<Method> methods, int[] cut) implements Finding {}

  record Refuted(Set<Method> methods) implements Finding {}

  /** It is true at exactly those cuts of this order at which this formula is. */
  record Open(EventOrder order, Formula formula, String obstacle) implements Finding {}

  static Finding of(Method method, Optional<int[]> cut) {
    return cut.isPresent() ? witness(method, cut.get()) : refuted(method);
  }

  static Finding witness(Method method, int[] cut) {
    return new Witness(EnumSet.of(method), cut);
  }

  static Finding refuted(Method method) {
    return new Refuted(EnumSet.of(method));
  }

  /** The same, reached by way of another method too. */
  default Finding by(Method method) {
    return switch (this) {
      case Witness(Set<Method> methods, int[] cut) -> new Witness(with(method, methods), cut);
      case Refuted(Set<Method> methods) -> new Refuted(with(method, methods));
      case Open open -> open;
    };
  }

  private static Set<Method> with(Method method, Set<Method> methods) {
    Set<Method> all = EnumSet.of(method);
    all.addAll(methods);
    return all;
  }
}
