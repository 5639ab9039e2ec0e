package io.cutcheck.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import com.google.protobuf.ByteString;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.trace.v1.Span;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OtlpImporterTest {
  /** These inputs have no counts, which are the subject of {@link SpanCountsTest}. */
  static final ImportOptions VOUCHED_FOR =
      new ImportOptions(List.of(), Set.of(DoubtKind.UNCOUNTED_SPANS));

  private static final String CALL = span("c1", "", "\"SPAN_KIND_CLIENT\"", 1_000, 1_100, "");

  @Test
  void aCallOrdersBothEndsWhateverTheClocksSay() throws Exception {
    Trace trace =
        ShiVizImporterTest.trace(
            read(export("web", CALL) + export("db", span("s1", "c1", "2", 5, 55, ""))));
    assertThat(trace.processNames()).containsExactly("db@1", "web@1");
    assertThat(links(trace)).containsExactly("db@1:2 to web@1:2", "web@1:1 to db@1:1");
  }

  @Test
  void aCallThatGaveUpIsNotOrderedAfterItsServer() throws Exception {
    String failed = span("c1", "", "3", 1_000, 1_100, ",\"status\":{\"code\":2}");
    for (String input :
        List.of(
            export("web", CALL) + export("db", span("s1", "c1", "2", 5, 500, "")),
            export("web", failed) + export("db", span("s1", "c1", "2", 5, 55, "")))) {
      assertThat(links(ShiVizImporterTest.trace(read(input)))).containsExactly("web@1:1 to db@1:1");
    }
  }

  @Test
  void aResponseLeftWhileTheCallLastedThoughItsServerSpanEndedLater() throws Exception {
    String ok = ",\"attributes\":[{\"key\":\"http.status_code\",\"value\":{\"intValue\":200}}]";
    String served = span("s1", "c1", "2", 5, 120, "") + "," + span("r1", "", "2", 90, 110, "");
    ImportResult imported =
        read(export("web", span("c1", "", "3", 1_001, 1_101, ok)) + export("db", served));
    assertThat(links(ShiVizImporterTest.trace(imported)))
        .containsExactly("db@1:2 to web@1:2", "web@1:1 to db@1:1");
    assertThat(imported.warnings()).singleElement(STRING).startsWith("1 server spans outlast");
  }

  @Test
  void countsOpenSpansAndKeepsAttributes() throws Exception {
    String inner =
        span(
            "i1",
            "c1",
            "1",
            1_000,
            1_000,
            """
            ,"events":[{"timeUnixNano":"1000","name":"locked","attributes":[{"key":"lock.id","value":{"intValue":"9"}}]}]\
            """);
    ImportResult imported =
        read(
            export(
                "web",
                inner + "," + CALL + "," + CALL + "," + span("n1", "gone", "1", 1_100, 1_200, "")));
    Trace trace = ShiVizImporterTest.trace(imported);
    Variable open = trace.variables().get("open_spans");
    assertThat(IntStream.rangeClosed(0, 7).mapToLong(state -> open.valueAt(0, state)))
        .containsExactly(0L, 1L, 2L, 2L, 1L, 0L, 1L, 0L);
    assertThat(trace.variables().get("lock.id").valueAt(0, 3)).isEqualTo(9);
    assertThat(imported.warnings()).anyMatch(text -> text.startsWith("1 spans have a parent that"));
    assertThat(imported.notes()).anyMatch(note -> note.startsWith("order assumed"));
  }

  @Test
  void consecutiveStepsStayInOrderWhenStartsAreRoundedDown() throws Exception {
    ImportResult imported =
        read(
            export(
                "pay",
                String.join(
                    ",",
                    rounded("acquire", "request", "3", 11, 15.6),
                    rounded("charge", "request", "1", 15, 20.3),
                    rounded("release", "request", "3", 20, 22.9),
                    rounded("request", "", "1", 10, 22.4))));
    assertThat(spanIds(imported, "pay"))
        .containsExactly(
            "request", "acquire", "acquire", "charge", "charge", "release", "release", "request");
    assertThat(imported.warnings())
        .singleElement(STRING)
        .contains("pay@1: the order of 3 of its 8 events is a guess", "1 ms", "event 4");
  }

  @Test
  void spansThatOverlapByMoreThanTheClockCouldErrStillOverlap() throws Exception {
    ImportResult imported =
        read(
            export("pay", rounded("a", "", "1", 11, 16.1) + "," + rounded("b", "", "1", 15, 20.3)));
    assertThat(spanIds(imported, "pay")).containsExactly("a", "b", "a", "b");
    assertThat(imported.warnings()).isEmpty();
  }

  @Test
  void theOrderOfExportSaysWhichSpanEndedFirst() throws Exception {
    String spans = rounded("release", "x", "2", 7, 7.3) + "," + rounded("grant", "y", "2", 1, 6.7);
    assertThat(spanIds(read(export("lock", spans)), "lock"))
        .containsExactly("grant", "release", "release", "grant");
  }

  @Test
  void aGuessGivesWayToACallBack() throws Exception {
    // By timestamps and by export, "out" ends before "back", which it is known to have waited for.
    String web = rounded("out", "", "3", 1, 5.2) + "," + rounded("back", "ask", "2", 5, 5.5);
    String db = rounded("ask", "serve", "3", 3, 3.9) + "," + rounded("serve", "out", "2", 2, 5.1);
    assertThat(spanIds(read(export("web", web) + export("db", db)), "web"))
        .containsExactly("out", "back", "back", "out");
  }

  @Test
  void aProcessThatOnlyWaitsForSuchACallBackKeepsItsOwnOrder() throws Exception {
    String web = rounded("out", "", "3", 1, 5.2) + "," + rounded("back", "ask", "2", 5, 5.5);
    String db = rounded("ask", "serve", "3", 3, 3.9) + "," + rounded("serve", "out", "2", 2, 5.1);
    String grant = rounded("grant", "acquire", "2", 8, 9.1);
    String app = rounded("acquire", "", "3", 1, 9.8) + "," + rounded("charge", "", "1", 10, 15.5);
    String all = export("app", app) + export("web", web + "," + grant) + export("db", db);
    assertThat(spanIds(read(all), "app")).containsExactly("acquire", "acquire", "charge", "charge");
  }

  /** A span as the JavaScript SDK reports it. The times are in milliseconds. */
  static String rounded(String id, String parent, String kind, long start, double end) {
    return span(id, parent, kind, start * 1_000_000, Math.round(end * 1_000_000), "");
  }

  private static List<String> spanIds(ImportResult imported, String service) {
    return Pattern.compile("\"span\":\"ab/(\\w+)")
        .matcher(imported.runs().getFirst().logs().get(service + "@1.jsonl"))
        .results()
        .map(found -> found.group(1))
        .toList();
  }

  @Test
  void aSpanDoesNotShowTheAttributeOfAnEarlierNamesake() throws Exception {
    String spans =
        timed("a", "", "1", 1, 2, attribute("lock", 7)) + "," + timed("b", "", "1", 3, 4, "");

    assertThat(read(export("web", spans)).runs().getFirst().logs().get("web@1.jsonl"))
        .containsSubsequence("\"lock\":7", "ab/b", "\"lock\":0");
  }

  @Test
  void oneCoarseSpanLeavesTheExactOnesAlone() throws Exception {
    String spans =
        String.join(
            ",",
            span("a", "", "1", 137, 5_400_211, ""),
            span("b", "", "1", 5_000_313, 9_000_077, ""),
            rounded("gc", "", "1", 100, 120));

    ImportResult imported = read(export("web", spans));

    assertThat(spanIds(imported, "web")).containsExactly("a", "b", "a", "b", "gc", "gc");
    assertThat(imported.warnings()).isEmpty();
  }

  @Test
  void refusesWhatIsNoTrace() {
    assertThatThrownBy(() -> read("{}\n{")).hasMessageStartingWith("t.json:2: not JSON");
    assertThatThrownBy(() -> read("{\"data\":[]}")).hasMessageContaining("no spans");
    assertThatThrownBy(() -> read(export("web", span("a", "", "1", 9, 8, ""))))
        .hasMessageContaining("ends before it starts");
    assertThatThrownBy(
            () ->
                read(
                    export("web", span("a", "b", "1", 1, 2, ""))
                        + export("db", span("b", "a", "1", 1, 2, ""))))
        .hasMessageContaining("causal_cycle");
  }

  @Test
  void instancesThatAreMergedIntoOneProcessEarnAWarning() throws Exception {
    String twoPods =
        export("web", span("a", "", "1", 1, 2, ""))
            + export("web", span("b", "", "1", 3, 4, ""))
                .replace("\"stringValue\":\"1\"", "\"stringValue\":\"2\"");
    assertThat(read(twoPods).warnings()).isEmpty();
    assertThat(read(twoPods).notes()).noneMatch(note -> note.contains("service.instance.id"));

    ImportResult merged = read(twoPods.replace("service.instance.id", "service.version"));
    assertThat(merged.warnings())
        .singleElement()
        .asString()
        .startsWith("web: 2 instances, which differ in service.version, are merged")
        .contains("service.instance.id");

    String lists =
        twoPods
            .replace("service.instance.id", "process.command_args")
            .replaceAll("\"stringValue\":\"\\d\"", "\"arrayValue\":{\"values\":[{$0}]}");
    assertThat(read(lists).warnings()).singleElement().asString().contains("process.command_args");
  }

  @Test
  void spansThatWouldFillTheHeapAreRefusedAndTheEarlierOnesKept() throws Exception {
    var importer = new OtlpImporter(15_000);
    String large =
        ",\"events\":[{\"name\":\"%s\",\"timeUnixNano\":1}]".formatted("x".repeat(10_000));
    byte[] first = export("web", span("a", "", "1", 1, 2, large)).getBytes(UTF_8);
    byte[] second = export("web", span("b", "", "1", 1, 2, large)).getBytes(UTF_8);
    importer.add("first", first);
    importer.add("a retry", first);

    assertThatThrownBy(() -> importer.add("second", second)).hasMessageContaining("fill the heap");
    assertThat(importer.finish(VOUCHED_FOR, TimestampUnit.MS).runs().getFirst().events())
        .isEqualTo(3);
  }

  @Test
  void anAttributeLeavesTheImportersOwnVariablesAlone() throws Exception {
    for (String key :
        List.of("service", "errors", "open_spans", "open.work", Trace.INFERRED_MESSAGES)) {
      ImportResult imported = read(export("web", span("a", "", "1", 1, 2, attribute(key, 7))));
      Trace trace = ShiVizImporterTest.trace(imported);
      assertThat(trace.variables().get("attribute." + key).valueAt(0, 1)).isEqualTo(7);
      assertThat(trace.variables().get("errors").valueAt(0, 1)).isZero();
      assertThat(imported.warnings()).singleElement(STRING).contains("attribute." + key);
    }
  }

  @Test
  void aLinkOrALateParentOrdersOnlyTheEndOfTheSpanThatWaited() throws Exception {
    String publish = export("a", timed("publish", "", "4", 900, 901, ""));
    String link = ",\"links\":[{\"traceId\":\"ab\",\"spanId\":\"publish\"}]";
    for (String receive :
        List.of(timed("r", "", "5", 0, 902, link), timed("r", "publish", "5", 0, 902, ""))) {
      assertThat(links(ShiVizImporterTest.trace(read(publish + export("b", receive)))))
          .containsExactly("a@1:1 to b@1:2");
    }
  }

  @Test
  void aServerThatEndsAfterItsCallerHasGoneIsNotOrderedBeforeThat() throws Exception {
    String ok = attribute("http.response.status_code", 200);
    assertThat(linksOfCall("", 99)).hasSize(2);
    assertThat(linksOfCall(ok, 102)).as("the clocks may differ by so much").hasSize(2);
    assertThat(
            List.of(
                linksOfCall("", 102),
                linksOfCall("", 900),
                linksOfCall(ok, 900),
                linksOfCall(attribute("http.response.status_code", 202), 99),
                linksOfCall(attribute("rpc.grpc.status_code", 1), 99)))
        .containsOnly(List.of("web@1:1 to db@1:1"));
  }

  @Test
  void norIsOneThatAnsweredAndThenWentOnForAMoment() throws Exception {
    String ok = attribute("http.response.status_code", 200);
    assertThat(linksOfCall(ok, 104)).containsExactly("db@1:1 to web@1:2", "web@1:1 to db@1:1");

    String outlasting = timed("s", "c", "2", 4, 120, "") + "," + timed("w", "", "1", 102, 103, "");
    ImportResult imported =
        read(export("web", timed("c", "", "3", 0, 100, ok)) + export("db", outlasting));
    assertThat(links(ShiVizImporterTest.trace(imported)))
        .containsExactly("db@1:1 to web@1:2", "web@1:1 to db@1:1");
  }

  @Test
  void whatAnSdkSaysThatItHasDroppedLeavesTheRunUnsealed() throws Exception {
    for (String dropped :
        List.of(
            ",\"droppedEventsCount\":1",
            ",\"droppedAttributesCount\":1",
            ",\"events\":[{\"timeUnixNano\":1,\"droppedAttributesCount\":1}]")) {
      ImportResult imported = read(export("web", span("a", "", "1", 1, 2, dropped)));
      assertThat(ShiVizImporterTest.trace(imported).sealed()).isFalse();
      assertThat(imported.warnings()).singleElement(STRING).contains("dropped");
    }

    var span = Span.newBuilder().setSpanId(ByteString.copyFromUtf8("a")).setEndTimeUnixNano(2);
    var request = ExportTraceServiceRequest.newBuilder();
    request
        .addResourceSpansBuilder()
        .addScopeSpansBuilder()
        .addSpans(span.setDroppedEventsCount(1));
    var importer = new OtlpImporter();
    importer.add("t.bin", request.build().toByteArray());
    assertThat(ShiVizImporterTest.trace(importer.finish(VOUCHED_FOR, TimestampUnit.MS)).sealed())
        .isFalse();
  }

  @Test
  void aSpanWithoutTimesAndSpansUnderASecondKeyAreRefused() {
    String whole = export("web", span("a", "", "1", 1, 2, ""));
    assertThatThrownBy(() -> read(whole.replace("TimeUnixNano", "Time")))
        .hasMessageContaining("has no end");
    assertThatThrownBy(() -> read(whole.replace("]}]}]}", "],\"spans\":[]}]}]}") + whole))
        .hasMessageContaining("Duplicate");
  }

  @Test
  void bytesThatAreNotUtf8StayDifferent() throws Exception {
    var importer = new OtlpImporter();
    for (String city : List.of("Z\u00fcrich", "Z\u00e4rich")) {
      String more =
          ",\"attributes\":[{\"key\":\"c\",\"value\":{\"stringValue\":\"" + city + "\"}}]";
      String id = "" + city.hashCode();
      importer.add("t.json", export("s" + id, span(id, "", "1", 1, 2, more)).getBytes(ISO_8859_1));
    }
    Variable city =
        ShiVizImporterTest.trace(importer.finish(VOUCHED_FOR, TimestampUnit.MS))
            .variables()
            .get("c");
    assertThat(city.valueAt(0, 1)).isNotEqualTo(city.valueAt(1, 1));
  }

  @Test
  void aPidWithoutAHostDoesNotTellInstancesApart() throws Exception {
    String pod = export("web", span("a", "", "1", 1, 2, "") + "," + span("b", "", "1", 3, 4, ""));
    assertThat(read(pod.replace("service.instance.id", "process.pid")).warnings())
        .anyMatch(note -> note.contains("merged into one process"));
  }

  @Test
  void anIntegerThatCannotBeReadIsNotTakenForZero() throws Exception {
    String sound = export("web", span("a", "", "1", 1, 2, attribute("n", 77)));
    for (String odd : List.of("{\"low\":5,\"high\":0}", "\"18446744073709551615\"", "\"many\"")) {
      assertThatThrownBy(() -> read(sound.replace("77", odd))).hasMessageContaining("\"n\"");
    }
    for (String usual : List.of("\"-77\"", "-77.0", "\"-7.7e1\"")) {
      Trace trace = ShiVizImporterTest.trace(read(sound.replace("77", usual)));
      assertThat(trace.variables().get("n").valueAt(0, 1)).isEqualTo(-77);
    }
  }

  @Test
  void aSpanEventIsNotMovedIntoItsSpanInSilence() throws Exception {
    String event = ",\"events\":[{\"name\":\"release\",\"timeUnixNano\":%d}]";
    assertThat(
            read(export("web", timed("a", "", "1", 50, 60, event.formatted(7_000_000)))).warnings())
        .singleElement(STRING)
        .startsWith("1 span events lie outside their spans");
    assertThat(
            read(export("web", timed("a", "", "1", 50, 60, event.formatted(60_900_000))))
                .warnings())
        .isEmpty();
  }

  /** The call lasts from 0 to 100 ms, and is served in 10. */
  private static List<String> linksOfCall(String attributes, long served) throws Exception {
    return links(
        ShiVizImporterTest.trace(
            read(
                export("web", timed("c", "", "3", 0, 100, attributes))
                    + export("db", timed("s", "c", "2", served - 10, served, "")))));
  }

  /** The times are in milliseconds, by a fine clock. */
  static String timed(String id, String parent, String kind, long start, long end, String more) {
    return span(id, parent, kind, start * 1_000_000 + 1, end * 1_000_000 + 1, more);
  }

  private static String attribute(String key, long value) {
    return ",\"attributes\":[{\"key\":\"" + key + "\",\"value\":{\"intValue\":" + value + "}}]";
  }

  static List<String> links(Trace trace) {
    return IntStream.range(0, trace.messages().count())
        .mapToObj(
            m ->
                place(trace, trace.messages().sendEvent(m))
                    + " to "
                    + place(trace, trace.messages().receiveEvent(m)))
        .toList();
  }

  private static String place(Trace trace, int event) {
    return trace.processNames().get(trace.events().processOf(event))
        + ":"
        + trace.events().numberOf(event);
  }

  static String span(String id, String parent, String kind, long start, long end, String more) {
    return """
    {"traceId":"ab","spanId":"%s","parentSpanId":"%s","name":"work","kind":%s,
     "startTimeUnixNano":"%d","endTimeUnixNano":%d%s}\
    """
        .formatted(id, parent, kind, start, end, more);
  }

  static String export(String service, String spans) {
    return """
    {"resourceSpans":[{"resource":{"attributes":[
      {"key":"service.name","value":{"stringValue":"%s"}},
      {"key":"service.instance.id","value":{"stringValue":"1"}}]},
     "scopeSpans":[{"spans":[%s]}]}]}
    """
        .formatted(service, spans);
  }

  static ImportResult read(String text) throws Exception {
    OtlpImporter importer = new OtlpImporter();
    importer.add("t.json", text.getBytes(UTF_8));
    return importer.finish(VOUCHED_FOR, TimestampUnit.MS);
  }
}
