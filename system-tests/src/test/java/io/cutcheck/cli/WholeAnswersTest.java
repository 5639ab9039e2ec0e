package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whoever asks a real node's gate gets all of its answer. */
class WholeAnswersTest {
  @TempDir private static Path folder;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.up(folder.resolve("cluster"), 1);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aBatchThatIsDeletedUnderItsUploadsKeepsItsSize() throws Exception {
    var isDeleted = new AtomicBoolean();
    HttpServer proxy = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    proxy.createContext(
        "/",
        call -> {
          try (call;
              var http = HttpClient.newHttpClient()) {
            String path = call.getRequestURI().toString();
            // The suite is stored between the declaration and the uploads.
            if (path.startsWith("/v1/suites/") && !isDeleted.getAndSet(true)) {
              cluster.api(0).persist("DELETE", "/v1/batches/lost-mon", new byte[0]).is(200);
            }
            var body = BodyPublishers.ofByteArray(call.getRequestBody().readAllBytes());
            var request = HttpRequest.newBuilder(URI.create(cluster.servers() + path));
            var answer =
                http.send(
                    request.method(call.getRequestMethod(), body).build(),
                    BodyHandlers.ofByteArray());
            call.getResponseHeaders().putAll(answer.headers().map());
            call.sendResponseHeaders(answer.statusCode(), answer.body().length);
            call.getResponseBody().write(answer.body());
          } catch (Exception e) {
            throw new IOException(e);
          }
        });
    proxy.start();
    try {
      var team =
          new Team(
              "lost", folder, List.of("--server=http://127.0.0.1:" + proxy.getAddress().getPort()));

      assertThat(team.night("mon", "..", "--runs=200").exit()).isEqualTo(3);
      assertThat(isDeleted).isTrue();
    } finally {
      proxy.stop(0);
    }
  }

  @Test
  void aDigestsGroupsAloneShowThatRunsAreMissing() throws Exception {
    team("older").submit("mon", ".", "--runs=200");

    JsonNode notice =
        cluster.api(0).get("/v1/batches/older-mon/checks/older/digest").json().at("/notices/0");
    assertThat(notice.path("kind").asText() + " " + notice.path("count"))
        .isEqualTo("unchecked 199");
  }

  @Test
  void whatAShortBatchHasNotReachedIsUndecidedWithoutTheGateToo() throws IOException {
    Files.writeString(
        folder.resolve("some.toml"),
        "[x]\nquery = 'possibly any(p.x for p in procs)'\nexpect = 'sometimes'\n");
    team("some").submit("mon", ".", "--runs=3");

    assertThat(team("some").submit("mon", "").exit()).isEqualTo(3);
    team("some").submit("mon", "x");
    assertThat(team("some").submit("mon", "").exit()).isZero();
  }

  @Test
  void everyIssueIsNamedAndCounted() throws IOException {
    var suite = new StringBuilder();
    var runs = new ArrayList<Path>();
    for (int number = 0; number < 130; number++) {
      suite.append("[q%d]\nquery = 'possibly any(p.n == %1$d for p in procs)'\n".formatted(number));
      runs.add(Files.createDirectory(folder.resolve("many-" + number)));
      Files.writeString(
          runs.getLast().resolve("a.jsonl"),
          "{\"init\":{\"n\":-1}}\n{\"set\":{\"n\":%d}}\n{\"end\":1}\n".formatted(number));
    }
    Files.writeString(folder.resolve("many.toml"), suite);

    assertThat(team("many").night("mon", "", runs.toArray()).err().lines())
        .filteredOn(line -> line.startsWith("cutcheck: issue "))
        .hasSize(130);
    assertThat(team("many").command("digest", "many-mon").out()).contains("130 new");
  }

  @Test
  void theFilesSayThatTheResultsCouldNotBeWritten() throws IOException {
    Path junit = folder.resolve("full.xml");
    Writer full = Writer.nullWriter();
    full.close();
    String[] words =
        team("full").submitWords("mon", ".", "--junit", junit).stream()
            .map(Object::toString)
            .toArray(String[]::new);

    assertThat(Main.run(new PrintWriter(full), new PrintWriter(Writer.nullWriter()), words))
        .isEqualTo(4);
    assertThat(junit).content().contains("exit code 4");
  }

  private static Team team(String name) {
    return new Team(name, folder, List.of("--server=" + cluster.servers()));
  }
}
