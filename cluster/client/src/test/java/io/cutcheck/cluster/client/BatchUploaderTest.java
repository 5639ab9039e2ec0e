package io.cutcheck.cluster.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.cutcheck.cluster.common.ApiHeaders;
import io.cutcheck.trace.IgnoredFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.AbstractMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever is answered or thrown, the batch hears of the run. The server is a gateway. */
class BatchUploaderTest {
  private static final int HANG_UP = -1;

  @TempDir private Path folder;

  private final Queue<String> told = new ConcurrentLinkedQueue<>();
  private HttpServer server;
  private ClusterClient client;

  static Stream<Integer> statuses() {
    return Stream.of(
        HANG_UP, 301, 400, 401, 403, 404, 405, 408, 409, 411, 412, 413, 414, 415, 422, 429, 431,
        500, 502, 503, 504);
  }

  static Stream<Throwable> throwables() {
    return Stream.of(new IllegalStateException(), new OutOfMemoryError(), new StackOverflowError());
  }

  @AfterEach
  void stop() {
    client.close();
    server.stop(0);
  }

  @ParameterizedTest
  @MethodSource("statuses")
  void aRunThatAGatewayRefusesIsARejection(int status) throws Exception {
    BatchUploader uploader = behindAGateway(status, false);
    Path run = run("a");

    assertThat(uploader.uploadTogether(new TreeMap<>(Map.of("a", run, "b", run("b"))))).isEmpty();
    catchThrowable(() -> uploader.upload("a", run));

    assertThat(told).containsExactly("/v1/runs/a");
  }

  @ParameterizedTest
  @MethodSource("throwables")
  void soIsOneWhoseUploadThrows(Throwable fault) throws Exception {
    behindAGateway(202, true);
    var options = new UploadOptions(null, "night", tagsThatThrow(fault), false, IgnoredFiles.NONE);
    var uploader = new BatchUploader(client, options);
    Path run = run("a");

    assertThat(uploader.uploadTogether(new TreeMap<>(Map.of("a", run)))).isEmpty();
    assertThat(catchThrowable(() -> uploader.upload("a", run))).isSameAs(fault);
    assertThat(told).containsExactly("/v1/runs/a");
  }

  @Test
  void whatANodeRefusesKeepsTheNodesReason() throws Exception {
    BatchUploader uploader = behindAGateway(400, true);
    Path run = run("a");

    assertThat(catchThrowable(() -> uploader.upload("a", run)))
        .isInstanceOf(ClusterException.class);
    assertThat(told).isEmpty();
  }

  @Test
  void aDownloadAsksForTheFormThatHasAStatedLength() throws Exception {
    behindAGateway(200, true);
    client.downloadLogs("a", folder.resolve("a.tar"));

    assertThat(folder.resolve("a.tar")).content().contains("stored=true");
  }

  private Path run(String name) throws IOException {
    Path run = Files.createDirectory(folder.resolve(name));
    Files.writeString(run.resolve("p.jsonl"), "{\"end\":0}\n");
    return run;
  }

  private static Map<String, String> tagsThatThrow(Throwable fault) {
    return new AbstractMap<>() {
      @Override
      public Set<Entry<String, String>> entrySet() {
        if (fault instanceof Error error) {
          throw error;
        }
        throw (RuntimeException) fault;
      }
    };
  }

  private BatchUploader behindAGateway(int status, boolean isANodes) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        call -> {
          try (call) {
            String body = new String(call.getRequestBody().readAllBytes(), UTF_8);
            if (call.getRequestMethod().equals("GET")) {
              answer(call, 200, true, "{\"position\":\"%s\"}".formatted(call.getRequestURI()));
            } else if (body.startsWith("These logs")) {
              told.add(call.getRequestURI().getPath());
              answer(call, 422, true, "{\"rejected\":[]}");
            } else if (status != HANG_UP) {
              answer(call, status, isANodes, "{\"detail\":\"no\"}");
            }
          }
        });
    server.start();
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    client = new ClusterClient(List.of(url), null, null, Duration.ZERO);
    return new BatchUploader(
        client, new UploadOptions(null, "night", Map.of(), false, IgnoredFiles.NONE));
  }

  private static void answer(HttpExchange call, int status, boolean isANodes, String body)
      throws IOException {
    if (isANodes) {
      call.getResponseHeaders().add(ApiHeaders.API, "4");
    }
    call.sendResponseHeaders(status, body.length());
    call.getResponseBody().write(body.getBytes(UTF_8));
  }
}
