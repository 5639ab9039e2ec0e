package io.cutcheck.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Timestamps get the same ranks whether they lie close together, far apart, or have fractions. */
class TimestampRanksTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "000000", "00000000000000000", "000000000000000000", ".5"})
  void equalTimesShareARank(String scale) throws Exception {
    String one = "{\"ts\":-2#}\n{\"label\":\"untimed\"}\n{\"ts\":9#}\n".replace("#", scale);
    String other = "{\"ts\":3#}\n{\"ts\":-2#}\n{\"ts\":3#}\n".replace("#", scale);

    TimestampRanks ranks =
        Traces.read(RunSource.ofLogs("run", Map.of("a.jsonl", one, "b.jsonl", other)))
            .timestampRanks();

    assertThat(IntStream.range(0, 6).map(ranks::of)).containsExactly(1, 0, 3, 2, 1, 2);
    assertThat(IntStream.rangeClosed(1, ranks.count()).map(ranks::example).map(ranks::of))
        .containsExactly(1, 2, 3);
  }
}
