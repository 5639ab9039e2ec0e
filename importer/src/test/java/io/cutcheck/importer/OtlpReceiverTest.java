package io.cutcheck.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.context.Context;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.exporter.otlp.trace.OtlpGrpcSpanExporter;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.metrics.v1.MetricsData;
import io.opentelemetry.proto.trace.v1.ScopeSpans;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Points OpenTelemetry's Java SDK at the receiver. */
class OtlpReceiverTest {
  private static final InetSocketAddress ANY_PORT = new InetSocketAddress("127.0.0.1", 0);

  private static final String ONE_SPAN =
      """
      {"resourceSpans":[{"scopeSpans":[{"spans":[{"spanId":"1","endTimeUnixNano":"2"}]}]}]}
      """;

  private final OtlpImporter importer = new OtlpImporter();

  @ParameterizedTest
  @CsvSource({"http,none", "http,gzip", "grpc,none", "grpc,gzip"})
  void theJavaSdkCanExportToIt(String protocol, String compression) throws Exception {
    try (OtlpReceiver receiver = new OtlpReceiver(ANY_PORT, importer);
        SdkTracerProvider web = sdk("web", exporter(receiver.endpoint(), protocol, compression));
        SdkTracerProvider db = sdk("db", exporter(receiver.endpoint(), protocol, compression))) {
      Span call = web.get("test").spanBuilder("call").setSpanKind(SpanKind.CLIENT).startSpan();
      Span serve =
          db.get("test")
              .spanBuilder("serve")
              .setSpanKind(SpanKind.SERVER)
              .setParent(Context.root().with(call))
              .setAttribute("rows", 3)
              .startSpan();
      serve.addEvent("locked", Attributes.builder().put("exclusive", true).build());
      serve.setStatus(StatusCode.ERROR).end();
      call.end();
      assertThat(web.forceFlush().join(1, MINUTES).isSuccess()).isTrue();
      assertThat(db.forceFlush().join(1, MINUTES).isSuccess()).isTrue();
    }
    Map<String, String> logs =
        importer.finish(OtlpImporterTest.VOUCHED_FOR, TimestampUnit.MS).runs().getFirst().logs();
    assertThat(logs).containsOnlyKeys("db.jsonl", "web.jsonl");
    assertThat(logs.get("db.jsonl"))
        .containsSubsequence(
            "start serve",
            "\"recv\"",
            "\"rows\":3",
            "\"exclusive\":true",
            "\"send\"",
            "\"errors\":1");
    assertThat(logs.get("web.jsonl")).containsSubsequence("\"send\"", "end call", "\"recv\"");
  }

  @Test
  void aBadExportIsRefusedAndReportedAndTheOthersAreKept() throws Exception {
    String good =
        """
        {"resourceSpans":[{"scopeSpans":[{"spans":[{"spanId":"1","endTimeUnixNano":"2"}]}]}]}
        """;
    try (OtlpReceiver receiver = new OtlpReceiver(ANY_PORT, importer)) {
      assertThat(post(receiver, "/v1/traces", "application/json", good)).isEqualTo(200);
      assertThat(post(receiver, "/v1/metrics", "application/json", "{}")).isEqualTo(200);
      assertThat(post(receiver, "/v1/traces", "application/json", "{")).isEqualTo(400);
      assertThat(post(receiver, "/v1/traces", "text/plain", good)).isEqualTo(400);
      assertThat(post(receiver, "/traces", "application/json", good)).isEqualTo(404);
    }
    ImportResult imported = importer.finish(OtlpImporterTest.VOUCHED_FOR, TimestampUnit.MS);
    assertThat(imported.runs().getFirst().events()).isEqualTo(2);
    assertThat(imported.warnings()).anyMatch(text -> text.startsWith("3 exports were refused"));
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void spansThatAnSdkCountsAsDroppedLeaveTheRunUnsealed(boolean dropped) throws Exception {
    try (OtlpReceiver receiver = new OtlpReceiver(ANY_PORT, importer)) {
      post(receiver, "/v1/traces", "application/json", ONE_SPAN);
      String metrics = OtlpDoubtsTest.processedSpans(dropped);
      assertThat(post(receiver, "/v1/metrics", "application/json", metrics)).isEqualTo(200);
    }

    ImportResult imported = importer.finish(OtlpImporterTest.VOUCHED_FOR, TimestampUnit.MS);
    assertThat(ShiVizImporterTest.trace(imported).sealed()).isEqualTo(!dropped);
  }

  @Test
  void soDoTheyInProtobufAndUnderTheNewerName() throws Exception {
    var metrics = MetricsData.newBuilder();
    metrics
        .addResourceMetricsBuilder()
        .addScopeMetricsBuilder()
        .addMetricsBuilder()
        .setName("otel.sdk.processor.span.processed")
        .getSumBuilder()
        .addDataPointsBuilder()
        .setAsInt(1)
        .addAttributesBuilder()
        .setKey("error.type");
    importer.add("spans", ONE_SPAN.getBytes(UTF_8));
    importer.addMetrics("metrics", metrics.build().toByteArray());

    ImportResult imported = importer.finish(OtlpImporterTest.VOUCHED_FOR, TimestampUnit.MS);
    assertThat(ShiVizImporterTest.trace(imported).sealed()).isFalse();
  }

  /** Each is a few kilobytes, and under the limit on bytes when it is decompressed. */
  @Test
  void anExportOfMillionsOfEmptyPartsIsRefusedBeforeTheyAreBuilt() throws Exception {
    byte[] json = ("{\"resourceSpans\":[" + "{},".repeat(3_000_000) + "{}]}").getBytes(UTF_8);
    var protobuf = ExportTraceServiceRequest.newBuilder();
    protobuf
        .addResourceSpansBuilder()
        .addAllScopeSpans(Collections.nCopies(3_000_000, ScopeSpans.getDefaultInstance()));
    try (OtlpReceiver receiver = new OtlpReceiver(ANY_PORT, importer)) {
      for (byte[] bomb : List.of(json, protobuf.build().toByteArray())) {
        assertThat(post(receiver, "Host: localhost", Zstd.compress(bomb)))
            .startsWith("HTTP/1.1 400")
            .contains("export smaller batches");
      }
    }
  }

  @Test
  void aWebPageCannotAddSpans() throws Exception {
    byte[] empty = "{}".getBytes(UTF_8);
    try (OtlpReceiver receiver = new OtlpReceiver(ANY_PORT, importer)) {
      for (String foreign :
          List.of("Host: evil.example", "Host: 127.0.0.1\r\nOrigin: http://evil.example")) {
        assertThat(post(receiver, foreign, empty)).startsWith("HTTP/1.1 403");
      }
      for (String own : List.of("localhost:4318", "[::1]:4318", "host.docker.internal")) {
        assertThat(post(receiver, "Host: " + own, empty)).startsWith("HTTP/1.1 200");
      }
    }
  }

  /** The whole answer. Java's HTTP client would not send these headers. */
  private static String post(OtlpReceiver receiver, String headers, byte[] body) throws Exception {
    try (var socket = new Socket(receiver.endpoint().getHost(), receiver.endpoint().getPort())) {
      String head =
          "POST /v1/traces HTTP/1.1\r\nContent-Type: application/json\r\nConnection: close\r\n"
              + (headers + "\r\nContent-Length: " + body.length + "\r\n\r\n");
      var out = new BufferedOutputStream(socket.getOutputStream());
      out.write(head.getBytes(UTF_8));
      out.write(body);
      out.flush();
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static int post(OtlpReceiver receiver, String path, String type, String body)
      throws Exception {
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpRequest request =
          HttpRequest.newBuilder(receiver.endpoint().resolve(path))
              .header("Content-Type", type)
              .POST(HttpRequest.BodyPublishers.ofString(body))
              .build();
      return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }

  private static SpanExporter exporter(URI endpoint, String protocol, String compression) {
    return protocol.equals("grpc")
        ? OtlpGrpcSpanExporter.builder()
            .setEndpoint(endpoint.toString())
            .setCompression(compression)
            .build()
        : OtlpHttpSpanExporter.builder()
            .setEndpoint(endpoint + "/v1/traces")
            .setCompression(compression)
            .build();
  }

  private static SdkTracerProvider sdk(String service, SpanExporter exporter) {
    return SdkTracerProvider.builder()
        .setResource(Resource.builder().put("service.name", service).build())
        .addSpanProcessor(BatchSpanProcessor.builder(exporter).build())
        .build();
  }

  @Test
  void anExportThatOutlastsTheStopIsCutOffAndTheOthersAreKept() throws Exception {
    try (var slow = new Socket()) {
      try (OtlpReceiver receiver = new OtlpReceiver(ANY_PORT, importer)) {
        assertThat(post(receiver, "/v1/traces", "application/json", ONE_SPAN)).isEqualTo(200);
        beginExport(slow, receiver);
        Thread.startVirtualThread(() -> trickle(slow));
      }
      assertOneSpanIsKeptAndOneExportLost();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "/, resourceSpans, resourceSpans",
    "//v1/traces, resourceSpans, resourceSpans",
    "/v1/traces, resourceSpans, resourceSpan",
    "/v1/traces, scopeSpans, scopeSpan",
    "/v1/traces, \"spans, \"spanList"
  })
  void anExportThatIsNotStoredLeavesTheRunUnsealed(String path, String key, String spelt)
      throws Exception {
    try (OtlpReceiver receiver = new OtlpReceiver(ANY_PORT, importer)) {
      assertThat(post(receiver, "/v1/traces", "application/json", ONE_SPAN)).isEqualTo(200);
      assertThat(post(receiver, "/v1/metrics", "text/plain", "")).isEqualTo(400);
      String other = ONE_SPAN.replace(key, spelt);
      assertThat(post(receiver, receiver.endpoint() + path, "application/json", other))
          .isBetween(400, 404);
    }
    assertOneSpanIsKeptAndOneExportLost();
  }

  @Test
  void anExportThatBreaksOffLeavesTheRunUnsealed() throws Exception {
    try (OtlpReceiver receiver = new OtlpReceiver(ANY_PORT, importer);
        var broken = new Socket()) {
      assertThat(post(receiver, "/v1/traces", "application/json", ONE_SPAN)).isEqualTo(200);
      beginExport(broken, receiver);
    }
    assertOneSpanIsKeptAndOneExportLost();
  }

  @Test
  void anExportWhoseHeaderIsNotWholeAtTheEndLeavesTheRunUnsealed() throws Exception {
    try (var socket = new Socket();
        OtlpReceiver receiver = new OtlpReceiver(ANY_PORT, importer)) {
      assertThat(post(receiver, "/v1/traces", "application/json", ONE_SPAN)).isEqualTo(200);
      socket.connect(new InetSocketAddress("127.0.0.1", receiver.endpoint().getPort()));
      socket.getOutputStream().write("POST /v1/traces HTTP/1.1\r\nHo".getBytes(UTF_8));
    }
    assertThat(importer.finish(OtlpImporterTest.VOUCHED_FOR, TimestampUnit.MS).warnings())
        .anyMatch(text -> text.contains("still arriving"));
  }

  @Test
  void exportsThatWereSentBeforeTheEndAreKeptThoughNobodyAwaitsTheAnswers() throws Exception {
    int exports = 40;
    try (OtlpReceiver receiver = new OtlpReceiver(ANY_PORT, importer)) {
      for (int i = 1; i <= exports; i++) {
        String body = ONE_SPAN.replace("\"1\"", "\"" + i + "\"");
        String head = "POST /v1/traces HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n";
        String export = head.formatted(body.length()) + "Content-Type: application/json\r\n\r\n";
        try (var socket = new Socket("127.0.0.1", receiver.endpoint().getPort())) {
          socket.getOutputStream().write((export + body).getBytes(UTF_8));
        }
      }
    }
    assertThat(
            importer
                .finish(OtlpImporterTest.VOUCHED_FOR, TimestampUnit.MS)
                .runs()
                .getFirst()
                .events())
        .isEqualTo(2 * exports);
  }

  @Test
  void soAreSeveralOnOneConnection() throws Exception {
    int exports = 8;
    var all = new StringBuilder();
    for (int i = 1; i <= exports; i++) {
      String body = ONE_SPAN.replace("\"1\"", "\"" + i + "\"");
      all.append(
              "POST /v1/traces HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n")
          .append("Content-Length: %d\r\n\r\n%s".formatted(body.length(), body));
    }
    try (OtlpReceiver receiver = new OtlpReceiver(ANY_PORT, importer);
        var socket = new Socket("127.0.0.1", receiver.endpoint().getPort())) {
      socket.getOutputStream().write(all.toString().getBytes(UTF_8));
    }
    assertThat(
            importer
                .finish(OtlpImporterTest.VOUCHED_FOR, TimestampUnit.MS)
                .runs()
                .getFirst()
                .events())
        .isEqualTo(2 * exports);
  }

  @Test
  void andHundredsOfStreamsThatBeginBeforeTheSenderHasHeardOfAnyLimit() throws Exception {
    int exports = 400;
    var all = new ByteArrayOutputStream();
    all.writeBytes("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(UTF_8));
    all.writeBytes(frame(4, 0, 0, ""));
    // In HPACK: POST, http, and then the path, the authority and the content's type.
    String headers = "\203\206\4\12/v1/traces\1\11localhost\17\20\20application/json";
    for (int i = 0; i < exports; i++) {
      all.writeBytes(frame(1, 4, 2 * i + 1, headers));
    }
    for (int i = 0; i < exports; i++) {
      all.writeBytes(frame(0, 1, 2 * i + 1, ONE_SPAN.replace("\"1\"", "\"1" + i + "\"")));
    }
    try (var socket = new Socket();
        OtlpReceiver receiver = new OtlpReceiver(ANY_PORT, importer)) {
      socket.connect(new InetSocketAddress("127.0.0.1", receiver.endpoint().getPort()));
      socket.getOutputStream().write(all.toByteArray());
    }
    ImportResult imported = importer.finish(OtlpImporterTest.VOUCHED_FOR, TimestampUnit.MS);
    assertThat(imported.runs().getFirst().events() == 2 * exports || !imported.warnings().isEmpty())
        .as("all are kept, or the loss is told")
        .isTrue();
  }

  private static byte[] frame(int type, int flags, int stream, String payload) {
    return ByteBuffer.allocate(9 + payload.length())
        .putInt(payload.length() << 8 | type)
        .put((byte) flags)
        .putInt(stream)
        .put(payload.getBytes(ISO_8859_1))
        .array();
  }

  private void assertOneSpanIsKeptAndOneExportLost() throws Exception {
    ImportResult imported = importer.finish(OtlpImporterTest.VOUCHED_FOR, TimestampUnit.MS);
    assertThat(imported.runs().getFirst().events()).isEqualTo(2);
    assertThat(imported.warnings()).anyMatch(text -> text.startsWith("1 exports were refused"));
    assertThat(ShiVizImporterTest.trace(imported).sealed()).isFalse();
  }

  /** Returns once the receiver waits for the body. */
  private static void beginExport(Socket socket, OtlpReceiver receiver) throws IOException {
    socket.connect(new InetSocketAddress("127.0.0.1", receiver.endpoint().getPort()));
    String head =
        "POST /v1/traces HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
            + "Content-Length: 1000000\r\nExpect: 100-continue\r\n\r\n";
    socket.getOutputStream().write(head.getBytes(UTF_8));
    assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 100");
  }

  private static void trickle(Socket socket) {
    try {
      while (!socket.isClosed()) {
        socket.getOutputStream().write(' ');
        Thread.sleep(100);
      }
    } catch (IOException | InterruptedException _) {
      // The receiver has cut it off.
    }
  }
}
