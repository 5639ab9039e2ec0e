package io.cutcheck.detect.split;

import io.cutcheck.detect.formula.Operation;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.range.Range;
import io.cutcheck.detect.split.Residual.Composite;
import io.cutcheck.detect.split.Residual.OpenMessages;
import io.cutcheck.detect.split.Residual.StepSpan;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;

/** Drops from a {@link Residual} what a smaller box settles. Each shared part is visited once. */
final class ResidualRestrictor {
  private static final int STEPS_PER_PART = 8;
  private static final int STEPS_PER_MESSAGE = 4;

  private final TickBox box;
  private final Events events;
  private final Meter meter;
  private Object pass;
  private long work;

  ResidualRestrictor(TickBox box, Events events, Meter meter) {
    this.box = box;
    this.events = events;
    this.meter = meter;
  }

  Residual restrict(Residual whole) {
    pass = new Object();
    work = 0;
    Residual result = visit(whole);
    meter.charge(work);
    return result;
  }

  private Residual visit(Residual part) {
    work++;
    if (part.range.isSingle()) {
      return part;
    }
    if (part.pass != pass) {
      work += STEPS_PER_PART;
      part.pass = pass;
      if (part instanceof StepSpan steps) {
        part.restricted = ofSteps(steps);
      } else if (part instanceof Composite composite) {
        part.restricted = ofComposite(composite);
      } else {
        part.restricted = ofMessages((OpenMessages) part);
      }
    }
    return part.restricted;
  }

  private Residual ofComposite(Composite whole) {
    Residual[] operands = whole.operands;
    for (int at = 0; at < operands.length; at++) {
      Residual now = visit(operands[at]);
      if (whole.operation == Operation.LEAST && now.range.greatest() <= whole.range.least()
          || whole.operation == Operation.GREATEST && now.range.least() >= whole.range.greatest()) {
        return now;
      }
      if (now != operands[at]) {
        operands = operands == whole.operands ? operands.clone() : operands;
        operands[at] = now;
      }
    }
    return operands == whole.operands ? whole : Residual.of(whole.operation, operands);
  }

  private Residual ofSteps(StepSpan span) {
    StepFunction function = span.function;
    int first = lastStep(function, span.first, span.last, true);
    int last = lastStep(function, first, span.last, false);
    if (first == span.first && last == span.last) {
      return span;
    }
    work += STEPS_PER_PART;
    if (function.neverFalls()) {
      return new StepSpan(
          function, first, last, new Range(function.value(first), function.value(last)));
    }
    work += (last - first) / 4;
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int step = first; step <= last; step++) {
      least = Math.min(least, function.value(step));
      greatest = Math.max(greatest, function.value(step));
    }
    return new StepSpan(function, first, last, new Range(least, greatest));
  }

  /** The last of these steps that all cuts of the box have begun, or that some have. */
  private int lastStep(StepFunction function, int from, int to, boolean all) {
    int process = function.process();
    int beforeFirst = events.first(process) - 1;
    while (from < to) {
      int middle = (from + to + 1) >>> 1;
      int event = beforeFirst + function.start(middle);
      if (all ? box.has(process, event) : !box.lacks(process, event)) {
        from = middle;
      } else {
        to = middle - 1;
      }
    }
    return from;
  }

  private Residual ofMessages(OpenMessages all) {
    work += (long) STEPS_PER_MESSAGE * all.sends.length;
    int[] open = new int[all.sends.length];
    int count = 0;
    long constant = all.constant;
    long down = 0;
    long up = 0;
    for (int at = 0; at < open.length; at++) {
      boolean lost = all.receives[at] == Messages.LOST;
      if (box.lacks(all.sends[at]) || !lost && box.has(all.receives[at])) {
        continue;
      }
      if (box.has(all.sends[at]) && (lost || box.lacks(all.receives[at]))) {
        constant += all.weights[at];
      } else {
        open[count++] = at;
        down += Math.min(0, all.weights[at]);
        up += Math.max(0, all.weights[at]);
      }
    }
    if (count == open.length) {
      return all;
    }
    Range range = new Range(constant + down, constant + up);
    var rest = new OpenMessages(constant, new int[count], new int[count], new long[count], range);
    for (int at = 0; at < count; at++) {
      rest.sends[at] = all.sends[open[at]];
      rest.receives[at] = all.receives[open[at]];
      rest.weights[at] = all.weights[open[at]];
    }
    return rest;
  }
}
