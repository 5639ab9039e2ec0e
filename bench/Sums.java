import io.cutcheck.detect.closure.MaximumClosure;
import io.cutcheck.detect.closure.WeightedSum;
import io.cutcheck.detect.order.Implications;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;

/**
 * Times maximum-weight closure on any runs, under several kinds of weights, whole and sliced. Each
 * figure is milliseconds of CPU for a fresh closure, the median of three.
 *
 * <p>{@code java -cp $JAR bench/Sums.java RUN...}
 */
final class Sums {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final String ROW = "%-14s %20s %7s %7s %7s %7s %7s%n";

  public static void main(String[] runs) throws Exception {
    for (String run : runs) {
      Trace trace = Traces.read(RunSource.of(Path.of(run)));
      EventOrder order = EventOrder.of(trace);
      long shared = millis(() -> EventOrder.of(trace).timeline()) - millis(() -> EventOrder.of(trace));
      System.out.printf("%n%s: the timeline, shared by all sums, takes %d%n", run, shared);
      System.out.printf(ROW, "weights", "maximum", "max/5", "max", "max+1", "+10%", "exact");
      Map<String, long[]> weights = weights(trace);
      weights.forEach((name, weight) -> measure(name, order, weight));
      measure("sliced credits", slice(order), weights.get("credits"));
      measure("cyclic flags", synchronous(order), weights.get("flags"));
    }
  }

  private static void measure(String name, EventOrder order, long[] changes) {
    WeightedSum weights = WeightedSum.ofChanges(changes, order.events());
    long maximum = maximum(order, weights);
    long above = maximum + maximum / 10 + 1;
    System.out.printf(
        ROW,
        name,
        maximum,
        decide(order, weights, maximum / 5, true),
        decide(order, weights, maximum, true),
        decide(order, weights, maximum + 1, false),
        decide(order, weights, above, false),
        millis(() -> maximum(order, weights)));
  }

  private static long maximum(EventOrder order, WeightedSum weights) {
    return new MaximumClosure(order, weights, Meter.unlimited()).maximum().weight();
  }

  private static long decide(EventOrder order, WeightedSum weights, long bound, boolean expected) {
    return millis(
        () -> {
          var result = new MaximumClosure(order, weights, Meter.unlimited()).reach(bound);
          if (result instanceof MaximumClosure.Reached != expected) {
            throw new AssertionError("wrong answer for " + bound);
          }
        });
  }

  private static long millis(Runnable work) {
    long[] nanos = new long[3];
    for (int i = 0; i < nanos.length; i++) {
      long start = THREADS.getCurrentThreadCpuTime();
      work.run();
      nanos[i] = THREADS.getCurrentThreadCpuTime() - start;
    }
    Arrays.sort(nanos);
    return nanos[1] / 1_000_000;
  }

  private static Map<String, long[]> weights(Trace trace) {
    Messages messages = trace.messages();
    Field credits = trace.fields().get("credits");
    SplittableRandom random = new SplittableRandom(1);
    int events = trace.events().count();
    long huge = (1L << 61) / (messages.count() + 1);
    Map<String, long[]> weights = new LinkedHashMap<>();
    weights.put("credits", inFlight(trace, credits == null ? _ -> 1 : credits::valueOf));
    weights.put("messages", inFlight(trace, _ -> 1));
    weights.put("one inbox", inFlight(trace, m -> messages.destination(m) == 1 ? 1 : 0));
    weights.put("huge", inFlight(trace, _ -> random.nextLong(huge)));
    weights.put("flags", flags(trace.events(), random));
    weights.put("noise", random.longs(events, -100, 101).toArray());
    long[] hill = random.longs(events, -100, 101).toArray();
    for (int rank = 0; rank < events; rank++) {
      hill[trace.eventAt(rank)] += rank / (events / 4 + 1) % 2 == 0 ? -1 : 1;
    }
    weights.put("slow waves", hill);
    return weights;
  }

  private static long[] inFlight(Trace trace, IntToLongFunction amountOf) {
    Messages messages = trace.messages();
    long[] weights = new long[trace.events().count()];
    for (int message = 0; message < messages.count(); message++) {
      long amount = amountOf.applyAsLong(message);
      weights[messages.sendEvent(message)] += amount;
      if (messages.receiveEvent(message) != Messages.LOST) {
        weights[messages.receiveEvent(message)] -= amount;
      }
    }
    return weights;
  }

  /** A count of processes whose flag is up, where one event in six sets it anew. */
  private static long[] flags(Events events, SplittableRandom random) {
    long[] weights = new long[events.count()];
    for (int process = 0; process < events.processCount(); process++) {
      int flag = 0;
      for (int event = events.first(process); event < events.first(process + 1); event++) {
        int next = random.nextInt(6) > 0 ? flag : random.nextInt(10) < 3 ? 1 : 0;
        weights[event] = next - flag;
        flag = next;
      }
    }
    return weights;
  }

  /** Allows none of one message in 64 to be in flight, which ties long cycles of events together. */
  private static EventOrder synchronous(EventOrder order) {
    Messages messages = order.trace().messages();
    Implications implications = new Implications(order.events());
    for (int message = 0; message < messages.count(); message += 64) {
      if (messages.receiveEvent(message) != Messages.LOST) {
        implications.add(messages.sendEvent(message), messages.receiveEvent(message));
      }
    }
    return order.slice(implications).orElseThrow();
  }

  /** Rules out one local state in four, at random. */
  private static EventOrder slice(EventOrder order) {
    Events events = order.events();
    Implications implications = new Implications(events);
    SplittableRandom random = new SplittableRandom(2);
    for (int event = 1; event < events.count(); event++) {
      if (events.numberOf(event) > 1 && random.nextInt(4) == 0) {
        implications.add(event - 1, event);
      }
    }
    return order.slice(implications).orElseThrow();
  }
}
