package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The checker takes a model's overflow on trust, so here it is held against all orders. */
class ModelOverflowTest {
  private static final int RUNS = Integer.getInteger("runs", 1500);
  private static final long UNIT = 1L << 61;
  private static final List<String> KINDS = List.of("add", "add", "try", "see", "cancels");
  private static final String SUITE =
      """
      [model.tally]
      init = { n = 0 }
      "add(x)" = { set = { n = 'n + x' } }
      "see(x)" = { if = 'n == x' }
      "cancels(x)" = { if = 'n + x == 0' }
      [q]
      query = '''%s not linearizable(
        (tally.add(0, e.x, prev(e), e) for e in events if label(e) == "add"),
        (tally.add(0, e.x, prev(e)) for e in events if label(e) == "try"),
        (tally.see(0, e.x, prev(e), e) for e in events if label(e) == "see"),
        (tally.cancels(0, e.x, prev(e), e) for e in events if label(e) == "cancels"))'''
      """;

  /** The bits of {@code required} are the operations that must take effect before it. */
  private record Operation(String kind, long units, int required) {}

  private record History(List<Operation> operations, Map<String, String> logs) {}

  @Test
  void aQueryIsInvalidExactlyIfSomeOrderThatTheRunAllowsOverflows() {
    Set<Status> seen = ConcurrentHashMap.newKeySet();
    Seeds.inParallel(
        LongStream.range(0, RUNS),
        seed -> {
          History history = history(new Random(seed));
          boolean overflows = overflows(history.operations, 0, 0);
          for (String modality : List.of("definitely", "possibly")) {
            Status status = statusOf(history, modality);
            assertThat(status == Status.INVALID)
                .as("%s is %s on %s", modality, status, history)
                .isEqualTo(overflows);
            seen.add(status);
          }
        });
    assertThat(seen)
        .containsExactlyInAnyOrder(
            Status.INVALID, Status.HELD, Status.NEVER_HELD, Status.AVOIDABLE);
  }

  private static Status statusOf(History history, String modality) {
    try {
      Question question = Suite.parse(SUITE.formatted(modality)).questions().getFirst();
      return new Checker(Traces.read(RunSource.ofLogs("run", history.logs)))
          .check(question, CheckOptions.DEFAULT)
          .status();
    } catch (IOException | RejectedRun | SuiteError e) {
      throw new AssertionError(e);
    }
  }

  /** Each event is an operation, and some tell another process's next event of their past. */
  private static History history(Random random) {
    var operations = new ArrayList<Operation>();
    var logs = new HashMap<String, String>();
    int[] past = new int[3];
    for (int at = 0; at < 7; at++) {
      int process = random.nextInt(past.length);
      String kind = at == 0 ? "add" : KINDS.get(random.nextInt(KINDS.size()));
      long units = random.nextInt(-3, 4);
      operations.add(new Operation(kind, units, past[process]));
      past[process] |= "try".equals(kind) ? 0 : 1 << at;
      append(logs, process, "\"label\":\"%s\",\"set\":{\"x\":%d}".formatted(kind, units * UNIT));
      int other = random.nextInt(past.length);
      if (other != process) {
        append(logs, process, "\"send\":[{\"id\":\"m%d\",\"to\":\"p%d\"}]".formatted(at, other));
        append(logs, other, "\"recv\":[\"m%d\"]".formatted(at));
        past[other] |= past[process];
      }
    }
    return new History(operations, logs);
  }

  private static void append(Map<String, String> logs, int process, String fields) {
    logs.merge("p" + process + ".jsonl", "{" + fields + "}\n", String::concat);
  }

  private static boolean overflows(List<Operation> operations, int taken, long units) {
    for (int at = 0; at < operations.size(); at++) {
      Operation next = operations.get(at);
      if ((taken & 1 << at) != 0 || (next.required & ~taken) != 0) {
        continue;
      }
      long sum = units + next.units;
      boolean leaves = sum > Long.MAX_VALUE / UNIT || sum < Long.MIN_VALUE / UNIT;
      int more = taken | 1 << at;
      boolean found =
          switch (next.kind) {
            case "see" -> units == next.units && overflows(operations, more, units);
            case "cancels" -> leaves || sum == 0 && overflows(operations, more, units);
            default -> leaves || overflows(operations, more, sum);
          };
      if (found) {
        return true;
      }
    }
    return false;
  }
}
