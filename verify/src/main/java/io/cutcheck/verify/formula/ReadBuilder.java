package io.cutcheck.verify.formula;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Relation;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.verify.column.RunColumns;
import io.cutcheck.verify.column.StepTable;
import io.cutcheck.verify.formula.JoinFormula.Apply;
import io.cutcheck.verify.formula.JoinFormula.Attribute;
import io.cutcheck.verify.formula.JoinFormula.Axis;
import io.cutcheck.verify.formula.JoinFormula.Constant;
import io.cutcheck.verify.formula.JoinFormula.Position;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * Makes the formulas that read the run. It asks for each table and function once, so that two reads
 * of one thing are equal formulas.
 */
final class ReadBuilder {
  private final Run run;
  private final RunColumns columns;
  private final Meter meter;
  private final Map<String, Optional<MapVariable>> maps = new HashMap<>();
  private final Map<List<Object>, StepTable> tables = new HashMap<>();
  private final Map<List<Object>, IntToLongFunction> attributes = new HashMap<>();
  private final Map<List<Object>, LongUnaryOperator> functions = new HashMap<>();
  private final long[] nameCodes;

  /** 1 for the values that stand in this relation to the bound. */
  record Comparing(Relation relation, long bound) implements LongUnaryOperator {
    @Override
    public long applyAsLong(long value) {
      boolean holds =
          switch (relation) {
            case EQUAL -> value == bound;
            case NOT_EQUAL -> value != bound;
            case LESS -> value < bound;
            case AT_MOST -> value <= bound;
            case GREATER -> value > bound;
            case AT_LEAST -> value >= bound;
          };
      return holds ? 1 : 0;
    }

    /** Whether 0 has one outcome, and all greater values the other. */
    boolean tellsZeroFromPositive() {
      return bound == (relation == Relation.LESS || relation == Relation.AT_LEAST ? 1 : 0);
    }
  }

  /** 1 for these values. */
  record Among(LongSet values) implements LongUnaryOperator {
    @Override
    public long applyAsLong(long value) {
      return values.contains(value) ? 1 : 0;
    }
  }

  ReadBuilder(Run run, RunColumns columns, Meter meter) {
    this.run = run;
    this.columns = columns;
    this.meter = meter;
    this.nameCodes = run.names().stream().mapToLong(run::code).toArray();
  }

  /** Null if the run lacks it. */
  MapVariable map(String name) {
    return maps.computeIfAbsent(name, run::map).orElse(null);
  }

  JoinFormula variable(StatePath state, String name) {
    return read(state, List.of("variable", name), () -> columns.variable(name, meter));
  }

  JoinFormula size(StatePath state, String map) {
    return map(map) == null
        ? Constant.FALSE
        : read(state, List.of("size", map), () -> columns.size(map, meter));
  }

  JoinFormula property(StatePath state, Expr.Property property) {
    return property == Expr.Property.SEQ
        ? new Position(state, Axis.STATE)
        : read(state, List.of(property), () -> columns.property(property, meter));
  }

  private JoinFormula read(StatePath state, List<Object> what, Supplier<StepTable> table) {
    return new Read(state, tables.computeIfAbsent(what, _ -> table.get()), Constant.FALSE);
  }

  JoinFormula entry(StatePath state, String map, JoinFormula key, boolean presence) {
    if (map(map) == null) {
      return Constant.FALSE;
    }
    StepTable table =
        tables.computeIfAbsent(List.of(presence, map), _ -> columns.entries(map, presence, meter));
    return new Read(state, table, key);
  }

  /**
   * A test of what is read, as a table of its own. That is exact over a range of states, where the
   * least and greatest value would not be, and has only the processes and keys that ever pass.
   */
  JoinFormula tested(Read read, LongUnaryOperator test) {
    long atZero = test.applyAsLong(0);
    meter.charge(read.table().steps());
    StepTable outcomes =
        tables.computeIfAbsent(
            List.of(read.table(), test),
            _ -> read.table().mapped(value -> test.applyAsLong(value) ^ atZero));
    JoinFormula differs = new Read(read.state(), outcomes, read.key());
    return atZero == 0 ? differs : differs.negated();
  }

  /** The number that the map has for the key that a name stands for. */
  JoinFormula keyNumber(String map, Name.Keys key) {
    // Where either map is missing, no entry is ever read.
    return new Attribute(key, new KeyTranslation(key.map(), map(map)));
  }

  /** The number that the map has for a key, which is an integer or the code of a text. */
  JoinFormula keyNumber(String name, JoinFormula key, boolean isText) {
    MapVariable map = map(name);
    if (map == null) {
      return Constant.FALSE;
    }
    LongUnaryOperator lookup =
        functions.computeIfAbsent(
            List.of(name, isText), _ -> isText ? map::keyOfCode : map::keyOfInteger);
    return new Apply(lookup, key, MapVariable.ABSENT, map.keyCount());
  }

  JoinFormula key(Name.Keys name, boolean asText) {
    MapVariable map = name.map();
    return map == null
        ? Constant.FALSE
        : attribute(name, List.of(map, asText), () -> asText ? map::keyCode : map::keyInteger);
  }

  JoinFormula processName(StatePath state) {
    LongUnaryOperator code = functions.computeIfAbsent(List.of(), _ -> p -> nameCodes[(int) p]);
    return new Apply(code, new Position(state, Axis.PROCESS), Long.MIN_VALUE, Long.MAX_VALUE);
  }

  JoinFormula field(Name message, String name) {
    return attribute(message, List.of(name), () -> new MessageField(name, run.field(name)));
  }

  JoinFormula envelope(Name message, Expr.Envelope part) {
    return attribute(message, List.of(part), () -> columns.envelope(part));
  }

  private JoinFormula attribute(
      Name name, List<Object> what, Supplier<IntToLongFunction> function) {
    return new Attribute(name, attributes.computeIfAbsent(what, _ -> function.get()));
  }
}
