package io.cutcheck.verify.interval;

import io.cutcheck.verify.clock.OrderedBox;

/** A state expression, such as {@code prev(p)} or {@code sender(m)}, as a range of states. */
public final class StateLocator {
  public enum StateSource {
    NAME,
    SENDER,
    RECEIVER
  }

  public final QuantifiedName name;

  /** The results of {@link #locate}. Both ends of the range are included. */
  public int process;

  public int from;
  public int to;

  final CaseContext context;
  private final StateSource origin;

  /** How many times {@code prev} is applied. */
  private final int back;

  public StateLocator(CaseContext context, QuantifiedName name, StateSource origin, int back) {
    this.context = context;
    this.name = name;
    this.origin = origin;
    this.back = back;
  }

  public static StateLocator of(CaseContext context, QuantifiedName name) {
    return new StateLocator(context, name, StateSource.NAME, 0);
  }

  public StateLocator previous() {
    return new StateLocator(context, name, origin, back + 1);
  }

  /** Whether it is the state that its name stands for. */
  public boolean isBare() {
    return origin == StateSource.NAME && back == 0;
  }

  /** The name may not stand for a slice. */
  public void locate() {
    if (origin != StateSource.NAME) {
      int event =
          origin == StateSource.SENDER
              ? context.run.send(name.member)
              : context.run.receive(name.member);
      process = context.run.processOf(event);
      from = event - context.first[process] + 1;
      to = from;
    } else if (name.detached) {
      process = name.member;
      from = name.from;
      to = name.to;
    } else {
      OrderedBox box = context.box;
      process = name.member;
      box.tighten(process);
      from = box.lower(process);
      to = box.upper(process);
    }
    if (back > 0) {
      from = Math.max(0, from - back);
      to = Math.max(0, to - back);
    }
  }

  int processOnly() {
    if (origin == StateSource.NAME) {
      return name.member;
    }
    locate();
    return process;
  }

  /** A hint to split the located range just before this state. */
  long hint(int state, float weight) {
    return SplitHint.of(
        dimension(), state + back, weight, name.detached || context.box.isPinned(process));
  }

  long hintInMiddle() {
    return from == to ? SplitHint.NONE : hint((from + to + 1) >>> 1, to - from);
  }

  /** A hint that any other one wins over. */
  long lastResort(int state) {
    return SplitHint.of(dimension(), state + back, SplitHint.lastResort(from, state, to), false);
  }

  /** Narrows the located range, and the case with it, to a part that is not empty. */
  void narrow(int newFrom, int newTo) {
    if (newFrom > from || newTo < to) {
      context.narrow(dimension(), newFrom == 0 ? 0 : newFrom + back, newTo + back);
      from = newFrom;
      to = newTo;
    }
  }

  private int dimension() {
    return name.detached ? name.dimension : process;
  }
}
