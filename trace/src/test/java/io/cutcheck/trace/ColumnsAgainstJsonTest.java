package io.cutcheck.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.trace.files.Archive;
import io.cutcheck.trace.files.LineBuffer;
import io.cutcheck.trace.files.LogInput;
import io.cutcheck.trace.files.LogName;
import io.cutcheck.trace.files.RunFiles;
import io.cutcheck.trace.json.LogReader;
import io.cutcheck.trace.partial.PartialTrace;
import io.cutcheck.trace.text.JsonString;
import io.cutcheck.trace.text.StringTable;
import io.cutcheck.trace.transcode.ToJson;
import io.cutcheck.trace.transcode.Transcriber;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;

/** A run gives the same trace, down to its numbering, or the same rejection, in either encoding. */
class ColumnsAgainstJsonTest {
  private static final int ROUNDS = Integer.getInteger("rounds", 1500);

  @Test
  void validRunsGiveTheSameTrace() {
    FreshSeeds.times(400, random -> assertSame(runOf(random, random.nextInt(300)), random));
  }

  @Test
  void longRunsGiveTheSameTrace() {
    FreshSeeds.times(6, random -> assertSame(runOf(random, 12_000), random));
  }

  @Test
  void brokenRunsGiveTheSameRejection() {
    var seen = EnumSet.noneOf(Problem.Code.class);
    for (int seed = 0; seed < ROUNDS; seed++) {
      var random = new Random(seed);
      Map<String, byte[]> run = runOf(random, 60);
      for (int faults = 1 + random.nextInt(3); faults > 0; faults--) {
        String file = List.copyOf(run.keySet()).get(random.nextInt(run.size()));
        run.put(file, broken(new String(run.get(file), ISO_8859_1), random).getBytes(ISO_8859_1));
      }
      try {
        assertSame(run, random).forEach(problem -> seen.add(problem.code()));
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(EnumSet.complementOf(seen))
        .containsExactly(Problem.Code.EMPTY_RUN, Problem.Code.SEQUENCE_GAP, Problem.Code.TOO_LARGE);
  }

  /** With its checksums repaired, a damaged log is rejected, or is read as its own JSON is. */
  @Test
  void damagedBlocksAreRejectedOrReadAsTheirJson() throws IOException {
    int read = 0;
    for (int seed = 0; seed < 4 * ROUNDS; seed++) {
      var random = new Random(seed);
      Map<String, byte[]> run = asColumns(runOf(random, 20), random, false);
      byte[] log = run.get(List.copyOf(run.keySet()).get(random.nextInt(run.size())));
      for (int changes = 1 + random.nextInt(2); changes > 0; changes--) {
        int at = random.nextInt(9, log.length);
        log[at] =
            (byte) (random.nextBoolean() ? random.nextInt(256) : log[at] + random.nextInt(-2, 3));
      }
      try {
        read += agreesWithItsJson(run) ? 1 : 0;
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(read).isGreaterThan(ROUNDS / 4);
  }

  /** Returns whether the run was read. Repairs the checksums of its column logs first. */
  static boolean agreesWithItsJson(Map<String, byte[]> run) throws IOException {
    run.forEach((file, log) -> repair(LogName.isColumnLog(file) ? log : new byte[0]));
    RunSource columns = RunSource.ofFiles("run", run);
    Limits limits = TestRuns.upToLogBytes(1 << 20);
    Object outcome = outcomeOf(columns, limits);
    try {
      Object ofJson = outcomeOf(ToJson.convert(columns, limits), limits);
      if (!outcome.toString().contains("(too_large)")
          && !ofJson.toString().contains("(too_large)")) {
        assertThat(outcome instanceof Problem).isEqualTo(ofJson instanceof Problem);
        if (outcome instanceof List<?> facts) {
          assertEqual(facts, (List<?>) ofJson);
        }
      }
    } catch (RejectedRun rejected) {
      assertThat(outcome instanceof Problem || rejected.toString().contains("too_large")).isTrue();
    }
    return !(outcome instanceof Problem);
  }

  private static Object outcomeOf(RunSource run, Limits limits) throws IOException {
    List<?> facts = TraceFacts.whenReadIn(run, 1, limits);
    return facts.getFirst() instanceof Problem first
        ? first
        : facts.stream()
            .filter(fact -> !isSize(fact))
            .map(fact -> fact.toString().replaceAll("\\.(cut|jsonl)(\\.zst|\\.gz)?:", ":"))
            .sorted()
            .toList();
  }

  private static void repair(byte[] log) {
    var checksum = new CRC32();
    checksum.update(log, 0, Math.min(9, log.length));
    ByteBuffer bytes = ByteBuffer.wrap(log).order(ByteOrder.LITTLE_ENDIAN);
    for (int at = 9; at + 8 <= log.length; ) {
      int length = bytes.getInt(at);
      if (length < 0 || length > log.length - at - 8) {
        return;
      }
      bytes.put(at, OddEncoder.framed(Arrays.copyOfRange(log, at + 8, at + 8 + length), checksum));
      at += 8 + length;
    }
  }

  /** Most runs get ids that can be linked by position, and none has blank lines before init. */
  private static Map<String, byte[]> runOf(Random random, int events) {
    var run = new TreeMap<String, byte[]>();
    RandomLogs.of(random, events).forEach((process, log) -> run.put(process + ".jsonl", log));
    run.replaceAll((_, log) -> new String(log, ISO_8859_1).stripLeading().getBytes(ISO_8859_1));
    if (random.nextInt(4) > 0) {
      countIds(run, random);
    }
    return run;
  }

  private static void countIds(Map<String, byte[]> run, Random random) {
    int prefixes = 1 + random.nextInt(3);
    long stride = List.of(1L, 1L, 2L, 1_000_003L, 1L << 41).get(random.nextInt(5));
    var numbers = new HashMap<String, Integer>();
    Pattern ids =
        Pattern.compile(
            "(?<=\"id\":\")(?:[^\"\\\\]|\\\\.)*+|(?<=\"recv(?:_again)?\":\\[)(?:\"(?:[^\"\\\\]|\\\\.)*+\",?)++");
    Pattern strings = Pattern.compile("\"((?:[^\"\\\\]|\\\\.)*+)\"");
    UnaryOperator<String> rename =
        id -> {
          int number = numbers.computeIfAbsent(id, _ -> numbers.size());
          return List.of("", "m", "n1:").get(number % prefixes) + number / prefixes * stride;
        };
    try {
      RunSource plain =
          ToJson.convert(RunSource.ofFiles("run", asColumns(run, random, false)), Limits.DEFAULT);
      try (var files = RunFiles.open(plain, Limits.DEFAULT)) {
        for (RunFiles.Log log : files.logs()) {
          String text = new String(log.entry().content().open().readAllBytes(), ISO_8859_1);
          String renamed =
              ids.matcher(text)
                  .replaceAll(
                      found ->
                          found.group().startsWith("\"")
                              ? strings
                                  .matcher(found.group())
                                  .replaceAll(id -> '"' + rename.apply(id.group(1)) + '"')
                              : rename.apply(found.group()));
          run.put(log.file(), renamed.getBytes(ISO_8859_1));
        }
      }
    } catch (IOException | RejectedRun e) {
      throw new AssertionError(e);
    }
  }

  private static String broken(String log, Random random) {
    var lines = new ArrayList<>(List.of(log.replaceAll("\"seq\":\\d+,", "").split("\n", -1)));
    int one = random.nextInt(lines.size());
    int other = random.nextInt(lines.size());
    String line = lines.get(one);
    switch (random.nextInt(8)) {
      case 0 -> Collections.swap(lines, one, other);
      case 1 -> lines.set(one, lines.get(other));
      case 2 -> lines.set(one, line.replaceFirst("\"to\":\"\\w+\"", "\"to\":\"A\""));
      case 3 -> lines.set(one, line.replaceFirst("\"to\":\"\\w+\"", "\"to\":\"ghost\""));
      case 4 ->
          lines.replaceAll(
              it ->
                  it.replace("\"x\":", "\"?\":")
                      .replace("\"y\":", "\"x\":")
                      .replace("\"?\":", "\"y\":"));
      case 5 -> lines.removeIf(it -> it.contains("\"end\""));
      case 6 ->
          lines.set(
              one,
              "{\"set\":{\"w\":"
                  + List.of("null", "1", "{}", "{\"1\":1}", "{\"1\":true}").get(other % 5)
                  + "}}");
      default ->
          lines.set(
              one, line.replaceFirst("\"recv\":\\[\"", Matcher.quoteReplacement("\"recv\":[\"1")));
    }
    return String.join("\n", lines).stripLeading();
  }

  /** Returns the problems, unless a log was left as JSON for being faulty by itself. */
  private static List<Problem> assertSame(Map<String, byte[]> json, Random random) {
    try {
      List<?> expected = TraceFacts.whenReadIn(RunSource.ofFiles("run", json), 1);
      Map<String, byte[]> columns = asColumns(json, random, true);
      boolean isWhole = columns.keySet().stream().allMatch(LogName::isColumnLog);
      if (random.nextInt(4) == 0) {
        String file = json.keySet().iterator().next();
        columns.remove(file.replace(".jsonl", ".cut"));
        columns.put(file, json.get(file));
      }
      RunSource run = RunSource.ofFiles("run", columns);
      List<?> found = TraceFacts.whenReadIn(run, 1 + random.nextInt(3));
      if (expected.getFirst() instanceof Problem) {
        assertThat(placesOf(found)).isEqualTo(placesOf(expected));
        return isWhole ? found.stream().map(Problem.class::cast).toList() : List.of();
      }
      assertEqual(found, expected);
      assertThat(EventDigest.of(Traces.read(run, Limits.DEFAULT, 3)))
          .isEqualTo(EventDigest.of(Traces.read(RunSource.ofFiles("run", json))));
      assertThat(Traces.read(run).readingBytes())
          .isEqualTo(Traces.read(RunSource.ofFiles("run", json)).readingBytes());
      assertEqual(TraceFacts.whenReadIn(ToJson.convert(run, Limits.DEFAULT), 1), expected);
      return List.of();
    } catch (IOException | RejectedRun e) {
      throw new AssertionError(e);
    }
  }

  /** Of a line's two faults, JSON reports the first in its text, and columns the first by kind. */
  private static List<?> placesOf(List<?> problems) {
    return problems.stream()
        .map(
            it ->
                it instanceof Problem problem
                        && (problem.code() == Problem.Code.TYPE_CONFLICT
                            || problem.code() == Problem.Code.UNKNOWN_PROCESS)
                    ? problem.file() + ":" + problem.line()
                    : it)
        .toList();
  }

  /** Converts each log by itself, so that faults between logs stay. */
  static Map<String, byte[]> asColumns(
      Map<String, byte[]> json, Random random, boolean namesSources) {
    double oddness = List.of(0.0, 0.0, 0.01, 0.3).get(random.nextInt(4));
    var processes = StringTable.of(List.of("A", "n1", "n10", "replica-7@eu.west:1", "ghost"));
    var columns = new TreeMap<String, byte[]>();
    json.forEach(
        (file, text) -> {
          var memory = new MemoryAccount(new AtomicLong(1L << 40), 1L << 40);
          var part = new PartialTrace(processes, 0, 1, Integer.MAX_VALUE, memory);
          var converted = new ArrayList<byte[]>();
          var sink =
              new Transcriber(
                  part,
                  new OddEncoder(random, oddness),
                  namesSources,
                  (_, transcript) -> converted.add(transcript.columns()));
          var log = RunFiles.Log.of(Archive.Entry.of(file, text));
          try (var input = new LogInput(() -> {}, Limits.DEFAULT)) {
            input.start(log);
            new LogReader(part, sink, new LineBuffer(Limits.DEFAULT, new AtomicLong()))
                .read(log, input);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          boolean hasBoth =
              part.maps.all().stream()
                  .anyMatch(map -> part.variables.find(JsonString.of(map.values.name)) != null);
          if (converted.isEmpty() || hasBoth) {
            columns.put(file, text);
          } else {
            columns.put(file.replace(".jsonl", ".cut"), converted.getFirst());
          }
        });
    return columns;
  }

  /** Shows only the first difference. A trace's size depends on blank lines, which are spelling. */
  private static void assertEqual(List<?> found, List<?> expected) {
    int at =
        Arrays.mismatch(
            found.toArray(),
            expected.toArray(),
            (a, b) -> a.equals(b) || isSize(a) && isSize(b) ? 0 : 1);
    if (at >= 0) {
      assertThat(found.get(at)).isEqualTo(expected.get(at));
    }
  }

  private static boolean isSize(Object fact) {
    return fact.toString().matches("\\d+ bytes");
  }
}
