package io.cutcheck.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cutcheck.testkit.Eventually;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;

/** Plain HTTP calls to one node, as curl would make them. */
record Api(URI node) {
  static final ObjectMapper JSON = new ObjectMapper();

  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** What came back. */
  record Answer(HttpResponse<byte[]> response) {
    int status() {
      return response.statusCode();
    }

    byte[] bytes() {
      return response.body();
    }

    String text() {
      return new String(bytes(), UTF_8);
    }

    String header(String name) {
      return response.headers().firstValue(name).orElse(null);
    }

    JsonNode json() {
      try {
        return JSON.readTree(bytes());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    Answer is(int status) {
      assertThat(status()).as("%s: %s", response.request(), text()).isEqualTo(status);
      if (status >= 400) {
        assertThat(header("Content-Type")).isEqualTo("application/problem+json");
        assertThat(json().path("status").asInt()).isEqualTo(status);
      }
      return this;
    }
  }

  Answer get(String path) throws Exception {
    return send("GET", path, BodyPublishers.noBody());
  }

  Answer put(String path, byte[] body) throws Exception {
    return send("PUT", path, BodyPublishers.ofByteArray(body));
  }

  Answer put(String path, String body) throws Exception {
    return put(path, body.getBytes(UTF_8));
  }

  Answer post(String path, String body) throws Exception {
    return send("POST", path, BodyPublishers.ofString(body));
  }

  Answer send(String method, String path, BodyPublisher body) throws Exception {
    return send(request(path).method(method, body));
  }

  HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(URI.create(node + path))
        .header("Accept", "*/*")
        .timeout(Duration.ofMinutes(3));
  }

  /** Repeats the call once after a 428, as the manual says. */
  Answer send(HttpRequest.Builder request) throws Exception {
    Answer answer = sendOnce(request);
    return answer.status() == 428
        ? sendOnce(request.copy().header("Cutcheck-Sent-At", answer.header("Cutcheck-Position")))
        : answer;
  }

  /** For a call that is late on purpose. */
  Answer sendOnce(HttpRequest.Builder request) throws Exception {
    return new Answer(HTTP.send(request.build(), BodyHandlers.ofByteArray()));
  }

  /** The first answer that is not 503, as a client gets it that heeds Retry-After. */
  Answer persist(String method, String path, byte[] body) {
    var answer = new AtomicReference<Answer>();
    Eventually.holds(
        "an answer to " + method + " " + path,
        () -> {
          answer.set(send(request(path).method(method, BodyPublishers.ofByteArray(body))));
          return answer.get().status() != 503;
        });
    return answer.get();
  }

  Answer persist(String path) {
    return persist("GET", path, new byte[0]);
  }
}
