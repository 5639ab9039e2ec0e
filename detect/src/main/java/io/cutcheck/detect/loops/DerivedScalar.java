package io.cutcheck.detect.loops;

import io.cutcheck.query.DerivedVariable;
import io.cutcheck.query.Expr;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.AddedColumn;
import java.util.function.LongSupplier;

/** A plain variable while it is derived: its values before and after the present event. */
final class DerivedScalar implements Deriver.Rule {
  /** Mostly for its memory, on both sides. */
  private static final int STEPS_PER_CHANGE = 128;

  private final AddedColumn column;
  private final Meter meter;
  private long initial;
  private LongSupplier step;
  private long before;
  private long now;

  DerivedScalar(AddedColumn column, Meter meter) {
    this.meter = meter;
    this.column = column;
  }

  LongSupplier readOf(Expr.StateRef state) {
    return state instanceof Expr.StateRef.Previous ? () -> before : () -> now;
  }

  @Override
  public void compile(DerivedVariable variable, ValueCompiler compiler, Slot event) {
    initial = compiler.compile(variable.initial(), event).getAsLong();
    step = compiler.compile(variable.step().orElseThrow(), event);
  }

  @Override
  public void start(int process) {
    before = initial;
    column.assign(process, 0, initial);
  }

  @Override
  public void step(int process, int state) {
    now = step.getAsLong();
    if (now != before) {
      meter.charge(STEPS_PER_CHANGE);
      column.assign(process, state, now);
    }
  }

  @Override
  public void settle() {
    before = now;
  }
}
