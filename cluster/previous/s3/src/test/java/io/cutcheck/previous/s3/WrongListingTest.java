package io.cutcheck.previous.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.cutcheck.cluster.common.S3Location;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A service that answers every request with 200 and the same body. */
class WrongListingTest {
  private static final String START = "<ListBucketResult><IsTruncated>";
  private static final String END = "</ListBucketResult>";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "<html><body>Back soon</body></html>",
        START + "true</IsTruncated>" + END,
        START + "false</IsTruncated><Prefix>other/</Prefix>" + END,
        START
            + "false</IsTruncated><Contents><Key>other/runs/a</Key><Size>1</Size>"
            + "<LastModified>2020-01-01T00:00:00.000Z</LastModified></Contents>"
            + END
      })
  void whatIsNotTheListingThatWasAskedForIsAFailure(String body) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        call -> {
          call.sendResponseHeaders(200, body.isEmpty() ? -1 : body.length());
          call.getResponseBody().write(body.getBytes(UTF_8));
          call.close();
        });
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (var service = new S3Service(Optional.of(endpoint))) {
      S3Bucket bucket = service.open(S3Location.parse("s3://store/prod"));
      assertThatThrownBy(() -> bucket.list("runs/")).isInstanceOf(Unavailable.class);
      assertThatThrownBy(() -> bucket.entries(10)).isInstanceOf(Unavailable.class);
    } finally {
      server.stop(0);
    }
  }
}
