package io.cutcheck.verify.interval;

import io.cutcheck.query.Expr.MessageStage;
import io.cutcheck.verify.clock.ChainLabels;
import io.cutcheck.verify.clock.OrderedBox;
import io.cutcheck.verify.run.Run;
import java.util.ArrayList;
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

  /** For each chain: the past and future labels of the entering event, then of the leaving one. */
  private final List<IntervalNode> labels = new ArrayList<>();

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

  private int leaving() {
    if (name.kind == QuantifiedName.Kind.CURRENT_STATE) {
      return name.to == run.length(name.member) ? NO_EVENT : context.first[name.member] + name.to;
    }
    return name.stage == MessageStage.IN_FLIGHT ? run.receive(name.member) : NO_EVENT;
  }

  @Override
  protected void compute() {
    if (name.slice != null) {
      compareLabels();
    } else if (name.kind == QuantifiedName.Kind.FIXED_STATE) {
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
    if (name.kind == QuantifiedName.Kind.CURRENT_STATE) {
      box.pin(name.member, name.from, name.to);
    } else if (name.kind == QuantifiedName.Kind.FIXED_STATE) {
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

  private void compareLabels() {
    OrderedBox box = context.box;
    set(0, 1, SplitHint.NONE);
    if (box.pinnedCount() == 0) {
      return;
    }
    ChainLabels[] chains = box.updateWindows();
    for (int chain = 0; chain < box.lastingChains() && min != max; chain++) {
      if (labels.size() == 4 * chain) {
        for (boolean enters : new boolean[] {true, false}) {
          labels.add(label(chains[chain].past(), enters));
          labels.add(label(chains[chain].future(), enters));
        }
      }
      int floor = box.floor(chain);
      int ceiling = box.ceiling(chain);
      boolean open = ceiling == ChainLabels.NEVER;
      if (!open && labelled(4 * chain).min >= ceiling || labelled(4 * chain + 3).max <= floor) {
        setExactly(0);
      } else if (labelled(4 * chain + 1).max <= floor && labelled(4 * chain + 2).min >= ceiling) {
        setExactly(1);
      }
    }
  }

  private IntervalNode labelled(int index) {
    IntervalNode node = labels.get(index);
    node.evaluate();
    return node;
  }

  private IntervalNode label(int[] labels, boolean enters) {
    boolean fixed = name.kind == QuantifiedName.Kind.FIXED_STATE;
    long none = enters ? 0 : ChainLabels.NEVER;
    return new IntervalNode(List.of(), Set.of(name), false) {
      @Override
      protected void compute() {
        int event = enters ? entering(name.from) : leaving();
        int last = enters && fixed ? entering(name.to) : event;
        set(event < 0 ? none : labels[event], last < 0 ? none : labels[last], SplitHint.NONE);
      }
    };
  }
}
