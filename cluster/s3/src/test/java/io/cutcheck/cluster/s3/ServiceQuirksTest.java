package io.cutcheck.cluster.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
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
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;

/** Documented traits of real services, each on a small server of this test's own. */
class ServiceQuirksTest {
  private static final byte[] LOG = "{}\n{}\n".getBytes(UTF_8);

  enum Trait {
    NONE,
    LISTS_ONLY_FOLDERS,
    /** Its objects have {@code Content-Encoding: gzip}, and are sent as they are. */
    STORES_GZIP,
    /** The same, but it decompresses them for a client that does not ask for gzip. */
    TRANSCODES,
    LACKS_CONDITIONS,
    LOSES_A_RACE,
    FAILS_UNDER_200,
    /** A gateway sends a page of its own, with 200 and the page's ETag. */
    SENDS_A_PAGE,
    /** The same, and no header tells of a body. */
    SENDS_A_BARE_PAGE
  }

  private interface Hook {
    void execute() throws IOException;
  }

  private final Map<String, byte[]> objects = new ConcurrentSkipListMap<>();
  private volatile Trait trait = Trait.NONE;

  private volatile Hook onRequest = () -> {};
  @TempDir private Path folder;
  private HttpServer server;
  private S3Service service;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.start();
    service =
        new S3Service(Optional.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort())));
  }

  @AfterEach
  void stop() {
    service.close();
    server.stop(0);
  }

  @Test
  void aKeyThatXmlCannotCarryIsIgnoredLikeAnyOtherFile() throws Exception {
    objects.put("in/run/a.jsonl", LOG);
    objects.put("in/run/notes\1.txt", LOG);
    assertThat(eventsOf("run")).isEqualTo(2);
  }

  @Test
  void aDirectoryBucketGivesItsTarsAndFolders() throws Exception {
    trait = Trait.LISTS_ONLY_FOLDERS;
    objects.put("in/run/a.jsonl", LOG);
    objects.put("in/tar", LOG);
    assertThat(eventsOf("run")).isEqualTo(2);
    try (ReceivedUpload tar = fetch("tar")) {
      assertThat(tar.content()).isEqualTo(LOG);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "STORES_GZIP,a.jsonl",
    "STORES_GZIP,a.jsonl.gz",
    "TRANSCODES,a.jsonl",
    "TRANSCODES,a.jsonl.gz"
  })
  void aLogWithAContentEncodingIsWhatItsNameSays(Trait encoding, String name) throws Exception {
    trait = encoding;
    var compressed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(compressed)) {
      out.write(LOG);
    }
    objects.put("in/run/" + name, compressed.toByteArray());
    assertThat(eventsOf("run")).isEqualTo(2);
  }

  @Test
  void aConditionalPutIsRefusedFailsOrBecomesAPlainOne() throws IOException {
    S3Bucket bucket = service.open(S3Location.parse("s3://logs/in"));
    assertThat(bucket.putIfAbsent("block", LOG)).isTrue();
    assertThat(bucket.putIfAbsent("block", new byte[1])).isFalse();
    assertThat(objects.get("in/block")).isEqualTo(LOG);

    trait = Trait.LOSES_A_RACE;
    assertThatThrownBy(() -> bucket.putIfAbsent("next", LOG)).isInstanceOf(Unavailable.class);
    trait = Trait.LACKS_CONDITIONS;
    assertThat(bucket.putIfAbsent("next", LOG)).isTrue();
    assertThat(objects.get("in/next")).isEqualTo(LOG);
  }

  @ParameterizedTest
  @CsvSource({"FAILS_UNDER_200", "SENDS_A_PAGE", "SENDS_A_BARE_PAGE"})
  void theStatus200AloneConfirmsNothing(Trait failing) {
    S3Bucket bucket = service.open(S3Location.parse("s3://logs/in"));
    objects.put("in/old", LOG);
    trait = failing;

    assertThatThrownBy(() -> bucket.put("logs", LOG)).isInstanceOf(Unavailable.class);
    assertThatThrownBy(() -> bucket.putIfAbsent("block", LOG)).isInstanceOf(Unavailable.class);
    assertThatThrownBy(() -> bucket.delete("old")).isInstanceOf(Unavailable.class);
  }

  /** In the second member's header, its data, and its checksum. */
  @ParameterizedTest
  @CsvSource({"0", "12", "20"})
  void damageInAnEncodedLogRejectsItsRun(int offset) throws Exception {
    trait = Trait.STORES_GZIP;
    var members = new ByteArrayOutputStream();
    for (int member = 0; member < 2; member++) {
      try (var out = new GZIPOutputStream(members)) {
        out.write(LOG);
      }
    }
    byte[] log = members.toByteArray();
    objects.put("in/run/a.jsonl", log);
    assertThat(eventsOf("run")).isEqualTo(4);

    log[log.length / 2 + offset] ^= 1;

    assertThatThrownBy(() -> eventsOf("run"))
        .isInstanceOf(RejectedRun.class)
        .hasMessageContaining("damaged compression");
  }

  @Test
  void anEncodedTarMayBePaddedWithZerosAndALogMayNot() throws Exception {
    trait = Trait.STORES_GZIP;
    var padded = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(padded)) {
      out.write(LOG);
    }
    padded.write(new byte[1000]);
    objects.put("in/tar", padded.toByteArray());
    objects.put("in/run/a.jsonl", padded.toByteArray());

    try (ReceivedUpload tar = fetch("tar")) {
      assertThat(tar.content()).isEqualTo(LOG);
    }
    assertThatThrownBy(() -> fetch("run")).isInstanceOf(RejectedRun.class);
  }

  @Test
  void aLogThatTheDiskChangesBeforeItIsPackedGivesNoTar() {
    objects.put("in/run/a.jsonl", LOG);
    onRequest =
        () -> {
          try (var all = Files.walk(folder)) {
            for (Path log : all.filter(Files::isRegularFile).toList()) {
              Files.writeString(log, "{}\n  \n");
            }
          }
        };

    assertThatThrownBy(() -> fetch("run")).isInstanceOf(Unavailable.class);
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aFullHeapInOneCallCostsNoLaterOne() throws IOException {
    var put =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.PUT)
            .uri(URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/logs/key"))
            .putHeader("Content-Length", Integer.toString(LOG.length));
    var request = HttpExecuteRequest.builder().request(put.build());
    var striking =
        new InputStream() {
          @Override
          public int read() {
            throw new OutOfMemoryError("planted");
          }
        };
    try (var http = new RenewedHttpClient(Apache5HttpClient::create)) {
      assertThatThrownBy(
              http.prepareRequest(request.contentStreamProvider(() -> striking).build())::call)
          .hasMessage("planted");

      http.prepareRequest(
              request.contentStreamProvider(() -> new ByteArrayInputStream(LOG)).build())
          .call();
    }
    assertThat(objects.get("key")).isEqualTo(LOG);
  }

  private int eventsOf(String run) throws Exception {
    try (ReceivedUpload tar = fetch(run)) {
      return tar.read(file -> Traces.read(RunSource.of(file))).events().count();
    }
  }

  private ReceivedUpload fetch(String run) throws Exception {
    var allowed = List.of(S3Location.parse("s3://logs/in"));
    return new SourceBuckets(Optional.of(service), allowed, new ScratchFolder(folder, 0))
        .fetch(S3Location.parse("s3://logs/in/" + run), IgnoredFiles.NONE, 1 << 20)
        .orElseThrow();
  }

  private void answer(HttpExchange call) throws IOException {
    String query = call.getRequestURI().getQuery();
    String key = call.getRequestURI().getPath().replaceFirst("^/logs/?", "");
    onRequest.execute();
    if (!"GET".equals(call.getRequestMethod())
        && (trait == Trait.FAILS_UNDER_200 || trait == Trait.SENDS_A_PAGE)) {
      call.getRequestBody().readAllBytes();
      if (trait == Trait.SENDS_A_PAGE) {
        call.getResponseHeaders().add("ETag", "\"5f3a-264\"");
      }
      refuse(call, 200, "InternalError");
    } else if (!"GET".equals(call.getRequestMethod()) && trait == Trait.SENDS_A_BARE_PAGE) {
      call.getRequestBody().readAllBytes();
      call.getResponseHeaders().add("ETag", "\"5f3a-264\"");
      send(call, 200, new byte[0]);
    } else if ("PUT".equals(call.getRequestMethod())) {
      put(call, key);
    } else if (query != null && query.contains("list-type")) {
      list(call, query.replaceFirst(".*prefix=([^&]*).*", "$1"), query.contains("type=url"));
    } else if (objects.containsKey(key)) {
      get(call, objects.get(key));
    } else {
      refuse(call, 404, "NoSuchKey");
    }
  }

  private void put(HttpExchange call, String key) throws IOException {
    byte[] body = call.getRequestBody().readAllBytes();
    boolean conditional = "*".equals(call.getRequestHeaders().getFirst("If-None-Match"));
    if (conditional && trait == Trait.LACKS_CONDITIONS) {
      refuse(call, 501, "NotImplemented");
    } else if (conditional && trait == Trait.LOSES_A_RACE) {
      refuse(call, 409, "ConditionalRequestConflict");
    } else if (conditional && objects.containsKey(key)) {
      refuse(call, 412, "PreconditionFailed");
    } else {
      objects.put(key, body);
      send(call, 200, new byte[0]);
    }
  }

  private void get(HttpExchange call, byte[] stored) throws IOException {
    if (trait == Trait.TRANSCODES
        && !"gzip".equals(call.getRequestHeaders().getFirst("Accept-Encoding"))) {
      call.getResponseHeaders().add("ETag", "W/" + tagOf(stored));
      send(call, 200, LOG);
      return;
    }
    if (trait == Trait.TRANSCODES || trait == Trait.STORES_GZIP) {
      call.getResponseHeaders().add("Content-Encoding", "gzip");
    }
    call.getResponseHeaders().add("ETag", tagOf(stored));
    send(call, 200, stored);
  }

  private void list(HttpExchange call, String prefix, boolean encoded) throws IOException {
    if (trait == Trait.LISTS_ONLY_FOLDERS && !prefix.endsWith("/")) {
      refuse(call, 400, "InvalidRequest");
      return;
    }
    var page = new StringBuilder("<ListBucketResult><IsTruncated>false</IsTruncated>");
    page.append(encoded ? "<EncodingType>url</EncodingType>" : "");
    objects.forEach(
        (key, bytes) -> {
          if (key.startsWith(prefix)) {
            page.append(
                "<Contents><Key>%s</Key><Size>%d</Size><ETag>%s</ETag></Contents>"
                    .formatted(
                        encoded ? URLEncoder.encode(key, UTF_8) : key, bytes.length, tagOf(bytes)));
          }
        });
    send(call, 200, (page + "</ListBucketResult>").getBytes(ISO_8859_1));
  }

  private static String tagOf(byte[] body) {
    try {
      return '"' + HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(body)) + '"';
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void refuse(HttpExchange call, int status, String code) throws IOException {
    send(call, status, ("<Error><Code>" + code + "</Code></Error>").getBytes(UTF_8));
  }

  private static void send(HttpExchange call, int status, byte[] body) throws IOException {
    call.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
    call.getResponseBody().write(body);
    call.close();
  }
}
