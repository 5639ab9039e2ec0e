package io.cutcheck.verify.join;

import io.cutcheck.query.Expr.MessageStage;
import io.cutcheck.verify.clock.OrderedBox;
import io.cutcheck.verify.interval.CaseContext;
import io.cutcheck.verify.interval.IntervalNode;
import io.cutcheck.verify.interval.QuantifiedName;
import io.cutcheck.verify.interval.SeriesRead;
import io.cutcheck.verify.interval.StateSeries;
import io.cutcheck.verify.run.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Fills a {@link CandidateTable} with all that a name can stand for in the starting box, except
 * what fails the name's own condition. It notes which conditions are then true of every row.
 */
final class TableFiller {
  private static final int STEPS_PER_ROW = 8;

  final CandidateTable table;
  boolean allPassCondition = true;
  boolean allInCut = true;

  private final CaseContext context;
  private final QuantifiedName name;
  private final IntervalNode condition;
  private final IntervalNode inCut;
  private final IntervalNode[] keys;

  /** Whether the starting box is the whole run, in which each message may be or not be. */
  private final boolean startsWhole;

  /** The condition and the test of being in the cut may be null. All nodes read only the name. */
  TableFiller(
      CaseContext context,
      QuantifiedName name,
      IntervalNode condition,
      IntervalNode inCut,
      List<IntervalNode> keys) {
    this.context = context;
    this.name = name;
    this.condition = condition;
    this.inCut = inCut;
    this.keys = keys.toArray(IntervalNode[]::new);
    this.startsWhole =
        IntStream.range(0, context.processes())
            .allMatch(
                p ->
                    context.box.startLower(p) == 0
                        && context.box.startUpper(p) == context.run.length(p));
    this.table = new CandidateTable(name, keys.size());
  }

  /** The first state that a name for states can have on the process. */
  static int firstState(CaseContext context, QuantifiedName name, int process) {
    return name.kind == QuantifiedName.NameKind.FIXED_STATE
        ? name.firstState
        : context.box.startLower(process);
  }

  /** One row for each message, key or process. No key may change within a process. */
  void addWholeMembers() {
    OrderedBox box = context.box;
    context.box = box.start();
    name.borrow(name.isState() ? this::addProcesses : this::addMessagesOrKeys);
    context.box = box;
    table.seal();
  }

  private void addProcesses() {
    for (int process : name.processes) {
      name.bind(process, firstState(context, name, process), context.box.startUpper(process));
      if (name.from <= name.to && passes()) {
        noteRange(process, name.to);
        addBoundRow();
      }
    }
  }

  private void addMessagesOrKeys() {
    Run run = context.run;
    boolean received = name.stage == MessageStage.RECEIVED;
    int count = name.stage != null ? run.messages() : name.map == null ? 0 : name.map.keyCount();
    for (int member = 0; member < count; member++) {
      name.member = member;
      if (!(received && run.receive(member) == Run.LOST) && passes() && mayBeInCut()) {
        addBoundRow();
      }
    }
  }

  private boolean passes() {
    if (condition == null) {
      context.charge(1);
      return true;
    }
    condition.evaluate();
    context.charge(condition.cost());
    allPassCondition &= condition.min == condition.max;
    return condition.max != 0;
  }

  private boolean mayBeInCut() {
    if (inCut == null || startsWhole) {
      allInCut = false;
      return true;
    }
    inCut.evaluate();
    allInCut &= inCut.min == inCut.max;
    return inCut.max != 0;
  }

  private void addBoundRow() {
    for (int i = 0; i < keys.length; i++) {
      keys[i].evaluate();
      table.tuple[i] = keys[i].min;
    }
    table.add(name.member, name.from, name.to);
    context.charge(STEPS_PER_ROW);
  }

  private void noteRange(int process, int lastState) {
    allInCut &=
        name.kind == QuantifiedName.NameKind.FIXED_STATE
            && lastState <= context.box.startLower(process);
  }

  /** One row for each stretch of states in which the keys and these values stay the same. */
  void addStretches(List<IntervalNode> values) {
    List<SeriesRead> columns = new ArrayList<>();
    for (IntervalNode key : keys) {
      columns.add(SeriesRead.tabulating(context, key, false));
    }
    values.forEach(value -> columns.add(SeriesRead.tabulating(context, value, false)));
    SeriesRead passing = condition == null ? null : SeriesRead.tabulating(context, condition, true);
    for (int process : name.processes) {
      int from = firstState(context, name, process);
      int last = context.box.startUpper(process);
      StateSeries passes = passing == null ? null : passing.series(process);
      while (from <= last) {
        int stretch = passes == null ? 0 : passes.stretchAt(from);
        int to = passes == null ? last : Math.min(last, passes.end(stretch));
        if (passes == null || passes.value(stretch) != 0) {
          addStretches(process, from, to, columns);
        }
        from = to + 1;
      }
    }
    table.seal();
  }

  private void addStretches(int process, int first, int last, List<SeriesRead> columns) {
    noteRange(process, last);
    for (int from = first; from <= last; ) {
      int to = last;
      for (int i = 0; i < columns.size(); i++) {
        StateSeries series = columns.get(i).series(process);
        int stretch = series.stretchAt(from);
        to = Math.min(to, series.end(stretch));
        if (i < keys.length) {
          table.tuple[i] = series.value(stretch);
        }
      }
      table.add(process, from, to);
      context.charge(STEPS_PER_ROW);
      from = to + 1;
    }
  }
}
