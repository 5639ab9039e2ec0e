package io.cutcheck.verify.sums;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.TermBuilder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/** Adds up by how much each event changes a sum. */
public final class EventWeightsBuilder {
  /** With an amount for more than one event in so many, an array is quicker than sorting. */
  private static final int DENSE = 64;

  private final Run run;
  private final Meter meter;
  private long[] dense;

  /** Without the array: what has been added, which may have an event twice. */
  private IntArrayList events = new IntArrayList();

  private LongArrayList amounts = new LongArrayList();
  private boolean ascending = true;
  private long constant;

  public EventWeightsBuilder(Run run, Meter meter) {
    this.run = run;
    this.meter = meter;
  }

  /** Starts with the term's constant, locals and messages, and leaves its other parts out. */
  public static EventWeightsBuilder ofLinearParts(GroundTerm term, Run run, Meter meter) {
    var table = new EventWeightsBuilder(run, meter);
    table.addConstant(Inequality.constantOf(term));
    Inequality.partsOf(term).forEach(table::addIfLinear);
    return table;
  }

  public void addConstant(long amount) {
    constant = Math.addExact(constant, amount);
  }

  public void add(int event, long amount) {
    if (amount == 0) {
      return;
    }
    if (dense != null) {
      dense[event] = Math.addExact(dense[event], amount);
    } else {
      ascending &= events.isEmpty() || events.topInt() <= event;
      events.add(event);
      amounts.add(amount);
      if (!ascending && events.size() > run.events() / DENSE) {
        spread();
      }
    }
  }

  private void spread() {
    dense = new long[run.events()];
    for (int i = 0; i < events.size(); i++) {
      add(events.getInt(i), amounts.getLong(i));
    }
    events.clear();
    amounts.clear();
  }

  /** The sum, with one local for each process. */
  public GroundTerm toTerm(TermBuilder terms) {
    LinearForm form = toForm(0, 0);
    return terms.sum(form.low(), List.of(new Part(form.unit(), form.weights().total(run, meter))));
  }

  /**
   * A local gives its changes. A message gives its weight to its send, and minus that to its
   * receive.
   */
  public void addIfLinear(Part linear) {
    long factor = linear.factor();
    if (linear.term() instanceof Local local) {
      meter.charge(2L * local.pieces());
      long[] values = local.values();
      int before = run.first(local.process()) - 1;
      addConstant(Math.multiplyExact(factor, values[local.first()]));
      for (int piece = local.first() + 1; piece <= local.last(); piece++) {
        long change = Math.subtractExact(values[piece], values[piece - 1]);
        add(before + local.states()[piece], Math.multiplyExact(factor, change));
      }
    } else if (linear.term() instanceof Traffic(int[] messages, long[] weights, _, _)) {
      meter.charge(6L * messages.length);
      if (dense == null && messages.length > run.events() / DENSE) {
        spread();
      }
      if (dense != null) {
        addDensely(messages, weights, factor);
        return;
      }
      for (int i = 0; i < messages.length; i++) {
        long amount = Math.multiplyExact(factor, weights[i]);
        add(run.send(messages[i]), amount);
        if (run.receive(messages[i]) != Run.LOST) {
          add(run.receive(messages[i]), Math.negateExact(amount));
        }
      }
    }
  }

  /**
   * Receives are scattered all over the array, so the loop is kept short enough for misses to
   * overlap.
   */
  private void addDensely(int[] messages, long[] weights, long factor) {
    for (int i = 0; i < messages.length; i++) {
      long amount = Math.multiplyExact(factor, weights[i]);
      int send = run.send(messages[i]);
      int receive = run.receive(messages[i]);
      dense[send] = Math.addExact(dense[send], amount);
      if (receive != Run.LOST) {
        dense[receive] = Math.subtractExact(dense[receive], amount);
      }
    }
  }

  /** The form of this sum plus something that lies between the two values. */
  public LinearForm toForm(long low, long high) {
    collect();
    int[] events = this.events.toIntArray();
    long[] weights = amounts.toLongArray();
    long unit = 0;
    for (int i = 0; i < events.length && unit != 1; i++) {
      unit = gcd(weights[i], unit);
    }
    unit = events.length == 0 ? 1 : Long.signum(weights[0]) * unit;
    for (int i = 0; unit != 1 && i < events.length; i++) {
      weights[i] = unit == -1 ? Math.negateExact(weights[i]) : weights[i] / unit;
    }
    return new LinearForm(
        new EventWeights(events, weights),
        unit,
        Math.addExact(constant, low),
        Math.addExact(constant, high));
  }

  /** Leaves in the lists each event that changes the sum, once and in order. */
  private void collect() {
    if (dense != null) {
      meter.charge(dense.length);
      int count = 0;
      for (long weight : dense) {
        count += weight == 0 ? 0 : 1;
      }
      int[] changing = new int[count + 1];
      for (int event = 0, at = 0; event < dense.length; event++) {
        changing[at] = event;
        dense[at] = dense[event];
        at += dense[event] == 0 ? 0 : 1;
      }
      events = IntArrayList.wrap(changing, count);
      amounts = LongArrayList.wrap(dense, count);
      return;
    }
    if (!ascending) {
      sort();
    }
    int count = 0;
    for (int next = 0; next < events.size(); ) {
      int event = events.getInt(next);
      long weight = 0;
      for (; next < events.size() && events.getInt(next) == event; next++) {
        weight = Math.addExact(weight, amounts.getLong(next));
      }
      events.set(count, event);
      amounts.set(count, weight);
      count += weight != 0 ? 1 : 0;
    }
    events.size(count);
    amounts.size(count);
  }

  private void sort() {
    meter.charge(10L * events.size());
    long[] keys = events.intStream().asLongStream().toArray();
    LongArrays.radixSort(keys, amounts.elements(), 0, keys.length);
    Arrays.setAll(events.elements(), i -> i < keys.length ? (int) keys[i] : 0);
  }

  private static long gcd(long a, long b) {
    return b == 0 ? Math.absExact(a) : gcd(b, a % b);
  }
}
