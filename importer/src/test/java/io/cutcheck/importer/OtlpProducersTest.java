package io.cutcheck.importer;

import static io.cutcheck.importer.OtlpImporterTest.export;
import static io.cutcheck.importer.OtlpImporterTest.links;
import static io.cutcheck.importer.OtlpImporterTest.read;
import static io.cutcheck.importer.OtlpImporterTest.timed;
import static io.cutcheck.importer.ShiVizImporterTest.trace;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.trace.v1.ScopeSpans;
import io.opentelemetry.proto.trace.v1.Span;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What real producers and stores write is read, and the rest is refused with its cause. */
class OtlpProducersTest {
  private static final String REQUEST =
      """
      {"resourceSpans":[{"scopeSpans":[{"scope":{"name":"app"},"spans":[
        {"traceId":"ab","spanId":"00000000000000ff","name":"work","kind":2,"status":{"code":2},
         "attributes":[{"key":"order","value":{"boolValue":true}}],
         "startTimeUnixNano":"1800000000000000137","endTimeUnixNano":"1800000000050000137"}]}]}]}\
      """;

  @Test
  void wrappersAndSpellingsGiveTheSameSpans() throws Exception {
    for (String form :
        List.of(
            REQUEST.replace("resourceSpans", "batches"),
            "{\"result\":" + REQUEST + "}",
            "{\"trace\":" + REQUEST + ",\"metrics\":{\"inspectedBytes\":\"9\"}}",
            "\n[" + REQUEST + "]",
            "\t" + REQUEST,
            REQUEST
                .replace("scopeSpans", "instrumentationLibrarySpans")
                .replace("\"scope\"", "\"instrumentationLibrary\""),
            REQUEST
                .replace("Spans", "_spans")
                .replace("Id", "_id")
                .replace("TimeUnixNano", "_time_unix_nano"),
            REQUEST.replace("00000000000000ff", "AAAAAAAAAP8="),
            REQUEST
                .replace("\"code\":2", "\"code\":\"ERROR\"")
                .replace("\"kind\":2", "\"kind\":\"Server\""),
            REQUEST.replace("\"1800000000000000137\"", "1.800000000000000137e18"))) {
      assertThat(decode(form.getBytes(UTF_8))).as(form).isEqualTo(decode(REQUEST.getBytes(UTF_8)));
    }
    assertThat(decode(REQUEST.getBytes(UTF_16))).isEqualTo(decode(REQUEST.getBytes(UTF_8)));
  }

  @Test
  void theCollectorCompressesEachRequestByItself() throws Exception {
    var span = Span.newBuilder().setSpanId(ByteString.fromHex("0c")).setEndTimeUnixNano(7);
    var request = ExportTraceServiceRequest.newBuilder();
    request.addResourceSpansBuilder().addScopeSpansBuilder().addSpans(span);
    for (byte[] plain : List.of(REQUEST.getBytes(UTF_8), request.build().toByteArray())) {
      byte[] part = Zstd.compress(plain);
      ByteBuffer file = ByteBuffer.allocate(2 * (Integer.BYTES + part.length));
      file.putInt(part.length).put(part).putInt(part.length).put(part);
      assertThat(decode(file.array())).hasSize(2).containsOnly(decode(plain).getFirst());
      assertThatThrownBy(
              () ->
                  OtlpDecoder.decode(
                      "in",
                      file.array(),
                      new OtlpLimits(2 * plain.length - 1, 999),
                      new SpanCounts(),
                      new ImportDoubts()))
          .hasMessageContaining("when decompressed");
      file.putInt(Integer.BYTES + part.length, part.length + 1);
      assertThatThrownBy(() -> decode(file.array())).hasMessageContaining("cut off");
    }
  }

  @Test
  void protobufFromBeforeScopesIsRead() throws Exception {
    var span = Span.newBuilder().setSpanId(ByteString.fromHex("0c")).setEndTimeUnixNano(7);
    ByteString scope = ScopeSpans.newBuilder().addSpans(span).build().toByteString();
    var field = UnknownFieldSet.Field.newBuilder().addLengthDelimited(scope).build();
    var request = ExportTraceServiceRequest.newBuilder();
    request
        .addResourceSpansBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(1000, field).build());
    assertThat(decode(request.build().toByteArray()))
        .extracting(OtlpSpan::id)
        .containsExactly("/0c");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "code":2 | "code":"FAILED" | spans[0].status.code is "FAILED"; expected one of
          "code":2 | "code":7 | spans[0].status.code is 7
          {"code":2} | "ERROR" | spans[0].status is "ERROR"; expected an object
          "kind":2 | "kind":"remote" | spans[0].kind is "remote"
          {"boolValue":true} | "7" | attributes["order"].value is "7"; expected an object, as in
          {"boolValue":true} | {"boolValue":"yes"} | attributes["order"].value.boolValue is "yes"
          {"boolValue":true} | {"doubleValue":"many"} | value.doubleValue is "many"; expected a number
          {"boolValue":true} | {"stringValue":{"a":1}} | value.stringValue is {"a":1}; expected a string
          {"boolValue":true} | {"type":"BOOL"} | value.type is no type of value
          {"boolValue":true} | {"intValue":1,"boolValue":true} | expected one value
          "kind":2 | "events":{"name":"x"} | spans[0].events is {"name":"x"}; expected a list
          "kind":2 | "span_id":"1" | expected one value for spanId
          "1800000000000000137" | "2027-01-08T10:00:00Z" | spans[0].startTimeUnixNano is "2027
          "1800000000000000137" | "1e999999999" | spans[0].startTimeUnixNano is "1e9
          "1800000000000000137" | null | has no startTimeUnixNano
          "1800000000000000137" | "11651379494838206464" | startTimeUnixNano before 1970
          "1800000000000000137" | 1800000000000 | lasts over a year
          "00000000000000ff" | "0000000000000000" | has no spanId
          "scopeSpans" | "scopes" | no spans can be read from resourceSpans[0].scopes
          {"resourceSpans" | {"data":[{"spans":[1]}],"resourceSpans" | Jaeger's own format
          {"resourceSpans" | {"error":{"code":5},"resourceSpans" | no spans can be read from "error"
          """)
  void aRefusalNamesTheFieldAndTheCause(String sound, String odd, String message) {
    assertThatThrownBy(() -> read(REQUEST.replace(sound, odd)))
        .isInstanceOf(ImportException.class)
        .hasMessageContaining(message);
  }

  @Test
  void anotherPackingIsNamed() {
    assertThatThrownBy(() -> decode("PK\3\4".getBytes(UTF_8))).hasMessageContaining("zip archive");
  }

  /** The server's span ends 2 ms after the call, which was either answered or abandoned. */
  @ParameterizedTest
  @CsvSource({
    "rpc.grpc.status_code, 0, 4",
    "rpc.response.status_code, OK, DEADLINE_EXCEEDED",
    "rpc.status_code, OK, CANCELLED",
    "http.status_code, 200, 0"
  })
  void eachNameOfACallsStatusCounts(String key, String answered, String abandoned)
      throws Exception {
    assertThat(linksOfCall(key, answered, 102)).hasSize(2);
    assertThat(linksOfCall(key, abandoned, 99)).hasSize(1);
  }

  @Test
  void anErrorMayBeAnAttribute() throws Exception {
    String marked = ",\"attributes\":[" + OtlpDoubtsTest.pair("error", "bool", "true") + "]";
    var trace = trace(read(export("web", timed("a", "", "1", 1, 2, marked))));
    assertThat(trace.variables().get("errors").valueAt(0, 2)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"connection refused, 1", "500, 1", "False, 0", "0, 0", "'', 0"})
  void zipkinsErrorAttributeIsTheMessage(String text, int errors) throws Exception {
    String marked =
        ",\"attributes\":[" + OtlpDoubtsTest.pair("error", "string", "\"" + text + "\"") + "]";
    var trace = trace(read(export("web", timed("a", "", "1", 1, 2, marked))));
    assertThat(trace.variables().get("errors").valueAt(0, 2)).isEqualTo(errors);
  }

  @Test
  void aServerMayShareItsSpansIdWithTheCall() throws Exception {
    String web =
        export(
            "web", timed("c", "root", "3", 1, 100, "") + "," + timed("root", "", "1", 0, 101, ""));
    for (String parent : List.of("root", "c", "")) {
      String db =
          export(
              "db", timed("c", parent, "2", 10, 90, "") + "," + timed("w", "c", "1", 20, 30, ""));
      for (String input : List.of(web + db, db + web + db)) {
        assertThat(links(trace(read(input))))
            .containsExactly("db@1:4 to web@1:3", "web@1:2 to db@1:1");
        assertThat(read(input).warnings()).isEmpty();
      }
    }
    assertThatThrownBy(() -> read(web + export("db", timed("root", "", "2", 10, 90, ""))))
        .hasMessageContainingAll("two different spans", "web@1", "db@1");
  }

  private static List<String> linksOfCall(String key, String status, long served) throws Exception {
    String pair = OtlpDoubtsTest.pair(key, "string", '"' + status + '"');
    String call = timed("c", "", "3", 0, 100, ",\"attributes\":[" + pair + "]");
    return links(
        trace(
            read(
                export("web", call)
                    + export("db", timed("s", "c", "2", served - 10, served, "")))));
  }

  private static List<OtlpSpan> decode(byte[] input) throws Exception {
    ImportDoubts doubts = new ImportDoubts();
    List<OtlpSpan> spans =
        OtlpDecoder.decode("in", input, OtlpLimits.FILE, new SpanCounts(), doubts);
    assertThat(doubts.warnings()).isEmpty();
    return spans;
  }
}
