package io.cutcheck.verify.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

/** The edges of the checker's two views of a run, which random runs don't reach. */
class RunViewsTest {
  @TempDir Path scratch;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-9223372036854775808 0 1 2 9223372036854775807",
        "1799020800123456789 1799020800123456790 1799020800123456791.5 1.7990208001234567925e18",
        "0.1 0.30000000000000000000000000001 0.3 0.10 1e30 1000000000000000000000000000001"
      })
  void ticksOrderTimestampsExactly(String written) throws Exception {
    List<BigDecimal> times = Stream.of(written.split(" ")).map(BigDecimal::new).toList();
    String log =
        Stream.of(written.split(" ")).map("{\"ts\":%s}\n"::formatted).collect(Collectors.joining());
    var logs = new RandomRun("timestamps", Map.of("a.jsonl", log));
    for (Run run : List.of(new TraceRun(logs.trace()), LogFiles.read(logs.writeTo(scratch)))) {
      for (String bound : List.of("0", "0.2", "1", "1.5", "18446744073709551614", "1e40")) {
        BigDecimal skew = new BigDecimal(bound);
        Ticks ticks = Ticks.of(run, skew);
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"set\":{\"m\":null}}",
        "{\"set\":{\"m\":{\"k\":{}}}}",
        "{\"set\":{\"m\":{\"k\":1,\"j\":true}}}",
        "{\"set\":{\"m\":{}}}\n{\"set\":{\"m\":1}}",
        "{\"send\":[{\"id\":\"x\",\"to\":\"a\"}]}\n{\"recv\":[\"x\"],\"recv_again\":[\"x\"]}",
        "{\"ts\":\"1\"}"
      })
  void theCheckersOwnReaderRefusesWhatHasNoMeaning(String log) throws Exception {
    Path folder = new RandomRun("broken", Map.of("a.jsonl", log)).writeTo(scratch);
    assertThatThrownBy(() -> LogFiles.read(folder)).isInstanceOf(BadLogs.class);
  }
}
