package io.cutcheck.verify.interval;

/** Whether one state of a process comes no later than another, as {@code history} requires. */
public final class InHistoryNode extends IntervalNode {
  private final StateLocator earlier;
  private final StateLocator later;

  public InHistoryNode(StateLocator earlier, StateLocator later) {
    super(LeafNodes.number(earlier), LeafNodes.number(later));
    this.earlier = earlier;
    this.later = later;
  }

  @Override
  protected void compute() {
    IntervalNode early = operands().getFirst();
    IntervalNode late = operands().getLast();
    early.evaluate();
    late.evaluate();
    setTruth(early.max <= late.min, early.min <= late.max, SplitHint.NONE);
    if (min != max && earlier.name.slice == null && later.name.slice == null) {
      // First part the earlier states that are surely in or surely out from those in between.
      int edge = earlier.from <= later.from ? later.from : later.to;
      hint =
          earlier.to > edge
              ? earlier.hint(edge + 1, Float.MAX_VALUE)
              : later.lastResort((earlier.from + earlier.to) >>> 1);
    }
  }

  @Override
  public void assume() {
    earlier.locate();
    later.locate();
    if (earlier.from > later.to) {
      setExactly(0);
      return;
    }
    earlier.narrow(earlier.from, Math.min(earlier.to, later.to));
    later.narrow(Math.max(earlier.from, later.from), later.to);
    setTruth(earlier.to <= later.from, true, earlier.lastResort(later.from + 1));
  }

  @Override
  public boolean narrows() {
    return true;
  }
}
