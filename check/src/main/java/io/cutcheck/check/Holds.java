package io.cutcheck.check;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutcheck.detect.graph.Anomaly;
import io.cutcheck.query.Json;
import io.cutcheck.query.JsonForm;
import io.cutcheck.query.Lists;
import io.cutcheck.query.RecordJson;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.TimestampRanks;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.limits.CheckerLimitReached;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The events to delay, so that what a witness says could happen does. The run's own schedule has
 * each event at the greatest {@code ts} in its past, and an event that is held delays all its
 * future. So that schedule passes a cut once the first events outside the cut come after the last
 * one inside.
 */
public record Holds(List<Hold> holds) implements Json {
  private static final int MOST_TRIALS = 48;
  private static final int MOST_IN_WORDS = 4;

  /**
   * One event to delay.
   *
   * @param by in the unit of {@code ts}
   * @param decisive whether it is among those few that alone make the predicate true, though at a
   *     later cut
   * @param message where the first message that it receives was sent
   * @param id that message's
   */
  public record Hold(
      @JsonForm.Inline Reason.Place place,
      BigDecimal by,
      boolean decisive,
      String description,
      Optional<Reason.Place> message,
      Optional<String> id) {
    private Hold named(Trace trace, MessageIds ids) {
      int process = trace.processNames().indexOf(place.process());
      Optional<String> found = message.flatMap(_ -> ids.firstReceivedBy(process, place.event()));
      return new Hold(place, by, decisive, description, message, found);
    }

    private String inWords() {
      String what = id.map(it -> Json.quote(it) + ", ").orElse("") + description;
      return "%s (%s)%s for %s"
          .formatted(what, place.inWords(), id.isPresent() ? "," : "", by.toPlainString());
    }
  }

  /** Whether the run has timestamps by which to tell. */
  public static boolean suit(Trace trace) {
    return trace.timestamps().any() && trace.timestamps().firstIncomparable() < 0;
  }

  /**
   * @param isTrue tells whether the predicate is true at a cut. If it runs out of steps, more holds
   *     are called decisive
   */
  public static Holds of(Trace trace, int[] cut, Predicate<int[]> isTrue) {
    Events events = trace.events();
    TimestampRanks ranks = trace.timestampRanks();
    int[] lasts =
        IntStream.range(0, cut.length)
            .filter(it -> cut[it] > 0)
            .map(it -> events.event(it, cut[it]))
            .toArray();
    int time = IntStream.of(lasts).map(ranks::latestInPast).max().orElse(0);
    int[] latest = IntStream.of(lasts).filter(it -> ranks.latestInPast(it) == time).toArray();
    List<Integer> early =
        IntStream.range(0, cut.length)
            .filter(it -> time > 0 && cut[it] < events.countOf(it))
            .map(it -> events.event(it, cut[it] + 1))
            .filter(it -> ranks.latestInPast(it) <= time && isEnabled(trace, it, cut))
            .filter(it -> IntStream.of(latest).anyMatch(last -> !follows(trace, it, last)))
            .boxed()
            .toList();
    int[] pending =
        early.isEmpty()
            ? new int[0]
            : IntStream.of(trace.order())
                .filter(it -> ranks.latestInPast(it) <= time && !events.isIn(it, cut))
                .toArray();
    List<Integer> decisive =
        fewest(early, held -> isTrue.test(reached(trace, cut, pending, Set.copyOf(held))));
    return new Holds(
        early.stream()
            .sorted(Comparator.comparing(it -> !decisive.contains(it)))
            .map(it -> until(trace, it, timeOf(trace, latest[0]), decisive.contains(it)))
            .toList());
  }

  /**
   * For operations in pairs, of which the first must be answered before the second is called.
   * Earlier pairs are put in order first.
   */
  static Holds of(Trace trace, List<Anomaly.Access> pairs) {
    List<Hold> holds = new ArrayList<>();
    BigDecimal earlier = BigDecimal.ZERO;
    for (int at = 0; at + 1 < pairs.size(); at += 2) {
      int answer = pairs.get(at).answer();
      int call = pairs.get(at + 1).call();
      if (answer >= 0
          && call >= 0
          && trace.events().processOf(answer) != trace.events().processOf(call)) {
        BigDecimal time = timeOf(trace, answer).add(earlier);
        if (timeOf(trace, call).compareTo(time) <= 0) {
          holds.add(until(trace, call, time, true));
          earlier = earlier.add(holds.getLast().by);
        }
      }
    }
    return new Holds(List.copyOf(holds));
  }

  private static boolean isEnabled(Trace trace, int event, int[] cut) {
    return trace
        .messages()
        .receivedBy(event)
        .allMatch(message -> trace.events().isIn(trace.messages().sendEvent(message), cut));
  }

  private static boolean follows(Trace trace, int event, int other) {
    return trace.events().processOf(event) == trace.events().processOf(other)
        || trace
            .messages()
            .receivedBy(event)
            .anyMatch(message -> trace.messages().sendEvent(message) == other);
  }

  /** The cut that the run's own schedule comes to while these events are held. */
  private static int[] reached(Trace trace, int[] from, int[] pending, Set<Integer> held) {
    int[] cut = from.clone();
    var isStopped = new BitSet();
    held.forEach(event -> isStopped.set(trace.events().processOf(event)));
    for (int event : pending) {
      int process = trace.events().processOf(event);
      if (!isStopped.get(process) && isEnabled(trace, event, cut)) {
        cut[process]++;
      } else {
        isStopped.set(process);
      }
    }
    return cut;
  }

  /** Leaves out ever smaller parts, while the rest is enough (Zeller and Hildebrandt 2002). */
  private static List<Integer> fewest(List<Integer> all, Predicate<List<Integer>> isEnough) {
    List<Integer> kept = all;
    int trials = 0;
    try {
      for (int size = all.size(); size > 0; size = size == 1 ? 0 : (size + 1) / 2) {
        for (int from = 0; from < kept.size() && trials++ < MOST_TRIALS; ) {
          List<Integer> fewer =
              Lists.concat(
                  kept.subList(0, from),
                  kept.subList(Math.min(kept.size(), from + size), kept.size()));
          if (isEnough.test(fewer)) {
            kept = fewer;
          } else {
            from += size;
          }
        }
      }
      return kept;
    } catch (OutOfSteps | CheckerLimitReached | ArithmeticException _) {
      return kept;
    }
  }

  private static BigDecimal timeOf(Trace trace, int event) {
    TimestampRanks ranks = trace.timestampRanks();
    return trace.timestamps().exact(ranks.example(Math.max(1, ranks.latestInPast(event))));
  }

  /** Until one unit of the last decimal place after this time. */
  private static Hold until(Trace trace, int event, BigDecimal time, boolean decisive) {
    BigDecimal own =
        trace.timestamps().has(event) ? trace.timestamps().exact(event) : timeOf(trace, event);
    int places =
        Math.max(0, Math.max(own.stripTrailingZeros().scale(), time.stripTrailingZeros().scale()));
    BigDecimal by =
        time.subtract(own).add(BigDecimal.ONE.movePointLeft(places)).stripTrailingZeros();
    var descriptions = new EventDescriptions(trace);
    Optional<Integer> message = trace.messages().receivedBy(event).boxed().findFirst();
    String description =
        message
            .map(descriptions::ofMessage)
            .orElseGet(
                () ->
                    descriptions.ofEvent(event)
                        + " on "
                        + trace.processNames().get(trace.events().processOf(event)));
    return new Hold(
        Reason.Place.of(trace, event),
        by,
        decisive,
        description,
        message.map(it -> Reason.Place.of(trace, trace.messages().sendEvent(it))),
        Optional.empty());
  }

  Holds withIds(Trace trace, MessageIds ids) {
    return new Holds(Lists.map(holds, it -> it.named(trace, ids)));
  }

  /** Nothing, if no delay is decisive. */
  Optional<String> inWords(Trace trace, MessageIds ids) {
    List<Hold> decisive = Lists.filter(holds, Hold::decisive);
    List<String> shown =
        decisive.stream().limit(MOST_IN_WORDS).map(it -> it.named(trace, ids).inWords()).toList();
    return Optional.of(shown)
        .filter(it -> !it.isEmpty())
        .map(
            it ->
                "To make it happen, hold "
                    + AggregateSummary.inWords(it, decisive.size())
                    + ", in the unit of ts.");
  }

  @Override
  public void write(JsonGenerator json) throws IOException {
    json.writeStartArray();
    for (Hold hold : holds) {
      RecordJson.write(hold, json);
    }
    json.writeEndArray();
  }
}
