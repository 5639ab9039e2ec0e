package io.cutcheck.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.cutcheck.cli.submit.Delivery;
import io.cutcheck.cli.submit.ReportFetcher;
import io.cutcheck.cluster.client.BatchUploader.NamedResult;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.UploadResult;
import io.cutcheck.query.Report;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Against a plain HTTP server, on which the last run is gone once it has been read early. */
class ReportFetcherTest {
  private static final int RUNS = 20;
  private static final String LAST = "r" + RUNS;

  private final CountDownLatch readEarly = new CountDownLatch(2);
  private String report;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRunThatExpiresWhileItsReaderIsHeldUpKeepsItsReport(boolean proofs, @TempDir Path logs)
      throws Exception {
    Files.writeString(logs.resolve("a.jsonl"), "{}\n{\"end\":1}\n");
    report = Ran.cutcheck("check", logs, "--query", "possibly false", "--json").out();
    List<Delivery> runs =
        IntStream.rangeClosed(1, RUNS)
            .mapToObj(
                at ->
                    Delivery.done(
                        new NamedResult("r" + at, new UploadResult.Stored(true, List.of(), null))))
            .toList();
    var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", this::answer);
    server.start();
    try (var cluster =
            new ClusterClient(
                List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort())));
        var reports =
            new ReportFetcher(cluster, new ReportFetcher.Wanted("s", true, proofs), runs)) {
      assertThat(readEarly.await(2, TimeUnit.MINUTES)).isTrue();

      for (int at = 0; at < RUNS; at++) {
        assertThat(reports.next().get()).isInstanceOf(Report.class);
      }
    } finally {
      server.stop(0);
    }
  }

  private void answer(HttpExchange call) throws IOException {
    try (call) {
      String path = call.getRequestURI().getPath();
      boolean isBulk = path.endsWith("/reports");
      String bulk = "{\"reports\": [{\"run\": \"%s\", \"report\": %s}]}".formatted(LAST, report);
      byte[] body = (isBulk ? bulk : report).getBytes(UTF_8);
      call.sendResponseHeaders(
          path.contains(LAST) && readEarly.getCount() == 0 ? 404 : 200, body.length);
      call.getResponseBody().write(body);
      // The second read shows that the first has been kept.
      if (isBulk) {
        readEarly.countDown();
      }
    }
  }
}
