package io.cutcheck.detect.loops;

import io.cutcheck.query.DerivedVariable;
import io.cutcheck.query.Expr;
import io.cutcheck.trace.AddedColumn;
import java.util.function.LongSupplier;

/** A plain variable while it is derived: its values before and after the present event. */
final class DerivedScalar implements Deriver.Rule {
  private final AddedColumn column;
  private long initial;
  private LongSupplier step;
  private long before;
  private long now;

  DerivedScalar(AddedColumn column) {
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
      column.assign(process, state, now);
    }
  }

  @Override
  public void settle() {
    before = now;
  }
}
