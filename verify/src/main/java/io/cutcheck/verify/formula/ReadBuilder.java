package io.cutcheck.verify.formula;

import io.cutcheck.query.Expr;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.column.Column;
import io.cutcheck.verify.column.RunColumns;
import io.cutcheck.verify.column.StepTable;
import io.cutcheck.verify.column.ValueTest;
import io.cutcheck.verify.formula.JoinFormula.Apply;
import io.cutcheck.verify.formula.JoinFormula.Attribute;
import io.cutcheck.verify.formula.JoinFormula.Axis;
import io.cutcheck.verify.formula.JoinFormula.Constant;
import io.cutcheck.verify.formula.JoinFormula.Position;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.run.MapChanges;
import io.cutcheck.verify.run.Run;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;

/**
 * Makes the formulas that read the run. It asks for each table and function once, so that two reads
 * of one thing are equal formulas.
 */
final class ReadBuilder {
  private final Run run;
  private final RunColumns columns;
  private final Meter meter;
  private final Map<Column, StepTable> tables = new LinkedHashMap<>();
  private final Map<Object, IntToLongFunction> attributes = new HashMap<>();
  private final ProcessName nameOfProcess;

  /** Gives a process the code of its name. */
  record ProcessName(long[] codes) implements LongUnaryOperator {
    @Override
    public long applyAsLong(long process) {
      return codes[(int) process];
    }
  }

  ReadBuilder(RunColumns columns, Meter meter) {
    this.run = columns.run();
    this.columns = columns;
    this.meter = meter;
    this.nameOfProcess = new ProcessName(run.nameCodes());
  }

  /** Null if the run lacks it. */
  MapChanges map(String name) {
    return run.map(name).orElse(null);
  }

  /** A column that has no keys. */
  JoinFormula read(StatePath state, Column column) {
    return new Read(state, table(column), Constant.FALSE);
  }

  /** A map's column, at the key that a name stands for. */
  JoinFormula entry(StatePath state, Column column, Name.Keys key) {
    MapChanges map = map(column.name());
    return map == null
        ? Constant.FALSE
        : new Read(state, table(column), new Attribute(key, new KeyTranslation(key.map(), map)));
  }

  /** The same at a key that is an integer, or the code of a text. */
  JoinFormula entry(StatePath state, Column column, JoinFormula key, boolean isText) {
    MapChanges map = map(column.name());
    return map == null
        ? Constant.FALSE
        : new Read(
            state,
            table(column),
            new Apply(new KeyLookup(map, isText), key, MapChanges.ABSENT, map.keyCount()));
  }

  /** A test of what was read, as a table of its own. Nothing if the read is a test already. */
  Optional<JoinFormula> tested(Read read, ValueTest test) {
    if (test.applyAsLong(0) != 0) {
      return tested(read, test.negated()).map(JoinFormula::negated);
    }
    return tables.keySet().stream()
        .filter(it -> it.test() == null && tables.get(it) == read.table())
        .findFirst()
        .map(
            it ->
                new Read(
                    read.state(), table(new Column(it.source(), it.name(), test)), read.key()));
  }

  private StepTable table(Column column) {
    return tables.computeIfAbsent(column, _ -> columns.table(column, meter));
  }

  JoinFormula key(Name.Keys name, boolean asText) {
    MapChanges map = name.map();
    return map == null
        ? Constant.FALSE
        : attribute(name, List.of(map, asText), asText ? map::keyCode : map::keyInteger);
  }

  JoinFormula processName(StatePath state) {
    return new Apply(
        nameOfProcess, new Position(state, Axis.PROCESS), Long.MIN_VALUE, Long.MAX_VALUE);
  }

  JoinFormula field(Name message, String name) {
    return attribute(message, name, new MessageField(name, run.field(name)));
  }

  JoinFormula envelope(Name message, Expr.Envelope part) {
    return switch (part) {
      case SRC -> processName(new StatePath(message, StatePath.Source.SENDER, 0));
      case DST -> processName(new StatePath(message, StatePath.Source.RECEIVER, 0));
      case LOST -> attribute(message, part, it -> run.receive(it) == Run.LOST ? 1 : 0);
      case DELIVERIES -> attribute(message, part, run::deliveries);
    };
  }

  private JoinFormula attribute(Name name, Object what, IntToLongFunction function) {
    return new Attribute(name, attributes.computeIfAbsent(what, _ -> function));
  }
}
