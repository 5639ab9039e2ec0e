package io.cutcheck.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.cluster.coordination.CoordinationFlags;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Readers that take their answers slowly, or never, hold up nobody else. */
@Isolated
class SlowCallersTest {
  /** More than the system's buffers take. */
  private final byte[] large = new byte[32 << 20];

  private final CountDownLatch ended = new CountDownLatch(1);
  private final List<Socket> open = new ArrayList<>();
  private HttpServer server;
  private int port;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    var routes = new Routes();
    Routes.Handler replyLarge =
        call -> {
          call.chargeTo(null); // All share the one array, so the heap's size does not matter.
          call.reply(200, "text/plain", large);
        };
    routes.walk("/v1/walk", replyLarge);
    routes.listing("/v1/listing", replyLarge);
    routes.get("/v1/stream", this::neverEnd);
    routes.put("/v1/upload", HttpCall::replyEmpty);
    var readiness = new Readiness();
    readiness.open();
    port = FreePorts.freeBlock(1);
    var place = CoordinationFlags.parse().resolve(folder, port);
    server = new HttpServer(place, List.of(), routes, readiness, new SimpleMeterRegistry());
  }

  private void neverEnd(HttpCall call) throws IOException, InterruptedException {
    call.reply(200, "text/plain", new byte[0]);
    ended.await();
  }

  @AfterEach
  void stop() throws IOException {
    ended.countDown();
    for (Socket socket : open) {
      socket.close();
    }
    server.close();
  }

  @Test
  void anAnswerThatIsNotTakenKeepsNoOtherFromBeingMade() throws IOException {
    for (int i = 0; i < 20; i++) {
      assertThat(status("GET /v1/walk")).isEqualTo(200);
      assertThat(status("GET /v1/listing")).isEqualTo(200);
    }
  }

  @Test
  void readersLeaveCallsForUploads() throws IOException {
    int readers = 0;
    while (status("GET /v1/stream") == 200) {
      readers++;
    }

    assertThat(status("PUT /v1/upload")).isEqualTo(204);
    assertThat(readers).isEqualTo(3072);
  }

  /** Reads no more of the answer than that, and leaves the connection open. */
  private int status(String request) throws IOException {
    var socket = new Socket();
    open.add(socket);
    socket.setReceiveBufferSize(1024);
    socket.setSoTimeout(60_000);
    socket.connect(new InetSocketAddress("127.0.0.1", port));
    String head = request + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n";
    socket.getOutputStream().write(head.getBytes(UTF_8));
    String line = new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
    return Integer.parseInt(line.substring("HTTP/1.1 ".length()));
  }
}
