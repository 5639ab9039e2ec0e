package io.cutcheck.trace;

import static io.cutcheck.trace.TestRuns.rejection;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LimitsTest {
  private static Limits limits(int lineBytes, int processes, int events, long logBytes) {
    return new Limits(lineBytes, processes, events, logBytes, Limits.DEFAULT.memoryBytes());
  }

  @Test
  void theDefaultsAdmitWhatTheContractSays() throws Exception {
    String longest = "{'label':'" + "x".repeat((16 << 20) - 12) + "'}";
    assertThat(Traces.read(TestRuns.of("a.jsonl", "{}\n" + longest + "\r\n{}")).events().count())
        .isEqualTo(3);
    assertThat(rejection(TestRuns.of("a.jsonl", "{}\n" + longest + " \n{}")))
        .containsExactly("too_large a.jsonl:2");

    var logs = new HashMap<String, String>();
    for (int process = 0; process < 4096; process++) {
      logs.put("n" + process + ".jsonl", "{}\n".repeat(1024));
    }
    assertThat(Traces.read(RunSource.ofLogs("run", logs)).events().count()).isEqualTo(4 << 20);
    logs.put("one-more.jsonl", "");
    assertThat(rejection(RunSource.ofLogs("run", logs))).containsExactly("too_large null:0");
  }

  @Test
  void theDefaultsFollowTheHeap() {
    assertThat(Limits.forHeap(1L << 30)).isEqualTo(Limits.DEFAULT);
    Limits large = Limits.forHeap(9L << 30);
    assertThat(large.events()).isGreaterThan(20_000_000);
    assertThat(large.logBytes()).isGreaterThan(6L << 30);
    assertThat(large.memoryBytes()).isGreaterThan(6L << 30);
    assertThat(Limits.forHeap(Long.MAX_VALUE)).isEqualTo(Limits.forHeap(32L << 30));
  }

  @Test
  void aLongRunIsToldWhatItWouldNeed() {
    var logs = new HashMap<String, byte[]>();
    byte[] log = TestRuns.json("{}\n".repeat(100_000));
    IntStream.range(0, 200).forEach(process -> logs.put("n" + process + ".jsonl", log));
    assertThatThrownBy(
            () -> Traces.read(RunSource.ofFiles("run", logs), limits(100, 200, 299_999, 1 << 30)))
        .isInstanceOfSatisfying(
            RejectedRun.class,
            rejected ->
                assertThat(rejected.problems().getFirst().message())
                    .contains("too many events", "need 9 GiB", "a machine of 14 GiB"));
  }

  @Test
  void eachLimitIsExact() throws Exception {
    RunSource run = TestRuns.of("a.jsonl", "{}\n{}\n{'ts':1}\n{}", "b.jsonl", "{}");
    Limits exact = limits(8, 2, 5, 19);
    assertThat(Traces.read(run, exact).events().count()).isEqualTo(5);
    assertThat(rejection(run, limits(7, 2, 5, 19))).containsExactly("too_large a.jsonl:3");
    assertThat(rejection(run, limits(8, 1, 5, 19))).containsExactly("too_large null:0");
    assertThat(rejection(run, limits(8, 2, 4, 19))).containsExactly("too_large b.jsonl:1");
    assertThat(rejection(run, limits(8, 2, 5, 18))).containsExactly("too_large b.jsonl:1");
  }

  @Test
  void threadsShareTheLimits() throws Exception {
    String log = "{'set':{'s':'a string that both logs have'}}\n".repeat(10);
    RunSource run = TestRuns.of("a.jsonl", log, "b.jsonl", log);
    var limits = new ArrayList<Limits>();
    for (int slack = -1; slack <= 0; slack++) {
      limits.add(limits(16 << 20, 2, 20 + slack, 1 << 20));
      limits.add(TestRuns.upToLogBytes(2L * log.length() + slack));
    }
    for (int bytes = 1000; bytes < 3000; bytes += 50) {
      limits.add(Limits.DEFAULT.withMemoryBytes(bytes));
    }
    for (Limits limit : limits) {
      assertThat(TraceFacts.whenReadIn(run, 2, limit))
          .isEqualTo(TraceFacts.whenReadIn(run, 1, limit));
    }
  }

  /** Each would be 64 GiB. */
  @Test
  void bombsEndInTooLarge() {
    for (String unit : new String[] {"\0\0\0\0", "    ", "\n\n\n\n", "   \n", "{ }\n"}) {
      byte[] frame = Zstd.compress(TestRuns.json(unit.repeat(1 << 24)));
      byte[] bomb = TestRuns.join(Collections.nCopies(1024, frame).toArray(byte[][]::new));
      RunSource run = RunSource.ofFiles("run", Map.of("a.jsonl.zst", bomb));
      assertThat(rejection(run, TestRuns.upToLogBytes(1 << 27)))
          .singleElement()
          .asString()
          .startsWith("too_large");
    }
  }

  @Test
  void whateverTakesMemoryIsCounted() throws Exception {
    assertCounted(i -> "{'set':{'v" + i + "':1}}");
    assertCounted(i -> "{'set':{'s':'" + i + "'}}");
    assertCounted(i -> "{'set':{'a':%d,'b':%d,'c':%d}}".formatted(i, i, i));
    assertCounted(i -> "{'set':{'m':{'" + i + "':1}}}");
    assertCounted(i -> "{'set':{'m':{'a':%d,'b':%d,'c':%d}}}".formatted(i, i, i));
    assertCounted(i -> "{'set':{'m" + i + "':{'a':1}}}");
    assertCounted(i -> "{'label':'" + i + "'}");
    assertCounted(i -> "{'ts':" + i + "e-30}");
    assertCounted(i -> "{'send':[{'id':'" + i + "','to':'a'}]}");
  }

  @Test
  void repeatingTheWholeStateCostsNothing() throws Exception {
    String state = "{'set':{'a':0,'b':true,'c':'x','m':{'k':1,'l':2,'gone':null}}}\n";
    long forEvents = 10_000L * MemoryAccount.EVENT;
    Trace trace =
        Traces.read(
            TestRuns.of("a.jsonl", state.repeat(5000), "b.jsonl", state.repeat(5000)),
            Limits.DEFAULT.withMemoryBytes(forEvents + 8000));
    assertThat(trace.variables().get("a").first(2)).isEqualTo(2);
    assertThat(trace.maps().get("m").changeCount()).isEqualTo(4);
  }

  private static void assertCounted(IntFunction<String> line) throws Exception {
    RunSource run =
        TestRuns.of(
            "a.jsonl", IntStream.range(0, 20_000).mapToObj(line).collect(Collectors.joining("\n")));
    long size = Traces.read(run).memoryBytes();
    assertThat(rejection(run, Limits.DEFAULT.withMemoryBytes(size)))
        .singleElement()
        .asString()
        .startsWith("too_large");
  }

  /** "Aa" and "BB" have one {@link String#hashCode}, so all these strings collide under it. */
  @Test
  void collidingStringsAreKeptApart() throws Exception {
    int count = 1 << 16;
    var log = new StringBuilder();
    for (int i = 0; i < count; i++) {
      String text = Integer.toBinaryString(count | i).replace("0", "Aa").replace("1", "BB");
      log.append(
          "{'set':{'s':'%s'},'send':[{'id':'%s','to':'a'}]}\n{'recv':['%s']}\n"
              .formatted(text, text, text));
    }
    Trace trace = Traces.read(TestRuns.of("a.jsonl", log.toString()));
    assertThat(trace.strings().size()).isEqualTo(count + 1);
    assertThat(IntStream.range(0, count))
        .allMatch(m -> trace.messages().receiveEvent(m) == 2 * m + 1);
  }
}
