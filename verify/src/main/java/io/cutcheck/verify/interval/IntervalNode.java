package io.cutcheck.verify.interval;

import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * One operator of a compiled expression. Evaluating it leaves, in its fields, an interval that has
 * the expression's value at every consistent cut of the case and for all that its names stand for.
 * False is 0 and true is 1, so a condition is surely false, surely true, or 0 to 1.
 */
public abstract class IntervalNode {
  public long min;
  public long max;

  /** A {@link SplitHint}, which is none if the interval is one value. */
  public long hint;

  private final List<IntervalNode> operands;
  private final Set<QuantifiedName> names;
  private final Set<QuantifiedName> readDirectly;
  private final boolean readsCut;
  private final QuantifiedName owner;
  private final int cost;

  /**
   * @param read the names that this operator itself reads
   * @param readsCut whether it reads the cut in another way than through those names
   */
  protected IntervalNode(List<IntervalNode> operands, Set<QuantifiedName> read, boolean readsCut) {
    Set<QuantifiedName> all = new LinkedHashSet<>(read);
    boolean anyReadsCut = readsCut;
    int total = 1 + 2 * read.size();
    for (IntervalNode operand : operands) {
      all.addAll(operand.names);
      anyReadsCut |= operand.readsCut;
      total += operand.cost;
    }
    this.operands = operands;
    this.readDirectly = read;
    this.names = Collections.unmodifiableSet(all);
    this.readsCut = anyReadsCut;
    this.owner = all.size() == 1 && !anyReadsCut ? all.iterator().next() : null;
    this.cost = total;
  }

  protected IntervalNode(IntervalNode... operands) {
    this(List.of(operands), Set.of(), false);
  }

  public final void evaluate() {
    if (owner != null && owner.slice != null) {
      owner.slice.bound(this);
      hint = SplitHint.NONE;
    } else {
      compute();
    }
  }

  protected abstract void compute();

  /**
   * Evaluates a condition, and may first narrow the case to the part in which it can be true. None
   * of its names may stand for a slice.
   */
  public void assume() {
    compute();
  }

  /** Whether {@link #assume} can narrow the case. */
  public boolean narrows() {
    return false;
  }

  /** Whether it only looks at which processes its names stand for, which costs next to nothing. */
  public boolean readsOnlyProcesses() {
    return !operands.isEmpty()
        && readDirectly.isEmpty()
        && operands.stream().allMatch(IntervalNode::readsOnlyProcesses);
  }

  public final List<IntervalNode> operands() {
    return operands;
  }

  /** The names that it reads and does not bind. */
  public final Set<QuantifiedName> names() {
    return names;
  }

  /** The names that it reads otherwise than through its operands. */
  public final Set<QuantifiedName> namesReadDirectly() {
    return readDirectly;
  }

  /** Whether it has an aggregate, or asks in another way what the cut holds. */
  public final boolean readsCut() {
    return readsCut;
  }

  /** The one name whose meaning fixes the value, if there is such a name; or null. */
  public final QuantifiedName owner() {
    return owner;
  }

  /** The steps of one evaluation, without those of the loops in it. */
  public final int cost() {
    return cost;
  }

  protected final void setExactly(long value) {
    min = value;
    max = value;
    hint = SplitHint.NONE;
  }

  protected final void set(long newMin, long newMax, long newHint) {
    min = newMin;
    max = newMax;
    hint = newMin == newMax ? SplitHint.NONE : newHint;
  }

  /** For a condition: false unless it may be true, and true if it surely is. */
  protected final void setTruth(boolean surely, boolean possibly, long newHint) {
    set(surely ? 1 : 0, possibly ? 1 : 0, newHint);
  }
}
