package io.cutcheck.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;

/**
 * Answers one OTLP export call. A gRPC call is an HTTP/2 request whose message follows a five-byte
 * header, and whose outcome is in the trailers. Metrics and logs are accepted and dropped, so that
 * an agent which sends everything to one endpoint sees no errors.
 */
final class OtlpExportHandler extends Handler.Abstract {
  private static final int CHUNK_BYTES = 1 << 16;
  private static final int GRPC_HEADER_BYTES = 5;
  private static final String GRPC_OK = "0";
  private static final String GRPC_INVALID_ARGUMENT = "3";
  private static final String GRPC_UNAVAILABLE = "14";
  private static final String GRPC_SERVICES = "/opentelemetry.proto.collector.";
  private static final Set<String> TRACES =
      Set.of("/v1/traces", GRPC_SERVICES + "trace.v1.TraceService/Export");
  private static final Set<String> DROPPED =
      Set.of(
          "/v1/metrics",
          "/v1/logs",
          "/v1development/profiles",
          GRPC_SERVICES + "profiles.v1development.ProfilesService/Export",
          GRPC_SERVICES + "metrics.v1.MetricsService/Export",
          GRPC_SERVICES + "logs.v1.LogsService/Export");

  private static final Set<String> WITHOUT_BODY = Set.of("GET", "HEAD", "OPTIONS");
  private static final String HANDLED = OtlpExportHandler.class.getName();

  /** Addresses, and names that nobody can register. */
  private static final Pattern NOT_A_DOMAIN =
      Pattern.compile("[^.]+|[0-9.]+|\\[.*]|.+\\.(localhost|internal)", Pattern.CASE_INSENSITIVE);

  private final OtlpImporter importer;
  private final InetSocketAddress address;

  /** For the bodies of all requests that are being read, or wait for the importer. */
  private final Semaphore bufferBytes = new Semaphore(4 * OtlpLimits.REQUEST.bytes());

  private int underWay;

  /** The address is the one that is listened on, resolved. */
  OtlpExportHandler(OtlpImporter importer, InetSocketAddress address) {
    this.importer = importer;
    this.address = address;
  }

  @Override
  public boolean handle(Request request, Response response, Callback done) {
    request.setAttribute(HANDLED, true);
    count(2);
    try {
      // An export is under way until this thread is through with it, and its answer has left.
      return answer(request, response, Callback.from(done, () -> count(-1)));
    } finally {
      count(-1);
    }
  }

  /** Counts a request that the server has refused before it got here, such as for its path. */
  void recordIfUnseen(Request request) {
    if (request.getAttribute(HANDLED) == null) {
      Object why = request.getAttribute(ErrorHandler.ERROR_MESSAGE);
      recordRefusal(request, "a request is not valid HTTP: " + why);
    }
  }

  /** Waits for a moment at which no export is under way. Returns whether there was one in time. */
  boolean awaitIdle(Duration patience) throws InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    synchronized (this) {
      while (underWay > 0 && deadline - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
      }
      return underWay == 0;
    }
  }

  private synchronized void count(int change) {
    underWay += change;
    notifyAll();
  }

  /** Whatever may have had spans, and was not stored, leaves the run incomplete. */
  private void recordRefusal(Request request, String why) {
    if (!WITHOUT_BODY.contains(request.getMethod())
        && !DROPPED.contains(Objects.toString(request.getHttpURI().getPath()))) {
      importer.recordRefusal(new ImportException(why));
    }
  }

  private boolean answer(Request request, Response response, Callback done) {
    String path = Request.getPathInContext(request);
    String type = Objects.toString(request.getHeaders().get(HttpHeader.CONTENT_TYPE), "");
    boolean grpc = type.startsWith("application/grpc");
    boolean json = type.startsWith("application/json");
    if (!request.getMethod().equals("POST") || !TRACES.contains(path) && !DROPPED.contains(path)) {
      String why = "POST traces to /v1/traces";
      recordRefusal(request, "%s %.80s: %s".formatted(request.getMethod(), path, why));
      return refuse(response, HttpStatus.NOT_FOUND_404, why, done);
    }
    if (mayBeFromAWebPage(request)) {
      String why =
          "a request has an Origin, or a foreign domain as its Host; export to the address that is"
              + " listened on";
      recordRefusal(request, why);
      return refuse(response, HttpStatus.FORBIDDEN_403, why, done);
    }
    var body = new ByteArrayOutputStream();
    try {
      if (!grpc && !json && !type.startsWith("application/x-protobuf")) {
        throw new ImportException("the Content-Type \"" + type + "\" is none of OTLP's");
      }
      if (!read(request, body)) {
        throw new IOException("too many large exports at once");
      }
      if (TRACES.contains(path)) {
        add(
            Request.getRemoteAddr(request),
            grpc ? message(body.toByteArray()) : body.toByteArray());
      } else if (path.contains("metrics")) {
        importer.addMetrics(
            Request.getRemoteAddr(request),
            grpc ? message(body.toByteArray()) : body.toByteArray());
      }
    } catch (ImportException e) {
      recordRefusal(request, e.getMessage());
      return grpc
          ? answerGrpc(response, GRPC_INVALID_ARGUMENT, e.getMessage(), done)
          : refuse(response, HttpStatus.BAD_REQUEST_400, e.getMessage(), done);
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      String why = "an export broke off, or could not be stored (" + e + "); send it again";
      recordRefusal(request, why);
      return grpc
          ? answerGrpc(response, GRPC_UNAVAILABLE, why, done)
          : refuse(response, HttpStatus.SERVICE_UNAVAILABLE_503, why, done);
    } finally {
      bufferBytes.release(body.size());
    }
    if (grpc) {
      return answerGrpc(response, GRPC_OK, "", done);
    }
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, type);
    Content.Sink.write(response, true, json ? "{}" : "", done);
    return true;
  }

  /**
   * A page can reach a loopback port by pointing its own domain at it (DNS rebinding). Browsers
   * send an Origin with every POST, and exporters don't. Beyond loopback any name may be this
   * machine's.
   */
  private boolean mayBeFromAWebPage(Request request) {
    String host = Objects.toString(request.getHttpURI().getHost(), "localhost");
    return request.getHeaders().contains(HttpHeader.ORIGIN)
        || address.getAddress().isLoopbackAddress()
            && !host.equalsIgnoreCase(address.getHostString())
            && !NOT_A_DOMAIN.matcher(host).matches();
  }

  /** Takes a permit for each byte that it adds to the body. Returns false if those run out. */
  private boolean read(Request request, ByteArrayOutputStream body)
      throws ImportException, IOException {
    InputStream in = Content.Source.asInputStream(request);
    for (byte[] chunk; (chunk = in.readNBytes(CHUNK_BYTES)).length > 0; ) {
      if (body.size() + chunk.length > OtlpLimits.REQUEST.bytes()) {
        throw new ImportException("a request is over " + OtlpLimits.REQUEST.bytes() + " bytes");
      }
      if (!bufferBytes.tryAcquire(chunk.length)) {
        return false;
      }
      body.writeBytes(chunk);
    }
    return true;
  }

  /** On a small heap the limits may not suffice. The run must still say that it lacks spans. */
  private void add(String source, byte[] export) throws ImportException, IOException {
    try {
      importer.add(source, export, OtlpLimits.REQUEST);
    } catch (OutOfMemoryError e) {
      throw new ImportException(source + ": too large for the heap; export smaller batches");
    }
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
