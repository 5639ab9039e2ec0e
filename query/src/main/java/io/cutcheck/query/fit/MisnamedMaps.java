package io.cutcheck.query.fit;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Json;
import io.cutcheck.query.Query;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Span;
import io.cutcheck.query.UnsetParameters;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * A map that is declared unset through a parameter may be missing because the run is quiet, or
 * because the parameter has the wrong name. Only a run without any other map rules out the second.
 */
final class MisnamedMaps {
  private MisnamedMaps() {}

  static void refuse(Query query, RunSchema schema) {
    Set<String> optional = UnsetParameters.strings(query, schema.unset());
    if (optional.isEmpty()) {
      return;
    }
    Map<String, Span> read = mapsOf(query, schema);
    for (String name : read.keySet()) {
      if (!optional.contains(name) || schema.trace().namesMap(name)) {
        continue;
      }
      for (String other : schema.trace().maps().keySet()) {
        if (!read.containsKey(other) && !schema.isDeclaredUnset(other)) {
          throw new QueryError(
              "no map %s in this run, which has %s; if that is the one, set the parameter to it, and otherwise log %1$s as {} in init, or declare it unset by name"
                  .formatted(Json.quote(name), Json.quote(other)),
              read.get(name));
        }
      }
    }
  }

  private static Map<String, Span> mapsOf(Query query, RunSchema schema) {
    Map<String, Span> maps = new LinkedHashMap<>();
    for (Expr expr : query.predicate().descendants().toList()) {
      expr.column()
          .filter(name -> schema.keyType(name) != null)
          .ifPresent(name -> maps.putIfAbsent(name, expr.span()));
      if (expr instanceof Expr.Aggregate aggregate) {
        aggregate.clauses().stream()
            .map(Expr.Clause::domain)
            .filter(it -> it instanceof Domain.PresentKeys || it instanceof Domain.AllKeys)
            .forEach(keys -> maps.putIfAbsent(RunSchema.mapOf(keys), keys.span()));
      }
    }
    return maps;
  }
}
