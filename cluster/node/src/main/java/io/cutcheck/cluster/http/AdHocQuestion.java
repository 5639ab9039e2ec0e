package io.cutcheck.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import io.cutcheck.check.CheckOptions;
import io.cutcheck.cluster.catalog.queue.AskQuery;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Queries;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Question;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import java.io.IOException;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The body of an ad-hoc query. It has the keys of a suite's table, and is stored as a suite of that
 * one table.
 *
 * @param toml names the question, so it is the same however the body spelt it
 */
record AdHocQuestion(Question question, String toml) {
  private static final long TREE_BYTES_A_CHARACTER = 20;
  private static final TomlMapper TOML = new TomlMapper();
  private static final ObjectReader EXACT_JSON =
      HttpJson.MAPPER
          .readerFor(JsonNode.class)
          .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  static AdHocQuestion read(HttpCall call, ResourceLookup lookup) throws IOException {
    JsonNode body = call.json(EXACT_JSON, 4 * AskQuery.MAX_QUESTION_BYTES);
    if (!(body instanceof ObjectNode object) || !object.path("query").isTextual()) {
      throw new HttpProblem(400, "the body must be like {\"query\": \"possibly ...\"}");
    }
    var keys = new TreeMap<String, JsonNode>();
    object.forEachEntry(keys::put);
    keys.values().removeIf(JsonNode::isNull);
    ClockSkew skew = skewOf(keys.remove("skew"));
    try (var _ = call.hold(treeBytes(keys.get("query").asText()))) {
      Queries.parse(keys.get("query").asText());
      Suite suite = lookup.withinLimit(Suite.parse(toToml(keys, skew)));
      Question question = suite.questions().getFirst();
      return new AdHocQuestion(question, toToml(withoutDefaults(keys, question), skew));
    } catch (QueryError e) {
      throw HttpProblem.pointingAt(e);
    } catch (SuiteError e) {
      throw new HttpProblem(422, e.getMessage());
    }
  }

  /** What a query's syntax tree is counted as. Each character can be a node of it. */
  static long treeBytes(String query) {
    return TREE_BYTES_A_CHARACTER * query.length();
  }

  private static ClockSkew skewOf(JsonNode value) {
    try {
      return value == null ? ClockSkew.UNSTATED : ClockSkew.parse(value.asText());
    } catch (IllegalArgumentException e) {
      throw new HttpProblem(422, e.getMessage());
    }
  }

  private static String toToml(Map<String, ?> keys, ClockSkew skew) {
    String toml;
    try {
      toml =
          TOML.writeValueAsString(Map.of("query", keys))
              + (skew.isStated() ? "query.skew = " + skew.toToml() + "\n" : "");
    } catch (IOException | RuntimeException e) {
      throw new HttpProblem(
          422,
          "the body has a value that a suite could not have: %.200s".formatted(e.getMessage()));
    }
    if (toml.getBytes(UTF_8).length > AskQuery.MAX_QUESTION_BYTES) {
      throw new HttpProblem(
          413, "an ad-hoc query may have " + AskQuery.MAX_QUESTION_BYTES + " bytes");
    }
    return toml;
  }

  private static Map<String, Object> withoutDefaults(Map<String, JsonNode> keys, Question asked) {
    var table = new TreeMap<String, Object>(keys);
    if (asked.expect() == Question.of(asked.name(), asked.query()).expect()) {
      table.remove("expect");
    }
    // Any other question may reach the windows, for which the default has more steps.
    if (asked.query().modality() == Modality.DEFINITELY
        && asked.budget().equals(OptionalLong.of(CheckOptions.DEFAULT_BUDGET))) {
      table.remove("budget");
    }
    table.remove("unset");
    if (!keys.getOrDefault("unset", MissingNode.getInstance()).isEmpty()) {
      var unset = new TreeMap<String, JsonNode>();
      keys.get("unset").forEachEntry(unset::put);
      table.put("unset", unset);
    }
    return table;
  }
}
