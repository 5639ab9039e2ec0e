package io.cutcheck.detect.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.trace.Events;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * What sweeps, indexes and leaps give, against a cut that follows every edge. The runs are long
 * enough for several slabs and for leaps, which those of the tests against brute force are not.
 */
class SweepsTest {
  private static final int PROCESSES = 6;
  private static final int EVENTS = 70_000;

  static List<Named<EventOrder>> orders() throws Exception {
    Trace trace = run(new Random(1));
    EventOrder plain = EventOrder.of(trace);
    Trace ticked = trace.withSkew(BigDecimal.TEN);
    return List.of(
        Named.of("plain", plain),
        Named.of("a small skew", EventOrder.of(ticked)),
        Named.of("a large skew", EventOrder.of(trace.withSkew(BigDecimal.valueOf(5000)))),
        Named.of("one schedule", plain.along(LazyScheduler.byTimestamps(plain))),
        Named.of("a box", plain.between(plain.cutAt(1000), plain.cutAt(EVENTS - 1000))),
        Named.of("a slice", withGroups(plain)),
        Named.of("a slice under a skew", withGroups(EventOrder.of(ticked))));
  }

  @ParameterizedTest
  @MethodSource("orders")
  void labelsAndLeapsAreExact(EventOrder order) {
    Timeline timeline = order.timeline();
    for (int rank : new Random(2).ints(60, 0, order.openCount()).toArray()) {
      int event = order.eventAt(rank);
      int[] with = passing(order, true, event);
      int[] without = passing(order, false, event);
      assertThat(timeline.since(event)).isEqualTo(tickOf(order, with));
      assertThat(timeline.until(event)).isEqualTo(tickOf(order, without));
      assertThat(order.leastCutWith(event)).isEqualTo(with);
      int[] upTo = order.greatest();
      upTo[order.events().processOf(event)] = order.events().numberOf(event) - 1;
      assertThat(order.nearestCut(false, upTo)).isEqualTo(without);
    }
  }

  @ParameterizedTest
  @MethodSource("orders")
  void aTickNarrowsEachProcessToItsCuts(EventOrder order) {
    Timeline timeline = order.timeline();
    int[] processes = IntStream.range(0, order.events().processCount()).toArray();
    for (int tick : new Random(3).ints(60, 1, timeline.lastTick()).toArray()) {
      int[] least = passing(order, true, timeline.hubEvent(tick));
      int[] greatest = passing(order, false, timeline.hubEvent(tick + 1));
      Arrays.setAll(greatest, process -> Math.max(least[process], greatest[process]));
      int[] from = order.least();
      int[] to = order.greatest();
      int[] ticks = IntStream.of(processes).map(_ -> tick).toArray();
      timeline.narrow(
          processes, from, to, ticks, ticks, processes.length, new int[2][processes.length]);
      assertThat(from).isEqualTo(least);
      assertThat(to).isEqualTo(greatest);
    }
  }

  /** A question is charged for the way there, whichever questions came before it. */
  @Test
  void aFrontierGetsStuckAlikeWhetherOrNotTheTimelineWasKept() throws Exception {
    Trace trace = run(new Random(7));
    EventOrder used = EventOrder.of(trace);
    assertThat(used.timeline().lastTick()).isPositive();
    for (int state : new int[] {900, 9000}) {
      Implications impossible = new Implications(trace.events());
      impossible.atLeast(0, state);
      impossible.atMost(1, state / 2);
      MovingCut first = EventOrder.of(trace).frontier(true, impossible);
      MovingCut later = used.frontier(true, impossible);
      assertThat(List.of(first.settle(), later.settle())).containsOnly(false);
      assertThat(later.cut()).isEqualTo(first.cut());
    }
  }

  @Test
  void oneSweepGivesTheLazySchedule() throws Exception {
    EventOrder order = EventOrder.of(run(new Random(4)));
    BitSet wanted = new BitSet();
    new Random(5).ints(500, 0, EVENTS).forEach(wanted::set);
    LazyScheduler lazy = new LazyScheduler(order);
    IntStream.of(order.sweep()).filter(wanted::get).forEach(it -> lazy.runThrough(it, _ -> {}));
    assertThat(LazyScheduler.asNeededBy(order, wanted)).isEqualTo(lazy.finish());
  }

  @Test
  void aSearchEndsAlikeFromEveryGuess() {
    int[] values = new Random(6).ints(50, 0, 30).sorted().toArray();
    for (int end = 3; end <= values.length; end++) {
      for (int bound : IntStream.rangeClosed(-1, 30).toArray()) {
        long expected = 3 + Arrays.stream(values, 3, end).filter(it -> it <= bound).count();
        for (int guess = 0; guess <= end; guess++) {
          assertThat(Galloping.firstAbove(values, bound, 3, end, guess)).isEqualTo(expected);
        }
      }
    }
  }

  private static int[] passing(EventOrder order, boolean rising, int event) {
    MovingCut cut = order.frontierAt(rising, rising ? order.least() : order.greatest());
    cut.pass(event);
    assertThat(cut.settle()).isTrue();
    return cut.cut();
  }

  private static long tickOf(EventOrder order, int[] cut) {
    return IntStream.of(order.timeline().chain())
        .filter(it -> order.events().isIn(it, cut))
        .count();
  }

  private static EventOrder withGroups(EventOrder order) {
    Events events = order.events();
    Implications implications = new Implications(events);
    for (int event = 0; event + 8 < events.first(2); event += 97) {
      if (events.processOf(event) == events.processOf(event + 8)) {
        implications.add(event, event + 8);
      }
    }
    return order.slice(implications).orElseThrow();
  }

  /** Some events receive several messages, and some messages are lost. */
  private static Trace run(Random random) throws Exception {
    List<StringBuilder> logs = new ArrayList<>();
    List<List<String>> inboxes = new ArrayList<>();
    for (int process = 0; process < PROCESSES; process++) {
      logs.add(new StringBuilder());
      inboxes.add(new ArrayList<>());
    }
    for (int time = 0; time < EVENTS; time++) {
      int process = random.nextInt(PROCESSES);
      int to = random.nextInt(PROCESSES);
      List<String> inbox = inboxes.get(process);
      List<String> taken = inbox.subList(0, Math.min(inbox.size(), random.nextInt(4)));
      logs.get(process)
          .append("{'recv':" + taken + ",'send':[{'id':'m" + time + "','to':'n" + to + "'}]")
          .append(",'ts':" + time + "}\n");
      taken.clear();
      if (random.nextInt(10) > 0) {
        inboxes.get(to).add("'m" + time + "'");
      }
    }
    Map<String, String> files = new HashMap<>();
    for (int process = 0; process < PROCESSES; process++) {
      files.put("n" + process + ".jsonl", logs.get(process).toString().replace('\'', '"'));
    }
    return Traces.read(RunSource.ofLogs("run", files));
  }
}
