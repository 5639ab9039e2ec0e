package io.cutcheck.verify.interval;

import io.cutcheck.query.Expr.MessageStage;
import io.cutcheck.verify.clock.OrderedBox;
import io.cutcheck.verify.run.Run;
import java.util.List;
import java.util.Set;

/**
 * Whether the cut has what a name is bound to: a message at its stage, an event, or a process in a
 * range of states. Each enters the cut with one event, and some leave it with another.
 */
public final class InCutNode extends IntervalNode {
  private static final int NO_EVENT = -1;

  private final CaseContext context;
  private final Run run;
  private final QuantifiedName name;

  private SliceDating dating;

  public InCutNode(CaseContext context, QuantifiedName name) {
    super(List.of(), Set.of(name), true);
    this.context = context;
    this.run = context.run;
    this.name = name;
  }

  /** The event with which the bound row enters the cut, or a negative number if it starts there. */
  public int entering(int state) {
    if (name.isState()) {
      return state == 0 ? NO_EVENT : context.first[name.member] + state - 1;
    }
    return name.stage == MessageStage.RECEIVED ? run.receive(name.member) : run.send(name.member);
  }

  /** The event with which it leaves, or a negative number if it never does. */
  int leaving() {
    if (name.kind == QuantifiedName.NameKind.CURRENT_STATE) {
      return name.to == run.length(name.member) ? NO_EVENT : context.first[name.member] + name.to;
    }
    return name.stage == MessageStage.IN_FLIGHT ? run.receive(name.member) : NO_EVENT;
  }

  @Override
  protected void compute() {
    if (name.slice != null) {
      dating = dating == null ? new SliceDating(context, name, this) : dating;
      dating.date(this);
    } else if (name.kind == QuantifiedName.NameKind.FIXED_STATE) {
      compareRange();
    } else {
      int entering = entering(name.from);
      setExactly(entering == NO_EVENT && !name.isState() ? 0 : 1);
      require(entering, true);
      require(max == 0 ? NO_EVENT : leaving(), false);
    }
  }

  private void require(int event, boolean inside) {
    if (event != NO_EVENT) {
      OrderedBox box = context.box;
      int process = run.processOf(event);
      int state = event - context.first[process] + 1;
      box.tighten(process);
      if (state > box.lower(process) && state <= box.upper(process)) {
        set(0, 1, Math.max(hint, splitOfProcess(process, state)));
      } else if (state <= box.lower(process) != inside) {
        setExactly(0);
      }
    }
  }

  private long splitOfProcess(int process, int state) {
    OrderedBox box = context.box;
    float weight = SplitHint.lastResort(box.lower(process), state, box.upper(process));
    return SplitHint.of(process, state, weight, box.isPinned(process));
  }

  private void compareRange() {
    context.box.tighten(name.member);
    int lower = context.box.lower(name.member);
    int upper = context.box.upper(name.member);
    int edge = name.from <= lower ? lower : upper;
    setTruth(
        name.to <= lower,
        name.from <= upper,
        name.to > edge
            ? SplitHint.of(name.dimension, edge + 1, Float.MAX_VALUE, true)
            : splitOfProcess(name.member, (name.from + name.to) >>> 1));
  }

  @Override
  public void assume() {
    OrderedBox box = context.box;
    setExactly(1);
    if (name.kind == QuantifiedName.NameKind.CURRENT_STATE) {
      box.pin(name.member, name.from, name.to);
    } else if (name.kind == QuantifiedName.NameKind.FIXED_STATE) {
      box.pin(name.member, name.from, Integer.MAX_VALUE);
      context.narrow(name.dimension, 0, box.upper(name.member));
      int lower = box.lower(name.member);
      setTruth(
          name.to <= lower, true, SplitHint.of(name.dimension, lower + 1, Float.MIN_NORMAL, false));
    } else {
      int entering = entering(0);
      int process = run.processOf(entering);
      box.pin(process, entering - context.first[process] + 1, Integer.MAX_VALUE);
      int leaving = leaving();
      if (leaving != NO_EVENT) {
        int receiver = run.destination(name.member);
        box.pin(receiver, 0, leaving - context.first[receiver]);
      }
    }
  }

  @Override
  public boolean narrows() {
    return true;
  }
}
