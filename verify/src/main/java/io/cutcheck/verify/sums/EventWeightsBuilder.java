package io.cutcheck.verify.sums;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.TermBuilder;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;

/** Adds up by how much each event changes a sum. */
public final class EventWeightsBuilder {
  /** With an amount for more than one event in so many, an array is quicker than sorting. */
  private static final int DENSE = 64;

  private final Run run;
  private final Meter meter;
  private long[] dense;

  /** What has been added, until there is an array. */
  private final Int2LongOpenHashMap sparse = new Int2LongOpenHashMap();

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
    table.expect(
        parts.stream().mapToInt(it -> it.term() instanceof Local local ? local.pieces() : 0).sum());
    parts.forEach(table::addIfLinear);
    return table;
  }

  public void addConstant(long amount) {
    constant = Math.addExact(constant, amount);
  }

  public void add(int event, long amount) {
    if (dense != null) {
      dense[event] = Math.addExact(dense[event], amount);
    } else if (amount != 0) {
      sparse.mergeLong(event, amount, Math::addExact);
      expect(sparse.size());
    }
  }

  /** Moves to the array if so many events are too many for the map. */
  private void expect(int count) {
    if (dense == null && count > run.events() / DENSE) {
      dense = new long[run.events()];
      sparse.int2LongEntrySet().fastForEach(it -> dense[it.getIntKey()] = it.getLongValue());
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

  /** The form of this sum plus something that lies between the two values. */
  public LinearForm toForm(long low, long high) {
    int[] events = dense != null ? changingInArray() : changingInMap();
    long[] weights = new long[events.length];
    for (int i = 0; i < events.length; i++) {
      weights[i] = dense != null ? dense[events[i]] : sparse.get(events[i]);
    }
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

  private int[] changingInArray() {
    meter.charge(dense.length);
    int count = 0;
    for (long weight : dense) {
      count += weight == 0 ? 0 : 1;
    }
    int[] events = new int[count];
    for (int event = 0, at = 0; at < count; event++) {
      events[at] = event;
      at += dense[event] == 0 ? 0 : 1;
    }
    return events;
  }

  private int[] changingInMap() {
    meter.charge(10L * sparse.size());
    return sparse.keySet().intStream().filter(event -> sparse.get(event) != 0).sorted().toArray();
  }

  private static long gcd(long a, long b) {
    return b == 0 ? Math.absExact(a) : gcd(b, a % b);
  }
}
