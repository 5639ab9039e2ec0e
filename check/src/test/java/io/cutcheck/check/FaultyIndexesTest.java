package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A slip in one of a trace's indexes may fail a question, and no more. In an index that the checker
 * reads too, it must. One in a lookup that only the engine has must at least spoil that lookup on
 * the values that the questions are about.
 */
class FaultyIndexesTest {
  private static final List<String> TRUTH =
      List.of(
          "held",
          "measured 120",
          "never_held",
          "measured 120",
          "never_held",
          "held",
          "held",
          "held",
          "never_held",
          "held");
  private static final String FAILED = "failed";

  @TempDir Path classes;

  @Test
  void withoutASlipAllIsRight() throws Exception {
    assertThat(new Answers().call().subList(0, TRUTH.size())).isEqualTo(TRUTH);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TimestampRanks | floors[at - 1] != floors[at]                 | floors[at] - times.floorOf(examples.topInt()) > 1000
          MapVariable    | states[change] <= state                      | states[change] < state
          MapVariable    | holders.set(holder);                         | holders.set(holder, holder != 7);
          MapVariable    | counts.set(assignments++, size);             | counts.set(assignments++, size - 1);
          MapVariable    | return index.positionOf(code);               | return index.positionOf(code + 1);
          Variable       | states[middle] <= state                      | states[middle] < state
          Timestamps     | state < firstTimed[process]                  | state <= firstTimed[process]
          primitives/RankedSet | Integer.bitCount(upTo) - 1                   | Integer.bitCount(upTo) / 3
          Strings        | table.find(JsonString.of(value))             | value.length() > 5 ? ABSENT : table.find(JsonString.of(value))
          primitives/LongIndex | slots[(int) offset] - 1 : ABSENT             | slots[(int) offset] - 1 : 0
          TopologicalSort | times[event] = rank;                        | times[event] = event;
          linking/MessageLinker | sendsReceived[slot] = sendEvents[message];   | sendsReceived[slot] = 0;
          Messages       | return 1 + duplicatesBefore(message + 1)     | return duplicatesBefore(message + 1)
          """)
  void aSlipGivesNoFalseVerdict(String name, String line, String slip) throws Exception {
    String source =
        Files.readString(Path.of("../trace/src/main/java/io/cutcheck/trace", name + ".java"));
    assertThat(source).containsOnlyOnce(line);
    List<String> answers =
        answersWith(
            Path.of(name).getFileName().toString(),
            source.replace(line, slip),
            Answers.class,
            classes);
    for (int at = 0; at < TRUTH.size(); at++) {
      assertThat(answers.get(at)).as("question " + at).isIn(TRUTH.get(at), FAILED);
    }
    if (answers.getLast().equals(new Answers().call().getLast())) {
      assertThat(answers).contains(FAILED);
    }
  }

  @SuppressWarnings("unchecked")
  static List<String> answersWith(String name, String source, Class<?> asking, Path classes)
      throws Exception {
    Path file = Files.writeString(classes.resolve(name + ".java"), source);
    String classPath = System.getProperty("java.class.path");
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-proc:none",
                    "-cp",
                    classPath,
                    "-d",
                    "" + classes,
                    "" + file))
        .isZero();
    List<URL> places = new ArrayList<>(List.of(classes.toUri().toURL()));
    for (String place : classPath.split(File.pathSeparator)) {
      places.add(Path.of(place).toUri().toURL());
    }
    try (var copy =
        new URLClassLoader(places.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      Object answers = copy.loadClass(asking.getName()).getConstructor().newInstance();
      return ((Callable<List<String>>) answers).call();
    }
  }

  /**
   * Two leases 5 apart by the clocks, two messages, and 40 keys that are each on three processes.
   * After the answers comes what the engine's lookups give.
   */
  public static final class Answers implements Callable<List<String>> {
    @Override
    public List<String> call() throws IOException, RejectedRun {
      Map<String, String> logs = new HashMap<>();
      logs.put(
          "a.jsonl",
          "{\"ts\":1000,\"set\":{\"lease\":true}}\n{\"ts\":2000,\"set\":{\"lease\":false}}");
      logs.put("b.jsonl", "{\"ts\":2005,\"set\":{\"lease\":true}}");
      logs.put(
          "c.jsonl",
          """
          {"send":[{"id":"m","to":"d","data":{"n":1}},{"id":"n","to":"d","data":{"n":2}}]}
          {"set":{"role":"leader","slot":{"1":true,"2":true}}}
          """);
      logs.put("d.jsonl", "{\"recv\":[\"m\"]}\n{\"recv_again\":[\"m\"]}");
      for (int process = 0; process < 40; process++) {
        String keys =
            IntStream.range(process, process + 3)
                .mapToObj(key -> "\"k" + key % 40 + "\":1")
                .collect(Collectors.joining(","));
        logs.put("s%02d.jsonl".formatted(process), "{\"init\":{\"data\":{" + keys + "}}}\n{}");
      }
      Trace trace = Traces.read(RunSource.ofLogs("run", logs));
      var checker = new Checker(trace);
      String total = "sum(sum(p.data[k] for p in procs) for k in keys(\"data\"))";
      Stream<String> answers =
          Stream.of(
                  Question.adHoc("possibly count(p.lease for p in procs) >= 2")
                      .withSkew(ClockSkew.parse("10")),
                  Question.adHoc("lowest " + total),
                  Question.adHoc("possibly " + total + " < 120"),
                  Question.adHoc("highest sum(len(p.data) for p in procs)"),
                  Question.adHoc("possibly sum(p.data[\"k2\"] for p in procs(\"s0*\")) != 3"),
                  Question.adHoc("possibly ts(proc(\"a\")) == 1000"),
                  Question.adHoc("possibly any(m.n == 2 for m in sent)"),
                  Question.adHoc("possibly any(p.role == \"leader\" for p in procs)"),
                  Question.adHoc("possibly any(p.slot[3] for p in procs)"),
                  Question.adHoc("possibly any(deliveries(m) == 2 for m in sent)"))
              .map(question -> answer(checker, question));
      return Stream.concat(answers, Stream.of(lookups(trace))).toList();
    }

    private static String lookups(Trace trace) {
      MapVariable data = trace.maps().get("data");
      int holder = trace.processNamed("s02");
      BitSet holders = new BitSet();
      IntStream.range(0, data.keyCount()).forEach(key -> data.addHolders(key, holders));
      return List.of(
              holders,
              data.valueAt(holder, 0, data.key(data.first(holder))),
              data.sizes().valueAt(holder, 1),
              data.keyOfCode(data.keyCode(2)),
              trace.maps().get("slot").keyOfInteger(3),
              trace.variables().get("lease").valueAt(0, 1),
              trace.fields().get("n").valueOf(1),
              trace.strings().codeOf("leader") >= 0)
          .toString();
    }

    private static String answer(Checker checker, Question question) {
      try {
        Verdict verdict = checker.check(question, CheckOptions.DEFAULT);
        return verdict.status().word()
            + (verdict.outcome() instanceof Outcome.Measured it ? " " + it.value() : "");
      } catch (RuntimeException _) {
        return FAILED;
      }
    }
  }
}
