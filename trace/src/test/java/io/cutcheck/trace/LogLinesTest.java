package io.cutcheck.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogLinesTest {
  @Test
  void aWindowShowsWhatTheTraceLeavesOut() throws Exception {
    String event =
        "{'label':'h\\u00e9','ts':"
            + " 1.50,'recv':['m'],'send':[{'data':{'id':'no'},'to':'a','id':'n'}]}";
    RunSource run =
        TestRuns.of(
            "a.jsonl",
            "{'init':{}}\n{'send':[{'id':'m','to':'a'}]}\n\n"
                + event
                + "\r\n{'recv_again':['m']}\n{'end':3}");
    assertThat(LogLines.read(run, Limits.DEFAULT, 0, 2, 2))
        .containsExactly(new LogLine(2, 4, event.replace('\'', '"')));
    assertThat(LogLines.read(run, Limits.DEFAULT, 0, 0, 99))
        .extracting(LogLine::number)
        .containsExactly(0, 1, 2, 3);
    assertThat(LogLines.read(run, Limits.DEFAULT, 0, 4, 99)).isEmpty();
  }

  @Test
  void longTextIsCutBetweenCharacters() throws Exception {
    RunSource run = TestRuns.of("a.jsonl", "{'label':'x" + "€".repeat(9999) + "'}");
    assertThat(LogLines.read(run, Limits.DEFAULT, 0, 1, 1).getFirst().text())
        .isEqualTo("{\"label\":\"x" + "€".repeat(1361) + "...");
  }

  @Test
  void windowsAgreeWithTheTrace() {
    FreshSeeds.times(
        100,
        random -> {
          var files = new HashMap<String, byte[]>();
          RandomLogs.of(random, 100).forEach((process, log) -> files.put(process + ".jsonl", log));
          RunSource run = RunSource.ofFiles("run", files);
          Trace trace = Traces.read(run);
          int process = random.nextInt(trace.events().processCount());
          int first = 1 + random.nextInt(30);
          List<LogLine> window = LogLines.read(run, Limits.DEFAULT, process, first, first + 9);
          assertThat(window)
              .hasSize(Math.clamp(trace.events().countOf(process) - first + 1, 0, 10));
          for (LogLine line : window) {
            int event = trace.events().event(process, line.number());
            assertThat(line.line()).isEqualTo(trace.lineOf(event));
          }
        });
  }
}
