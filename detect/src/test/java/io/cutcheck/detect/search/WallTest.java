package io.cutcheck.detect.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.Decision;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.trace.Trace;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Every schedule crosses the cuts that have half of the events. A query that spares just one of
 * them is avoidable only if the search loses none. The runs have frontiers of many parts, or of
 * several words a cut.
 */
class WallTest {
  private static final String WALL =
      "definitely sum(p.done for p in procs) == %d and sum(p.mark for p in procs) != %d";

  @ParameterizedTest
  @CsvSource({"7, 1, 6", "2, 20, 3", "3, 8, 4"})
  void findsTheOnlyGapInAWall(int chains, int length, int eventsEach) {
    Random random = new Random(chains);
    Trace trace = relays(random, chains, length, eventsEach);
    int half = trace.events().count() / 2;
    BruteForce truth = new BruteForce(trace);
    List<int[]> wall = truth.cuts().stream().filter(c -> IntStream.of(c).sum() == half).toList();
    for (int round = 0; round < 8; round++) {
      int[] gap = wall.get(random.nextInt(wall.size()));
      long mark =
          IntStream.range(0, gap.length)
              .mapToLong(process -> trace.variables().get("mark").valueAt(process, gap[process]))
              .sum();
      BoundQuery question = BoundQuery.of(trace, WALL.formatted(half, mark));
      assertThat(question.search(Long.MAX_VALUE, Workers.threads(3)))
          .as("round %d", round)
          .isInstanceOfSatisfying(
              Decision.Avoidable.class,
              way -> assertThat(truth.avoids(question.query(), way.schedule().get())).isTrue());
    }
    assertThat(
            BoundQuery.of(trace, WALL.formatted(half, 1))
                .search(Long.MAX_VALUE, Workers.threads(3)))
        .isInstanceOf(Decision.Held.class);
  }

  /** Chains of processes, each of which begins when the one before has ended. */
  private static Trace relays(Random random, int chains, int length, int eventsEach) {
    Map<String, String> logs = new HashMap<>();
    for (int process = 0; process < chains * length; process++) {
      StringBuilder log = new StringBuilder();
      for (int done = 1; done <= eventsEach; done++) {
        long mark = random.nextLong(-1L << 50, 1L << 50);
        log.append("{\"set\":{\"done\":%d,\"mark\":%d}".formatted(done, mark));
        if (done == 1 && process % length > 0) {
          log.append(",\"recv\":[\"m%d\"]".formatted(process));
        }
        if (done == eventsEach && (process + 1) % length > 0) {
          log.append(",\"send\":[{\"id\":\"m%1$d\",\"to\":\"n%1$d\"}]".formatted(process + 1));
        }
        log.append("}\n");
      }
      logs.put("n" + process + ".jsonl", log.toString());
    }
    return new RandomRun("relays", logs).trace();
  }
}
