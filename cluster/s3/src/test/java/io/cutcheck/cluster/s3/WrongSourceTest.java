package io.cutcheck.cluster.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.cutcheck.cluster.common.S3Location;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.scratch.ReceivedUpload;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import io.cutcheck.trace.IgnoredFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No wrong answer of a bucket that runs are fetched from passes for their logs. */
class WrongSourceTest {
  private static final String RIGHT = "{\"leader\":true}\n";
  private static final String WRONG = "{\"leader\":null}\n";
  private static final Map<String, String> OBJECTS =
      new TreeMap<>(Map.of("in/dir/a.jsonl", RIGHT, "in/dir/b.jsonl", RIGHT, "in/tar", RIGHT));

  private final AtomicInteger wrongBodies = new AtomicInteger();
  private final AtomicInteger shortListings = new AtomicInteger();
  private final AtomicInteger downloads = new AtomicInteger();

  /**
   * What the ETags are: of the object, of the body that is sent, of an upload in parts, or none.
   */
  private volatile String tags = "object";

  private volatile Fault fault;

  enum Fault {
    CUT,
    EMPTY,
    OLD,
    NOT_FOUND
  }

  @TempDir private Path folder;
  private HttpServer server;
  private S3Service service;
  private SourceBuckets sources;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.start();
    service =
        new S3Service(Optional.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort())));
    sources =
        new SourceBuckets(
            Optional.of(service),
            List.of(S3Location.parse("s3://logs/in")),
            new ScratchFolder(folder, 0));
  }

  @AfterEach
  void stop() {
    service.close();
    server.stop(0);
  }

  @ParameterizedTest
  @CsvSource({"object,9", "body,9", "parts,1", "none,1"})
  void wrongBytesAreAFailure(String etags, int answers) throws Exception {
    tags = etags;
    for (String run : List.of("tar", "dir")) {
      wrongBodies.set(answers);
      assertThatThrownBy(() -> fetch(run)).isInstanceOf(Unavailable.class);
      wrongBodies.set(0);
      assertThat(fetch(run)).contains(RIGHT).doesNotContain(WRONG);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"tar", "dir"})
  void whatHasAChecksumIsFetchedOnce(String run) throws Exception {
    fetch(run);
    assertThat(downloads).hasValue("tar".equals(run) ? 1 : 2);
  }

  @Test
  void aListingThatLeavesOutALogOrARunIsAFailure() {
    shortListings.set(1);
    assertThatThrownBy(() -> fetch("dir")).isInstanceOf(Unavailable.class);
    shortListings.set(1);
    assertThatThrownBy(() -> sources.entries(S3Location.parse("s3://logs/in/dir")))
        .isInstanceOf(Unavailable.class);
  }

  /** As from a cache, which gives the same answer every time. The listing knows better. */
  @ParameterizedTest
  @CsvSource({"parts,CUT", "none,CUT", "parts,EMPTY", "parts,OLD", "object,CUT", "object,OLD"})
  void anAnswerThatIsAlwaysWrongInTheSameWayIsAFailure(String etags, Fault how) {
    tags = etags;
    fault = how;
    for (String run : List.of("tar", "dir")) {
      assertThatThrownBy(() -> fetch(run)).isInstanceOf(Unavailable.class);
    }
  }

  /** Or else a folder of its name would be taken for it. */
  @Test
  void soIsAnObjectThatIsListedAndNotFound() {
    fault = Fault.NOT_FOUND;
    assertThatThrownBy(() -> fetch("tar")).isInstanceOf(Unavailable.class);
  }

  @Test
  void aBodyThatOnlyTricklesFails() throws IOException {
    assertThat(takingASecondForEach(64 << 10).readAllBytes()).hasSize(8 << 20);
    assertThatThrownBy(takingASecondForEach(100)::readAllBytes).hasMessageContaining("too slowly");
  }

  private static InputStream takingASecondForEach(int bytes) {
    var nanos = new AtomicLong();
    return new SteadyStream(
        new ByteArrayInputStream(new byte[8 << 20]) {
          @Override
          public synchronized int read(byte[] into, int offset, int length) {
            int count = super.read(into, offset, Math.min(bytes, length));
            nanos.addAndGet(Math.max(0, count) * 1_000_000_000L / bytes);
            return count;
          }
        },
        nanos::get);
  }

  private String fetch(String run) throws Exception {
    try (ReceivedUpload tar =
        sources
            .fetch(S3Location.parse("s3://logs/in/" + run), IgnoredFiles.NONE, 1 << 20)
            .orElseThrow()) {
      return tar.read(Files::readString);
    }
  }

  private void answer(HttpExchange call) throws IOException {
    String query = call.getRequestURI().getQuery();
    String key = call.getRequestURI().getPath().replaceFirst("^/logs/?", "");
    if (query != null && query.contains("list-type")) {
      send(call, 200, listing(query.replaceFirst(".*prefix=([^&]*).*", "$1")));
    } else if (OBJECTS.containsKey(key) && fault != null && fault != Fault.NOT_FOUND) {
      if (!"none".equals(tags)) {
        call.getResponseHeaders().add("ETag", tagOf(fault == Fault.OLD ? WRONG : RIGHT));
      }
      send(call, 200, fault == Fault.OLD ? WRONG : RIGHT.substring(0, fault == Fault.CUT ? 5 : 0));
    } else if (OBJECTS.containsKey(key) && fault == null) {
      downloads.incrementAndGet();
      String body = wrongBodies.getAndDecrement() > 0 ? WRONG : OBJECTS.get(key);
      if (!"none".equals(tags)) {
        call.getResponseHeaders().add("ETag", tagOf("body".equals(tags) ? body : RIGHT));
      }
      send(call, 200, body);
    } else {
      send(call, 404, "<Error><Code>NoSuchKey</Code></Error>");
    }
  }

  private String listing(String prefix) {
    return OBJECTS.keySet().stream()
        .filter(key -> key.startsWith(prefix))
        .skip(prefix.endsWith("/") && shortListings.getAndDecrement() > 0 ? 1 : 0)
        .map(
            key ->
                "<Contents><Key>%s</Key><Size>%d</Size>%s"
                        .formatted(
                            key,
                            RIGHT.length(),
                            "none".equals(tags) ? "" : "<ETag>" + tagOf(RIGHT) + "</ETag>")
                    + "<LastModified>2020-01-01T00:00:00.000Z</LastModified></Contents>")
        .collect(
            Collectors.joining(
                "", "<ListBucketResult><IsTruncated>false</IsTruncated>", "</ListBucketResult>"));
  }

  private String tagOf(String body) {
    try {
      byte[] md5 = MessageDigest.getInstance("MD5").digest(body.getBytes(UTF_8));
      return '"' + HexFormat.of().formatHex(md5) + ("parts".equals(tags) ? "-2\"" : "\"");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void send(HttpExchange call, int status, String body) throws IOException {
    call.sendResponseHeaders(status, body.length());
    call.getResponseBody().write(body.getBytes(UTF_8));
    call.close();
  }
}
