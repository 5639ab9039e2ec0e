package io.cutcheck.check;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A join may read every variable of a run, however often they change. */
@Tag("long")
class WideJoinTest {
  private static final int VARIABLES = 100;

  @Test
  void noTwoStatesAgreeInAllVariables() throws Exception {
    var random = new Random(5);
    Map<String, String> logs = new HashMap<>();
    for (int process = 0; process < 4; process++) {
      var log = new StringBuilder();
      for (int event = 0; event < 13_000; event++) {
        log.append("{\"set\":{" + each(",", v -> "\"v" + v + "\":" + random.nextInt(99)) + "}}\n");
      }
      logs.put("n" + process + ".jsonl", log.toString());
    }
    String agree = each(" and ", v -> "a.v" + v + " == b.v" + v);
    String query = "possibly any(a != b and " + agree + " for a in events for b in events)";

    Status status =
        new Checker(Traces.read(RunSource.ofLogs("run", logs)))
            .check(Question.adHoc(query).withBudget(20_000_000), CheckOptions.DEFAULT)
            .status();

    assertThat(status).isEqualTo(Status.NEVER_HELD);
  }

  private static String each(String separator, IntFunction<String> text) {
    return IntStream.range(0, VARIABLES).mapToObj(text).collect(joining(separator));
  }
}
