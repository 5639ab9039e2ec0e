package io.cutcheck.verify.interval;

import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;

/** Reads a {@link StateSeries}: a variable, a label, or a whole expression about one state. */
public final class SeriesRead extends IntervalNode {
  private final StateLocator state;
  private final IntFunction<StateSeries> source;
  private final boolean condition;
  private StateSeries[] byProcess;
  private int first;
  private int last;

  /** {@code condition} says that the values are booleans. */
  public SeriesRead(StateLocator state, IntFunction<StateSeries> source, boolean condition) {
    super(List.of(), Set.of(state.name), false);
    this.state = state;
    this.source = source;
    this.condition = condition;
  }

  /**
   * An expression whose owner is a state, as a series of that state. Its intervals are then exact,
   * where those of its operators together would not be.
   */
  public static SeriesRead tabulating(CaseContext context, IntervalNode node, boolean condition) {
    if (node instanceof SeriesRead read && read.state.isBare()) {
      return read;
    }
    QuantifiedName name = node.owner();
    return new SeriesRead(
        StateLocator.of(context, name),
        process -> {
          var series = new StateSeries();
          int from =
              name.kind == QuantifiedName.NameKind.FIXED_STATE
                  ? 0
                  : context.box.startLower(process);
          int to = context.box.startUpper(process);
          name.borrow(() -> bisect(context, node, process, from, to, series));
          return series;
        },
        condition);
  }

  private static void bisect(
      CaseContext context, IntervalNode node, int process, int from, int to, StateSeries series) {
    node.owner().bind(process, from, to);
    node.compute();
    context.charge(node.cost());
    if (node.min == node.max) {
      series.set(from, node.min);
    } else {
      int middle = SplitHint.state(node.hint);
      middle = middle > from && middle <= to ? middle : (from + to + 1) >>> 1;
      bisect(context, node, process, from, middle - 1, series);
      bisect(context, node, process, middle, to, series);
    }
  }

  SeriesRead tested(ValueTest test) {
    return new SeriesRead(state, process -> source.apply(process).tested(test), true);
  }

  public StateSeries series(int process) {
    if (byProcess == null) {
      byProcess = new StateSeries[state.context.processes()];
      state.context.charge(byProcess.length / 4);
    }
    if (byProcess[process] == null) {
      byProcess[process] = source.apply(process);
    }
    return byProcess[process];
  }

  private StateSeries findStretches() {
    state.locate();
    int from = state.from;
    int to = state.to;
    StateSeries series = series(state.process);
    first = series.stretchAt(from);
    last = to <= series.end(first) ? first : series.search(to, first);
    return series;
  }

  @Override
  protected void compute() {
    bound(findStretches());
  }

  private void bound(StateSeries series) {
    if (first == last) {
      setExactly(series.value(first));
      return;
    }
    if (condition) {
      min = 0;
      max = 1;
    } else {
      series.bound(first, last, this);
    }
    hint = state.hint(series.start((first + last + 1) >>> 1), last - first);
  }

  @Override
  public void assume() {
    StateSeries series = findStretches();
    if (first < last) {
      first += series.value(first) == 0 ? 1 : 0;
      last -= series.value(last) == 0 ? 1 : 0;
      state.narrow(Math.max(state.from, series.start(first)), Math.min(state.to, series.end(last)));
    }
    bound(series);
  }

  @Override
  public boolean narrows() {
    return true;
  }
}
