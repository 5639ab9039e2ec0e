package io.cutcheck.cli.output;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.cutcheck.cli.ExitCode;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.view.digest.BatchDigest;
import io.cutcheck.view.digest.BatchState;
import io.cutcheck.view.issues.Fingerprint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** What a cluster's gate has said of a batch and a suite. Nothing is judged here. */
public final class GateAnswer {
  private final JsonNode report;
  private final Map<Fingerprint, JsonNode> excused = new HashMap<>();

  public GateAnswer(JsonNode report) {
    this.report = report;
    for (JsonNode one : report.path("excused")) {
      excused.put(new Fingerprint(one.path("question").asText(), one.path("key").asText()), one);
    }
  }

  /** What is known of a batch that is not being gated: its digest, or a part of that. */
  public static GateAnswer ungated(JsonNode digest) {
    return new GateAnswer(JsonNodeFactory.instance.objectNode().set("digest", digest));
  }

  boolean isGated() {
    return report.has("excused");
  }

  public JsonNode digest() {
    return report.path("digest");
  }

  public String markdown() {
    return report.path("markdown").asText();
  }

  /** Empty unless the batch has a line. */
  public Optional<JsonNode> night() {
    return Optional.of(report.path("night")).filter(JsonNode::isObject);
  }

  public ExitCode code() {
    return ExitCode.numbered(digest().at("/gate/exit").asInt(-1));
  }

  /** By the batch's counts alone, whatever its standing is: no failure is excused. */
  public BatchState stateWithoutGate() {
    BatchDigest counts = HttpJson.MAPPER.convertValue(digest(), BatchDigest.class);
    return BatchState.of(counts, counts.shortfall() != null, counts.failed() > 0);
  }

  /** What is to be said beside it, such as that its line has no night. */
  public Optional<String> remark() {
    return Optional.of(digest().at("/gate/remark").asText()).filter(it -> !it.isEmpty());
  }

  /** Whether {@code --strict} fails on it. */
  public boolean isDoubted() {
    return digest().at("/gate/doubted").asBoolean();
  }

  /** Whether a line, a base or another batch may have made failures old. */
  public boolean hasBaseline() {
    return digest().at("/gate/excused_by").isTextual();
  }

  /** Whether it can't lack runs, as far as anybody knows. */
  public boolean isWhole() {
    return digest().at("/gate/whole").asBoolean();
  }

  public boolean isOnlyShort() {
    return BatchState.SHORT.word().equals(digest().at("/gate/state").asText());
  }

  public boolean isStopped() {
    return digest().at("/short/stopped").asBoolean();
  }

  /** A sentence, if the batch is short. */
  public Optional<String> shortfall() {
    return Optional.ofNullable(digest().at("/short/message").textValue())
        .map(why -> digest().path("batch").asText() + " is short: " + why);
  }

  /** The questions that are expected to hold sometimes, and held in no run. */
  public List<String> unreached() {
    return where("queries", "unreached").map(row -> row.path("name").asText()).toList();
  }

  /** Whether each question that is expected to hold sometimes has held in some run. */
  public boolean hasReachedAll() {
    return digest()
        .path("queries")
        .valueStream()
        .filter(row -> "sometimes".equals(row.path("expect").asText()))
        .allMatch(row -> row.at("/counts/held").asInt() > 0);
  }

  public List<JsonNode> alarmingIssues() {
    return where("issues", "alarming").toList();
  }

  private Stream<JsonNode> where(String list, String flag) {
    return digest().path(list).valueStream().filter(it -> it.path(flag).asBoolean());
  }

  /** The issue's id, note and link, if failures like this one raise no alarm. */
  public Optional<String> excuse(Fingerprint print) {
    return Optional.ofNullable(excused.get(print))
        .or(() -> Optional.ofNullable(excused.get(print.withOtherReasons())))
        .map(
            it ->
                "%s issue %s%s: %s"
                    .formatted(
                        it.path("muted").asBoolean() ? "muted" : "known",
                        it.path("issue").asText(),
                        it.hasNonNull("note") ? " [" + it.get("note").asText() + "]" : "",
                        it.path("link").asText()));
  }
}
