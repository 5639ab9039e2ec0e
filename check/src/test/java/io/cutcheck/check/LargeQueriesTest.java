package io.cutcheck.check;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Queries that are large when written out, each in a process of its own with a small heap. */
@Tag("long")
@Execution(ExecutionMode.SAME_THREAD)
class LargeQueriesTest {
  private static final String FIELDS = "abcdefgh";

  @Test
  void aSumThatIsTooLargeToWriteOutDoesNotFillTheHeapFirst() throws Exception {
    assertThat(statusOf("maps", "possibly sum(p.m[k] * p.x for p in procs for k in p.m) == 77"))
        .isEqualTo("INCOMPLETE");
  }

  @Test
  void theGroupsOfManyAggregatesAreNotAllKept() throws Exception {
    String total = overTriples("count(m.%s + m.%s + m.%s < 30000 for m in sent)");
    assertThat(statusOf("messages", "possibly " + total + " > 0")).isEqualTo("HELD");
  }

  /** All of them are needed for each process, and they are more than may be kept. */
  @Test
  void groupsThatWereDroppedAreMadeAgain() throws Exception {
    String total = overTriples("count(m.%s + m.%s + m.%s < 0 or m.a == p.k for m in sent)");
    String query = "possibly all(" + total + " == 40 for p in procs)";
    assertThat(new Checker(messages()).decide(Question.adHoc(query), CheckOptions.DEFAULT).status())
        .isEqualTo(Status.HELD);
  }

  private String statusOf(String run, String query) throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    Process process =
        new ProcessBuilder(
                java,
                "-Xmx400m",
                "-XX:+UseSerialGC",
                "-cp",
                classes,
                getClass().getName(),
                run,
                query)
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes());
    assertThat(process.waitFor()).as(output).isZero();
    return output.lines().toList().getLast();
  }

  static void main(String[] arguments) throws Exception {
    var checker = new Checker(arguments[0].equals("maps") ? maps() : messages());
    Question question = Question.adHoc(arguments[1]);
    System.out.println(checker.decide(question, CheckOptions.DEFAULT).status());
  }

  /** The sum of forty copies of the text, each with another three fields. */
  private static String overTriples(String text) {
    List<String> copies = new ArrayList<>();
    for (int chosen = 0; copies.size() < 40; chosen++) {
      int bits = chosen;
      if (Integer.bitCount(bits) == 3) {
        IntStream places = IntStream.range(0, FIELDS.length()).filter(at -> (bits >> at & 1) != 0);
        copies.add(text.formatted(places.mapToObj(FIELDS::charAt).toArray()));
      }
    }
    return String.join(" + ", copies);
  }

  private static Trace maps() throws Exception {
    var random = new Random(5);
    String line = "{\"set\":{\"x\":%d,\"m\":{\"%d\":%d}}}";
    Map<String, String> logs = new HashMap<>();
    for (int process = 0; process < 4; process++) {
      logs.put(
          "n" + process + ".jsonl",
          lines(
              30_000,
              _ ->
                  line.formatted(
                      random.nextInt(1_000), random.nextInt(60_000), random.nextInt(50))));
    }
    return Traces.read(RunSource.ofLogs("run", logs));
  }

  /** Each of two processes sends 80,000 messages, of which no two agree in the field "a". */
  private static Trace messages() throws Exception {
    var random = new Random(5);
    String line = "{\"send\":[{\"id\":\"%d\",\"to\":\"n0\",\"data\":{\"a\":%1$d%s}}]}";
    Map<String, String> logs = new HashMap<>();
    for (int process = 0; process < 2; process++) {
      int first = process * 80_000;
      IntFunction<String> field = name -> ",\"%c\":%d".formatted(name, random.nextInt(1_000_000));
      logs.put(
          "n" + process + ".jsonl",
          "{\"init\":{\"k\":%d}}\n".formatted(first + 77)
              + lines(
                  80_000,
                  at ->
                      line.formatted(
                          first + at, FIELDS.chars().skip(1).mapToObj(field).collect(joining()))));
    }
    return Traces.read(RunSource.ofLogs("run", logs));
  }

  private static String lines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(joining("\n"));
  }
}
