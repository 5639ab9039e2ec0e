package io.cutcheck.verify.interval;

import io.cutcheck.verify.clock.OrderedBox;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;

/** The simple nodes that have no operands. */
public final class LeafNodes {
  private LeafNodes() {}

  public static IntervalNode constant(long value) {
    return new IntervalNode() {
      @Override
      protected void compute() {
        setExactly(value);
      }
    };
  }

  /** A function of the process, message or key that the name stands for. */
  public static IntervalNode ofMember(QuantifiedName name, IntToLongFunction function) {
    return new IntervalNode(List.of(), Set.of(name), false) {
      @Override
      protected void compute() {
        setExactly(function.applyAsLong(name.member));
      }
    };
  }

  /** A value for the state's process, from a table; or the process's number if that is null. */
  public static IntervalNode ofProcess(StateLocator state, long[] table) {
    return new IntervalNode(List.of(), Set.of(state.name), false) {
      @Override
      protected void compute() {
        int process = state.processOnly();
        setExactly(table == null ? process : table[process]);
      }

      @Override
      public boolean readsOnlyProcesses() {
        return true;
      }
    };
  }

  /** {@code ts(s)} for a single state. It reads the series only if the event has no timestamp. */
  public static IntervalNode timestamp(StateLocator state, IntervalNode series) {
    return new IntervalNode(series) {
      @Override
      protected void compute() {
        state.locate();
        int event = state.context.first[state.process] + state.from - 1;
        if (state.from > 0 && state.context.run.hasTimestamp(event)) {
          setExactly(state.context.run.timestampFloor(event));
        } else {
          series.evaluate();
          setExactly(series.min);
        }
      }
    };
  }

  /** {@code seq(s)}. */
  public static IntervalNode number(StateLocator state) {
    return new IntervalNode(List.of(), Set.of(state.name), false) {
      @Override
      protected void compute() {
        state.locate();
        set(state.from, state.to, state.hintInMiddle());
      }
    };
  }

  /** A number that is different for each state of each process. */
  public static IntervalNode place(StateLocator state) {
    return new IntervalNode(List.of(), Set.of(state.name), false) {
      @Override
      protected void compute() {
        state.locate();
        long base = state.context.first[state.process] + state.process;
        set(base + state.from, base + state.to, state.hintInMiddle());
      }
    };
  }

  /** A number that tells apart all that the name can stand for in one box. */
  public static IntervalNode identity(CaseContext context, QuantifiedName name) {
    IntervalNode place = place(StateLocator.of(context, name));
    return new IntervalNode(List.of(), Set.of(name), false) {
      @Override
      protected void compute() {
        if (name.isState() && name.detached) {
          place.evaluate();
          set(context.processes() + place.min, context.processes() + place.max, place.hint);
        } else {
          setExactly(name.member);
        }
      }
    };
  }

  /** A label of the state's event, from labels that never fall along a process. */
  static IntervalNode risingLabel(StateLocator state, IntUnaryOperator labels) {
    return new IntervalNode(List.of(), Set.of(state.name), false) {
      @Override
      protected void compute() {
        state.locate();
        int base = state.context.first[state.process] - 1;
        setExactly(state.from == 0 ? -1 : labels.applyAsInt(base + state.from));
        if (state.to > state.from) {
          set(min, labels.applyAsInt(base + state.to), SplitHint.NONE);
        }
      }
    };
  }

  /** {@code ended}. */
  public static IntervalNode ended(CaseContext context) {
    return new IntervalNode(List.of(), Set.of(), true) {
      @Override
      protected void compute() {
        OrderedBox box = context.box;
        setExactly(1);
        int process = 0;
        for (; process < context.processes() && max != 0; process++) {
          int last = context.run.length(process);
          box.tighten(process);
          if (box.lower(process) < last) {
            setTruth(false, box.upper(process) == last, SplitHint.of(process, last, 1, false));
          }
        }
        context.charge(process);
      }

      @Override
      public void assume() {
        for (int process = 0; process < context.processes(); process++) {
          int last = context.run.length(process);
          if (context.box.lower(process) < last) {
            context.box.pin(process, last, last);
          }
        }
        setExactly(1);
      }

      @Override
      public boolean narrows() {
        return true;
      }
    };
  }
}
