package io.cutcheck.verify.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Queries;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.JoinPlan;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.verify.run.Run;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy follows a counter so closely that halving would go down to each of its values. */
class ChangeCutterTest {
  private static final int EVENTS = 40_000;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 9_999, 20_000, 30_001, 30_002, 37_777, EVENTS})
  void findsTheOneStateInWhichTheCopyIsAhead(int ahead) {
    var log = new StringBuilder();
    for (int i = 1; i <= EVENTS; i++) {
      log.append(
          "{\"set\":{\"x\":%d,\"copy\":%d}}\n".formatted(2 * i, i == ahead ? 2 * i + 1 : 2 * i));
    }
    var logs = new RandomRun("a copy", Map.of("a.jsonl", log.toString()));
    var checker = new JoinChecker(new Run(logs.trace()));
    Optional<int[]> found =
        checker.trueCut(
            Queries.parse("possibly any(p.copy > p.x for p in procs)").predicate(),
            checker.allCuts(ClockSkew.UNBOUNDED),
            JoinPlan.AS_WRITTEN,
            Meter.unlimited());
    assertThat(found.orElse(null)).isEqualTo(ahead == 0 ? null : new int[] {ahead});
  }
}
