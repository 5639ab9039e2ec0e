package io.cutcheck.previous.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.query.QueryError;
import java.util.Map;
import org.eclipse.jetty.http.HttpStatus;

/** An error answer, as RFC 9457 has it. A handler throws one. */
public final class HttpProblem extends RuntimeException {
  static final String MEDIA_TYPE = "application/problem+json";

  private final int status;
  private final ObjectNode json;

  public HttpProblem(int status, String detail) {
    super(detail, null, false, false);
    this.status = status;
    json =
        HttpJson.MAPPER
            .createObjectNode()
            .put("type", "about:blank")
            .put("title", HttpStatus.getMessage(status))
            .put("status", status)
            .put("detail", detail);
  }

  public static HttpProblem notFound(String what) {
    return new HttpProblem(404, "there is no " + what);
  }

  static HttpProblem pointingAt(QueryError e) {
    return new HttpProblem(422, e.getMessage())
        .with(
            "error",
            Map.of("message", e.getMessage(), "position", e.span().start(), "end", e.span().end()));
  }

  /** Adds a key of our own. */
  public HttpProblem with(String key, Object value) {
    json.set(key, HttpJson.MAPPER.valueToTree(value));
    return this;
  }

  int status() {
    return status;
  }

  ObjectNode json() {
    return json;
  }
}
