package io.cutcheck.verify.interval;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.clock.EventPrecedence;
import io.cutcheck.verify.clock.OrderedBox;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The case that nodes are evaluated in, and the account of the work. For one thread. */
public final class CaseContext {
  private static final int STEPS_BETWEEN_CHARGES = 1 << 12;

  public final Run run;
  public final EventPrecedence precedence;
  public final RunColumns columns;

  /** By process, its first event. */
  public final int[] first;

  public OrderedBox box;

  /** How many members of aggregates have been found that are neither surely in nor surely out. */
  public long undecidedMembers;

  private final Meter meter;
  private final List<QuantifiedName> names = new ArrayList<>();

  /** For each change to the range of a fixed state: its dimension, and its former range. */
  private final IntArrayList trail = new IntArrayList();

  private long steps;
  private long charged;

  public CaseContext(Run run, EventPrecedence precedence, OrderedBox box, Meter meter) {
    this.run = run;
    this.precedence = precedence;
    this.box = box;
    this.meter = meter;
    this.first = IntStream.rangeClosed(0, run.processes()).map(run::first).toArray();
    this.columns = new RunColumns(this);
  }

  public int processes() {
    return first.length - 1;
  }

  public QuantifiedName newName(QuantifiedName.NameKind kind) {
    var name = new QuantifiedName(kind, processes() + names.size());
    names.add(name);
    return name;
  }

  /** The name whose range is this dimension, or null if that is a process's range in the box. */
  public QuantifiedName fixedState(int dimension) {
    return dimension < processes() ? null : names.get(dimension - processes());
  }

  /** Narrows a dimension until the next undo. False if nothing is left of it. */
  public boolean narrow(int dimension, int from, int to) {
    QuantifiedName name = fixedState(dimension);
    if (name == null) {
      box.pin(dimension, from, to);
      return !box.isEmpty();
    }
    if (from > name.to || to < name.from || from > to) {
      return false;
    }
    if (from > name.from || to < name.to) {
      trail.add(dimension);
      trail.add(name.from);
      trail.add(name.to);
      name.bind(name.member, Math.max(from, name.from), Math.min(to, name.to));
    }
    return true;
  }

  /** A mark for the ranges of fixed states. The box has its own. */
  public int mark() {
    return trail.size();
  }

  public void undo(int mark) {
    while (trail.size() > mark) {
      int to = trail.popInt();
      int from = trail.popInt();
      QuantifiedName name = fixedState(trail.popInt());
      name.bind(name.member, from, to);
    }
  }

  /** Counts work on the meter, a few thousand steps at a time. */
  public void charge(long more) {
    steps += more;
    if (steps - charged > STEPS_BETWEEN_CHARGES) {
      meter.charge(steps - charged);
      charged = steps;
    }
  }

  public long steps() {
    return steps;
  }
}
