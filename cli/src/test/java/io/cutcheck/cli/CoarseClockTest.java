package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.importer.ImportOptions;
import io.cutcheck.importer.OtlpImporter;
import io.cutcheck.importer.TimestampUnit;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No question passes on an order that the import of spans had to choose. */
class CoarseClockTest {
  private static final long EPOCH = 1_800_000_000_000_000_000L;
  private static final int MS = 1_000_000;
  private static final String OVERLAP = "possibly any(p[\"open.write\"] >= 2 for p in procs)";
  private static final List<String> QUERIES =
      List.of(
          OVERLAP,
          "possibly count(p[\"open.write\"] > 0 for p in procs) >= 2",
          "possibly any(p[\"open.write\"] > 0 and p[\"open.read\"] > 0 for p in procs)",
          "possibly any(label(p) == \"start read\" and p[\"open.write\"] > 0 for p in procs)",
          "possibly proc(\"a@1\")[\"open.read\"] > 0 and proc(\"b@1\")[\"open.write\"] > 0",
          "possibly sum(p.open_spans for p in procs) >= 4");

  @TempDir private Path scratch;

  private record TimedSpan(
      String service, int id, int parent, int kind, String name, long start, long end) {
    /** As the JavaScript SDK reports it. */
    TimedSpan rounded() {
      return new TimedSpan(service, id, parent, kind, name, start - start % MS, end - start % MS);
    }

    String export() {
      return """
      {"resourceSpans":[{"resource":{"attributes":[
        {"key":"service.name","value":{"stringValue":"%s"}},
        {"key":"service.instance.id","value":{"stringValue":"1"}}]},
       "scopeSpans":[{"spans":[{"traceId":"ab","spanId":"%016x","parentSpanId":"%016x","kind":%d,
        "name":"%s","startTimeUnixNano":"%d","endTimeUnixNano":"%d"}]}]}]}
      """
          .formatted(service, id, parent, kind, name, EPOCH + start, EPOCH + end);
    }
  }

  @Test
  void anOverlapThatRoundingHidesDoesNotPass() throws Exception {
    List<TimedSpan> spans =
        List.of(
            new TimedSpan("a", 1, 0, 1, "write", 200_317, MS),
            new TimedSpan("a", 2, 0, 1, "write", 1_300_771, 3 * MS),
            new TimedSpan("a", 3, 0, 1, "read", 9_000_003, 12 * MS));
    Path run = imported("run", spans, "odd-times");
    Ran checked = cutcheck("check", run, "--query", OVERLAP, "--json");
    assertThat(checked.exit()).isEqualTo(3);
    assertThat(checked.out()).contains("--accept");
    Path report = Files.writeString(scratch.resolve("report.json"), checked.out());
    assertThat(cutcheck("verify", run, report).exit()).isZero();
    assertThat(cutcheck("check", run, "--query", OVERLAP.replace("write", "read")).exit()).isZero();
    assertThat(cutcheck("check", run, "--query", OVERLAP.replace("2", "1")).exit()).isOne();
    Path accepted = imported("accepted", spans, "guessed-order");
    assertThat(cutcheck("check", accepted, "--query", OVERLAP, "--strict").exit()).isZero();
  }

  /** On Java 8 only a root's start is round, and its whole trace is early with it. */
  @Test
  void norDoesOneOfChildrenWhoseRootsAreRounded() throws Exception {
    List<TimedSpan> spans =
        List.of(
            new TimedSpan("a", 1, 0, 1, "request", 0, 30_000_011),
            new TimedSpan("a", 2, 0, 1, "request", 3 * MS, 40_000_013),
            new TimedSpan("a", 3, 1, 1, "write", 6_000_017, 10_100_019),
            new TimedSpan("a", 4, 2, 1, "write", 10_300_023, 20_000_029));
    assertThat(cutcheck("check", imported("run", spans, "odd-times"), "--query", OVERLAP).exit())
        .isEqualTo(3);
  }

  @Test
  void aGuessOfTheFirstEventWithholdsAPassAboutEvents() throws Exception {
    String login =
        new TimedSpan("a", 1, 0, 1, "login", 0, 298_141)
            .export()
            .replace(
                "\"name\"",
                "\"attributes\":[{\"key\":\"user\",\"value\":{\"intValue\":\"7\"}}],\"name\"");
    Path file =
        Files.writeString(
            scratch.resolve("spans.json"),
            login + new TimedSpan("a", 2, 0, 1, "work", 0, 2_101_477).export());
    Path run = scratch.resolve("run");
    cutcheck("import", "otlp", file, "--out", run);
    String query = "possibly any(e.user == 0 for e in events)";
    assertThat(cutcheck("check", run, "--query", query).exit()).isEqualTo(3);
  }

  @Test
  void norDoesOneThatAStepOfTheClockHides() throws Exception {
    List<TimedSpan> spans =
        List.of(
            new TimedSpan("a", 1, 0, 1, "write", 2_000_000_017, 2_100_000_019),
            new TimedSpan("a", 2, 1, 1, "write", 10_000_023, 20_000_029));
    assertThat(
            cutcheck("check", imported("run", spans, "guessed-order"), "--query", OVERLAP).exit())
        .isEqualTo(3);
    assertThat(
            cutcheck("check", imported("accepted", spans, "odd-times"), "--query", OVERLAP).exit())
        .isZero();
  }

  @Test
  void whatHoldsByAnExactClockIsNotNeverHeldByACoarseOne() throws Exception {
    int passes = 0;
    for (int seed = 0; seed < Integer.getInteger("runs", 300); seed++) {
      List<TimedSpan> spans = randomSpans(new Random(seed));
      Checker exact = checkerOf(spans);
      Checker coarse = checkerOf(spans.stream().map(TimedSpan::rounded).toList());
      for (String query : QUERIES) {
        Question question = Question.adHoc(query);
        if (coarse.decide(question, CheckOptions.DEFAULT).status() == Status.NEVER_HELD) {
          passes++;
          assertThat(exact.decide(question, CheckOptions.DEFAULT).status())
              .as("%s, seed %d: %s", query, seed, spans)
              .isEqualTo(Status.NEVER_HELD);
        }
      }
    }
    assertThat(passes).as("passes that are still given").isGreaterThan(100);
  }

  private static List<TimedSpan> randomSpans(Random random) {
    long[] call = random.longs(4, 0, 12 * MS).sorted().toArray();
    List<TimedSpan> spans = new ArrayList<>();
    spans.add(new TimedSpan("a", 1, 0, 3, "call", call[0], call[3]));
    spans.add(new TimedSpan("b", 2, 1, 2, "serve", call[1], call[2]));
    for (String work : List.of("a write", "a write", "a read", "b write")) {
      long start = random.nextInt(12 * MS);
      spans.add(
          new TimedSpan(
              work.substring(0, 1),
              spans.size() + 1,
              0,
              1,
              work.substring(2),
              start,
              start + random.nextInt(2 * MS)));
    }
    return spans;
  }

  private static Checker checkerOf(List<TimedSpan> spans) throws Exception {
    OtlpImporter importer = new OtlpImporter();
    importer.add("spans.json", exportsOf(spans).getBytes(UTF_8));
    var logs = importer.finish(ImportOptions.NONE, TimestampUnit.MS).runs().getFirst().logs();
    return new Checker(Traces.read(RunSource.ofLogs("run", logs)));
  }

  private Path imported(String name, List<TimedSpan> spans, String accepted) throws Exception {
    Path file = Files.writeString(scratch.resolve(name + ".json"), exportsOf(spans));
    Path run = scratch.resolve(name);
    assertThat(
            cutcheck(
                    "import", "otlp", file, "--out", run, "--accept", accepted + ",uncounted-spans")
                .exit())
        .isZero();
    return run;
  }

  private static String exportsOf(List<TimedSpan> spans) {
    return spans.stream().map(TimedSpan::export).collect(Collectors.joining());
  }
}
