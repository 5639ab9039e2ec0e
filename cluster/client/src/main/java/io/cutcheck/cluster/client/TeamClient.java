package io.cutcheck.cluster.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.common.NamedToken;
import io.cutcheck.cluster.common.WebhookSecret;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.function.Consumer;

/** The calls for named tokens, hooks and the audit trail. */
public record TeamClient(ClusterClient cluster) {
  /** A hook's settings. Those that are null have their defaults. */
  public record Hook(
      URI url, String format, List<String> events, List<String> prefixes, String line) {}

  /**
   * Returns the new token, of which the cluster gets only a hash.
   *
   * @param prefixes null for every name
   */
  public String createToken(String name, String role, List<String> prefixes)
      throws IOException, InterruptedException {
    String token = NamedToken.generate();
    ObjectNode body = JsonNodeFactory.instance.objectNode().put("sha256", NamedToken.sha256(token));
    cluster.put(
        "/v1/tokens/" + ClusterClient.escape(name),
        body.put("role", role).putPOJO("prefixes", prefixes));
    return token;
  }

  public JsonNode tokens() throws IOException, InterruptedException {
    return cluster.get("/v1/tokens");
  }

  public void revokeToken(String name) throws IOException, InterruptedException {
    cluster.remove("/v1/tokens/" + ClusterClient.escape(name));
  }

  /** Returns the secret that signs its events. */
  public String addHook(String name, Hook hook) throws IOException, InterruptedException {
    String secret = WebhookSecret.generate();
    ObjectNode body = JsonNodeFactory.instance.objectNode().put("secret", secret);
    body.put("url", hook.url.toString()).put("format", hook.format).put("line", hook.line);
    cluster.put(
        "/v1/hooks/" + ClusterClient.escape(name),
        body.putPOJO("events", hook.events).putPOJO("prefixes", hook.prefixes));
    return secret;
  }

  public JsonNode hooks() throws IOException, InterruptedException {
    return cluster.get("/v1/hooks").path("hooks");
  }

  public void removeHook(String name) throws IOException, InterruptedException {
    cluster.remove("/v1/hooks/" + ClusterClient.escape(name));
  }

  /** Passes on each deed whose subject has the prefix, the oldest first. */
  public void readTrail(String prefix, Consumer<JsonNode> reader)
      throws IOException, InterruptedException {
    long after = 0;
    do {
      JsonNode page =
          cluster.get("/v1/trail" + new QueryString().add("prefix", prefix).add("after", after));
      page.path("deeds").forEach(reader);
      after = page.path("next").asLong();
    } while (after > 0);
  }
}
