package io.cutcheck.importer;

import static io.cutcheck.importer.OtlpImporterTest.export;
import static io.cutcheck.importer.OtlpImporterTest.read;
import static io.cutcheck.importer.OtlpImporterTest.rounded;
import static io.cutcheck.importer.OtlpImporterTest.span;
import static io.cutcheck.importer.OtlpImporterTest.timed;
import static io.cutcheck.importer.ShiVizImporterTest.trace;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.cutcheck.trace.StoredDoubts;
import io.cutcheck.trace.Trace;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever the importer doubts is a warning of the run that it writes. */
class OtlpDoubtsTest {
  private static final String SOUND = export("web", timed("a", "", "1", 1, 2, ""));

  static Stream<Arguments> doubtfulInputs() {
    String second = export("web", timed("b", "", "1", 3, 4, ""));
    return Stream.of(
        arguments(DoubtKind.LOST_EVENTS, with("gone", "1", "")),
        arguments(DoubtKind.LOST_EVENTS, with("gone", "2", ",'flags':257")),
        arguments(DoubtKind.LOST_EVENTS, with("", "1", ",'droppedLinksCount':1")),
        arguments(DoubtKind.LOST_EVENTS, with("", "1", ",'traceState':'a=b,ot=rv:1;th:c'")),
        arguments(DoubtKind.LOST_EVENTS, with("", "1", ",'traceState':'ot=r:9;p:4'")),
        arguments(DoubtKind.LOST_EVENTS, sampled("probabilistic", "0.01")),
        arguments(DoubtKind.LOST_EVENTS, sampled("ratelimiting", "2")),
        arguments(DoubtKind.LOST_EVENTS, marked("SampleRate", "int", "10")),
        arguments(
            DoubtKind.LOST_EVENTS,
            warnedByJaeger("trace has more than 9 spans, showing first 9 spans only")),
        arguments(DoubtKind.LOST_EVENTS, "{\"status\":\"PARTIAL\",\"trace\":" + SOUND + "}"),
        arguments(DoubtKind.ABSENT_CALLERS, with("gone", "2", "")),
        arguments(DoubtKind.ABSENT_CALLERS, with("gone", "1", ",'flags':769")),
        arguments(DoubtKind.ABSENT_CALLERS, with("b", "2", "")),
        arguments(DoubtKind.ABSENT_CALLERS, with("", "5", ",'links':[{'spanId':'gone'}]")),
        arguments(
            DoubtKind.GUESSED_ORDER,
            export("web", rounded("a", "", "1", 1, 5.5) + "," + rounded("b", "", "1", 5, 9))),
        arguments(
            DoubtKind.ODD_TIMES,
            export(
                "web", timed("a", "", "1", 50, 90, "") + "," + timed("b", "a", "1", 10, 20, ""))),
        arguments(DoubtKind.LOST_EVENTS, "\0\0\2\0%-512s".formatted(SOUND) + "\0".repeat(4096)),
        arguments(DoubtKind.LOST_EVENTS, SOUND + processedSpans(true)),
        arguments(DoubtKind.LOST_EVENTS, SOUND + failedExports("span")),
        arguments(DoubtKind.LOST_EVENTS, SOUND + startedSpans("DROP")),
        arguments(
            DoubtKind.GUESSED_ORDER,
            export(
                "web",
                span("a", "", "1", 200_317, 1_000_000, "")
                    + ","
                    + span("b", "", "1", 1_300_771, 3_000_000, ""))),
        arguments(
            DoubtKind.GUESSED_ORDER,
            export(
                "web",
                span("a", "", "1", 200_317, 1_400_001, "")
                    + ","
                    + span("b", "", "1", 1_000_000, 3_000_771, ""))),
        arguments(DoubtKind.ODD_TIMES, with("", "1", ",'events':[{'timeUnixNano':99000000}]")),
        arguments(
            DoubtKind.ODD_TIMES,
            export(
                "web",
                OtlpImporterTest.span("a", "", "1", 1_800_000_000_001L, 1_800_000_000_009L, ""))),
        arguments(
            DoubtKind.MERGED_INSTANCES, (SOUND + second).replace("service.instance.id", "team")),
        arguments(DoubtKind.MERGED_INSTANCES, (SOUND + second).replace(":\"1\"}", ":\"\"}")),
        arguments(
            DoubtKind.MERGED_INSTANCES,
            SOUND
                + second.replaceFirst(
                    "\"attributes\":\\[", "$0" + pair("process.pid", "int", "7") + ",")),
        arguments(DoubtKind.CHANGED_ATTRIBUTES, withValues("int", "20000", "double", "9.5")),
        arguments(DoubtKind.CHANGED_ATTRIBUTES, withValues("bool", "true", "string", "\"True\"")),
        arguments(
            DoubtKind.CHANGED_ATTRIBUTES,
            with(
                "",
                "1",
                ",'attributes':[%s,%s]".formatted(pair("n", "int", "1"), pair("n", "int", "2")))),
        arguments(
            DoubtKind.CHANGED_ATTRIBUTES,
            with("", "1", ",'attributes':[%s]".formatted(pair("cutcheck.doubt.x", "int", "1")))),
        arguments(DoubtKind.SKIPPED_INPUT, with("", "1", ",'status':{'statusCode':'ERROR'}")),
        arguments(DoubtKind.SKIPPED_INPUT, with("", "1", ",'parentId':'a'")));
  }

  @ParameterizedTest
  @MethodSource("doubtfulInputs")
  void aDoubtIsStoredWithTheRun(DoubtKind kind, String input) throws Exception {
    ImportResult imported = read(input);
    assertThat(imported.warnings()).singleElement().asString().endsWith("(" + kind + ")");
    assertThat(StoredDoubts.of(trace(imported)))
        .singleElement()
        .asString()
        .contains("(" + kind + ")");
    assertThat(trace(imported).warnings()).containsAll(StoredDoubts.of(trace(imported)));
    assertThat(trace(imported).sealed())
        .isEqualTo(kind != DoubtKind.LOST_EVENTS && kind != DoubtKind.ABSENT_CALLERS);
  }

  @ParameterizedTest
  @MethodSource("doubtfulInputs")
  void allButALossCanBeAccepted(DoubtKind kind, String input) throws Exception {
    OtlpImporter importer = new OtlpImporter();
    importer.add("t.json", input.getBytes(UTF_8));
    ImportResult imported =
        importer.finish(
            new ImportOptions(List.of(), EnumSet.of(kind, DoubtKind.UNCOUNTED_SPANS)),
            TimestampUnit.MS);
    assertThat(trace(imported).warnings().isEmpty()).isEqualTo(kind != DoubtKind.LOST_EVENTS);
    assertThat(imported.notes().stream().anyMatch(note -> note.startsWith("accepted (" + kind)))
        .isEqualTo(kind != DoubtKind.LOST_EVENTS);
  }

  @Test
  void aSoundInputHasNone() throws Exception {
    for (String input :
        List.of(
            SOUND,
            sampled("probabilistic", "1.0"),
            sampled("const", "1"),
            SOUND + failedExports("log"),
            SOUND + startedSpans("RECORD_AND_SAMPLE"),
            marked("SampleRate", "int", "1"),
            warnedByJaeger("clock skew adjustment disabled"),
            with("", "1", ",'traceState':'ot=p:0;r:9'"),
            with("0000000000000000", "2", ",'traceState':'ot=th:0','unknown':[]"),
            with("a", "1", "").replace("service.instance.id", "team"))) {
      assertThat(trace(read(input)).warnings()).as(input).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\n", "\uFEFF\r\n", "[]", "{\"trace\":{},\"metrics\":{}}"})
  void anEmptyFileIsALoss(String blank, @TempDir Path folder) throws Exception {
    OtlpImporter importer = new OtlpImporter();
    importer.add(Files.writeString(folder.resolve("a.json"), SOUND));
    importer.add(Files.writeString(folder.resolve("b.json"), blank));
    assertThat(trace(importer.finish(OtlpImporterTest.VOUCHED_FOR, TimestampUnit.MS)).sealed())
        .isFalse();
  }

  @Test
  void aFileOfMetricsIsNoLoss(@TempDir Path folder) throws Exception {
    OtlpImporter importer = new OtlpImporter();
    importer.add(Files.writeString(folder.resolve("a.json"), SOUND));
    importer.add(Files.writeString(folder.resolve("b.json"), "{\"resourceMetrics\":[{}]}"));
    assertThat(trace(importer.finish(OtlpImporterTest.VOUCHED_FOR, TimestampUnit.MS)).sealed())
        .isTrue();
  }

  @Test
  void aWholeDoubleIsTheIntegerThatAnotherSdkWrites() throws Exception {
    Trace trace = trace(read(withValues("int", "7", "double", "7.0")));
    assertThat(trace.warnings()).isEmpty();
    assertThat(trace.variables().get("n").valueAt(0, 1)).isEqualTo(7);
    assertThat(trace.variables().get("n").valueAt(1, 1)).isEqualTo(7);
  }

  @Test
  void aListReplacesTheValueBeforeIt() throws Exception {
    String list = "{\"values\":[{\"intValue\":1},{\"stringValue\":\"x\"}]}";
    Trace trace = trace(read(withValues("string", "\"1\"", "array", list)));
    assertThat(trace.strings().get(trace.variables().get("n").valueAt(1, 1)))
        .isEqualTo("[1,\"x\"]");
  }

  @Test
  void instancesThatShareAnIdGetAProcessEach() throws Exception {
    for (String key : List.of("process.pid", "service.namespace", "k8s.pod.name", "container.id")) {
      StringBuilder input = new StringBuilder();
      for (String value : List.of("11", "12")) {
        input.append(
            export("web", timed("s" + value, "", "1", 1, 2, ""))
                .replaceFirst("\"attributes\":\\[", "$0" + pair(key, "int", value) + ","));
      }
      Trace trace = trace(read(input.toString()));
      assertThat(trace.processNames()).containsExactly("web@1@11", "web@1@12");
      assertThat(trace.warnings()).isEmpty();
    }
  }

  @Test
  void timestampsKeepEveryNanosecondInTheUnitThatANoteNames() throws Exception {
    String span =
        OtlpImporterTest.span(
            "a", "", "1", 1_800_000_000_009_950_001L, 1_800_000_000_020_000_000L, "");
    OtlpImporter importer = new OtlpImporter();
    importer.add("t.json", export("web", span).getBytes(UTF_8));
    ImportResult inMillis = importer.finish(OtlpImporterTest.VOUCHED_FOR, TimestampUnit.MS);
    assertThat(inMillis.runs().getFirst().logs().get("web@1.jsonl"))
        .contains("\"ts\":1800000000009.950001,", "\"ts\":1800000000020,");
    assertThat(inMillis.notes()).anyMatch(note -> note.startsWith("ts is in milliseconds"));
    assertThat(
            trace(importer.finish(OtlpImporterTest.VOUCHED_FOR, TimestampUnit.NS))
                .timestamps()
                .floorOf(0))
        .isEqualTo(1_800_000_000_009_950_001L);
  }

  /** A sound span "a", and a span "b" with these fields. */
  private static String with(String parent, String kind, String more) {
    return SOUND + export("web", timed("b", parent, kind, 3, 4, more.replace('\'', '"')));
  }

  /** The attribute "n" on each of two processes. */
  private static String withValues(String type, String value, String otherType, String otherValue) {
    String attributes = ",\"attributes\":[%s]";
    return export("a", timed("a", "", "1", 1, 2, attributes.formatted(pair("n", type, value))))
        + export(
            "b", timed("b", "", "1", 1, 2, attributes.formatted(pair("n", otherType, otherValue))));
  }

  static String pair(String key, String type, String value) {
    return "{\"key\":\"%s\",\"value\":{\"%sValue\":%s}}".formatted(key, type, value);
  }

  private static String marked(String key, String type, String value) {
    return with("", "1", ",'attributes':[" + pair(key, type, value) + "]");
  }

  private static String warnedByJaeger(String text) {
    return marked("@jaeger@warnings", "array", "{'values':[{'stringValue':'" + text + "'}]}");
  }

  /** As Jaeger's clients mark the first span of a trace. */
  private static String sampled(String type, String rate) {
    String marks =
        pair("sampler.type", "string", "\"" + type + "\"")
            + ","
            + pair("sampler.param", "double", rate);
    return with("", "1", ",'attributes':[" + marks + "]");
  }

  static String processedSpans(boolean dropped) {
    return counter("processedSpans", pair("dropped", "bool", String.valueOf(dropped)));
  }

  private static String failedExports(String type) {
    return counter(
        "otlp.exporter.exported",
        pair("type", "string", '"' + type + '"') + "," + pair("success", "bool", "false"));
  }

  /** Counts the one span of a sound input. */
  private static String startedSpans(String result) {
    String service =
        pair("service.name", "string", "\"web\"")
            + ","
            + pair("service.instance.id", "string", "\"1\"");
    return counter(
            "otel.sdk.span.started",
            pair("otel.span.sampling_result", "string", '"' + result + '"'))
        .replace("442\"", "1\",\"timeUnixNano\":\"1990000000000000000\"")
        .replace(
            "{\"scopeMetrics", "{\"resource\":{\"attributes\":[" + service + "]},\"scopeMetrics");
  }

  private static String counter(String name, String attributes) {
    return """
    {"resourceMetrics":[{"scopeMetrics":[{"scope":{"name":"sdk"},"metrics":[
      {"name":"%s","sum":{"dataPoints":[{"asInt":"442","attributes":[%s]}]}}]}]}]}
    """
        .formatted(name, attributes);
  }
}
