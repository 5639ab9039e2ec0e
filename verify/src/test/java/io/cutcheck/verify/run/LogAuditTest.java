package io.cutcheck.verify.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogAuditTest {
  private static final String A =
      """
      {"init":{"x":1,"m":{"1":5}}}
      {"label":"go","ts":1.5,"set":{"x":2,"s":"on"},"send":[{"id":"u","to":"b","data":{"f":7}}]}
      {"set":{"m":{"2":6}},"send":[{"id":"v","to":"b"}]}
      {"set":{"m":{"1":null},"up":true},"send":[{"id":"w","to":"b"}]}
      {"set":{"m":null}}
      """;
  private static final String B =
      """
      {"recv":["u"],"ts":4}
      {"recv":["v"],"recv_again":["u"],"set":{"x":3}}
      {"meta":0}
      """;

  @TempDir Path scratch;

  @Test
  void aTraceAgreesWithItsOwnLogs() throws Exception {
    for (int seed = 0; seed < 200; seed++) {
      RandomRun logs = seed % 2 == 0 ? RandomRuns.withHistory(seed) : RandomRuns.small(seed);
      LogAudit.confirm(logs.trace(), logs.writeTo(scratch.resolve("run" + seed)));
    }
  }

  /** Each edit gives a valid run with another meaning. Neither trace may pass for the other. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "x":1                | "x":0
          "x":2,               | ''
          ,"set":{"x":3}       | ''
          "s":"on"             | "s":"off"
          "up":true            | "up":1
          "1":5                | "1":4
          "2":6                | "3":6
          "2":6                | "2":6,"k":0
          {"1":null}           | {}
          "set":{"m":null}     | ''
          "f":7                | "f":8
          "f":7                | "f":7,"g":0
          "label":"go",        | ''
          1.5                  | 1.25
          ,"ts":4              | ''
          "w","to":"b"         | "w","to":"a"
          "recv_again":["u"],  | ''
          "recv":["v"]         | "recv":["w"]
          "meta":0             | "recv":["w"]
          {"meta":0}           | ''
          "meta":0             | "send":[{"id":"z","to":"a"}]
          """)
  void aTraceOfOtherLogsIsRefused(String from, String to) throws Exception {
    assertThat(A + B).contains(from);
    var one = new RandomRun("one", Map.of("a.jsonl", A, "b.jsonl", B));
    var other =
        new RandomRun(
            "other", Map.of("a.jsonl", A.replace(from, to), "b.jsonl", B.replace(from, to)));
    Trace oneTrace = one.trace();
    Trace otherTrace = other.trace();
    Path oneLogs = one.writeTo(scratch.resolve("one"));
    Path otherLogs = other.writeTo(scratch.resolve("other"));
    LogAudit.confirm(oneTrace, oneLogs);
    LogAudit.confirm(otherTrace, otherLogs);
    assertThatThrownBy(() -> LogAudit.confirm(oneTrace, otherLogs)).isInstanceOf(MisreadLogs.class);
    assertThatThrownBy(() -> LogAudit.confirm(otherTrace, oneLogs)).isInstanceOf(MisreadLogs.class);
  }
}
