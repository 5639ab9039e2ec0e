package io.cutcheck.verify.join;

import io.cutcheck.query.Expr;
import io.cutcheck.verify.interval.IntervalNode;
import io.cutcheck.verify.interval.QuantifiedName;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * What the names mean at one place in a query.
 *
 * @param replacements by identity, the minima and maxima that now stand for one of their members
 */
record NameScope(
    Map<String, QuantifiedName> names, Map<Expr, Supplier<IntervalNode>> replacements) {
  static final NameScope EMPTY = new NameScope(Map.of(), new IdentityHashMap<>());

  QuantifiedName get(String name) {
    return names.get(name);
  }

  NameScope with(String text, QuantifiedName name) {
    Map<String, QuantifiedName> more = new HashMap<>(names);
    more.put(text, name);
    return new NameScope(more, replacements);
  }

  NameScope replacing(Expr expr, Supplier<IntervalNode> node) {
    Map<Expr, Supplier<IntervalNode>> more = new IdentityHashMap<>(replacements);
    more.put(expr, node);
    return new NameScope(names, more);
  }
}
