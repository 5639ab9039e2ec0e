package io.cutcheck.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each file of a run is read, rejected, or known by its content to hold no other log. */
class StrayLogsTest {
  private static final String TEXT = "{\"init\":{\"x\":0}}\n{\"set\":{\"x\":1}}\n{\"end\":1}\n";
  private static final byte[] LOG = bytes(TEXT);

  @TempDir private Path scratch;

  static Stream<Arguments> strays() throws IOException {
    byte[] host = tar(Map.of("b.jsonl", LOG, "core", new byte[1 << 20]));
    return Stream.of(
        arguments("b.json", LOG),
        arguments("b", LOG),
        arguments("b.ndjson", LOG),
        arguments("host/a.log", bytes("{\"set\":{\"x\":2}}")),
        arguments("b.log", bytes("\r\n{}\r\n{\"ts\":1}\r\n{ \"seq\": 3, \"recv\": [] }")),
        arguments("b.out", bytes("{\"label\":\"tick\"}\n".repeat(9000) + TEXT)),
        arguments("b.txt", TEXT.getBytes(UTF_16)),
        arguments("b.json", bytes("[\n {\n  \"set\": {\"x\": 1}\n }\n]")),
        arguments("b.out", bytes("Picked up JAVA_TOOL_OPTIONS: -Xmx1g\n" + TEXT)),
        arguments("b.stdout", bytes("starting\n".repeat(20_000) + TEXT)),
        arguments("b.dated", bytes("2027 start\n{\"set\":{\"x\":1}}")),
        arguments("b.header", bytes("{\"level\":\"info\"}\r\n" + TEXT)),
        arguments("b.pod", bytes(TEXT.replaceAll("(?m)^", "2027-01-09T11:00:00Z stdout F "))),
        arguments("b.colour", bytes(TEXT.replaceAll(".+", "\033[32m$0\033[0m"))),
        arguments("b.context", bytes(TEXT.replaceAll(".+", "INFO {} {node=b} $0"))),
        arguments("b.suffix", bytes(TEXT.replaceAll(".+", "INFO $0 (Node.java:41)"))),
        arguments("b-json.log", inDockersForm()),
        arguments("b.late", bytes("starting up, wait\n".repeat(300_000) + TEXT)),
        arguments(
            "b.late.gz", compressed("gz", bytes("starting up, wait\n".repeat(300_000) + TEXT))),
        arguments("b.journal", escapedIn("{\"_PID\":\"7\",\"MESSAGE\":\"$0\"}")),
        arguments("b.logfmt", escapedIn("level=info msg=\"$0\" node=b")),
        arguments("b.nested", bytes(TEXT.replaceAll(".+", "{\"host\":\"b\",\"event\":$0}"))),
        arguments("b.keyed", bytes(TEXT.replaceAll("(?m)^\\{", "{\"host\":\"b\","))),
        arguments("b.keyed-last", bytes("{\"set\":{\"x\":2},\"host\":\"b\"}")),
        arguments("b.prefixed", bytes("12:00 {\"set\":{\"x\":2}}")),
        arguments("b.idle", bytes("starting\n{\"init\":{\"x\":1}}")),
        arguments("b.tar.gpg", bytes("encrypted somehow")),
        arguments("b.enc", bytes("Salted__12345678")),
        arguments("b.gpg", "\u008c\r\4\11\3\2".getBytes(ISO_8859_1)),
        arguments("stdout-b.txt", LOG),
        arguments("stdout-a.txt", bytes(TEXT + TEXT)),
        arguments("b.utf16", ("starting\n" + TEXT).getBytes(UTF_16)),
        arguments("a.out", bytes("restarted\n{\"set\":{\"x\":2}}\n")),
        arguments("idle.json", bytes("{\"init\":{\"x\":1}}")),
        arguments("ended.json", bytes("{\"init\":{\"y\":1}}\n{\"end\":0}")),
        arguments("idle.ndjson", bytes("{\"init\":{\"y\":1}}")),
        arguments("b.gz", compressed("gz", LOG)),
        arguments("b.jsonl.xz", compressed("xz", LOG)),
        arguments("b.tar", host),
        arguments("joined.tar", ArrayUtils.addAll(tar(Map.of("note", bytes("x"))), host)),
        arguments(
            "hole.tar",
            ArrayUtils.addAll(
                Arrays.copyOf(tar(Map.of("note", bytes("x"))), 4096),
                Arrays.copyOf(tar(Map.of("b.jsonl", LOG)), 6144))),
        arguments(
            "gap.tar",
            ArrayUtils.addAll(
                Arrays.copyOf(tar(Map.of("note", bytes("x"))), 1536), Arrays.copyOf(LOG, 2048))),
        arguments("zeroed.tar", new byte[10_240]),
        arguments("no-end.tar", Arrays.copyOf(tar(Map.of("note", bytes("x"))), 1024)),
        arguments("no-end.zip", Arrays.copyOf(zip("note", bytes("x")), 56)),
        arguments(
            "long.tar",
            tar(Map.of("b.jsonl", bytes("{\"meta\":\"%s\"}".formatted("x".repeat(70_000)))))),
        arguments("empty.tgz", new byte[0]),
        arguments("seed-1.tar.xz", bytes("packed somehow")),
        arguments("b.bin", compressed("zstd", host)),
        arguments("b.tbz", compressed("bzip2", tar(Map.of("inner", host)))),
        arguments("b.zip", zip("logs/b.log", LOG)),
        arguments("seed-2.tar", tar(Map.of("a.jsonl", bytes("{\"set\":{}}")))),
        arguments("cut.zst", Arrays.copyOf(compressed("zstd", host), 40)),
        arguments("cut.tar", Arrays.copyOf(tar(Map.of("core", new byte[9000])), 2000)),
        arguments("b.7z", "7z\u00bc\u00af\u0027\u001c".getBytes(ISO_8859_1)));
  }

  static Stream<Arguments> bystanders() throws IOException {
    return Stream.of(
        arguments("a.log", bytes("12:00 started\n")),
        arguments("b.log", bytes("{\"ts\":1,\"level\":\"info\",\"set\":{}}\n")),
        arguments("config.json", bytes("{}")),
        arguments("config.json", bytes("{\"init\":{\"nodes\":3}}")),
        arguments("pretty.json", bytes("{\n \"init\": {\n  \"loss\": 0.1\n }\n}\n")),
        arguments("a.out", bytes("starting\n" + TEXT.replace("\n", "\nworking\n"))),
        arguments("store.log", bytes("12:00 got {\"set\":{\"k\":1}}\n12:01 got {\"set\":{}}\n")),
        arguments(
            "cut.gz", Arrays.copyOf(compressed("gz", bytes("started\n".repeat(99_999))), 900)),
        arguments("a-json.log", inDockersForm()),
        arguments("stdout-a.txt", LOG),
        arguments("a-stdout.txt", LOG),
        arguments("a.docker", inDockersForm()),
        arguments("a.journal", escapedIn("{\"_PID\":\"7\",\"MESSAGE\":\"$0\"}")),
        arguments("a.nested", bytes(TEXT.replaceAll(".+", "{\"host\":\"a\",\"event\":$0}"))),
        arguments("a.keyed", bytes(TEXT.replaceAll("(?m)^\\{", "{\"host\": \"a\", "))),
        arguments("scenario.json", bytes("{\"init\":{\"x\":3},\"seed\":4}")),
        arguments(
            "requests.log",
            bytes(
                IntStream.range(0, 70_000)
                    .mapToObj("{\"body\":{\"seq\":1,\"set\":{\"k%d\":1}}}%n"::formatted)
                    .collect(Collectors.joining()))),
        arguments("self.tar.asc", bytes("-----BEGIN PGP SIGNATURE-----")),
        arguments("a.colour", bytes(TEXT.replaceAll(".+", "\033[32m$0\033[0m"))),
        arguments("a.padded", bytes(TEXT.replaceAll(".+", "INFO $0 "))),
        arguments("test.py", bytes(TEXT.replaceAll(".+", "write('$0')"))),
        arguments("test.txt", bytes("expected {\"seq\":1,\"set\":{\"x\":5}} here\n".repeat(2))),
        arguments("core.7", bytes("\177ELF\n" + TEXT)),
        arguments("times.json", bytes("{\"end\":1799020800,\"label\":\"nightly\"}")),
        arguments("options.json", bytes("{\"init\":true}")),
        arguments("self.tar.sha256", bytes("e3b0c442  self.tar")),
        arguments("core", new byte[100_000]),
        arguments("out.gz", compressed("gz", bytes("started\n"))),
        arguments("seeded.json", bytes("{\"init\":{\"nodes\":3},\"seed\":4}")),
        arguments("stats.json", bytes("{\"send\":[12,40],\"recv\":[11,40]}")),
        arguments("metrics.tar", tar(Map.of("metrics.jsonl", bytes("{\"cpu\":0.5}")))),
        arguments("cores.tar.xz", compressed("xz", tar(Map.of("core", new byte[1 << 20])))),
        arguments(
            "padded.tgz", Arrays.copyOf(compressed("gz", tar(Map.of("note", bytes("x")))), 10_240)),
        arguments("app.jar", zip("Main.class", new byte[99])),
        arguments("a.json", LOG),
        arguments("self.tgz", compressed("gz", tar(Map.of("run/a.jsonl", LOG)))));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("strays")
  void aLogUnderAnotherNameRejectsTheRun(String name, byte[] content) throws Exception {
    for (RunSource run : everyFormOfARunWith(name, content)) {
      assertThatThrownBy(() -> Traces.read(run))
          .isInstanceOfSatisfying(
              RejectedRun.class,
              e -> assertThat(e.problems()).map(Problem::file).containsExactly(name))
          .hasMessageContaining("would be left out");
    }
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("bystanders")
  void otherFilesAndCopiesAreIgnored(String name, byte[] content) throws Exception {
    for (RunSource run : everyFormOfARunWith(name, content)) {
      assertThat(Traces.read(run).warnings()).isEmpty();
    }
  }

  @Test
  void outputMayRepeatAllTheLogsButNoMore() throws Exception {
    String twice = TEXT.replaceAll("(?m)^.+", "a | $0\nb | $0");
    Map<String, String> files = new HashMap<>(Map.of("a.jsonl", TEXT, "b.jsonl", TEXT));
    files.put("all.txt", twice);
    assertThat(Traces.read(RunSource.ofLogs("r", files)).warnings()).isEmpty();
    files.put("all.txt", twice + "c | {\"set\":{\"x\":1}}");
    assertThatThrownBy(() -> Traces.read(RunSource.ofLogs("r", files)))
        .hasMessageContaining("would be left out");
  }

  /** I, 1, 2 and E stand for the lines that both logs have, and a semicolon for a line's end. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | report.txt   | a.jsonl:1  I;b.jsonl:2  <1>
          false | test.txt     | the last event was <1>
          false | test.txt     | its tail:;<2>;E
          false | a.out        | I;<1>;<2>;failed at <2>
          false | a-stdout.txt | I;<1>;<2>;E
          false | stdout-a.txt | I;<1>;<2>;E
          false | a/stdout     | I;<1>;<2>;E
          false | all.txt      | I;I;<1>;<1>;<2>
          false | README       | as in;    {"set": {"x": 7}}
          false | README.md    | I;<1>;E
          false | server.log   | {"set":{"color":"red"}};{"set":{"color":"blue"}}
          true  | c.out        | I;<1>
          true  | c.out        | <1>
          true  | c.out        | at noon <1>;at one <2>
          true  | c.out        | at noon {"seq":9,"set":{"x":1}}
          true  | c.out        | {"seq":1,"set":{"color":"red"}}
          true  | a-2.out      | I;<1>;<2>;E
          true  | stdout-c.txt | I;<1>;<2>;E
          true  | stdout-a-2   | I;<1>;<2>;E
          true  | stdout-a.txt | I;<1>;<2>;<3>
          true  | a/c.out      | I;<1>;<2>;E
          true  | a.out        | I;<1>;restarted;I;<1>
          true  | all.txt      | I;I;I;<1>;<1>;<1>
          """)
  void textMayQuoteTheLogsButHoldNoOther(boolean stray, String name, String lines)
      throws Exception {
    String log = spelledOut("I;<1>;<2>;E;");
    assertStray(
        stray, Map.of("a.jsonl", log, "b.jsonl", log, name, spelledOut("starting;" + lines)));
  }

  private static void assertStray(boolean stray, Map<String, String> files) throws Exception {
    RunSource run = RunSource.ofLogs("r", files);
    if (stray) {
      assertThatThrownBy(() -> Traces.read(run)).hasMessageContaining("would be left out");
    } else {
      assertThat(Traces.read(run).warnings()).isEmpty();
    }
  }

  /** As above, with the number after an at sign for a {@code ts}. The output has a further key. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | a.out   | I@7;<1>@8;<2>@2;E@9
          false | a.out   | I;<1>;<2>@2;<2>@2
          false | all.txt | I@6;I@7;<1>@8;<1>@9
          true  | a.out   | I@7;<1>@8;<2>@3
          true  | a.out   | I@6;<1>@7;I@8;<1>@9
          true  | c.out   | I@7;<1>@8;<2>@2;E@9
          true  | c.out   | <1>@8
          true  | all.txt | I@4;I@5;I@6;<1>@7;<1>@8;<1>@9
          """)
  void aLoggerMayAddATimeButNotChangeOne(boolean stray, String name, String lines)
      throws Exception {
    String log = spelledOut("I;<1>;<2>@2;E;").replace("}@2", ",\"ts\":2}");
    String output =
        spelledOut(lines)
            .replaceAll("\\{(.+)@(\\d)", "{\"ts\":$2,$1")
            .replaceAll("(?m)^\\{", "{\"level\":\"info\",");
    assertStray(stray, Map.of("a.jsonl", log, "b.jsonl", log, name, output));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",\"ts\":2"})
  void longOutputMayHaveALoggersTimes(String own) throws Exception {
    String log =
        IntStream.range(1, 70_000)
            .mapToObj(seq -> "{\"seq\":" + seq + ",\"set\":{\"x\":1}" + own + "}\n")
            .collect(Collectors.joining("", spelledOut("I;"), ""));
    String output = log.replaceAll("(?m)^\\{", "{\"level\":\"info\",\"ts\":1.5,");
    assertStray(false, Map.of("a.jsonl", log + "{\"end\":69999}", "a.out", output));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"a\\u2192b\"", "\"a\\/b\"", "1799020800.125", "1e-05"})
  void anEchoMayHaveAnySpelling(String value) throws Exception {
    String log = TEXT.replace("{\"set\"", "{\"meta\":{\"v\":" + value + "},\"set\"");
    String output = log.replaceAll(".+", "{\"level\":\"info\",\"event\":$0}");
    assertStray(false, Map.of("a.jsonl", log, "a.out", output));
    assertStray(true, Map.of("a.jsonl", log, "a.out", output.replace(value, "7")));
    assertStray(true, Map.of("a.jsonl", log, "b.out", output));
  }

  @Test
  void anEchoMayOrderKeysButNoListDifferently() throws Exception {
    String written = "[{\"b\":1,\"a\":2},3]";
    String log = TEXT.replace("{\"set\"", "{\"meta\":{\"v\":" + written + "},\"set\"");
    String output = log.replaceAll(".+", "{\"event\":$0,\"level\":\"info\"}");
    for (String echo : List.of("[{'a':2,'b':1},3]", "[{'a':1,'b':2},3]", "[3,{'b':1,'a':2}]")) {
      assertStray(
          !echo.startsWith("[{'a':2"),
          Map.of("a.jsonl", log, "a.out", output.replace(written, echo.replace('\'', '"'))));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | {"seq":4,"set":{"colour":1}};{"seq":9,"set":{"colour":2}}
          false | {"recv":[]};{"send":[],"recv":[]}
          false | {"set":{}}
          true  | {"seq":4,"set":{"x":2}}
          true  | {"set":{"x":1}}
          true  | {"init":{"x":1}}
          true  | {"recv":["m1"]}
          true  | {"send":[{"id":"m1"}]}
          true  | {"seq":1,"set":{"colour":1}}
          true  | {"seq":4,"set":{"colour":1}}\\n
          true  | {"seq":4,"set":{"colour":1}};{"seq":5}
          true  | {"seq":4,"set":{"colour":1}};{"end":4}
          true  | {"init":{"colour":0}};{"set":{"colour":1}}
          """)
  void aStringMayHoldDataButNoLog(boolean stray, String strings) throws Exception {
    String output =
        strings.replace("\"", "\\\"").replaceAll("([^;]+);?", "{\"id\":7,\"body\":\"$1\"}\n");
    assertStray(stray, Map.of("a.jsonl", TEXT, "c.log", output));
  }

  private static byte[] inDockersForm() {
    return escapedIn("{\"log\":\"$0\\\\n\",\"stream\":\"stdout\"}");
  }

  private static byte[] escapedIn(String envelope) {
    return bytes(TEXT.replace("\"", "\\\"").replaceAll(".+", envelope));
  }

  private static String spelledOut(String lines) {
    return lines
        .replace("I", "{\"init\":{\"x\":0}}")
        .replaceAll("<(\\d+)>", "{\"seq\":$1,\"set\":{\"x\":$1}}")
        .replace("E", "{\"end\":2}")
        .replace(';', '\n');
  }

  @Test
  void longOutputMayStopEarlyButNotDiffer() throws Exception {
    var start = new StringBuilder();
    for (int seq = 1; seq < 70_000; seq++) {
      start.append('<').append(seq).append(">;");
    }
    Map<String, String> files = new HashMap<>();
    files.put("a.jsonl", spelledOut(start + "<70000>;{\"end\":70000};"));
    files.put("a.out", spelledOut("starting;" + start));
    assertThat(Traces.read(RunSource.ofLogs("r", files)).warnings()).isEmpty();
    files.merge("a.out", "{\"seq\":70000,\"set\":{\"x\":0}}", String::concat);
    assertThatThrownBy(() -> Traces.read(RunSource.ofLogs("r", files)))
        .hasMessageContaining("would be left out");
  }

  @Test
  void manyProcessesMayHaveRepetitiveOutput() throws Exception {
    byte[] output = compressed("gz", bytes("connection refused, retrying\n".repeat(150_000)));
    Map<String, byte[]> files = new HashMap<>(Map.of("a.jsonl", LOG));
    for (int process = 0; process < 400; process++) {
      files.put("n" + process + ".out.gz", output);
    }
    assertThat(Traces.read(RunSource.ofFiles("r", files)).warnings()).isEmpty();
  }

  /** To read the log for each file would take more than the gigabyte that a search may read. */
  @ParameterizedTest
  @ValueSource(strings = {"the last change was <2>", "starting;{\"set\":{\"key#\":1}}"})
  void manyFilesMayNeedALookAtTheLogs(String text) throws Exception {
    String log = spelledOut("I;<1>;" + (" ".repeat(1023) + ";").repeat(4096) + "<2>;E;");
    Map<String, byte[]> files = new HashMap<>(Map.of("a.jsonl.gz", compressed("gz", bytes(log))));
    for (int file = 0; file < 300; file++) {
      files.put("test" + file + ".txt", bytes(spelledOut(text).replace("#", "_" + file)));
    }
    assertThat(Traces.read(RunSource.ofFiles("r", files)).warnings()).isEmpty();
  }

  @Test
  void aRunThatWasStoredWithOneStaysReadableAndWarns() throws Exception {
    RunSource stored = RunSource.ofTar("r", tar(Map.of("a.jsonl", LOG, "b.json", LOG)));

    assertThat(Traces.read(stored.asAccepted()).warnings())
        .singleElement()
        .asString()
        .contains("b.json");
  }

  @Test
  void aRunThatIsKnownToLackAnEventIsRejected() throws Exception {
    for (RunSource run : everyFormOfARunWith("a.jsonl.lacks-an-event", new byte[0])) {
      assertThatThrownBy(() -> Traces.read(run)).hasMessageContaining("lacks an event");
    }
  }

  @Test
  void aLinkToALogAndTheTargetOfOneAreNoFurtherLogs() throws Exception {
    Files.createSymbolicLink(scratch.resolve("a.jsonl"), Files.write(scratch.resolve("raw"), LOG));
    Files.createSymbolicLink(scratch.resolve("latest"), Path.of("a.jsonl"));

    assertThat(Traces.read(RunSource.of(scratch)).processNames()).containsExactly("a");
  }

  private List<RunSource> everyFormOfARunWith(String name, byte[] content) throws Exception {
    Map<String, byte[]> files = Map.of("r/a.jsonl", LOG, "r/" + name, content);
    for (var file : files.entrySet()) {
      Path place = scratch.resolve(file.getKey());
      Files.createDirectories(place.getParent());
      Files.write(place, file.getValue());
    }
    RunSource folder = RunSource.of(scratch.resolve("r"));
    var packed = new ByteArrayOutputStream();
    Traces.writeTar(folder, packed);
    var oneOfMany = new ByteArrayOutputStream();
    try (var many =
        TarOfRuns.open(Files.write(scratch.resolve("many"), tar(files)), Limits.DEFAULT)) {
      many.writeTar("r", oneOfMany);
    }
    return List.of(
        folder,
        RunSource.ofTar("r", tar(files)),
        RunSource.ofTar("r", packed.toByteArray()),
        RunSource.ofTar("r", oneOfMany.toByteArray()));
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  private static byte[] compressed(String format, byte[] plain) throws IOException {
    var file = new ByteArrayOutputStream();
    try (var out = new CompressorStreamFactory().createCompressorOutputStream(format, file)) {
      out.write(plain);
    }
    return file.toByteArray();
  }

  private static byte[] tar(Map<String, byte[]> files) throws IOException {
    var tar = new ByteArrayOutputStream();
    try (var out = new TarArchiveOutputStream(tar)) {
      for (var file : files.entrySet()) {
        var header = new TarArchiveEntry(file.getKey());
        header.setSize(file.getValue().length);
        out.putArchiveEntry(header);
        out.write(file.getValue());
        out.closeArchiveEntry();
      }
    }
    return tar.toByteArray();
  }

  private static byte[] zip(String name, byte[] content) throws IOException {
    var zip = new ByteArrayOutputStream();
    try (var out = new ZipOutputStream(zip)) {
      out.putNextEntry(new ZipEntry(name));
      out.write(content);
    }
    return zip.toByteArray();
  }
}
