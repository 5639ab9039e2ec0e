package io.cutcheck.verify.join;

import io.cutcheck.query.Expr;
import io.cutcheck.trace.ValueType;
import io.cutcheck.verify.interval.CaseContext;
import io.cutcheck.verify.interval.IntervalNode;
import io.cutcheck.verify.interval.LeafNodes;
import io.cutcheck.verify.interval.QuantifiedName;
import io.cutcheck.verify.interval.SeriesRead;
import io.cutcheck.verify.interval.StateLocator;
import io.cutcheck.verify.run.MapChanges;
import io.cutcheck.verify.run.Run;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToLongFunction;

/** Compiles the reads of states and messages, and knows which expressions are strings. */
final class ReadCompiler {
  private final CaseContext context;
  private final Run run;
  private final Map<String, IntToLongFunction> fields = new HashMap<>();
  private long[] nameCodes;

  ReadCompiler(CaseContext context) {
    this.context = context;
    this.run = context.run;
  }

  IntervalNode variable(StateLocator state, String name) {
    boolean condition = run.variableType(name).orElse(null) == ValueType.BOOLEAN;
    return new SeriesRead(state, context.columns.variable(name), condition);
  }

  IntervalNode processName(StateLocator state) {
    return LeafNodes.ofProcess(state, nameCodes());
  }

  IntervalNode property(StateLocator state, Expr.Property property) {
    return switch (property) {
      case SEQ -> LeafNodes.number(state);
      case LABEL -> new SeriesRead(state, context.columns.labels(), false);
      case TS -> {
        IntervalNode series = new SeriesRead(state, context.columns.timestamps(), false);
        yield state.name.isState() ? series : LeafNodes.timestamp(state, series);
      }
    };
  }

  IntervalNode field(QuantifiedName message, String name) {
    return LeafNodes.ofMember(message, fields.computeIfAbsent(name, run::field));
  }

  IntervalNode envelope(QuantifiedName name, Expr.Envelope part) {
    long[] codes = nameCodes();
    return LeafNodes.ofMember(
        name,
        switch (part) {
          case SRC -> message -> codes[run.processOf(run.send(message))];
          case DST -> message -> codes[run.destination(message)];
          case LOST -> message -> run.receive(message) == Run.LOST ? 1 : 0;
          case DELIVERIES -> run::deliveries;
        });
  }

  private long[] nameCodes() {
    if (nameCodes == null) {
      nameCodes = run.names().stream().mapToLong(run::code).toArray();
    }
    return nameCodes;
  }

  /** Whether the expression's value is the code of a string. */
  boolean isText(Expr expr, NameScope scope) {
    return switch (expr) {
      case Expr.StringLiteral _, Expr.NameOf _ -> true;
      case Expr.StateProperty it -> it.property() == Expr.Property.LABEL;
      case Expr.EnvelopeOf it -> it.part() == Expr.Envelope.SRC || it.part() == Expr.Envelope.DST;
      case Expr.VariableOf it -> isText(run.variableType(it.variable()));
      case Expr.FieldOf it -> isText(run.fieldType(it.field()));
      case Expr.MapEntry it -> isText(context.columns.map(it.map().map()).map(MapChanges::type));
      case Expr.KeyName it ->
          scope.get(it.name()).map == null || !scope.get(it.name()).map.hasIntegerKeys();
      case Expr.Conditional it -> isText(it.then(), scope);
      default -> false;
    };
  }

  private static boolean isText(Optional<ValueType> type) {
    return type.orElse(null) == ValueType.STRING;
  }
}
