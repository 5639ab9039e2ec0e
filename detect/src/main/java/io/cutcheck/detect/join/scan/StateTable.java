package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.ConjunctiveQuery;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.algebra.StateTerm;
import io.cutcheck.detect.join.column.ColumnStore;
import io.cutcheck.detect.join.column.StepColumn;
import io.cutcheck.detect.join.interval.NameCursor;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/**
 * A row for each stretch of a process's states in which the name's own conditions hold and its side
 * of each equality stays the same. Where a process must be met only once, as when its keys are
 * listed or it is counted, it has just one row, from the first such state to the last.
 */
final class StateTable extends RowTable {
  private final Events events;
  private final boolean oneRowEach;
  private final int[] rowOfProcess;
  private final IntArrayList processes = new IntArrayList();
  private final IntArrayList firstStates = new IntArrayList();
  private final IntArrayList lastStates = new IntArrayList();

  StateTable(JoinContext context, BoundName name, List<Scalar> conditions, boolean oneRowEach) {
    super(context, name);
    this.events = context.trace().events();
    this.oneRowEach = oneRowEach;
    this.rowOfProcess = new int[events.processCount()];
    Arrays.fill(rowOfProcess, -1);
    List<Scalar> own = conditions.stream().filter(this::isColumn).toList();
    List<IntFunction<StepColumn>> columns = new ArrayList<>();
    columns.add(context.columns().columnsOf(Scalars.and(own)));
    conditions.stream()
        .filter(condition -> !oneRowEach && ConjunctiveQuery.isLink(condition))
        .flatMap(link -> link.operands().stream())
        .filter(this::isColumn)
        .forEach(side -> columns.add(context.columns().columnsOf(side)));
    for (int process : name.processes()) {
      addRows(
          process,
          columns.stream().map(it -> it.apply(process).steps()).toArray(StepFunction[]::new));
    }
  }

  private boolean isColumn(Scalar scalar) {
    return ColumnStore.onlyState(scalar).filter(StateTerm.of(name)::equals).isPresent();
  }

  /** The first column is the condition. */
  private void addRows(int process, StepFunction[] columns) {
    boolean current = name.sort() == BoundName.Sort.CURRENT_STATE;
    int state = current ? context.bounds().baseLow(process) : name.firstState();
    int last = context.bounds().baseHigh(process);
    int[] steps = new int[columns.length];
    while (state <= last) {
      int end = last + 1;
      for (int i = 0; i < columns.length; i++) {
        while (columns[i].end(steps[i]) <= state) {
          steps[i]++;
        }
        end = Math.min(end, columns[i].end(steps[i]));
      }
      if (columns[0].value(steps[0]) != 0) {
        addRow(process, state, end - 1);
      }
      context.steps().charge(2L + columns.length);
      state = end;
    }
  }

  private void addRow(int process, int first, int last) {
    if (oneRowEach && rowOfProcess[process] >= 0) {
      lastStates.set(rowOfProcess[process], last);
    } else {
      rowOfProcess[process] = processes.size();
      processes.add(process);
      firstStates.add(first);
      lastStates.add(last);
    }
  }

  boolean hasOneRowEach() {
    return oneRowEach;
  }

  /** The process's last row, or a negative number if it has none. */
  int rowOf(int process) {
    return rowOfProcess[process];
  }

  @Override
  int size() {
    return processes.size();
  }

  @Override
  boolean canIndex(Scalar scalar) {
    return isColumn(scalar)
        && (!oneRowEach || context.columns().isConstant(scalar, processes.toIntArray()));
  }

  @Override
  boolean guarantees(Scalar condition) {
    return !oneRowEach && isColumn(condition);
  }

  @Override
  void moveTo(int row, NameCursor cursor) {
    cursor.moveTo(processes.getInt(row));
    cursor.setRange(firstStates.getInt(row), lastStates.getInt(row));
  }

  @Override
  boolean assume(int row) {
    int last =
        name.sort() == BoundName.Sort.CURRENT_STATE ? lastStates.getInt(row) : Integer.MAX_VALUE;
    return context.bounds().assume(processes.getInt(row), firstStates.getInt(row), last);
  }

  @Override
  int openingEvent(int row) {
    int state = firstStates.getInt(row);
    return state == 0 ? -1 : events.event(processes.getInt(row), state);
  }

  @Override
  int closingEvent(int row) {
    int process = processes.getInt(row);
    int state = lastStates.getInt(row);
    return name.sort() != BoundName.Sort.CURRENT_STATE || state == events.countOf(process)
        ? -1
        : events.event(process, state + 1);
  }
}
