package io.cutcheck.cluster.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.cluster.coordination.CoordinationFlags;
import io.cutcheck.cluster.security.Credentials;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatheringTlsFactoryTest {
  /** Around a record, the buffer, and more than the system's buffers take. */
  private static final int[] SIZES = {1, 16_384, 65_535, 65_536, 65_537, 100, 12_000_001, 131_072};

  /** A small window has the socket take only a part of most writes. */
  @ParameterizedTest
  @ValueSource(ints = {8 << 10, 1 << 20})
  void answersOfAnySizeArriveWholeOnOneConnection(int window, @TempDir Path folder)
      throws IOException {
    var bytes = new byte[Arrays.stream(SIZES).max().orElseThrow()];
    new Random(1).nextBytes(bytes);
    var routes = new Routes();
    routes.open(
        "/bytes",
        call -> {
          int size = (int) call.number("size", 0);
          call.stream("application/octet-stream", size, out -> out.write(bytes, 0, size));
        });
    var readiness = new Readiness();
    readiness.open();
    int port = FreePorts.freeBlock(1);
    Path secrets = folder.resolve("credentials");
    Credentials credentials = Credentials.create(secrets, List.of("127.0.0.1"));
    var place = CoordinationFlags.parse("--credentials", secrets.toString()).resolve(folder, port);

    try (var _ = new HttpServer(place, List.of(), routes, readiness, new SimpleMeterRegistry());
        Socket socket = credentials.tls().getSocketFactory().createSocket()) {
      socket.setReceiveBufferSize(window);
      socket.setSoTimeout(60_000);
      socket.connect(new InetSocketAddress("127.0.0.1", port));
      for (int size : SIZES) {
        String request = "GET /bytes?size=" + size + " HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n";
        socket.getOutputStream().write(request.getBytes(ISO_8859_1));

        assertThat(head(socket.getInputStream())).startsWith("HTTP/1.1 200");
        byte[] body = socket.getInputStream().readNBytes(size);
        assertThat(Arrays.mismatch(body, Arrays.copyOf(bytes, size))).isEqualTo(-1);
      }
    }
  }

  private static String head(InputStream in) throws IOException {
    var head = new StringBuilder();
    for (int next; head.indexOf("\r\n\r\n") < 0 && (next = in.read()) >= 0; ) {
      head.append((char) next);
    }
    return head.toString();
  }
}
