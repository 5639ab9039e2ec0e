package io.cutcheck.verify.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.testkit.RandomRun;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Extreme timestamps, which random runs don't reach. */
class TicksTest {
  @TempDir Path scratch;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-9223372036854775808 0 1 2 9223372036854775807",
        "1799020800123456789 1799020800123456790 1799020800123456791.5 1.7990208001234567925e18",
        "2.25 -0.25 0.75 0.95 0.950000000000000001 -1.5 0.750 1.05",
        "9223372036854775807.75 2.5 1.75 1.5 1.5 0 -9223372036854775807.75",
        "0.1 0.30000000000000000000000000001 0.3 0.10 1e30 1000000000000000000000000000001"
      })
  void ticksOrderTimestampsExactly(String written) throws Exception {
    List<BigDecimal> times = Stream.of(written.split(" ")).map(BigDecimal::new).toList();
    String log =
        Stream.of(written.split(" ")).map("{\"ts\":%s}\n"::formatted).collect(Collectors.joining());
    var logs = new RandomRun("timestamps", Map.of("a.jsonl", log));
    LogAudit.confirm(logs.trace(), logs.writeTo(scratch));
    Run run = new Run(logs.trace());
    for (String bound :
        List.of(
            "0",
            "0.2",
            "1",
            "1.5",
            "1e-30",
            "0.1999999999999999999",
            "18446744073709551614",
            "18446744073709551615.25",
            "1e40")) {
      BigDecimal skew = new BigDecimal(bound);
      Ticks ticks = new Ticks(run, skew);
      for (int e = 0; e < times.size(); e++) {
        for (int f = 0; f < times.size(); f++) {
          assertThat(ticks.firstAfter(e) <= ticks.lastBefore(f))
              .as("events %d and %d with skew %s", e, f, bound)
              .isEqualTo(times.get(e).add(skew).compareTo(times.get(f)) < 0);
        }
      }
    }
  }
}
