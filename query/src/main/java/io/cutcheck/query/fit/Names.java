package io.cutcheck.query.fit;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Glob;
import io.cutcheck.query.UnsetType;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** What the names in one query stand for in one run. */
final class Names {
  private final Trace trace;
  private final Map<String, UnsetType> unset;
  private final Map<Glob, int[]> matches = new HashMap<>();

  Names(Trace trace, Map<String, UnsetType> unset) {
    this.trace = trace;
    this.unset = unset;
  }

  Trace trace() {
    return trace;
  }

  /** The variable's type, or null if it is neither in the run nor declared. */
  ValueType variableType(String name) {
    return trace.variables().containsKey(name)
        ? trace.variables().get(name).type()
        : declared(name);
  }

  /** The field's type, or null if it is neither in the run nor declared. */
  ValueType fieldType(String name) {
    return trace.fields().containsKey(name) ? trace.fields().get(name).type() : declared(name);
  }

  private ValueType declared(String name) {
    UnsetType type = unset.get(name);
    return type == null || type.hasKeys() ? null : type.value();
  }

  /** Whether the expression reads something that the run lacks, as its suite allows. */
  boolean readsAbsent(Expr expr) {
    return switch (expr) {
      case Expr.VariableOf read -> !trace.variables().containsKey(read.variable());
      case Expr.FieldOf read -> !trace.fields().containsKey(read.field());
      default -> expr.children().stream().anyMatch(this::readsAbsent);
    };
  }

  /** The processes that a domain draws from; none for messages. */
  int[] processes(Domain domain) {
    return switch (domain) {
      case Domain.Processes processes -> matching(processes.glob());
      case Domain.ProcessPairs pairs -> matching(pairs.glob());
      case Domain.MessageSet _ -> new int[0];
      default -> throw new UnsupportedOperationException("a form of 2.0");
    };
  }

  private int[] matching(Glob glob) {
    List<String> all = trace.processNames();
    return matches.computeIfAbsent(
        glob, _ -> IntStream.range(0, all.size()).filter(p -> glob.matches(all.get(p))).toArray());
  }

  static List<String> boundBy(Domain domain) {
    return switch (domain) {
      case Domain.Processes processes -> List.of(processes.name());
      case Domain.ProcessPairs pairs -> List.of(pairs.first(), pairs.second());
      case Domain.MessageSet inFlight -> List.of(inFlight.name());
      default -> throw new UnsupportedOperationException("a form of 2.0");
    };
  }

  /** The values that an expression chooses among: itself, unless it is a conditional. */
  static List<Expr> branches(Expr expr) {
    return expr instanceof Expr.Conditional choice
        ? List.of(choice.then(), choice.otherwise()).stream()
            .flatMap(branch -> branches(branch).stream())
            .toList()
        : List.of(expr);
  }
}
