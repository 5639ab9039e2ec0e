package io.cutcheck.trace;

import static io.cutcheck.trace.TestRuns.join;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.cutcheck.trace.discovery.TarOfRuns;
import io.cutcheck.trace.files.Archive;
import io.cutcheck.trace.files.OtherFiles;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.codec.binary.Base32;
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

/** Beside the logs there is a manifest, or only text that can be no log. */
class OtherFilesTest {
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
        arguments("b.dotnet", bytes("{\"Message\":\"{\\u0022set\\u0022:{}}\"}")),
        arguments("b.logfmt", escapedIn("level=info msg=\"$0\" node=b")),
        arguments("b.nested", bytes(TEXT.replaceAll(".+", "{\"host\":\"b\",\"event\":$0}"))),
        arguments("b.keyed", bytes(TEXT.replaceAll("(?m)^\\{", "{\"host\":\"b\","))),
        arguments("b.keyed-last", bytes("{\"set\":{\"x\":2},\"host\":\"b\"}")),
        arguments("b.prefixed", bytes("12:00 {\"set\":{\"x\":2}}")),
        arguments("b.idle", bytes("starting\n{\"init\":{\"x\":1}}")),
        arguments("b.log.zz", compressed("deflate", LOG)),
        arguments("b.log.lz4", join(new byte[] {2, 0x21, 0x4c, 0x18, 9, 0, 0, 0}, LOG)),
        arguments("b.jq", bytes("{\033[34;1m\"set\"\033[0m\033[1;39m:\033[0m{}}")),
        arguments("b.csv", bytes("7,\"{\"\"recv\"\":[]}\"")),
        arguments("b.spaced", bytes("{\"send\"\r\n  : []}")),
        arguments("c.out", bytes("INFO {\"seq\":1,\"set\":{\"y\":7}} (Node.java:41)")),
        arguments("a.out", LOG),
        arguments("README.md", LOG),
        arguments("core", new byte[100_000]),
        arguments("latin.txt", "caf\u00e9".getBytes(ISO_8859_1)),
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
        arguments("b.bin", compressed("zstd", host)),
        arguments("b.tbz", compressed("bzip2", tar(Map.of("inner", host)))),
        arguments("b.zip", zip("logs/b.log", LOG)),
        arguments("seed-2.tar", tar(Map.of("a.jsonl", bytes("{\"set\":{}}")))),
        arguments("cut.zst", Arrays.copyOf(compressed("zstd", host), 40)),
        arguments("cut.tar", Arrays.copyOf(tar(Map.of("core", new byte[9000])), 2000)),
        arguments("b.b64", Base64.getMimeEncoder().encode(LOG)),
        arguments("b.url", Base64.getUrlEncoder().encode(compressed("gz", host))),
        arguments("b.long", Base64.getMimeEncoder().encode(bytes(TEXT.repeat(9000)))),
        arguments("b.hex", bytes(HexFormat.of().formatHex(LOG) + "\n")),
        arguments("b.b32", new Base32().encode(LOG)),
        arguments("b.xxd", bytes("00000000: 7b22 696e 6974 223a 7b22 7822 3a30 7d7d")),
        arguments("b.uu", bytes("begin 644 b.jsonl\n")),
        arguments("b.log.asc", bytes("-----BEGIN PGP MESSAGE-----\n\njA0ECQMC\n")),
        arguments("b.tgz", new byte[0]),
        arguments("b.log.gz", new byte[0]),
        arguments("b.zip", bytes("404 Not Found")),
        arguments("b.7z", "7z\u00bc\u00af\u0027\u001c".getBytes(ISO_8859_1)));
  }

  static Stream<Arguments> bystanders() {
    return Stream.of(
        arguments("a.log", bytes("12:00 started: set x, send \"m1\": ok\n")),
        arguments("config.json", bytes("{\"mode\":\"set\",\"reset\":1,\"sets\":2}")),
        arguments("suite.toml", bytes("[init]\nquery = 'possibly label(p) == \"send\"'\n")),
        arguments("notes.txt", bytes("\ufeff" + "caf\u00e9 \ud83d\ude00\r\n".repeat(9000))),
        arguments("commit", bytes("54ea55972f0c4ad1b6e3a9c07d5e8f1234567890\n")),
        arguments("status", bytes("all tests passed\n")),
        arguments("ca.pem", bytes("-----BEGIN CERTIFICATE-----\nMIIBszCCAVmgAwIBAgIU\n")),
        arguments("hair.cutting", bytes("short")),
        arguments("empty", new byte[0]),
        arguments(".DS_Store", new byte[9]),
        arguments("sub/._notes", new byte[9]),
        arguments("Thumbs.db", new byte[9]));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("strays")
  void aFileThatMayHoldALogRejectsTheRunInEveryForm(String name, byte[] content) throws Exception {
    List<RunSource> forms = everyFormOfARunWith(name, content);
    List<Problem> problems = TestRuns.problems(forms.getFirst(), Limits.DEFAULT);

    assertThat(problems).map(Problem::file).containsExactly(name);
    assertThat(problems.getFirst().code()).isEqualTo(Problem.Code.MALFORMED);
    assertThat(problems.getFirst().message()).contains("rename", "manifest.json", "--ignore GLOB");
    for (RunSource run : forms) {
      assertThat(TestRuns.problems(run, Limits.DEFAULT)).isEqualTo(problems);
      assertThat(Traces.read(run.ignoring(new IgnoredFiles(List.of(name)))).warnings()).isEmpty();
    }
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("strays")
  void besideAManifestItIsNotRead(String name, byte[] content) throws Exception {
    byte[] manifest = bytes("{\"processes\":{\"a\":1}}");
    for (RunSource run : everyFormOfARunWith(Map.of(name, content, "manifest.json", manifest))) {
      assertThat(Traces.read(run).warnings()).hasSize(Archive.matters(name) ? 1 : 0);
    }
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("bystanders")
  void plainTextAndWhatTheSystemAddsAreIgnored(String name, byte[] content) throws Exception {
    for (RunSource run : everyFormOfARunWith(name, content)) {
      assertThat(Traces.read(run).warnings()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"b.cut.gz", "b.cut.1", "b.cut-20270110", "b.CUT", "old/b.cut~"})
  void aColumnLogUnderAnotherEndingEarnsAWarningBesideAManifest(String name) throws Exception {
    byte[] manifest = bytes("{\"processes\":{\"a\":1}}");
    for (RunSource run :
        everyFormOfARunWith(Map.of(name, new byte[9], "manifest.json", manifest))) {
      assertThat(Traces.read(run).warnings()).singleElement().asString().contains(name);
    }
  }

  @Test
  void aKeyIsFoundWhereverItLies() throws Exception {
    for (int before = (1 << 13) - 9; before < 1 << 16; before += before % 8192 == 0 ? 8183 : 1) {
      byte[] text = bytes(".".repeat(before) + "\"recv\" :");
      assertThat(OtherFiles.evidenceIn("notes", new ByteArrayInputStream(text)))
          .contains("\"recv\":");
    }
  }

  @Test
  void aManifestElsewhereSparesNothing() throws Exception {
    for (RunSource run : everyFormOfARunWith(Map.of("web/manifest.json", bytes("{}"), "b", LOG))) {
      assertThat(TestRuns.rejection(run)).containsExactly("malformed b:0");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "*.png, true", "shots, true", "./shots/, true", "shots/*, true", "**/*.png, true",
    "'*.{png,gif}', true", "shots/day/1.png, true", "*.gif, false", "r, false", "shot, false"
  })
  void aPatternMatchesAtAnyDepthBelowTheLogs(String glob, boolean matches) throws Exception {
    for (RunSource whole : everyFormOfARunWith("shots/day/1.png", new byte[9])) {
      RunSource run = whole.ignoring(new IgnoredFiles(List.of(glob)));
      var tar = new ByteArrayOutputStream();
      Traces.writeTar(run, tar);
      for (RunSource form : List.of(run, RunSource.ofTar("r", tar.toByteArray()))) {
        if (matches) {
          assertThat(Traces.read(form).warnings()).isEmpty();
        } else {
          assertThat(TestRuns.rejection(form)).containsExactly("malformed shots/day/1.png:0");
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"old/b.jsonl", "b.jsonl.gz", "manifest.json", "a.jsonl.lacks-an-event"})
  void noPatternHidesALogOrWhatIsKnownOfOne(String name) throws Exception {
    for (RunSource run : everyFormOfARunWith(name, bytes("{\"processes\":{\"b\":1}}"))) {
      assertThat(TestRuns.rejection(run.ignoring(new IgnoredFiles(List.of("*"))))).isNotEmpty();
    }
  }

  @Test
  void aRunThatWasStoredWithOneStaysReadableAndWarns() throws Exception {
    RunSource stored = RunSource.ofTar("r", tar(Map.of("a.jsonl", LOG, "b.json", LOG)));

    for (RunSource run : List.of(stored.asAccepted(), stored.asRepeated())) {
      assertThat(Traces.read(run).warnings()).singleElement().asString().contains("b.json");
    }
  }

  @Test
  void aRunThatIsKnownToLackAnEventIsRejected() throws Exception {
    for (RunSource run : everyFormOfARunWith("a.jsonl.lacks-an-event", new byte[0])) {
      assertThatThrownBy(() -> Traces.read(run.asRepeated()))
          .hasMessageContaining("lacks an event");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"b could not be started.jsonl", "a (unended 7f).jsonl.lacks-an-event"})
  void soIsOneWhoseMarkIsAFolder(String mark) throws Exception {
    Files.write(scratch.resolve("a.jsonl"), LOG);
    Files.createDirectory(scratch.resolve(mark));
    byte[] packed = tar(Map.of("run/a.jsonl", LOG, "run/" + mark + "/", new byte[0]));

    for (RunSource run : List.of(RunSource.of(scratch), RunSource.ofTar("r", packed))) {
      assertThatThrownBy(() -> Traces.read(run.ignoring(new IgnoredFiles(List.of("*")))))
          .hasMessageContaining(mark + ": its log lacks an event");
    }
  }

  @Test
  void aLinkToALogAndTheTargetOfOneAreNoFurtherLogs() throws Exception {
    Files.createSymbolicLink(scratch.resolve("a.jsonl"), Files.write(scratch.resolve("raw"), LOG));
    Files.createSymbolicLink(scratch.resolve("latest"), Path.of("a.jsonl"));

    assertThat(Traces.read(RunSource.of(scratch)).processNames()).containsExactly("a");
  }

  private List<RunSource> everyFormOfARunWith(String name, byte[] content) throws Exception {
    return everyFormOfARunWith(Map.of(name, content));
  }

  private List<RunSource> everyFormOfARunWith(Map<String, byte[]> others) throws Exception {
    var files = new HashMap<>(Map.of("r/a.jsonl", LOG));
    others.forEach((name, content) -> files.put("r/" + name, content));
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

  private static byte[] inDockersForm() {
    return escapedIn("{\"log\":\"$0\\\\n\",\"stream\":\"stdout\"}");
  }

  private static byte[] escapedIn(String envelope) {
    return bytes(TEXT.replace("\"", "\\\"").replaceAll(".+", envelope));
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
