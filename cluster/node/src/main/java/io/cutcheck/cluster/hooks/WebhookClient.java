package io.cutcheck.cluster.hooks;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.catalog.team.HookRow;
import io.cutcheck.cluster.catalog.team.Outbox;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.WebhookSecret;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.cluster.reports.ForeignNames;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * Signs and posts one event. It follows no redirect, and reads nothing of an answer but its status.
 */
final class WebhookClient implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(PATIENCE).build();

  /** Why the receiver has not taken it, if it has not. That never quotes the URL. */
  Optional<String> post(HookRow hook, Outbox.Delivery delivery, Instant now)
      throws InterruptedException {
    JsonNode data = new ForeignNames(hook.prefixes()).hiddenInEvent(delivery.event().data());
    String body =
        "slack".equals(hook.format()) ? forSlack(data) : plain(delivery.event().type(), data);
    // Ids can come again in a cluster that is restored from a backup, but then not with the same
    // body.
    String id =
        "msg_%d_%.16s"
            .formatted(delivery.id(), Sha256.of(body.getBytes(StandardCharsets.UTF_8)).hash());
    HttpRequest request =
        HttpRequest.newBuilder(hook.url())
            .timeout(PATIENCE)
            .header("Content-Type", "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", Long.toString(now.getEpochSecond()))
            .header(
                "webhook-signature",
                WebhookSecret.sign(hook.secret(), id, now.getEpochSecond(), body))
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    try {
      HttpResponse<InputStream> answer =
          http.send(request, HttpResponse.BodyHandlers.ofInputStream());
      answer.body().close();
      return answer.statusCode() / 100 == 2
          ? Optional.empty()
          : Optional.of("status " + answer.statusCode());
    } catch (IOException e) {
      return Optional.of("no answer (" + e.getClass().getSimpleName() + ")");
    }
  }

  private static String plain(String type, JsonNode data) {
    return HttpJson.MAPPER.createObjectNode().put("type", type).set("data", data).toString();
  }

  /**
   * Slack reads three characters as markup, with which a question's name could mention everybody.
   */
  private static String forSlack(JsonNode data) {
    String text =
        data.get("text").asText().replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
    String link = data.get("link").asText();
    return HttpJson.MAPPER
        .createObjectNode()
        .put("text", text + "\n" + link)
        .put("mrkdwn", false)
        .toString();
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
