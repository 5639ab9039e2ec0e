package io.cutcheck.importer;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.context.Context;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.exporter.otlp.trace.OtlpGrpcSpanExporter;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Points OpenTelemetry's Java SDK at the receiver. */
class OtlpReceiverTest {
  private static final InetSocketAddress ANY_PORT = new InetSocketAddress("127.0.0.1", 0);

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
    Map<String, String> logs = importer.finish(List.of()).runs().getFirst().logs();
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
    ImportResult imported = importer.finish(List.of());
    assertThat(imported.runs().getFirst().events()).isEqualTo(2);
    assertThat(imported.warnings()).anyMatch(text -> text.startsWith("2 exports were refused"));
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
}
