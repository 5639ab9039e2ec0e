package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.join.column.RunIndexes;
import io.cutcheck.detect.order.CutBox;
import io.cutcheck.query.Expr;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Strings;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.HashMap;
import java.util.Map;

/** A run's variables, strings and names as terms, for one query. */
final class RunValues {
  final RunIndexes indexes;

  /** Reads of the state at the cut need only be right in here. */
  final CutBox box;

  private final Trace trace;
  private final FormulaFactory formulas;
  private final Map<Object, StateColumn> columns = new HashMap<>();
  private final Map<Object, MessageAttribute> attributes = new HashMap<>();
  private final Map<MapVariable, EntryFinder> finders = new HashMap<>();
  private final Map<String, Long> otherStrings = new HashMap<>();
  private final Term.Constant[] names;
  private final Long2IntMap processOfName = new Long2IntOpenHashMap();

  RunValues(Trace trace, RunIndexes indexes, CutBox box, FormulaFactory formulas) {
    this.box = box;
    this.indexes = indexes;
    this.trace = trace;
    this.formulas = formulas;
    this.names = new Term.Constant[trace.processNames().size()];
    for (int process = 0; process < names.length; process++) {
      names[process] = string(trace.processNames().get(process));
      processOfName.put(names[process].value(), process);
    }
  }

  /** A string that is no value in the run gets a negative code of its own. */
  Term.Constant string(String text) {
    int code = trace.strings().codeOf(text);
    return new Term.Constant(
        code != Strings.ABSENT
            ? code
            : otherStrings.computeIfAbsent(text, _ -> -1L - otherStrings.size()));
  }

  Term name(int process) {
    return names[process];
  }

  /** The process whose name has this code, or -1. */
  int processNamed(long code) {
    return processOfName.getOrDefault(code, -1);
  }

  /** What a field or a part of an envelope reads: one object, however often it is read. */
  MessageAttribute attribute(Expr read) {
    return read instanceof Expr.EnvelopeOf(_, Expr.Envelope part, _)
        ? attributes.computeIfAbsent(part, _ -> MessageAttribute.of(part, trace))
        : attributes.computeIfAbsent(
            ((Expr.FieldOf) read).field(), field -> MessageAttribute.of(trace.fields().get(field)));
  }

  Term attribute(MessageAttribute attribute, int message) {
    long value = attribute.of(message);
    return attribute.namesProcess() ? names[(int) value] : new Term.Constant(value);
  }

  EntryFinder finderOf(MapVariable map) {
    return finders.computeIfAbsent(map, _ -> new EntryFinder(map, indexes));
  }

  StateColumn variable(Variable variable) {
    return columns.computeIfAbsent(variable, _ -> new StateColumn(variable, box, formulas));
  }

  StateColumn property(Expr.Property property) {
    return column(
        property,
        switch (property) {
          case SEQ -> (_, state) -> state;
          case LABEL -> trace.labels()::codeAt;
          case STAMPED -> trace.timestamps()::stampedAt;
          case TS -> trace.timestamps()::floorAt;
        });
  }

  /** The column with this identity, which may change at every state. */
  StateColumn column(Object identity, StateColumn.Values values) {
    return columns.computeIfAbsent(identity, _ -> new StateColumn(values, box, formulas));
  }
}
