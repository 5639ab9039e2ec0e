package io.cutcheck.verify.sums;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.TermBuilder;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/** Adds up by how much each event changes a sum. */
public final class EventWeightsBuilder {
  /** With amounts out of order for one event in so many, an array is quicker than sorting. */
  private static final int DENSE = 32;

  private final Run run;
  private final Meter meter;

  /** By event, its amount. Until that is needed, the amounts are in two lists. */
  private long[] dense;

  private int[] events = new int[8];
  private long[] amounts = new long[8];
  private int size;
  private boolean isAscending = true;
  private long constant;

  public EventWeightsBuilder(Run run, Meter meter) {
    this.run = run;
    this.meter = meter;
  }

  /** Starts with the term's constant, locals and messages, and leaves its other parts out. */
  public static EventWeightsBuilder ofLinearParts(GroundTerm term, Run run, Meter meter) {
    var table = new EventWeightsBuilder(run, meter);
    table.addConstant(Inequality.constantOf(term));
    List<Part> parts = Inequality.partsOf(term);
    long messages =
        parts.stream()
            .mapToLong(it -> it.term() instanceof Traffic all ? all.messages().length : 0)
            .sum();
    if (messages > run.events() / DENSE) {
      table.moveToArray();
    } else {
      table.expect(
          parts.stream()
              .mapToInt(it -> it.term() instanceof Local local ? local.pieces() - 1 : 0)
              .sum());
    }

    parts.forEach(table::addIfLinear);
    return table;
  }

  public void addConstant(long amount) {
    constant = Math.addExact(constant, amount);
  }

  public void add(int event, long amount) {
    if (dense != null) {
      dense[event] = Math.addExact(dense[event], amount);
    } else if (size > 0 && events[size - 1] == event) {
      amounts[size - 1] = Math.addExact(amounts[size - 1], amount);
    } else if (amount != 0) {
      append(event, amount);
    }
  }

  private void append(int event, long amount) {
    isAscending &= size == 0 || events[size - 1] < event;
    if (size == events.length) {
      expect(2 * size);
    }
    events[size] = event;
    amounts[size++] = amount;
    if (!isAscending && size > run.events() / DENSE) {
      moveToArray();
    }
  }

  private void expect(int count) {
    events = IntArrays.ensureCapacity(events, count);
    amounts = LongArrays.ensureCapacity(amounts, count);
  }

  private void moveToArray() {
    dense = new long[run.events()];
    for (int i = 0; i < size; i++) {
      add(events[i], amounts[i]);
    }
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
      expect(messages.length);
      for (int i = 0; i < messages.length; i++) {
        long amount = Math.multiplyExact(factor, weights[i]);
        add(run.send(messages[i]), amount);
        if (run.receive(messages[i]) != Run.LOST) {
          add(run.receive(messages[i]), Math.negateExact(amount));
        }
      }
    }
  }

  /** The form of this sum plus something that lies between the two values. It ends the building. */
  public LinearForm toForm(long low, long high) {
    if (dense != null) {
      listArray();
    } else {
      sortLists();
    }
    long[] weights = amounts;

    long unit = 0;
    for (int i = 0; i < events.length && unit != 1; i++) {
      unit = gcd(weights[i], unit);
    }
    unit = events.length == 0 ? 1 : Long.signum(weights[0]) * unit;
    for (int i = 0; unit != 1 && i < events.length; i++) {
      weights[i] = unit == -1 ? Math.negateExact(weights[i]) : weights[i] / unit;
    }
    meter.charge(events.length);
    return new LinearForm(
        EventWeights.of(events, weights, run),
        unit,
        Math.addExact(constant, low),
        Math.addExact(constant, high));
  }

  private void listArray() {
    meter.charge(dense.length);
    int count = 0;
    for (long weight : dense) {
      count += (int) ((weight | -weight) >>> 63);
    }
    events = new int[count];
    amounts = new long[count];
    for (int event = 0, at = 0; at < count; event++) {
      long weight = dense[event];
      events[at] = event;
      amounts[at] = weight;
      at += (int) ((weight | -weight) >>> 63);
    }
  }

  /** Leaves each event once, and only if its amounts do not cancel. */
  private void sortLists() {
    meter.charge(isAscending ? size : 10L * size);
    if (!isAscending) {
      long[] order = new long[size];
      Arrays.setAll(order, i -> (long) events[i] << 32 | i);
      LongArrays.radixSort(order);
      long[] given = Arrays.copyOf(amounts, size);
      size = 0;
      isAscending = true;
      for (long entry : order) {
        add((int) (entry >> 32), given[(int) entry]);
      }
    }
    int count = 0;
    for (int i = 0; i < size; i++) {
      events[count] = events[i];
      amounts[count] = amounts[i];
      count += amounts[i] == 0 ? 0 : 1;
    }
    events = IntArrays.trim(events, count);
    amounts = LongArrays.trim(amounts, count);
  }

  static long gcd(long a, long b) {
    return b == 0 ? Math.absExact(a) : gcd(b, a % b);
  }
}
