package io.cutcheck.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import io.cutcheck.trace.ValueType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShiVizImporterTest {
  private static final int HOSTS = 4;
  private static final String ONE_LINE = "(?<host>\\S+) (?<clock>{.*})";

  @Test
  void theImportedOrderIsExactlyThatOfTheClocks() throws Exception {
    for (long seed = 0; seed < 100; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int[][] latest = new int[HOSTS][HOSTS];
      List<int[]> clocks = new ArrayList<>();
      List<String> lines = new ArrayList<>();
      for (int event = 0; event < 40; event++) {
        int host = event < HOSTS ? event : random.nextInt(HOSTS);
        for (int heard = event == 0 ? 0 : random.nextInt(3); heard > 0; heard--) {
          merge(latest[host], clocks.get(random.nextInt(clocks.size())));
        }
        latest[host][host]++;
        clocks.add(latest[host].clone());
        lines.add(line(host, latest[host]));
      }
      Collections.shuffle(lines, random);
      Trace trace = trace(read(String.join("\n", lines), ONE_LINE));
      assertThat(linesOf(trace)).as("seed %d", seed).containsExactlyInAnyOrderElementsOf(lines);
    }
  }

  @Test
  void groupsBecomeTypedVariablesAndHostsGetLegalNames() throws Exception {
    ImportResult imported =
        read(
            """
            starting up
            [a b] {"[a b]":1} 12 true 007\r
            [a_b] {"[a b]":1, "[a_b]":1} -3 false 8
            """,
            "^(?<host>\\[[^\\]]*]) (?<clock>{.*}) (?<queue_length>\\S+) (?<up>\\w+)"
                + " (?<code>\\d{1,3})$");
    Trace trace = trace(imported);
    assertThat(trace.processNames()).containsExactly("p_a_b_", "p_a_b_-2");
    assertThat(trace.variables().get("queue_length").valueAt(1, 1)).isEqualTo(-3);
    assertThat(trace.variables().get("up").type()).isEqualTo(ValueType.BOOLEAN);
    assertThat(trace.strings().get(trace.variables().get("code").valueAt(0, 1))).isEqualTo("007");
    assertThat(trace.strings().get(trace.variables().get("host").valueAt(0, 0))).isEqualTo("[a b]");
    assertThat(imported.warnings()).anyMatch(text -> text.startsWith("app.log:1: skipped"));
  }

  @Test
  void initialValuesComeFromTheCommandLineOrFromAnEmptyClock() throws Exception {
    String log =
        """
        a {"a":1} FALSE True
        b {"b":1} False maybe
        c {"c":0} false TRUE
        """;
    String pattern = ONE_LINE + " (?<active>\\w+) (?<vote>\\w+)";
    ImportResult imported = read(log, pattern, "b:active=false", "active=TRUE", "a:vote=0");
    assertThat(imported.runs().getFirst().logs().values())
        .satisfiesExactly(
            a -> assertThat(a).contains("\"active\":true,\"vote\":\"0\"}}", "\"vote\":\"True\""),
            b -> assertThat(b.lines().findFirst().orElseThrow()).contains("\"active\":false"),
            c -> assertThat(c).contains("\"vote\":\"TRUE\"", "{\"end\":0}"));
    assertThatThrownBy(() -> read(log, pattern, "active=yes")).hasMessageContaining("a boolean");
    assertThatThrownBy(() -> read(log, pattern, "d:vote=x"))
        .hasMessageContaining("no such process");
    assertThatThrownBy(() -> read(log, pattern, "active")).hasMessageContaining("NAME=VALUE");
  }

  @Test
  void eachExecutionIsARun() throws Exception {
    ImportResult imported =
        read(
            """
            === first try ===
            a {"a":1}
            === ../second ===
            a {"a":1}
            a {"a":2}
            """,
            ONE_LINE);
    assertThat(imported.runs())
        .extracting(ImportResult.ImportedRun::name)
        .containsExactly("first_try", "p.._second");
    assertThat(imported.runs()).extracting(ImportResult.ImportedRun::events).containsExactly(1, 2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          nothing here | app.log: the pattern matches nothing
          a {"a":1};a:{"a":2} | app.log:2: the pattern does not match this text
          a {"a":1};a {"a":1} | app.log:2: the clock of "a" goes backwards
          b {"b":1};a {"a":1,"b":1};a {"a":2} | app.log:3: the clock goes backwards
          a {"a":1};a {"a":3} | its event 2 is missing
          a {"a":1,"b":2};b {"b":1} | app.log:1: the clock counts event 2 of "b"
          a {"a":1,"b":1};b {"a":1,"b":1} | each claim to follow the other
          a {"b":1} | does not count this event
          a {"a":-1} | not an object of counts
          a {a} | is not JSON
          """)
  void saysWhereALogIsWrong(String log, String message) {
    assertThatThrownBy(() -> read(log.replace(';', '\n'), ONE_LINE))
        .isInstanceOf(ImportException.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      textBlock =
          """
          {a{2}} {aa}
          x{,1} x{,1}
          [[&&]+ [&
          a[^]b a-b
          (?<my_$>.)\\k<my_$> zz
          \\e\\/\\Q e/Q
          a(?<!b)(?<=a) a
          """)
  void readsPatternsAsJavaScriptDoes(String pattern, String text) throws Exception {
    assertThat(new JavaScriptPattern(pattern).matcher(text).matches()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{\"node/2\":1, \"node/1\":1}",
        "{\"7@t[main,5,main]\":1, \"8@t[main,5,main]\":1}",
        "{\\\"b\\\":1,\\\"a\\\":1}",
        "{\"zürich\":1, \"köln\":1}"
      })
  void aSkippedClockStopsTheImportWhateverItsHostsAreCalled(String clock) {
    assertThatThrownBy(() -> read("INFO a {\"a\":1}\nWARN b " + clock, "INFO " + ONE_LINE))
        .hasMessageContaining("which has a clock");
  }

  @Test
  void anEventsTextIsNoDelimiter() throws Exception {
    String log = "a {\"a\":1}\n=== enter ===\n=== second ===\na {\"a\":1}\nstart\n";
    ImportResult imported = read(log, ShiVizImporter.GOVECTOR_PATTERN);
    Trace first = trace(imported);
    assertThat(imported.runs()).hasSize(2);
    assertThat(first.strings().get(first.variables().get("event").valueAt(0, 1)))
        .isEqualTo("=== enter ===");
    String severalLines = "(?<host>\\S+) (?<clock>{.*})(?<event>(\\n[^a].*)*)";
    assertThat(read(log.replace("=== enter ===", "enter"), severalLines).runs()).hasSize(2);
  }

  @Test
  void aLoosePatternThatRunsOverADelimiterDoesNotHideIt() throws Exception {
    String execution = "1 read x\na {\"a\":1}\n2 write x\na {\"a\":2}\n";
    String log = "=== one ===\n" + execution + "=== two ===\n" + execution;
    String loose = "(?<timestamp>\\d*) (?<event>.*)\\n(?<host>\\w*) (?<clock>.*)";
    assertThat(read(log, loose).runs()).hasSize(2);
  }

  @Test
  void aLastEntryThatIsTakenForTheTextOfAnotherLeavesTheRunUnsealed() throws Exception {
    String start = "b {\"b\":1}\nidle\na {\"a\":1}\n";
    for (String lost :
        List.of(
            "b {\"b\":2}",
            "c {\"c\":1, \"b\":1}",
            "leaveb {\"b\":2}",
            "[b] {\"b\":2}",
            "leavec {\"c\":1}")) {
      ImportResult imported = read(start + lost + "\nenter\n", ShiVizImporter.GOVECTOR_PATTERN);
      assertAnEntryIsSwallowed(imported);
      assertThat(trace(imported).sealed()).isFalse();
    }
    for (String text :
        List.of(
            "got b {\"b\":1}",
            "put {\"x\":1}",
            "put x {\"x\":5}",
            "sent {\"n\":1}",
            "invalid request {\"id\":1}",
            "new terms {\"term\":1}")) {
      ImportResult imported = read(start + text + "\n", ShiVizImporter.GOVECTOR_PATTERN);
      assertThat(imported.warnings()).isEmpty();
      assertThat(trace(imported).sealed()).isTrue();
    }
  }

  @Test
  void alsoWhereNoGroupCapturesThatText() throws Exception {
    String log = "b {\"b\":1}\nenter\na {\"a\":1}\nb {\"b\":2}\nenter\n";
    ImportResult imported = read(log, "(?<host>\\S*) (?<clock>{.*})\\n((?<state>enter|leave)$|.*)");
    assertAnEntryIsSwallowed(imported);
    assertThat(trace(imported).sealed()).isFalse();
  }

  @Test
  void anInitialStateDoesNotReplaceAnother() {
    String log = "a {\"a\":0}\nenter\na {\"a\":0}\nleave\nb {\"b\":1}\nenter\n";
    assertThatThrownBy(() -> read(log, ShiVizImporter.GOVECTOR_PATTERN))
        .hasMessageContainingAll("app.log:3:", "line 1");
  }

  /** Each event's line, with a vector clock worked out from the trace's messages. */
  private static List<String> linesOf(Trace trace) {
    Events events = trace.events();
    Messages messages = trace.messages();
    int[][] clocks = new int[events.count()][];
    List<String> lines = new ArrayList<>();
    for (int rank = 0; rank < events.count(); rank++) {
      int event = trace.eventAt(rank);
      clocks[event] = events.numberOf(event) == 1 ? new int[HOSTS] : clocks[event - 1].clone();
      clocks[event][events.processOf(event)]++;
      for (int slot = messages.firstReceipt(event);
          slot < messages.firstReceipt(event + 1);
          slot++) {
        merge(clocks[event], clocks[messages.sendEvent(messages.received(slot))]);
      }
      lines.add(line(events.processOf(event), clocks[event]));
    }
    return lines;
  }

  private static void merge(int[] clock, int[] heard) {
    Arrays.setAll(clock, host -> Math.max(clock[host], heard[host]));
  }

  private static String line(int host, int[] clock) {
    return IntStream.range(0, HOSTS)
        .mapToObj(other -> "\"h" + other + "\":" + clock[other])
        .collect(joining(",", "h" + host + " {", "}"));
  }

  private static ImportResult read(String text, String pattern, String... init) throws Exception {
    List<InitialValue> values = new ArrayList<>();
    for (String value : init) {
      values.add(InitialValue.parse(value));
    }
    ShiVizImporter importer = new ShiVizImporter(Optional.of(pattern), Optional.empty());
    importer.add("app.log", text.getBytes(UTF_8));
    return importer.finish(new ImportOptions(values, Set.of()));
  }

  /** On line 3. Its own text, on line 5, is then left over. */
  private static void assertAnEntryIsSwallowed(ImportResult imported) {
    assertThat(imported.warnings())
        .satisfiesExactly(
            text -> assertThat(text).startsWith("app.log:3:").endsWith("(mixed-lines)"),
            text -> assertThat(text).startsWith("app.log:5:").endsWith("(skipped-input)"));
  }

  static Trace trace(ImportResult imported) throws Exception {
    return Traces.read(RunSource.ofLogs("imported", imported.runs().getFirst().logs()));
  }
}
