package io.cutcheck.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/**
 * Answers one OTLP export call. A gRPC call is an HTTP/2 request whose message follows a five-byte
 * header, and whose outcome is in the trailers. Metrics and logs are accepted and dropped, so that
 * an agent which sends everything to one endpoint sees no errors.
 */
final class OtlpExportHandler extends Handler.Abstract {
  private static final int MAX_REQUEST_BYTES = 64 << 20;
  private static final int GRPC_HEADER_BYTES = 5;
  private static final String GRPC_OK = "0";
  private static final String GRPC_INVALID_ARGUMENT = "3";
  private static final String GRPC_SERVICES = "/opentelemetry.proto.collector.";
  private static final Set<String> TRACES =
      Set.of("/v1/traces", GRPC_SERVICES + "trace.v1.TraceService/Export");
  private static final Set<String> DROPPED =
      Set.of(
          "/v1/metrics",
          "/v1/logs",
          GRPC_SERVICES + "metrics.v1.MetricsService/Export",
          GRPC_SERVICES + "logs.v1.LogsService/Export");

  private final OtlpImporter importer;

  OtlpExportHandler(OtlpImporter importer) {
    this.importer = importer;
  }

  @Override
  public boolean handle(Request request, Response response, Callback done) throws IOException {
    String path = Request.getPathInContext(request);
    String type = Objects.toString(request.getHeaders().get(HttpHeader.CONTENT_TYPE), "");
    boolean grpc = type.startsWith("application/grpc");
    boolean json = type.startsWith("application/json");
    try {
      if (!request.getMethod().equals("POST")
          || !TRACES.contains(path) && !DROPPED.contains(path)) {
        return refuse(response, HttpStatus.NOT_FOUND_404, "POST traces to /v1/traces", done);
      }
      if (!grpc && !json && !type.startsWith("application/x-protobuf")) {
        throw new ImportException("the Content-Type \"" + type + "\" is none of OTLP's");
      }
      byte[] body = body(request);
      if (TRACES.contains(path)) {
        importer.add(
            Request.getRemoteAddr(request), grpc ? message(body) : body, MAX_REQUEST_BYTES);
      }
    } catch (ImportException e) {
      importer.recordRefusal(e);
      return grpc
          ? answerGrpc(response, GRPC_INVALID_ARGUMENT, e.getMessage(), done)
          : refuse(response, HttpStatus.BAD_REQUEST_400, e.getMessage(), done);
    }
    if (grpc) {
      return answerGrpc(response, GRPC_OK, "", done);
    }
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, type);
    Content.Sink.write(response, true, json ? "{}" : "", done);
    return true;
  }

  private static byte[] body(Request request) throws ImportException, IOException {
    byte[] body = Content.Source.asInputStream(request).readNBytes(MAX_REQUEST_BYTES + 1);
    if (body.length > MAX_REQUEST_BYTES) {
      throw new ImportException("a request is over " + MAX_REQUEST_BYTES + " bytes");
    }
    return body;
  }

  private static byte[] message(byte[] body) throws ImportException {
    if (body.length < GRPC_HEADER_BYTES
        || ByteBuffer.wrap(body).getInt(1) != body.length - GRPC_HEADER_BYTES) {
      throw new ImportException("a gRPC request does not hold exactly one message");
    }
    return Arrays.copyOfRange(body, GRPC_HEADER_BYTES, body.length);
  }

  private static boolean answerGrpc(Response response, String status, String why, Callback done) {
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, "application/grpc");
    String encoded = URLEncoder.encode(why, UTF_8).replace("+", "%20");
    response.setTrailersSupplier(
        () -> HttpFields.build().put("grpc-status", status).put("grpc-message", encoded));
    response.write(true, ByteBuffer.allocate(status.equals(GRPC_OK) ? GRPC_HEADER_BYTES : 0), done);
    return true;
  }

  private static boolean refuse(Response response, int status, String why, Callback done) {
    response.setStatus(status);
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, "text/plain;charset=utf-8");
    Content.Sink.write(response, true, why + "\n", done);
    return true;
  }
}
