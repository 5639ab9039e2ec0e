package io.cutcheck.detect.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.Decision;
import io.cutcheck.detect.bind.Binder;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.Status;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.trace.Trace;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** A question for the search, bound to a run. */
record BoundQuery(Trace trace, Query query, Formula formula) {
  static BoundQuery of(Trace trace, String text) {
    Query query = Queries.parse(text);
    return new BoundQuery(
        trace,
        query,
        new Binder(trace).bind(query.predicate(), new FormulaFactory(Meter.unlimited())));
  }

  /** Processes that never talk, and whose {@code x} is 3 times a random number, plus 0 or 1. */
  static Trace silentRun(long seed, int processes, int eventsEach) {
    Random random = new Random(seed);
    Map<String, String> logs = new HashMap<>();
    for (int process = 0; process < processes; process++) {
      StringBuilder log = new StringBuilder();
      for (int event = 0; event < eventsEach; event++) {
        long x = 3 * random.nextLong(-1L << 40, 1L << 40) + random.nextInt(2);
        log.append("{\"set\":{\"x\":").append(x).append("}}\n");
      }
      logs.put("n" + process + ".jsonl", log.toString());
    }
    return new RandomRun("silent " + seed, logs).trace();
  }

  Decision search(long budget, Workers workers) {
    return query.modality() == Modality.POSSIBLY
        ? Search.possibly(EventOrder.of(trace), formula, Budget.of(trace, budget), workers)
        : Search.definitely(EventOrder.of(trace), formula, Budget.of(trace, budget), workers);
  }

  /** Holds the decision and its evidence against brute force. */
  Status confirm(Decision decision, BruteForce truth, String recipe) {
    Status status =
        switch (decision) {
          case Decision.Held held -> {
            assertThat(truth.isWitness(query, held.witness())).as(recipe).isTrue();
            yield Status.HELD;
          }
          case Decision.Avoidable avoidable -> {
            assertThat(truth.avoids(query, avoidable.schedule().get())).as(recipe).isTrue();
            yield Status.AVOIDABLE;
          }
          case Decision.NeverHeld _ -> Status.NEVER_HELD;
          case Decision.Incomplete _ -> Status.INCOMPLETE;
        };
    assertThat(status).as(recipe).isEqualTo(truth.status(query));
    return status;
  }

  /** All that a decision says, in a form that can be compared. */
  static String told(Decision decision) {
    return switch (decision) {
      case Decision.Held held -> "held at " + Arrays.toString(held.witness());
      case Decision.NeverHeld never -> "never: " + never.coverage();
      case Decision.Incomplete incomplete -> incomplete.toString();
      case Decision.Avoidable avoidable -> {
        var schedule = avoidable.schedule().get();
        yield "avoided by "
            + IntStream.range(0, schedule.turns())
                .mapToObj(turn -> List.of(schedule.process(turn), schedule.length(turn)))
                .toList();
      }
    };
  }
}
